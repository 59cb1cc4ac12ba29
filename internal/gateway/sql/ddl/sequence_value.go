package ddl

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/sequence"
)

// ErrOutdatedAssignment marks the 40001 of a setval whose value may be a table's maximum from before the inserts of a lock's holder.
var ErrOutdatedAssignment = errors.New("the query of setval read a table before a concurrent transaction ended")

// SequenceAssigner is a transaction that calls setval.
type SequenceAssigner interface {
	Locker
	// GetQueryRead describes the running query, or returns nil if that reads no table.
	GetQueryRead() *QueryRead
	// ListAssignments returns the transaction's committed setval calls in order.
	ListAssignments() []SequenceAssignment
}

// QueryRead is the snapshot at which a query reads tables.
type QueryRead struct {
	Catalog   *kv.Catalog
	Timestamp uint64
}

// SequenceAssignment is a setval that the transaction has committed on its own, and that outlasts a rollback.
type SequenceAssignment struct {
	id                 uint32
	replaced, assigned *catalog.Sequence
	// entryID is that of the table or object that stores the sequence.
	entryID         uint32
	replacedVersion uint64
}

// SkipAssignedVersions returns the last version of an entry that only assignments separate from entryVersion.
func SkipAssignedVersions(assignments []SequenceAssignment, entryID uint32, entryVersion uint64) uint64 {
	for _, assignment := range assignments {
		if assignment.entryID == entryID && assignment.replacedVersion == entryVersion {
			entryVersion++
		}
	}
	return entryVersion
}

// HasChangedSequence reports whether the commit stores the sequence with the ID.
func (t *Transaction) HasChangedSequence(id uint32) bool {
	if changed := t.schema.GetObject(id); changed != nil && changed.IsInTable {
		return t.changes[changed.Dependencies[0].ID] != nil
	}
	_, isChanged := t.objectChanges[id]
	return isChanged
}

// buildAssignment returns the definition that setval gives to target as it is in schema.
func (m *Manager) buildAssignment(ctx context.Context, schema *catalog.Catalog, target *catalog.Object, value int64, isCalled bool) (*catalog.Sequence, error) {
	current := schema.GetObject(target.ID)
	if current == nil {
		return nil, NewConcurrentChangeError(target)
	}
	if low, high := current.Sequence.GetBounds(); value < low || value > high {
		return nil, sqlerror.Newf(pgerrcode.NumericValueOutOfRange, `setval: value %d is out of bounds for sequence "%s" (%d..%d)`, value, current.Name, low, high)
	}
	assigned := new(*current.Sequence)
	err := sequence.Rebase(ctx, m.client, assigned)
	assigned.First, assigned.SkipsFirst = value, isCalled
	return assigned, err
}

// hasAlteredSequence reports whether the transaction has created the sequence with the ID, or changed its values or options.
func (t *Transaction) hasAlteredSequence(id uint32) bool {
	if !t.HasChangedSequence(id) {
		return false
	}
	working, committed := t.schema.GetObject(id), t.objectChanges[id].committed
	if working != nil && working.IsInTable {
		committed = nil
		if table := t.changes[working.Dependencies[0].ID].committed; table != nil {
			sequences := table.ListSequenceObjects()
			if index := slices.IndexFunc(sequences, func(other *catalog.Object) bool { return other.ID == id }); index >= 0 {
				committed = sequences[index]
			}
		}
	}
	return working == nil || committed == nil || slices.Contains(t.alteredCounterIDs, working.Sequence.CounterID) ||
		sequence.CompareVersions(working.Sequence, committed.Sequence) != 0 || working.Sequence.SizeBytes != committed.Sequence.SizeBytes
}

// AssignSequence is setval. As in PostgreSQL it is committed at once, unless the transaction has altered the sequence.
func (t *Transaction) AssignSequence(ctx context.Context, target *catalog.Object, value int64, isCalled bool) error {
	if t.hasAlteredSequence(target.ID) {
		if err := t.checkResetVersion(true, target.ID); err != nil {
			return err
		}
		// A change of a column's type alters its sequence without the lock.
		if err := t.host.LockObjects(ctx, metapb.ModeSchemaChange, target.ID); err != nil {
			return err
		}
		if err := t.checkUsersAreVisible(ctx, target.ID); err != nil {
			return err
		}
		assigned, err := t.manager.buildAssignment(ctx, t.schema, target, value, isCalled)
		if err == nil {
			t.replaceSequence(target.ID, assigned)
		}
		return err
	}
	assignment, err := t.manager.AssignSequence(ctx, t.host, target, value, isCalled)
	if err == nil {
		t.host.RecordAssignment(assignment)
		t.adoptAssignment(assignment)
	}
	return err
}

// adoptEarlierAssignments lets a change at a fixed snapshot start from the versions that the transaction's setval calls have committed.
func (t *Transaction) adoptEarlierAssignments() {
	for _, assignment := range t.host.ListAssignments() {
		t.adoptAssignment(assignment)
	}
}

// adoptAssignment moves the entry that assignment has replaced, with any pending change, onto the entry's new version.
func (t *Transaction) adoptAssignment(assignment SequenceAssignment) {
	id := assignment.entryID
	tableChange := t.changes[id]
	objectChange, hasObjectChange := t.objectChanges[id]
	switch {
	case tableChange != nil:
		if tableChange.committed == nil || tableChange.committed.Version != assignment.replacedVersion {
			return
		}
		tableChange.committed = assignment.applyToTable(tableChange.committed)
	case hasObjectChange:
		if objectChange.committed == nil || objectChange.committed.Version != assignment.replacedVersion {
			return
		}
		objectChange.committed = assignment.applyToObject(objectChange.committed)
		t.objectChanges[id] = objectChange
	default:
		if entry := t.schema.GetEntry(id); entry == nil || entry.GetVersion() != assignment.replacedVersion {
			return
		} else if table, isTable := entry.(*catalog.Table); isTable {
			t.setEntry(id, assignment.applyToTable(table))
		} else {
			t.setEntry(id, assignment.applyToObject(entry.(*catalog.Object)))
		}
		return
	}
	t.replaceSequence(assignment.id, assignment.assigned)
}

