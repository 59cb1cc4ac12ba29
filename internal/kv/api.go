// Package kv is the gateway's client of the cluster: snapshots, routing, reads and transactions.
package kv

import (
	"context"

	"github.com/spf13/pflag"

	"ordex/internal/transport"
)

// Config holds the tunable settings of a Client. The zero value has the defaults.
type Config struct{}

// RegisterFlags registers the settings as flags.
func (c *Config) RegisterFlags(flags *pflag.FlagSet) {}

// Client is the process-wide connection to a cluster. It is safe for concurrent use.
type Client struct{}

// Open connects to the meta members in the node's configuration and waits for the first snapshot.
func Open(ctx context.Context, node *transport.Node, config Config) (*Client, error) {
	panic("unimplemented")
}

// Close stops the background work of the client.
func (c *Client) Close() { panic("unimplemented") }

// NewReader returns a reader for one session.
func (c *Client) NewReader() *Reader { panic("unimplemented") }

// Snapshot is one position in the commit order, with the catalog as of that position.
type Snapshot struct {
	Timestamp uint64
	Catalog   *Catalog
}

// Catalog is an immutable set of table descriptors.
type Catalog struct {
	// Version changes whenever any table does.
	Version uint64
	Tables  []Table
}

// Table is one version of a table. Descriptor is opaque to this package.
type Table struct {
	ID         uint32
	Name       string
	Version    uint64
	Descriptor []byte
}

// Reader reads at one snapshot at a time. It is reused by a session's queries, on one goroutine.
type Reader struct{}

// Begin takes a fresh snapshot (I1) and pins it.
func (r *Reader) Begin(ctx context.Context) error { panic("unimplemented") }

// End unpins the snapshot. Every batch was released and any transaction has finished. It is idempotent.
func (r *Reader) End() { panic("unimplemented") }

// Snapshot returns the snapshot of the last Begin.
func (r *Reader) Snapshot() *Snapshot { panic("unimplemented") }

// NewBatch returns an empty pooled batch.
func (r *Reader) NewBatch() *Batch { panic("unimplemented") }

// Wait blocks until some started batch has completed since the last Wait. It drives retries and hedges.
// If ctx ends, it returns context.Cause(ctx).
func (r *Reader) Wait(ctx context.Context) error { panic("unimplemented") }

// ReadOptions apply to every item of a batch.
type ReadOptions struct {
	Reverse bool
	// Program is a pushdown program, or empty. Start copies it.
	Program []byte
	// MaxBytes caps all replies together. The only item of a batch may use all of it.
	MaxBytes int
	// Bulk sends the batch on connections that do not delay page queries.
	Bulk bool
}

// Status says whether an item has more to read.
type Status uint8

const (
	// Complete means that nothing of the item is left.
	Complete Status = iota
	// Resume means that the result is partial or empty: a range boundary or a limit intervened.
	Resume
)

// Result is the outcome of one item. Its slices are valid until the batch is released.
type Result struct {
	Status Status
	// Found reports that a point's key exists, even if the program filtered it out.
	Found    bool
	Filtered bool
	// Data is a point's value, or a span's entries in scan order for readwire.NextEntry.
	Data []byte
	// ResumeKey is a span's new start, or its new exclusive end in reverse. Empty means no progress.
	ResumeKey []byte
	// NeededBytes is the size of an entry that did not fit, or 0.
	NeededBytes int
}

// Stats counts the work of a batch.
type Stats struct {
	KeysRead, Requests, StoresTouched, Hedges, Retries, CacheHits int
}

// Batch is a set of points and spans that are read in parallel.
type Batch struct{}

// AddPoint adds a copy of key.
func (b *Batch) AddPoint(key []byte) { panic("unimplemented") }

// AddSpan adds a copy of [start, end). rowLimit 0 means none.
func (b *Batch) AddSpan(start, end []byte, rowLimit int) { panic("unimplemented") }

// Start sends the requests. It never blocks.
func (b *Batch) Start(options ReadOptions) { panic("unimplemented") }

// Poll reports whether every item has a result, or the batch has failed.
func (b *Batch) Poll() (done bool, err error) { panic("unimplemented") }

// GetItem returns the bounds of item index. end is nil for a point.
func (b *Batch) GetItem(index int) (start, end []byte) { panic("unimplemented") }

// GetResult returns the result of item index once Poll has reported success.
func (b *Batch) GetResult(index int) Result { panic("unimplemented") }

// Stats returns the counters of the batch.
func (b *Batch) Stats() Stats { panic("unimplemented") }

// Release returns the batch to the pool. It is legal at any time; late replies are dropped.
func (b *Batch) Release() { panic("unimplemented") }

// Transaction buffers writes and commits them atomically under snapshot isolation. After any
// error, only Rollback is legal. A write conflict is a *sqlerror.Error with SQLSTATE 40001.
type Transaction struct{}

// KeyExistsError reports an Insert of a key that exists.
type KeyExistsError struct{ Key []byte }

func (e *KeyExistsError) Error() string { return "key already exists" }

// BeginTransaction starts a transaction at the reader's snapshot. The reader's later batches see
// its finished statements. If the reader's previous transaction failed with a conflict, the new one
// inherits its age.
func (r *Reader) BeginTransaction() *Transaction { panic("unimplemented") }

// Put buffers a copy of a write. Writes to one key apply in the order of the calls.
func (t *Transaction) Put(key, value []byte) { panic("unimplemented") }

// Insert is Put, but a later flush fails with *KeyExistsError if key exists.
func (t *Transaction) Insert(key, value []byte) { panic("unimplemented") }

// Delete buffers a deletion.
func (t *Transaction) Delete(key []byte) { panic("unimplemented") }

// Lock makes key conflict with other writers without changing it.
func (t *Transaction) Lock(key []byte) { panic("unimplemented") }

// UseTable makes the commit fail with 40001 unless the table still has this version.
func (t *Transaction) UseTable(id uint32, version uint64) { panic("unimplemented") }

// FlushIfFull starts preparing the buffer if it is large. It blocks only to bound memory.
func (t *Transaction) FlushIfFull(ctx context.Context) error { panic("unimplemented") }

// EndStatement prepares the buffer and makes the statement visible to the reader.
func (t *Transaction) EndStatement(ctx context.Context) error { panic("unimplemented") }

// Commit prepares the buffer and commits. SQLSTATE 40003 means that the outcome is unknown.
func (t *Transaction) Commit(ctx context.Context) error { panic("unimplemented") }

// Rollback aborts the transaction without blocking. It does nothing after a successful Commit.
func (t *Transaction) Rollback() { panic("unimplemented") }
