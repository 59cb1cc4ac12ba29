package reads

import (
	"errors"
	"log/slog"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/base/pacing"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/store/device"
)

const (
	// flushWork is the estimated work after which a round sends what it has, and lets another core help.
	flushWork = 1_000_000
	// blockingGroupSize requests that may wait for the delta share a goroutine.
	blockingGroupSize = 8
	// A reply above smallReplyBytes waits while its connection has maxUnsentBytes, or is behind while the node's backlog is full.
	smallReplyBytes = 16 << 10
	maxUnsentBytes  = 4 << 20
	// maxReplyDeferral after the last completion, the device is stalled or the store is idle, and no reply waits for the next.
	maxReplyDeferral = 20 * time.Millisecond
)

// round advances the requests that have become ready together, on one goroutine. It collects their
// device reads, waits and replies, so that each kind costs one system call or goroutine.
type round struct {
	service  *Service
	requests []*request
	// shard gets the device reads. If it is nil, run chooses one.
	shard *deviceShard
	// isBurst is set if requests have just arrived, on one connection and on its goroutine.
	isBurst bool

	unflushed                    []*transport.Conn
	batches                      []*device.Batch
	lagging, undecided, blocking []*request
}

// runRound advances requests on the calling goroutine.
func (s *Service) runRound(requests []*request, mayBlock bool) {
	current := s.rounds.Get().(*round)
	current.requests = append(current.requests, requests...)
	current.run(mayBlock)
}

// run passes every request on, and returns the round to its pool.
func (d *round) run(mayBlock bool) {
	s := d.service
	if d.shard == nil {
		if !mayBlock {
			d.divideForShards()
		}
		d.shard = s.devices.chooseShard()
	}
	d.shard.roundCount.Add(1)
	e := s.acquireExecutor(scheduling{admission: &d.shard.admission, mayBlock: mayBlock, isDeltaSlow: time.Now().UnixNano() < s.deltaSlowUntil.Load()})
	for len(d.requests) > 0 {
		d.advanceRequests(e)
		d.isBurst = false
		d.requests = d.shard.admission.appendAdmitted(truncate(d.requests))
	}
	s.releaseExecutor(e)
	d.shard.roundCount.Add(-1)
	d.shard = nil
	s.rounds.Put(d)
}

// divideForShards gives most of a large round to other rounds while several shards are active, since a round uses one.
func (d *round) divideForShards() {
	for d.service.devices.activeCount.Load() > 1 && len(d.requests) > 1 && countMessageBytes(d.requests) > maxRoundBytes {
		keptCount := len(d.shareRequests(d.requests))
		d.requests = slices.Delete(d.requests, keptCount, len(d.requests))
	}
}

func countMessageBytes(requests []*request) (size int) {
	for _, r := range requests {
		size += len(r.message)
	}
	return size
}

func (d *round) advanceRequests(e *executor) {
	work, remaining := 0, d.requests
	for index := 0; len(remaining) > 0; index++ {
		if work >= flushWork {
			work = 0
			d.flush()
			remaining = d.shareRequests(remaining)
		}
		if index%lookaheadCount == 0 {
			e.prefetchRequests(remaining[:min(len(remaining), lookaheadCount)])
		}
		if len(remaining) > 1 {
			prefetchRead(remaining[1].pages.batch.Reads)
		}
		work += d.advanceRequest(e, remaining[0])
		remaining = remaining[1:]
	}
	d.flush()
}

func truncate[T any](elements []T) []T {
	clear(elements)
	return elements[:0]
}

// shareRequests gives half of requests to another goroutine if that can run in parallel, and returns the rest.
func (d *round) shareRequests(requests []*request) []*request {
	s := d.service
	if s.config.CoreCount == 1 || len(requests) < 2 {
		return requests
	}
	shared := slices.Clone(requests[len(requests)/2:])
	s.tasks.Go(func() { s.runRound(shared, false) })
	return requests[:len(requests)/2]
}

// advanceRequest returns the estimated work.
func (d *round) advanceRequest(e *executor, r *request) (work int) {
	if r.header.Bulk {
		d.startLongRequest(r)
		return 0
	}
	err := e.advance(r)
	if err == nil && len(r.conditions.Lagging) > 0 && d.service.tryApply(r.conditions.Lagging) {
		r.restart()
		err = e.advance(r)
	}
	switch {
	case err == nil:
		d.completeRequest(r)
	case errors.Is(err, errNeedsPages):
		d.queueReads(r)
	case errors.Is(err, errDeviceBusy):
		r.pages.clearPages()
		if !d.shard.admission.tryEnqueue(r) {
			d.refuseRequest(r)
		}
	case errors.Is(err, errMayBlock):
		d.blocking = append(d.blocking, r)
	case errors.Is(err, errIsLong):
		d.startLongRequest(r)
	default:
		r.closeConnection(err)
		r.release()
	}
	return e.scheduling.work
}

