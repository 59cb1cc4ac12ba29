// Package planner turns the syntax tree of a statement into a physical plan.
//
// This package is the binder: it resolves names and types with PostgreSQL's rules and errors, and
// builds a logical.Query. Package optimizer chooses its plan, and package span derives index keys.
// Every clause of the tree is either bound or refused with SQLSTATE 0A000; none is ignored.
package planner

import (
	"cmp"
	"slices"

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
	// VariableNames has the qualified name of each parameter that is a PL/pgSQL variable. Unless it is nil, the rows go to such
	// variables too, and keep the types that a client would receive as text.
	VariableNames [][]string
	// HasVariableCollationC has an element for each of VariableNames.
	HasVariableCollationC []bool
	// Literals, if set, are the literals of the query string Text, which has no parameters. The plan
	// reads as parameters those whose values do not affect it.
	Literals []parser.Literal
	Text     string
	// IsDumpedView marks the query of a materialized view in a dump, which may have what only an earlier release accepted.
	IsDumpedView bool
	// Memory pays for the plan while it grows. It may be nil. Any reservation, also of 0 bytes, fails once the statement is canceled.
	Memory expr.Memory
}

// Build plans a statement for which parser.IsPlannable is true, or the query of a REFRESH.
func Build(schema *catalog.Catalog, node *pg.Node, options Options) (*Statement, error) {
	b := newBinder(schema, options)
	if slices.ContainsFunc(options.ParameterTypes, types.Type.HasIdentifier) {
		b.systemObjects = pgcatalog.GetObjects(schema)
	}
	if err := b.bindParts(node); err != nil {
		return nil, err
	}
	primary, err := b.bindPart(node)
	if err == nil && len(b.parts.bound) > 0 {
		err = b.orderParts(primary)
	}
	if err != nil {
		return nil, err
	}
	statement := primary.Statement
	statement.Accesses, statement.UnpopulatedViewError = b.accesses, b.unpopulatedViewError
	for i, parameterType := range b.parameters.Types {
		if parameterType == types.Unknown {
			return nil, sqlerror.Newf(pgerrcode.IndeterminateDatatype, "could not determine data type of parameter $%d", i+1)
		}
	}
	statement.Literals, statement.FixedLiterals = b.listLiteralParameters(), b.fixedLiterals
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
	var probes []optimizer.Probe
	dependsOnStatistics, stepCount := false, 0
	for _, part := range append(b.parts.bound, primary) {
		if err := b.optimizePart(part, options.Options); err != nil {
			return nil, err
		}
		probes, dependsOnStatistics = append(probes, part.Probes...), dependsOnStatistics || part.DependsOnStatistics
		stepCount += plan.CountSteps(part.Plan.Steps)
	}
	statement.Probes, statement.DependsOnStatistics = probes, dependsOnStatistics
	if b.systemObjects != nil {
		statement.SystemObjects, statement.CatalogBytes = b.systemObjects, b.systemObjects.GetSizeBytes()
	}
	statement.SizeBytes = b.estimateBytes() + stepBytes*stepCount
	return statement, nil
}

func (b *binder) optimizePart(part *boundPart, options optimizer.Options) (err error) {
	hasSeveralRelations := len(part.query.Relations) > 1 || len(b.parts.bound) > 0
	part.Result, err = optimizer.Optimize(part.query, &b.slots, part.output, options)
	if err == nil {
		// The search skips an alternative that fails, so a canceled one can end with a poor plan, which must not be cached.
		err = cmp.Or(b.checkCancellation(), b.reserveMemory())
	}
	if err != nil {
		return err
	}
	if mutation := part.Mutation; mutation != nil && mutation.Escrow != nil && (hasSeveralRelations || !part.ReadsOnlyRowOf(mutation.Table, true)) {
		mutation.Escrow.IneligibilityReason = "the statement is not limited to one row by its primary key"
	}
	if b.systemObjects != nil {
		part.Plan.Steps = pgcatalog.RestrictScans(part.Plan.Steps)
	}
	return nil
}

func (b *binder) bindStatement(node *pg.Node, statement *Statement) (*logical.Query, error) {
	switch node := node.GetNode().(type) {
	case *pg.Node_SelectStmt:
		return b.bindTopSelect(node.SelectStmt, statement)
	case *pg.Node_RefreshMatViewStmt:
		return b.bindRefresh(node.RefreshMatViewStmt, statement)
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
	case column.Default.IsZero():
		return expr.NewConstant(types.Null, column.Type), nil
	}
	return BindStoredDefault(column)
}

// BindArgument binds an argument of EXECUTE or CALL.
func BindArgument(node *pg.Node, name string, parameterType types.Type) (expr.Expr, error) {
	b := newBinder(nil, Options{})
	b.columnTypes = []types.Type{parameterType}
	return b.bindDefault(node, name, parameterType)
}

func (b *binder) bindCheck(s *scope, node *pg.Node) (expr.Expr, error) {
	return b.bindCondition(s.withClause(checkClause), node, "CHECK")
}
