package catalog

import (
	"cmp"
	"slices"

	"ordex.invalid/ordex.git/internal/data/encoding"
)

// ReplicaIdentity says by which columns logical replication identifies an updated or deleted row.
type ReplicaIdentity string

// Except for the default, the values are those of pg_class.relreplident.
const (
	ReplicaIdentityDefault ReplicaIdentity = ""
	ReplicaIdentityNothing ReplicaIdentity = "n"
	ReplicaIdentityFull    ReplicaIdentity = "f"
	ReplicaIdentityIndex   ReplicaIdentity = "i"
)

// GetCode returns pg_class.relreplident.
func (r ReplicaIdentity) GetCode() string { return cmp.Or(string(r), "d") }

// FindReplicaIdentityIndex returns the index whose key is the replica identity, or nil.
func (t *Table) FindReplicaIdentityIndex() *Index {
	if t.ReplicaIdentity == ReplicaIdentityDefault && t.GetPrimaryIndex().IsConstraint {
		return t.GetPrimaryIndex()
	}
	for _, index := range t.Indexes {
		if t.ReplicaIdentity == ReplicaIdentityIndex && index.IsReplicaIdentity {
			return index
		}
	}
	return nil
}

// ListReplicaIdentity returns the positions of the columns of the replica identity, or nil if t has none.
func (t *Table) ListReplicaIdentity() []int {
	if t.ReplicaIdentity == ReplicaIdentityFull {
		return t.ListVisibleColumns()
	}
	if index := t.FindReplicaIdentityIndex(); index != nil {
		return index.ListKeyPositions()
	}
	return nil
}

// ListOldRowPositions returns the columns whose former values a writer must give to the change log. It returns nil if
// the key of the row holds the replica identity.
func (t *Table) ListOldRowPositions() []int { return t.oldRowPositions }

func (t *Table) findOldRowPositions() []int {
	positions, keyColumns := t.ListReplicaIdentity(), t.GetPrimaryIndex().Layout.KeyColumns
	for _, position := range positions {
		if !slices.ContainsFunc(keyColumns, func(key encoding.KeyColumn) bool { return key.Column == position && !key.IsLossy() }) {
			return positions
		}
	}
	return nil
}
