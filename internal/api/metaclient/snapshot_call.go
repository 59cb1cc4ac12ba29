package metaclient

import (
	"cmp"
	"errors"
	"log/slog"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/transport"
)

type attemptPhase uint8

const (
	phaseSent attemptPhase = iota
	phaseApplying
	// phaseConfirming means that the leader's reply is applied, and witnesses are awaited.
	phaseConfirming
	phaseFailed
)

// snapshotCall takes one batch at a time through its attempts. The batcher's mutex guards it.
type snapshotCall struct {
	*snapshotBatcher
	// sent is the batch in flight, or nil.
	sent     *Snapshot
	sendTime monotonic.Instant
	// progressTime, unless 0, is when supervise noticed the batch or the last chunk of its reply, so it follows a pause of the process.
	progressTime, retryTime monotonic.Instant
	// attempt identifies the attempt whose reply is accepted, and target the leader that it went to.
	attempt   uint64
	target    *leader
	phase     attemptPhase
	witnesses witnessSet
}

// sendAttemptAndUnlock asks for the batch in flight. Only its first attempt uses witnesses.
func (c *snapshotCall) sendAttemptAndUnlock(isFirst bool) {
	c.attempt++
	attempt, target := c.attempt, c.client.leaders.get()
	c.target, c.phase = target, phaseSent
	c.witnesses.begin(c.client.leaders, target, isFirst)
	witnesses := append(make([]string, 0, 4), c.witnesses.asked...)
	c.mutex.Unlock()
	if target.address == "" {
		c.client.leaders.probe()
		return
	}
	request := feed.Request{Since: c.latest.Load().Timestamp, HasWitnesses: len(witnesses) > 0}
	c.startCall(attempt, target.address, metapb.MethodSnapshot, request.AppendTo(make([]byte, 0, feed.RequestLength)), c.applyReplyAndUnlock)
	for position, address := range witnesses {
		c.startCall(attempt, address, metapb.MethodWitness, nil, func(reply []byte, err error) {
			c.witnesses.record(position, reply, err)
			c.confirmAndUnlock()
		})
	}
}

// startCall passes the outcome of a call to receiveAndUnlock, with the mutex held, unless attempt is over by then.
func (c *snapshotCall) startCall(attempt uint64, address string, method transport.Method, request []byte, receiveAndUnlock func([]byte, error)) {
	callback := func(reply []byte, err error) {
		if err == nil {
			reply, err = metapb.OpenReply(reply)
		}
		c.mutex.Lock()
		if attempt != c.attempt {
			c.mutex.Unlock()
			return
		}
		receiveAndUnlock(reply, err)
	}
	if err := c.client.node.GetPeer(address, transport.ClassRead).StartCall(method, request, callback); err != nil {
		callback(nil, err)
	}
}

func (c *snapshotCall) applyReplyAndUnlock(reply []byte, err error) {
	if errors.Is(err, metapb.ErrViewTooLarge) {
		go c.streamView(c.attempt, c.target)
		c.mutex.Unlock()
		return
	}
	if err == nil {
		reply, err = c.witnesses.leaderClaim.Decode(reply)
	}
	if err == nil {
		// The reply holds committed state even if its sender was deposed, so it needs no confirmation to
		// be applied. A complete view takes milliseconds to decode, and request must not block.
		c.phase = phaseApplying
		c.mutex.Unlock()
		err = c.applyReply(reply)
		if err != nil {
			slog.Error("cannot apply a snapshot reply", "error", err)
		}
		c.mutex.Lock()
	}
	if err != nil {
		c.phase = phaseFailed
		c.client.leaders.suspect(c.target)
		c.mutex.Unlock()
		return
	}
	c.phase = phaseConfirming
	c.confirmAndUnlock()
}

// confirmAndUnlock wakes the batch in flight once the leader's reply is applied and confirmed.
func (c *snapshotCall) confirmAndUnlock() {
	switch {
	case c.phase == phaseConfirming && c.witnesses.isConfirmed():
		c.witnesses.recordSuccess()
		c.client.distance.recordRoundTrip(monotonic.Now() - c.sendTime)
		snapshot := c.sent
		c.sent = nil
		c.attempt++
		c.completeAndUnlock(snapshot)
	case c.phase == phaseConfirming && c.witnesses.pendingCount == 0:
		c.witnesses.recordFailure()
		c.sendAttemptAndUnlock(false)
	default:
		c.mutex.Unlock()
	}
}

// superviseAndUnlock repeats a call that failed or whose leader was replaced, and probes while one is overdue.
func (c *snapshotCall) superviseAndUnlock(known *leader) {
	now := monotonic.Now()
	c.progressTime = cmp.Or(c.progressTime, now)
	switch {
	case c.sent == nil || c.phase == phaseApplying:
	case now-c.progressTime > snapshotTimeout:
		c.failAll(sqlerror.Newf(pgerrcode.SystemError, "no meta leader has answered for %s", snapshotTimeout))
	case known.address == "":
		c.client.leaders.probe()
	case c.phase == phaseConfirming && now-c.progressTime >= watchInterval/2:
		c.witnesses.recordFailure()
		c.sendAttemptAndUnlock(false)
		return
	case (c.phase == phaseFailed || c.target != known) && now-c.retryTime >= retryDelay:
		c.retryTime = now
		c.sendAttemptAndUnlock(false)
		return
	case now-c.progressTime >= queryProbeDelay:
		c.client.leaders.probe()
	}
	c.mutex.Unlock()
}
