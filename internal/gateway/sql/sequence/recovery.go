package sequence

import (
	"context"

	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// An archive lacks the values that its cluster issued in the last seconds, so a recovery skips maxLostValueCount, which is 5 s at
// 20 million a second. A short sequence skips only 1/lostValueDivisor of its remaining values: a higher rate would exhaust it within 500 s.
const (
	maxLostValueCount = 100_000_000
	lostValueDivisor  = 100
)

// getLostValueCount returns how many values after First a recovery skips.
func getLostValueCount(sequence *catalog.Sequence) uint64 {
	low, high := sequence.GetBounds()
	switch first := min(max(sequence.First, low), high); {
	case sequence.Cycles:
	case sequence.Increment > 0:
		low = first
	default:
		high = first
	}
	return min(countSteps(sequence, low, high)/lostValueDivisor, maxLostValueCount)
}

// SkipLostValues advances a detached sequence past the values that were issued after the end of its archive.
func SkipLostValues(sequence *catalog.Sequence) { DetachAt(sequence, 1+getLostValueCount(sequence)) }

// ReserveLostValues is SkipLostValues for the sequences of schema, which keep their counters.
func ReserveLostValues(ctx context.Context, client *kv.Client, schema *catalog.Catalog) error {
	const concurrentCallCount = 32
	var calls errgroup.Group
	calls.SetLimit(concurrentCallCount)
	for _, entry := range schema.ListEntries() {
		for _, held := range catalog.ListHeldSequences(entry) {
			calls.Go(func() error { return raiseCounter(ctx, client, *held) })
		}
	}
	return calls.Wait()
}

// raiseCounter reserves no value, which meta refuses during a recovery.
func raiseCounter(ctx context.Context, client *kv.Client, sequence catalog.Sequence) error {
	name := sequence.GetCounterName()
	unused, err := ReadCounter(ctx, client, &sequence)
	if err != nil {
		return err
	}
	DetachAt(&sequence, unused)
	ctx, cancel := context.WithTimeout(ctx, client.UnavailableTimeout)
	defer cancel()
	_, err = client.Meta.ReserveCounter(ctx, name, 0, unused+getLostValueCount(&sequence))
	return err
}
