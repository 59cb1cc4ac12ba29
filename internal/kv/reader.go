package kv

import (
	"context"
	"errors"
	"slices"
	"time"

	"ordex/internal/meta/metaclient"
)

var errNothingToWaitFor = errors.New("kv: Wait was called with no batch in progress")

// Catalog is an immutable set of table descriptors.
type Catalog = metaclient.Catalog

// Snapshot is one position in the commit order, with the catalog as of that position.
type Snapshot struct {
	Timestamp   uint64
	GCWatermark uint64
	Catalog     *Catalog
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
	hasCompletion bool

	transaction *Transaction
	// retryAge is the age of the last transaction if a conflict ended it, or 0.
	retryAge uint64
}

// NewReader returns a reader for one session.
func (c *Client) NewReader() *Reader { return &Reader{client: c, wake: make(chan struct{}, 1)} }

// Begin takes a fresh snapshot (I1) and pins it.
func (r *Reader) Begin(ctx context.Context) error {
	r.End()
	r.pin = r.client.mirror.RequestSnapshot()
	view, err := r.pin.Wait(ctx)
	if err != nil {
		r.End()
		return err
	}
	r.snapshot = Snapshot{Timestamp: view.Timestamp, GCWatermark: view.GCWatermark, Catalog: view.Catalog}
	return nil
}

// End rolls back an unfinished transaction and unpins the snapshot. Every batch was released.
// It is idempotent.
func (r *Reader) End() {
	if r.transaction != nil {
		r.transaction.Rollback()
	}
	if r.pin != nil {
		r.pin.Release()
		r.pin = nil
	}
	r.hasCompletion = false
}

// Snapshot returns the snapshot of the last Begin. The next Begin overwrites it.
func (r *Reader) Snapshot() *Snapshot { return &r.snapshot }

// Wait blocks until some started batch has completed since the last Wait. It drives retries and
// hedges. If ctx ends, it returns context.Cause(ctx).
func (r *Reader) Wait(ctx context.Context) error {
	for {
		var retryTime instant
		// A batch that completes removes itself, which moves only the batches after it.
		for i := len(r.activeBatches) - 1; i >= 0; i-- {
			b := r.activeBatches[i]
			if b.advance(); b.retryTime != 0 && (retryTime == 0 || b.retryTime < retryTime) {
				retryTime = b.retryTime
			}
		}
		if r.hasCompletion {
			r.hasCompletion = false
			return nil
		}
		if len(r.activeBatches) == 0 {
			return errNothingToWaitFor
		}
		var retryTimeout <-chan time.Time
		if retryTime != 0 {
			retryTimeout = time.After(retryTime - readClock())
		}
		select {
		case <-r.wake:
		case <-retryTimeout:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (r *Reader) deactivate(b *Batch) {
	index := slices.Index(r.activeBatches, b)
	r.activeBatches = slices.Delete(r.activeBatches, index, index+1)
}
