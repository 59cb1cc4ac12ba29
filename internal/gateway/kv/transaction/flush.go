package transaction

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/metaclient"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

const (
	// maxFlushCount flushes of a transaction may exist at once: one being sent and one being sorted.
	maxFlushCount = 2
	// targetRequestBytes is the size at which a group's writes are split into another request.
	targetRequestBytes = 1 << 20
	// frozenTimeoutFactor times Config.UnavailableTimeout ends the wait for a range move.
	frozenTimeoutFactor = 4
)

// flush sends one buffer of a transaction to the groups that own its keys. Flushes may write the
// same key, so each waits for its predecessor before it sends.
type flush struct {
	transaction  *Transaction
	buffer       writeBuffer
	sequence     uint32
	sizeBytes    int
	prefixHashes []uint64
	endPacedWait func()

	// A background flush sets err and then closes done.
	cancel context.CancelFunc
	done   chan struct{}
	err    error
}

// writeRequest is some writes of one group.
type writeRequest struct {
	groupID      uint32
	routeVersion uint64
	// writes are packed in key order.
	writes []byte
	// needsRerouting reports that the group refused the writes because of a range move.
	needsRerouting bool
}

func (t *Transaction) newFlush() *flush {
	t.sequence++
	f := &flush{
		transaction: t, buffer: t.buffer, sequence: t.sequence, sizeBytes: t.buffer.getSizeBytes(),
		prefixHashes: t.footprint.getSample(), endPacedWait: func() {},
	}
	t.buffer = writeBuffer{}
	return f
}

func (t *Transaction) startFlush() {
	f := t.newFlush()
	if f.sizeBytes >= flushThresholdBytes {
		// The next buffer will probably be as large.
		t.buffer.data = make([]byte, 0, min(len(f.buffer.data), flushThresholdBytes)*9/8)
		t.buffer.writes = make([]bufferedWrite, 0, len(f.buffer.writes)*9/8)
	}
	var previous *flush
	if len(t.flushes) > 0 {
		previous = t.flushes[len(t.flushes)-1]
	}
	ctx, cancel := context.WithCancel(t.client.Context())
	f.cancel, f.done = cancel, make(chan struct{})
	t.flushes = append(t.flushes, f)
	t.client.Go(func() {
		defer close(f.done)
		defer cancel()
		f.err = f.run(ctx, previous)
	})
}

// waitForFlushes waits until at most remainingCount flushes are running.
func (t *Transaction) waitForFlushes(ctx context.Context, remainingCount int) error {
	for t.err == nil && len(t.flushes) > remainingCount {
		select {
		case <-t.flushes[0].done:
			_ = t.Fail(t.flushes[0].err)
			t.flushes = slices.Delete(t.flushes, 0, 1)
		case <-ctx.Done():
			return t.Fail(context.Cause(ctx))
		}
	}
	return t.err
}

func (f *flush) run(ctx context.Context, previous *flush) error {
	client := f.transaction.client
	requests, err := f.buildRequests(client.Mirror.GetLatestView())
	if previous != nil {
		if <-previous.done; previous.err != nil {
			return previous.err
		}
	}
	delays := route.NewBackoff()
	deadline := time.Now().Add(frozenTimeoutFactor * client.UnavailableTimeout)
	for err == nil {
		if err := f.sendRequests(ctx, requests); err != nil {
			return err
		}
		if requests = slices.DeleteFunc(requests, func(r *writeRequest) bool { return !r.needsRerouting }); len(requests) == 0 {
			return nil
		}
		if time.Now().After(deadline) {
			return errRangeFrozen
		}
		if err = delays.Sleep(ctx); err == nil {
			requests, err = f.reroute(ctx, requests)
		}
	}
	return err
}

// reroute groups the writes of refused requests again, with fresh routes.
func (f *flush) reroute(ctx context.Context, refused []*writeRequest) ([]*writeRequest, error) {
	view, err := f.transaction.client.RefreshView(ctx)
	if err != nil {
		return nil, err
	}
	for _, request := range refused {
		for rest := request.writes; len(rest) > 0; {
			var write storepb.Write
			if write, rest, err = storepb.NextWrite(rest); err == nil {
				err = f.buffer.add(write.Kind, write.Key, write.Value)
			}
			if err != nil {
				return nil, err
			}
		}
	}
	return f.buildRequests(view)
}

