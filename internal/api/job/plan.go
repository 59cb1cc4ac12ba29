package job

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/data/sortedrun"
)

const (
	// SortMemoryBytes is the size of the largest partition that a store sorts without a temporary file.
	SortMemoryBytes = 192 << 20
	// PartitionBytes is the greatest estimated size of a partition. It leaves a margin for the sample's error.
	PartitionBytes = SortMemoryBytes / 2
)

// Plan assigns every key of a job's indexes to a partition, for one round. It is immutable.
type Plan struct {
	Job Record
	// Ranges has partition numbers, which start at 1, in place of group IDs.
	Ranges         rangemap.Map
	Partitions     []*bulkpb.Partition
	StoreAddresses []string
	RepeatedParts  []*bulkpb.RepeatedPart
	// isFinished repeats that field of Partitions, in far fewer cache lines.
	isFinished []bool
}

// PlanCache holds the last plan, which spares meta a reply of megabytes for each part. The zero value is empty.
type PlanCache struct{ last atomic.Pointer[Plan] }

// Get returns the plan of a job that is loading or building.
func (c *PlanCache) Get(ctx context.Context, record Record) (*Plan, error) {
	if plan := c.last.Load(); plan != nil && plan.Job == record {
		return plan, nil
	}
	stored := &bulkpb.Plan{}
	if err := record.ReadItem(ctx, ItemPlan, uint64(record.Round), stored); err != nil {
		return nil, err
	}
	edits, err := rangemap.DecodeEdits(stored.Ranges)
	if err != nil {
		return nil, err
	}
	plan := &Plan{
		Job: record, Ranges: rangemap.Map{}.Apply(edits), Partitions: stored.Partitions,
		StoreAddresses: stored.StoreAddresses, RepeatedParts: stored.RepeatedParts,
	}
	for _, partition := range plan.Partitions {
		plan.isFinished = append(plan.isFinished, partition.IsFinished)
	}
	c.last.Store(plan)
	return plan, nil
}

// GetSortBytes returns the sort memory of an entry, which is its weight in a sample.
func GetSortBytes(key, value []byte) uint64 {
	return uint64(len(key) + len(value) + sortedrun.EntryOverheadBytes)
}

// CloneSampleKey returns as much of key as a sample keeps.
func CloneSampleKey(key []byte) []byte {
	const maxLength = 256
	return bytes.Clone(key[:min(len(key), maxLength)])
}

// isConnectionError reports whether a call failed without an answer from its store.
func isConnectionError(err error) bool {
	return errors.Is(err, transport.ErrUnavailable) || errors.Is(err, transport.ErrConnectionLost) || errors.Is(err, transport.ErrBufferFull)
}

// lostAddresses has the stores that have not answered since a call gave up on them. Other jobs give up sooner.
var lostAddresses sync.Map

// listRelays returns the stores that share a group with the store at storeIndex.
func (p *Plan) listRelays(ctx context.Context, storeIndex uint32) []string {
	index := slices.IndexFunc(p.Partitions, func(partition *bulkpb.Partition) bool { return partition.StoreIndex == storeIndex })
	if index < 0 {
		return nil
	}
	return p.Job.Meta.NewRelayLister(p.Partitions[index].GroupId)(ctx)
}

// CallStore repeats a call until the store answers. If it stays unreachable, its runs count as lost,
// and the error has SQLSTATE 40001.
func (p *Plan) CallStore(ctx context.Context, node *transport.Node, storeIndex uint32, method transport.Method, request, reply proto.Message) error {
	address, listRelays := p.StoreAddresses[storeIndex], func(ctx context.Context) []string { return p.listRelays(ctx, storeIndex) }
	backoff := wait.NewBackoff(20*time.Millisecond, time.Second)
	// A call may run for long before its connection breaks, so an attempt counts as a short outage at most.
	const maxAttemptOutage = 5 * time.Second
	timeout := UnavailableTimeout
	if _, wasLost := lostAddresses.Load(address); wasLost {
		timeout = maxAttemptOutage / 2
	}
	for outage := time.Duration(0); ; {
		start := time.Now()
		err := node.GetPeer(address, transport.ClassBulk).CallWithRelays(ctx, method, request, reply, listRelays)
		switch {
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case !isConnectionError(err):
			lostAddresses.Delete(address)
			return err
		case outage > timeout:
			lostAddresses.Store(address, nil)
			return sqlerror.Newf(pgerrcode.SerializationFailure, "the store at %s, which sorts a part of the job, is unreachable", address).
				WithDetail(err.Error() + ".")
		}
		if err := backoff.Sleep(ctx); err != nil {
			return err
		}
		outage += min(time.Since(start), maxAttemptOutage)
	}
}
