// Package sequence hands out the values of identity columns.
package sequence

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

const (
	// A gateway reserves counter values in blocks. A block that is used up within blockGrowthInterval
	// is followed by one of twice the size, and any other by a single value. A slow writer therefore
	// gets consecutive values across gateways, and a bulk load seldom calls meta.
	blockGrowthInterval = 100 * time.Millisecond
	maxBlockSize        = 1 << 16
)

// Cache holds the reserved values of every sequence that the gateway has used.
type Cache struct {
	client *kv.Client
	// blocks maps a counter ID to its *sequenceBlock.
	blocks sync.Map
}

// NewCache returns a cache that reserves values through client.
func NewCache(client *kv.Client) *Cache { return &Cache{client: client} }

type sequenceBlock struct {
	// lock is a mutex for which a canceled statement can stop waiting.
	lock            chan struct{}
	next, end, size uint64
	reserveTime     time.Time
}

func (c *Cache) takeCounterValue(ctx context.Context, sequence catalog.Sequence) (uint64, error) {
	entry, found := c.blocks.Load(sequence.CounterID)
	if !found {
		entry, _ = c.blocks.LoadOrStore(sequence.CounterID, &sequenceBlock{lock: make(chan struct{}, 1)})
	}
	block := entry.(*sequenceBlock)
	select {
	case block.lock <- struct{}{}:
		defer func() { <-block.lock }()
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
	if block.next == block.end {
		size := uint64(1)
		if time.Since(block.reserveTime) < blockGrowthInterval {
			size = min(2*block.size, maxBlockSize)
		}
		first, err := c.client.ReserveCounter(ctx, sequence.GetCounterName(), size)
		if err != nil {
			return 0, err
		}
		block.next = first
		block.end = first + size
		block.size = size
		block.reserveTime = time.Now()
	}
	block.next++
	return block.next - 1, nil
}

// GetNextValue returns the next value of the identity column at position.
func (c *Cache) GetNextValue(ctx context.Context, table *catalog.Table, position int) (int64, error) {
	column := &table.Columns[position]
	counterValue, err := c.takeCounterValue(ctx, column.Sequence)
	if err != nil {
		return 0, err
	}
	start, increment, stepCount := column.Sequence.First, column.Sequence.Increment, int64(counterValue-1)
	maxValue := int64(math.MaxInt64) >> (64 - 8*column.Type.Size())
	if start > maxValue || stepCount > (maxValue-start)/increment {
		return 0, sqlerror.Newf(pgerrcode.SequenceGeneratorLimitExceeded,
			`nextval: reached maximum value of sequence "%s_%s_seq" (%d)`, table.Name, column.Name, maxValue)
	}
	return start + stepCount*increment, nil
}

// GetFirstUnreservedValue returns the value of sequence that follows all that any gateway has reserved.
func GetFirstUnreservedValue(ctx context.Context, client *kv.Client, sequence catalog.Sequence) (int64, error) {
	counterValue, err := client.ReserveCounter(ctx, sequence.GetCounterName(), 0)
	return Advance(sequence.First, sequence.Increment, counterValue-1), err
}

// Advance returns the value stepCount increments after first, or the highest bigint if that is less.
// first and increment are positive.
func Advance(first, increment int64, stepCount uint64) int64 {
	if stepCount > uint64((math.MaxInt64-first)/increment) {
		return math.MaxInt64
	}
	return first + int64(stepCount)*increment
}
