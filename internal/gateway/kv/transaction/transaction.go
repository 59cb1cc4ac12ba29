package transaction

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/metaclient"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/gateway/kv/read"
)

const (
	// flushThresholdBytes is the buffer size at which FlushIfFull starts a flush.
	flushThresholdBytes = 4 << 20
	// A buffer is of an efficient size with efficientBytesPerGroup for each group, or with maxEfficientBytes.
	efficientBytesPerGroup = 32 << 10
	maxEfficientBytes      = 32 << 20
	// maxUnlockedRestartCount bounds the restarts of a statement that meets another deletion in each attempt.
	maxUnlockedRestartCount = 2
)

var errTransactionFinished = errors.New("kv: the transaction has finished")

// Transaction buffers writes and commits them atomically. After any error, only Rollback and RollBackTo
// are legal, and after ErrRestartStatement also RestartStatement. It belongs to its reader's goroutine.
type Transaction struct {
	client   *Client
	reader   *read.Reader
	identity *storepb.Transaction
	// pin holds the snapshot of identity. Without it the transaction would count as abandoned.
	pin *metaclient.Snapshot
	// catalogVersion is that of the same snapshot.
	catalogVersion uint64

	// usesLockTables is false for a transaction that began at cluster version 3.
	usesLockTables, defersWrites bool
	acceptsEvents                bool
	// buffers has the unsent writes of the current statement. deferred has the writes and locks of finished statements that are
	// not prepared yet, in order. It is only appended to, so a copy is a savepoint.
	buffers  bufferSet
	deferred writeBuffer
	escrow   escrowUpdates
	// lockedSnapshot is the snapshot of the first statement whose writes were deferred, or 0.
	lockedSnapshot uint64
	// acquiredKeyCount counts toward maxAcquiredKeyCount.
	acquiredKeyCount  atomic.Int64
	areLockTablesFull atomic.Bool

	preconditions   []*metapb.Precondition
	catalogChange   *metapb.CatalogChange
	hasCommitRecord bool
	// footprint has the writes that were sent to the stores.
	footprint read.Footprint
	access    *read.AccessSet
	groups    groupSet
	waiter    lockWaiter
	// advisoryLocks may be set while a flush runs.
	advisoryLocks atomic.Pointer[AdvisoryLocks]

	statement Statement
	lockedRow lockedRow
	// checkedLocks has some keys that the attempt has locked with LockAvailable, and that have no version above its snapshot.
	checkedLocks writeBuffer
	// hasTriedClaim reports that LockAvailable has sent a request, in any statement.
	hasTriedClaim bool
	// restartCount is the number of earlier attempts of the statement.
	restartCount int
	// hasConflict reports that the statement has to restart. It first runs to its end and locks all its
	// keys, so that one restart is enough.
	hasConflict atomic.Bool
	// hasSkippedRows replaces hasConflict while reuse is enabled, so that the statement goes on writing.
	hasSkippedRows atomic.Bool
	reuse          rowReuse
	// sequence numbers the last flush, and belongs to the running task. visibleSequence is the last one of a finished statement.
	sequence, visibleSequence uint32
	// tasks are running in the background, oldest first.
	tasks []*task
	err   error
}

// Begin starts a transaction, and a statement with the zero options, at the reader's snapshot.
// The reader's later batches see the finished statements, also at later snapshots.
func (c *Client) Begin(r *read.Reader) *Transaction {
	if previous := r.GetTransaction(); previous != nil {
		previous.Rollback()
	}
	identity := &storepb.Transaction{Id: c.Mirror.NewTransactionID(), GatewayId: c.Mirror.GatewayID(), Snapshot: r.Snapshot().Timestamp}
	t := &Transaction{client: c, reader: r, identity: identity, pin: r.RetainSnapshot(), groups: groupSet{groups: map[uint32]groupWrites{}}}
	t.usesLockTables = c.Node.GetClusterVersion() >= version.Sale
	t.acceptsEvents = c.Node.GetClusterVersion() >= version.Correctness
	t.defersWrites, t.catalogVersion = t.usesLockTables, r.Snapshot().Catalog.Version
	t.buffers[flushWrites] = newWriteBuffer()
	r.SetTransaction(t)
	t.BeginStatement(Statement{})
	return t
}

// TrackAccess must precede the first write of a SERIALIZABLE transaction.
func (t *Transaction) TrackAccess(access *read.AccessSet) { t.access = access }

// GetID returns the transaction ID.
func (t *Transaction) GetID() uint64 { return t.identity.Id }

// Put buffers a copy of a write. Writes to one key apply in the order of the calls.
func (t *Transaction) Put(key, value []byte) {
	if t.mustRetryReservation() {
		_ = t.Fail(ErrRestartStatement)
	} else if !t.useReservation(key) {
		t.addWrite(storepb.Put, key, value)
	}
}

