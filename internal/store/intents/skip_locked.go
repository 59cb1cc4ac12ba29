package intents

import (
	"bytes"
	"cmp"
	"slices"

	"ordex.invalid/ordex.git/internal/api/storepb"
)

// chooseLocks is checkWrites for a request with SkipLocked. It goes through the keys by rank, passes over
// those that are unavailable, and stops once it has locked enough.
func (c *Command) chooseLocks(request *storepb.PrepareRequest, writes []storepb.Write) ([]storepb.Write, *storepb.Outcome) {
	options := request.SkipLocked
	if len(options.Ranks) != len(writes) || slices.ContainsFunc(writes, func(write storepb.Write) bool { return !isInLockSpace(write.Kind) }) {
		return nil, &storepb.Outcome{Code: storepb.Code_CODE_INVALID, Message: "skip_locked needs only locks, and a rank for each"}
	}
	heldKeys := c.findHeldKeys(request, writes)
	if heldKeys == nil {
		heldKeys = make([]heldKey, len(writes))
	}
	outcome := &storepb.Outcome{}
	var chosen []storepb.Write
	for _, index := range SortByRank(options) {
		write, held, rank := writes[index], &heldKeys[index], options.Ranks[index]
		if len(outcome.LockedRanks) == int(options.MaxCount) {
			break
		}
		isAvailable := len(held.blockers) == 0
		if isAvailable {
			isConflict, _ := c.checkVersion(request, write, held)
			if isConflict && !request.LocksOnConflict && rank < options.RankLimit {
				return nil, &storepb.Outcome{Code: storepb.Code_CODE_CONFLICT, Key: bytes.Clone(write.Key)}
			}
			isAvailable = !isConflict || !request.LocksOnConflict
			outcome.HasSkippedChanges = outcome.HasSkippedChanges || !isAvailable
		}
		for _, holder := range sortHolders(held.blockers) {
			AddBlocker(outcome, holder.Transaction)
		}
		if !isAvailable {
			outcome.SkippedRanks = append(outcome.SkippedRanks, rank)
		} else if rank < options.RankLimit {
			outcome.LockedRanks = append(outcome.LockedRanks, rank)
			if !held.ownMode.Includes(write.Kind.GetLockMode()) {
				chosen = append(chosen, write)
			}
		}
	}
	slices.SortFunc(chosen, func(a, b storepb.Write) int { return bytes.Compare(a.Key, b.Key) })
	return chosen, outcome
}

// SortByRank returns the indexes of a request's writes in the order of their ranks.
func SortByRank(options *storepb.SkipLocked) []int {
	order := make([]int, len(options.Ranks))
	for index := range order {
		order[index] = index
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(options.Ranks[a], options.Ranks[b]) })
	return order
}
