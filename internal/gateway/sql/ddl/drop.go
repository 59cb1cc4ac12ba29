package ddl

import (
	"cmp"
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

func (s *statement) dropObjects(node *pg.DropStmt) error {
	kind, isEntry := entryKinds[node.RemoveType]
	if !isEntry && node.RemoveType != pg.ObjectType_OBJECT_INDEX {
		return sqlerror.NewUnsupported("DROP " + syntaxtree.FormatEnumName(node.RemoveType.String(), "OBJECT_"))
	}
	// All names are resolved in the catalog from before the statement.
	before := &Transaction{host: s.host, schema: s.schema}
	for _, object := range node.Objects {
		var err error
		if isEntry {
			err = s.dropNamedEntry(before, kind, object, node.Behavior)
		} else {
			err = s.dropIndex(before, object)
		}
		if err != nil && s.skipIfUndefined(err, node.MissingOk) != nil {
			return err
		}
	}
	return s.dropDependents(before.schema, node.Behavior)
}

func (s *statement) dropNamedEntry(before *Transaction, kind catalog.Kind, name *pg.Node, behavior pg.DropBehavior) error {
	entry, err := before.findEntry(kind, name)
	entry, err = requireDroppable(before, entry, err)
	if err != nil {
		return err
	}
	if sequence := s.schema.GetObject(entry.GetID()); sequence != nil && sequence.IsInTable {
		if err := s.detachSequence(sequence, pgerrcode.DependentObjectsStillExist); err != nil {
			return err
		}
	}
	s.dropEntry(entry.GetID())
	return s.dropMembers(entry, behavior)
}

// dropMembers follows the drop of entry, which may be a schema.
func (s *statement) dropMembers(entry catalog.Entry, behavior pg.DropBehavior) error {
	if entry.GetKind() != catalog.KindSchema {
		return nil
	}
	for _, member := range s.listMembers(entry.GetName()) {
		if err := s.checkCascade(entry, catalog.DescribeEntry(member), behavior); err != nil {
			return err
		}
		s.dropEntry(member.GetID())
	}
	return nil
}

// dropEntry drops the entry with the ID, if it still exists. dropDependents must follow.
func (s *statement) dropEntry(id uint32) {
	for _, sequence := range catalog.ListHeldSequences(s.schema.GetEntry(id)) {
		s.droppedCounters = append(s.droppedCounters, sequence.GetCounterName())
	}
	switch entry := s.schema.GetEntry(id).(type) {
	case *catalog.Table:
		s.replaceTable(entry, nil, false)
	case *catalog.Object:
		s.replaceObject(entry, nil)
	}
}

func (s *statement) dropIndex(before *Transaction, node *pg.Node) error {
	table, index, err := before.findNamedIndex(node)
	table, err = requireDroppable(before, table, err)
	if err != nil {
		return err
	}
	if name := index.Name; index.IsConstraint || index == table.GetPrimaryIndex() {
		return sqlerror.Newf(pgerrcode.DependentObjectsStillExist,
			"cannot drop index %s because constraint %s on table %s requires it", name, name, table.Name)
	}
	table, _ = s.schema.GetTable(table.GetKey())
	next := table.Clone()
	removeIndex(next, index.ID)
	s.replaceTable(table, next, false)
	return nil
}

func removeIndex(table *catalog.Table, id uint32) {
	table.Indexes = slices.DeleteFunc(table.Indexes, func(index *catalog.Index) bool { return index.ID == id })
}

// dropColumn hides the column, and drops the indexes and constraints of table that use it. It rewrites no row.
func (s *statement) dropColumn(table *catalog.Table, name string, isOptional bool) error {
	positions, err := findColumns(table, []string{name})
	if err != nil {
		return s.skipOrFail(err, isOptional)
	}
	position := positions[0]
	column := &table.Columns[position]
	if slices.Contains(table.GetPrimaryIndex().ListKeyPositions(), position) || len(table.ListVisibleColumns()) == 1 {
		return sqlerror.NewUnsupported("dropping a column of the primary key or the only column")
	}
	if column.Identity != catalog.IdentityNone {
		s.droppedCounters = append(s.droppedCounters, column.Sequence.GetCounterName())
	}
	table.Checks = slices.DeleteFunc(table.Checks, func(check catalog.Check) bool { return slices.Contains(check.Expression.ListColumns(), position) })
	table.ForeignKeys = slices.DeleteFunc(table.ForeignKeys, func(key catalog.ForeignKey) bool { return slices.Contains(key.Columns, position) })
	primary := table.GetPrimaryIndex()
	primary.PrimaryIncludeColumns = slices.DeleteFunc(slices.Clone(primary.PrimaryIncludeColumns), func(included int) bool { return included == position })
	*column = catalog.Column{Name: name, Type: column.Type.GetPhysicalType(), Hidden: true, IsDropped: true}
	table.Indexes = slices.DeleteFunc(table.Indexes, func(index *catalog.Index) bool { return hasDroppedColumn(table, index) })
	return nil
}

func hasDroppedColumn(table *catalog.Table, index *catalog.Index) bool {
	return slices.ContainsFunc(index.ListRequiredColumns(), func(position int) bool { return table.Columns[position].IsDropped })
}

// replaceIndexes empties table by giving every index a new ID. Older snapshots still read the old ones.
func (s *statement) replaceIndexes(table *catalog.Table) (err error) {
	table.Statistics = nil
	table.Indexes = slices.DeleteFunc(table.Indexes, func(index *catalog.Index) bool { return index.State == catalog.IndexBuilding })
	for _, index := range table.Indexes {
		index.ID, err = s.manager.reserveID(s.ctx)
		if err != nil {
			return err
		}
		s.unstagedSplitKeys[index.ID] = table.ListSplitKeys(index, catalog.EvenSplit{}, nil)
	}
	return nil
}

func (s *statement) truncateTables(node *pg.TruncateStmt) error {
	tables, err := s.listTruncatedTables(node)
	if err == nil && node.RestartSeqs {
		err = s.lockRestartedSequences(tables)
	}
	if err != nil {
		return err
	}
	for _, table := range tables {
		next := table.Clone()
		if err := s.replaceIndexes(next); err != nil {
			return err
		}
		for position := range next.Columns {
			if column := &next.Columns[position]; node.RestartSeqs && column.Identity != catalog.IdentityNone {
				if err := s.restartSequence(column, column.Sequence.Start); err != nil {
					return err
				}
			}
		}
		s.replaceTable(table, next, false)
		s.changes[table.ID].isTruncated = true
		if node.RestartSeqs {
			err = cmp.Or(err, s.restartOwnedSequences(table))
		}
	}
	s.recordTruncation(node, tables)
	return err
}
