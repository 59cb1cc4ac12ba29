package ddl

import (
	"context"
	"errors"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/sequence"
)

// sequenceAssignment is a setval that waits for the commit, because the transaction has changed the sequence or its table.
// As in PostgreSQL it outlasts a rollback, unless that undoes an earlier change of the sequence's values.
type sequenceAssignment struct {
	id                 uint32
	previous, assigned *catalog.Sequence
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

// AssignSequence is setval as a change of the transaction.
func (t *Transaction) AssignSequence(ctx context.Context, target *catalog.Object, value int64, isCalled bool) error {
	assigned, err := t.manager.buildAssignment(ctx, t.schema, target, value, isCalled)
	if err == nil {
		t.assignments = append(t.assignments, sequenceAssignment{target.ID, t.schema.GetObject(target.ID).Sequence, assigned})
		t.replaceSequence(target.ID, assigned)
	}
	return err
}

func (t *Transaction) replaceSequence(id uint32, definition *catalog.Sequence) {
	current := t.schema.GetObject(id)
	next := current.Clone()
	next.Sequence = definition
	t.replaceObject(current, next)
}

// AssignSequence is setval, committed at once.
func (m *Manager) AssignSequence(ctx context.Context, target *catalog.Object, value int64, isCalled bool) error {
	return m.commitSequences(ctx, func(schema *catalog.Catalog) (map[uint32]*catalog.Sequence, error) {
		assigned, err := m.buildAssignment(ctx, schema, target, value, isCalled)
		return map[uint32]*catalog.Sequence{target.ID: assigned}, err
	})
}

// replayAssignments returns, by ID, the definitions that result from the assignments which still apply to schema.
func replayAssignments(schema *catalog.Catalog, assignments []sequenceAssignment) map[uint32]*catalog.Sequence {
	definitions := map[uint32]*catalog.Sequence{}
	for _, assignment := range assignments {
		current := definitions[assignment.id]
		if object := schema.GetObject(assignment.id); current == nil && object != nil {
			current = object.Sequence
		}
		if current != nil && sequence.CompareVersions(current, assignment.previous) == 0 {
			next := new(*current)
			next.Origin, next.First, next.SkipsFirst = assignment.assigned.Origin, assignment.assigned.First, assignment.assigned.SkipsFirst
			definitions[assignment.id] = next
		}
	}
	return definitions
}

// commitAssignments follows the end of a transaction. It changes nothing if that has committed them.
func (m *Manager) commitAssignments(ctx context.Context, assignments []sequenceAssignment) error {
	return m.commitSequences(ctx, func(schema *catalog.Catalog) (map[uint32]*catalog.Sequence, error) {
		return replayAssignments(schema, assignments), nil
	})
}

// commitSequences commits, on their own, the definitions that build derives from the current catalog.
func (m *Manager) commitSequences(ctx context.Context, build func(*catalog.Catalog) (map[uint32]*catalog.Sequence, error)) error {
	return m.commitChange(ctx, func(snapshot *kv.Snapshot) (*metapb.CatalogChange, error) {
		schema, err := m.LoadCatalog(snapshot)
		if err != nil {
			return nil, err
		}
		definitions, err := build(schema)
		if err != nil || len(definitions) == 0 {
			return nil, err
		}
		changes, err := encodeSequenceChanges(schema, definitions, nil)
		return &metapb.CatalogChange{Tables: changes}, err
	})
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
