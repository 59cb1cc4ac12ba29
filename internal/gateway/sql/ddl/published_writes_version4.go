package ddl

import (
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

func hasSameReplicaIdentity(a, b *catalog.Table) bool {
	if a.ReplicaIdentity == catalog.ReplicaIdentityFull || b.ReplicaIdentity == catalog.ReplicaIdentityFull {
		return a.ReplicaIdentity == b.ReplicaIdentity
	}
	return slices.Equal(a.ListReplicaIdentity(), b.ListReplicaIdentity())
}

// checkPublishable refuses a change if a subscriber could not apply the transaction's writes of the same table. Without events, logical
// replication decodes those with the table's last version, and sends a rewritten table as a TRUNCATE and inserts.
func (t *Transaction) checkPublishable(change *pendingChange) error {
	table := change.working
	if t.host.GetWrites().AcceptsEvents() || change.committed == nil || table == nil || change.isTruncated || !t.host.HasWritten(table.ID) {
		return nil
	}
	isReferenced := slices.ContainsFunc(t.schema.ListReferences(table.GetKey()), func(reference *catalog.Reference) bool { return reference.Child.ID != table.ID })
	for _, object := range t.schema.ListPublications() {
		publication := object.Publication
		var action, detail string
		switch member, isPublished := t.schema.FindPublishedTable(publication, table); {
		case !isPublished:
		case change.keepsPrimaryIndex():
			if change.hasWritesOfEarlierIdentity && (publication.HasOperation(catalog.PublishUpdate) || publication.HasOperation(catalog.PublishDelete)) {
				action, detail = "writing table %q and then changing its replica identity", "Publication %q could not identify the written rows."
			}
		case isReferenced:
			action, detail = "writing and rewriting table %q", "Publication %q would send a TRUNCATE, which the foreign keys of a subscriber refuse."
		case member.Filter != nil || slices.ContainsFunc(catalog.AllOperations, func(operation catalog.Operation) bool { return !publication.HasOperation(operation) }):
			action, detail = "writing and rewriting table %q", "Publication %q omits rows or operations, so it cannot replace all rows of a subscriber."
		}
		if action != "" {
			return NewNetEffectError(fmt.Sprintf(action+" in one transaction", table.Name), fmt.Sprintf(detail, object.Name))
		}
	}
	return nil
}

// NewNetEffectError refuses an action that logical replication can send only with events.
func NewNetEffectError(action, detail string) error {
	return sqlerror.Newf(pgerrcode.FeatureNotSupported, "%s is not supported until 'ordex admin upgrade' has run", action).WithDetail(detail).
		WithHint("Run ordex admin upgrade, or commit the changes separately.")
}
