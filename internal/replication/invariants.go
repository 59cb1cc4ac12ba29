package replication

import (
	"hash/crc32"

	"ordex.invalid/ordex.git/internal/base/invariant"
)

// assertSameEntries requires that all replicas of one epoch apply the same entry at each index.
func (a *applier) assertSameEntries(committed Position) {
	type summary struct {
		term     uint64
		checksum uint32
	}
	if committed.Epoch() != a.admittedEpoch {
		return
	}
	for _, entry := range a.entries {
		ids := [3]uint64{uint64(a.replica.groupID), uint64(a.admittedEpoch), entry.Position.Index}
		invariant.CheckAgreement("I10", invariant.Fact{Kind: "entry at group, epoch and index", IDs: ids}, summary{entry.Position.Term, crc32.ChecksumIEEE(entry.Data)})
	}
}

// assertSynced precedes each step that counts the replica's log toward a quorum.
func (m *member) assertSynced() {
	syncedBytes := m.host.logs.GetSyncedBytes()
	invariant.Check(syncedBytes >= m.sealed.changedBytes, "P5", "group %d acknowledges %d bytes of the log, of which %d are synced", m.groupID, m.sealed.changedBytes, syncedBytes)
}
