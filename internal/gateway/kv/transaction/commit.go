package transaction

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/metaclient"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

// abortTimeout bounds the wait of RollbackAndWait. The abort goes on after it.
const abortTimeout = time.Second

// Commit prepares the buffer and commits. SQLSTATE 40003 means that the outcome is unknown.
func (t *Transaction) Commit(ctx context.Context) error {
	if _, err := t.endStatement(ctx, nil, true); err != nil {
		return err
	}
	if err := t.LogDeferredWrites(ctx); err != nil {
		return err
	}
	positions := t.groups.listPositions()
	if len(positions) == 0 && t.catalogChange == nil {
		// This releases the locks that no result has depended on.
		t.RollbackAndWait()
		return nil
	}
	if ctx.Err() != nil {
		return t.Fail(context.Cause(ctx))
	}
	commit := &metapb.Commit{Transaction: metapb.NewTransactionRef(t.identity), Positions: positions, CatalogChange: t.catalogChange}
	commit.WrittenIndexIds, commit.WrittenPrefixHashes = t.footprint.Summarize()
	commit.Serializable = t.access.Encode(t.reader.Snapshot(), t.catalogChange != nil)
	if commit.Serializable != nil {
		for _, view := range t.access.ListViews(t.reader.Snapshot()) {
			t.UseTable(view.Id, view.Version)
		}
	}
	commit.SetPreconditions(t.listPreconditions(ctx), t.client.Node.GetClusterVersion())
	if t.usesLockTables {
		commit.SentAt = t.client.Mirror.PinCommitRecord(t.identity.Id)
	}
	result, err := t.sendCommit(commit)
	switch {
	case errors.Is(err, metaclient.ErrOutcomeUnknown):
		t.detach()
		t.client.Go(t.decideAndResolve)
		return errCommitUnknown
	case err != nil:
		return t.Fail(route.ConvertMetaError(ctx, err))
	case result.Outcome == metapb.Outcome_OUTCOME_READ_CONFLICT:
		return t.Fail(newReadConflictError(commit.Serializable, result))
	case result.Outcome != metapb.Outcome_OUTCOME_COMMITTED:
		return t.Fail(t.advisoryLocks.Load().convertLoss(convertRefusal(result)))
	}
	commits.Inc()
	t.hasCommitRecord = true
	t.reader.RecordCommit(result.Timestamp)
	t.detach()
	t.resolve(result.Timestamp, t.IsContended())
	return nil
}

// HasCommitRecord follows a successful Commit. It is false if there was nothing to commit, so that meta has checked no precondition.
func (t *Transaction) HasCommitRecord() bool { return t.hasCommitRecord }

func (t *Transaction) sendCommit(commit *metapb.Commit) (*metapb.CommitResult, error) {
	// Once the record is sent, cancellation could only turn a known outcome into an unknown one.
	ctx := t.client.CallTimeout.GetContext()
	if t.IsContended() {
		return t.client.Meta.Commit(ctx, commit)
	}
	client := t.client
	isQueued, startTime := false, monotonic.Now()
	result, err := client.Meta.CommitPaced(ctx, commit, func() {
		isQueued = true
		client.writePacer.beginWrite(phaseCommit, client.Meta.SendCommits)
	})
	if isQueued {
		client.writePacer.endWrite()
	}
	if result.GetOutcome() == metapb.Outcome_OUTCOME_COMMITTED && err == nil {
		client.writeLatencies.record(phaseCommit, startTime)
	}
	return result, err
}

func convertRefusal(result *metapb.CommitResult) error {
	switch result.Outcome {
	case metapb.Outcome_OUTCOME_ABORTED, metapb.Outcome_OUTCOME_TOO_LATE:
		return errAborted
	case metapb.Outcome_OUTCOME_TOO_OLD:
		return route.ErrSnapshotTooOld
	case metapb.Outcome_OUTCOME_TABLE_CHANGED:
		return errTableChanged
	case metapb.Outcome_OUTCOME_SEQUENCE_RESET:
		return errSequenceReset
	case metapb.Outcome_OUTCOME_LOCK_REVOKED:
		return errTableLocksLost
	case metapb.Outcome_OUTCOME_EPOCH_CHANGED:
		return errEpochChanged
	case metapb.Outcome_OUTCOME_ADVISORY_LOCKS_LOST:
		return route.ErrAdvisoryLocksLost
	case metapb.Outcome_OUTCOME_READ_ONLY:
		return sqlerror.New(pgerrcode.ReadOnlySQLTransaction, "cannot commit a write in a standby")
	case metapb.Outcome_OUTCOME_NAME_TAKEN:
		return sqlerror.Newf(pgerrcode.DuplicateTable, "relation %q already exists", result.Detail)
	default:
		return sqlerror.Newf(pgerrcode.SystemError, "meta refused the commit with %s: %s", result.Outcome, result.Detail)
	}
}

