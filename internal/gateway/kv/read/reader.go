package read

import (
	"context"
	"errors"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/metaclient"
	"ordex.invalid/ordex.git/internal/base/monotonic"
)

// minWideRequestCount stores are unlikely to share one flush of a loaded gateway.
const minWideRequestCount = 16

var errNothingToWaitFor = errors.New("kv: Wait was called with no batch in progress")

// Catalog is an immutable set of table descriptors.
type Catalog = metaclient.Catalog

// Snapshot is one position in the commit order, with the catalog as of that position.
type Snapshot struct {
	Timestamp   uint64
	GCWatermark uint64
	Catalog     *Catalog
	// PresentCatalog is nil unless the snapshot is from BeginPast or BeginAt.
	PresentCatalog *Catalog
}

// Reader reads at one snapshot at a time. It is reused by a session's queries, on one goroutine.
type Reader struct {
	client   *Client
	pin      *metaclient.Snapshot
	snapshot Snapshot

	// wake is signaled when an active batch needs attention.
	wake          chan struct{}
	activeBatches []*Batch
	// hasCompletion reports that a batch has completed since the last Wait.
	hasCompletion    bool
	examinedKeyCount int
	// hasHitWorkLimit reports that a store has ended a request at this snapshot for its CPU time.
	hasHitWorkLimit bool

	// lastPageRound belongs to the pacer.
	lastPageRound uint64
	// The session counts as a writer for its next writerSnapshotCount snapshots.
	writerSnapshotCount int
	expectsWrite        bool
	// cacheHitCount and cacheMissCount are published once per query.
	cacheHitCount, cacheMissCount int
	cacheScore                    int

	tentativeState
	// past is the state of the last BeginPast, or nil.
	past *pastState

	transaction         Transaction
	lastCommitTimestamp uint64
	// access is nil unless the transaction is SERIALIZABLE.
	access               *AccessSet
	isCheckingConstraint bool
}

// NewReader returns a reader for one session.
func (c *Client) NewReader() *Reader { return &Reader{client: c, wake: make(chan struct{}, 1)} }

// Begin takes a fresh snapshot (I1) and pins it.
func (r *Reader) Begin(ctx context.Context) error {
	r.requestSnapshot()
	view, err := r.waitForSnapshot(ctx)
	if err != nil {
		r.ReleaseSnapshot()
		return err
	}
	r.setSnapshot(view)
	return nil
}

// requestSnapshot joins the snapshot call that the page dispatcher sends next.
func (r *Reader) requestSnapshot() {
	r.ReleaseSnapshot()
	r.pin = r.client.Mirror.DeferSnapshot()
	if r.transaction == nil && !r.expectsWrite {
		r.recordRead()
	}
	r.expectsWrite = false
}

func (r *Reader) waitForSnapshot(ctx context.Context) (*metaclient.View, error) {
	r.StartSnapshotCall()
	select {
	case <-r.pin.Done():
	default:
		if !r.isUrgent() {
			r.client.dispatcher.BeginWait()
			defer r.client.dispatcher.EndWait()
		}
	}
	return r.pin.Wait(ctx)
}

func (r *Reader) setSnapshot(view *metaclient.View) {
	r.snapshot = Snapshot{Timestamp: view.Timestamp, GCWatermark: view.GCWatermark, Catalog: view.Catalog}
}

// End rolls back an unfinished transaction and unpins the snapshot. Every batch was released.
// It is idempotent.
func (r *Reader) End() {
	if r.transaction != nil {
		r.transaction.Rollback()
	}
	r.ReleaseSnapshot()
}

// ReleaseSnapshot is End, but the transaction goes on at the next snapshot.
func (r *Reader) ReleaseSnapshot() {
	if r.pin != nil {
		r.pin.Release()
		r.pin = nil
	}
	r.hasCompletion = false
	r.isTentative, r.isInvalidated = false, false
	r.examinedKeyCount, r.hasHitWorkLimit = 0, false
	r.recordCacheOutcome()
}

// Snapshot returns the snapshot of the last Begin. The next Begin overwrites it.
func (r *Reader) Snapshot() *Snapshot { return &r.snapshot }

// Wait blocks until some started batch has completed since the last Wait. It drives retries and
// hedges. If ctx ends, it returns context.Cause(ctx).
func (r *Reader) Wait(ctx context.Context) error {
	for {
		// A batch that completes removes itself, which moves only the batches after it.
		for i := len(r.activeBatches) - 1; i >= 0; i-- {
			r.activeBatches[i].advance()
		}
		if r.hasCompletion {
			r.hasCompletion = false
			return nil
		}
		if len(r.activeBatches) == 0 {
			return errNothingToWaitFor
		}
		if err := r.waitForEvent(ctx); err != nil {
			return err
		}
	}
}

// waitForEvent blocks until an active batch can advance.
func (r *Reader) waitForEvent(ctx context.Context) error {
	var retryTime monotonic.Instant
	isPaced := false
	var snapshotDone <-chan struct{}
	for _, b := range r.activeBatches {
		if b.state == batchDeferred {
			return r.resolveTentativeSnapshot(ctx)
		}
		if b.state == batchAwaitingFlush || b.state == batchAwaitingLock {
			b.waitForTransaction(ctx)
			return nil
		}
		if b.retryTime != 0 && (retryTime == 0 || b.retryTime < retryTime) {
			retryTime = b.retryTime
		}
		// A wide batch takes longer than the snapshot call, and a query that must restart should not wait for it.
		if r.isTentative && len(b.requests) >= minWideRequestCount {
			snapshotDone = r.pin.Done()
		}
		isPaced = isPaced || !b.options.Bulk && b.retryTime == 0
	}
	var retryTimeout <-chan time.Time
	if retryTime != 0 {
		retryTimeout = time.After(retryTime - monotonic.Now())
	}
	if isPaced && !r.isUrgent() {
		r.client.dispatcher.BeginWait()
		defer r.client.dispatcher.EndWait()
	}
	select {
	case <-r.wake:
	case <-retryTimeout:
	case <-snapshotDone:
		return r.resolveTentativeSnapshot(ctx)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	return nil
}

func (r *Reader) deactivate(b *Batch) {
	index := slices.Index(r.activeBatches, b)
	r.activeBatches = slices.Delete(r.activeBatches, index, index+1)
}
