package migrate

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"ordex.invalid/ordex.git/internal/tools/sqlclient"
)

const (
	stateFormat = 1
	namePrefix  = "ordex_migration_"

	createStateTables = `CREATE SCHEMA ordex_migration;
		CREATE TABLE ordex_migration.state (format int PRIMARY KEY, name text, phase text, applied_position bigint, changed_position bigint, stop_position bigint,
			last_commit_position bigint DEFAULT 0, last_commit_time bigint DEFAULT 0, publication_version text DEFAULT '', access_record text DEFAULT '{}',
			target_system_id bigint DEFAULT 0, target_position bigint DEFAULT 0, source_identity text DEFAULT '');
		CREATE TABLE ordex_migration.objects (index int PRIMARY KEY, definition text)`
	// addStateColumns completes the state of a migration that release 0.4 has started.
	addStateColumns = `ALTER TABLE ordex_migration.state ADD IF NOT EXISTS last_commit_position bigint DEFAULT 0,
		ADD IF NOT EXISTS last_commit_time bigint DEFAULT 0, ADD IF NOT EXISTS publication_version text DEFAULT '', ADD IF NOT EXISTS access_record text DEFAULT '{}',
		ADD IF NOT EXISTS target_system_id bigint DEFAULT 0, ADD IF NOT EXISTS target_position bigint DEFAULT 0, ADD IF NOT EXISTS source_identity text DEFAULT ''`

	phaseCopying = "copying"
	// In phaseAligning, the tables are at different snapshots, or their foreign keys are being validated.
	phaseAligning  = "aligning"
	phaseFollowing = "following"
	phaseFinished  = "finished"
	// In phaseReturned, a failback has found all the target's rows in the source.
	phaseReturned = "returned"
)

var (
	errNoMigration  = errors.New("the target has no migration: run 'ordex migrate start'")
	errStateChanged = errors.New("another command has changed the state of the migration")
)

// state is the only row of ordex_migration.state.
type state struct {
	// name is that of the publication and the slot in the source, and of those of the failback.
	name, phase string
	// The target has every transaction whose commit record starts before appliedPosition. The last batch with changes ended at changedPosition.
	appliedPosition, changedPosition pglogrepl.LSN
	// stopPosition, unless 0, is where Start pauses until Verify has opened its snapshots.
	stopPosition pglogrepl.LSN
	// lastCommit is the last transaction that the slot has sent before appliedPosition. It is zero if that is unknown.
	lastCommit commit
	// publicationVersion is the result of publicationVersionQuery when the slot was created, or "" if that is unknown.
	publicationVersion string
	// The cluster targetSystemID had lost no row of the migration at targetPosition. Both are 0 if that is unknown.
	targetSystemID int64
	targetPosition pglogrepl.LSN
	// sourceIdentity is the result of sourceIdentityQuery in the database that a failback has returned to, or "" if that is unknown.
	sourceIdentity string
}

// commit identifies a transaction among all histories of the source.
type commit struct {
	position         pglogrepl.LSN
	unixMicroseconds int64
}

func (s state) isAfterCutover() bool { return s.phase == phaseFinished || s.phase == phaseReturned }

// insertState follows createStateTables in its transaction.
func (s *session) insertState(ctx context.Context, history targetHistory) error {
	_, err := s.target.CopyFrom(ctx, pgx.Identifier{"ordex_migration", "objects"}, []string{"index", "definition"},
		pgx.CopyFromSlice(len(s.objects), func(index int) ([]any, error) {
			definition, err := json.Marshal(s.objects[index])
			return []any{index, string(definition)}, err
		}))
	if err != nil {
		return err
	}
	record, err := json.Marshal(newAccessRecord(s.roles))
	if err != nil {
		return err
	}
	return executeStatement(ctx, s.target, "INSERT INTO ordex_migration.state VALUES ($1, $2, $3, 0, 0, 0, 0, 0, '', $4, $5, $6)",
		stateFormat, namePrefix+strings.ToLower(rand.Text()[:10]), phaseCopying, string(record), history.systemID, int64(history.currentPosition))
}

