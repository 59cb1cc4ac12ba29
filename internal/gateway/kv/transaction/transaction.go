package transaction

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/metaclient"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/kv/read"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

const (
	// flushThresholdBytes is the buffer size at which FlushIfFull starts a flush.
	flushThresholdBytes = 4 << 20
	// A buffer is of an efficient size with efficientBytesPerGroup for each group, or with maxEfficientBytes.
	efficientBytesPerGroup = 32 << 10
	maxEfficientBytes      = 32 << 20
)

var errTransactionFinished = errors.New("kv: the transaction has finished")

// Transaction buffers writes and commits them atomically under snapshot isolation. After any
// error, only Rollback and RollBackTo are legal. A write conflict is a *sqlerror.Error with SQLSTATE 40001.
// It belongs to its reader's goroutine.
type Transaction struct {
	client     *Client
	reader     *read.Reader
	identity   *storepb.Transaction
	isBackfill bool
	// conflictCount is the number of earlier attempts that conflicts have ended.
	conflictCount int

	buffer        writeBuffer
	tables        []*metapb.TableVersion
	catalogChange *metapb.CatalogChange
	footprint     footprint
	history       history
	// sequence numbers the last flush, and visibleSequence the last one of a finished statement.
	sequence, visibleSequence uint32
	// flushes are running in the background, oldest first.
	flushes []*flush
	err     error

	// mutex guards positions, which has an entry for every group that was sent a write. The entry
	// is nil until the group has acknowledged one.
	mutex     sync.Mutex
	positions map[uint32]*metapb.Position
}

// Begin starts a transaction at the reader's snapshot. The reader's later batches see
// its finished statements. If the reader's previous transaction failed with a conflict, the new one
// inherits its age, so that it eventually wins. The snapshot must not be tentative.
func (c *Client) Begin(r *read.Reader) *Transaction {
	if previous := r.GetTransaction(); previous != nil {
		previous.Rollback()
	}
	mirror := c.Mirror
	identity := &storepb.Transaction{
		Id: mirror.NewTransactionID(), GatewayId: mirror.GatewayID(), Snapshot: r.Snapshot().Timestamp, Age: r.RetryAge,
	}
	if identity.Age == 0 {
		identity.Age = identity.Snapshot
	}
	t := &Transaction{
		client: c, reader: r, identity: identity, conflictCount: r.ConflictCount, positions: map[uint32]*metapb.Position{},
	}
	r.RetryAge, r.ConflictCount = 0, 0
	r.SetTransaction(t)
	return t
}

// BeginBackfill starts a transaction whose Put and Insert write versions at the reader's snapshot,
// beneath newer ones, into an index that nobody reads yet. Its Commit raises the required positions.
// Rollback does not undo it.
func (c *Client) BeginBackfill(r *read.Reader) *Transaction {
	t := c.Begin(r)
	t.isBackfill = true
	return t
}

// Put buffers a copy of a write. Writes to one key apply in the order of the calls.
func (t *Transaction) Put(key, value []byte) { t.addWrite(storepb.Put, key, value) }

// PutNew is a cheaper Put for a key that is expected to be absent.
func (t *Transaction) PutNew(key, value []byte) { t.addWrite(storepb.PutNew, key, value) }

// Insert is Put, but a later flush fails with *KeyExistsError if key exists.
func (t *Transaction) Insert(key, value []byte) { t.addWrite(storepb.Insert, key, value) }

// Delete buffers the deletion of a key that existed when the statement began.
func (t *Transaction) Delete(key []byte) { t.addWrite(storepb.Delete, key, nil) }

// Lock makes key conflict with other writers without changing it.
func (t *Transaction) Lock(key []byte) { t.addWrite(storepb.Lock, key, nil) }

func (t *Transaction) addWrite(kind storepb.WriteKind, key, value []byte) {
	t.history.add(kind, key, value)
	t.bufferWrite(kind, key, value)
}

func (t *Transaction) bufferWrite(kind storepb.WriteKind, key, value []byte) {
	if t.err == nil && t.Fail(t.buffer.add(kind, key, value)) == nil && kind != storepb.Lock {
		t.footprint.add(key)
	}
}

// UseTable makes the commit fail with 40001 unless writers of this version of the table may commit.
func (t *Transaction) UseTable(id uint32, version uint64) {
	if !slices.ContainsFunc(t.tables, func(used *metapb.TableVersion) bool { return used.TableId == id && used.Version == version }) {
		t.tables = append(t.tables, &metapb.TableVersion{TableId: id, Version: version})
	}
}

