package ddl

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// permanent is the persistence of a relation that is neither temporary nor unlogged.
const permanent = "p"

// hiddenKeyName is the name of the key column of a table without a primary key.
const hiddenKeyName = "rowid"

// tableConstraint is a PRIMARY KEY, UNIQUE, FOREIGN KEY or CHECK constraint, declared on a column or on the table.
type tableConstraint struct {
	*pg.Constraint
	keyNames []string
}

func (c tableConstraint) listColumnNames() []string {
	return slices.Concat(c.keyNames, syntaxtree.ListNames(c.Including))
}

func checkTableClauses(node *pg.CreateStmt) error {
	switch {
	case node.Relation.Relpersistence != permanent:
		return sqlerror.NewUnsupported("a temporary or unlogged table")
	case len(node.InhRelations) > 0 || node.Partspec != nil || node.OfTypename != nil:
		return sqlerror.NewUnsupported("an inherited, partitioned or typed table")
	case node.Tablespacename != "" || node.AccessMethod != "" || node.Oncommit != pg.OnCommitAction_ONCOMMIT_NOOP:
		return sqlerror.NewUnsupported("CREATE TABLE with TABLESPACE, USING or ON COMMIT")
	}
	return nil
}

// newTable returns the table of node without any element.
func (s *statement) newTable(node *pg.CreateStmt) (table *catalog.Table, err error) {
	if err := checkTableClauses(node); err != nil {
		return nil, err
	}
	table = &catalog.Table{Name: node.Relation.Relname}
	table.Properties, err = s.newProperties(catalog.KindTable, node.Relation)
	if err == nil {
		table.ID, err = s.manager.reserveID(s.ctx)
	}
	return table, err
}

func (s *statement) createTable(node *pg.CreateStmt) error {
	table, err := s.newTable(node)
	if err != nil {
		return s.skipIfDuplicate(err, node.IfNotExists)
	}
	s.deferredDefaults = map[int]*pg.Node{}
	constraints, err := s.addElements(table, node.TableElts)
	if err != nil {
		return err
	}
	constraints = s.mergeRepeatedKeys(constraints)
	if err := s.addPrimaryKey(table, constraints, node.Options); err != nil {
		return err
	}
	for _, constraint := range constraints {
		switch constraint.Contype {
		case pg.ConstrType_CONSTR_UNIQUE:
			err = s.addUniqueConstraint(table, constraint)
		case pg.ConstrType_CONSTR_CHECK:
			_, err = s.addCheck(table, constraint.Constraint)
		}
		if err != nil {
			return err
		}
	}
	if err := s.addLikeParts(table); err != nil {
		return err
	}
	s.nameNotNulls(nil, table)
	s.replaceTable(nil, table, false)
	if err := s.setDeferredDefaults(table); err != nil {
		return err
	}
	for _, constraint := range constraints {
		if constraint.Contype != pg.ConstrType_CONSTR_FOREIGN {
			continue
		}
		if err := s.addForeignKey(table.GetKey(), constraint); err != nil {
			return err
		}
	}
	// A foreign key may have taken one of the names.
	s.applyNotNullNames(nil, table.ID)
	return nil
}

// setDeferredDefaults follows the addition of table to the catalog.
func (s *statement) setDeferredDefaults(table *catalog.Table) error {
	defaults := s.deferredDefaults
	s.deferredDefaults = nil
	if len(defaults) == 0 {
		return nil
	}
	next := table.Clone()
	for _, position := range slices.Sorted(maps.Keys(defaults)) {
		if err := s.setDefault(table, &next.Columns[position], defaults[position]); err != nil {
			return err
		}
	}
	s.replaceTable(table, next, false)
	return nil
}

// addElements adds the columns among elements to table, and returns the constraints.
func (s *statement) addElements(table *catalog.Table, elements []*pg.Node) (constraints []tableConstraint, err error) {
	for _, element := range elements {
		switch element := element.Node.(type) {
		case *pg.Node_ColumnDef:
			columnConstraints, err := s.addColumn(table, element.ColumnDef)
			if err != nil {
				return nil, err
			}
			constraints = append(constraints, columnConstraints...)
		case *pg.Node_Constraint:
			if err := checkConstraintClauses(element.Constraint); err != nil {
				return nil, err
			}
			constraints = append(constraints, tableConstraint{element.Constraint, syntaxtree.ListNames(element.Constraint.Keys)})
		case *pg.Node_TableLikeClause:
			key, err := s.addLikeColumns(table, element.TableLikeClause)
			if err != nil {
				return nil, err
			}
			constraints = append(constraints, key...)
		}
	}
	return constraints, nil
}

