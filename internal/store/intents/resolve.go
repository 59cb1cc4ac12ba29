package intents

import (
	"cmp"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/invariant"
)

// stepShare is the fraction of Limits.CommandKeys that one resolve command handles. The group's other
// entries wait behind it.
const stepShare = 4

// Resolve turns the intents of decided transactions into versions, or removes them. It returns the IDs of
// those that still have intents. It resolves spilled intents in key order where that is faster, if mayUseKeyOrder.
func (c *Command) Resolve(request *storepb.ResolveRequest, mayUseKeyOrder bool) (unfinished []uint64) {
	budget := c.limits.CommandKeys
	if request.InSteps {
		budget = cmp.Or(int(request.MaxKeyCount), budget/stepShare)
	}
	for _, commit := range request.Folds {
		c.foldUpdates(commit)
	}
	hasLargePrepares := false
	for _, resolution := range request.Resolutions {
		c.deleteLoggedLocks(resolution.TransactionId)
		owner := c.table.transactions[resolution.TransactionId]
		if owner == nil || owner.resolveIndex == c.logIndex {
			continue
		}
		// The last step may have only small prepares left.
		hasLargePrepares = hasLargePrepares || owner.resolveIndex != 0
		owner.resolveIndex = c.logIndex
		timestamp := resolution.CommitTimestamp
		if invariant.IsShared() {
			c.assertResolution(owner, timestamp)
		}
		if timestamp != 0 {
			owner.SetStatus(Status{CommitTimestamp: timestamp})
		}
		if len(request.AwaitedKey) > 0 {
			c.resolveAwaitedKey(owner, request.AwaitedKey, timestamp)
			continue
		}
		if owner.needsFold(timestamp) {
			// The leader resolves the first step with the fold.
			if owner.spilled != nil || owner.memoryBytes > c.limits.SmallPrepareBytes {
				unfinished = append(unfinished, resolution.TransactionId)
			}
			continue
		}
		resolved := removal{owner: owner, spilled: owner.spilled}
		// Until the last write of a key is resolved, its intent hides the versions of the earlier ones.
		for _, next := range owner.prepares {
			hasLargePrepares = hasLargePrepares || next.run != nil || budget <= 0
			if budget <= 0 && request.InSteps && c.table.HasLargePrepares() {
				break
			}
			c.resolvePrepare(next, timestamp)
			resolved.end++
			if request.InSteps {
				budget -= next.memoryBytes / intentOverheadBytes
			}
		}
		hasLargePrepares = hasLargePrepares || owner.spilled != nil
		// Spilled intents wait until those in memory are gone: a reader that still saw an earlier
		// write in memory would prefer it to the version of a later one.
		if owner.spilled != nil && budget > 0 && len(owner.prepares) == 0 {
			resolved.spilled = c.resolveSpilled(owner.spilled, timestamp, mayUseKeyOrder, &budget)
		}
		if resolved.spilled != nil || resolved.end < len(owner.prepares) {
			unfinished = append(unfinished, resolution.TransactionId)
		}
		c.resolved = append(c.resolved, resolved)
	}
	if hasLargePrepares {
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
