package transaction

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

// writeRequest is some writes of one group.
type writeRequest struct {
	groupID      uint32
	routeVersion uint64
	// writes are packed in key order.
	writes []byte
	// addedCount is the number of writes with which the request was built.
	addedCount int
	// ranks has the bufferedWrite.rank of each write, if the flush isUnordered.
	ranks      []uint32
	skipLocked *storepb.SkipLocked
	// referencedKeys and maxWait belong to an unlogged request.
	referencedKeys [][]byte
	maxWait        time.Duration
	// isLastWait reports that the statement's LockTimeout expires with maxWait.
	isLastWait bool
	// outcome is the last answer of the group.
	outcome *storepb.Outcome
	// waitCount is that of the flush when outcome arrived.
	waitCount int
}

// splitAtBlockedKey separates the writes before the blocked key from the others or, if there are none, that key's write
// from those after it. It returns the second part as a request without an outcome, or nil if there is only one write.
func (r *writeRequest) splitAtBlockedKey() *writeRequest {
	write, second, err := storepb.NextWrite(r.writes)
	for rest := second; err == nil && !bytes.Equal(write.Key, r.outcome.Key); {
		second = rest
		write, rest, err = storepb.NextWrite(rest)
	}
	if len(second) == 0 {
		return nil
	}
	r.writes = r.writes[:len(r.writes)-len(second)]
	return &writeRequest{groupID: r.groupID, routeVersion: r.routeVersion, writes: second}
}

// findValue returns a copy of the value of key. An unlogged request leaves its values in the buffer.
func (f *flush) findValue(r *writeRequest, key []byte) []byte {
	if write, _ := f.buffer.findKey(key); write != nil {
		return bytes.Clone(f.buffer.getValue(write))
	}
	for write, rest, err := storepb.NextWrite(r.writes); err == nil; write, rest, err = storepb.NextWrite(rest) {
		if bytes.Equal(write.Key, key) {
			return bytes.Clone(write.Value)
		}
	}
	return nil
}

// findFirstDuplicate returns the request with the lowest duplicate key, which is in the oldest index, as PostgreSQL reports it.
func (f *flush) findFirstDuplicate(first *writeRequest, others []*writeRequest) *writeRequest {
	for _, other := range others {
		if other.outcome.GetCode() == storepb.Code_CODE_DUPLICATE_KEY && !f.isOutdated(other) && bytes.Compare(other.outcome.Key, first.outcome.Key) < 0 {
			first = other
		}
	}
	return first
}

// needsRerouting reports that the group refused the writes because of a range move.
func (r *writeRequest) needsRerouting() bool {
	return r.outcome.Code == storepb.Code_CODE_STALE_ROUTE || r.outcome.Code == storepb.Code_CODE_FROZEN
}

// lacksReference reports that the group has locked the writes, but not all referenced keys.
func (r *writeRequest) lacksReference() bool {
	return len(r.referencedKeys) > 0 && r.isPrepared() && !r.outcome.HasLockedReferences
}

func (r *writeRequest) isBlocked() bool   { return r.outcome.Code == storepb.Code_CODE_BLOCKED }
func (r *writeRequest) isDuplicate() bool { return r.outcome.Code == storepb.Code_CODE_DUPLICATE_KEY }

// sendRequests sends all requests at once, and returns when each has an outcome.
func (f *flush) sendRequests(ctx context.Context, requests []*writeRequest) error {
	t := f.transaction
	calls := make([]*route.LeaderCall, len(requests))
	appendCalls := func() {
		for i, request := range requests {
			t.client.resolver.appendQueued(request.groupID)
			calls[i] = f.newCall(request)
			if len(request.writes) >= route.BulkWriteBytes {
				calls[i].Flush()
			}
		}
	}
	startTime := monotonic.Now()
	// Holding back a transaction that others wait for would delay them all.
	isPaced := !f.isUnlogged && f.sizeBytes < route.BulkWriteBytes && !t.IsContended()
	if isPaced {
		t.client.writePacer.beginWrite(phasePrepare, appendCalls)
		defer t.client.writePacer.endWrite()
	} else {
		appendCalls()
	}
	if t.IsContended() {
		flushCalls(calls)
	} else {
		flushCoalesced(calls)
	}
	// A leader has more to do than meta, and so gets its request first.
	if f.statement.isTentative {
		t.reader.StartSnapshotCall()
	}
	for i, request := range requests {
		if err := f.receiveOutcome(ctx, request, calls[i]); err != nil {
			return err
		}
	}
	if isPaced && slices.ContainsFunc(requests, (*writeRequest).isPrepared) {
		t.client.writeLatencies.record(phasePrepare, startTime)
	}
	return nil
}

