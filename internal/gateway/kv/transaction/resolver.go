package transaction

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

const (
	// resolveDelay lets the resolutions of a group share one log entry. Until then, a store that meets
	// an intent asks meta.
	resolveDelay = 25 * time.Millisecond
	// maxQueuedResolutions bounds the queue of a group. The group's sweeper resolves what is dropped.
	maxQueuedResolutions = 1 << 14
	// overlapSearchCount bounds the queued resolutions that a prepare is compared with.
	overlapSearchCount   = 64
	resolverDrainTimeout = time.Second
)

type queuedResolution struct {
	resolution *storepb.Resolution
	// prefixHashes are some or all of those that the transaction wrote.
	prefixHashes []uint64
}

// resolver turns the intents of decided transactions into versions, in the background.
type resolver struct {
	client *Client
	wake   chan struct{}

	mutex  sync.Mutex
	queues map[uint32][]queuedResolution
	// busyGroups have a call in flight, so that an unavailable group holds one goroutine.
	busyGroups map[uint32]bool
}

func newResolver(client *Client) *resolver {
	return &resolver{
		client: client, wake: make(chan struct{}, 1), queues: map[uint32][]queuedResolution{}, busyGroups: map[uint32]bool{},
	}
}

func (r *resolver) add(groupIDs []uint32, resolution queuedResolution) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, groupID := range groupIDs {
		if len(r.queues[groupID]) < maxQueuedResolutions {
			r.queues[groupID] = append(r.queues[groupID], resolution)
		}
	}
	wait.Signal(r.wake)
}

func (r *resolver) run() {
	for ctx := r.client.Context(); ; {
		select {
		case <-ctx.Done():
			return
		case <-r.wake:
		}
		if wait.Sleep(ctx, resolveDelay) != nil {
			return
		}
		r.sendQueues()
	}
}

func (r *resolver) sendQueues() {
	var conns []*transport.Conn
	r.mutex.Lock()
	for groupID := range r.queues {
		if !r.busyGroups[groupID] {
			conns = append(conns, r.startCallLocked(groupID))
		}
	}
	r.mutex.Unlock()
	if len(conns) > 0 {
		r.client.writeRequests.submit(conns...)
	}
}

// expedite starts the queued resolutions of a group now if one of them holds an intent on one of
// prefixHashes. The prepare that follows on the returned connection, which may be nil, is then not blocked.
func (r *resolver) expedite(groupID uint32, prefixHashes []uint64) *transport.Conn {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	queue := r.queues[groupID]
	for _, queued := range queue[max(len(queue)-overlapSearchCount, 0):] {
		if !r.busyGroups[groupID] && slices.ContainsFunc(queued.prefixHashes, func(hash uint64) bool { return slices.Contains(prefixHashes, hash) }) {
			return r.startCallLocked(groupID)
		}
	}
	return nil
}

// startCallLocked returns the connection, or nil, that the caller must submit to the write dispatcher.
func (r *resolver) startCallLocked(groupID uint32) *transport.Conn {
	resolutions := make([]*storepb.Resolution, len(r.queues[groupID]))
	for i, queued := range r.queues[groupID] {
		resolutions[i] = queued.resolution
	}
	r.busyGroups[groupID] = true
	delete(r.queues, groupID)
	call := r.client.newResolveCall(groupID, resolutions)
	conn := call.GetConn()
	r.client.Go(func() { r.finishCall(call) })
	return conn
}

func (r *resolver) finishCall(call resolveCall) {
	if err := call.finish(r.client.Context()); err != nil && r.client.Context().Err() == nil {
		slog.Warn("leaving intents to the group's sweeper", "group", call.GroupID, "transactions", len(call.resolutions), "error", err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.busyGroups, call.GroupID)
	if len(r.queues[call.GroupID]) > 0 {
		wait.Signal(r.wake)
	}
}

// drain waits briefly for the queues to empty.
func (r *resolver) drain() {
	for deadline := monotonic.Now() + resolverDrainTimeout; monotonic.Now() < deadline; time.Sleep(resolveDelay) {
		r.mutex.Lock()
		groupCount := len(r.queues) + len(r.busyGroups)
		r.mutex.Unlock()
		if groupCount == 0 {
			return
		}
	}
}

// resolveCall applies decisions to one group.
type resolveCall struct {
	*route.LeaderCall
	client      *Client
	resolutions []*storepb.Resolution
}

func (c *Client) newResolveCall(groupID uint32, resolutions []*storepb.Resolution) resolveCall {
	request := &storepb.ResolveRequest{GroupId: groupID, Resolutions: resolutions, InSteps: true}
	return resolveCall{c.NewLeaderCall(groupID, storepb.MethodResolve, request), c, resolutions}
}

func (c *Client) applyResolutions(ctx context.Context, groupID uint32, resolutions []*storepb.Resolution) error {
	if len(resolutions) == 0 {
		return nil
	}
	call := c.newResolveCall(groupID, resolutions)
	call.Flush()
	return call.finish(ctx)
}

// finish returns once the leader has queued the resolutions ahead of all later prepares.
func (r resolveCall) finish(ctx context.Context) error {
	for {
		outcome, err := r.Wait(ctx)
		if err != nil {
			return err
		}
		if outcome.Code != storepb.Code_CODE_OK {
			return fmt.Errorf("group %d refused a resolution with %s: %s", r.GroupID, outcome.Code, outcome.Message)
		}
		if len(outcome.Unfinished) == 0 {
			return nil
		}
		r = r.client.newResolveCall(r.GroupID, slices.DeleteFunc(slices.Clone(r.resolutions), func(resolution *storepb.Resolution) bool {
			return !slices.Contains(outcome.Unfinished, resolution.TransactionId)
		}))
		r.Flush()
	}
}
