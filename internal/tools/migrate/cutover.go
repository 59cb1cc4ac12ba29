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

func (a activity) isEqual(other activity) bool {
	return a.changedPosition == other.changedPosition && slices.Equal(a.sequences, other.sequences)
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
		case changeTime.IsZero() || !latest.isEqual(previous):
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
				AND locktype = 'relation' AND relation IN (SELECT to_regclass(name)::oid FROM unnest($1::text[]) name)`, tableNames)
		if len(processIDs) == 0 {
			return "", err
		}
		return fmt.Sprintf("the application to stop writing: the processes %v have open write transactions", processIDs), nil
	})
}

// Cutover waits until the writes of the source have stopped and arrived, makes it refuse further ones, sets the sequences,
// and ends the migration. Unless failbackDSN is empty, it subscribes the source to the target at that address.
func Cutover(ctx context.Context, options Options, quietPeriod time.Duration, failbackDSN string) error {
	mayHaveFence := false
	var useError, recoveryError error
	err := options.runAttempts(ctx, maxAttemptCount, func(s *session) error {
		if err := s.loadState(ctx, ""); err != nil {
			return err
		}
		// Another cutover would replace the subscription and its slot, even after this one has committed.
		if err := s.waitForLock(ctx, cutoverLock, "another 'ordex migrate cutover' to end"); err != nil {
			return err
		}
		if err := cmp.Or(s.loadMigration(ctx, ""), s.disableEventTriggers(ctx)); err != nil {
			return err
		}
		isRepeated := s.state.isAfterCutover()
		if !isRepeated {
			if err := s.checkFenceOwners(ctx); err != nil {
				return err
			}
		}
		for mayHaveFence = true; !s.state.isAfterCutover(); {
			if err := s.finishMigration(ctx, quietPeriod, failbackDSN); err != nil && !errors.Is(err, errStateChanged) {
				return err
			}
		}
		mayHaveFence = false
		if err := s.checkCutoverCurrent(ctx); err != nil {
			return cmp.Or(s.dropPublication(ctx), s.enableFailback(ctx, false), err)
		}
		if isRepeated {
			// The fence erases the evidence, so the report precedes it.
			uses, err := s.listSequenceUses(ctx)
			if err != nil {
				return err
			}
			if description := uses.describe(); description != "" {
				s.reportProgress("Warning: %s", description)
			}
			if uses.certain != nil {
				useError = fmt.Errorf("the source's sequences are stopped now, but %s", uses.describe())
			}
		}
		if err := s.fenceSequences(ctx); err != nil {
			return err
		}
		dropStatement, err := s.queryDropStatement(ctx)
		if err != nil {
			return err
		}
		// The remaining steps also follow a recovery, since they release the source's WAL.
		switch _, recoveryError = s.checkTargetNotRecovered(ctx); {
		case recoveryError == nil:
			s.reportProgress("Ordex has all writes and sequences: the application can use it now")
		case !errors.Is(recoveryError, errRecoveredAfterCutover):
			return recoveryError
		}
		s.reportProgress("The source refuses writes until 'ordex migrate failback', or %s", dropStatement)
		if isDetached, err := s.hasDropTriggersProcedure(ctx); err != nil {
			return err
		} else if isDetached {
			s.reportProgress("That statement leaves inactive triggers, which CALL %s.drop_triggers() then removes", s.getTriggerSchemaName())
		}
		if err := s.dropPublication(ctx); err != nil {
			return err
		}
		return cmp.Or(s.enableFailback(ctx, failbackDSN != ""), s.restoreIdentities(ctx), s.validateChecks(ctx))
	})
	if mayHaveFence {
		return errors.Join(err, options.abortCutover(ctx))
	}
	return cmp.Or(err, errors.Join(recoveryError, useError))
}

// validateChecks follows the cutover, since it reads all rows of the tables.
func (s *session) validateChecks(ctx context.Context) error {
	for _, o := range s.objects {
		if o.ValidationStatement == "" || o.AcceptedStatement == "" {
			continue
		}
		if err := executeDefinition(ctx, s.target, o.ValidationStatement); isTransient(err) || ctx.Err() != nil {
			return err
		} else if err != nil {
			s.reportProgress("The %s applies to new writes, but stays NOT VALID: %s", o, getMessage(err))
		}
	}
	return nil
}

// abortCutover lets the application use the source again, unless the failed cutover has committed after all.
func (o Options) abortCutover(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), connectTimeout)
	defer cancel()
	err := o.runAttempts(ctx, maxAttemptCount, func(s *session) error {
		return s.updateLockedState(ctx, func(next *state) error {
			if next.isAfterCutover() {
				return nil
			}
			return s.dropFence(ctx)
		})
	})
	if err != nil {
		return fmt.Errorf("the source may refuse writes until you repeat the command, or run 'ordex migrate cancel': %w", err)
	}
	return nil
}

func (s *session) finishMigration(ctx context.Context, quietPeriod time.Duration, failbackDSN string) error {
	history, err := s.checkTargetNotRecovered(ctx)
	if err != nil {
		return err
	}
	if err := s.checkSchemaUnchanged(ctx); err != nil {
		return s.explainByCutover(ctx, err)
	}
	if failbackDSN != "" {
		if findings, err := s.listFailbackFindings(ctx); err != nil {
			return err
		} else if len(findings) > 0 {
			return fmt.Errorf("%s: %s. The migration continues", findings[0].Object, findings[0].Problem)
		}
	}
	sequences, err := s.listSequences(ctx)
	if err != nil {
		return err
	}
	if err := s.checkLockCapacity(ctx, len(sequences.sourceNames)); err != nil {
		return err
	}
	isSubscribed := false
	prepare := func(latest activity) error {
		if err := writeSequences(ctx, s.target, sequences.targetNames, latest.sequences); err != nil {
			return err
		}
		// An earlier slot would send back the changes that have arrived since. A new subscription could fire an event trigger, whose write would be another.
		if isSubscribed {
			return s.replaceFailbackSlot(ctx)
		}
		if err := s.dropFailback(ctx); err != nil || failbackDSN == "" {
			return err
		}
		isSubscribed = true
		return s.createFailback(ctx, failbackDSN)
	}
	observe := func() (activity, error) { return s.observeSource(ctx, sequences.sourceNames) }
	latest, err := s.waitUntilQuiet(ctx, quietPeriod, observe, prepare)
	if err != nil {
		return err
	}
	if err := s.createFence(ctx); err != nil {
		return err
	}
	if final, err := observe(); err != nil || !final.isEqual(latest) {
		return cmp.Or(err, errStateChanged)
	}
	if err := s.checkSchemaAndRewrites(ctx, history); err != nil {
		return s.explainByCutover(ctx, err)
	}
	if err := s.revokeLostAccess(ctx); err != nil {
		return err
	}
	return s.updateLockedState(ctx, func(next *state) error {
		// Another cutover may have finished, or have failed and dropped the fence.
		if hasFence, err := s.hasFence(ctx); !hasFence || next.isAfterCutover() || next.changedPosition != latest.changedPosition {
			return cmp.Or(err, errStateChanged)
		}
		if err := s.recordTargetHistory(ctx, history, next); err != nil {
			return err
		}
		next.phase = phaseFinished
		return s.createObjects(ctx, func(o *object) bool { return o.IsAtCutover })
	})
}

// explainByCutover returns errStateChanged instead of err if another command has finished the migration, and so dropped its publication.
func (s *session) explainByCutover(ctx context.Context, err error) error {
	if s.loadState(ctx, "") == nil && s.state.isAfterCutover() {
		return errStateChanged
	}
	return err
}

// observeSource returns the source's activity once all that it has written so far has arrived.
func (s *session) observeSource(ctx context.Context, sequenceNames []string) (result activity, err error) {
	// A transaction that has used a sequence would block fenceSequences.
	if err := s.waitForWriters(ctx, s.source, append(s.listMemberNames(), sequenceNames...)); err != nil {
		return result, err
	}
	position, err := s.emitMarker(ctx)
	if err != nil {
		return result, err
	}
	if err := s.waitForStart(ctx, func() bool { return s.state.appliedPosition >= position }); err != nil {
		return result, err
	}
	if s.state.isAfterCutover() {
		return result, errStateChanged
	}
	result.changedPosition = s.state.changedPosition
	result.sequences, err = readSequences(ctx, s.source, sequenceNames)
	return result, err
}
