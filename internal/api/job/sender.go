package job

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"golang.org/x/sync/semaphore"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/sortedrun"
)

const (
	// maxRequestBytes is the size at which the blocks for a store are sent.
	maxRequestBytes = 1 << 20
	// maxConcurrentStoreCount bounds the stores to which one sender has a request in flight.
	maxConcurrentStoreCount = 16
	// blockOverheadBytes is the memory of a bulkpb.Block without its data.
	blockOverheadBytes = 96
)

// Sender is one upload: it sends entries, in any order, to the stores of their partitions, in the background.
type Sender struct {
	partitioner *sortedrun.Partitioner
	routers     []router

	ctx          context.Context
	cancel       context.CancelCauseFunc
	node         *transport.Node
	plan         *Plan
	part         *bulkpb.Part
	lastSequence uint32

	// isStoreLost and queues are parallel to the plan's store addresses. A queue is sent once it has requestBytes.
	isStoreLost  []atomic.Bool
	queues       []storeQueue
	requestBytes int
	// window limits the requests that have left their queues to windowBytes.
	window      *semaphore.Weighted
	windowBytes int
	storeSlots  chan struct{}
	sending     sync.WaitGroup
}

type storeQueue struct {
	blocks    []*bulkpb.Block
	sizeBytes int
	// lastDone is closed when the store has answered all earlier requests. It is nil before the first.
	lastDone chan struct{}
}

// GetBatchBytes returns the buffer size with which a Sender's requests and blocks are large enough to be
// efficient. It works with any size.
func (p *Plan) GetBatchBytes() int {
	const bytesPerPartition, minBytes, maxBytes = 32 << 10, 8 << 20, 96 << 20
	return min(max(len(p.Partitions)*bytesPerPartition, minBytes), maxBytes)
}

// NewSender returns a sender that collects its blocks in buffer, and needs half as much memory again
// for requests. The caller must close it.
func NewSender(ctx context.Context, node *transport.Node, plan *Plan, buffer *sortedrun.Buffer) *Sender {
	batchBytes := min(plan.GetBatchBytes(), buffer.GetLimitBytes())
	s := &Sender{
		node: node, plan: plan, isStoreLost: make([]atomic.Bool, len(plan.StoreAddresses)),
		part:   &bulkpb.Part{UploadId: rand.Uint64(), Round: plan.Job.Round, StoreEntryCounts: make([]uint64, len(plan.StoreAddresses))},
		queues: make([]storeQueue, len(plan.StoreAddresses)), requestBytes: min(batchBytes/4/len(plan.StoreAddresses), maxRequestBytes),
		windowBytes: batchBytes / 4, storeSlots: make(chan struct{}, maxConcurrentStoreCount),
	}
	s.window = semaphore.NewWeighted(int64(s.windowBytes))
	s.partitioner = sortedrun.NewPartitioner(buffer, batchBytes, len(plan.Partitions), s.queueBlock)
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	for _, indexID := range plan.Ranges.ListIndexIDs() {
		finder := plan.Ranges.GetIndex(indexID).NewFinder()
		s.routers = append(s.routers, router{indexID: indexID, finder: finder, partitioner: s.partitioner, isFinished: plan.isFinished})
	}
	return s
}

// SetRepeatable declares, before the first entry, that the same entries can be sent again. The upload then
// omits lost stores, whose share a later round sends elsewhere.
func (s *Sender) SetRepeatable() error {
	s.part.IsRepeatable = true
	storeIndexes, err := s.plan.Job.ListLostStores(s.ctx)
	for _, storeIndex := range storeIndexes {
		s.isStoreLost[storeIndex].Store(true)
	}
	return err
}

// AddToDigest adds an entry that has all columns of its row to the digest of a repeatable upload.
func (s *Sender) AddToDigest(key, value []byte) {
	const oddMultiplier = 0x9e3779b97f4a7c15
	s.part.Digest = (s.part.Digest+xxhash.Sum64(key))*oddMultiplier ^ xxhash.Sum64(value)
}

// Add copies an entry. line is that of sortedrun.Entry.
func (s *Sender) Add(key, value []byte, line uint32) error {
	indexID := encoding.GetIndexID(key)
	for i := range s.routers {
		if s.routers[i].indexID == indexID {
			return s.routers[i].addEntry(key, value, line)
		}
	}
	return fmt.Errorf("index %d is not in job %d", indexID, s.plan.Job.ID)
}

// Finish returns the upload's ID and entry count, once the stores have all its entries.
func (s *Sender) Finish() (*bulkpb.Part, error) {
	for i := range s.routers {
		if err := s.routers[i].flushEntries(); err != nil {
			return nil, err
		}
	}
	if err := s.partitioner.Flush(); err != nil {
		return nil, err
	}
	// In a fixed order, all senders would load the same store at once.
	for _, storeIndex := range rand.Perm(len(s.queues)) {
		if err := s.sendQueue(storeIndex); err != nil {
			return nil, err
		}
	}
	s.sending.Wait()
	return s.part, context.Cause(s.ctx)
}

// Close abandons what has not been sent.
func (s *Sender) Close() {
	s.cancel(nil)
	s.sending.Wait()
}

func (s *Sender) queueBlock(partitionIndex, entryCount int, data []byte) error {
	storeIndex := int(s.plan.Partitions[partitionIndex].StoreIndex)
	queue := &s.queues[storeIndex]
	s.lastSequence++
	s.part.EntryCount += uint64(entryCount)
	s.part.StoreEntryCounts[storeIndex] += uint64(entryCount)
	queue.blocks = append(queue.blocks, &bulkpb.Block{
		PartitionNumber: uint32(partitionIndex + 1), Sequence: s.lastSequence, EntryCount: uint32(entryCount), Data: bytes.Clone(data),
	})
	queue.sizeBytes += len(data) + blockOverheadBytes
	if queue.sizeBytes < s.requestBytes {
		return nil
	}
	return s.sendQueue(storeIndex)
}

// sendQueue starts a request with the queued blocks of a store, once the window has space for it.
func (s *Sender) sendQueue(storeIndex int) error {
	queue := s.queues[storeIndex]
	weight := int64(min(queue.sizeBytes, s.windowBytes))
	if len(queue.blocks) == 0 || s.window.Acquire(s.ctx, weight) != nil {
		return context.Cause(s.ctx)
	}
	done := make(chan struct{})
	s.queues[storeIndex] = storeQueue{lastDone: done}
	request := &bulkpb.AppendRunsRequest{JobId: s.plan.Job.ID, UploadId: s.part.UploadId, Blocks: queue.blocks}
	s.sending.Go(func() {
		defer close(done)
		defer s.window.Release(weight)
		// A store must receive an upload's blocks in order.
		if queue.lastDone != nil {
			<-queue.lastDone
		}
		if err := s.sendRequest(storeIndex, request); err != nil {
			s.cancel(err)
		}
	})
	return nil
}

func (s *Sender) sendRequest(storeIndex int, request *bulkpb.AppendRunsRequest) error {
	if s.isStoreLost[storeIndex].Load() {
		return nil
	}
	s.storeSlots <- struct{}{}
	defer func() { <-s.storeSlots }()
	err := s.plan.CallStore(s.ctx, s.node, uint32(storeIndex), bulkpb.MethodAppendRuns, request, &bulkpb.AppendRunsReply{})
	if !IsLossOfRuns(err) || !s.part.IsRepeatable {
		return err
	}
	s.isStoreLost[storeIndex].Store(true)
	return s.plan.Job.addLostStore(s.ctx, uint32(storeIndex))
}
