package transaction

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
	"ordex.invalid/ordex.git/internal/gateway/sql/sequence"
)

const (
	// nextval takes no lock, so a wait for its users polls the sessions. It has a timeout, since meta's search for deadlocks misses it.
	sequenceUsersPollInterval = 50 * time.Millisecond
	sequenceUsersTimeout      = 5 * time.Second
)

// LockSequence implements ddl.Host.
func (t *Transaction) LockSequence(ctx context.Context, id uint32) error {
	return t.acquireTableLock(ctx, id, storepb.LockMode_LOCK_MODE_UPDATE)
}

// IsPastSequenceFence implements sequence.LockWaiter.
func (t *Transaction) IsPastSequenceFence(id uint32, timestamp uint64) bool {
	return t.awaitedSequenceFences[id] == timestamp || t.getAdvisoryLocks().IsHeld(newTableLockKey(id, storepb.LockMode_LOCK_MODE_UPDATE))
}

// WaitForSequenceFence implements sequence.LockWaiter. The shared lock ends with the statement.
func (t *Transaction) WaitForSequenceFence(ctx context.Context, id uint32, timestamp uint64) error {
	if err := t.acquireTableLock(ctx, id, storepb.LockMode_LOCK_MODE_SHARE); err != nil {
		return err
	}
	t.advisoryLocks.RemoveTransactionUse(newTableLockKey(id, storepb.LockMode_LOCK_MODE_SHARE))
	if t.awaitedSequenceFences == nil {
		t.awaitedSequenceFences = map[uint32]uint64{}
	}
	t.awaitedSequenceFences[id], t.statement.hasWaitedForLock = timestamp, true
	return nil
}

// sharedIDs is a list without duplicates that one goroutine changes and any may read.
type sharedIDs struct{ ids atomic.Pointer[[]uint32] }

func (s *sharedIDs) list() []uint32 {
	if ids := s.ids.Load(); ids != nil {
		return *ids
	}
	return nil
}

func (s *sharedIDs) add(id uint32) {
	if ids := s.list(); !slices.Contains(ids, id) {
		s.ids.Store(new(append(ids, id)))
	}
}

func (s *sharedIDs) truncate(count int) {
	if ids := s.list(); count == 0 {
		s.ids.Store(nil)
	} else if count < len(ids) {
		s.ids.Store(new(ids[:count:count]))
	}
}

// ListUsedSequenceIDs implements sequence.LockWaiter. Any goroutine may call it.
func (t *Transaction) ListUsedSequenceIDs() []uint32 { return t.usedSequenceIDs.list() }

// RecordSequenceUse implements sequence.LockWaiter.
func (t *Transaction) RecordSequenceUse(id uint32) {
	if mirror := t.services.Client.Mirror; len(t.ListUsedSequenceIDs()) == 0 {
		t.firstSequenceUse = sequenceUse{mirror.GetRegistrationID(), mirror.GetLatestView().Catalog}
	}
	t.usedSequenceIDs.add(id)
}

// sequenceUse is the state of the gateway when a transaction took a value.
type sequenceUse struct {
	registrationID uint64
	catalog        *kv.Catalog
}

// checkUsedSequences precedes the commit. If meta has not always known the gateway, another transaction may have changed a sequence without
// waiting for this one.
func (t *Transaction) checkUsedSequences(ctx context.Context) error {
	if t.writes == nil || len(t.ListUsedSequenceIDs()) == 0 {
		return nil
	}
	client := t.services.Client
	if hasStayed, err := client.Mirror.HasStayedRegistered(ctx, t.firstSequenceUse.registrationID, client.UnavailableTimeout); hasStayed || err != nil {
		return route.ConvertMetaError(ctx, err)
	}
	if _, err := client.RefreshView(ctx); err != nil {
		return err
	}
	latest := client.Mirror.GetLatestView().Catalog
	previous, previousError := t.services.Schemas.DecodeCatalog(t.firstSequenceUse.catalog)
	current, err := t.services.Schemas.DecodeCatalog(latest)
	if err := cmp.Or(previousError, err); err != nil {
		return err
	}
	for _, id := range t.ListUsedSequenceIDs() {
		before, now, fence := previous.GetObject(id), current.GetObject(id), latest.GetTable(sequence.GetFenceEntryID(id)).GetWriteFence()
		if now != nil && (fence != nil && fence.TransactionId != t.GetID() || before != nil && sequence.CompareVersions(before.Sequence, now.Sequence) != 0) {
			return sqlerror.Newf(pgerrcode.SerializationFailure, `sequence "%s" was changed by a concurrent transaction`, now.Name)
		}
	}
	return nil
}

