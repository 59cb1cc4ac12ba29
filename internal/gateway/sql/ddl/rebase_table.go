package ddl

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// A standalone ANALYZE, and setval of a column's sequence, store a version of a table without waiting for a validation, an ANALYZE or a
// new view of it. Those changes rely on neither the statistics nor the position of a sequence, and so move onto such a version.

// replaceTableRebasably is replaceTable for such a change. It must keep the writers, leave the sequences alone, and not conflict with a
// concurrent new dependent of the table, whose version has an unchanged definition.
func (t *Transaction) replaceTableRebasably(previous, next *catalog.Table) {
	earlier := t.changes[previous.ID]
	isRebasable := t.manager.hasStrongLocks() && (earlier == nil || earlier.isRebasable)
	t.replaceTable(previous, next, true)
	t.changes[previous.ID].isRebasable = isRebasable
}

// findNewBase returns the later version of the table in schema if c, which may be nil, holds for it too. Otherwise it returns nil.
func (c *pendingChange) findNewBase(schema *catalog.Catalog) *catalog.Table {
	if c == nil || !c.isRebasable || !c.isUnprotected() {
		return nil
	}
	later, exists := schema.GetEntry(c.committed.ID).(*catalog.Table)
	if !exists || later.Version <= c.committed.Version || later.IsUnverified {
		return nil
	}
	// Equal definitions do not suffice: a constraint may have been dropped, violated and added again. Either step ends the earlier writers.
	if later.OldestWritableVersion == 0 || later.OldestWritableVersion > c.committed.Version {
		return nil
	}
	expected := copySequencePositions(c.committed, later)
	expected.Statistics = later.Statistics
	if !hasSameDescriptor(expected, later) {
		return nil
	}
	return later
}

// copySequencePositions returns a clone of table with the fields that setval has set in source.
func copySequencePositions(table, source *catalog.Table) *catalog.Table {
	table = table.Clone()
	for position := range min(len(table.Columns), len(source.Columns)) {
		if to, from := &table.Columns[position], &source.Columns[position]; to.GetSequenceID() == from.GetSequenceID() {
			to.Sequence.Origin, to.Sequence.First, to.Sequence.SkipsFirst = from.Sequence.Origin, from.Sequence.First, from.Sequence.SkipsFirst
			to.SequenceObject.ID = from.SequenceObject.ID
		}
	}
	return table
}

func hasSameDescriptor(a, b *catalog.Table) bool {
	encodedA, errorA := a.EncodeDescriptor()
	encodedB, errorB := b.EncodeDescriptor()
	return errorA == nil && errorB == nil && bytes.Equal(encodedA, encodedB)
}

func (t *Transaction) hasRebasableChange() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(t.changes)), func(change *pendingChange) bool { return change.isRebasable })
}

// rebaseTables moves each change onto its new base at the snapshot of reader. No schema statement may be running, since it could
// store a table that it has resolved before, and so undo a setval.
func (t *Transaction) rebaseTables(reader *kv.Reader) error {
	if !t.hasRebasableChange() {
		return nil
	}
	schema, err := t.manager.LoadCatalog(reader.Snapshot())
	if err != nil {
		return err
	}
	for id, change := range t.changes {
		base := change.findNewBase(schema)
		if base == nil {
			continue
		}
		working := copySequencePositions(change.working, base)
		working.Version, working.OldestWritableVersion = base.Version, base.OldestWritableVersion
		if working.Statistics == change.committed.Statistics {
			working.Statistics = base.Statistics
		}
		working.BuildLayouts()
		change.committed, change.working = base, working
		t.setEntry(id, working)
	}
	return nil
}

// rebaseTablesOntoLatest precedes the commit.
func (t *Transaction) rebaseTablesOntoLatest(ctx context.Context) error {
	if !t.hasRebasableChange() {
		return nil
	}
	return t.manager.WithSnapshot(ctx, t.rebaseTables)
}
