// Package sequence hands out the values of sequences and identity columns.
package sequence

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/metapb"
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
	minBlockCount       = 1 << 12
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
	// assigned is the result of the last setval, which also applies to transactions with an older catalog.
	assigned catalog.Sequence
}

// withBlock calls use with the locked block of sequence, after it has applied a later setval to sequence.
func (c *Cache) withBlock(ctx context.Context, sequence *catalog.Sequence, use func(*sequenceBlock) error) error {
	entry, found := c.blocks.Load(sequence.CounterID)
	if !found {
		entry, _ = c.blocks.LoadOrStore(sequence.CounterID, &sequenceBlock{lock: make(chan struct{}, 1)})
	}
	block := entry.(*sequenceBlock)
	select {
	case block.lock <- struct{}{}:
		defer func() { <-block.lock }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if assigned := &block.assigned; assigned.Origin > sequence.Origin {
		sequence.Origin = assigned.Origin
		sequence.First, sequence.SkipsFirst = assigned.First, assigned.SkipsFirst
	}
	return use(block)
}

func (c *Cache) refill(ctx context.Context, block *sequenceBlock, sequence *catalog.Sequence) error {
	size := uint64(1)
	if time.Since(block.reserveTime) < blockGrowthInterval {
		// A discarded block must not use up a short sequence.
		low, high := sequence.GetBounds()
		valueCount := uint64(high-low) / uint64(max(sequence.Increment, -sequence.Increment))
		size = min(2*block.size, maxBlockSize, 1+valueCount/minBlockCount)
	}
	first, err := c.client.ReserveCounter(ctx, sequence.GetCounterName(), size)
	if err != nil {
		return err
	}
	if first >= metapb.RetiredCounterValue {
		return sqlerror.New(pgerrcode.SerializationFailure, "the sequence was altered by a concurrent transaction")
	}
	block.next, block.end = first, first+size
	block.size, block.reserveTime = size, time.Now()
	return nil
}

// ErrExhausted says that the next value would pass MINVALUE or MAXVALUE.
var ErrExhausted = errors.New("the sequence has no next value")

// GetNextValue hands out a value.
func (c *Cache) GetNextValue(ctx context.Context, sequence catalog.Sequence) (int64, error) {
	var counterValue uint64
	err := c.withBlock(ctx, &sequence, func(block *sequenceBlock) error {
		if block.next == block.end || block.next <= sequence.Origin {
			if err := c.refill(ctx, block, &sequence); err != nil {
				return err
			}
		}
		counterValue = block.next
		block.next++
		return nil
	})
	if err != nil {
		return 0, err
	}
	value, exists := getValue(&sequence, counterValue)
	if !exists {
		return 0, ErrExhausted
	}
	return value, nil
}

// RecordAssignment follows the commit of a setval.
func (c *Cache) RecordAssignment(ctx context.Context, sequence catalog.Sequence) error {
	return c.withBlock(ctx, &sequence, func(block *sequenceBlock) error {
		block.assigned = sequence
		return nil
	})
}

// readCounter returns the next value of the counter of sequence, even if it was retired after the caller's snapshot.
func readCounter(ctx context.Context, client *kv.Client, sequence *catalog.Sequence) (uint64, error) {
	unused, err := client.ReserveCounter(ctx, sequence.GetCounterName(), 0)
	return unused % metapb.RetiredCounterValue, err
}

// GetLastValue returns the last value that a gateway has handed out or, if that is another gateway, reserved.
// If isCalled is false, it is the next value instead.
func (c *Cache) GetLastValue(ctx context.Context, sequence catalog.Sequence) (value int64, isCalled bool, err error) {
	err = c.withBlock(ctx, &sequence, func(block *sequenceBlock) error {
		unused, err := readCounter(ctx, c.client, &sequence)
		if unused == block.end {
			unused = block.next
		}
		moveOrigin(&sequence, unused)
		return err
	})
	return sequence.First, sequence.SkipsFirst, err
}

// Rebase makes sequence describe only the values that no gateway has reserved yet, and gateways discard the others.
func Rebase(ctx context.Context, client *kv.Client, sequence *catalog.Sequence) error {
	// Taking a counter value orders this change after any other.
	unused, err := client.ReserveCounter(ctx, sequence.GetCounterName(), 1)
	moveOrigin(sequence, unused)
	sequence.Origin = unused
	return err
}

// Detach makes sequence continue, on a new counter, after the values that gateways have reserved. It returns the next value of the old counter.
func Detach(ctx context.Context, client *kv.Client, sequence *catalog.Sequence) (uint64, error) {
	unused, err := readCounter(ctx, client, sequence)
	moveOrigin(sequence, unused)
	sequence.Origin = 0
	return unused, err
}
