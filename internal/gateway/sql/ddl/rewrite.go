package ddl

import (
	"cmp"
	"math"
	"slices"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/mutation"
)

// rewriteRows replaces current, which is a changed version of source, by next. It copies the rows of source into new
// indexes of next, after convert has changed each.
func (s *statement) rewriteRows(source, current, next *catalog.Table, convert func(row []types.Datum) error) error {
	mayHaveRows, err := s.dependOnRows(current)
	if err == nil && mayHaveRows {
		err = s.replaceIndexes(next)
	}
	if err != nil {
		return err
	}
	s.replaceTable(current, next, false)
	if !mayHaveRows {
		return nil
	}
	compiled, err := compileValidConstraints(next)
	if err := cmp.Or(err, s.StageIndexes(s.ctx)); err != nil {
		return err
	}
	writes := s.host.GetWrites()
	writer, row := mutation.Writer{Sink: writes}, make([]types.Datum, len(next.Columns))
	writer.SetHost(writerHost{s})
	err = s.scanRows(s.host.GetReader(), source, func(sourceRow []types.Datum) error {
		copy(row, sourceRow)
		err := convert(row)
		if err == nil {
			err = compiled.CheckRow(s.evaluation, row)
		}
		for i := 0; i < len(next.Indexes) && err == nil; i++ {
			err = writer.InsertEntry(next.Indexes[i], row)
		}
		if err != nil {
			return err
		}
		return writes.FlushIfFull(s.ctx)
	})
	if err == nil {
		err = writes.EndStatement(s.ctx)
	}
	return convertDuplicateError(next, err)
}

// beginKeyChange returns a changed version of table for rewriteRows, and a copy of it without its primary index.
func (s *statement) beginKeyChange(table *catalog.Table) (current, next *catalog.Table) {
	current, next = table.Clone(), table.Clone()
	s.replaceTable(table, current, false)
	next.Indexes = next.Indexes[1:]
	return current, next
}

// promoteLastIndex makes the index that was added last the primary one.
func promoteLastIndex(table *catalog.Table) {
	last := len(table.Indexes) - 1
	table.Indexes = slices.Concat(table.Indexes[last:], table.Indexes[:last])
}

// addPrimaryKeyToRows stores the rows by the new key, so that the table is as if it had been created with it.
func (s *statement) addPrimaryKeyToRows(table *catalog.Table, key tableConstraint) error {
	if table.GetPrimaryIndex().IsConstraint {
		return newMultiplePrimaryKeysError(table)
	}
	if err := s.getRoles().CheckSchemaCreate(table.GetProperties()); err != nil {
		return err
	}
	current, next := s.beginKeyChange(table)
	if err := s.addPrimaryKey(next, []tableConstraint{key}, nil); err != nil {
		return err
	}
	promoteLastIndex(next)
	position := table.GetPrimaryIndex().KeyColumns[0].Position
	hidden := &next.Columns[position]
	s.droppedCounters = append(s.droppedCounters, hidden.Sequence.GetCounterName())
	*hidden = catalog.Column{Name: hidden.Name, Type: hidden.Type, Hidden: true}
	return s.rewriteRows(table, current, next, func(row []types.Datum) error {
		row[position] = types.Null
		return nil
	})
}

// dropPrimaryKey stores the rows by a hidden key. Its sequence ascends from 1, so the existing rows get negative values.
func (s *statement) dropPrimaryKey(table *catalog.Table) error {
	current, next := s.beginKeyChange(table)
	if err := s.addHiddenKey(next, nil); err != nil {
		return err
	}
	promoteLastIndex(next)
	value := int64(math.MinInt64)
	return s.rewriteRows(table, current, next, func(row []types.Datum) error {
		row[len(row)-1] = types.NewInt(value)
		value++
		return nil
	})
}

// markRewrite returns the table that change stores. Its CopiedIndexID tells logical replication to ignore the new indexes.
func (t *Transaction) markRewrite(change *pendingChange) *catalog.Table {
	if change.committed == nil || change.working == nil || change.keepsPrimaryIndex() || change.working.HasTextFormat {
		return change.working
	}
	marked := change.working.Clone()
	marked.CopiedIndexID = 0
	if t.host.GetWrites().AcceptsEvents() || !change.isTruncated && !t.host.HasWritten(marked.ID) {
		marked.CopiedIndexID = change.committed.GetPrimaryIndex().ID
	}
	return marked
}
