package ddl

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/objectlock"
)

// At cluster version 3, meta has no strong locks. An online change then fails the open writers of its table, and one that
// needs its lock is refused. Gateways of release 0.3 announce their locks with write barriers, that of a sequence in an entry of its own.

func (m *Manager) hasStrongLocks() bool { return m.client.Node.GetClusterVersion() >= version.Sale }

// skipsLocksAtVersion3 reports whether the commit need not require that nobody has written the changed tables.
func (s *statement) skipsLocksAtVersion3() bool {
	return s.isOnlyStatement && !s.manager.hasStrongLocks()
}

// NewUpgradeRequiredError returns the error of a command that cluster version 3 cannot run, such as one that needs a strong lock.
func NewUpgradeRequiredError(command string) error { return newVersionError(command, version.Sale) }

func newVersionError(command string, requiredVersion version.Cluster) error {
	return sqlerror.Newf(pgerrcode.ObjectNotInPrerequisiteState, "%s requires cluster version %d", command, requiredVersion).WithHint("Run ordex admin upgrade.")
}

// checkResetVersion refuses a reset of sequences that other transactions can use.
func (t *Transaction) checkResetVersion(isReset bool, sequenceIDs ...uint32) error {
	isCommitted := func(id uint32) bool { return t.manager.GetLatestCatalog().GetObject(id) != nil }
	if isReset && !t.manager.hasStrongLocks() && slices.ContainsFunc(sequenceIDs, isCommitted) {
		return NewUpgradeRequiredError("altering or restarting a sequence")
	}
	return nil
}

// HasVersion3Lock reports whether stored announces that a gateway of release 0.3 has locked a table or a sequence.
func HasVersion3Lock(stored *kv.Catalog, objectID uint32) bool {
	barrier := stored.GetTable(objectID).GetWriteBarrier()
	return barrier != nil && !barrier.AdmitsWriters || stored.GetTable(metapb.GetSequenceUseID(objectID)).GetWriteBarrier() != nil
}

// lockEntryRemovalTimeout bounds the wait of removeSequenceLockEntries, which delays the rest of the cleanup.
const lockEntryRemovalTimeout = time.Second

// removeSequenceLockEntries removes the entries of the locks of sequences after the upgrade. Each refuses the users from before its
// last reset, who need not pin a snapshot. The sequence's lock waits for them, and its grant refuses those of a silent gateway.
func (m *Manager) removeSequenceLockEntries(ctx context.Context) error {
	var sequenceIDs []uint32
	for _, entry := range m.client.Mirror.GetLatestView().Catalog.Tables {
		if metapb.IsSequenceLockEntryID(entry.Id) {
			sequenceIDs = append(sequenceIDs, entry.Id&^metapb.SequenceLockEntryFlag)
		}
	}
	if !m.hasStrongLocks() || len(sequenceIDs) == 0 {
		return nil
	}
	locker, closeLocker := m.newBackgroundLocker()
	defer closeLocker()
	err := locker.GetLocks().Acquire(ctx, objectlock.Request{ObjectIDs: sequenceIDs, Mode: metapb.ModeSchemaChange, Timeout: lockEntryRemovalTimeout})
	if sqlerror.HasCode(err, pgerrcode.LockNotAvailable) {
		return nil
	} else if err != nil {
		return err
	}
	return m.CommitChange(ctx, func(snapshot *kv.Snapshot) (change *metapb.CatalogChange, _ error) {
		for _, id := range sequenceIDs {
			if entry := snapshot.Catalog.GetTable(metapb.GetSequenceUseID(id)); entry != nil {
				change = cmp.Or(change, &metapb.CatalogChange{})
				change.Tables = append(change.Tables, &metapb.TableChange{TableId: entry.Id, ExpectedVersion: entry.Version})
			}
		}
		return change, nil
	})
}