// SetCatalogChange makes change part of the commit. A taken name fails it with SQLSTATE 42P07.
func (t *Transaction) SetCatalogChange(change *metapb.CatalogChange) { t.catalogChange = change }

// GetSizeBytes returns the memory that the history and the buffered and unacknowledged writes take.
func (t *Transaction) GetSizeBytes() int {
	sizeBytes := t.buffer.getSizeBytes() + cap(t.history.packed)
	for _, running := range t.flushes {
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
			t.reader.RetryAge, t.reader.ConflictCount = t.identity.Age, t.conflictCount+1
		}
	}
	return err
}

// FlushIfFull starts preparing the buffer if it is large. It blocks only to bound memory.
func (t *Transaction) FlushIfFull(ctx context.Context) error {
	if t.err == nil && t.buffer.getSizeBytes() >= flushThresholdBytes && t.waitForFlushes(ctx, maxFlushCount-1) == nil {
		t.startFlush()
	}
	return t.err
}

// NeedsLargerBuffer reports that the buffer is full, but that the cluster has so many groups that a flush of
// scattered keys would send each only a few. A caller with memory to spare then postpones FlushIfFull.
func (t *Transaction) NeedsLargerBuffer() bool {
	sizeBytes := t.buffer.getSizeBytes()
	return t.err == nil && sizeBytes >= flushThresholdBytes &&
		sizeBytes < min(len(t.client.Mirror.GetLatestView().Topology.Groups)*efficientBytesPerGroup, maxEfficientBytes)
}

// EndStatement prepares the buffer and makes the statement visible to the reader.
func (t *Transaction) EndStatement(ctx context.Context) error {
	if t.err == nil && len(t.buffer.writes) > 0 {
		if len(t.flushes) > 0 {
			t.startFlush()
		} else {
			_ = t.Fail(t.newFlush().run(ctx, nil))
		}
	}
	if t.waitForFlushes(ctx, 0) == nil {
		t.visibleSequence = t.sequence
	}
	return t.err
}

// Commit prepares the buffer and commits. SQLSTATE 40003 means that the outcome is unknown.
func (t *Transaction) Commit(ctx context.Context) error {
	if err := t.EndStatement(ctx); err != nil {
		return err
	}
	if t.sequence == 0 && t.catalogChange == nil {
		t.detach()
		return nil
	}
	if ctx.Err() != nil {
		return t.Fail(context.Cause(ctx))
	}
	commit := &metapb.Commit{Transaction: getReference(t.identity), Tables: t.tables, CatalogChange: t.catalogChange}
	commit.WrittenIndexIds, commit.WrittenPrefixHashes = t.footprint.summarize()
	for _, position := range t.positions {
		// A group that only refused a stale route holds no write.
		if position != nil {
			commit.Positions = append(commit.Positions, position)
		}
	}
	// Once the record is sent, cancellation could only turn a known outcome into an unknown one.
	commitContext, cancel := context.WithTimeout(t.client.Context(), t.client.UnavailableTimeout)
	defer cancel()
	dispatcher := t.client.writeRequests
	dispatcher.pacer.BeginWait()
	result, err := t.client.Meta.CommitPaced(commitContext, commit, func() { dispatcher.submit() })
	dispatcher.pacer.EndWait()
	switch {
	case errors.Is(err, metaclient.ErrOutcomeUnknown):
		t.detach()
		t.client.Go(t.decideAndResolve)
		return errCommitUnknown
	case err != nil:
		return t.Fail(route.ConvertMetaError(ctx, err))
	case result.Outcome != metapb.Outcome_OUTCOME_COMMITTED:
		return t.Fail(convertRefusal(result))
	}
	commits.Inc()
	t.reader.RecordCommit(result.Timestamp)
	t.detach()
	t.resolve(result.Timestamp)
	return nil
}

func convertRefusal(result *metapb.CommitResult) error {
	switch result.Outcome {
	case metapb.Outcome_OUTCOME_ABORTED:
		return errAborted
	case metapb.Outcome_OUTCOME_TOO_OLD:
		return route.ErrSnapshotTooOld
	case metapb.Outcome_OUTCOME_TABLE_CHANGED:
		return errTableChanged
	case metapb.Outcome_OUTCOME_EPOCH_CHANGED:
		return errEpochChanged
	case metapb.Outcome_OUTCOME_NAME_TAKEN:
		return sqlerror.Newf(pgerrcode.DuplicateTable, "relation %q already exists", result.Detail)
	default:
		return sqlerror.Newf(pgerrcode.SystemError, "meta refused the commit with %s: %s", result.Outcome, result.Detail)
	}
}