// checkConstraintClauses refuses every constraint that would not be enforced as declared.
func checkConstraintClauses(constraint *pg.Constraint) error {
	switch kind := constraint.Contype; {
	case kind == pg.ConstrType_CONSTR_FOREIGN:
	case kind == pg.ConstrType_CONSTR_EXCLUSION:
		return sqlerror.NewUnsupported("an exclusion constraint")
	case kind == pg.ConstrType_CONSTR_GENERATED:
		return sqlerror.NewUnsupported("a generated column")
	case kind == pg.ConstrType_CONSTR_ATTR_DEFERRABLE || kind == pg.ConstrType_CONSTR_ATTR_DEFERRED || constraint.Deferrable:
		return sqlerror.NewUnsupported("a deferrable constraint")
	case constraint.Indexname != "" || constraint.Indexspace != "":
		return sqlerror.NewUnsupported("a constraint with USING INDEX")
	}
	return nil
}

// mergeRepeatedKeys removes each UNIQUE constraint that repeats the primary key or an earlier key. As in PostgreSQL,
// that key takes the name if it has none.
func (s *statement) mergeRepeatedKeys(constraints []tableConstraint) []tableConstraint {
	for i := 0; i < len(constraints); i++ {
		key := constraints[i]
		if key.Contype != pg.ConstrType_CONSTR_UNIQUE {
			continue
		}
		repeats := func(kind pg.ConstrType) func(tableConstraint) bool {
			return func(other tableConstraint) bool {
				return other.Contype == kind && other.NullsNotDistinct == key.NullsNotDistinct && slices.Equal(other.keyNames, key.keyNames) &&
					slices.Equal(syntaxtree.ListNames(other.Including), syntaxtree.ListNames(key.Including))
			}
		}
		index := slices.IndexFunc(constraints, repeats(pg.ConstrType_CONSTR_PRIMARY))
		if index < 0 {
			index = slices.IndexFunc(constraints[:i], repeats(pg.ConstrType_CONSTR_UNIQUE))
		}
		if index >= 0 && (constraints[index].Conname == "" || key.Conname == "" || !s.isInDumpMode()) {
			constraints[index].Constraint = proto.CloneOf(constraints[index].Constraint)
			constraints[index].Conname = cmp.Or(constraints[index].Conname, key.Conname)
			constraints = slices.Delete(constraints, i, i+1)
			i--
		}
	}
	return constraints
}

func newMultiplePrimaryKeysError(table *catalog.Table) error {
	return sqlerror.Newf(pgerrcode.InvalidTableDefinition, `multiple primary keys for table "%s" are not allowed`, table.Name)
}

func (s *statement) addPrimaryKey(table *catalog.Table, constraints []tableConstraint, tableOptions []*pg.Node) error {
	keys := slices.DeleteFunc(slices.Clone(constraints), func(c tableConstraint) bool { return c.Contype != pg.ConstrType_CONSTR_PRIMARY })
	if len(keys) > 1 {
		return newMultiplePrimaryKeysError(table)
	}
	if len(keys) == 0 {
		return s.addHiddenKey(table, tableOptions)
	}
	index, err := newConstraintIndex(table, keys[0])
	if err != nil {
		return err
	}
	if s.manager.client.Node.GetClusterVersion() >= version.Correctness {
		index.PrimaryIncludeColumns = index.IncludeColumns
	}
	index.IncludeColumns = nil
	for _, position := range index.ListKeyPositions() {
		table.Columns[position].NotNull = true
	}
	return s.addNewIndex(table, index, s.chooseIndexName(table, nil, "pkey"), slices.Concat(tableOptions, keys[0].Options))
}

func (s *statement) addHiddenKey(table *catalog.Table, options []*pg.Node) error {
	column := catalog.Column{Name: hiddenKeyName, Type: types.Int8, Hidden: true}
	if err := s.addIdentity(&column, catalog.IdentityByDefault, nil); err != nil {
		return err
	}
	index := &catalog.Index{Unique: true, KeyColumns: []catalog.KeyColumn{{Position: len(table.Columns)}}}
	table.Columns = append(table.Columns, column)
	return s.addNewIndex(table, index, s.chooseIndexName(table, nil, hiddenKeyName), options)
}

