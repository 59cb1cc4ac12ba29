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
	// A gateway reserves counter values in blocks, which at most double and are sized to last blockDuration. A slow writer
	// therefore gets consecutive values across gateways. Each reservation stops all writers, so blocks from largeBlockSize last longer.
	blockDuration, largeBlockDuration = 200 * time.Millisecond, time.Second
	largeBlockSize                    = 64
	maxBlockSize                      = 1 << 16
	minBlockCount                     = 1 << 12
)

// Cache holds the reserved values of every sequence that the gateway has used.
type Cache struct {
	client        *kv.Client
	decodeCatalog func(*feed.Catalog) (*catalog.Catalog, error)
	// blocks maps a counter ID to its *sequenceBlock.
	blocks sync.Map
	// refreshTime is when a successful refreshCatalog began.
	refreshTime atomic.Pointer[time.Time]
}

// NewCache returns a cache that reserves values through client.
func NewCache(client *kv.Client, decodeCatalog func(*feed.Catalog) (*catalog.Catalog, error)) *Cache {
	return &Cache{client: client, decodeCatalog: decodeCatalog}
}

type sequenceBlock struct {
	// lock is a mutex for which a canceled statement can stop waiting.
	lock        chan struct{}
	size        uint64
	reserveTime time.Time
	// values is replaced under lock, and is used without it. The lock wakes its waiters one at a time, some 30,000 a second.
	values atomic.Pointer[reservedValues]
}

// reservedValues has the unused counter values in [next, end).
type reservedValues struct {
	next atomic.Uint64
	end  uint64
}

// takeValue returns the next value, or 0 if there is none or it is not above origin.
func (v *reservedValues) takeValue(origin uint64) uint64 {
	for next := v.next.Load(); origin < next && next < v.end; next = v.next.Load() {
		if v.next.CompareAndSwap(next, next+1) {
			return next
		}
	}
	return 0
}

func (c *Cache) getBlock(sequence *catalog.Sequence) *sequenceBlock {
	entry, found := c.blocks.Load(sequence.CounterID)
	if !found {
		added := &sequenceBlock{lock: make(chan struct{}, 1)}
		added.values.Store(&reservedValues{})
		entry, _ = c.blocks.LoadOrStore(sequence.CounterID, added)
	}
	return entry.(*sequenceBlock)
}

