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

// sequenceAssignment is a setval that the transaction has committed on its own, and that outlasts a rollback.
type sequenceAssignment struct {
	id       uint32
	assigned *catalog.Sequence
	// replaced is the table or object that stored the sequence before.
	replaced catalog.Entry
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
		return nil, newConcurrentChangeError(target)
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
		assigned, err := t.manager.buildAssignment(ctx, t.schema, target, value, isCalled)
		if err == nil {
			t.replaceSequence(target.ID, assigned)
		}
		return err
	}
	assignment, err := t.manager.commitAssignment(ctx, target, value, isCalled, t.fenceRemovals)
	if err == nil {
		t.assignments = append(t.assignments, assignment)
		t.adoptAssignment(assignment)
	}
	return err
}

// InheritAssignments takes over the setval calls of discarded, which outlast its rollback to a savepoint.
func (t *Transaction) InheritAssignments(discarded *Transaction) {
	t.assignments = slices.Clone(discarded.assignments)
}

// adoptEarlierAssignments follows a statement, which at a fixed snapshot may have changed an entry's version from before a
// setval. If it has altered or dropped the sequence itself, the conflict remains.
func (t *Transaction) adoptEarlierAssignments() {
	for _, assignment := range t.assignments {
		if t.schema.GetObject(assignment.id) != nil && !t.hasAlteredSequence(assignment.id) {
			t.adoptAssignment(assignment)
		}
	}
}

// adoptAssignment moves any pending change of the entry that assignment has replaced onto the entry's new version.
func (t *Transaction) adoptAssignment(assignment sequenceAssignment) {
	id, version := assignment.replaced.GetID(), assignment.replaced.GetVersion()
	if change := t.changes[id]; change != nil && change.committed != nil && change.committed.Version == version {
		table := change.committed.Clone()
		table.Version, table.OldestWritableVersion = version+1, cmp.Or(table.OldestWritableVersion, version)
		for position := range table.Columns {
			if column := &table.Columns[position]; column.GetSequenceID() == assignment.id {
				column.Sequence = *assignment.assigned
			}
		}
		table.BuildLayouts()
		change.committed = table
	} else if change := t.objectChanges[id]; change.committed != nil && change.committed.Version == version {
		change.committed = change.committed.Clone()
		change.committed.Version, change.committed.Sequence = version+1, assignment.assigned
		t.objectChanges[id] = change
	} else {
		return
	}
	t.replaceSequence(assignment.id, assignment.assigned)
}

func (t *Transaction) replaceSequence(id uint32, definition *catalog.Sequence) {
	current := t.schema.GetObject(id)
	next := current.Clone()
	next.Sequence = definition
	t.replaceObject(current, next)
}

// AssignSequence is setval, committed at once.
func (m *Manager) AssignSequence(ctx context.Context, target *catalog.Object, value int64, isCalled bool) error {
	_, err := m.commitAssignment(ctx, target, value, isCalled, nil)
	return err
}

// commitAssignment commits a setval on its own. The table of target keeps its write fence if that is among ownFences.
func (m *Manager) commitAssignment(ctx context.Context, target *catalog.Object, value int64, isCalled bool, ownFences []*metapb.FenceChange) (sequenceAssignment, error) {
	assignment := sequenceAssignment{id: target.ID}
	err := m.commitChange(ctx, func(snapshot *kv.Snapshot) (*metapb.CatalogChange, error) {
		schema, err := m.LoadCatalog(snapshot)
		if err != nil {
			return nil, err
		}
		assignment.assigned, err = m.buildAssignment(ctx, schema, target, value, isCalled)
		if err != nil {
			return nil, err
		}
		changes, err := encodeSequenceChanges(schema, map[uint32]*catalog.Sequence{target.ID: assignment.assigned}, nil)
		if err != nil {
			return nil, err
		}
		assignment.replaced = schema.GetEntry(changes[0].TableId)
		fence := snapshot.Catalog.GetTable(changes[0].TableId).GetWriteFence()
		if slices.ContainsFunc(ownFences, func(own *metapb.FenceChange) bool { return own.TransactionId == fence.GetTransactionId() }) {
			changes[0].Table.WriteFence = fence
		}
		return &metapb.CatalogChange{Tables: changes}, nil
	})
	return assignment, err
}

// advanceSequence returns the definition with which current gives only values after last, also from the blocks of gateways.
func (s *statement) advanceSequence(current *catalog.Sequence, last int64) (*catalog.Sequence, error) {
	next := new(*current)
	if sequence.IsAfter(next, next.First, last) {
		return next, nil
	}
	// A sequence that has reached last keeps its counter, so that its concurrent use does not fail the commit.
	if err := sequence.DiscardReserved(s.ctx, s.manager.client, next); err != nil || next.SkipsFirst && !sequence.IsAfter(next, last, next.First) {
		return next, err
	}
	err := s.replaceCounter(next)
	sequence.SkipThrough(next, last)
	return next, err
}

// encodeSequenceChanges returns the changes that store definitions, which has sequences of schema by ID.
// Those inside replacement, which may be nil, are only set there: the caller stores that table.
func encodeSequenceChanges(schema *catalog.Catalog, definitions map[uint32]*catalog.Sequence, replacement *catalog.Table) (changes []*metapb.TableChange, errs error) {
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
		change, err := newTableChange(current, next, true)
		changes, errs = append(changes, change), errors.Join(errs, err)
	}
	return changes, errs
}
