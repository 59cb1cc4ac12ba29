package transaction

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"ordex.invalid/ordex.git/internal/data/encoding"
)

// releaseSequence undoes what the flush has sent under its sequence, and takes the next.
func (f *flush) releaseSequence(ctx context.Context) error {
	return f.releaseSequences(ctx, f.sequence)
}

// releaseSequences is releaseSequence for all from firstSequence on.
func (f *flush) releaseSequences(ctx context.Context, firstSequence uint32) error {
	t, lastSequence := f.transaction, f.sequence
	f.sequence = t.takeSequence()
	t.waiter.recordRelease(firstSequence-1, lastSequence)
	return t.undo(ctx, firstSequence-1, lastSequence, false)
}

// prepareInOrder repeats a flush of which one of requests was blocked. It releases the others first: a holder of the blocked key may
// need the index entries of its row, or a later row.
func (f *flush) prepareInOrder(ctx context.Context, requests []*writeRequest) error {
	t := f.transaction
	if err := cmp.Or(f.restoreBuffer(requests), f.releaseSequence(ctx)); err != nil {
		return err
	}
	f.isUnordered = false
	stages, err := [][]bufferedWrite{f.buffer.writes}, f.lockBuffer(ctx)
	f.sequence = t.takeSequence()
	if errors.Is(err, errLockTablesFull) {
		stages = f.buffer.splitByIndex()
	} else if err != nil || t.hasConflict.Load() {
		return err
	}
	data := f.buffer.data
	for _, writes := range stages {
		f.buffer = writeBuffer{data: data, writes: writes}
		requests, err := f.buildRequests(t.client.Mirror.GetLatestView())
		if err == nil {
			err = f.prepareRequests(ctx, requests)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// lockBuffer locks the keys of the buffer in the statement's order. It gives errLockTablesFull if they are too many.
func (f *flush) lockBuffer(ctx context.Context) error {
	locks := &flush{transaction: f.transaction, statement: f.statement, kind: f.kind, buffer: f.buffer, isUnlogged: true, rows: f.rows}
	locks.buffer.sortWrites(locks.buffer.writes, nil)
	var writes []*bufferedWrite
	for index := range locks.buffer.writes {
		if write := &locks.buffer.writes[index]; !write.needsNoLock() {
			writes = append(writes, write)
		}
	}
	if len(writes) == 0 || !f.transaction.mayAcquire(len(writes)) {
		return errLockTablesFull
	}
	if f.statement.IsOrdered {
		slices.SortFunc(writes, compareRanks)
	}
	_, err := locks.acquire(ctx, writes, nil)
	f.waitCount += locks.waitCount
	return err
}

// splitByIndex returns the writes of each index in the order of their first calls, so rows before their unique entries, and last
// the writes that need no lock.
func (b *writeBuffer) splitByIndex() (stages [][]bufferedWrite) {
	slices.SortFunc(b.writes, func(x, y bufferedWrite) int { return compareRanks(&x, &y) })
	stageIndexes := map[uint32]int{}
	for _, write := range b.writes {
		var indexID uint32
		if !write.needsNoLock() {
			indexID = encoding.GetIndexID(b.getKey(&write))
		}
		if _, isKnown := stageIndexes[indexID]; !isKnown {
			stageIndexes[indexID], stages = len(stages), append(stages, nil)
		}
		stages[stageIndexes[indexID]] = append(stages[stageIndexes[indexID]], write)
	}
	return stages
}
