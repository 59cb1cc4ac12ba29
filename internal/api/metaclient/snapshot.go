package metaclient

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/transport"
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
	requestTime monotonic.Instant
	isDue       atomic.Bool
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

// Release drops one caller's pin.
func (s *Snapshot) Release() { s.pinCount.Add(-1) }

type attemptPhase uint8

const (
	phaseSent attemptPhase = iota
	phaseApplying
	// phaseConfirming means that the leader's reply is applied, and witnesses are awaited.
	phaseConfirming
	phaseFailed
)

// snapshotBatcher keeps one snapshot call in flight; callers that arrive meanwhile share the next.
// In the steady state it has no goroutine on the path: a caller or the previous reply sends the call,
// and the connection's reader applies the reply and wakes the callers. Only failures reach supervise.
type snapshotBatcher struct {
	client *Client
	latest atomic.Pointer[View]
	// follower belongs to the goroutine that has claimed the reply of the current attempt.
	follower *feed.Follower
	wake     chan struct{}

	mutex sync.Mutex
	// sent is the batch in flight and next the one that collects callers. Either may be nil.
	sent, next *Snapshot
	// callCount counts batches sent and chunks received, so that supervise sees progress without a clock on the hot path.
	callCount uint64
	// attempt identifies the attempt whose reply is accepted, and target the leader that it went to.
	attempt   uint64
	target    *leader
	phase     attemptPhase
	witnesses witnessSet
	isWatched bool
	isClosed  bool
	// pinned has the completed snapshots that may have holders, oldest first.
	pinned      []*Snapshot
	pruneLength int
}

func newSnapshotBatcher(client *Client, follower *feed.Follower) *snapshotBatcher {
	b := &snapshotBatcher{client: client, follower: follower, wake: make(chan struct{}, 1)}
	b.latest.Store(follower.GetView())
	return b
}

