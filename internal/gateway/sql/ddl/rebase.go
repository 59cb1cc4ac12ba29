package ddl

import (
	"errors"
	"slices"

	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// Rebase moves the uncommitted changes onto committed, the catalog of a later snapshot, and returns the result.
func (t *Transaction) Rebase(committed *catalog.Catalog) (*catalog.Catalog, error) {
	if committed.Version == t.baseVersion {
		return t.schema, nil
	}
	var replaced, added []catalog.Entry
	for _, change := range t.changes {
		replaced, added = appendEntry(replaced, change.committed), appendEntry(added, change.working)
	}
	for _, change := range t.objectChanges {
		replaced, added = appendEntry(replaced, change.committed), appendEntry(added, change.working)
	}
	replacedIDs := map[uint32]bool{}
	for _, entry := range replaced {
		if !isSameDefinition(entry, committed.GetEntry(entry.GetID())) && t.changes[entry.GetID()].findNewBase(committed) == nil {
			return nil, NewConcurrentChangeError(entry)
		}
		replacedIDs[entry.GetID()] = true
	}
	entries := slices.DeleteFunc(committed.ListEntries(), func(entry catalog.Entry) bool { return replacedIDs[entry.GetID()] })
	if err := checkNamesAreFree(added, entries); err != nil {
		return nil, err
	}
	// An unchanged catalog keeps its version, and so its cached plans.
	if rebased := catalog.NewFromEntries(t.newPrivateVersion(), append(entries, added...)); !slices.Equal(rebased.ListEntries(), t.schema.ListEntries()) {
		if err := t.checkRequirements(committed); err != nil {
			return nil, err
		}
		t.schema = t.host.ApplySearchPath(rebased)
	}
	t.baseVersion = committed.Version
	return t.schema, nil
}

// errNameTaken marks the error about a name that a concurrent transaction has taken.
var errNameTaken = errors.New("a concurrent transaction has taken the name")

// checkNamesAreFree fails if one of others has a name of added. No catalog can have both, since statements, foreign keys and the
// members of a schema find an entry by its name.
func checkNamesAreFree(added, others []catalog.Entry) error {
	addedByName := map[string]catalog.Entry{}
	for _, entry := range added {
		for _, name := range catalog.ListExplicitNames(entry) {
			addedByName[name] = entry
		}
	}
	for _, other := range others {
		for _, name := range catalog.ListExplicitNames(other) {
			entry := addedByName[name]
			if entry == nil || name == "" {
				continue
			}
			if !entry.GetKind().IsRelation() {
				name = entry.GetName()
			}
			return errors.Join(entry.GetKind().NewDuplicateError(name).WithDetail("A concurrent transaction has committed that name."), errNameTaken)
		}
	}
	return nil
}

// SaveBase returns a function that undoes the calls of Rebase since. Rebasing onto the earlier catalog would fail, since it
// lacks the versions that the transaction's setval calls have committed.
func (t *Transaction) SaveBase() (restore func()) {
	schema, baseVersion := t.schema, t.baseVersion
	return func() { t.schema, t.baseVersion = schema, baseVersion }
}

// appendEntry appends entry unless it is nil.
func appendEntry[T interface {
	*catalog.Table | *catalog.Object
	catalog.Entry
}](entries []catalog.Entry, entry T) []catalog.Entry {
	if entry == nil {
		return entries
	}
	return append(entries, entry)
}

// ListScannedTableIDs returns the tables whose changes hold only for as long as no other transaction writes to them.
func (t *Transaction) ListScannedTableIDs() (tableIDs []uint32) {
	for id, change := range t.changes {
		if change.scanTimestamp != 0 {
			tableIDs = append(tableIDs, id)
		}
	}
	return tableIDs
}
