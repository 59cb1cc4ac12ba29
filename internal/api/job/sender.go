package job

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/data/sortedrun"
)

const (
	// maxRequestBytes is the size at which the blocks for a store continue in another request.
	maxRequestBytes = 1 << 20
	// maxConcurrentStoreCount bounds the stores to which one sender has a request in flight.
	maxConcurrentStoreCount = 16
)

// Sender is one upload: it sends entries, in any order, to the stores of their partitions. It sends
// one batch while its caller fills the next.
type Sender struct {
	buffer *sortedrun.Buffer
	writer sortedrun.BlockWriter

	ctx          context.Context
	cancel       context.CancelFunc
	node         *transport.Node
	plan         *Plan
	part         *bulkpb.Part
	lastSequence uint32
	sending      errgroup.Group
}

// GetBatchBytes returns the buffer size with which a Sender's requests and blocks are large enough to be
// efficient. It works with any size.
func (p *Plan) GetBatchBytes() int {
	const bytesPerStore, bytesPerPartition, maxBytes = 3 << 20, 64 << 10, 256 << 20
	return min(max(len(p.StoreAddresses)*bytesPerStore, len(p.Partitions)*bytesPerPartition), maxBytes)
}

// NewSender returns a sender that collects its batches in buffer, and needs about half as much memory
// again for a compressed batch. The caller must close it.
func NewSender(ctx context.Context, node *transport.Node, plan *Plan, buffer *sortedrun.Buffer) *Sender {
	buffer.Clear()
	s := &Sender{buffer: buffer, node: node, plan: plan, part: &bulkpb.Part{UploadId: rand.Uint64()}}
	s.ctx, s.cancel = context.WithCancel(ctx)
	return s
}

// Add copies an entry. line is that of sortedrun.Entry.
func (s *Sender) Add(key, value []byte, line uint32) { s.buffer.Add(key, value, line) }

// FlushIfFull must follow every few calls of Add.
func (s *Sender) FlushIfFull() error {
	if !s.buffer.IsFull() {
		return nil
	}
	return s.flush()
}

// Finish returns the upload's ID and entry count, once the stores have all its entries.
func (s *Sender) Finish() (*bulkpb.Part, error) {
	if err := s.flush(); err != nil {
		return nil, err
	}
	return s.part, s.sending.Wait()
}

// Close abandons what has not been sent.
func (s *Sender) Close() {
	s.cancel()
	_ = s.sending.Wait()
}

func (s *Sender) flush() error {
	s.buffer.Sort()
	// A store must receive an upload's blocks in order.
	if err := s.sending.Wait(); err != nil {
		return err
	}
	storeBlocks, err := s.encodeBlocks()
	if err != nil {
		return err
	}
	s.part.EntryCount += uint64(s.buffer.Len())
	s.buffer.Clear()
	s.sending.Go(func() error {
		group, ctx := errgroup.WithContext(s.ctx)
		group.SetLimit(maxConcurrentStoreCount)
		// In a fixed order, all senders would load the same store at once.
		for _, storeIndex := range rand.Perm(len(storeBlocks)) {
			group.Go(func() error { return s.sendBlocks(ctx, s.plan.StoreAddresses[storeIndex], storeBlocks[storeIndex]) })
		}
		return group.Wait()
	})
	return nil
}

// encodeBlocks cuts the sorted buffer at the bounds of the ranges, and returns the blocks by store index.
func (s *Sender) encodeBlocks() ([][]*bulkpb.Block, error) {
	intervals, err := s.divideBuffer()
	if err != nil {
		return nil, err
	}
	storeBlocks := make([][]*bulkpb.Block, len(s.plan.StoreAddresses))
	for i, current := range intervals {
		blocks := &storeBlocks[s.plan.Partitions[current.partitionNumber-1].StoreIndex]
		for entry := range s.buffer.All(current.start, current.end) {
			if s.writer.IsFull() {
				*blocks = append(*blocks, s.finishBlock(current.partitionNumber))
			}
			s.writer.Add(entry)
		}
		if i == len(intervals)-1 || intervals[i+1].partitionNumber != current.partitionNumber {
			*blocks = append(*blocks, s.finishBlock(current.partitionNumber))
		}
	}
	return storeBlocks, nil
}

// interval is the part of the sorted buffer that lies in one range.
type interval struct {
	partitionNumber uint32
	start, end      int
}

// divideBuffer returns the intervals by partition, and within a partition in key order.
func (s *Sender) divideBuffer() (intervals []interval, err error) {
	for start := 0; start < s.buffer.Len(); {
		key := s.buffer.GetKey(start)
		current, found := s.plan.Ranges.Find(key)
		if !found {
			return nil, fmt.Errorf("key %x is in no index of job %d", key, s.plan.JobID)
		}
		// An exponential search suits both a few entries per range and millions.
		isAfter := func(offset int) bool { return bytes.Compare(s.buffer.GetKey(start+offset), current.End) >= 0 }
		limit := 1
		for start+limit < s.buffer.Len() && !isAfter(limit) {
			limit *= 2
		}
		end := start + sort.Search(min(limit, s.buffer.Len()-start), isAfter)
		intervals = append(intervals, interval{current.GroupID, start, end})
		start = end
	}
	slices.SortFunc(intervals, func(a, b interval) int {
		return cmp.Or(cmp.Compare(a.partitionNumber, b.partitionNumber), a.start-b.start)
	})
	return intervals, nil
}

func (s *Sender) finishBlock(partitionNumber uint32) *bulkpb.Block {
	s.lastSequence++
	block := &bulkpb.Block{PartitionNumber: partitionNumber, Sequence: s.lastSequence, EntryCount: uint32(s.writer.Len())}
	block.Data = s.writer.Finish()
	return block
}

func (s *Sender) sendBlocks(ctx context.Context, address string, blocks []*bulkpb.Block) error {
	for len(blocks) > 0 {
		count := 0
		for byteCount := 0; count < len(blocks) && byteCount < maxRequestBytes; count++ {
			byteCount += len(blocks[count].Data)
		}
		request := &bulkpb.AppendRunsRequest{JobId: s.plan.JobID, UploadId: s.part.UploadId, Blocks: blocks[:count]}
		if err := CallStore(ctx, s.node, address, bulkpb.MethodAppendRuns, request, &bulkpb.AppendRunsReply{}); err != nil {
			return err
		}
		blocks = blocks[count:]
	}
	return nil
}
