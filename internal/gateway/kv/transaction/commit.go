package transaction

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/metaclient"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

// abortTimeout bounds the wait of RollbackAndWait. The abort goes on after it.
const abortTimeout = time.Second

// Commit prepares the buffer and commits. SQLSTATE 40003 means that the outcome is unknown.
func (t *Transaction) Commit(ctx context.Context) error {
	if err := t.EndStatement(ctx); err != nil {
		return err
	}
	positions := t.groups.listPositions()
	if len(positions) == 0 && t.catalogChange == nil {
		t.detach()
		return nil
	}
	if ctx.Err() != nil {
		return t.Fail(context.Cause(ctx))
	}
	commit := &metapb.Commit{Transaction: metapb.NewTransactionRef(t.identity), Tables: t.tables, Positions: positions, CatalogChange: t.catalogChange}
	commit.WrittenIndexIds, commit.WrittenPrefixHashes = t.footprint.summarize()
	commit.UsedSequences, commit.AdvisoryVersion = t.usedSequences, route.GetAdvisoryVersion(ctx)
	locks := t.advisoryLocks.Load()
	if locks != nil && len(locks.uses) > 0 {
		commit.AdvisoryVersion = locks.owner.getVersion()
	}
	result, err := t.sendCommit(commit)
	switch {
	case errors.Is(err, metaclient.ErrOutcomeUnknown):
		t.detach()
		t.client.Go(t.decideAndResolve)
		return errCommitUnknown
	case err != nil:
		return t.Fail(route.ConvertMetaError(ctx, err))
	case result.Outcome != metapb.Outcome_OUTCOME_COMMITTED:
		return t.Fail(locks.convertLoss(convertRefusal(result)))
	}
	commits.Inc()
	t.reader.RecordCommit(result.Timestamp)
	t.detach()
	t.resolve(result.Timestamp)
	return nil
}

func (t *Transaction) sendCommit(commit *metapb.Commit) (*metapb.CommitResult, error) {
	// Once the record is sent, cancellation could only turn a known outcome into an unknown one.
	ctx, cancel := context.WithTimeout(t.client.Context(), t.client.UnavailableTimeout)
	defer cancel()
	if t.waiter.hasWaited {
		return t.client.Meta.Commit(ctx, commit)
	}
	client := t.client
	isQueued := false
	result, err := client.Meta.CommitPaced(ctx, commit, func() {
		isQueued = true
		client.writeRequests.beginWrite(phaseCommit, client.Meta.SendCommits)
	})
	if isQueued {
		client.writeRequests.endWrite(phaseCommit)
	}
	return result, err
}

func convertRefusal(result *metapb.CommitResult) error {
	switch result.Outcome {
	case metapb.Outcome_OUTCOME_ABORTED:
		return errAborted
	case metapb.Outcome_OUTCOME_TOO_OLD:
		return route.ErrSnapshotTooOld
	case metapb.Outcome_OUTCOME_TABLE_CHANGED:
		return errTableChanged
	case metapb.Outcome_OUTCOME_SEQUENCE_RESET:
		return errSequenceReset
	case metapb.Outcome_OUTCOME_EPOCH_CHANGED:
		return errEpochChanged
	case metapb.Outcome_OUTCOME_ADVISORY_LOCKS_LOST:
		return route.ErrAdvisoryLocksLost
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
		waitBriefly(done)
	}
}

func waitBriefly(done <-chan struct{}) {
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
	if t.sequence == 0 {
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
	t.pin, t.buffers = nil, bufferSet{}
	t.err = errTransactionFinished
}

// decideAndResolve aborts the transaction unless it has committed, which releases the writers that wait for it, and
// resolves its intents. It outlasts an outage of meta, because nobody else aborts a transaction of a live gateway.
func (t *Transaction) decideAndResolve() {
	ctx, references := t.client.Context(), []*metapb.TransactionRef{metapb.NewTransactionRef(t.identity)}
	for {
		callContext, cancel := context.WithTimeout(ctx, t.client.UnavailableTimeout)
		reply, err := t.client.Meta.Abort(callContext, references, false)
		cancel()
		if err == nil && reply.Statuses[0].Decision != metapb.Decision_DECISION_PENDING {
			t.resolve(reply.Statuses[0].CommitTimestamp)
			return
		}
		if wait.Sleep(ctx, metapb.LockPollInterval) != nil {
			return
		}
	}
}

// resolve queues the resolution of the intents. commitTimestamp is 0 for an abort.
func (t *Transaction) resolve(commitTimestamp uint64) {
	resolution := &storepb.Resolution{TransactionId: t.identity.Id, CommitTimestamp: commitTimestamp}
	prefixHashes := t.footprint.getSample()
	for _, groupID := range t.groups.listIDs() {
		t.client.resolver.add(queuedResolution{groupID, resolution, prefixHashes})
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
