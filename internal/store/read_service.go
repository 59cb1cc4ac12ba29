package store

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"ordex/internal/replication"
	"ordex/internal/store/mvcc"
	"ordex/internal/store/readwire"
	"ordex/internal/store/storepb"
	"ordex/internal/transport"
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
	// lagTimeout is how long a request waits for a log position, and obstacleTimeout how long for
	// anything, before the gateway is told to try another replica.
	lagTimeout      = 50 * time.Millisecond
	obstacleTimeout = time.Second
	// slowBurstDuration is the time after which a burst checks whether it is waiting for the disk.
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
// A request that is large or must wait is deferred to its own goroutine, so that it delays no other.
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
		statuses:  &statusFetcher{meta: server.meta, engine: server.engine},
		deferred:  semaphore.NewWeighted(deferredBudgetBytes),
		bulkSlots: semaphore.NewWeighted(min(max(coreCount/2, 1), maxBulkSlots)),
		pageSlots: semaphore.NewWeighted(pageSlotCount),
	}
}

func (s *readService) register() {
	s.server.node.HandleMessages(readwire.MethodRequest, func(conn *transport.Conn) transport.MessageHandler {
		return &readConnection{service: s, conn: conn, worker: worker{reader: s.server.engine.NewReader()}}
	})
	transport.HandleProto(s.server.node, storepb.MethodChecksum, s.handleChecksum)
}

// execute leaves the reply to request in w.reply.
func (w *worker) execute(request []byte, limits mvcc.Limits) (err error) {
	w.reply, err = w.reader.Execute(w.reply[:0], request, limits)
	return err
}

func (w *worker) endBurst() {
	w.reader.EndBurst()
	recordReadStatistics(&w.reader.Statistics)
}

// sendReply waits while the connection's buffer is full, but not so long that one stalled gateway
// could keep the slots from the others.
func sendReply(conn *transport.Conn, reply []byte) error {
	for start := time.Now(); ; time.Sleep(bufferRetryDelay) {
		err := conn.Send(readwire.MethodReply, reply)
		if !errors.Is(err, transport.ErrBufferFull) || time.Since(start) > obstacleTimeout {
			return err
		}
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

// executeDeferred executes request, again after each wait that removes an obstacle, and passes the
// last reply to deliver.
func (s *readService) executeDeferred(ctx context.Context, request []byte, slots *semaphore.Weighted, deliver func([]byte) error) error {
	for deadline := time.Now().Add(obstacleTimeout); ; {
		isLast := !time.Now().Before(deadline)
		obstacles, timestamp, err := s.executeOnce(ctx, request, slots, isLast, deliver)
		if err != nil || obstacles.IsEmpty() {
			return err
		}
		waitContext, cancel := context.WithDeadline(ctx, deadline)
		if s.waitForObstacles(waitContext, obstacles, timestamp) != nil {
			deadline = time.Time{}
		}
		cancel()
	}
}

// executeOnce delivers the reply, or returns the obstacles at the request's timestamp unless isLast.
func (s *readService) executeOnce(ctx context.Context, request []byte, slots *semaphore.Weighted, isLast bool,
	deliver func([]byte) error) (obstacles mvcc.Obstacles, timestamp uint64, err error) {
	if err := slots.Acquire(ctx, 1); err != nil {
		return obstacles, 0, err
	}
	defer slots.Release(1)
	w, ok := s.workers.Get().(*worker)
	if !ok {
		w = &worker{reader: s.server.engine.NewReader()}
	}
	defer s.workers.Put(w)
	w.reader.Prefetch([][]byte{request})
	err = w.execute(request, deferredLimits)
	w.endBurst()
	if err != nil {
		return obstacles, 0, err
	}
	if isLast || w.reader.Obstacles.IsEmpty() {
		return obstacles, 0, deliver(w.reply)
	}
	obstacles, w.reader.Obstacles = w.reader.Obstacles, mvcc.Obstacles{}
	return obstacles, w.reader.Header.Timestamp, nil
}

func (s *readService) waitForObstacles(ctx context.Context, obstacles mvcc.Obstacles, timestamp uint64) error {
	lagContext, cancel := context.WithTimeout(ctx, lagTimeout)
	defer cancel()
	for _, group := range obstacles.Lagging {
		if err := s.server.waitApplied(lagContext, group.ID, getRequiredPosition(group)); err != nil {
			return err
		}
	}
	return s.statuses.fetch(ctx, obstacles.Undecided, timestamp)
}
