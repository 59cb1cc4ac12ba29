package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// maxLockedWaitDuration bounds the wait for Start while a table is locked. Start may itself be waiting behind a TRUNCATE.
const maxLockedWaitDuration = 5 * time.Second

var errLagging = errors.New("'ordex migrate start' has not reached the snapshot of a locked table")

// TableResult is the comparison of one table.
type TableResult struct {
	Name           string `json:"table"`
	SourceRowCount int64  `json:"source_row_count"`
	TargetRowCount int64  `json:"target_row_count"`
	// Differences describes some of the rows that differ. It is empty if the table is equal.
	Differences []string `json:"differences"`
}

func (r TableResult) describeDifference() string { return "table " + r.Name + ": " + r.Differences[0] }

// Verify compares all rows. While Start runs, it compares snapshots with the same transactions, so the source may be written meanwhile.
// After the cutover, it returns the results together with an error if the source's sequences may have given values of the target.
func Verify(ctx context.Context, options Options) (results []TableResult, err error) {
	resultsByName := map[string]*TableResult{}
	err = options.runAttempts(ctx, maxAttemptCount, func(s *session) (err error) {
		if err := s.loadMigration(ctx, ""); err != nil {
			return err
		}
		if !s.state.isAfterCutover() {
			if err := s.checkSchemaUnchanged(ctx); err != nil && !errors.Is(s.explainByCutover(ctx, err), errStateChanged) {
				return err
			}
		}
		tables := s.listTables()
		if s.state.isAfterCutover() {
			if tables, err = s.listCurrentTables(ctx, true); err != nil {
				return err
			}
		}
		if results, err = s.compareAllTables(ctx, tables, resultsByName); err != nil {
			return err
		}
		_, err = s.checkSequencesUnused(ctx, false)
		return err
	})
	return results, err
}

// compareAllTables adds to resultsByName, which keeps the work of a failed attempt.
func (s *session) compareAllTables(ctx context.Context, tables []*table, resultsByName map[string]*TableResult) (results []TableResult, err error) {
	for {
		pending := slices.DeleteFunc(slices.Clone(tables), func(t *table) bool { return resultsByName[t.Name] != nil })
		if len(pending) == 0 {
			break
		}
		lockedTable := s.findOftenRewrittenTable(pending)
		if lockedTable != nil {
			pending = []*table{lockedTable}
		}
		pendingResults := make([]*TableResult, len(pending))
		err := s.compareTables(ctx, pending, lockedTable, pendingResults)
		for index, t := range pending {
			resultsByName[t.Name] = pendingResults[index]
		}
		if err != nil && !errors.Is(err, errLagging) {
			return nil, err
		}
	}
	results = make([]TableResult, len(tables))
	for index, t := range tables {
		results[index] = *resultsByName[t.Name]
	}
	return results, nil
}

// findDifference describes one difference of tables, or returns "" if they are equal.
func (s *session) findDifference(ctx context.Context, tables []*table) (string, error) {
	results, err := s.compareAllTables(ctx, tables, map[string]*TableResult{})
	for _, result := range results {
		if len(result.Differences) > 0 {
			return result.describeDifference(), nil
		}
	}
	return "", err
}

// openSnapshots opens one of all tables in the source, or of only lockedTable if that is not nil.
func (s *session) openSnapshots(ctx context.Context, c *comparer, tables []*table, lockedTable *table) error {
	// The lock keeps Start paused, and excludes another Verify.
	if err := s.waitForLock(ctx, verifyLock, "another 'ordex migrate verify' to open its snapshots"); err != nil {
		return err
	}
	isRunning, err := s.isLocked(ctx, startLock)
	if err == nil && s.state.phase == phaseFollowing && !isRunning {
		isRunning, err = s.waitForReconnection(ctx)
	} else if err == nil {
		isRunning, err = true, s.waitForStart(ctx, func() bool { return true })
	}
	if err != nil {
		return err
	}
	if c.isSynchronized = isRunning && s.state.phase == phaseFollowing; c.isSynchronized {
		c.source, err = s.pauseAtSnapshot(ctx, tables, lockedTable)
	} else {
		c.source, err = s.openCurrentSnapshot(ctx, tables, lockedTable)
	}
	if err == nil {
		c.target, err = s.openSnapshot(ctx, s.targetDSN, targetSettings, "TABLE ordex_migration.state", nil)
	}
	// This fails if the lock was lost.
	return cmp.Or(err, executeStatement(ctx, s.source, "SELECT pg_advisory_unlock(hashtext($1), $2)", s.state.name, verifyLock))
}