func (r *writeRequest) isPrepared() bool { return r.outcome.Code == storepb.Code_CODE_OK }

// flushCoalesced is flushCalls, but also shares the writes with other sessions.
func flushCoalesced(calls []*route.LeaderCall) {
	for index, call := range calls {
		conn := call.GetConn()
		if conn != nil && !slices.ContainsFunc(calls[:index], func(earlier *route.LeaderCall) bool { return earlier.GetConn() == conn }) {
			conn.FlushCoalesced()
		}
	}
}

// flushCalls lets the calls for one store share a write, and then a round of its log.
func flushCalls(calls []*route.LeaderCall) {
	for _, call := range calls {
		call.Flush()
	}
}

func (f *flush) newCall(request *writeRequest) *route.LeaderCall {
	if f.isUnlogged {
		return f.newAcquireCall(request)
	}
	t := f.transaction
	t.groups.addUnanswered(request.groupID, 1)
	return t.client.NewLeaderCall(request.groupID, storepb.MethodPrepare, &storepb.PrepareRequest{
		GroupId: request.groupID, RouteVersion: request.routeVersion, Writes: request.writes, Transaction: t.identity, Sequence: f.sequence,
		ReadTimestamp: f.statement.readTimestamp, LocksOnConflict: f.statement.restartsOnConflict(), SkipLocked: request.skipLocked,
		ChecksDeletions: f.kind == flushDeletionChecks, ReportsLockedDuplicates: true, Grant: t.groups.get(request.groupID).grant,
		EscrowUpdates: f.listEscrowUpdates(request.writes), LocksOnlyConflicts: f.rows.conflictingKeys != nil,
	})
}

// receiveOutcome sets the outcome of request, and records the intents that the group has added.
func (f *flush) receiveOutcome(ctx context.Context, request *writeRequest, call *route.LeaderCall) (err error) {
	t := f.transaction
	if request.maxWait > 0 {
		defer wait.Suspend(ctx).Resume()
	}
	previous, startTime := request.outcome, monotonic.Now()
	if request.outcome, err = call.Wait(ctx); err != nil {
		if f.isUnlogged && previous.GetCode() == storepb.Code_CODE_BLOCKED {
			t.recordWait(&storepb.KeyWait{Key: previous.Key, Nanoseconds: int64(monotonic.Now() - startTime)})
		}
		return err
	}
	for _, part := range request.outcome.Waits {
		t.recordWait(part)
	}
	request.waitCount = f.waitCount
	f.hasUnansweredAttempt = f.hasUnansweredAttempt || call.HasUnansweredAttempt
	if request.outcome.HasWaiters {
		t.waiter.isContended.Store(true)
	}
	if f.isUnlogged {
		t.areLockTablesFull.CompareAndSwap(false, request.outcome.AreLockTablesFull)
		t.groups.endAcquire(request.groupID, request.outcome, call.HasUnansweredAttempt)
	} else if !call.HasUnansweredAttempt {
		t.groups.addUnanswered(request.groupID, -1)
	}
	if request.outcome.Code == storepb.Code_CODE_CONFLICT && f.statement.restartsOnConflict() {
		// The prepare that follows the lock of a row's primary key reports the conflict again.
		if !f.isUnlogged || f.rows.conflictingKeys == nil {
			t.hasConflict.Store(true)
		} else {
			t.hasSkippedRows.Store(true)
		}
	} else if request.outcome.Code != storepb.Code_CODE_OK {
		return nil
	}
	if f.isUnlogged || f.kind == flushDeletionChecks {
		return nil
	}
	f.rows.recordConflicts(request.outcome, &t.hasSkippedRows)
	t.waiter.turn.recordIntents(request.writes)
	return t.groups.recordPrepare(request.groupID, f.sequence, request.outcome)
}