// RemoveLastSequenceUse implements sequence.LockWaiter.
func (t *Transaction) RemoveLastSequenceUse() {
	t.usedSequenceIDs.truncate(len(t.ListUsedSequenceIDs()) - 1)
}

// ListWrittenTableIDs returns tables whose change by another transaction keeps this one from committing the values that it has taken
// from sequences. Any goroutine may call it.
func (t *Transaction) ListWrittenTableIDs() []uint32 { return t.writtenTableIDs.list() }

// reportWrittenTables adds the statement's tables to ListWrittenTableIDs, unless ROLLBACK TO can undo its writes.
func (t *Transaction) reportWrittenTables() {
	if len(t.savepoints) == 0 {
		for _, tableID := range t.statement.usedTableIDs {
			t.writtenTableIDs.add(tableID)
		}
	}
}

// settleWrittenTables follows a statement. The commit does not depend on the tables of one that has written no row.
func (t *Transaction) settleWrittenTables() {
	if t.writtenRowCount > t.statement.writtenRowCount {
		t.reportWrittenTables()
	} else if len(t.statement.usedTableIDs) > 0 {
		t.writtenTableIDs.truncate(t.statement.writtenTableIDCount)
	}
	t.statement.usedTableIDs = t.statement.usedTableIDs[:0]
}

// WaitForRunningSequenceUsers implements ddl.Host. The lock for which a user waits may be one of this transaction.
func (t *Transaction) WaitForRunningSequenceUsers(ctx context.Context, id uint32) error {
	_, err := t.pollSequenceUsers(ctx, func(ctx context.Context) bool {
		users, _ := t.ListSequenceUsers(ctx, id)
		return slices.ContainsFunc(users, func(user *metapb.Session) bool {
			return user.ProcessId != t.ProcessID && user.TransactionId != 0 && user.WaitEvent == ""
		})
	})
	return err
}

// WaitForSequenceUsers implements ddl.Host.
func (t *Transaction) WaitForSequenceUsers(ctx context.Context, id uint32, lockedTableIDs []uint32) (haveEnded bool, err error) {
	return t.pollSequenceUsers(ctx, func(ctx context.Context) bool { return t.MayHaveSequenceUsers(ctx, id, lockedTableIDs) })
}

func (t *Transaction) pollSequenceUsers(ctx context.Context, hasUsers func(context.Context) bool) (haveEnded bool, err error) {
	pollContext, cancel := context.WithTimeout(ctx, min(sequenceUsersTimeout, cmp.Or(t.settings.Current.LockTimeout, sequenceUsersTimeout)))
	defer cancel()
	// lock_timeout bounds only the wait that follows a listing with a user.
	for listContext := ctx; hasUsers(listContext); listContext = pollContext {
		if wait.Sleep(pollContext, sequenceUsersPollInterval) != nil {
			return false, context.Cause(ctx)
		}
	}
	return true, context.Cause(ctx)
}

// MayHaveSequenceUsers implements ddl.Host.
func (t *Transaction) MayHaveSequenceUsers(ctx context.Context, id uint32, lockedTableIDs []uint32) bool {
	ctx, cancel := context.WithTimeout(ctx, sequenceUsersTimeout)
	defer cancel()
	users, isComplete := t.ListSequenceUsers(ctx, id)
	return !isComplete || slices.ContainsFunc(users, func(user *metapb.Session) bool {
		return user.ProcessId != t.ProcessID && !slices.ContainsFunc(user.WrittenTableIds, func(tableID uint32) bool { return slices.Contains(lockedTableIDs, tableID) })
	})
}
