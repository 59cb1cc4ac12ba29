package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"ordex.invalid/ordex.git/internal/base/wait"
)

// DefaultQuietPeriod is how long a database must get no write for its writes to count as stopped.
const DefaultQuietPeriod = 2 * time.Second

// activity differs between two observations if a write lies between them.
type activity struct {
	changedPosition pglogrepl.LSN
	sequences       []sequenceValue
}

// waitUntilQuiet returns once observe has given the same activity for quietPeriod. It calls prepare within that period,
// which shortens the pause of the application, and again if writes follow.
func (o Options) waitUntilQuiet(ctx context.Context, quietPeriod time.Duration, observe func() (activity, error), prepare func(activity) error) (latest activity, err error) {
	var changeTime time.Time
	isPrepared := false
	err = o.waitUntil(ctx, func() (string, error) {
		previous, quietDuration := latest, time.Since(changeTime)
		latest, err = observe()
		switch {
		case err != nil:
		case changeTime.IsZero() || latest.changedPosition != previous.changedPosition || !slices.Equal(latest.sequences, previous.sequences):
			changeTime, isPrepared = time.Now(), false
			err = wait.Sleep(ctx, quietPeriod/8)
		case !isPrepared:
			isPrepared, err = true, prepare(latest)
		case quietDuration < quietPeriod:
			err = wait.Sleep(ctx, quietPeriod-time.Since(changeTime))
		default:
			return "", nil
		}
		return "the application to stop writing", err
	})
	return latest, err
}

// waitForWriters waits until no transaction of connection's database has uncommitted changes of the migrated tables.
func (s *session) waitForWriters(ctx context.Context, connection *pgx.Conn, tableNames []string) error {
	return s.waitUntil(ctx, func() (string, error) {
		processIDs, err := queryValues[int](ctx, connection, `SELECT DISTINCT coalesce(pid, 0) FROM pg_locks
			WHERE database = (SELECT oid FROM pg_database WHERE datname = current_database()) AND mode IN ('RowExclusiveLock', 'ExclusiveLock', 'AccessExclusiveLock')
				AND locktype = 'relation' AND relation IN (SELECT name::regclass::oid FROM unnest($1::text[]) name)`, tableNames)
		if len(processIDs) == 0 {
			return "", err
		}
		return fmt.Sprintf("the application to stop writing: the processes %v have open write transactions", processIDs), nil
	})
}

// Cutover waits until the writes of the source have stopped and arrived, sets the sequences, and ends the migration.
// Unless failbackDSN is empty, it subscribes the source to the target at that address.
func Cutover(ctx context.Context, options Options, quietPeriod time.Duration, failbackDSN string) error {
	return options.runAttempts(ctx, maxAttemptCount, func(s *session) error {
		if err := s.loadMigration(ctx, ""); err != nil {
			return err
		}
		for s.state.phase != phaseFinished {
			if err := s.finishMigration(ctx, quietPeriod, failbackDSN); err != nil && !errors.Is(err, errStateChanged) {
				return err
			}
		}
		s.reportProgress("Ordex has all writes and sequences: the application can use it now")
		if err := s.dropPublication(ctx); err != nil {
			return err
		}
		return cmp.Or(s.enableFailback(ctx, failbackDSN != ""), s.restoreIdentities(ctx))
	})
}

func (s *session) finishMigration(ctx context.Context, quietPeriod time.Duration, failbackDSN string) error {
	if err := s.checkSchemaUnchanged(ctx); err != nil {
		return err
	}
	prepare := func(latest activity) error {
		if err := s.writeSequences(ctx, s.target, latest.sequences); err != nil {
			return err
		}
		// An earlier subscription would send back the changes that have arrived since.
		if err := s.dropFailback(ctx); err != nil || failbackDSN == "" {
			return err
		}
		return s.createFailback(ctx, failbackDSN)
	}
	latest, err := s.waitUntilQuiet(ctx, quietPeriod, func() (activity, error) { return s.observeSource(ctx) }, prepare)
	if err != nil {
		return err
	}
	if err := s.checkSchemaUnchanged(ctx); err != nil {
		return err
	}
	return s.updateLockedState(ctx, func(next *state) error {
		if next.changedPosition != latest.changedPosition {
			return errStateChanged
		}
		next.phase = phaseFinished
		return nil
	})
}

// observeSource returns the source's activity once all that it has written so far has arrived.
func (s *session) observeSource(ctx context.Context) (result activity, err error) {
	if err := s.waitForWriters(ctx, s.source, s.listMemberNames()); err != nil {
		return result, err
	}
	// The commit of the message flushes any asynchronous commit before it.
	position, err := queryValue[pglogrepl.LSN](ctx, s.source, "SELECT pg_logical_emit_message(true, 'ordex migrate', '')::text")
	if err != nil {
		return result, err
	}
	if err := s.waitForStart(ctx, func() bool { return s.state.appliedPosition >= position }); err != nil {
		return result, err
	}
	if s.state.phase == phaseFinished {
		return result, errStateChanged
	}
	result.changedPosition = s.state.changedPosition
	result.sequences, err = s.readSequences(ctx, s.source)
	return result, err
}