// isOutdated reports whether request is unsent, or was refused before a wait whose end may have removed the cause.
func (f *flush) isOutdated(request *writeRequest) bool {
	code := request.outcome.GetCode()
	return request.outcome == nil ||
		request.waitCount < f.waitCount && (code == storepb.Code_CODE_BLOCKED || code == storepb.Code_CODE_DUPLICATE_KEY)
}

// repeatWhileBlocked waits for the blockers of request and repeats it, until it has another outcome. It returns the
// parts that it has split off, in key order.
func (f *flush) repeatWhileBlocked(ctx context.Context, request *writeRequest) (parts []*writeRequest, err error) {
	if f.isOutdated(request) {
		if err := f.resolveAndRepeat(ctx, request, nil); err != nil {
			return nil, err
		}
	}
	for request.isBlocked() {
		// A request is accepted only if all its keys are free at once, which may never be while short transactions take them in turn.
		if f.waitCount > 0 {
			if part := request.splitAtBlockedKey(); part != nil {
				parts = slices.Insert(parts, 0, part)
				if err := f.resolveAndRepeat(ctx, request, nil); err != nil {
					return nil, err
				}
				continue
			}
		}
		if err := f.waitAndRepeat(ctx, request); err != nil {
			return nil, err
		}
	}
	return parts, nil
}

func (f *flush) resolveAndRepeat(ctx context.Context, request *writeRequest, resolutions []*storepb.Resolution) error {
	var awaitedKey []byte
	if f.transaction.usesLockTables {
		awaitedKey = request.outcome.GetKey()
	}
	if err := f.transaction.client.applyResolutions(ctx, request.groupID, resolutions, awaitedKey); err != nil {
		return err
	}
	call := f.newCall(request)
	call.Flush()
	return f.receiveOutcome(ctx, request, call)
}

// convertOutcome returns the error for which the final outcome of request stands.
func (f *flush) convertOutcome(request *writeRequest) error {
	t, outcome := f.transaction, request.outcome
	switch code := outcome.Code; {
	case code == storepb.Code_CODE_OK || request.needsRerouting():
		return nil
	case code == storepb.Code_CODE_SNAPSHOT_TOO_OLD:
		return route.ErrSnapshotTooOld
	case code == storepb.Code_CODE_FENCED:
		return errAborted
	case code == storepb.Code_CODE_LOCK_TABLES_FULL:
		return errLockTablesFull
	case code == storepb.Code_CODE_LOCKS_LOST:
		// An abort or an expired snapshot also ends the locks.
		return cmp.Or(t.CheckStillPending(), error(errLocksLost))
	case code != storepb.Code_CODE_CONFLICT && code != storepb.Code_CODE_DUPLICATE_KEY:
		return newRefusalError(request.groupID, outcome)
	case f.statement.restartsOnConflict() && t.HasConflict():
		return nil
	case code == storepb.Code_CODE_CONFLICT && (!outcome.IsDuplicate || !f.statement.IsPlainInsert || t.access.HidesNewKey(outcome.Key)):
		return errConflict
	}
	if err := f.confirmDuplicate(request); err != nil {
		return err
	}
	return &KeyExistsError{Key: outcome.Key, Value: f.findValue(request, outcome.Key)}
}

// confirmDuplicate returns nil if the key of request's outcome existed at some time during the statement.
func (f *flush) confirmDuplicate(request *writeRequest) error {
	t := f.transaction
	// An earlier flush may have deleted the key, with an intent that an abort has since removed.
	refresh := t.CheckStillPending
	if f.sequence <= 1 {
		refresh = t.client.refreshLatestView
	}
	if err := refresh(); err != nil {
		return err
	}
	// The view may have been older than the statement, and another transaction may have deleted the key in a new epoch.
	if t.client.IsFromReplacedEpoch(request.groupID, request.outcome) {
		return errEpochChanged
	}
	return nil
}

func (c *Client) refreshLatestView() error {
	ctx, cancel := context.WithTimeout(c.Context(), c.UnavailableTimeout)
	defer cancel()
	if _, err := c.RefreshView(ctx); err != nil {
		return route.ConvertMetaError(c.Context(), err)
	}
	return nil
}

func newRefusalError(groupID uint32, outcome *storepb.Outcome) error {
	return sqlerror.Newf(pgerrcode.InternalError, "group %d refused a write with %s: %s", groupID, outcome.Code, outcome.Message)
}
