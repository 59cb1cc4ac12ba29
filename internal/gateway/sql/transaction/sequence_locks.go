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
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
	"ordex.invalid/ordex.git/internal/gateway/sql/sequence"
)

const (
	// nextval takes no lock, so a wait for its users polls the sessions. It has a timeout, since meta's search for deadlocks misses it.
	sequenceUsersPollInterval = 50 * time.Millisecond
	sequenceUsersTimeout      = 5 * time.Second
	// silentGatewayTimeout exceeds the silence after which meta no longer lists a gateway.
	silentGatewayTimeout = 20 * time.Second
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
	mirror, entryID := t.services.Client.Mirror, sequence.GetFenceEntryID(id)
	use := sequenceUse{mirror.GetRegistrationID(), mirror.GetLatestView().Catalog}
	if len(t.usedFenceEntries) == 0 {
		t.firstSequenceUse = use
	}
	t.usedFenceEntries = append(t.usedFenceEntries, &metapb.TableVersion{TableId: entryID, Version: use.catalog.GetTable(entryID).GetVersion()})
	t.usedSequenceIDs.add(id)
}

// isSequenceUseCheckedByMeta reports whether meta orders the users of a sequence and its reset, so that the list of sessions only
// decides how long a setval waits.
func (t *Transaction) isSequenceUseCheckedByMeta() bool {
	return t.services.Client.Node.GetClusterVersion() >= version.Integrity
}

// hasOutdatedSequenceUse reports whether meta will refuse the commit, since a sequence may give the transaction's values again.
func (t *Transaction) hasOutdatedSequenceUse() bool {
	latest := t.services.Client.Mirror.GetLatestView().Catalog
	return slices.ContainsFunc(t.usedFenceEntries, func(used *metapb.TableVersion) bool { return latest.GetTable(used.TableId).IsUseOutdated(used.Version) })
}

// sequenceUse is the state of the gateway when a transaction took a value.
type sequenceUse struct {
	registrationID uint64
	catalog        *kv.Catalog
}

// checkUsedSequences precedes the commit. Below version.Integrity, another transaction may have changed a sequence without waiting for
// this one: if meta has not always known the gateway, or if it changed one of withdrawnTableIDs.
func (t *Transaction) checkUsedSequences(ctx context.Context) error {
	if t.writes == nil || len(t.ListUsedSequenceIDs()) == 0 {
		return nil
	}
	if t.isSequenceUseCheckedByMeta() {
		t.writes.SetUsedSequences(t.usedFenceEntries)
		return nil
	}
	client := t.services.Client
	hasStayed, err := client.Mirror.HasStayedRegistered(ctx, t.firstSequenceUse.registrationID, client.UnavailableTimeout)
	if hasStayed && len(t.withdrawnTableIDs) == 0 || err != nil {
		return route.ConvertMetaError(ctx, err)
	}
	if _, err := client.RefreshView(ctx); err != nil {
		return err
	}
	latest := client.Mirror.GetLatestView().Catalog
	isChanged := func(tableID uint32) bool {
		table := latest.GetTable(tableID)
		return table == nil || table.WriteFence != nil || cmp.Or(table.OldestWritableVersion, table.Version) > t.firstSequenceUse.catalog.GetTable(tableID).GetVersion()
	}
	if hasStayed && !slices.ContainsFunc(t.withdrawnTableIDs, isChanged) {
		return nil
	}
	previous, previousError := t.services.Schemas.DecodeCatalog(t.firstSequenceUse.catalog)
	current, err := t.services.Schemas.DecodeCatalog(latest)
	if err := cmp.Or(previousError, err); err != nil {
		return err
	}
	for _, id := range t.ListUsedSequenceIDs() {
		before, now, fence := previous.GetObject(id), current.GetObject(id), latest.GetTable(sequence.GetFenceEntryID(id)).GetWriteFence()
		if now != nil && (fence != nil && fence.TransactionId != t.GetID() || before != nil && ddl.IsChangedByOthers(t.assignments, before, now)) {
			return sqlerror.Newf(pgerrcode.SerializationFailure, `sequence "%s" was changed by a concurrent transaction`, now.Name)
		}
	}
	return nil
}