func (a SequenceAssignment) applyToTable(replaced *catalog.Table) *catalog.Table {
	table := replaced.Clone()
	table.Version, table.OldestWritableVersion = a.replacedVersion+1, cmp.Or(table.OldestWritableVersion, a.replacedVersion)
	for position := range table.Columns {
		if column := &table.Columns[position]; column.GetSequenceID() == a.id {
			column.Sequence, column.SequenceObject.ID = *a.assigned, a.id
		}
	}
	table.BuildLayouts()
	return table
}

func (a SequenceAssignment) applyToObject(replaced *catalog.Object) *catalog.Object {
	object := replaced.Clone()
	object.Version, object.Sequence = a.replacedVersion+1, a.assigned
	return object
}

func (t *Transaction) replaceSequence(id uint32, definition *catalog.Sequence) {
	current := t.schema.GetObject(id)
	next := current.Clone()
	next.Sequence = definition
	t.replaceObject(current, next)
}

// AssignSequence is setval, committed at once. It does not wait for the users of target.
func (m *Manager) AssignSequence(ctx context.Context, assigner SequenceAssigner, target *catalog.Object, value int64, isCalled bool) (assignment SequenceAssignment, err error) {
	err = commitWithTableLock(ctx, assigner, getStoringEntryID(target), true, func() (err error) {
		assignment, err = m.commitAssignment(ctx, assigner, target, value, isCalled)
		return err
	})
	if err != nil {
		return assignment, err
	}
	return assignment, sequence.PublishChange(ctx, m.client)
}

func (m *Manager) commitAssignment(ctx context.Context, assigner SequenceAssigner, target *catalog.Object, value int64, isCalled bool) (SequenceAssignment, error) {
	assignment := SequenceAssignment{id: target.ID}
	err := m.CommitChange(ctx, func(snapshot *kv.Snapshot) (*metapb.CatalogChange, error) {
		schema, err := m.LoadCatalog(snapshot)
		if err != nil {
			return nil, err
		}
		assignment.assigned, err = m.buildAssignment(ctx, schema, target, value, isCalled)
		if err != nil {
			return nil, err
		}
		assignment.replaced = schema.GetObject(target.ID).Sequence
		changes, err := EncodeSequenceChanges(schema, map[uint32]*catalog.Sequence{target.ID: assignment.assigned}, nil)
		if err != nil {
			return nil, err
		}
		assignment.entryID, assignment.replacedVersion = changes[0].TableId, changes[0].ExpectedVersion
		if m.hasMissedMigration(assigner, assignment) {
			err = errors.Join(NewConcurrentChangeError(target), ErrOutdatedAssignment)
		}
		return &metapb.CatalogChange{Tables: changes}, err
	})
	return assignment, err
}

// hasMissedMigration reports whether the holder of a strong lock may have changed the entry that stores the sequence of assignment
// since the running query read its tables. In PostgreSQL, that query would have waited for a migration of the table.
func (m *Manager) hasMissedMigration(assigner SequenceAssigner, assignment SequenceAssignment) bool {
	read := assigner.GetQueryRead()
	if read == nil || m.hasStrongLocks() && m.client.Mirror.GetLatestView().Announcements.Version <= read.Timestamp {
		return false
	}
	return SkipAssignedVersions(assigner.ListAssignments(), assignment.entryID, read.Catalog.GetTable(assignment.entryID).GetVersion()) != assignment.replacedVersion
}

// AdvanceSequence returns the definition with which current gives only values after last, also from the blocks of gateways.
func (t *Transaction) AdvanceSequence(ctx context.Context, current *catalog.Sequence, last int64) (*catalog.Sequence, error) {
	next := new(*current)
	if sequence.IsAfter(next, next.First, last) {
		return next, nil
	}
	// A sequence that has reached last keeps its counter, so that its concurrent use does not fail the commit.
	if err := sequence.DiscardReserved(ctx, t.manager.client, next); err != nil || next.SkipsFirst && !sequence.IsAfter(next, last, next.First) {
		return next, err
	}
	err := t.replaceCounter(ctx, next)
	sequence.SkipThrough(next, last)
	return next, err
}

// EncodeSequenceChanges returns the changes that store definitions, which has sequences of schema by ID.
// Those inside replacement, which may be nil, are only set there: the caller stores that table.
func EncodeSequenceChanges(schema *catalog.Catalog, definitions map[uint32]*catalog.Sequence, replacement *catalog.Table) (changes []*metapb.TableChange, errs error) {
	tables := map[*catalog.Table]*catalog.Table{}
	for id, definition := range definitions {
		current := schema.GetObject(id)
		if !current.IsInTable {
			next := current.Clone()
			next.Sequence = definition
			change, err := objectChange{committed: current, working: next}.encode()
			changes, errs = append(changes, change), errors.Join(errs, err)
			continue
		}
		table, position := schema.FindOwningColumn(current)
		next := replacement
		if next == nil || next.ID != table.ID {
			if tables[table] == nil {
				tables[table] = table.Clone()
			}
			next = tables[table]
		}
		column := &next.Columns[position]
		column.Sequence, column.SequenceObject.ID = *definition, id
	}
	for current, next := range tables {
		change, err := NewTableChange(current, next, true)
		changes, errs = append(changes, change), errors.Join(errs, err)
	}
	return changes, errs
}
