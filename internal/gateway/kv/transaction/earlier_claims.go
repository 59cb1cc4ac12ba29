package transaction

import (
	"context"
	"maps"
	"slices"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/version"
)

// claimReservation keeps room in the result of an attempt for the keys of the previous one, which others have skipped meanwhile.
type claimReservation struct {
	// pendingKeys are those that the attempt has not reached yet.
	pendingKeys map[string]bool
	// areVersionsChecked reports that pendingKeys has no key that has changed since the snapshot of the previous attempt.
	areVersionsChecked bool
	// hasPassedKeys reports that the attempt may have passed over an available key for their sake.
	hasPassedKeys bool
}

// LockWithinLimit is LockAvailable for a caller that takes remainingCount more keys in this and its later calls, or 0 if that is unknown.
// It may pass over keys, so that the result has room for those of the previous attempt. Each of them preceded those only by
// being invisible or unavailable then. CheckShortResult must follow a result that stays short.
func (t *Transaction) LockWithinLimit(ctx context.Context, keys [][]byte, mode storepb.LockMode, maxCount, remainingCount int) ([]int, error) {
	s, earlier := &t.statement, &t.waiter.earlierClaims
	s.claims.hasUnknownLimit = s.claims.hasUnknownLimit || remainingCount == 0
	s.claims.locksChangedKeys = s.claims.locksChangedKeys || max(maxCount, remainingCount) >= minLargeClaimCount ||
		t.client.Node.GetClusterVersion() < version.Correctness
	if len(earlier.keys) == 0 || earlier.hasUnknownLimit || s.claims.hasUnknownLimit || !s.HasSingleClaim || !s.IsRestartable ||
		t.waiter.hasMissedClaims || !t.usesLockTables {
		return t.LockAvailable(ctx, keys, mode, maxCount)
	}
	r := &s.reservation
	if r.pendingKeys == nil {
		r.pendingKeys = make(map[string]bool, len(earlier.keys))
		for _, key := range earlier.keys {
			r.pendingKeys[string(key)] = true
		}
	}
	// A small claim locks changed keys only after a short result, so a search for them to the end of the queue is short too.
	if earlier.locksChangedKeys && r.countPendingKeys(keys)+r.countSpareKeys(remainingCount) < maxCount && !r.areVersionsChecked {
		if err := t.dropChangedClaims(ctx, mode); err != nil {
			return nil, t.Fail(err)
		}
	}
	pendingCount := r.countPendingKeys(keys)
	allowedCount := min(pendingCount+r.countSpareKeys(remainingCount), maxCount)
	indexes, err := t.LockAvailable(ctx, keys, mode, allowedCount)
	r.hasPassedKeys = r.hasPassedKeys || allowedCount < maxCount && len(indexes) == allowedCount
	// LockAvailable has tried the pending keys first. One that it has skipped will not come again.
	if pendingCount > allowedCount {
		keys = selectKeys(keys, indexes)
	}
	for _, key := range keys {
		delete(r.pendingKeys, string(key))
	}
	return indexes, err
}

func (r *claimReservation) countPendingKeys(keys [][]byte) (count int) {
	for _, key := range keys {
		if r.pendingKeys[string(key)] {
			count++
		}
	}
	return count
}

// countSpareKeys returns how many of remainingCount keys are not reserved.
func (r *claimReservation) countSpareKeys(remainingCount int) int {
	return max(remainingCount-len(r.pendingKeys), 0)
}

// dropChangedClaims ends the reservation of each key that has changed since the previous snapshot. Its row probably matches
// no longer, and only the end of the queue would prove that.
func (t *Transaction) dropChangedClaims(ctx context.Context, mode storepb.LockMode) error {
	if err := t.waitForTasks(ctx, 0); err != nil {
		return err
	}
	r, search := &t.statement.reservation, &lockSearch{statement: t.statement, mode: mode, needsExamination: true}
	r.areVersionsChecked, search.statement.readTimestamp = true, t.waiter.earlierClaims.readTimestamp
	var keys [][]byte
	for _, key := range slices.Sorted(maps.Keys(r.pendingKeys)) {
		keys = append(keys, []byte(key))
	}
	candidates, ranks, maxCount := listCandidates(keys, len(keys), nil)
	f := &flush{transaction: t, statement: search.statement, sequence: t.takeSequence(), isUnlogged: true}
	requests, err := f.buildLockRequests(search, candidates, ranks, maxCount)
	if err != nil {
		return err
	}
	if err := f.sendRequests(ctx, requests); err != nil {
		return err
	}
	for _, request := range requests {
		droppedRanks := request.outcome.SkippedRanks
		if !request.isPrepared() {
			droppedRanks = request.skipLocked.Ranks
		}
		for _, rank := range droppedRanks {
			delete(r.pendingKeys, string(candidates[rank]))
		}
	}
	return nil
}
