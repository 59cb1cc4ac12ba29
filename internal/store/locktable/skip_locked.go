package locktable

import (
	"slices"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/store/intents"
)

// lockAvailable answers a request with SkipLocked.
func (a *acquisition) lockAvailable(writes []storepb.Write) (*storepb.Outcome, error) {
	options, outcome := a.SkipLocked, &storepb.Outcome{}
	for order := intents.SortByRank(options); len(outcome.LockedRanks) < int(options.MaxCount); order = order[1:] {
		if order = a.skipHeldKeys(writes, order, outcome); len(order) == 0 {
			break
		}
		write, rank := writes[order[0]], options.Ranks[order[0]]
		result, err := a.examineOrLock(write, rank < options.RankLimit)
		if err != nil || result.refusal != nil {
			return result.refusal, err
		}
		if outcome.Key == nil && result.holders != nil && len(result.state.Spilled) > 0 {
			outcome.Key = write.Key
		}
		for _, found := range result.holders {
			intents.AddBlocker(outcome, found.Transaction)
		}
		switch isConflict, err := a.checkVersion(write, result); {
		case err != nil:
			return nil, err
		case result.holders != nil || isConflict && a.LocksOnConflict:
			a.unlock(write)
			outcome.HasSkippedChanges = outcome.HasSkippedChanges || result.holders == nil
			outcome.SkippedRanks = append(outcome.SkippedRanks, rank)
		case rank >= options.RankLimit:
		case isConflict:
			return &storepb.Outcome{Code: storepb.Code_CODE_CONFLICT, Key: write.Key}, nil
		default:
			outcome.LockedRanks = append(outcome.LockedRanks, rank)
		}
	}
	return outcome, nil
}

// examineOrLock is tryLock if locks is set, and otherwise takes no lock.
func (a *acquisition) examineOrLock(write storepb.Write, locks bool) (result attempt, err error) {
	if locks {
		return a.tryLock(write, false, false)
	}
	a.table.mutex.Lock()
	result.blockers = findBlockers(a.table.listHolders(write.Key), a.Transaction.Id, write.Kind)
	a.table.mutex.Unlock()
	if result.holders == nil {
		result.state, err = a.reader.ReadKey(write.Key, false)
	}
	return result, err
}

// skipHeldKeys skips the leading keys of order that have a conflicting lock, and returns the rest. A busy queue starts with one for each worker.
func (a *acquisition) skipHeldKeys(writes []storepb.Write, order []int, outcome *storepb.Outcome) []int {
	a.table.mutex.Lock()
	defer a.table.mutex.Unlock()
	for ; len(order) > 0; order = order[1:] {
		write := writes[order[0]]
		a.table.holders = a.table.appendLocks(a.table.holders[:0], write.Key, 0, write.Kind)
		blockers := slices.DeleteFunc(a.table.holders, func(h holder) bool { return !h.blocks(a.Transaction.Id, write.Kind) })
		if len(blockers) == 0 {
			break
		}
		for _, blocker := range blockers {
			intents.AddBlocker(outcome, blocker.transaction)
		}
		outcome.SkippedRanks = append(outcome.SkippedRanks, a.SkipLocked.Ranks[order[0]])
	}
	return order
}