// loadState reads the state with lockingClause. FOR UPDATE waits for a commit whose outcome is unknown.
func (s *session) loadState(ctx context.Context, lockingClause string) error {
	var format int
	err := s.target.QueryRow(ctx, `SELECT format, name, phase, applied_position, changed_position, stop_position,
		last_commit_position, last_commit_time, publication_version, target_system_id, target_position, source_identity FROM ordex_migration.state `+lockingClause).Scan(
		&format, &s.state.name, &s.state.phase,
		(*uint64)(&s.state.appliedPosition), (*uint64)(&s.state.changedPosition), (*uint64)(&s.state.stopPosition),
		(*uint64)(&s.state.lastCommit.position), &s.state.lastCommit.unixMicroseconds, &s.state.publicationVersion,
		&s.state.targetSystemID, (*uint64)(&s.state.targetPosition), &s.state.sourceIdentity)
	if hasCode(err, pgerrcode.UndefinedColumn) && lockingClause == "" {
		if err := executeStatement(ctx, s.target, addStateColumns); err != nil {
			return err
		}
		return s.loadState(ctx, "FOR UPDATE")
	}
	if code := sqlclient.GetSQLState(err); code == pgerrcode.UndefinedTable || code == pgerrcode.InvalidSchemaName {
		return errNoMigration
	}
	if err == nil && format != stateFormat {
		return fmt.Errorf("the state of the migration has format %d, expected %d", format, stateFormat)
	}
	return err
}

// loadMigration is loadState, and also reads the objects.
func (s *session) loadMigration(ctx context.Context, lockingClause string) (err error) {
	if err := s.loadState(ctx, lockingClause); err != nil {
		return err
	}
	s.objects, err = queryValues[*object](ctx, s.target, "SELECT definition::json FROM ordex_migration.objects ORDER BY index")
	return err
}

// replaceState fails with errStateChanged unless the stored state is s.state. It runs in the caller's transaction.
func (s *session) replaceState(ctx context.Context, next state) error {
	tag, err := s.target.Exec(ctx, `UPDATE ordex_migration.state SET phase = $1, applied_position = $2, changed_position = $3, stop_position = $4,
			last_commit_position = $10, last_commit_time = $11, publication_version = $12, target_system_id = $13, target_position = $14, source_identity = $15
		WHERE format = $5 AND name = $6 AND phase = $7 AND applied_position = $8 AND stop_position = $9`,
		next.phase, int64(next.appliedPosition), int64(next.changedPosition), int64(next.stopPosition),
		stateFormat, s.state.name, s.state.phase, int64(s.state.appliedPosition), int64(s.state.stopPosition),
		int64(next.lastCommit.position), next.lastCommit.unixMicroseconds, next.publicationVersion, next.targetSystemID, int64(next.targetPosition), next.sourceIdentity)
	if err == nil && tag.RowsAffected() != 1 {
		return errStateChanged
	}
	return err
}

// updateState commits the writes of change together with its changes of the state. The state's row is locked before
// the commit is sent, so that loadState can wait for the outcome.
func (s *session) updateState(ctx context.Context, change func(next *state) error) error {
	next := s.state
	err := pgx.BeginFunc(ctx, s.target, func(pgx.Tx) error {
		if err := change(&next); err != nil {
			return err
		}
		return s.replaceState(ctx, next)
	})
	if err == nil {
		s.state = next
	}
	return err
}

// updateLockedState is updateState for the commands that run beside Start, which cannot commit meanwhile.
func (s *session) updateLockedState(ctx context.Context, change func(next *state) error) error {
	return s.updateState(ctx, func(next *state) error {
		if err := s.loadState(ctx, "FOR UPDATE"); err != nil {
			return err
		}
		*next = s.state
		return change(next)
	})
}

func (s *session) recordImport(ctx context.Context, t *table, snapshotPosition pglogrepl.LSN) error {
	t.SnapshotPosition = snapshotPosition
	index := slices.IndexFunc(s.objects, func(o *object) bool { return o.Table == t })
	definition, err := json.Marshal(s.objects[index])
	if err != nil {
		return err
	}
	return s.updateState(ctx, func(*state) error {
		return executeStatement(ctx, s.target, "UPDATE ordex_migration.objects SET definition = $1 WHERE index = $2", string(definition), index)
	})
}

func (s *session) setPhase(ctx context.Context, phase string) error {
	return s.updateState(ctx, func(next *state) error {
		next.phase = phase
		return nil
	})
}
