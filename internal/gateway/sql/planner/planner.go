// Package planner turns the syntax tree of a statement into a physical plan.
//
// This package is the binder: it resolves names and types with PostgreSQL's rules and errors, and
// builds a logical.Query. Package optimizer chooses its plan, and package span derives index keys.
// Every clause of the tree is either bound or refused with SQLSTATE 0A000; none is ignored.
package planner

import (
	"cmp"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
	"ordex.invalid/ordex.git/internal/gateway/sql/pgcatalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/optimizer"
)

// Options are the inputs of Build other than the statement and the catalog.
type Options struct {
	optimizer.Options
	// ParameterTypes has the types that the client declared. An unknown or missing type is inferred.
	ParameterTypes []types.Type
	// Literals, if set, are the literals of the query string Text, which has no parameters. The plan
	// reads as parameters those whose values do not affect it.
	Literals []parser.Literal
	Text     string
	// Memory pays for the plan while it grows. It may be nil. Any reservation, also of 0 bytes, fails once the statement is canceled.
	Memory expr.Memory
	// IsLegacy binds the statement as cluster version 2 does.
	IsLegacy bool
	// HasLegacySyntax gives only the types and names of that version.
	HasLegacySyntax bool
}

// Build plans a statement for which parser.IsPlannable is true.
func Build(schema *catalog.Catalog, node *pg.Node, options Options) (*Statement, error) {
	b, statement, query, err := bindWithRules(schema, node, options)
	if err != nil {
		return nil, err
	}
	statement.Locks, statement.Accesses = b.locks, b.accesses
	if statement.Mutation != nil {
		statement.Accesses = append(statement.Accesses, listWriteAccesses(node, statement)...)
	}
	for i, parameterType := range b.parameters.Types {
		if parameterType == types.Unknown {
			return nil, sqlerror.Newf(pgerrcode.IndeterminateDatatype, "could not determine data type of parameter $%d", i+1)
		}
	}
	statement.Literals = b.listLiteralParameters()
	if len(statement.Literals) == 0 {
		statement.ParameterTypes = b.parameters.Types
	}
	if err := b.checkComplexity(); err != nil {
		return nil, err
	}
	if options.Memory != nil {
		options.ReserveTotal = func(searchBytes int) error { return options.Memory.ReserveTotal(3*b.estimateBytes() + searchBytes) }
		options.CheckCancellation = b.checkCancellation
	}
	statement.Result, err = optimizer.Optimize(query, &b.slots, b.output, options.Options)
	if err == nil {
		// The search skips an alternative that fails, so a canceled one can end with a poor plan, which must not be cached.
		err = cmp.Or(b.checkCancellation(), b.checkComplexity())
	}
	if err != nil {
		return nil, err
	}
	if b.systemObjects != nil {
		statement.Plan.Steps = pgcatalog.RestrictScans(statement.Plan.Steps)
		statement.CatalogBytes = b.systemObjects.GetSizeBytes()
	}
	statement.SizeBytes = b.estimateBytes() + stepBytes*plan.CountSteps(statement.Plan.Steps)
	return statement, nil
}

func (b *binder) bindStatement(node *pg.Node, statement *Statement) (*logical.Query, error) {
	switch node := node.GetNode().(type) {
	case *pg.Node_SelectStmt:
		return b.bindTopSelect(node.SelectStmt, statement)
	case *pg.Node_InsertStmt:
		statement.Kind = Insert
		return b.bindInsert(node.InsertStmt, statement)
	case *pg.Node_UpdateStmt:
		statement.Kind = Update
		return b.bindUpdate(node.UpdateStmt, statement)
	case *pg.Node_DeleteStmt:
		statement.Kind = Delete
		return b.bindDelete(node.DeleteStmt, statement)
	}
	return nil, newUnsupportedNodeError(node)
}

func (b *binder) bindDefault(node *pg.Node, columnName string, columnType types.Type) (expr.Expr, error) {
	b.columnTypes = []types.Type{columnType}
	value, err := b.bindExpression(newScope(nil).withClause(defaultClause), node)
	if err != nil {
		return nil, err
	}
	return b.castForAssignment(value, columnName, columnType, "default expression", noLocation)
}

// BindColumnDefault returns the value that the column at position takes when none is given: the
// next of its sequence, its DEFAULT expression, or NULL.
func BindColumnDefault(table *catalog.Table, position int) (expr.Expr, error) {
	column := &table.Columns[position]
	switch {
	case column.Identity != catalog.IdentityNone:
		return &nextValue{table: table, position: position}, nil
	case column.Default == "":
		return expr.NewConstant(types.Null, column.Type), nil
	}
	return BindStoredDefault(column)
}

// BindCheck binds a CHECK expression of table. Slot i is the table's column i.
func BindCheck(node *pg.Node, table *catalog.Table, isLegacy bool) (expr.Expr, error) {
	b, s := newTableBinder(table)
	return b.setLegacy(isLegacy).bindCondition(s.withClause(checkClause), node, "CHECK")
}
