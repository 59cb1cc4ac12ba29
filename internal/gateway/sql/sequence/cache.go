// Package sequence hands out the values of sequences and identity columns.
package sequence

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/version"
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
	client        *kv.Client
	decodeCatalog func(*feed.Catalog) (*catalog.Catalog, error)
	// blocks maps a counter ID to its *sequenceBlock.
	blocks sync.Map
	// refreshTime is when a successful RefreshCatalog began.
	refreshTime atomic.Pointer[time.Time]
}

// NewCache returns a cache that reserves values through client.
func NewCache(client *kv.Client, decodeCatalog func(*feed.Catalog) (*catalog.Catalog, error)) *Cache {
	return &Cache{client: client, decodeCatalog: decodeCatalog}
}

type sequenceBlock struct {
	// lock is a mutex for which a canceled statement can stop waiting.
	lock            chan struct{}
	next, end, size uint64
	reserveTime     time.Time
}

// withBlock calls use with the locked block of sequence.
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
	return use(block)
}

// refill reserves a block, which stays empty if the counter is retired. It may update the definition in reference.
func (c *Cache) refill(ctx context.Context, block *sequenceBlock, reference *Reference) error {
	sequence := reference.Sequence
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
	// A change may have been committed meanwhile. The caller could then pass its new values, or have recreated a deleted counter.
	isRetired := first >= metapb.RetiredCounterValue
	if isRetired || size > 1 || first == 1 {
		exists, err := c.updateDefinition(ctx, reference, true)
		if err != nil {
			return err
		}
		if !exists || isRetired && reference.Sequence.CounterID == sequence.CounterID {
			return newChangedError()
		}
	}
	if !isRetired {
		block.next, block.end = first, first+size
		block.size, block.reserveTime = size, time.Now()
	}
	return nil
}

// ErrExhausted says that the next value would pass MINVALUE or MAXVALUE.
var ErrExhausted = errors.New("the sequence has no next value")

// GetNextValue hands out a value.
func (c *Cache) GetNextValue(ctx context.Context, reference *Reference) (int64, error) {
	var counterValue uint64
	for counterValue == 0 {
		if err := c.WaitUntilUnlocked(ctx, reference); err != nil {
			return 0, err
		}
		sequence := reference.Sequence
		err := c.withBlock(ctx, &sequence, func(block *sequenceBlock) error {
			if c.findBlockingFence(reference) != 0 {
				return nil
			}
			// The previous holder of the lock may have reserved the block for a newer definition.
			if exists, err := c.updateDefinition(ctx, reference, false); !exists {
				return cmp.Or(err, newChangedError())
			}
			if CompareVersions(&reference.Sequence, &sequence) != 0 {
				return nil
			}
			if block.next == block.end || block.next <= sequence.Origin {
				err := c.refill(ctx, block, reference)
				if err != nil || CompareVersions(&reference.Sequence, &sequence) != 0 || c.findBlockingFence(reference) != 0 {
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
		if counterValue == 0 {
			continue
		}
		if isAdmitted, err := c.recordUse(ctx, reference); err != nil {
			return 0, err
		} else if !isAdmitted {
			counterValue = 0
		}
	}
	value, exists := getValue(&reference.Sequence, counterValue)
	if !exists {
		return 0, ErrExhausted
	}
	return value, nil
}

// readCounter returns the next value of the counter of sequence, even if it was retired after the caller's snapshot.
func readCounter(ctx context.Context, client *kv.Client, sequence *catalog.Sequence) (uint64, error) {
	unused, err := client.ReserveCounter(ctx, sequence.GetCounterName(), 0)
	return unused % metapb.RetiredCounterValue, err
}

// CheckRetired fails unless meta still has the counter of sequence, which is no longer in use. A deleted one reads as unused.
func CheckRetired(ctx context.Context, client *kv.Client, sequence *catalog.Sequence) error {
	unused, err := client.ReserveCounter(ctx, sequence.GetCounterName(), 0)
	if err == nil && unused < metapb.RetiredCounterValue {
		return newChangedError()
	}
	return err
}

// GetLastValue returns the last value that a gateway has handed out or, if that is another gateway, reserved.
// If isCalled is false, it is the next value instead. With keepsDefinition it ignores changes after the statement's snapshot.
func (c *Cache) GetLastValue(ctx context.Context, reference *Reference, keepsDefinition bool) (value int64, isCalled bool, err error) {
	if !keepsDefinition {
		if err := c.refreshStaleCatalog(ctx, reference); err != nil {
			return 0, false, err
		}
		if _, err := c.updateDefinition(ctx, reference, false); err != nil {
			return 0, false, err
		}
	}
	sequence := reference.Sequence
	err = c.withBlock(ctx, &sequence, func(block *sequenceBlock) error {
		unused, err := readCounter(ctx, c.client, &sequence)
		if unused == block.end {
			unused = block.next
		}
		moveOrigin(&sequence, unused)
		return err
	})
	if err != nil {
		return 0, false, err
	}
	// Before this version, meta deletes a counter when it is dropped.
	exists, err := c.updateDefinition(ctx, reference, c.client.Node.GetClusterVersion() < version.Integrity)
	if err == nil && (!exists || reference.Sequence.CounterID != sequence.CounterID) {
		err = CheckRetired(ctx, c.client, &sequence)
	}
	return sequence.First, sequence.SkipsFirst, err
}

// DiscardReserved makes gateways discard the values of sequence that they have reserved, and keeps all later ones.
func DiscardReserved(ctx context.Context, client *kv.Client, sequence *catalog.Sequence) error {
	unused, err := readCounter(ctx, client, sequence)
	moveOrigin(sequence, unused)
	return err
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
