package transaction

import (
	"context"
	"slices"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
)

// A gateway of release 0.3 locks a table or a sequence with an advisory lock, which a write barrier in the catalog announces.
// At cluster version 3 this gateway waits for such locks, and takes no strong lock itself.

func (t *Transaction) isAtVersion3() bool {
	return t.services.Client.Node.GetClusterVersion() < version.Sale
}

// waitForVersion3Locks waits while a gateway of release 0.3 has locked one of the objects, and reports whether it has.
func (t *Transaction) waitForVersion3Locks(ctx context.Context, objectIDs ...uint32) (hasWaited bool, err error) {
	for _, id := range objectIDs {
		key := newTableLockKey(id, storepb.LockMode_LOCK_MODE_SHARE)
		if !ddl.HasVersion3Lock(t.services.Client.Mirror.GetLatestView().Catalog, id) || t.getAdvisoryLocks().IsHeld(key) {
			continue
		}
		if _, err := t.AcquireAdvisoryLock(ctx, kv.AdvisoryRequest{Key: key, ProcessID: t.processID, Waits: true}); err != nil {
			return false, err
		}
		if _, err := t.services.Client.RefreshView(ctx); err != nil {
			return false, err
		}
		hasWaited, t.locks.hasConflicted = true, true
	}
	return hasWaited, nil
}

// useSequenceAtVersion3 precedes each value. It makes meta refuse the commit if a gateway of release 0.3 resets the sequence.
func (t *Transaction) useSequenceAtVersion3(ctx context.Context, id uint32) error {
	if _, err := t.waitForVersion3Locks(ctx, id); err != nil {
		return err
	}
	entryID := metapb.GetSequenceUseID(id)
	if !slices.ContainsFunc(t.usedSequenceLockEntries, func(used *metapb.TableVersion) bool { return used.TableId == entryID }) {
		entry := t.services.Client.Mirror.GetLatestView().Catalog.GetTable(entryID)
		t.usedSequenceLockEntries = append(t.usedSequenceLockEntries, &metapb.TableVersion{TableId: entryID, Version: entry.GetVersion()})
	}
	return nil
}