func (b *snapshotBatcher) request(isDue bool) *Snapshot {
	b.mutex.Lock()
	if b.next == nil {
		b.next = &Snapshot{done: make(chan struct{}), requestTime: monotonic.Now()}
	}
	snapshot := b.next
	snapshot.pinCount.Add(1)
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

// sendNextAndUnlock sends the next batch, if it is due and none is in flight.
func (b *snapshotBatcher) sendNextAndUnlock() {
	if b.sent != nil || b.next == nil || b.next.IsDeferred() {
		b.mutex.Unlock()
		return
	}
	b.sent = b.next
	b.next = nil
	b.callCount++
	if !b.isWatched {
		b.isWatched = true
		b.wakeSupervisor()
	}
	b.sendAttemptAndUnlock(true)
}

// sendAttemptAndUnlock asks for the batch in flight. Only its first attempt uses witnesses.
func (b *snapshotBatcher) sendAttemptAndUnlock(isFirst bool) {
	b.attempt++
	attempt, target := b.attempt, b.client.leaders.get()
	b.target, b.phase = target, phaseSent
	b.witnesses.begin(b.client.leaders, target, isFirst)
	witnesses := append(make([]string, 0, 4), b.witnesses.asked...)
	b.mutex.Unlock()
	if target.address == "" {
		b.client.leaders.probe()
		return
	}
	request := feed.Request{Since: b.latest.Load().Timestamp, HasWitnesses: len(witnesses) > 0}
	b.startCall(attempt, target.address, metapb.MethodSnapshot, request.AppendTo(make([]byte, 0, feed.RequestLength)), b.applyReplyAndUnlock)
	for position, address := range witnesses {
		b.startCall(attempt, address, metapb.MethodWitness, nil, func(reply []byte, err error) {
			b.witnesses.record(position, reply, err)
			b.completeAndUnlock()
		})
	}
}

// startCall passes the outcome of a call to receiveAndUnlock, with the mutex held, unless attempt is over by then.
func (b *snapshotBatcher) startCall(attempt uint64, address string, method transport.Method, request []byte, receiveAndUnlock func([]byte, error)) {
	callback := func(reply []byte, err error) {
		if err == nil {
			reply, err = metapb.OpenReply(reply)
		}
		b.mutex.Lock()
		if attempt != b.attempt {
			b.mutex.Unlock()
			return
		}
		receiveAndUnlock(reply, err)
	}
	if err := b.client.node.GetPeer(address, transport.ClassRead).StartCall(method, request, callback); err != nil {
		callback(nil, err)
	}
}

func (b *snapshotBatcher) applyReplyAndUnlock(reply []byte, err error) {
	if errors.Is(err, metapb.ErrViewTooLarge) {
		go b.streamView(b.attempt, b.target)
		b.mutex.Unlock()
		return
	}
	if err == nil {
		reply, err = b.witnesses.leaderClaim.Decode(reply)
	}
	if err == nil {
		// The reply holds committed state even if its sender was deposed, so it needs no confirmation to
		// be applied. A complete view takes milliseconds to decode, and request must not block.
		b.phase = phaseApplying
		b.mutex.Unlock()
		err = b.follower.ApplyReply(reply)
		if err != nil {
			slog.Error("cannot apply a snapshot reply", "error", err)
		}
		b.mutex.Lock()
		b.latest.Store(b.follower.GetView())
	}
	if err != nil {
		b.phase = phaseFailed
		b.client.leaders.suspect(b.target)
		b.mutex.Unlock()
		return
	}
	b.phase = phaseConfirming
	b.completeAndUnlock()
}

// completeAndUnlock wakes the batch in flight once the leader's reply is applied and confirmed.
func (b *snapshotBatcher) completeAndUnlock() {
	switch {
	case b.phase == phaseConfirming && b.witnesses.isConfirmed():
		b.witnesses.recordSuccess()
		snapshot := b.sent
		b.sent, snapshot.view = nil, b.latest.Load()
		b.attempt++
		b.pinned = append(b.pinned, snapshot)
		if len(b.pinned) > b.pruneLength {
			b.prunePins()
		}
		b.sendNextAndUnlock()
		close(snapshot.done)
	case b.phase == phaseConfirming && b.witnesses.pendingCount == 0:
		b.witnesses.recordFailure()
		b.sendAttemptAndUnlock(false)
	default:
		b.mutex.Unlock()
	}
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
	for _, snapshot := range b.pinned {
		if snapshot.view.Timestamp >= latest.GCWatermark {
			return snapshot.view.Timestamp
		}
	}
	return latest.Timestamp
}

// failAll fails the waiting batches, except one whose reply is being applied.
func (b *snapshotBatcher) failAll(err error) {
	failed := []*Snapshot{b.next}
	b.next = nil
	if b.phase != phaseApplying {
		failed, b.sent = append(failed, b.sent), nil
		b.attempt++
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

// supervise repeats a call that failed or whose leader was replaced, and probes while one is overdue.
// Its ticker stops when no calls are made.
func (b *snapshotBatcher) supervise(ctx context.Context) {
	ticker := time.NewTicker(watchInterval)
	defer ticker.Stop()
	var seenCallCount uint64
	var seenAt, retriedAt time.Time
	for known := b.client.leaders.get(); ; {
		isTick := false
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
			isTick = true
		}
		known = b.client.leaders.get()
		now := time.Now()
		b.mutex.Lock()
		if b.callCount != seenCallCount {
			seenCallCount = b.callCount
			seenAt = now
			retriedAt = time.Time{}
		} else if isTick && b.sent == nil {
			b.isWatched = false
			ticker.Stop()
		}
		switch {
		case b.sent == nil || b.phase == phaseApplying:
		case now.Sub(seenAt) > snapshotTimeout:
			b.failAll(sqlerror.Newf(pgerrcode.SystemError, "no meta leader has answered for %s", snapshotTimeout))
		case known.address == "":
			if isTick || retriedAt.IsZero() {
				b.client.leaders.probe()
			}
		case b.phase == phaseConfirming && now.Sub(seenAt) >= watchInterval/2:
			b.witnesses.recordFailure()
			b.sendAttemptAndUnlock(false)
			continue
		case (b.phase == phaseFailed || b.target != known) && now.Sub(retriedAt) >= retryDelay:
			retriedAt = now
			b.sendAttemptAndUnlock(false)
			continue
		case now.Sub(seenAt) >= queryProbeDelay:
			b.client.leaders.probe()
		}
		b.mutex.Unlock()
	}
}
