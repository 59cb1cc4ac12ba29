package ddl

import (
	"cmp"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
)

// The bits of the INCLUDING options. The others concern features that Ordex lacks.
const (
	likeComments    = 1 << 0
	likeConstraints = 1 << 2
	likeDefaults    = 1 << 3
	likeIdentity    = 1 << 5
	likeIndexes     = 1 << 6
)

// likeClause is LIKE source in CREATE TABLE. Expressions are printed and bound again, since the columns get other positions.
type likeClause struct {
	// source has the name of the new table, by which an expression may qualify its columns.
	source  *catalog.Table
	options uint32
}

func (c likeClause) includes(option uint32) bool { return c.options&option != 0 }

func (c likeClause) selectComment(comment string) string {
	if c.includes(likeComments) {
		return comment
	}
	return ""
}

// addLikeColumns adds the columns of node to table, and returns the primary key, if that is included. The other parts
// follow the table's own constraints, in addLikeParts.
func (s *statement) addLikeColumns(table *catalog.Table, node *pg.TableLikeClause) ([]tableConstraint, error) {
	entry, err := s.schema.ResolveRelation(s.qualifyHiddenTable(node.Relation).Schemaname, node.Relation.Relname)
	if err := cmp.Or(catalog.CheckDatabase(node.Relation.Catalogname), err); err != nil {
		return nil, err
	}
	if entry.GetKind() == catalog.KindSequence {
		return nil, catalog.KindTable.NewWrongKindError(entry.GetName())
	}
	if err := s.schema.CheckAccess(s.host.GetPrincipal(), entry, catalog.Select); err != nil {
		return nil, err
	}
	clause, columns := likeClause{options: node.Options}, catalog.GetColumns(entry)
	if entry.GetKind() == catalog.KindView {
		columns, err = planner.DescribeViewColumns(s.schema, entry.(*catalog.Object))
	}
	for _, column := range columns {
		if !column.Hidden && err == nil {
			err = s.addLikeColumn(table, clause, &column)
		}
	}
	source, isTable := entry.(*catalog.Table)
	if err != nil || !isTable {
		return nil, err
	}
	clause.source = source.Clone()
	clause.source.Schema, clause.source.Name = table.Schema, table.Name
	s.likeClauses = append(s.likeClauses, clause)
	if !clause.includes(likeIndexes) || !source.GetPrimaryIndex().IsConstraint {
		return nil, nil
	}
	definition, err := parseIndexDefinition(source, source.GetPrimaryIndex())
	key := tableConstraint{Constraint: &pg.Constraint{Contype: pg.ConstrType_CONSTR_PRIMARY, Options: definition.GetOptions()}}
	for _, element := range definition.GetIndexParams() {
		key.keyNames = append(key.keyNames, element.GetIndexElem().Name)
	}
	for _, element := range definition.GetIndexIncludingParams() {
		key.Including = append(key.Including, pg.MakeStrNode(element.GetIndexElem().Name))
	}
	return []tableConstraint{key}, err
}

func (s *statement) addLikeColumn(table *catalog.Table, clause likeClause, source *catalog.Column) (err error) {
	if err := cmp.Or(s.checkNewColumn(table, source.Name), source.Type.CheckColumnType()); err != nil {
		return err
	}
	column := catalog.Column{Name: source.Name, Collation: source.Collation, NotNull: source.NotNull, NotNullName: source.NotNullName, Comment: clause.selectComment(source.Comment)}
	column.SetType(source.Type)
	switch hasDefault := source.SequenceObject.IsSerial || !source.Default.IsZero(); {
	case hasDefault && clause.includes(likeDefaults):
		var node *pg.Node
		if node, err = parser.ParseExpression(s.schema.FormatDefault(source)); err == nil {
			err = s.setDefault(table, &column, node)
		}
	case !hasDefault && source.Identity != catalog.IdentityNone && clause.includes(likeIdentity):
		options := source.Sequence
		column.Identity = source.Identity
		column.Sequence = catalog.Sequence{Start: options.Start, First: options.Start, Increment: options.Increment, Min: options.Min, Max: options.Max, Cycles: options.Cycles}
		column.Sequence.CounterID, err = s.manager.reserveID(s.ctx)
	}
	table.Columns = append(table.Columns, column)
	return err
}

func parseIndexDefinition(table *catalog.Table, index *catalog.Index) (*pg.IndexStmt, error) {
	parsed, err := parser.Parse(table.FormatIndex(index))
	if err != nil {
		return nil, err
	}
	return parsed[0].Node.GetIndexStmt(), nil
}

// addLikeParts adds the CHECK constraints and the secondary indexes that the LIKE clauses include.
func (s *statement) addLikeParts(table *catalog.Table) (err error) {
	for _, clause := range s.likeClauses {
		for _, check := range clause.source.Checks {
			if err == nil && clause.includes(likeConstraints) && !check.IsPending() {
				err = s.addLikeCheck(table, clause, check)
			}
		}
		for _, index := range clause.source.ListVisibleIndexes() {
			if err == nil && clause.includes(likeIndexes) {
				err = s.addLikeIndex(table, clause, index)
			}
		}
	}
	s.likeClauses = nil
	return err
}

func (s *statement) addLikeCheck(table *catalog.Table, clause likeClause, source catalog.Check) error {
	node, err := parser.ParseExpression(clause.source.FormatExpression(source.Expression))
	if err != nil {
		return err
	}
	check, err := s.addCheck(table, &pg.Constraint{Conname: source.Name, RawExpr: node})
	if err == nil {
		check.Comment = clause.selectComment(source.Comment)
	}
	return err
}

func (s *statement) addLikeIndex(table *catalog.Table, clause likeClause, source *catalog.Index) error {
	copyComments := func(index *catalog.Index) {
		index.SetComments(clause.selectComment(source.Comment), "")
	}
	if source == clause.source.GetPrimaryIndex() {
		copyComments(table.GetPrimaryIndex())
		return nil
	}
	node, err := parseIndexDefinition(clause.source, source)
	if err != nil {
		return err
	}
	node.Idxname = ""
	index, names, err := s.newIndex(table, node)
	if err != nil {
		return err
	}
	suffix := "idx"
	if index.IsConstraint = source.IsConstraint; index.IsConstraint {
		suffix = "key"
	}
	copyComments(index)
	return s.addNewIndex(table, index, s.chooseIndexName(table, names, suffix), node.Options)
}