// Rollback aborts the transaction without blocking. It does nothing after Commit has succeeded or
// has reported an unknown outcome.
func (t *Transaction) Rollback() {
	if t.reader.GetTransaction() != t {
		return
	}
	flushes := t.flushes
	t.detach()
	if t.sequence == 0 {
		return
	}
	t.client.Go(func() {
		for _, running := range flushes {
			running.cancel()
		}
		for _, running := range flushes {
			<-running.done
		}
		t.decideAndResolve()
	})
}

func (t *Transaction) detach() {
	t.reader.SetTransaction(nil)
	t.buffer, t.flushes = writeBuffer{}, nil
	_ = t.Fail(errTransactionFinished)
}

// decideAndResolve aborts the transaction unless it has committed, which releases the writers that
// wait for it, and resolves its intents. If meta is unreachable, the stores' sweepers do it later.
func (t *Transaction) decideAndResolve() {
	ctx, cancel := context.WithTimeout(t.client.Context(), t.client.UnavailableTimeout)
	defer cancel()
	reply, err := t.client.Meta.Abort(ctx, []*metapb.TransactionRef{getReference(t.identity)}, false)
	if err == nil && reply.Statuses[0].Decision != metapb.Decision_DECISION_PENDING {
		t.resolve(reply.Statuses[0].CommitTimestamp)
	}
}

// resolve queues the resolution of the intents. commitTimestamp is 0 for an abort.
func (t *Transaction) resolve(commitTimestamp uint64) {
	if !t.isBackfill {
		resolution := &storepb.Resolution{TransactionId: t.identity.Id, CommitTimestamp: commitTimestamp}
		t.client.resolver.add(maps.Keys(t.positions), queuedResolution{resolution, t.footprint.getSample()})
	}
}

func getReference(identity *storepb.Transaction) *metapb.TransactionRef {
	return &metapb.TransactionRef{Id: identity.Id, GatewayId: identity.GatewayId, Snapshot: identity.Snapshot}
}

// GetVisibleSequence implements read.Transaction.
func (t *Transaction) GetVisibleSequence() (transactionID uint64, sequence uint32) {
	return t.identity.Id, t.visibleSequence
}

// HasVisibleWrites implements read.Transaction.
func (t *Transaction) HasVisibleWrites(indexID uint32) bool {
	return t.visibleSequence > 0 && !t.isBackfill && t.footprint.hasIndex(indexID)
}

// CheckStillPending returns nil if every intent of the transaction existed at the time of the call:
// nobody had aborted it, and no group that holds its writes had been re-formed.
func (t *Transaction) CheckStillPending() error {
	client := t.client
	ctx, cancel := context.WithTimeout(client.Context(), client.UnavailableTimeout)
	defer cancel()
	view, err := client.RefreshView(ctx)
	if err != nil {
		return route.ConvertMetaError(client.Context(), err)
	}
	reply, err := client.Meta.GetStatuses(ctx, []*metapb.TransactionRef{getReference(t.identity)}, view.Timestamp)
	if err != nil {
		return route.ConvertMetaError(client.Context(), err)
	}
	if err := convertOwnDecision(reply.Statuses[0].Decision); err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for groupID, position := range t.positions {
		if position != nil && position.GetEpoch() < view.Topology.Groups[groupID].Epoch {
			return errEpochChanged
		}
	}
	return nil
}

// convertOwnDecision returns the error of a running transaction that meta has decided.
func convertOwnDecision(decision metapb.Decision) error {
	switch decision {
	case metapb.Decision_DECISION_PENDING:
		return nil
	case metapb.Decision_DECISION_EXPIRED:
		return route.ErrSnapshotTooOld
	default:
		return errAborted
	}
}

// GetPosition implements read.Transaction.
func (t *Transaction) GetPosition(group *metaclient.Group) (*metapb.Position, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	position := t.positions[group.Id]
	if position != nil && position.GetEpoch() < group.Epoch {
		return nil, errEpochChanged
	}
	return position, nil
}

// recordPosition notes that a write was sent to a group, or with a position, acknowledged by it.
func (t *Transaction) recordPosition(groupID uint32, position *metapb.Position) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := t.positions[groupID]
	if previous != nil && position != nil && previous.GetEpoch() != position.GetEpoch() {
		return errEpochChanged
	}
	if previous == nil || position.Covers(previous) {
		t.positions[groupID] = position
	}
	return nil
}
