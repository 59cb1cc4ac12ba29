package intents

import (
	"slices"

	"ordex.invalid/ordex.git/internal/api/storepb"
)

// Resolve turns the intents of decided transactions into versions, or removes them. It returns the IDs of
// those that still have intents. It resolves spilled intents in key order where that is faster, if mayUseKeyOrder.
func (c *Command) Resolve(request *storepb.ResolveRequest, mayUseKeyOrder bool) (unfinished []uint64) {
	budget := c.limits.CommandKeys
	hasSpilled := false
	for _, resolution := range request.Resolutions {
		owner := c.table.transactions[resolution.TransactionId]
		if owner == nil || slices.ContainsFunc(c.resolved, func(r removal) bool { return r.owner == owner }) {
			continue
		}
		timestamp := resolution.CommitTimestamp
		if timestamp != 0 {
			owner.SetStatus(Status{CommitTimestamp: timestamp})
		}
		for _, resolved := range owner.prepares {
			c.resolvePrepare(resolved, timestamp)
		}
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
		c.resolved = append(c.resolved, removal{owner, 0, len(owner.prepares), remaining})
	}
	if hasSpilled {
		c.table.isResolving.Store(unfinished != nil)
	}
	return unfinished
}

// resolvePrepare writes the intents of a prepare at timestamp, unless that is 0. A later write of a key
// overwrites an earlier one, since both get the same timestamp.
func (c *Command) resolvePrepare(resolved *prepare, timestamp uint64) {
	c.discardPrepare(resolved)
	if timestamp == 0 {
		return
	}
	if resolved.run != nil {
		c.commitRun(resolved.run, timestamp)
	}
	for index := range resolved.intents {
		if write := resolved.intents[index].Write; !write.Kind.IsLock() {
			c.versions.PutVersion(write, timestamp)
			c.table.recent.addSmall(write, timestamp)
		}
	}
}

func (c *Command) commitRun(run *run, timestamp uint64) {
	for index := range run.offsets {
		if write := run.getWrite(index); !write.Kind.IsLock() {
			c.versions.PutVersion(write, timestamp)
		}
	}
	c.table.recent.addCommit(run.generation, timestamp)
}