// waitForReconnection reports whether Start takes its lock soon. It may have just been launched, or have lost the source in a restart.
func (s *session) waitForReconnection(ctx context.Context) (isRunning bool, err error) {
	deadline := time.Now().Add(2 * maxRetryDelay)
	err = s.waitUntil(ctx, func() (string, error) {
		if isRunning, err = s.isLocked(ctx, startLock); isRunning || time.Now().After(deadline) {
			return "", err
		}
		return "'ordex migrate start' to connect", err
	})
	return isRunning, err
}

// pauseAtSnapshot returns a snapshot of the source once Start has applied exactly its transactions.
func (s *session) pauseAtSnapshot(ctx context.Context, tables []*table, lockedTable *table) (source *snapshot, err error) {
	err = s.updateLockedState(ctx, func(next *state) (err error) {
		if lockedTable != nil {
			source, err = s.lockTable(ctx, lockedTable)
		} else {
			source, err = s.createSlot(ctx, "", tables)
		}
		if err == nil {
			next.stopPosition = source.position
		}
		return err
	})
	if err != nil {
		return source, err
	}
	deadline := time.Now().Add(maxLockedWaitDuration)
	err = s.waitForStart(ctx, func() bool {
		return s.state.appliedPosition == source.position || lockedTable != nil && time.Now().After(deadline)
	})
	if err == nil && lockedTable != nil && s.state.appliedPosition != source.position {
		return source, errLagging
	}
	return source, err
}

func (s *session) openCurrentSnapshot(ctx context.Context, tables []*table, lockedTable *table) (*snapshot, error) {
	hasFailback, err := s.hasFailback(ctx)
	if hasFailback && s.state.isAfterCutover() {
		err = s.waitForSubscription(ctx)
	} else {
		s.reportProgress("'ordex migrate start' is not running, so writes that have not arrived appear as differences")
	}
	if err != nil {
		return nil, err
	}
	if lockedTable != nil {
		return s.lockTable(ctx, lockedTable)
	}
	if err := executeStatement(ctx, s.source, beginSnapshot); err != nil {
		return nil, err
	}
	name, err := queryValue[string](ctx, s.source, "SELECT pg_export_snapshot()")
	if err != nil {
		return nil, err
	}
	source, err := s.importSnapshot(ctx, name, tables)
	return source, cmp.Or(err, executeStatement(ctx, s.source, "COMMIT"))
}

// compareTables sets the result of each table, except of those that need another snapshot.
func (s *session) compareTables(ctx context.Context, tables []*table, lockedTable *table, results []*TableResult) error {
	c := &comparer{}
	err := s.openSnapshots(ctx, c, tables, lockedTable)
	defer c.source.close(ctx)
	defer c.target.close(ctx)
	if err != nil {
		return err
	}
	var mutex sync.Mutex
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(s.getConnectionCount())
	for index, t := range tables {
		group.Go(func() error {
			switch result, err := c.compareTable(groupContext, t); {
			case errors.Is(err, errRewritten):
				mutex.Lock()
				defer mutex.Unlock()
				s.recordFailedScan(t)
			case err != nil:
				return fmt.Errorf("compare table %s: %w", t.Name, err)
			default:
				results[index] = &result
				s.reportProgress("Compared %s: %d rows", t.Name, result.SourceRowCount)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil || c.isSynchronized || s.state.phase != phaseFollowing {
		return err
	}
	// If Start has connected meanwhile, the differences may be only its lag.
	isRunning, err := s.isLocked(ctx, startLock)
	for index, result := range results {
		if isRunning && result != nil && len(result.Differences) > 0 {
			results[index] = nil
		}
	}
	return err
}
