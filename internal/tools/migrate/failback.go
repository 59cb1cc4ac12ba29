package migrate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pglogrepl"

	"ordex.invalid/ordex.git/internal/tools/sqlclient"
)

// getFailbackName returns the name of the subscription in the source, and of its publication and slot in the target.
func (s *session) getFailbackName() string {
	return "ordex_failback_" + strings.TrimPrefix(s.state.name, namePrefix)
}

func (s *session) hasFailback(ctx context.Context) (bool, error) {
	return queryValue[bool](ctx, s.source, "SELECT EXISTS (SELECT FROM pg_subscription WHERE subname = $1)", s.getFailbackName())
}

// createFailback creates a disabled subscription, whose slot has the target's changes from now on.
func (s *session) createFailback(ctx context.Context, dsn string) error {
	name := s.getFailbackName()
	var tables []string
	statements := "DROP PUBLICATION IF EXISTS " + name + ";"
	for _, t := range s.listTables() {
		// The source finds a row by its own replica identity, whose columns the target must send.
		hasFullIdentity := t.PrimaryKey == "" || t.Key == nil || slices.ContainsFunc(t.Members, func(m member) bool { return strings.HasPrefix(m.Identity, "USING") })
		if hasFullIdentity {
			statements += "ALTER TABLE " + t.Name + " REPLICA IDENTITY FULL;"
		}
		columns := slices.DeleteFunc(slices.Clone(t.Columns), func(c column) bool { return c.IsGeneratedInSource })
		switch {
		case len(columns) == len(t.Columns):
			tables = append(tables, t.Name)
		case hasFullIdentity:
			return fmt.Errorf("table %s cannot fail back, since it has a generated column, and no primary key as its replica identity", t.Name)
		default:
			tables = append(tables, t.Name+" ("+formatColumnNames(columns, "")+")")
		}
	}
	err := executeStatement(ctx, s.target, statements+formatCreatePublication(name, tables))
	if err == nil {
		err = executeStatement(ctx, s.source, fmt.Sprintf("CREATE SUBSCRIPTION %s CONNECTION %s PUBLICATION %s WITH (copy_data = false, enabled = false)",
			name, sqlclient.QuoteText(dsn), name))
	}
	if hasCode(err, pgerrcode.DuplicateObject, pgerrcode.UniqueViolation) {
		// The source has only now finished the statement of a killed cutover.
		return errStateChanged
	}
	if err != nil {
		// An address that the source cannot reach must not be retried while the application is stopped.
		return fmt.Errorf("subscribe the source to Ordex, so the migration continues: %s", sqlclient.ExplainError(err).Error())
	}
	return nil
}

func (s *session) enableFailback(ctx context.Context, isRequired bool) error {
	exists, err := s.hasFailback(ctx)
	if exists {
		s.reportProgress("The source follows Ordex until 'ordex migrate failback', or DROP SUBSCRIPTION %s", s.getFailbackName())
		return executeStatement(ctx, s.source, "ALTER SUBSCRIPTION "+s.getFailbackName()+" ENABLE")
	}
	if err == nil && isRequired {
		return errors.New("the cutover is complete, and has no failback: the writes since then can no longer be sent to the source")
	}
	return err
}

func (s *session) dropFailback(ctx context.Context) error {
	name := s.getFailbackName()
	if err := executeStatement(ctx, s.source, "DROP SUBSCRIPTION IF EXISTS "+name); err != nil {
		return err
	}
	exists, err := queryValue[bool](ctx, s.target, "SELECT EXISTS (SELECT FROM pg_publication WHERE pubname = $1)", name)
	if !exists {
		return err
	}
	// An interrupted CREATE SUBSCRIPTION can leave its slot.
	if err := executeStatement(ctx, s.target, dropSlotStatement, name); err != nil {
		return err
	}
	return executeStatement(ctx, s.target, "DROP PUBLICATION "+name)
}

// waitForSubscription waits until the source has all that the target has committed so far.
func (s *session) waitForSubscription(ctx context.Context) error {
	position, err := queryValue[pglogrepl.LSN](ctx, s.target, "SELECT pg_current_wal_lsn()::text")
	if err != nil {
		return err
	}
	return s.waitUntil(ctx, func() (string, error) {
		confirmedPosition, err := queryValue[pglogrepl.LSN](ctx, s.target, slotPositionQuery, s.getFailbackName())
		if err != nil {
			return "", fmt.Errorf("find a valid slot %s in Ordex: %w", s.getFailbackName(), err)
		} else if confirmedPosition >= position {
			return "", nil
		}
		return fmt.Sprintf("subscription %s, which is at %s of %s. PostgreSQL's log has its errors", s.getFailbackName(), confirmedPosition, position), nil
	})
}

// Failback reverses a cutover that has subscribed the source. It waits until the writes of the target have stopped
// and arrived, sets the source's sequences, and drops the subscription.
func Failback(ctx context.Context, options Options, quietPeriod time.Duration) error {
	isComplete := false
	return options.runAttempts(ctx, maxAttemptCount, func(s *session) error {
		if err := s.loadMigration(ctx, ""); err != nil {
			return err
		}
		if !isComplete {
			if exists, err := s.hasFailback(ctx); err != nil {
				return err
			} else if !exists || s.state.phase != phaseFinished {
				return errors.New("the source has no subscription from 'ordex migrate cutover --failback'")
			}
			prepare := func(latest activity) error { return s.writeSequences(ctx, s.source, latest.sequences) }
			if _, err := s.waitUntilQuiet(ctx, quietPeriod, func() (activity, error) { return s.observeTarget(ctx) }, prepare); err != nil {
				return err
			}
			isComplete = true
			s.reportProgress("The source has all writes and sequences: the application can use it now")
		}
		return s.dropFailback(ctx)
	})
}

// observeTarget is observeSource for the way back.
func (s *session) observeTarget(ctx context.Context) (result activity, err error) {
	if err := s.waitForWriters(ctx, s.target, s.listTableNames()); err != nil {
		return result, err
	}
	if err := s.waitForSubscription(ctx); err != nil {
		return result, err
	}
	result.changedPosition, err = queryValue[pglogrepl.LSN](ctx, s.source, `SELECT coalesce(remote_lsn, '0/0')::text
		FROM pg_subscription LEFT JOIN pg_replication_origin_status ON external_id = 'pg_' || oid WHERE subname = $1`, s.getFailbackName())
	if err != nil {
		return result, err
	}
	result.sequences, err = s.readSequences(ctx, s.target)
	return result, err
}
