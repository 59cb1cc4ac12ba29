package metaclient

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/base/invariant"
	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/base/wait"
)

const (
	// watchInterval is how often an overdue snapshot call is looked for, while calls are being made.
	watchInterval = 10 * time.Millisecond
	// snapshotTimeout is how long meta may be unreachable before waiting queries fail.
	snapshotTimeout = 15 * time.Second
)

// Snapshot is a pinned timestamp, shared by the callers of one batch. A transaction holds it until
// its commit or abort has returned.
type Snapshot struct {
	done     chan struct{}
	view     *View
	err      error
	pinCount atomic.Int32
	// requestTime is that of the first caller.
	requestTime             monotonic.Instant
	isDue, isUrgent, isSent atomic.Bool
	// floor is the latest timestamp at requestTime. It is pinned instead of the view's if pinsFloor is set.
	floor     uint64
	pinsFloor atomic.Bool
	// minTimestamp is what meta had answered when the last caller arrived. Only assertions use it.
	minTimestamp uint64
}

// IsDeferred reports whether the call still waits for Mirror.SendDeferred.
func (s *Snapshot) IsDeferred() bool { return !s.isDue.Load() }

// Done is closed when Wait would not block.
func (s *Snapshot) Done() <-chan struct{} { return s.done }

// Wait returns the view as of the snapshot. It fails with context.Cause(ctx), or with SQLSTATE 58000
// if meta stays unreachable.
func (s *Snapshot) Wait(ctx context.Context) (*View, error) {
	select {
	case <-s.done:
		return s.view, s.err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// PinEarlierViews extends the pin to every view that has been the latest since the request.
func (s *Snapshot) PinEarlierViews() { s.pinsFloor.Store(true) }

// Release drops one caller's pin.
func (s *Snapshot) Release() { s.pinCount.Add(-1) }

// snapshotBatcher normally keeps one snapshot call in flight; callers that arrive meanwhile share the next.
// In the steady state it has no goroutine on the path: a caller or the previous reply sends the call,
// and the connection's reader applies the reply and wakes the callers. Only failures reach supervise.
type snapshotBatcher struct {
	client      *Client
	latest      atomic.Pointer[View]
	wake        chan struct{}
	urgentSends wait.Coalescer

	followerMutex sync.Mutex
	follower      *feed.Follower

	mutex sync.Mutex
	// next is the batch that collects callers, or nil.
	next         *Snapshot
	calls        [maxOverlappingCalls]snapshotCall
	lastSendTime monotonic.Instant
	isWatched    bool
	isClosed     bool
	// pinned has the completed snapshots that may have holders, oldest first.
	pinned      []*Snapshot
	pruneLength int
}

func newSnapshotBatcher(client *Client, follower *feed.Follower) *snapshotBatcher {
	b := &snapshotBatcher{client: client, follower: follower, wake: make(chan struct{}, 1)}
	b.latest.Store(follower.GetView())
	for index := range b.calls {
		b.calls[index].snapshotBatcher = b
	}
	return b
}

func (b *snapshotBatcher) applyReply(reply []byte) error {
	b.followerMutex.Lock()
	defer b.followerMutex.Unlock()
	err := b.follower.ApplyReply(reply)
	b.latest.Store(b.follower.GetView())
	return err
}

func (b *snapshotBatcher) request(isDue bool) *Snapshot {
	b.mutex.Lock()
	if b.next == nil {
		b.next = &Snapshot{done: make(chan struct{}), requestTime: monotonic.Now(), floor: b.latest.Load().Timestamp}
	}
	snapshot := b.next
	snapshot.pinCount.Add(1)
	if invariant.IsShared() {
		snapshot.minTimestamp = invariant.Get(invariant.AnsweredTimestamp(), invariant.Now)
	}
	if isDue {
		snapshot.isDue.Store(true)
	}
	if b.isClosed {
		b.failAll(ErrClosed)
	}
	b.sendNextAndUnlock()
	return snapshot
}

func (b *snapshotBatcher) sendDeferred(maxRequestTime monotonic.Instant) {
	b.mutex.Lock()
	if b.next != nil && b.next.requestTime <= maxRequestTime {
		b.next.isDue.Store(true)
	}
	b.sendNextAndUnlock()
}

func (b *snapshotBatcher) sendUrgently(snapshot *Snapshot) {
	snapshot.isUrgent.Store(true)
	if snapshot.isSent.Load() {
		return
	}
	b.urgentSends.Run(func() {
		b.mutex.Lock()
		if b.next != nil && b.next.isUrgent.Load() {
			b.next.isDue.Store(true)
		}
		b.sendNextAndUnlock()
	})
}

// findIdleCall returns one of the calls without a batch, or nil, and whether another has a batch.
func (b *snapshotBatcher) findIdleCall() (idle *snapshotCall, isAnyInFlight bool) {
	for index := range b.calls {
		if call := &b.calls[index]; call.sent != nil {
			isAnyInFlight = true
		} else if idle == nil {
			idle = call
		}
	}
	return idle, isAnyInFlight
}

// sendNextAndUnlock sends the next batch, if it is due, and if none is in flight or it may overlap them.
func (b *snapshotBatcher) sendNextAndUnlock() {
	call, isAnyInFlight := b.findIdleCall()
	if call == nil || b.next == nil || b.next.IsDeferred() || isAnyInFlight && !b.mayOverlap() {
		b.mutex.Unlock()
		return
	}
	now := monotonic.Now()
	call.sent, b.next = b.next, nil
	call.sent.isSent.Store(true)
	b.lastSendTime, call.sendTime, call.progressTime, call.retryTime = now, now, 0, 0
	if !b.isWatched {
		b.isWatched = true
		b.wakeSupervisor()
	}
	call.sendAttemptAndUnlock(true)
}

func (b *snapshotBatcher) mayOverlap() bool {
	spacing := b.client.distance.getCallSpacing()
	return b.next.isUrgent.Load() && spacing > 0 && monotonic.Now()-b.lastSendTime >= spacing
}

// completeAndUnlock wakes the callers of a snapshot whose call is confirmed.
func (b *snapshotBatcher) completeAndUnlock(snapshot *Snapshot) {
	snapshot.view = b.latest.Load()
	if invariant.Enabled {
		invariant.Check(snapshot.view.Timestamp >= snapshot.minTimestamp, "I1", "snapshot %d follows timestamp %d", snapshot.view.Timestamp, snapshot.minTimestamp)
	}
	b.pinned = append(b.pinned, snapshot)
	if len(b.pinned) > b.pruneLength {
		b.prunePins()
	}
	b.sendNextAndUnlock()
	close(snapshot.done)
}

func (b *snapshotBatcher) prunePins() {
	const minPruneLength = 64
	b.pinned = slices.DeleteFunc(b.pinned, func(snapshot *Snapshot) bool { return snapshot.pinCount.Load() == 0 })
	b.pruneLength = 2*len(b.pinned) + minPruneLength
}

// getOldestPin returns a lower bound of every snapshot that is in use or will be. It omits expired ones, which
// would hide the pins behind them and keep the GC watermark at the maximum snapshot age.
func (b *snapshotBatcher) getOldestPin() uint64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.prunePins()
	latest := b.latest.Load()
	oldest, snapshots := latest.Timestamp, append(slices.Clone(b.pinned), b.next)
	for index := range b.calls {
		snapshots = append(snapshots, b.calls[index].sent)
	}
	for _, snapshot := range snapshots {
		switch {
		case snapshot == nil || snapshot.view != nil && snapshot.view.Timestamp < latest.GCWatermark:
		case snapshot.pinsFloor.Load():
			oldest = min(oldest, max(snapshot.floor, latest.GCWatermark))
		case snapshot.view != nil:
			oldest = min(oldest, snapshot.view.Timestamp)
		}
	}
	return oldest
}

// failAll fails the waiting batches, except those whose reply is being applied.
func (b *snapshotBatcher) failAll(err error) {
	failed := []*Snapshot{b.next}
	b.next = nil
	for index := range b.calls {
		if call := &b.calls[index]; call.phase != phaseApplying {
			failed, call.sent = append(failed, call.sent), nil
			call.attempt++
		}
	}
	for _, snapshot := range failed {
		if snapshot != nil {
			snapshot.err = err
			close(snapshot.done)
		}
	}
}

func (b *snapshotBatcher) wakeSupervisor() {
	select {
	case b.wake <- struct{}{}:
	default:
	}
}

// supervise handles the calls that fail or are overdue. Its ticker stops when no calls are made.
func (b *snapshotBatcher) supervise(ctx context.Context) {
	ticker := time.NewTicker(watchInterval)
	defer ticker.Stop()
	for known := b.client.leaders.get(); ; {
		select {
		case <-ctx.Done():
			b.mutex.Lock()
			b.isClosed = true
			b.failAll(ErrClosed)
			b.mutex.Unlock()
			return
		case <-b.wake:
			ticker.Reset(watchInterval)
		case <-known.replaced:
		case <-ticker.C:
		}
		known = b.client.leaders.get()
		b.mutex.Lock()
		if _, isAnyInFlight := b.findIdleCall(); !isAnyInFlight && monotonic.Now()-b.lastSendTime >= watchInterval/2 {
			b.isWatched = false
			ticker.Stop()
		}
		b.mutex.Unlock()
		for index := range b.calls {
			b.mutex.Lock()
			b.calls[index].superviseAndUnlock(known)
		}
	}
}
