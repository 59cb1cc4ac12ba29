package mutation

import (
	"context"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
)

// Locker can lock keys without waiting. *kv.Transaction implements it.
type Locker interface {
	LockWithinLimit(ctx context.Context, keys [][]byte, mode storepb.LockMode, maxCount, remainingCount int) (indexes []int, err error)
}

func appendLockKey(buffer []byte, lock planner.RowLock, row []types.Datum) []byte {
	layout := lock.Table.GetPrimaryIndex().Layout
	key := encoding.AppendIndexID(buffer, layout.IndexID)
	for i, column := range layout.KeyColumns {
		key = column.Append(key, row[lock.KeyOffset+i])
	}
	return layout.KeyColumns[0].InsertBucket(key, len(buffer), layout.BucketCount)
}

// bufferLocks buffers those of a row's locks that do not skip.
func (e *Execution) bufferLocks(locks []planner.RowLock, row []types.Datum) {
	for _, lock := range locks {
		if lock.KeyOffset == planner.NoOffset {
			continue
		}
		if lock.WaitPolicy != planner.SkipLocked {
			e.key = appendLockKey(e.key[:0], lock, row)
			e.lockKey(lock.Mode, lock.WaitPolicy != planner.NoWait)
		}
		if len(lock.UniqueIndexes) > 0 && (lock.WaitPolicy == planner.SkipLocked || !e.Sink.RestartsOnConflict()) {
			e.lockUniqueEntries(lock, row)
		}
	}
}

// lockUniqueEntries makes a KEY SHARE lock conflict with a change of a unique key since the snapshot. The store
// cannot tell that change from another update of the row, so it accepts both unless the statement can restart and
// does not hold the lock yet.
func (e *Execution) lockUniqueEntries(lock planner.RowLock, row []types.Datum) {
	tableRow := make([]types.Datum, len(lock.Table.Columns))
	for i, position := range lock.ListKeyPositions() {
		tableRow[position] = row[lock.KeyOffset+i]
	}
	for _, index := range lock.UniqueIndexes {
		e.key, _ = index.Layout.AppendKey(e.key[:0], tableRow)
		// This mode waits for no update of an included column. The entry's lock is new, so any version restarts a statement that can restart.
		mode := storepb.LockMode_LOCK_MODE_KEY_SHARE
		switch {
		case e.Sink.RestartsOnConflict():
		case len(index.Layout.StoredColumns) == 0:
			// Every version of such an entry is a change of the key.
			mode = storepb.LockMode_LOCK_MODE_SHARE
		default:
			// The fields before the included columns identify the row.
			layout := *index.Layout
			layout.StoredColumns = nil
			e.value = layout.AppendValue(e.value[:0], tableRow)
			e.statementHost.ExpectEntry(e.key, e.value)
		}
		e.lockKey(mode, lock.WaitPolicy != planner.NoWait)
	}
}

// LockRows takes locks for the first maxCount of rows that are not skipped, and returns their indexes. remainingCount is that of plan.RowLocker.
func (e *Execution) LockRows(ctx context.Context, locker Locker, locks []planner.RowLock, rows [][]types.Datum, maxCount, remainingCount int) (locked []int, err error) {
	for start := 0; start < len(rows) && len(locked) < maxCount; {
		var indexes []int
		indexes, start, err = lockAvailableRows(ctx, locker, locks, rows, start, maxCount-len(locked), max(remainingCount-len(locked), 0))
		if err != nil {
			return nil, err
		}
		locked = append(locked, indexes...)
	}
	for _, index := range locked {
		e.bufferLocks(locks, rows[index])
	}
	return locked, nil
}

// lockAvailableRows takes the locks that skip, one table after another, for up to maxCount of the rows from
// start on. It returns the rows that got them all, and the first row that it has not tried.
func lockAvailableRows(ctx context.Context, locker Locker, locks []planner.RowLock, rows [][]types.Datum, start, maxCount, remainingCount int) (indexes []int, next int, err error) {
	for index := start; index < len(rows); index++ {
		indexes = append(indexes, index)
	}
	next = len(rows)
	for _, lock := range locks {
		if lock.WaitPolicy != planner.SkipLocked {
			continue
		}
		keys := make([][]byte, len(indexes))
		for i, index := range indexes {
			keys[i] = appendLockKey(nil, lock, rows[index])
		}
		locked, err := locker.LockWithinLimit(ctx, keys, lock.Mode, maxCount, remainingCount)
		if err != nil {
			return nil, 0, err
		}
		for i := range locked {
			locked[i] = indexes[locked[i]]
		}
		indexes = locked
		if len(indexes) == maxCount {
			next = indexes[maxCount-1] + 1
		}
	}
	return indexes[:min(len(indexes), maxCount)], next, nil
}
