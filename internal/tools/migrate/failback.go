package migrate

import (
	"cmp"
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

// targetKeyQuery gives the columns that the target sends as the identity of a row, unless it has another replica identity than the default.
const targetKeyQuery = `SELECT attname::text FROM pg_class c JOIN pg_index ON indrelid = c.oid JOIN pg_attribute ON attrelid = c.oid AND attnum = ANY (indkey)
	WHERE c.oid = $1::text::regclass AND indisprimary AND relreplident = 'd'`

// canFailBackUnlogged reports whether the source can take the changes of a table whose rows were not copied.
func (s *session) canFailBackUnlogged(ctx context.Context, t *table, columnNames []string) (bool, error) {
	if problem, err := s.findFailbackProblem(ctx, t, columnNames); problem != "" || t.hasGeneratedColumn(columnNames) || err != nil {
		return false, err
	}
	if isForeign, err := queryValue[bool](ctx, s.source, "SELECT EXISTS (SELECT FROM pg_class WHERE oid = ANY ($1) AND relkind = 'f')", t.listMemberOIDs()); isForeign || err != nil {
		return false, err
	}
	return queryTableValue[bool](ctx, s.source, t.Name, "boolean", "SELECT NOT EXISTS (SELECT FROM "+t.Name+")")
}

// formatFailbackPublication returns the statements that publish the migrated tables in the target.
func (s *session) formatFailbackPublication(ctx context.Context) (string, error) {
	targetColumns, err := s.listTargetColumns(ctx)
	if err != nil {
		return "", err
	}
	var tables []string
	statements := "DROP PUBLICATION IF EXISTS " + s.getFailbackName() + ";"
	for _, o := range s.objects {
		t := o.Table
		if t == nil || !o.isInTarget() || targetColumns[t.getTableName()] == nil && len(t.Columns) == 0 {
			continue
		}
		columnNames := targetColumns[t.getTableName()]
		if len(t.Columns) == 0 {
			if canFailBack, err := s.canFailBackUnlogged(ctx, t, columnNames); err != nil {
				return "", err
			} else if !canFailBack {
				s.reportProgress("The rows of table %s were not copied, so its changes are not sent back either", t.Name)
				continue
			}
		}
		// The source finds a row by its own replica identity, whose columns the target must send.
		keyNames, err := queryValues[string](ctx, s.target, targetKeyQuery, t.Name)
		if err != nil {
			return "", err
		}
		if t.needsAllOldValues() || slices.ContainsFunc(t.Key, func(name string) bool { return !slices.Contains(keyNames, name) }) {
			if t.hasGeneratedColumn(columnNames) {
				return "", fmt.Errorf("table %s cannot fail back, since it has a generated column, and another primary key in Ordex. The migration continues", t.Name)
			}
			statements += "ALTER TABLE " + t.Name + " REPLICA IDENTITY FULL;"
		}
		columnList := ""
		if t.hasGeneratedColumn(columnNames) {
			columnList = " (" + formatColumnNames(slices.DeleteFunc(slices.Clone(t.Columns), func(c column) bool { return t.isGenerated(c.Name) }), "") + ")"
		}
		tables = append(tables, t.Name+columnList)
	}
	return statements + formatCreatePublication(s.getFailbackName(), tables), nil
}

// createFailback creates a disabled subscription, whose slot has the target's changes from now on.
func (s *session) createFailback(ctx context.Context, dsn string) error {
	name := s.getFailbackName()
	statements, err := s.formatFailbackPublication(ctx)
	if err != nil {
		return err
	}
	if err = executeStatement(ctx, s.target, statements); err == nil {
		// The column lists only serve to omit the source's generated columns.
		err = executeStatement(ctx, s.target, "ALTER PUBLICATION "+name+" SET (publish_new_columns)")
		if err == nil || isVersionError(err) {
			err = s.createEqualities(ctx)
		}
	}
	if err == nil {
		err = executeStatement(ctx, s.source, fmt.Sprintf("CREATE SUBSCRIPTION %s CONNECTION %s PUBLICATION %s WITH (copy_data = false, enabled = false)",
			name, sqlclient.QuoteText(dsn), name))
	}
	if hasCode(err, pgerrcode.DuplicateObject, pgerrcode.DuplicateFunction, pgerrcode.DuplicateSchema, pgerrcode.UniqueViolation) {
		// The source has only now finished the statement of a killed cutover.
		return errStateChanged
	}
	if err != nil {
		// An address that the source cannot reach must not be retried while the application is stopped.
		return fmt.Errorf("subscribe the source to Ordex, so the migration continues: %s", sqlclient.ExplainError(err).Error())
	}
	return nil
}

// replaceFailbackSlot makes the subscription of createFailback start from now, without a statement that changes the source.
func (s *session) replaceFailbackSlot(ctx context.Context) error {
	// Another cutover may have dropped the subscription, or have finished.
	isDisabled, err := queryValue[bool](ctx, s.source, "SELECT EXISTS (SELECT FROM pg_subscription WHERE subname = $1 AND NOT subenabled)", s.getFailbackName())
	if !isDisabled {
		return cmp.Or(err, errStateChanged)
	}
	if err = executeStatement(ctx, s.target, dropSlotStatement, s.getFailbackName()); err == nil {
		err = executeStatement(ctx, s.target, "SELECT pg_create_logical_replication_slot($1, 'pgoutput')", s.getFailbackName())
	}
	if hasCode(err, pgerrcode.DuplicateObject, pgerrcode.UndefinedObject) {
		return errStateChanged
	}
	return err
}

func (s *session) enableFailback(ctx context.Context, isRequired bool) error {
	exists, err := s.hasFailback(ctx)
	if exists {
		s.reportProgress("The source follows Ordex until 'ordex migrate failback', or DROP SUBSCRIPTION %s", s.getFailbackName())
		return s.changeSourceSchema(ctx, "ALTER SUBSCRIPTION "+s.getFailbackName()+" ENABLE")
	}
	if err == nil && isRequired {
		return errors.New("the cutover is complete, and has no failback: the writes since then can no longer be sent to the source")
	}
	return err
}

func (s *session) hasFailbackSlot(ctx context.Context) (bool, error) {
	return queryValue[bool](ctx, s.target, "SELECT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = $1)", s.getFailbackName())
}

// dropSubscription first detaches a missing slot, as a killed command can leave it. DROP SUBSCRIPTION would fail on that.
func (s *session) dropSubscription(ctx context.Context) error {
	if exists, err := s.hasFailback(ctx); !exists {
		return err
	}
	name := s.getFailbackName()
	hasSlot, err := s.hasFailbackSlot(ctx)
	if err == nil && !hasSlot {
		err = executeStatement(ctx, s.source, fmt.Sprintf("ALTER SUBSCRIPTION %[1]s DISABLE; ALTER SUBSCRIPTION %[1]s SET (slot_name = NONE)", name))
	}
	if err != nil && !hasCode(err, pgerrcode.UndefinedObject) {
		return err
	}
	return executeStatement(ctx, s.source, "DROP SUBSCRIPTION IF EXISTS "+name)
}

// dropFailback runs no statement for a missing object, since even that fires the source's event triggers.
func (s *session) dropFailback(ctx context.Context) error {
	if err := s.dropSubscription(ctx); err != nil {
		return err
	}
	name := s.getFailbackName()
	hasSchema, err := s.hasSchema(ctx, name)
	if hasSchema {
		err = executeStatement(ctx, s.source, "DROP SCHEMA IF EXISTS "+name+" CASCADE")
	}
	if err != nil {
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

const (
	// workerQuery gives the process of a subscription, or 0, and the seconds after which the source replaces one that has failed.
	workerQuery = `SELECT (SELECT coalesce(min(pid), 0) FROM pg_stat_subscription WHERE subname = $1 AND relid IS NULL), setting::float8 / 1000
		FROM pg_settings WHERE name = 'wal_retrieve_retry_interval'`
	// A subscription that makes no progress counts as stopped once it has had more than maxWorkerCount processes, or none
	// for two retry intervals and workerStartTimeout.
	maxWorkerCount     = 4
	workerStartTimeout = 5 * time.Second
)

// waitForSubscription waits until the source has all that the target has committed so far, and fails if it has stopped applying that.
func (s *session) waitForSubscription(ctx context.Context) error {
	position, err := queryValue[pglogrepl.LSN](ctx, s.target, "SELECT pg_current_wal_lsn()::text")
	if err != nil {
		return err
	}
	var previousPosition pglogrepl.LSN
	var idleDuration time.Duration
	name, workerIDs := s.getFailbackName(), map[int]bool{}
	return s.waitUntil(ctx, func() (string, error) {
		confirmedPosition, err := queryValue[pglogrepl.LSN](ctx, s.target, slotPositionQuery, name)
		if err != nil {
			return "", fmt.Errorf("find a valid slot %s in Ordex: %w", name, err)
		} else if confirmedPosition >= position {
			return "", nil
		} else if confirmedPosition > previousPosition {
			previousPosition, idleDuration, workerIDs = confirmedPosition, 0, map[int]bool{}
		}
		var workerID int
		var retrySeconds float64
		if err := s.source.QueryRow(ctx, workerQuery, name).Scan(&workerID, &retrySeconds); err != nil {
			return "", err
		}
		if workerID == 0 {
			idleDuration += pollInterval
		} else {
			workerIDs[workerID] = true
		}
		if len(workerIDs) > maxWorkerCount || idleDuration.Seconds() > 2*retrySeconds+workerStartTimeout.Seconds() {
			return "", fmt.Errorf("subscription %s has stopped at %s of %s, so the source lacks writes of Ordex. It is disabled, or PostgreSQL's log has its error, "+
				"such as a column that the source lacks. Remove the cause, and repeat the command", name, confirmedPosition, position)
		}
		return fmt.Sprintf("subscription %s, which is at %s of %s", name, confirmedPosition, position), nil
	})
}

// sourceIdentityQuery distinguishes the current database from any other, except in a physical copy of its cluster.
const sourceIdentityQuery = "SELECT system_identifier || '/' || oid FROM pg_control_system(), pg_database WHERE datname = current_database()"

// Failback reverses a cutover that has subscribed the source. It waits until the writes of the target have stopped
// and arrived, compares all rows, sets the source's sequences, and then lets the source accept writes instead of the target.
func Failback(ctx context.Context, options Options, quietPeriod time.Duration) error {
	isComplete := false
	return options.runAttempts(ctx, maxAttemptCount, func(s *session) error {
		if err := cmp.Or(s.loadMigration(ctx, ""), s.disableEventTriggers(ctx)); err != nil {
			return err
		}
		hasFailback, subscriptionError := s.hasFailback(ctx)
		hasFence, fenceError := s.hasSchema(ctx, s.getFenceName())
		hasDetachedTriggers, triggerError := s.hasSchema(ctx, s.getTriggerSchemaName())
		if err := cmp.Or(subscriptionError, fenceError, triggerError); err != nil {
			return err
		}
		isComplete = isComplete || s.state.phase == phaseReturned && (hasFence || hasDetachedTriggers) && !hasFailback
		if !isComplete && s.state.phase == phaseReturned && !hasFailback {
			// A slot would show that the subscription is in another database.
			if hasSlot, err := s.hasFailbackSlot(ctx); err != nil {
				return err
			} else if identity, err := queryValue[string](ctx, s.source, sourceIdentityQuery); err != nil {
				return err
			} else if !hasSlot && identity == s.state.sourceIdentity {
				s.reportProgress("The migration has already failed back to this source")
				return s.reportDeletedRows(ctx)
			}
		}
		if !isComplete && (!hasFailback || !s.state.isAfterCutover()) {
			return errors.New("the source has no subscription from 'ordex migrate cutover --failback'")
		}
		for !isComplete {
			err := s.finishFailback(ctx, quietPeriod)
			if err != nil && s.state.phase == phaseReturned {
				// The DROP SUBSCRIPTION of a killed failback drops the slot first, and may have failed or still be running.
				if hasSlot, slotError := s.hasFailbackSlot(ctx); slotError == nil && !hasSlot {
					err = nil
				}
			}
			if isComplete = err == nil; !isComplete && !errors.Is(err, errStateChanged) {
				return cmp.Or(err, s.reportDeletedRows(ctx))
			}
		}
		if err := cmp.Or(s.reportDeletedRows(ctx), s.dropFailback(ctx)); err != nil {
			return err
		}
		if err := s.dropFence(ctx); err != nil {
			return err
		}
		s.reportProgress("The source has all writes and sequences: the application can use it now")
		return nil
	})
}

// finishFailback compares the rows, since a subscription confirms a position also after it has skipped or misapplied a change.
func (s *session) finishFailback(ctx context.Context, quietPeriod time.Duration) error {
	sequences, err := s.listSequences(ctx)
	if err != nil {
		return err
	}
	observe := func() (activity, error) { return s.observeTarget(ctx, sequences.targetNames) }
	if _, err := s.checkSequencesUnused(ctx, true); err != nil {
		return err
	}
	// A setval of an unfenced sequence would look like its use, so the values are written last.
	if _, err := s.waitUntilQuiet(ctx, quietPeriod, observe, func(activity) error { return nil }); err != nil {
		return err
	}
	// A failure or a kill ends this transaction, and so leaves the target writable.
	return s.updateLockedState(ctx, func(next *state) error {
		if err := s.createTargetFence(ctx, sequences.targetNames); err != nil {
			return err
		}
		tables, err := s.listCurrentTables(ctx, false)
		if err != nil {
			return err
		}
		if difference, err := s.repairDifferences(ctx, tables); err != nil {
			return err
		} else if difference != "" {
			return fmt.Errorf("the source is no copy of Ordex: %s. 'ordex migrate verify' lists the differences. "+
				"Correct them in the source, after SET ordex.allow_writes = on, and repeat the command. Ordex remains usable", difference)
		}
		if warning, err := s.checkSequencesUnused(ctx, true); err != nil {
			return err
		} else if warning != "" {
			s.reportProgress("Warning: %s", warning)
		}
		values, err := readSequences(ctx, s.target, sequences.targetNames)
		if err != nil {
			return err
		}
		if next.sourceIdentity, err = queryValue[string](ctx, s.source, sourceIdentityQuery); err != nil {
			return err
		}
		next.phase = phaseReturned
		return s.writeSourceSequences(ctx, sequences.sourceNames, values)
	})
}

// observeTarget is observeSource for the way back.
func (s *session) observeTarget(ctx context.Context, sequenceNames []string) (result activity, err error) {
	tableNames, err := queryValues[string](ctx, s.target,
		"SELECT prrelid::regclass::text FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid WHERE pubname = $1", s.getFailbackName())
	if err != nil {
		return result, err
	}
	if err := s.waitForWriters(ctx, s.target, tableNames); err != nil {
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
	result.sequences, err = readSequences(ctx, s.target, sequenceNames)
	return result, err
}