// RemoveLastSequenceUse implements sequence.LockWaiter.
func (t *Transaction) RemoveLastSequenceUse() {
	t.usedFenceEntries = t.usedFenceEntries[:len(t.usedFenceEntries)-1]
	t.usedSequenceIDs.truncate(len(t.usedFenceEntries))
}

// ListWrittenTableIDs returns tables whose change by another transaction keeps this one from committing the values that it has taken
// from sequences. Any goroutine may call it.
func (t *Transaction) ListWrittenTableIDs() []uint32 { return t.writtenTableIDs.list() }

// reportWrittenTables adds the statement's tables to ListWrittenTableIDs.
func (t *Transaction) reportWrittenTables() {
	for _, tableID := range t.statement.usedTableIDs {
		t.writtenTableIDs.add(tableID)
	}
}

// withdrawWrittenTables keeps the first count of ListWrittenTableIDs, when the writes of the others are undone.
func (t *Transaction) withdrawWrittenTables(count int) {
	reported := t.ListWrittenTableIDs()
	for _, tableID := range reported[min(count, len(reported)):] {
		t.withdrawnTableIDs = appendUnique(t.withdrawnTableIDs, tableID)
	}
	t.writtenTableIDs.truncate(count)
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
	_, err := t.pollSequenceUsers(ctx, sequenceUsersTimeout, func(ctx context.Context) bool {
		users, _ := t.ListSequenceUsers(ctx, id)
		return slices.ContainsFunc(users, func(user *metapb.Session) bool {
			return user.ProcessId != t.ProcessID && user.TransactionId != 0 && user.WaitEvent == ""
		})
	})
	return err
}

// WaitForSequenceUsers implements ddl.Host.
func (t *Transaction) WaitForSequenceUsers(ctx context.Context, id uint32, lockedTableIDs []uint32) (haveEnded bool, err error) {
	var hasUsers, mayMissUsers bool
	// Meta lists a gateway that has crashed as silent for longer than sequenceUsersTimeout.
	haveEnded, err = t.pollSequenceUsers(ctx, silentGatewayTimeout, func(ctx context.Context) bool {
		hasUsers, mayMissUsers = t.findSequenceUsers(ctx, id, lockedTableIDs)
		return mayMissUsers && !hasUsers
	})
	if !hasUsers || err != nil {
		return haveEnded, err
	}
	return t.pollSequenceUsers(ctx, sequenceUsersTimeout, func(ctx context.Context) bool { return t.MayHaveSequenceUsers(ctx, id, lockedTableIDs) })
}

func (t *Transaction) pollSequenceUsers(ctx context.Context, timeout time.Duration, hasUsers func(context.Context) bool) (haveEnded bool, err error) {
	pollContext, cancel := context.WithTimeout(ctx, min(timeout, cmp.Or(t.settings.Current.LockTimeout, timeout)))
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
	hasUsers, mayMissUsers := t.findSequenceUsers(ctx, id, lockedTableIDs)
	return hasUsers || mayMissUsers
}

func (t *Transaction) findSequenceUsers(ctx context.Context, id uint32, lockedTableIDs []uint32) (hasUsers, mayMissUsers bool) {
	ctx, cancel := context.WithTimeout(ctx, sequenceUsersTimeout)
	defer cancel()
	isChecked := t.isSequenceUseCheckedByMeta()
	users, isComplete := t.ListSequenceUsers(ctx, id)
	hasUsers = slices.ContainsFunc(users, func(user *metapb.Session) bool {
		// The table or sequence for which a user waits is most likely one that this transaction has locked.
		isIgnored := user.ProcessId == t.ProcessID || isChecked && user.WaitEvent == metapb.TableLockTypeName
		return !isIgnored && !slices.ContainsFunc(user.WrittenTableIds, func(tableID uint32) bool { return slices.Contains(lockedTableIDs, tableID) })
	})
	return hasUsers, !isComplete && !isChecked
}
