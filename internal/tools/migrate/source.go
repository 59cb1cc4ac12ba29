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
	"github.com/jackc/pgx/v5"

	"ordex.invalid/ordex.git/internal/base/wait"
)

const (
	setLockTimeout    = "SET LOCAL lock_timeout = '200ms'"
	releaseLocks      = "SELECT pg_advisory_unlock_all()"
	dropSlotStatement = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = $1"
	slotPositionQuery = "SELECT confirmed_flush_lsn::text FROM pg_replication_slots WHERE slot_name = $1 AND wal_status <> 'lost'"
)

// The second keys of the advisory locks in the source, which end with the connection of their holder.
const (
	startLock = iota
	verifyLock
	cutoverLock
)

// startLockTimeout is how long the connection of a killed Start may outlive it, and a new Start may take to connect.
const startLockTimeout = 30 * time.Second

// lockHolderQuery takes the name of the migration, and the second key of a lock.
const lockHolderQuery = "SELECT FROM pg_locks WHERE locktype = 'advisory' AND classid = hashtext($1)::oid AND objid = $2::int::oid AND objsubid = 2 AND granted"

// tryLock does not acquire a lock again that an earlier attempt has left, so one unlock releases it.
func (s *session) tryLock(ctx context.Context, lock int) (bool, error) {
	return queryValue[bool](ctx, s.source,
		"SELECT CASE WHEN EXISTS ("+lockHolderQuery+" AND pid = pg_backend_pid()) THEN true ELSE pg_try_advisory_lock(hashtext($1), $2) END", s.state.name, lock)
}

func (s *session) isLocked(ctx context.Context, lock int) (bool, error) {
	return queryValue[bool](ctx, s.source, "SELECT EXISTS ("+lockHolderQuery+")", s.state.name, lock)
}

// waitForLock acquires lock, and reports reason while another command holds it.
func (s *session) waitForLock(ctx context.Context, lock int, reason string) error {
	return s.waitUntil(ctx, func() (string, error) {
		if isAcquired, err := s.tryLock(ctx, lock); isAcquired || err != nil {
			return "", err
		}
		return reason, nil
	})
}

// acquireStartLock excludes another Start or Cancel.
func (s *session) acquireStartLock(ctx context.Context) error {
	startTime := time.Now()
	return s.waitUntil(ctx, func() (string, error) {
		if isAcquired, err := s.tryLock(ctx, startLock); isAcquired || err != nil {
			return "", err
		}
		if time.Since(startTime) > startLockTimeout {
			return "", errors.New("'ordex migrate start' is already running: stop it first")
		}
		return "another 'ordex migrate start' to end", nil
	})
}

// setReplicaIdentity needs an exclusive lock. It gives up quickly and tries again, so that the application does not queue behind it.
func (s *session) setReplicaIdentity(ctx context.Context, tableName, identity string) error {
	return s.waitUntil(ctx, func() (string, error) {
		err := s.changeSourceSchema(ctx, fmt.Sprintf(setLockTimeout+"; ALTER TABLE %s REPLICA IDENTITY %s", tableName, identity))
		if hasCode(err, pgerrcode.LockNotAvailable) {
			return "a lock on table " + tableName + " in the source", wait.Sleep(ctx, time.Second)
		}
		return "", err
	})
}

// createPublication sets the replica identities first, since PostgreSQL refuses updates of a published table without one.
func (s *session) createPublication(ctx context.Context) error {
	// A partition that is not listed would publish nothing while it is detached.
	var names []string
	// With publish_via_partition_root, the source would not publish the truncation of a partition.
	options := ""
	for _, t := range s.listTables() {
		for _, m := range t.Members {
			names = append(names, "ONLY "+m.Name)
			if !m.NeedsFullIdentity {
				continue
			}
			if err := s.setReplicaIdentity(ctx, m.Name, "FULL"); err != nil {
				return err
			}
		}
		if s.canPublishGenerated() && slices.ContainsFunc(t.SourceColumns, func(c sourceColumn) bool { return c.Generation != "" }) {
			options = " WITH (publish_generated_columns = stored)"
		}
	}
	return executeStatement(ctx, s.source, formatCreatePublication(s.state.name, names)+options)
}

func formatCreatePublication(name string, tables []string) string {
	if len(tables) == 0 {
		return "CREATE PUBLICATION " + name
	}
	return "CREATE PUBLICATION " + name + " FOR TABLE " + strings.Join(tables, ", ")
}

// canPublishGenerated reports whether the source can publish stored generated columns.
func (s *session) canPublishGenerated() bool {
	return getMajorVersion(s.source) >= 18
}

