package reads

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/store/device"
	"ordex.invalid/ordex.git/internal/store/widerows"
)

const (
	// slowDeltaPeriod is how long reads of the delta avoid the shared goroutines after one has waited for a file.
	slowDeltaPeriod = 100 * time.Millisecond
	// maxPooledExecutorBytes is the buffer capacity above which an executor is not reused.
	maxPooledExecutorBytes = 4 << 20
)

// Config configures a Service.
type Config struct {
	Storage
	Waiter Waiter
	// BufferBytes bounds the memory of all unanswered requests.
	BufferBytes int64
	// WideRows, unless nil, admits the requests that read a wide entry.
	WideRows *widerows.Budget
	// CoreCount is the number of goroutines that can run at once.
	CoreCount int
	// IsSimulated selects device.NewBlockingQueue.
	IsSimulated bool
}

// Service answers the read requests of all connections.
type Service struct {
	config Config
	node   *transport.Node
	// ctx ends when the service closes, and tasks counts its goroutines and its batches in the queues.
	ctx       context.Context
	cancel    context.CancelFunc
	tasks     sync.WaitGroup
	devices   *deviceShards
	executors sync.Pool
	rounds    sync.Pool
	long      *longScheduler

	// waitingMemory is charged for requests that wait for anything but the device.
	waitingMemory *semaphore.Weighted
	blockingSlots *blockingSlots
	// deltaSlowUntil is in Unix nanoseconds.
	deltaSlowUntil atomic.Int64
	// deferralDeadline is the monotonic.Instant until which cached replies may wait for the device.
	deferralDeadline atomic.Int64
}

// NewService returns a service that reads config.Storage until Close.
func NewService(config Config) (*Service, error) {
	// Requests in the device's queue get a quarter of the memory, other waiting ones an eighth, and long ones the rest.
	long, err := newLongScheduler(config.CoreCount, config.BufferBytes*5/8)
	if err != nil {
		return nil, err
	}
	s := &Service{
		config: config, long: long,
		waitingMemory: semaphore.NewWeighted(config.BufferBytes / 8), blockingSlots: newBlockingSlots(config.BufferBytes / 8),
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.executors.New = func() any { return newExecutor(&s.config.Storage) }
	s.rounds.New = func() any { return &round{service: s} }
	s.devices = newDeviceShards(&config, config.BufferBytes/4, s.resumeAfterReads)
	return s, nil
}

// Register makes the service handle the read messages of node.
func (s *Service) Register(node *transport.Node) {
	s.node = node
	node.HandleMessages(readwire.MethodRequest, func(conn *transport.Conn) transport.MessageHandler {
		return &requestHandler{service: s, conn: conn}
	})
	node.HandleMessages(readwire.MethodCancel, func(conn *transport.Conn) transport.MessageHandler {
		return &cancellationHandler{scheduler: s.long, conn: conn}
	})
}

// Close waits until no request uses the storage. The node must be closed first.
func (s *Service) Close() error {
	s.cancel()
	s.tasks.Wait()
	return errors.Join(s.devices.close(), s.long.close())
}

func (s *Service) acquireExecutor(permissions scheduling) *executor {
	e := s.executors.Get().(*executor)
	e.scheduling = permissions
	return e
}

func (s *Service) releaseExecutor(e *executor) {
	e.releaseViews()
	e.evaluator.Unload()
	if e.isDeltaSlow() {
		s.deltaSlowUntil.Store(time.Now().Add(slowDeltaPeriod).UnixNano())
	}
	s.blockingSlots.recordValueSize(e.scheduling.largestValueBytes)
	s.config.DB.RecordReads(e.statistics.itemCount)
	if count := e.statistics.deltaItemCount + e.statistics.spilledItemCount; count > 0 {
		s.config.DB.RecordDeltaReads(count)
	}
	if missedBytes := e.statistics.missedRecordBytes; missedBytes > 0 && e.balancer.addMissedBytes(int64(missedBytes)) {
		s.tasks.Go(e.balancer.rebalance)
	}
	e.statistics.moveToCounters()
	if e.scheduling.largestValueBytes < widerows.MinBytes && cap(e.cached.value)+cap(e.pages.buffer)+cap(e.span.data)+cap(e.span.spare) <= maxPooledExecutorBytes {
		s.executors.Put(e)
	}
}

// resumeAfterReads receives the page sets that the device has read.
func (s *Service) resumeAfterReads(shard *deviceShard, completed []*device.Batch) {
	now := monotonic.Now()
	s.deferralDeadline.Store(int64(now + maxReplyDeferral))
	current := s.rounds.Get().(*round)
	for _, batch := range completed {
		switch owner := batch.Owner.(type) {
		case *longRequest:
			owner.hasPages <- struct{}{}
		case *keyFinder:
			owner.hasPages <- struct{}{}
		case *request:
			shard.admission.deviceBytes.Add(-int64(owner.pages.size))
			current.requests = append(current.requests, owner)
		}
	}
	count := len(current.requests)
	if count == 0 {
		s.rounds.Put(current)
		return
	}
	s.devices.updateActiveCount(now)
	current.shard = shard
	current.run(false)
	s.tasks.Add(-count)
}
