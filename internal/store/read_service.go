package store

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/mvcc"
)

const (
	// maxInlineRequestBytes is the size of the largest request that runs on the reader goroutine.
	maxInlineRequestBytes = 16 << 10
	// deferredBudgetBytes bounds the deferred requests, each charged deferredOverheadBytes beyond its size.
	deferredBudgetBytes   = 64 << 20
	deferredOverheadBytes = 8 << 10
	// Bulk requests get half of the cores, up to maxBulkSlots. pageSlotCount is a disk queue depth.
	maxBulkSlots  = 8
	pageSlotCount = 32
	// diskGroupSize requests that wait for the disk share a slot.
	diskGroupSize = 8
	// lagTimeout is how long a request waits for a log position, and obstacleTimeout how long for
	// anything, before the gateway is told to try another replica.
	lagTimeout      = 50 * time.Millisecond
	obstacleTimeout = time.Second
	// slowBurstDuration is the time after which a burst with cache misses is spread over goroutines.
	slowBurstDuration = 2 * time.Millisecond
	// bufferRetryDelay separates attempts to add a reply to a full connection buffer.
	bufferRetryDelay = 2 * time.Millisecond
	// retainedReplyBytes is the capacity above which a connection releases its reply buffer.
	retainedReplyBytes = 256 << 10
)

var (
	inlineLimits   = mvcc.Limits{KeyCount: 4 << 10, DataBytes: 1 << 20}
	deferredLimits = mvcc.Limits{KeyCount: 64 << 10, DataBytes: 4 << 20}
)

// readService answers most requests on the goroutine that received them, with one write per burst.
// Requests that are large or must wait are deferred to other goroutines, so that they do not delay the rest.
type readService struct {
	server   *server
	statuses *statusFetcher
	deferred *semaphore.Weighted
	// Deferred requests take a slot while they execute and reply, but not while they wait.
	bulkSlots, pageSlots *semaphore.Weighted
	workers              sync.Pool
}

// worker executes requests.
type worker struct {
	reader *mvcc.Reader
	reply  []byte
}

func newReadService(server *server) *readService {
	coreCount := int64(runtime.GOMAXPROCS(0))
	return &readService{
		server:    server,
		statuses:  server.statuses,
		deferred:  semaphore.NewWeighted(deferredBudgetBytes),
		bulkSlots: semaphore.NewWeighted(min(max(coreCount/2, 1), maxBulkSlots)),
		pageSlots: semaphore.NewWeighted(pageSlotCount),
	}
}

func (s *readService) register() {
	s.server.node.HandleMessages(readwire.MethodRequest, func(conn *transport.Conn) transport.MessageHandler {
		return &readConnection{service: s, conn: conn, worker: worker{reader: s.server.engine.NewReader()}}
	})
	s.server.node.HandleMessages(readwire.MethodCancel, func(*transport.Conn) transport.MessageHandler { return cancellationHandler{} })
}

// cancellationHandler lets cancelled requests finish.
type cancellationHandler struct{}

func (cancellationHandler) HandleMessage([]byte) error { return nil }
func (cancellationHandler) EndBurst()                  {}
func (cancellationHandler) Close()                     {}

// execute leaves the reply to request in w.reply.
func (w *worker) execute(request []byte, limits mvcc.Limits) (err error) {
	w.reply, err = w.reader.Execute(w.reply[:0], request, limits)
	return err
}

func (w *worker) endBurst() {
	w.reader.EndBurst()
	recordReadStatistics(&w.reader.Statistics)
}

// appendReply waits while the connection's buffer is full, but not so long that one stalled gateway
// could keep the slots from the others.
func appendReply(conn *transport.Conn, reply []byte) error {
	for start := time.Now(); ; time.Sleep(bufferRetryDelay) {
		err := conn.Append(readwire.MethodReply, reply)
		if !errors.Is(err, transport.ErrBufferFull) || time.Since(start) > obstacleTimeout {
			return err
		}
		conn.Flush()
	}
}

