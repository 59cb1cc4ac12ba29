package catalog

import (
	"reflect"
	"slices"
)

// AdoptPrivileges returns c with the roles, owners and grants of present. What has been dropped since belongs to the
// administrator, because its last privileges are not known. A view that has been replaced since has no grants, because those
// of present are for another query. It modifies the stored entries of c, which must not be shared.
func (c *Catalog) AdoptPrivileges(present *Catalog, version uint64) *Catalog {
	entries := slices.DeleteFunc(c.ListEntries(), func(entry Entry) bool { return entry.GetKind() == KindRole })
	for index, entry := range entries {
		if IsBuiltIn(entry.GetID()) {
			entries[index] = CloneEntry(entry)
		}
	}
	for _, role := range present.ListObjects(KindRole) {
		entries = append(entries, role)
	}
	result, isReplacedByID := NewFromEntries(version, entries), map[uint32]bool{}
	for _, byID := range []map[uint32]Entry{result.byID, result.columnSequences} {
		for id, entry := range byID {
			if entry.GetKind() == KindRole {
				continue
			}
			source, target := &Properties{}, entry.GetProperties()
			if current := present.GetEntry(id); current != nil && current.GetKey() != "" {
				source = current.GetProperties()
			}
			target.OwnerID, target.Grants = source.OwnerID, source.Grants
			if result.isViewReplaced(id, present, isReplacedByID) {
				target.Grants = nil
			}
		}
	}
	result.present = present
	return result
}

// isViewReplaced reports whether the ID is that of a view which has another query in present, or which reads such a view.
// isReplacedByID caches the results.
func (c *Catalog) isViewReplaced(id uint32, present *Catalog, isReplacedByID map[uint32]bool) bool {
	past, current := c.GetObject(id), present.GetObject(id)
	if isReplaced, isKnown := isReplacedByID[id]; isKnown || past == nil || past.View == nil {
		return isReplaced
	}
	isReplacedByID[id] = true
	isSameDependency := func(left, right Dependency) bool {
		return left.ID == right.ID && slices.Equal(left.Columns, right.Columns) && !c.isViewReplaced(left.ID, present, isReplacedByID) &&
			len(left.ColumnNames) <= len(right.ColumnNames) && slices.Equal(left.ColumnNames, right.ColumnNames[:len(left.ColumnNames)])
	}
	isReplacedByID[id] = current == nil || !reflect.DeepEqual(past.View.Query, current.View.Query) ||
		!slices.EqualFunc(past.Dependencies, current.Dependencies, isSameDependency)
	return isReplacedByID[id]
}