// WriteUnlocked buffers a write of a key that only the holder of another key of the statement may write, such as
// an entry of a non-unique index. It takes no lock before the commit.
func (t *Transaction) WriteUnlocked(kind storepb.WriteKind, key, value []byte) {
	buffer := &t.buffers[flushWrites]
	if t.err == nil && !t.hasConflict.Load() && t.Fail(buffer.add(kind, key, value)) == nil {
		buffer.writes[len(buffer.writes)-1].rank = unlockedRank
	}
}

// WriteOldRow buffers a write for which storepb.Write.IsOldRow holds, unless the transaction began at cluster version 3.
func (t *Transaction) WriteOldRow(key, value []byte) {
	if t.usesLockTables {
		t.WriteUnlocked(storepb.Delete, key, value)
	}
}

// AcceptsEvents reports whether the old rows of the transaction may hold the events of logical replication, which release 0.4 would misread.
func (t *Transaction) AcceptsEvents() bool { return t.acceptsEvents }

// Insert is Put, but a later flush fails with *KeyExistsError if key exists.
func (t *Transaction) Insert(key, value []byte) {
	t.access.AddLockedRead(key)
	t.addWrite(storepb.Insert, key, value)
}

// Delete buffers the deletion of a key that existed when the statement began.
func (t *Transaction) Delete(key []byte) { t.addWrite(storepb.Delete, key, nil) }

// Lock buffers a lock of key.
func (t *Transaction) Lock(key []byte, mode storepb.LockMode) {
	t.addWrite(mode.GetLockKind(), key, nil)
}

// LockWithoutWaiting is Lock, but a later flush fails with *LockUnavailableError if another transaction holds key.
func (t *Transaction) LockWithoutWaiting(key []byte, mode storepb.LockMode) {
	_ = t.Fail(t.buffers[flushNoWaitLocks].add(mode.GetLockKind(), key, nil))
}

// CheckNotDeleted makes a later flush wait for a transaction that is deleting key, and count a deletion since the
// snapshot as a conflict. It takes no lock until the statement has restarted maxUnlockedRestartCount times.
func (t *Transaction) CheckNotDeleted(key []byte) {
	if t.restartCount >= maxUnlockedRestartCount {
		t.Lock(key, storepb.LockMode_LOCK_MODE_KEY_SHARE)
	} else {
		_ = t.Fail(t.buffers[flushDeletionChecks].add(storepb.LockKeyShare, key, nil))
	}
}

func (t *Transaction) addWrite(kind storepb.WriteKind, key, value []byte) {
	if t.hasConflict.Load() {
		if kind == storepb.Insert {
			return
		}
		kind, value = kind.GetLockMode().GetLockKind(), nil
	}
	if t.err == nil {
		_ = t.Fail(t.buffers[flushWrites].add(kind, key, value))
	}
}

// SetCatalogChange makes change part of the commit. A taken name fails it with SQLSTATE 42P07.
func (t *Transaction) SetCatalogChange(change *metapb.CatalogChange) {
	t.catalogChange = change
	t.access.AddCatalogChange(change)
}

// GetSizeBytes returns the memory that the buffered and unacknowledged writes take.
func (t *Transaction) GetSizeBytes() int {
	sizeBytes := t.buffers.getSizeBytes() + t.deferred.getSizeBytes() + t.escrow.sizeBytes + t.reuse.getSizeBytes()
	for _, running := range t.tasks {
		sizeBytes += running.sizeBytes
	}
	return sizeBytes
}

// Fail records the first error of the transaction, and returns err.
func (t *Transaction) Fail(err error) error {
	if err != nil && t.err == nil {
		t.err = err
		if sqlerror.HasCode(err, pgerrcode.SerializationFailure) {
			conflicts.Inc()
		}
	}
	return err
}

// GetError returns the error that Fail has recorded, or nil.
func (t *Transaction) GetError() error { return t.err }

// FlushIfFull starts preparing the buffer if it is large. It blocks only to bound memory.
func (t *Transaction) FlushIfFull(ctx context.Context) error {
	if t.buffers.getSizeBytes() >= flushThresholdBytes && t.beginFlushes(ctx) == nil && t.waitForTasks(ctx, maxFlushCount-1) == nil {
		t.startFlush()
	}
	return t.err
}

// WaitForFlushes returns once no flush is running, so that GetSizeBytes counts only the buffered writes.
func (t *Transaction) WaitForFlushes(ctx context.Context) error { return t.waitForTasks(ctx, 0) }

// NeedsLargerBuffer reports that the buffer is full, but that the cluster has so many groups that a flush of
// scattered keys would send each only a few. A caller with memory to spare then postpones FlushIfFull.
func (t *Transaction) NeedsLargerBuffer() bool {
	sizeBytes := t.buffers.getSizeBytes()
	return t.err == nil && sizeBytes >= flushThresholdBytes &&
		sizeBytes < min(len(t.client.Mirror.GetLatestView().Topology.Groups)*efficientBytesPerGroup, maxEfficientBytes)
}