// checkHiddenKeyName refuses a relation name that the index of a hidden key has, which no catalog shows as taken.
func (s *statement) checkHiddenKeyName(schema, name string) error {
	if table, index := s.schema.FindIndex(catalog.JoinName(schema, name)); index != nil && table.GetIndexedColumn(index.KeyColumns[0].Position).Hidden {
		return sqlerror.NewUnsupported(`a relation named like the hidden key of table "` + table.Name + `"`).
			WithHint("Rename the key with ALTER INDEX " + catalog.QuoteName(name) + " RENAME TO.")
	}
	return nil
}

func (s *statement) addUniqueConstraint(table *catalog.Table, constraint tableConstraint) error {
	index, err := newConstraintIndex(table, constraint)
	if err != nil {
		return err
	}
	return s.addNewIndex(table, index, s.chooseIndexName(table, constraint.listColumnNames(), "key"), constraint.Options)
}

func newConstraintIndex(table *catalog.Table, constraint tableConstraint) (index *catalog.Index, err error) {
	if table.FindCheck(constraint.Conname) != nil || table.FindForeignKey(constraint.Conname) != nil {
		return nil, newDuplicateConstraintError(table, constraint.Conname)
	}
	index = &catalog.Index{Name: constraint.Conname, Unique: true, HasEqualNulls: constraint.NullsNotDistinct, IsConstraint: true}
	positions, err := findColumns(table, constraint.keyNames)
	if err != nil {
		return nil, err
	}
	for i, position := range positions {
		if slices.Contains(positions[:i], position) {
			return nil, sqlerror.Newf(pgerrcode.DuplicateColumn, `column "%s" appears twice in a key constraint`, constraint.keyNames[i])
		}
		index.KeyColumns = append(index.KeyColumns, catalog.KeyColumn{Position: position})
	}
	index.IncludeColumns, err = findColumns(table, syntaxtree.ListNames(constraint.Including))
	return index, err
}

func findColumns(table *catalog.Table, names []string) (positions []int, err error) {
	for _, name := range names {
		position, found := table.FindColumn(name)
		if !found {
			return nil, sqlerror.Newf(pgerrcode.UndefinedColumn, `column "%s" does not exist`, name)
		}
		positions = append(positions, position)
	}
	return positions, nil
}

// addNewIndex adds index to a table that has no rows yet.
func (s *statement) addNewIndex(table *catalog.Table, index *catalog.Index, defaultName string, options []*pg.Node) error {
	splitKeys, err := s.defineIndex(table, index, defaultName, options)
	if err == nil {
		table.Indexes, s.unstagedSplitKeys[index.ID] = append(table.Indexes, index), splitKeys
	}
	return err
}

func (s *statement) addCheck(table *catalog.Table, constraint *pg.Constraint) (*catalog.Check, error) {
	// Choosing the names of thousands of constraints takes long.
	if err := context.Cause(s.ctx); err != nil {
		return nil, err
	}
	definition, err := s.newDefiner(catalog.FormatDefinitionKey(table.GetSchemaName(), table.Name, constraint.Conname)).DefineCheck(constraint.RawExpr, table)
	if err := cmp.Or(s.checkEnumCasts(table, constraint.RawExpr), err); err != nil {
		return nil, err
	}
	name := constraint.Conname
	if name == "" {
		var columnNames []string
		if positions := definition.ListColumns(); len(positions) == 1 {
			columnNames = []string{table.Columns[positions[0]].Name}
		}
		name = s.chooseConstraintName(table, columnNames, "check")
	} else if isConstraintNameTaken(table, name) {
		return nil, newDuplicateConstraintError(table, name)
	}
	table.Checks = append(table.Checks, catalog.Check{Name: name, Expression: definition})
	sortChecks(table)
	return table.FindCheck(name), nil
}

// sortChecks puts the constraints in name order, in which PostgreSQL tests them.
func sortChecks(table *catalog.Table) {
	slices.SortFunc(table.Checks, func(a, b catalog.Check) int { return strings.Compare(a.Name, b.Name) })
}