// buildRequests empties the buffer into requests.
func (f *flush) buildRequests(view *metaclient.View) ([]*writeRequest, error) {
	buffer := f.buffer
	f.buffer = writeBuffer{}
	if err := buffer.sortAndCollapse(); err != nil {
		return nil, err
	}
	var requests []*writeRequest
	openRequests := map[uint32]*writeRequest{}
	var owner rangemap.Range
	var current *writeRequest
	for i := range buffer.writes {
		write := &buffer.writes[i]
		key := buffer.getKey(write)
		if !owner.Contains(key) {
			var isFound bool
			if owner, isFound = view.Ranges.Find(key); !isFound {
				return nil, route.NewMissingIndexError(view, f.transaction.identity.Snapshot, key)
			}
			current = openRequests[owner.GroupID]
		}
		if current == nil || len(current.writes) >= targetRequestBytes {
			current = &writeRequest{groupID: owner.GroupID, routeVersion: view.Timestamp}
			openRequests[owner.GroupID], requests = current, append(requests, current)
		}
		current.writes = storepb.AppendWrite(current.writes, write.kind, key, buffer.getValue(write))
	}
	return requests, nil
}

// sendRequests sends all requests at once, and then handles their outcomes in order.
func (f *flush) sendRequests(ctx context.Context, requests []*writeRequest) error {
	client, isPaced := f.transaction.client, f.sizeBytes < route.BulkWriteBytes
	calls := make([]*route.LeaderCall, len(requests))
	var conns []*transport.Conn
	for i, request := range requests {
		if isPaced {
			resolveConn := client.resolver.expedite(request.groupID, f.prefixHashes)
			calls[i] = f.newCall(request)
			conns = append(conns, resolveConn, calls[i].GetConn())
		} else if calls[i] = f.newCall(request); len(request.writes) >= route.BulkWriteBytes {
			calls[i].Flush()
		}
	}
	if !isPaced {
		// The small requests for one store share a write, and then a round of its log.
		for _, call := range calls {
			call.Flush()
		}
	} else {
		client.writeRequests.submit(conns...)
		// A session that waits for a lock will share no flush, so a blocked write ends this early.
		client.writeRequests.pacer.BeginWait()
		f.endPacedWait = sync.OnceFunc(client.writeRequests.pacer.EndWait)
		defer f.endPacedWait()
	}
	for i, request := range requests {
		if err := f.finishRequest(ctx, request, calls[i]); err != nil {
			return err
		}
	}
	return nil
}

func (f *flush) newCall(request *writeRequest) *route.LeaderCall {
	t := f.transaction
	_ = t.recordPosition(request.groupID, nil)
	if t.isBackfill {
		return t.client.NewLeaderCall(request.groupID, storepb.MethodBackfill, &storepb.BackfillRequest{
			GroupId: request.groupID, RouteVersion: request.routeVersion, Writes: request.writes, Timestamp: t.identity.Snapshot,
		})
	}
	return t.client.NewLeaderCall(request.groupID, storepb.MethodPrepare, &storepb.PrepareRequest{
		GroupId: request.groupID, RouteVersion: request.routeVersion, Writes: request.writes,
		Transaction: t.identity, Sequence: f.sequence,
	})
}

// finishRequest repeats a request until its group has accepted it, or refused it for good or for a move.
func (f *flush) finishRequest(ctx context.Context, request *writeRequest, call *route.LeaderCall) error {
	t := f.transaction
	for hasResolvedDeleters := false; ; call.Repeat() {
		outcome, err := call.Wait(ctx)
		if err != nil {
			return err
		}
		switch outcome.Code {
		case storepb.Code_CODE_OK:
			if len(outcome.Blockers) > 0 && !hasResolvedDeleters {
				// The repetition has a position after the resolution, and corrects the stores' row caches.
				if err := t.client.resolveDecided(ctx, request.groupID, outcome.Blockers); err != nil {
					return err
				}
				hasResolvedDeleters = true
				continue
			}
			return t.recordPosition(request.groupID, &metapb.Position{GroupId: request.groupID, Term: outcome.Term, Index: outcome.Index})
		case storepb.Code_CODE_STALE_ROUTE, storepb.Code_CODE_FROZEN:
			request.needsRerouting = true
			return nil
		case storepb.Code_CODE_BLOCKED:
			f.endPacedWait()
			if err := t.removeBlockers(ctx, request.groupID, outcome.Blockers); err != nil {
				return err
			}
		case storepb.Code_CODE_CONFLICT:
			return errConflict
		case storepb.Code_CODE_DUPLICATE_KEY:
			// An earlier flush may have deleted the key, with an intent that an abort has since removed.
			if f.sequence > 1 {
				if err := t.CheckStillPending(); err != nil {
					return err
				}
			}
			return &KeyExistsError{Key: outcome.Key}
		case storepb.Code_CODE_SNAPSHOT_TOO_OLD:
			return route.ErrSnapshotTooOld
		default:
			return sqlerror.Newf(pgerrcode.InternalError, "group %d refused a write with %s: %s", request.groupID, outcome.Code, outcome.Message)
		}
	}
}