func getRequiredPosition(group readwire.Group) replication.Position {
	return replication.Position{Term: group.RequiredTerm, Index: group.RequiredIndex}
}

// tryApply applies the required positions, if that needs no waiting.
func (s *readService) tryApply(lagging []readwire.Group) bool {
	for _, group := range lagging {
		if replica := s.server.host.GetReplica(group.ID); replica == nil || !replica.TryApply(getRequiredPosition(group)) {
			return false
		}
	}
	return true
}

// replySink receives the replies of deferred requests.
type replySink struct {
	// add takes one reply, which is valid only during the call.
	add func(reply []byte) error
	// flush, if not nil, follows the replies that were ready together.
	flush func()
}

// executeDeferred executes requests, and again, after each wait, those that met an obstacle. Requests
// that wait for the same thing thereby share a cursor and a write, as those of a burst do.
func (s *readService) executeDeferred(ctx context.Context, requests [][]byte, slots *semaphore.Weighted, sink replySink) error {
	for deadline := time.Now().Add(obstacleTimeout); ; {
		isLast := !time.Now().Before(deadline)
		blocked, err := s.executeOnce(ctx, requests, slots, isLast, sink)
		if requests = blocked.requests; err != nil || len(requests) == 0 {
			return err
		}
		waitContext, cancel := context.WithDeadline(ctx, deadline)
		if s.waitForObstacles(waitContext, blocked.obstacles, blocked.timestamp) != nil {
			deadline = time.Time{}
		}
		cancel()
	}
}

// blockedRequests are requests with all their obstacles, and the highest of their timestamps.
type blockedRequests struct {
	requests  [][]byte
	obstacles mvcc.Obstacles
	timestamp uint64
}

// executeOnce delivers the replies that are ready, or all of them if isLast, and returns the other requests.
func (s *readService) executeOnce(ctx context.Context, requests [][]byte, slots *semaphore.Weighted, isLast bool,
	sink replySink) (blocked blockedRequests, err error) {
	if err := slots.Acquire(ctx, 1); err != nil {
		return blocked, err
	}
	defer slots.Release(1)
	if sink.flush != nil {
		defer sink.flush()
	}
	w, ok := s.workers.Get().(*worker)
	if !ok {
		w = &worker{reader: s.server.engine.NewReader()}
	}
	defer s.workers.Put(w)
	defer w.endBurst()
	w.reader.Prefetch(requests)
	for _, request := range requests {
		if err := w.execute(request, deferredLimits); err != nil {
			return blocked, err
		}
		if obstacles := &w.reader.Obstacles; !isLast && !obstacles.IsEmpty() {
			blocked.requests = append(blocked.requests, request)
			blocked.obstacles.Lagging = append(blocked.obstacles.Lagging, obstacles.Lagging...)
			blocked.obstacles.Undecided = append(blocked.obstacles.Undecided, obstacles.Undecided...)
			blocked.timestamp = max(blocked.timestamp, w.reader.Header.Timestamp)
		} else if err := sink.add(w.reply); err != nil {
			return blocked, err
		}
	}
	return blocked, nil
}

func (s *readService) waitForObstacles(ctx context.Context, obstacles mvcc.Obstacles, timestamp uint64) error {
	if err := s.waitForPositions(ctx, obstacles.Lagging); err != nil {
		return err
	}
	return s.statuses.fetch(ctx, obstacles.Undecided, timestamp)
}

func (s *readService) waitForPositions(ctx context.Context, lagging []readwire.Group) error {
	if len(lagging) == 0 {
		return nil
	}
	defer observeSince(logPositionSeconds, time.Now())
	ctx, cancel := context.WithTimeout(ctx, lagTimeout)
	defer cancel()
	for _, group := range lagging {
		if err := s.server.waitApplied(ctx, group.ID, getRequiredPosition(group)); err != nil {
			return err
		}
	}
	return nil
}
