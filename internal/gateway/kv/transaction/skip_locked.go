package transaction

import (
	"bytes"
	"cmp"
	"context"
	"hash/maphash"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

const (
	// rerouteDelay separates the attempts to lock keys that are being moved.
	rerouteDelay = 25 * time.Millisecond
	// maxSkipRestartCount is the number of restarts after which a statement also skips the keys that were locked at any
	// time since its snapshot. In a busy queue every attempt meets one.
	maxSkipRestartCount = 2
	// It does so from the start within maxInstantSkipAge, unless it has waited. PostgreSQL could have met each of those locks too.
	maxInstantSkipAge = 250 * time.Millisecond
	// A claim of minLargeClaimCount keys or more, such as one without a limit, locks the changed ones for its next attempt.
	minLargeClaimCount = 1024
	// maxCheckedLockCount bounds Transaction.checkedLocks, which is searched linearly.
	maxCheckedLockCount = 128
	// Another node aborts a transaction only after it has held its locks for longer than minAbortedClaimAge.
	minAbortedClaimAge = time.Second
	// maxClaimBytes bounds the keys of earlier calls in claimedKeys.
	maxClaimBytes = 256 << 10
)

// lockSearch is the state of one call of LockAvailable.
type lockSearch struct {
	statement Statement
	mode      storepb.LockMode
	// isLocked has the keys that are locked or skipped.
	isLocked map[string]bool
	// examinedTerms has the groups whose leader of that term has found all their other keys available.
	examinedTerms map[uint32]uint64
	// needsExamination makes the next round only report the unavailable keys. A prepare is refused for just the first that is locked in a leader's memory.
	needsExamination bool
}

// claimedKeys has the keys that LockAvailable has returned in one attempt of a statement.
type claimedKeys struct {
	// keys omits the calls after the one that has brought sizeBytes above maxClaimBytes.
	keys      [][]byte
	sizeBytes int
	// callCount is the number of calls that have returned some.
	callCount int
	// readTimestamp is the snapshot of the attempt.
	readTimestamp uint64
	// hasUnknownLimit reports a call of LockWithinLimit without a remainingCount.
	hasUnknownLimit bool
	// locksChangedKeys reports one for minLargeClaimCount keys or more, or one below cluster version 5, whose stores may not report a skipped change.
	locksChangedKeys bool
	// areReleased reports that a restart after errUnusedClaims has released keys.
	areReleased bool
	// digest is the sum of the hashes of the keys of all calls.
	digest uint64
}

// claimHistory lasts until a statement ends, or restarts without its locks.
type claimHistory struct {
	// claimStart is the start of the statement at its first LockAvailable, or nil.
	claimStart *Savepoint
	// earlierClaims are those of the previous attempt, whose locks the statement still holds unless areReleased.
	earlierClaims claimedKeys
	// earlierSequence is the last one of the attempts that were undone with their locks kept, or that of a LockAvailable request with unreported locks.
	earlierSequence uint32
	// hasEarlierIntents reports that the statement has sent a prepare up to earlierSequence.
	hasEarlierIntents bool
	hasUnusedClaims   bool
}

func (c *claimedKeys) addCall(keys [][]byte, readTimestamp uint64) {
	if c.sizeBytes <= maxClaimBytes {
		c.keys = append(c.keys, keys...)
	}
	c.callCount++
	c.readTimestamp = readTimestamp
	for _, key := range keys {
		c.sizeBytes += len(key)
		c.digest += maphash.Bytes(digestSeed, key)
	}
}

// LockAvailable locks the first maxCount of keys that are available, without waiting for any, and returns
// their indexes. keys may repeat.
//
// A key is unavailable if another transaction holds it during the call. One that changed earlier is treated as
// chooseChangePolicy says. Other callers skip each key that it locks, so it locks only keys that it returns.
func (t *Transaction) LockAvailable(ctx context.Context, keys [][]byte, mode storepb.LockMode, maxCount int) (indexes []int, err error) {
	if err := t.waitForTasks(ctx, 0); err != nil {
		return nil, err
	}
	// A statement that can restart skips the keys with a version above its read timestamp.
	statement := t.statement
	if t.waiter.claimStart == nil {
		start := statement.start
		t.waiter.claimStart = &start
	}
	policy := t.chooseChangePolicy()
	if policy == lockChangedKeys && len(keys) > 0 {
		statement.readTimestamp, err = t.client.getLatestTimestamp(ctx)
		if err != nil {
			return nil, t.Fail(err)
		}
	}
	search := &lockSearch{statement: statement, mode: mode, isLocked: make(map[string]bool, len(keys)), examinedTerms: map[uint32]uint64{}}
	order := t.waiter.earlierClaims.sortIndexes(keys, t.statement.reservation.pendingKeys)
	orderedKeys := selectKeys(keys, order)
	// Once needsRestart is set, the loop only collects the keys that are locked already.
	needsRestart := false
	for rank := 0; rank < len(keys) && len(indexes) < maxCount; rank++ {
		key := orderedKeys[rank]
		for _, isKnown := search.isLocked[string(key)]; !isKnown && !needsRestart; _, isKnown = search.isLocked[string(key)] {
			if err := t.tryLocks(ctx, search, orderedKeys[rank:], maxCount-len(indexes)); err != nil {
				return nil, t.Fail(err)
			}
		}
		if search.isLocked[string(key)] {
			indexes = append(indexes, order[rank])
		} else if policy == restartAtChangedKey && t.statement.hasSkippedChanges {
			needsRestart = true
		}
	}
	slices.Sort(indexes)
	claimed := selectKeys(keys, indexes)
	if needsRestart {
		// The next attempt also keeps room for the keys of the previous one that this one has not reached.
		for _, key := range t.waiter.earlierClaims.keys {
			if _, isKnown := search.isLocked[string(key)]; !isKnown && t.statement.reservation.pendingKeys[string(key)] {
				claimed = append(claimed, key)
			}
		}
	}
	if len(claimed) > 0 {
		t.statement.claims.addCall(claimed, t.statement.readTimestamp)
	}
	if needsRestart {
		return nil, t.Fail(ErrRestartStatement)
	}
	if t.usesLockTables || statement.readTimestamp > t.statement.readTimestamp {
		// These locks are held already. The end of the statement has them logged, after a search for versions above the snapshot if that is due.
		for _, index := range indexes {
			t.Lock(keys[index], mode)
		}
	}
	return indexes, nil
}

func selectKeys(keys [][]byte, indexes []int) [][]byte {
	selected := make([][]byte, len(indexes))
	for i, index := range indexes {
		selected[i] = keys[index]
	}
	return selected
}

// sortIndexes returns the indexes of keys, beginning with those in c. Each key that these overtake was invisible or unavailable
// in the attempt of c. That is unknown if it has made several calls, which may belong to different subqueries, except for reservedKeys.
func (c claimedKeys) sortIndexes(keys [][]byte, reservedKeys map[string]bool) []int {
	claimed, others := []int(nil), make([]int, 0, len(keys))
	for index, key := range keys {
		if reservedKeys[string(key)] || c.callCount == 1 && c.contains(key) {
			claimed = append(claimed, index)
		} else {
			others = append(others, index)
		}
	}
	return slices.Insert(others, 0, claimed...)
}

func (c claimedKeys) contains(key []byte) bool {
	return slices.ContainsFunc(c.keys, func(other []byte) bool { return bytes.Equal(key, other) })
}

// mayOmit reports whether earlier may have a key that c lacks.
func (c claimedKeys) mayOmit(earlier claimedKeys) bool {
	return c.digest != earlier.digest && (earlier.callCount > 1 || slices.ContainsFunc(earlier.keys, func(key []byte) bool { return !c.contains(key) }))
}

// recordClaims follows each attempt. It notes whether the statement may hold keys that an earlier one has claimed and this one has not.
func (t *Transaction) recordClaims() {
	w := &t.waiter
	w.hasUnusedClaims = w.hasUnusedClaims || !w.earlierClaims.areReleased && t.statement.claims.mayOmit(w.earlierClaims)
	if t.statement.claims.callCount > 0 {
		w.earlierClaims = t.statement.claims
	}
}

// recordEarlierIntents must accompany each change of earlierSequence.
func (t *Transaction) recordEarlierIntents() {
	t.waiter.hasEarlierIntents = t.waiter.hasEarlierIntents || t.statement.flushedKeyCount > 0
}

// releaseUnusedClaims follows the last attempt, which has taken all of its locks under sequences above earlierSequence. An undo removes
// only the last prepares. So if one is among the earlier sequences, it returns errUnusedClaims, whose restart releases all.
func (t *Transaction) releaseUnusedClaims(ctx context.Context) error {
	w := &t.waiter
	if t.recordClaims(); !w.hasUnusedClaims || w.earlierSequence == 0 {
		return nil
	}
	after, through := w.claimStart.sequence, w.earlierSequence
	// LogDeferredWrites moves the start of the statement behind its prepare.
	if hasIntents := w.hasEarlierIntents || t.statement.start.sequence > after; !hasIntents {
		// Meta finds no deadlock through a lock of these sequences any more.
		w.recordRelease(after, through)
	} else if t.statement.IsRestartable {
		return errUnusedClaims
	}
	return t.sendUndo(ctx, t.groups.listLocksAfter(after), after, through, false)
}

// changePolicy says what LockAvailable does with a key that nobody holds, but that has changed since the snapshot.
type changePolicy int

const (
	// skipChangedKeys treats it as unavailable. A statement that cannot restart fails instead.
	skipChangedKeys changePolicy = iota
	// restartAtChangedKey restarts without its lock. Others would skip the key, and the next attempt may not reach it.
	restartAtChangedKey
	// lockChangedKeys locks it, and restarts at the end of the attempt. The next one then finds it unchanged.
	lockChangedKeys
)

func (t *Transaction) chooseChangePolicy() changePolicy {
	s, w := &t.statement, &t.waiter
	isInstant := s.WaitsOnlyForRows && w.recordedKey == nil && monotonic.Now()-s.startTime < maxInstantSkipAge
	switch {
	case !s.restartsOnConflict():
		return skipChangedKeys
	case w.hasMissedRows && t.restartCount == w.missedRowsRestartCount:
		return lockChangedKeys
	case isInstant || t.restartCount >= maxSkipRestartCount:
		return skipChangedKeys
	case s.claims.locksChangedKeys:
		return lockChangedKeys
	}
	return restartAtChangedKey
}

// CheckShortResult follows the last LockAvailable of a statement that has got fewer keys than it asked for. It returns ErrRestartStatement
// once if one was skipped although nobody held it any more. The next attempt locks such keys. It does the same if LockWithinLimit has kept room in vain.
func (t *Transaction) CheckShortResult() error {
	if t.statement.reservation.hasPassedKeys {
		t.waiter.hasMissedClaims = true
		return t.Fail(ErrRestartStatement)
	}
	if !t.statement.hasSkippedChanges || t.waiter.hasMissedRows {
		return nil
	}
	t.waiter.hasMissedRows, t.waiter.missedRowsRestartCount = true, t.restartCount+1
	return t.Fail(ErrRestartStatement)
}

// HasLostClaims reports whether err stands for a loss of locks, after LockAvailable may have taken some.
func (t *Transaction) HasLostClaims(err error) bool {
	return t.hasTriedClaim && isLockLoss(err)
}

// confirmSlowClaims follows the last attempt. No request may have shown that the transaction was aborted while it held the keys of an earlier one.
func (t *Transaction) confirmSlowClaims() error {
	if t.waiter.claimTime == 0 || monotonic.Now()-t.waiter.claimTime < minAbortedClaimAge {
		return nil
	}
	return t.CheckStillPending()
}

// useCheckedLock reports whether write needs no request. The leader must know of an insert or a deletion.
func (t *Transaction) useCheckedLock(write *bufferedWrite, key []byte) bool {
	for index := range t.checkedLocks.writes {
		held := &t.checkedLocks.writes[index]
		if (write.kind == storepb.Put || write.kind.IsLock()) && held.kind.GetLockMode().Includes(write.kind.GetLockMode()) && bytes.Equal(t.checkedLocks.getKey(held), key) {
			write.groupID = held.groupID
			return true
		}
	}
	return false
}

func (c *Client) getLatestTimestamp(ctx context.Context) (uint64, error) {
	callContext, cancel := context.WithTimeout(ctx, c.UnavailableTimeout)
	defer cancel()
	view, err := c.RefreshView(callContext)
	if err != nil {
		return 0, route.ConvertMetaError(ctx, err)
	}
	return view.Timestamp, nil
}

// tryLocks is one round of LockAvailable. It adds the keys that it has locked or skipped to search.
func (t *Transaction) tryLocks(ctx context.Context, search *lockSearch, keys [][]byte, maxCount int) error {
	t.hasTriedClaim, t.waiter.claimTime = true, cmp.Or(t.waiter.claimTime, monotonic.Now())
	candidates, ranks, maxCount := listCandidates(keys, maxCount, search.isLocked)
	f := &flush{transaction: t, statement: search.statement, sequence: t.takeSequence(), isUnlogged: search.needsExamination || t.mayAcquire(maxCount)}
	if !f.isUnlogged {
		t.statement.flushedKeyCount += maxCount
	}
	requests, err := f.buildLockRequests(search, candidates, ranks, maxCount)
	if err == nil {
		err = f.sendRequests(ctx, requests)
	}
	if err != nil {
		return err
	}
	// A repeated or misrouted request may have locked more keys than it reports. Only those in memory can be released without the others.
	hasUnreportedLocks := !search.needsExamination && (f.hasUnansweredAttempt || slices.ContainsFunc(requests, (*writeRequest).needsRerouting))
	search.needsExamination = !f.isUnlogged && t.usesLockTables && !t.areLockTablesFull.Load() && slices.ContainsFunc(requests, (*writeRequest).isBlocked)
	isValid, areSkipsCurrent := f.isUnlogged || !hasUnreportedLocks, make([]bool, len(requests))
	for index, request := range requests {
		if areSkipsCurrent[index], err = f.checkSkippedKeys(ctx, search, request); err != nil {
			return err
		}
		// The first maxCount candidates belong to the result whichever others are skipped.
		hasOvertaken := slices.ContainsFunc(request.outcome.LockedRanks, func(rank uint32) bool { return int(rank) >= maxCount })
		isValid = isValid && (areSkipsCurrent[index] || !hasOvertaken)
	}
	if !isValid {
		clear(search.examinedTerms)
		return t.release(ctx, f.sequence-1, f.sequence)
	}
	for index, request := range requests {
		t.acquiredKeyCount.Add(int64(len(request.outcome.LockedRanks)))
		for _, rank := range request.outcome.LockedRanks {
			search.isLocked[string(candidates[rank])] = true
			checked := &t.checkedLocks
			if f.isUnlogged && f.statement.readTimestamp == t.statement.readTimestamp && len(checked.writes) < maxCheckedLockCount {
				_ = checked.add(search.mode.GetLockKind(), candidates[rank], nil) // The leader has accepted the key.
				checked.writes[len(checked.writes)-1].groupID = request.groupID
			}
		}
		if !areSkipsCurrent[index] {
			continue
		}
		if request.isBlocked() {
			search.isLocked[string(request.outcome.Key)] = false
		} else if len(request.outcome.LockedRanks) < maxCount {
			search.examinedTerms[request.groupID] = request.outcome.Term
		}
		for _, rank := range request.outcome.SkippedRanks {
			search.isLocked[string(candidates[rank])] = false
		}
	}
	if hasUnreportedLocks {
		// The end of the statement locks its keys again, and then releases all locks up to here.
		t.checkedLocks, t.waiter.hasUnusedClaims, t.waiter.earlierSequence = writeBuffer{}, true, f.sequence
		t.recordEarlierIntents()
	}
	return nil
}

// listCandidates returns the distinct keys that are not in isLocked, the rank of each, and how many of them may be locked at once.
func listCandidates(keys [][]byte, maxCount int, isLocked map[string]bool) ([][]byte, map[string]uint32, int) {
	candidates, ranks := make([][]byte, 0, len(keys)), make(map[string]uint32, len(keys))
	for _, key := range keys {
		if _, isListed := ranks[string(key)]; isListed || isLocked[string(key)] {
			// This row needs no further lock, and takes the place of a later one.
			maxCount = min(maxCount, max(len(candidates), 1))
		} else if _, isSkipped := isLocked[string(key)]; !isSkipped {
			ranks[string(key)] = uint32(len(candidates))
			candidates = append(candidates, key)
		}
	}
	return candidates, ranks, min(maxCount, len(candidates))
}

// buildLockRequests ranks candidates by their order. A group may lock only keys among the first maxCount, and reports on the others:
// groups cannot count together, and the holder of an earlier key may have ended. Neither applies to the leading keys of an examined group.
// With needsExamination they lock none.
func (f *flush) buildLockRequests(search *lockSearch, candidates [][]byte, ranks map[string]uint32, maxCount int) ([]*writeRequest, error) {
	f.buffer.writes = make([]bufferedWrite, 0, len(candidates))
	for _, key := range candidates {
		if err := f.buffer.add(search.mode.GetLockKind(), key, nil); err != nil {
			return nil, err
		}
	}
	requests, err := f.buildRequests(f.transaction.client.Mirror.GetLatestView())
	groupIDs := make([]uint32, len(candidates))
	for _, request := range requests {
		request.skipLocked = &storepb.SkipLocked{MaxCount: uint32(maxCount)}
		for write, rest, err := storepb.NextWrite(request.writes); err == nil; write, rest, err = storepb.NextWrite(rest) {
			rank := ranks[string(write.Key)]
			request.skipLocked.Ranks = append(request.skipLocked.Ranks, rank)
			groupIDs[rank] = request.groupID
		}
	}
	rankLimit := 0
	_, isExamined := search.examinedTerms[groupIDs[0]]
	for isExamined && rankLimit < len(groupIDs) && groupIDs[rankLimit] == groupIDs[0] {
		rankLimit++
	}
	for _, request := range requests {
		if !search.needsExamination {
			request.skipLocked.RankLimit = uint32(max(rankLimit, maxCount))
		}
	}
	return requests, err
}

// checkSkippedKeys reports whether the outcome of request stands. It does not if the route was outdated, or
// if a key was skipped for the unresolved intent of a transaction that may have ended by the read timestamp.
func (f *flush) checkSkippedKeys(ctx context.Context, search *lockSearch, request *writeRequest) (isCurrent bool, err error) {
	client := f.transaction.client
	if request.needsRerouting() {
		if err := wait.Sleep(ctx, rerouteDelay); err != nil {
			return false, err
		}
		_, err := client.RefreshView(ctx)
		return false, err
	}
	statement := &f.transaction.statement
	statement.hasSkippedChanges = statement.hasSkippedChanges || request.outcome.HasSkippedChanges
	// A holder of a key that the same leader has found available was open during the call. That examination omits spilled intents.
	term, isExamined := search.examinedTerms[request.groupID]
	if len(request.outcome.Blockers) == 0 || isExamined && term == request.outcome.Term && request.outcome.Key == nil {
		return true, f.convertOutcome(request)
	}
	resolutions, err := client.findResolutionsTogether(ctx, request.outcome.Blockers)
	isOutdated := slices.ContainsFunc(resolutions, func(r *storepb.Resolution) bool {
		return !f.statement.restartsOnConflict() || r.CommitTimestamp <= f.statement.readTimestamp
	})
	if err != nil || !isOutdated {
		statement.hasSkippedChanges = statement.hasSkippedChanges || len(resolutions) > 0
		return true, err
	}
	return false, client.applyResolutions(ctx, request.groupID, resolutions, request.outcome.Key)
}
