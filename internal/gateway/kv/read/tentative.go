package read

import (
	"context"
	"errors"
	"slices"

	"ordex.invalid/ordex.git/internal/data/encoding"
)

// maxTentativeItemCount bounds the reads that a restart would waste, and the list that records them.
const maxTentativeItemCount = 512

const (
	// A query that the cache answered whole adds 1 to its reader's cacheScore, and any other subtracts cacheMissPenalty.
	cacheMissPenalty = 3
	maxCacheScore    = 32
	// From highCacheScore on, there is rarely a round trip to overlap with the snapshot call. A query that waited
	// for that halfway would lose its state from the CPU's caches (journal/measurements/cached-cost.md).
	highCacheScore = maxCacheScore / 2
)

// ErrTentativeReadsInvalid means that the catalog or something that was read changed between the
// tentative timestamp and the snapshot. Confirm returns it, and so may a batch before that.
var ErrTentativeReadsInvalid = errors.New("a commit overtook the reads at the tentative timestamp")

// tentativeState lets a query read while its snapshot call is in flight, which saves a round trip.
//
// The query reads at the gateway's latest timestamp. The snapshot's reply lists every commit since
// then, with the key prefixes that it wrote. If none of those was read and the catalog is the same,
// the reads have exactly the results that they would have had at the snapshot (P1, I2).
type tentativeState struct {
	isTentative bool
	// isInvalidated holds from a failed check until Confirm reports it.
	isInvalidated     bool
	hasTentativeError bool
	tentativeReads    Footprint
}

// BeginTentative is Begin for a read-only query, but usually does not wait: Snapshot is an older one
// until Confirm has returned. Nothing that the query derives, errors included, may have an effect
// or reach a client before that.
func (r *Reader) BeginTentative(ctx context.Context) error {
	// A session is likely to read what it has just written.
	if r.client.Mirror.GetLatestView().Timestamp < r.lastCommitTimestamp || r.cacheScore >= highCacheScore {
		return r.Begin(ctx)
	}
	return r.beginAtLatestView(ctx)
}

// BeginTentativeWrite is BeginTentative for a statement that probably writes, and so calls a store whatever it reads.
func (r *Reader) BeginTentativeWrite(ctx context.Context) error {
	r.ExpectWrite()
	return r.beginAtLatestView(ctx)
}

func (r *Reader) beginAtLatestView(ctx context.Context) error {
	if r.client.config.DisableTentativeReads {
		return r.Begin(ctx)
	}
	r.requestSnapshot()
	// A transaction may begin at this view, and would count as abandoned if a heartbeat had passed it meanwhile.
	r.pin.PinEarlierViews()
	r.setSnapshot(r.client.Mirror.GetLatestView())
	r.isTentative, r.isInvalidated, r.hasTentativeError = true, false, false
	r.tentativeReads.reset()
	return nil
}

// recordCacheOutcome ends the cache statistics of a query.
func (r *Reader) recordCacheOutcome() {
	switch {
	case r.cacheMissCount > 0:
		r.cacheScore = max(r.cacheScore-cacheMissPenalty, 0)
		cacheMisses.Add(float64(r.cacheMissCount))
	case r.cacheHitCount > 0:
		r.cacheScore = min(r.cacheScore+1, maxCacheScore)
	default:
		return
	}
	cacheHits.Add(float64(r.cacheHitCount))
	r.cacheHitCount, r.cacheMissCount = 0, 0
}

// Confirm waits for the snapshot of BeginTentative. After ErrTentativeReadsInvalid the reader has that
// snapshot, and the caller plans and runs the query again from the start, without another Begin.
// Without a tentative snapshot it does nothing.
func (r *Reader) Confirm(ctx context.Context) error {
	if err := r.resolveTentativeSnapshot(ctx); err != nil || !r.isInvalidated {
		return err
	}
	r.isInvalidated = false
	tentativeRestarts.Inc()
	return ErrTentativeReadsInvalid
}

// IsTentative reports whether the snapshot of BeginTentative has yet to confirm the reads.
func (r *Reader) IsTentative() bool { return r.isTentative || r.isInvalidated }

// WaitForSnapshot is Confirm, but Confirm must still follow and gives the same result.
func (r *Reader) WaitForSnapshot(ctx context.Context) error {
	if err := r.resolveTentativeSnapshot(ctx); err != nil || !r.isInvalidated {
		return err
	}
	return ErrTentativeReadsInvalid
}

// resolveTentativeSnapshot waits for the snapshot, checks the reads so far, and starts or fails the
// batches that were deferred.
func (r *Reader) resolveTentativeSnapshot(ctx context.Context) error {
	if !r.isTentative {
		return nil
	}
	view, err := r.waitForSnapshot(ctx)
	if err != nil {
		return err
	}
	r.isInvalidated = view.Timestamp != r.snapshot.Timestamp &&
		(view.Catalog.Version != r.snapshot.Catalog.Version || r.hasTentativeError || view.GCWatermark > r.snapshot.Timestamp ||
			!r.tentativeReads.isUnchanged(r.client.cache, r.snapshot.Timestamp))
	r.isTentative = false
	r.setSnapshot(view)
	for i := len(r.activeBatches) - 1; i >= 0; i-- {
		if b := r.activeBatches[i]; r.isInvalidated {
			b.finish(ErrTentativeReadsInvalid)
		} else if b.state == batchDeferred {
			b.startReading()
		} else {
			b.timestamp = view.Timestamp
		}
	}
	return nil
}

// admitBatch reports whether a new, deferred batch should start reading now.
func (r *Reader) admitBatch(b *Batch) bool {
	if r.isInvalidated {
		b.finish(ErrTentativeReadsInvalid)
		return false
	}
	if !r.isTentative {
		return true
	}
	select {
	case <-r.pin.Done():
		// An error leaves the batch deferred, and Wait reports it.
		_ = r.resolveTentativeSnapshot(r.client.Context())
		return false
	default:
	}
	isCheckable := !b.options.Bulk && len(r.tentativeReads.prefixHashes)+len(b.items) <= maxTentativeItemCount &&
		!slices.ContainsFunc(b.items, func(it item) bool { return it.prefixHash == 0 })
	for index := 0; isCheckable && index < len(b.items); index++ {
		it := &b.items[index]
		r.tentativeReads.addRead(encoding.GetIndexID(b.keys[it.startOffset:]), it.prefixHash)
	}
	return isCheckable
}