// withBlock calls use with the locked block of sequence.
func (c *Cache) withBlock(ctx context.Context, sequence *catalog.Sequence, use func(*sequenceBlock) error) error {
	block := c.getBlock(sequence)
	select {
	case block.lock <- struct{}{}:
		defer func() { <-block.lock }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	return use(block)
}

// getNextBlockSize returns the size of the block that follows one of previousSize values, which has lasted for elapsed.
func getNextBlockSize(previousSize uint64, elapsed time.Duration) uint64 {
	duration := blockDuration
	if previousSize >= largeBlockSize {
		duration = largeBlockDuration
	}
	return min(max(previousSize*uint64(duration)/uint64(max(elapsed, duration/2)), 1), maxBlockSize)
}

// refill reserves values, which stay empty if the counter is retired. It may update the definition in reference, and otherwise takes the first value.
func (c *Cache) refill(ctx context.Context, block *sequenceBlock, reference *Reference) (counterValue uint64, err error) {
	sequence := reference.Sequence
	// A discarded block must not use up a short sequence.
	low, high := sequence.GetBounds()
	size := min(getNextBlockSize(block.size, time.Since(block.reserveTime)), 1+countSteps(&sequence, low, high)/minBlockCount)
	first, err := c.client.ReserveCounter(ctx, sequence.GetCounterName(), size)
	if err != nil {
		return 0, err
	}
	// A change may have been committed meanwhile. The caller could then pass its new values, or have recreated a deleted counter.
	isRetired := first >= metapb.RetiredCounterValue
	if isRetired || size > 1 || first == 1 {
		exists, err := c.updateDefinition(ctx, reference, true)
		if err != nil {
			return 0, err
		}
		if !exists || isRetired && reference.Sequence.CounterID == sequence.CounterID {
			return 0, newChangedError()
		}
	}
	if isRetired {
		return 0, nil
	}
	values := &reservedValues{end: first + size}
	values.next.Store(first)
	if CompareVersions(&reference.Sequence, &sequence) == 0 {
		counterValue = values.takeValue(0)
	}
	block.values.Store(values)
	block.size, block.reserveTime = size, time.Now()
	return counterValue, nil
}

// takeReservedValue returns a counter value of sequence, or 0 if the gateway has none or reference has a newer definition.
func (c *Cache) takeReservedValue(ctx context.Context, sequence *catalog.Sequence, reference *Reference) (uint64, error) {
	values := c.getBlock(sequence).values.Load()
	// They may have been reserved for a newer definition.
	if exists, err := c.updateDefinition(ctx, reference, false); !exists {
		return 0, cmp.Or(err, newChangedError())
	}
	if CompareVersions(&reference.Sequence, sequence) != 0 {
		return 0, nil
	}
	return values.takeValue(sequence.Origin), nil
}

// ErrExhausted says that the next value would pass MINVALUE or MAXVALUE.
var ErrExhausted = errors.New("the sequence has no next value")

// GetNextValue hands out a value.
func (c *Cache) GetNextValue(ctx context.Context, reference *Reference) (int64, error) {
	if err := c.refreshStaleCatalog(ctx, reference); err != nil {
		return 0, err
	}
	if reference.ID != 0 {
		if err := reference.User.LockSequence(ctx, reference.ID); err != nil {
			return 0, err
		}
	}
	var counterValue uint64
	for counterValue == 0 {
		sequence := reference.Sequence
		var err error
		needsRefill := func() bool {
			counterValue, err = c.takeReservedValue(ctx, &sequence, reference)
			return err == nil && counterValue == 0 && CompareVersions(&reference.Sequence, &sequence) == 0
		}
		if needsRefill() {
			err = c.withBlock(ctx, &sequence, func(block *sequenceBlock) error {
				if needsRefill() {
					counterValue, err = c.refill(ctx, block, reference)
				}
				return err
			})
		}
		if err != nil {
			return 0, err
		}
	}
	value, exists := getValue(&reference.Sequence, counterValue)
	if !exists {
		return 0, ErrExhausted
	}
	return value, nil
}

// CheckWritable refuses a sequence that is read-only in the gateway's newest catalog.
func (c *Cache) CheckWritable(id uint32) error {
	schema, err := c.decodeCatalog(c.client.Mirror.GetLatestView().Catalog)
	if err != nil || schema.GetObject(id) == nil {
		return err
	}
	return schema.CheckSequenceWritable(schema.GetObject(id))
}

// ReadCounter returns the next value of the counter of sequence, even if it was retired after the caller's snapshot.
func ReadCounter(ctx context.Context, client *kv.Client, sequence *catalog.Sequence) (uint64, error) {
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
		unused, err := ReadCounter(ctx, c.client, &sequence)
		if values := block.values.Load(); unused == values.end {
			unused = values.next.Load()
		}
		moveOrigin(&sequence, unused)
		return err
	})
	if err != nil {
		return 0, false, err
	}
	exists, err := c.updateDefinition(ctx, reference, false)
	// A standby neither retires nor deletes a counter. After its promotion, only meta of an earlier release deletes one that a snapshot has.
	isKept := reference.HasBegunOnStandby && (c.client.Node.GetClusterVersion() >= version.Correctness || c.client.IsStandby())
	if err == nil && !isKept && (!exists || reference.Sequence.CounterID != sequence.CounterID) {
		err = CheckRetired(ctx, c.client, &sequence)
	}
	return sequence.First, sequence.SkipsFirst, err
}

// DiscardReserved makes gateways discard the values of sequence that they have reserved, and keeps all later ones.
func DiscardReserved(ctx context.Context, client *kv.Client, sequence *catalog.Sequence) error {
	unused, err := ReadCounter(ctx, client, sequence)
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
	unused, err := ReadCounter(ctx, client, sequence)
	DetachAt(sequence, unused)
	return unused, err
}

// DetachAt is Detach for a counter whose next value is unused.
func DetachAt(sequence *catalog.Sequence, unused uint64) {
	moveOrigin(sequence, unused)
	sequence.Origin = 0
}
