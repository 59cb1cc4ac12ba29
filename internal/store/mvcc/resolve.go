package mvcc

import (
	"slices"

	"ordex.invalid/ordex.git/internal/api/storepb"
)

// resolve resolves spilled intents in key order where that is faster, if mayUseKeyOrder.
func (c *command) resolve(request *storepb.ResolveRequest, mayUseKeyOrder bool) *storepb.Outcome {
	var unfinished []uint64
	budget := c.group.engine.limits.commandKeys
	hasSpilled := false
	for _, resolution := range request.Resolutions {
		owner := c.group.intents.transactions[resolution.TransactionId]
		if owner == nil || slices.ContainsFunc(c.resolved, func(r resolvedTransaction) bool { return r.owner == owner }) {
			continue
		}
		timestamp := resolution.CommitTimestamp
		if timestamp != 0 {
			owner.SetStatus(Status{CommitTimestamp: timestamp})
		}
		c.resolveInMemory(owner, timestamp)
		remaining := owner.spilled
		hasSpilled = hasSpilled || remaining != nil
		// Spilled intents wait until those in memory are gone: a reader that still saw an earlier
		// write in memory would prefer it to the version of a later one.
		if remaining != nil && budget > 0 && len(owner.prepares) == 0 {
			remaining = c.resolveSpilled(owner.spilled, timestamp, mayUseKeyOrder, &budget)
		}
		if remaining != nil {
			unfinished = append(unfinished, resolution.TransactionId)
		}
		c.resolved = append(c.resolved, resolvedTransaction{owner, remaining})
	}
	if hasSpilled {
		c.group.isResolving.Store(unfinished != nil)
	}
	if unfinished == nil {
		return nil
	}
	return &storepb.Outcome{Unfinished: unfinished}
}

// resolveInMemory writes owner's intents at timestamp, unless that is 0. A later write of a key
// overwrites an earlier one, since both get the same timestamp.
func (c *command) resolveInMemory(owner *Transaction, timestamp uint64) {
	for _, prepare := range owner.prepares {
		if prepare.unstored == nil {
			c.name = appendUint64s(c.name[:0], owner.Record.Id, prepare.logIndex)
			c.batch.DeleteRecordPutOnce(c.group.getSpace(spacePrepares), c.name)
		}
		prepare.unstored = nil
		if timestamp != 0 && prepare.run != nil {
			c.commitRun(prepare.run, timestamp)
		}
		for index := range prepare.intents {
			if write := prepare.intents[index].Write; timestamp != 0 && write.Kind != storepb.Lock {
				c.putVersion(write, timestamp, true)
				c.group.recent.addSmall(write, timestamp)
			}
		}
	}
}

func (c *command) commitRun(run *run, timestamp uint64) {
	c.expectInvalidations(len(run.offsets))
	for index := range run.offsets {
		if write := run.getWrite(index); write.Kind != storepb.Lock {
			c.putVersion(write, timestamp, false)
		}
	}
	c.group.recent.addCommit(run.generation, timestamp)
}