// releaseSlot ends the stream of an earlier attempt, or of a Start that has not yet noticed the cutover.
func (s *session) releaseSlot(ctx context.Context) error {
	return s.waitUntil(ctx, func() (string, error) {
		tag, err := s.source.Exec(ctx, "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE slot_name = $1 AND active", s.state.name)
		if tag.RowsAffected() == 0 {
			return "", err
		}
		return "the release of slot " + s.state.name, err
	})
}

func (s *session) dropPublication(ctx context.Context) error {
	if err := s.releaseSlot(ctx); err != nil {
		return err
	}
	if err := executeStatement(ctx, s.source, dropSlotStatement, s.state.name); err != nil {
		return err
	}
	return s.changeSourceSchema(ctx, "DROP PUBLICATION IF EXISTS "+s.state.name)
}

// restoreIdentities follows dropPublication. A table keeps its full identity if another publication may need it,
// or if its index now has an expression, which the source would evaluate before it refuses that identity.
func (s *session) restoreIdentities(ctx context.Context) (err error) {
	for _, t := range s.listTables() {
		for _, m := range t.Members {
			if err != nil || !m.NeedsFullIdentity {
				continue
			}
			var names []string
			names, err = queryValues[string](ctx, s.source, `SELECT oid::regclass::text FROM pg_class WHERE oid = $1 AND relreplident = 'f' AND NOT EXISTS (
				SELECT FROM pg_publication, pg_get_publication_tables(pubname::text) WHERE relid IN ($1, $2)) AND NOT EXISTS (
				SELECT FROM pg_index JOIN pg_class i ON i.oid = indexrelid
				WHERE indrelid = $1 AND 'USING INDEX ' || quote_ident(i.relname) = $3 AND coalesce(indexprs, indpred) IS NOT NULL)`, m.OID, t.Members[0].OID, m.Identity)
			if len(names) > 0 {
				err = s.setReplicaIdentity(ctx, names[0], m.Identity)
			}
		}
	}
	return err
}

func newLostChangesError(format string, arguments ...any) error {
	return fmt.Errorf("%s, so changes are lost to the migration. Run 'ordex migrate cancel' and start again", fmt.Sprintf(format, arguments...))
}

func newOtherHistoryError(position pglogrepl.LSN) error {
	return newLostChangesError("the source has returned to a state before %s, which Ordex has already reached", position)
}

// checkSlot returns the slot's confirmed position, and fails if it cannot send all that the target lacks.
func (s *session) checkSlot(ctx context.Context) (confirmedPosition pglogrepl.LSN, err error) {
	confirmedPosition, err = queryValue[pglogrepl.LSN](ctx, s.source, slotPositionQuery, s.state.name)
	if errors.Is(err, pgx.ErrNoRows) {
		return 0, newLostChangesError("slot %s of the source was dropped or has lost its WAL", s.state.name)
	} else if err != nil {
		return 0, err
	} else if confirmedPosition > s.state.appliedPosition {
		return 0, newLostChangesError("slot %s is at %s, but the target at %s", s.state.name, confirmedPosition, s.state.appliedPosition)
	}
	endPosition, err := queryValue[pglogrepl.LSN](ctx, s.source, "SELECT pg_current_wal_lsn()::text")
	if targetPosition := max(s.state.appliedPosition, s.getLatestSnapshotPosition()); err == nil && endPosition < targetPosition {
		return 0, newOtherHistoryError(targetPosition)
	}
	return confirmedPosition, err
}

// emitMarker returns a position after all transactions that have committed. Its own commit flushes any asynchronous one.
func (s *session) emitMarker(ctx context.Context) (pglogrepl.LSN, error) {
	position, err := queryValue[pglogrepl.LSN](ctx, s.source, "SELECT pg_logical_emit_message(true, 'ordex migrate', '')::text")
	if err == nil && position <= s.state.appliedPosition {
		return 0, newOtherHistoryError(s.state.appliedPosition)
	}
	return position, err
}

// publicationVersionQuery gives row versions, which also show a change that was undone.
const publicationVersionQuery = `SELECT concat_ws(' ', p.oid, p.xmin, (SELECT count(*) || ' ' || string_agg(DISTINCT xmin::text, ' ') FROM pg_publication_rel WHERE prpubid = p.oid))
	FROM pg_publication p WHERE pubname = $1`

// checkPublication is needed since the source silently skips the changes that it does not publish at their time.
func (s *session) checkPublication(ctx context.Context) error {
	if s.state.appliedPosition == 0 {
		return nil
	}
	version, err := queryValue[string](ctx, s.source, publicationVersionQuery, s.state.name)
	if errors.Is(err, pgx.ErrNoRows) || err == nil && s.state.publicationVersion != "" && version != s.state.publicationVersion {
		return newLostChangesError("publication %s of the source was dropped or altered", s.state.name)
	}
	return err
}
