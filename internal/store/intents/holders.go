package intents

import (
	"bytes"
	"cmp"
	"slices"

	"ordex.invalid/ordex.git/internal/api/storepb"
)

// maxBlockers bounds the transactions in one refusal, and maxHolders its holders of the first blocked key.
const (
	maxBlockers = 64
	maxHolders  = storepb.MaxHolderCount
)

// heldKey summarizes the intents on the key of one write of a prepare.
type heldKey struct {
	// blockers are the intents of other transactions that conflict with the write.
	blockers []*storepb.LockHolder
	// hasBlockingWrite reports that one of blockers is not a lock.
	hasBlockingWrite bool
	// ownMode is the strongest mode in which the prepare's transaction holds the key.
	ownMode storepb.LockMode
	// isHeldEarlier reports that it has held the key since an earlier sequence.
	isHeldEarlier bool
	// ownKind and ownSequence describe that transaction's newest write of the key. Both are 0 without one.
	ownKind     storepb.WriteKind
	ownSequence uint32
}

func (h *heldKey) hasOwnWrite() bool { return h.ownSequence != 0 && h.ownKind != storepb.Version1Lock }

// findHeldKeys returns a summary for each write, or nil if no key has an intent.
func (c *Command) findHeldKeys(request *storepb.PrepareRequest, writes []storepb.Write) (keys []heldKey) {
	if len(c.table.transactions) == 0 {
		return nil
	}
	visit := func(index int, found intent) {
		if keys == nil {
			keys = make([]heldKey, len(writes))
		}
		held, mode := &keys[index], found.Kind.GetLockMode()
		if found.owner.Record.Id != request.Transaction.Id {
			if mode.ConflictsWith(writes[index].Kind.GetLockMode()) {
				held.blockers = append(held.blockers, &storepb.LockHolder{Transaction: found.owner.Record, Sequence: found.getFirstSequence(), Mode: mode})
				held.hasBlockingWrite = held.hasBlockingWrite || !found.Kind.IsLock()
			}
			return
		}
		held.ownMode = held.ownMode.Combine(mode)
		held.isHeldEarlier = held.isHeldEarlier || found.sequence < request.Sequence
		if !isInLockSpace(found.Kind) && found.sequence > held.ownSequence {
			held.ownKind, held.ownSequence = found.Kind, found.sequence
		}
	}
	var ownID uint64
	if isVersion4(request) && request.SkipLocked == nil && !request.ChecksDeletions {
		ownID = request.Transaction.Id
	}
	c.findIntents(writes, ownID, visit)
	return keys
}

// findIntents visits all locks and at least the newest write on the keys of writes, each with its write's index.
// ownID is 0, or the argument of findSpilled.
func (c *Command) findIntents(writes []storepb.Write, ownID uint64, visit func(writeIndex int, found intent)) {
	c.table.findInTrees(writes, visit)
	c.table.findInRuns(writes, visit)
	c.findSpilled(writes, ownID, visit)
}

func (t *Table) findInTrees(writes []storepb.Write, visit func(writeIndex int, found intent)) {
	for index := 0; index < len(writes) && t.writes.Len()+t.locks.Len() > 0; index++ {
		if !t.keyCounts.mayContain(writes[index].Key) {
			continue
		}
		t.probe.Key = writes[index].Key
		if found := t.writes.findNewest(&t.probe); found != nil {
			visit(index, *found)
		}
		for found := t.locks.findNewest(&t.probe); found != nil; found = found.previous {
			visit(index, *found)
		}
	}
	t.probe.Key = nil
}

func (t *Table) findInRuns(writes []storepb.Write, visit func(writeIndex int, found intent)) {
	if len(t.runs) == 0 {
		return
	}
	candidates := listCandidates(writes, t.recent.current.keys, t.recent.previous.keys)
	var allIndexes []int
	for _, run := range t.runs {
		if t.recent.findGeneration(run.generation) != nil {
			run.intersect(writes, candidates, visit)
			continue
		}
		if allIndexes == nil {
			allIndexes = listAllIndexes(writes)
		}
		run.intersect(writes, allIndexes, visit)
	}
}

// sortHolders leaves the earliest intent of each transaction, which blocks a write for longest, in the order of IDs.
func sortHolders(holders []*storepb.LockHolder) []*storepb.LockHolder {
	slices.SortFunc(holders, func(a, b *storepb.LockHolder) int {
		return cmp.Or(cmp.Compare(a.Transaction.Id, b.Transaction.Id), cmp.Compare(a.Sequence, b.Sequence))
	})
	return slices.CompactFunc(holders, func(a, b *storepb.LockHolder) bool { return a.Transaction.Id == b.Transaction.Id })
}

// addHolders adds the intents that block write to refusal, which is nil before the first blocked write.
func (c *Command) addHolders(refusal *storepb.Outcome, write storepb.Write, holders []*storepb.LockHolder) *storepb.Outcome {
	return AddHolders(refusal, write, holders, c.logIndex)
}

// AddHolders is addHolders outside a command. rotation selects the holders that are reported, if there are too many.
func AddHolders(refusal *storepb.Outcome, write storepb.Write, holders []*storepb.LockHolder, rotation uint64) *storepb.Outcome {
	holders = sortHolders(holders)
	for _, holder := range holders {
		refusal = AddBlocker(refusal, holder.Transaction)
	}
	if refusal.Key == nil {
		refusal.Key, refusal.RequestedMode = bytes.Clone(write.Key), write.Kind.GetLockMode()
		// A waiter repeats its request every second, and so reports each of more holders to the search for deadlocks in time.
		start := int(rotation * maxHolders % uint64(len(holders)))
		refusal.Holders = holders
		if len(holders) > maxHolders {
			refusal.Holders = slices.Concat(holders[start:], holders[:start])[:maxHolders]
		}
	}
	return refusal
}

// AddBlocker adds blocker to a refusal with CODE_BLOCKED, which is nil before the first.
func AddBlocker(refusal *storepb.Outcome, blocker *storepb.Transaction) *storepb.Outcome {
	if refusal == nil {
		refusal = &storepb.Outcome{Code: storepb.Code_CODE_BLOCKED}
	}
	if len(refusal.Blockers) < maxBlockers && !slices.Contains(refusal.Blockers, blocker) {
		refusal.Blockers = append(refusal.Blockers, blocker)
	}
	return refusal
}

// ListDeleters returns the transactions that have an intent to delete a key of writes, and that may
// have committed at or before timestamp.
func (c *Command) ListDeleters(writes []storepb.Write, timestamp uint64) (deleters []*storepb.Transaction) {
	if len(c.table.transactions) == 0 {
		return nil
	}
	for _, found := range c.findNewestWrites(writes) {
		if found.Kind == storepb.Delete && found.owner.Record.Snapshot < timestamp && !slices.Contains(deleters, found.owner.Record) {
			deleters = append(deleters, found.owner.Record)
		}
	}
	return deleters
}

// findNewestWrites returns, for each of writes, the newest intent on its key that is not a lock, or the zero value.
func (c *Command) findNewestWrites(writes []storepb.Write) []intent {
	newest := make([]intent, len(writes))
	c.findIntents(writes, 0, func(index int, found intent) {
		if !found.Kind.IsLock() && found.sequence > newest[index].sequence {
			newest[index] = found
		}
	})
	return newest
}
