package intents

import (
	"cmp"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/invariant"
)

// assertStatus compares status with meta's decision.
func (t *Transaction) assertStatus(status Status) {
	// Meta forgets a commit once it is resolved, and a late copy of a prepare then counts as expired.
	if isExpired := t.Record.Snapshot < max(status.InvisibleFrom, status.RecordWatermark); !isExpired {
		committed := invariant.Get(invariant.CommitTimestamp(t.Record.Id), cmp.Or(status.CommitTimestamp, status.InvisibleThrough))
		invariant.Check(committed == status.CommitTimestamp, "I4", "transaction %d has the status %+v, but meta has the commit timestamp %d", t.Record.Id, status, committed)
	}
}

// assertResolution requires that an abort removes no committed prepare, and that a commit lies above every merge's horizon.
func (c *Command) assertResolution(owner *Transaction, timestamp uint64) {
	id, groupID := owner.Record.Id, c.table.groupID
	committedIndex := invariant.Get(invariant.CommittedIndex(id, groupID), invariant.Now)
	invariant.Check(timestamp != 0 || owner.firstIndex > committedIndex, "I5",
		"group %d aborts the prepare at index %d of transaction %d, which has committed up to index %d", groupID, owner.firstIndex, id, committedIndex)
	invariant.Check(timestamp == 0 || timestamp > owner.Record.Snapshot, "I19", "transaction %v commits at %d", owner.Record, timestamp)
}

// assertNoForeignEscrowUpdate requires that the accepted writes of request change no row whose base another transaction keeps.
func (c *Command) assertNoForeignEscrowUpdate(request *storepb.PrepareRequest, writes []storepb.Write) {
	for _, write := range writes {
		if row := c.table.escrow.byKey[string(write.Key)]; row != nil && !write.Kind.IsLock() {
			for _, update := range row.updates {
				invariant.Check(update.owner.Record.Id == request.Transaction.Id, "I28",
					"transaction %d writes the key %x, which has an escrow update of transaction %d", request.Transaction.Id, write.Key, update.owner.Record.Id)
			}
		}
	}
}
