package transaction

import (
	"bytes"
	"context"
	"slices"
)

// Inserts without ORDER BY lock in key order, since in the order of their rows they would deadlock with each other. PostgreSQL's
// hold no later row while they wait. So one that has to wait releases its locks, and starts again with the awaited key.

// maxReorderCount bounds how often a flush does that. It then keeps its locks, so that other transactions cannot starve it.
const maxReorderCount = 8

// findMisorderedWrite returns the write that has blocked request, if the flush has waited for it while it holds a later row or a later key.
func (f *flush) findMisorderedWrite(request *writeRequest) *bufferedWrite {
	if !request.isBlocked() || request.maxWait == 0 {
		return nil
	}
	awaitedKey := request.outcome.Key
	index := slices.IndexFunc(f.lockOrder, func(write *bufferedWrite) bool { return bytes.Equal(f.buffer.getKey(write), awaitedKey) })
	if index < 0 || !slices.ContainsFunc(f.lockOrder[:index], func(held *bufferedWrite) bool {
		return compareRanks(held, f.lockOrder[index]) > 0 || bytes.Compare(f.buffer.getKey(held), awaitedKey) > 0
	}) {
		return nil
	}
	return f.lockOrder[index]
}

func (f *flush) isMisordered(request *writeRequest) bool {
	return f.findMisorderedWrite(request) != nil
}

// reorderLocks releases the locks from firstSequence on, and returns the order in which to take writes again. Those are in key order.
func (f *flush) reorderLocks(ctx context.Context, firstSequence uint32, writes []*bufferedWrite, awaited *bufferedWrite) ([]*bufferedWrite, error) {
	f.lockOrder = nil
	if f.reorderCount++; f.reorderCount < maxReorderCount {
		index := slices.Index(writes, awaited)
		f.lockOrder = slices.Concat(writes[index:index+1], writes[:index], writes[index+1:])
		writes = f.lockOrder
	}
	return writes, f.releaseSequences(ctx, firstSequence)
}
