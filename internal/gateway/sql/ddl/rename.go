package ddl

import (
	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

func getRenameCommand(node *pg.RenameStmt) string {
	kind := node.RenameType
	switch kind {
	case pg.ObjectType_OBJECT_COLUMN:
		kind = node.RelationType
	case pg.ObjectType_OBJECT_TABCONSTRAINT:
		kind = pg.ObjectType_OBJECT_TABLE
	}
	return "ALTER " + syntaxtree.FormatEnumName(kind.String(), "OBJECT_")
}

func (s *statement) renameObject(node *pg.RenameStmt) error {
	objectType := node.RenameType
	switch objectType {
	case pg.ObjectType_OBJECT_ROLE:
		return s.getRoles().RenameRole(node.Subname, node.Newname)
	case pg.ObjectType_OBJECT_SCHEMA:
		return s.renameSchema(node.Subname, node.Newname)
	case pg.ObjectType_OBJECT_COLUMN, pg.ObjectType_OBJECT_TABCONSTRAINT:
		return s.renameTablePart(node)
	case pg.ObjectType_OBJECT_TABLE, pg.ObjectType_OBJECT_INDEX:
		// As in PostgreSQL, either command renames any kind of relation.
		if table, index := s.findIndex(node.Relation); index != nil {
			if _, err := requireOwned(s.Transaction, table, nil); err != nil {
				return err
			}
			return s.renameIndex(table, index.Name, node.Newname)
		}
		objectType = pg.ObjectType_OBJECT_TABLE
	}
	entry, err := s.resolveAlteredEntry(objectType, wrapName(node.Relation, node.Object))
	if err != nil {
		return s.skipIfUndefined(err, node.MissingOk)
	}
	return s.moveEntry(entry.GetID(), entry.GetProperties().GetSchemaName(), node.Newname)
}

func (s *statement) renameTablePart(node *pg.RenameStmt) error {
	table, err := s.resolveTable(node.Relation)
	switch entry, _ := s.schema.ResolveRelation(node.Relation.Schemaname, node.Relation.Relname); {
	case entry != nil && entry.GetKind() == catalog.KindView && node.RenameType == pg.ObjectType_OBJECT_COLUMN:
		return sqlerror.NewUnsupported("renaming a column of a view")
	case err != nil:
		return s.skipIfUndefined(err, node.MissingOk)
	case node.RenameType == pg.ObjectType_OBJECT_COLUMN:
		return s.renameColumn(table, node.Subname, node.Newname)
	}
	return s.renameConstraint(table, node.Subname, node.Newname)
}

// moveEntry gives the entry with the ID another schema or name.
func (s *statement) moveEntry(id uint32, schemaName, name string) error {
	entry := s.schema.GetEntry(id)
	destination, err := s.newProperties(entry.GetKind(), &pg.RangeVar{Schemaname: schemaName, Relname: name})
	if err != nil {
		return err
	}
	object, isObject := entry.(*catalog.Object)
	if !isObject {
		return s.moveTable(entry.(*catalog.Table), destination.Schema, name)
	}
	if object.IsInTable && object.Schema != destination.Schema {
		return sqlerror.NewUnsupported("moving the sequence of a column into another schema")
	}
	next := object.Clone()
	next.Schema, next.Name = destination.Schema, name
	if object.Kind == catalog.KindType {
		return s.replaceEnum(object, next)
	}
	s.replaceObject(object, next)
	return nil
}

func (s *statement) moveTable(table *catalog.Table, schema, name string) error {
	next := table.Clone()
	next.Schema, next.Name = schema, name
	for _, fullName := range next.ListRelationNames() {
		if schema != table.Schema && s.schema.HasRelation(fullName) {
			return newDuplicateRelationError(fullName)
		}
	}
	s.replaceTable(table, next, false)
	for _, reference := range s.schema.ListReferences(table.GetKey()) {
		child, _ := s.schema.GetTable(reference.Child.GetKey())
		nextChild := child.Clone()
		nextChild.FindForeignKey(reference.Name).ParentName = next.GetKey()
		s.replaceTable(child, nextChild, false)
	}
	for _, sequence := range s.schema.ListOwnedSequences(table) {
		if sequence.Schema != schema {
			if err := s.moveEntry(sequence.ID, next.GetSchemaName(), sequence.Name); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *statement) renameColumn(table *catalog.Table, oldName, newName string) error {
	positions, err := findColumns(table, []string{oldName})
	if err != nil {
		return err
	}
	if _, isTaken := table.FindColumn(newName); isTaken {
		return newDuplicateColumnError(table, newName)
	}
	if err := s.checkColumnName(newName); err != nil {
		return err
	}
	next := table.Clone()
	next.Columns[positions[0]].Name = newName
	s.replaceTable(table, next, false)
	return nil
}

func (s *statement) renameIndex(table *catalog.Table, oldName, newName string) error {
	next := table.Clone()
	index := next.FindIndex(oldName)
	switch {
	case s.schema.HasRelation(catalog.JoinName(table.Schema, newName)):
		return newDuplicateRelationError(newName)
	case index.IsConstraint && isConstraintNameTaken(table, newName):
		return newDuplicateConstraintError(table, newName)
	}
	index.Name = newName
	s.replaceTable(table, next, true)
	for _, view := range s.schema.ListViews() {
		if query, isNamed := view.View.Query.WithRenamedIndex(table, oldName, newName); isNamed {
			s.replaceViewQuery(s.schema.GetEntry(view.ID), query)
		}
	}
	return nil
}

func (s *statement) renameConstraint(table *catalog.Table, oldName, newName string) error {
	next := table.Clone()
	if column := findUnnamedNotNull(next, oldName); column != nil {
		column.NotNullName = oldName
	}
	switch index, check, key := next.FindIndex(oldName), next.FindCheck(oldName), next.FindForeignKey(oldName); {
	case index != nil && index.IsConstraint:
		return s.renameIndex(table, oldName, newName)
	case key == nil && check == nil && next.FindNotNullColumn(oldName) != nil && !isConstraintNameTaken(table, newName):
		next.FindNotNullColumn(oldName).NotNullName = newName
	case key == nil && (check == nil || check.IsPending()):
		return newUndefinedConstraintError(table, oldName)
	case isConstraintNameTaken(table, newName):
		return newDuplicateConstraintError(table, newName)
	case key != nil && key.IsDeferrable && s.host.HasPendingKeyChecks():
		// A deferred check finds its constraint by name.
		return sqlerror.Newf(pgerrcode.ObjectInUse, `cannot rename constraint "%s" while the transaction has deferred checks`, oldName).
			WithHint("Run SET CONSTRAINTS ALL IMMEDIATE first.")
	case key != nil:
		key.Name = newName
	default:
		check.Name = newName
		sortChecks(next)
	}
	s.nameNotNulls(table, next)
	s.replaceTable(table, next, false)
	return nil
}