func (d *round) completeRequest(r *request) {
	switch {
	case r.shouldWait() && len(r.conditions.Lagging) > 0:
		d.lagging = append(d.lagging, r)
	case r.shouldWait():
		d.undecided = append(d.undecided, r)
	case len(r.reply) > smallReplyBytes && !r.conn.CanBuffer(maxUnsentBytes):
		r.releaseBuffers()
		r.restart()
		d.startLongRequest(r)
	default:
		d.answerRequest(r)
	}
}

func (d *round) answerRequest(r *request) {
	if serviceTime := r.appendReply(); !r.header.Bulk {
		d.service.config.DB.Pacing.RecordLatency(pacing.Page, serviceTime)
	}
	if !slices.Contains(d.unflushed, r.conn) {
		d.unflushed = append(d.unflushed, r.conn)
	}
	r.release()
}

func (d *round) refuseRequest(r *request) {
	refusedReads.Inc()
	r.finishWith(readwire.Overloaded)
	d.answerRequest(r)
}

func (d *round) startLongRequest(r *request) {
	if !d.service.tryStartLongRequest(r) {
		d.refuseRequest(r)
	}
}

func (d *round) queueReads(r *request) {
	d.shard.admission.deviceBytes.Add(int64(r.pages.size))
	r.path = max(r.path, pathDevice)
	if s := d.service; s.config.PageCache.IsFull() && s.node.GetClusterVersion() >= version.Sale {
		r.cacheMissCount += len(r.pages.batch.Reads)
	}
	r.pages.batch.Owner = r
	d.batches = append(d.batches, &r.pages.batch)
}

// flush passes on the collected requests.
func (d *round) flush() {
	s := d.service
	d.deferBurstReplies()
	s.tasks.Add(len(d.batches))
	d.shard.queue.Submit(d.batches...)
	d.batches = truncate(d.batches)

	for group := range slices.Chunk(d.blocking, blockingGroupSize) {
		d.deferRequests(group, s.runBlocking)
	}
	d.deferRequests(d.lagging, s.runAfterConditions)
	d.deferRequests(d.undecided, s.runAfterConditions)
	d.blocking = truncate(d.blocking)
	d.lagging = truncate(d.lagging)
	d.undecided = truncate(d.undecided)

	for _, conn := range d.unflushed {
		conn.Flush()
	}
	d.unflushed = truncate(d.unflushed)
}

// deferBurstReplies lets the cached replies of a burst leave with its first reply from the device. A socket
// write costs as much as many keys, and a page waits for its slowest key anyway (journal/decisions/fleet-tail.md).
func (d *round) deferBurstReplies() {
	if !d.isBurst || len(d.batches) == 0 || len(d.unflushed) == 0 {
		return
	}
	if delay := monotonic.Instant(d.service.deferralDeadline.Load()) - monotonic.Now(); delay > 0 {
		d.unflushed[0].DeferFlush(delay)
		d.unflushed = truncate(d.unflushed)
	}
}

// deferRequests passes requests to run on a new goroutine, or refuses them if too many requests wait.
func (d *round) deferRequests(requests []*request, run func([]*request)) {
	if len(requests) == 0 {
		return
	}
	requests = slices.Clone(requests)
	if !d.service.tryDefer(func() { run(requests) }, requests...) {
		for _, r := range requests {
			d.refuseRequest(r)
		}
	}
}

// appendReply adds the reply to the connection's buffer.
func (r *request) appendReply() (serviceTime time.Duration) {
	serviceTime = time.Since(r.arrivedAt)
	readSecondsByPath[r.path].Observe(serviceTime.Seconds())
	readwire.SetServiceTime(r.reply, serviceTime)
	readwire.SetCacheMissCount(r.reply, r.cacheMissCount)
	err := r.conn.Append(readwire.MethodReply, r.reply)
	if err != nil && r.conn.IsConnected() {
		r.closeConnection(err)
	}
	return serviceTime
}

// closeConnection makes the gateway retry all its requests, since r will get no reply.
func (r *request) closeConnection(cause error) {
	slog.Warn("closing a read connection", "error", cause)
	r.conn.Close()
}
