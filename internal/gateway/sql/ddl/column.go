package ddl

import (
	"cmp"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

var serialTypes = map[string]types.Type{
	"smallserial": types.Int2, "serial2": types.Int2,
	"serial": types.Int4, "serial4": types.Int4,
	"bigserial": types.Int8, "serial8": types.Int8,
}

func newDuplicateColumnError(table *catalog.Table, name string) error {
	return sqlerror.Newf(pgerrcode.DuplicateColumn, `column "%s" of relation "%s" already exists`, name, table.Name)
}

func newIdentityTypeError() error {
	return sqlerror.New(pgerrcode.InvalidParameterValue, "identity column type must be smallint, integer, or bigint")
}

// checkNewColumn precedes the addition of a column with the name.
func (s *statement) checkNewColumn(table *catalog.Table, name string) error {
	if _, isTaken := table.FindColumn(name); isTaken {
		return newDuplicateColumnError(table, name)
	}
	if err := s.checkColumnName(name); err != nil {
		return err
	}
	if len(table.Columns) >= catalog.MaxColumnCount {
		return sqlerror.Newf(pgerrcode.TooManyColumns, "tables can have at most %d columns", catalog.MaxColumnCount)
	}
	return nil
}

// addColumn appends the column to table, and returns its constraints that involve more than the column.
func (s *statement) addColumn(table *catalog.Table, node *pg.ColumnDef) (constraints []tableConstraint, err error) {
	if err := s.checkNewColumn(table, node.Colname); err != nil {
		return nil, err
	}
	column := catalog.Column{Name: node.Colname}
	if err := s.setColumnType(&column, node); err != nil {
		return nil, err
	}
	isDeclaredNullable := false
	for _, constraint := range listColumnConstraints(node) {
		if err := checkConstraintClauses(constraint); err != nil {
			return nil, err
		}
		switch constraint.Contype {
		case pg.ConstrType_CONSTR_NULL:
			isDeclaredNullable = true
		case pg.ConstrType_CONSTR_NOTNULL:
			column.NotNull = true
			column.NotNullName = cmp.Or(column.NotNullName, constraint.Conname)
		case pg.ConstrType_CONSTR_DEFAULT, pg.ConstrType_CONSTR_IDENTITY:
			err = s.addDefault(table, &column, constraint)
		case pg.ConstrType_CONSTR_PRIMARY, pg.ConstrType_CONSTR_UNIQUE, pg.ConstrType_CONSTR_CHECK, pg.ConstrType_CONSTR_FOREIGN:
			constraints = append(constraints, tableConstraint{constraint, []string{column.Name}})
		}
		if err != nil {
			return nil, err
		}
	}
	if isDeclaredNullable && column.NotNull {
		return nil, sqlerror.Newf(pgerrcode.SyntaxError, `conflicting NULL/NOT NULL declarations for column "%s"`, column.Name)
	}
	table.Columns = append(table.Columns, column)
	return constraints, nil
}

func (s *statement) setColumnType(column *catalog.Column, node *pg.ColumnDef) (err error) {
	if err := checkCollation(node.GetCollClause().GetCollname()); err != nil {
		return err
	}
	if node.Compression != "" || node.StorageName != "" {
		return sqlerror.NewUnsupported("a column with COMPRESSION or STORAGE")
	}
	typeName := node.TypeName
	if serialType, isSerial := serialTypes[syntaxtree.ListNames(typeName.Names)[0]]; isSerial && len(typeName.Names) == 1 && len(typeName.ArrayBounds)+len(typeName.Typmods) == 0 {
		column.Type, column.SequenceObject.IsSerial = serialType, true
		return s.addIdentity(column, catalog.IdentityByDefault, nil)
	}
	columnType, err := planner.BindType(s.schema, typeName)
	if err != nil {
		return err
	}
	column.SetType(columnType)
	if names := syntaxtree.ListNames(node.GetCollClause().GetCollname()); len(names) > 0 && names[len(names)-1] != "default" {
		column.Collation = names[len(names)-1]
	}
	return column.Type.CheckColumnType()
}

// checkCollation accepts only the names of byte order.
func checkCollation(name []*pg.Node) error {
	if len(name) == 0 {
		return nil
	}
	if last := syntaxtree.ListNames(name)[len(name)-1]; last != "C" && last != "POSIX" && last != "default" {
		return sqlerror.NewUnsupported(`collation "` + last + `"`).WithHint("Text is ordered by its bytes.")
	}
	return nil
}

func (s *statement) addDefault(table *catalog.Table, column *catalog.Column, constraint *pg.Constraint) error {
	switch {
	case !column.Default.IsZero() || column.Identity != catalog.IdentityNone || s.deferredDefaults[len(table.Columns)] != nil:
		return sqlerror.Newf(pgerrcode.SyntaxError, `multiple default values specified for column "%s"`, column.Name)
	case constraint.Contype == pg.ConstrType_CONSTR_DEFAULT:
		return s.setOrDeferDefault(table, column, constraint.RawExpr)
	}
	return s.addIdentity(column, convertIdentity(constraint.GeneratedWhen), constraint.Options)
}

// setOrDeferDefault takes a column that is about to be appended to table.
func (s *statement) setOrDeferDefault(table *catalog.Table, column *catalog.Column, node *pg.Node) error {
	if s.deferredDefaults == nil {
		return s.setDefault(table, column, node)
	}
	bound := *column
	err := s.setDefault(table, &bound, node)
	if sqlerror.HasCode(err, pgerrcode.UndefinedTable) || len(bound.DefaultDependencies) > 0 {
		s.deferredDefaults[len(table.Columns)] = node
		return nil
	}
	*column = bound
	return err
}

func (s *statement) setDefault(table *catalog.Table, column *catalog.Column, node *pg.Node) error {
	if err := s.newDefiner(table.FormatDefaultKey(column.Name)).DefineDefault(s.schema, node, column); err != nil {
		return err
	}
	return s.checkDefaultFormat(column)
}