// Rollback aborts the transaction without blocking. It does nothing after Commit has succeeded or
// has reported an unknown outcome.
func (t *Transaction) Rollback() { t.startAbort() }

// RollbackAndWait is Rollback, and returns when the locks are free unless meta is slow.
func (t *Transaction) RollbackAndWait() {
	if done := t.startAbort(); done != nil {
		waitWithAbortTimeout(done)
	}
}

func waitWithAbortTimeout(done <-chan struct{}) {
	select {
	case <-done:
	case <-time.After(abortTimeout):
	}
}

// startAbort returns a channel that is closed when meta has the abort, or nil if meta needs none.
func (t *Transaction) startAbort() <-chan struct{} {
	if t.pin == nil {
		return nil
	}
	last := t.cancelTasks()
	t.detach()
	if last == nil && !t.waiter.hasWaited && len(t.groups.listIDs()) == 0 {
		return nil
	}
	done := make(chan struct{})
	t.client.Go(func() {
		defer close(done)
		if last != nil {
			<-last.done
		}
		if len(t.groups.listIDs()) > 0 {
			t.decideAndResolve()
		}
		if t.waiter.hasWaited {
			t.leaveQueues(t.client.Context())
		}
	})
	return done
}

func (t *Transaction) detach() {
	t.reader.SetTransaction(nil)
	t.pin.Release()
	t.client.Mirror.EndTransaction(t.identity.Id)
	t.pin, t.buffers, t.deferred = nil, bufferSet{}, writeBuffer{}
	t.err = errTransactionFinished
}

// decideAndResolve aborts the transaction unless it has committed, which releases the writers that wait for it, and
// resolves its intents. It outlasts an outage of meta.
func (t *Transaction) decideAndResolve() {
	ctx := t.client.Context()
	request := &metapb.AbortRequest{Transactions: []*metapb.TransactionRef{metapb.NewTransactionRef(t.identity)}, IsByOwner: t.usesLockTables}
	for {
		callContext, cancel := context.WithTimeout(ctx, t.client.UnavailableTimeout)
		reply, err := t.client.Meta.SendAbort(callContext, request)
		cancel()
		if err == nil && reply.Statuses[0].Decision != metapb.Decision_DECISION_PENDING {
			t.resolve(reply.Statuses[0].CommitTimestamp, true)
			return
		}
		if wait.Sleep(ctx, metapb.LockPollInterval) != nil {
			return
		}
	}
}

// resolve tells the leaders to release the locks and resolve the intents. commitTimestamp is 0 for an abort.
func (t *Transaction) resolve(commitTimestamp uint64, isUrgent bool) {
	resolution, groupIDs := &storepb.Resolution{TransactionId: t.identity.Id, CommitTimestamp: commitTimestamp}, t.groups.listIDs()
	if isUrgent && t.usesLockTables && t.catalogChange == nil && t.catalogVersion == t.client.Mirror.GetLatestView().Catalog.Version {
		resolution.CatalogVersion = t.catalogVersion
	}
	delay := lockReleaseDelay
	if t.client.writePacer.isPacing() {
		delay = pacedResolveDelay
	} else if t.acquiredKeyCount.Load() == 0 {
		delay = insertResolveDelay
	}
	for _, groupID := range groupIDs {
		t.client.resolver.add(queuedResolution{groupID, resolution}, delay)
	}
	if isUrgent {
		for _, groupID := range groupIDs {
			t.client.resolver.sendQueued(groupID)
		}
	}
}

// CheckNoWrites fails if a change with RequiresNoWrites of these tables could not commit as of the reader's snapshot.
func (t *Transaction) CheckNoWrites(ctx context.Context, tableIDs []uint32, scanTimestamp uint64) error {
	scanTimestamp = max(scanTimestamp, t.identity.Snapshot)
	timestamp := t.reader.Snapshot().Timestamp
	if len(tableIDs) == 0 || timestamp == scanTimestamp {
		return nil
	}
	callContext, cancel := context.WithTimeout(ctx, t.client.UnavailableTimeout)
	defer cancel()
	lastWrite, err := t.client.Meta.GetLastWrite(callContext, &metapb.LastWriteRequest{TableIds: tableIDs, Timestamp: timestamp})
	if lastWrite > scanTimestamp {
		return errTableWritten
	}
	return route.ConvertMetaError(ctx, err)
}
