package ddl

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// Row types and the sequences of columns have names, but no entries. Earlier builds let other objects share those names, so meta cannot
// require them to be unique. A change instead lists the names that it adds. The gateway compares them with a snapshot, and meta with
// the entries that were stored since.

// listAddedNames returns the names in change that no entry of known has.
func listAddedNames(change *metapb.CatalogChange, known []catalog.Entry) (names []string) {
	isKnown := map[string]bool{"": true}
	for _, entry := range known {
		for _, name := range catalog.ListNames(entry) {
			isKnown[name] = true
		}
	}
	for _, stored := range change.Tables {
		for name := range stored.Table.IterateNames {
			if !isKnown[name] {
				names = append(names, name)
			}
		}
	}
	return names
}

// listAddedNames returns the names in change that the committed entries which the transaction knows do not have.
func (t *Transaction) listAddedNames(change *metapb.CatalogChange) []string {
	known := t.listReplacedEntries()
	if len(listAddedNames(change, known)) == 0 {
		return nil
	}
	return listAddedNames(change, append(known, slices.DeleteFunc(t.schema.ListEntries(), func(entry catalog.Entry) bool { return t.hasChangedEntry(entry.GetID()) })...))
}

// GuardAddedNames makes meta refuse change if another entry has one of its names that no entry of known has.
func GuardAddedNames(change *metapb.CatalogChange, known []catalog.Entry) {
	guardNames(change, listAddedNames(change, known))
}

// guardNames makes meta refuse change if another entry has one of addedNames.
func guardNames(change *metapb.CatalogChange, addedNames []string) {
	change.AddedNames = addedNames
	// The size limit of a backup leaves no room for the names, and its restore must still fit into one commit.
	if proto.Size(change) > MaxRestoredBytes {
		change.AddedNames = nil
		for _, stored := range change.Tables {
			if stored.Table != nil {
				stored.Table.ImplicitNames = nil
			}
		}
	}
}

// listReplacedEntries returns the committed versions of the changed entries.
func (t *Transaction) listReplacedEntries() (replaced []catalog.Entry) {
	for _, change := range t.changes {
		replaced = appendEntry(replaced, change.committed)
	}
	for _, change := range t.objectChanges {
		replaced = appendEntry(replaced, change.committed)
	}
	return replaced
}
