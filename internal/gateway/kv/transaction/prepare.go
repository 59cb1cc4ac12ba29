package transaction

import (
	"bytes"
	"context"
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/version"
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
	skipLocked *storepb.SkipLocked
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

func (r *writeRequest) findValue(key []byte) []byte {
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

// sendRequests sends all requests at once, and returns when each has an outcome.
func (f *flush) sendRequests(ctx context.Context, requests []*writeRequest) error {
	t := f.transaction
	// Holding back a transaction that others wait for would delay them all.
	client, isPaced := t.client, f.sizeBytes < route.BulkWriteBytes && !t.waiter.hasWaited
	calls := make([]*route.LeaderCall, len(requests))
	var conns []*transport.Conn
	for i, request := range requests {
		if isPaced {
			client.resolver.appendDue(request.groupID, f.prefixHashes)
		} else if len(t.waiter.resolutions) > 0 && f.sizeBytes < route.BulkWriteBytes {
			// If they are lost, the prepare is blocked again.
			client.resolver.appendForeign(request.groupID, t.waiter.resolutions)
		}
		calls[i] = f.newCall(request)
		if isPaced {
			conns = append(conns, calls[i].GetConn())
		} else if len(request.writes) >= route.BulkWriteBytes {
			calls[i].Flush()
		}
	}
	if isPaced {
		client.writeRequests.beginWrite(phasePrepare, func() { flushConns(conns) })
		defer client.writeRequests.endWrite(phasePrepare)
	} else {
		flushCalls(calls)
		t.waiter.resolutions = nil
	}
	for i, request := range requests {
		if err := f.receiveOutcome(ctx, request, calls[i]); err != nil {
			return err
		}
	}
	return nil
}

// flushConns skips nil. Flushing a connection whose buffer is empty costs no write.
func flushConns(conns []*transport.Conn) {
	for _, conn := range conns {
		if conn != nil {
			conn.Flush()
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
	t := f.transaction
	t.groups.addUnanswered(request.groupID, 1)
	return t.client.NewLeaderCall(request.groupID, storepb.MethodPrepare, &storepb.PrepareRequest{
		GroupId: request.groupID, RouteVersion: request.routeVersion, Writes: request.writes, Transaction: t.identity, Sequence: f.sequence,
		ReadTimestamp: f.statement.readTimestamp, LocksOnConflict: f.statement.restartsOnConflict(), SkipLocked: request.skipLocked,
		ChecksDeletions: f.kind == flushDeletionChecks, ReportsLockedDuplicates: t.client.Node.GetClusterVersion() >= version.Integrity,
	})
}

// receiveOutcome sets the outcome of request, and records the intents that the group has added.
func (f *flush) receiveOutcome(ctx context.Context, request *writeRequest, call *route.LeaderCall) (err error) {
	t := f.transaction
	request.outcome, err = call.Wait(ctx)
	if err != nil {
		return err
	}
	request.waitCount = f.waitCount
	if !call.HasUnansweredAttempt {
		t.groups.addUnanswered(request.groupID, -1)
	}
	if request.outcome.Code == storepb.Code_CODE_CONFLICT && f.statement.restartsOnConflict() {
		t.hasConflict.Store(true)
	} else if request.outcome.Code != storepb.Code_CODE_OK {
		return nil
	}
	if f.kind == flushDeletionChecks {
		return nil
	}
	t.waiter.recordIntents(request.writes)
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
	t := f.transaction
	if f.isOutdated(request) {
		if err := f.resolveAndRepeat(ctx, request, t.waiter.resolutions); err != nil {
			return nil, err
		}
	}
	for request.outcome.Code == storepb.Code_CODE_BLOCKED {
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
		t.client.resolver.recordContention(request.groupID)
		reply, err := t.waitForBlockers(ctx, &f.statement, request.outcome)
		if err != nil {
			return nil, err
		}
		t.waiter.resolutions = reply.Resolutions
		f.waitCount++
		if f.sizeBytes < route.BulkWriteBytes && t.waiter.mayRestartEarly(&f.statement, reply) {
			t.waiter.hasRestartedEarly = true
			return nil, ErrRestartStatement
		}
		if err := f.resolveAndRepeat(ctx, request, reply.Resolutions); err != nil {
			return nil, err
		}
	}
	return parts, nil
}

func (f *flush) resolveAndRepeat(ctx context.Context, request *writeRequest, resolutions []*storepb.Resolution) error {
	if err := f.transaction.client.applyResolutions(ctx, request.groupID, resolutions); err != nil {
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
	case code != storepb.Code_CODE_CONFLICT && code != storepb.Code_CODE_DUPLICATE_KEY:
		return newRefusalError(request.groupID, outcome)
	case t.hasConflict.Load():
		return nil
	case code == storepb.Code_CODE_CONFLICT && (!outcome.IsDuplicate || !f.statement.IsPlainInsert):
		return errConflict
	}
	if err := f.confirmDuplicate(request); err != nil {
		return err
	}
	return &KeyExistsError{Key: outcome.Key, Value: request.findValue(outcome.Key)}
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
