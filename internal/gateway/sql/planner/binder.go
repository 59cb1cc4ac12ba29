package planner

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
	"ordex.invalid/ordex.git/internal/gateway/sql/pgcatalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// A WITH query is bound at each use, so a short text can expand exponentially without these limits.
const (
	maxQueryCount      = 2000
	maxSlotCount       = 50_000
	maxExpressionCount = 2 * parser.MaxTokenCount
	// maxTotalHeight bounds the sum of the heights of each query's highest expression. Views and WITH queries nest those
	// inside each other, beyond the parser's limit, and an overflow of a goroutine's stack ends the process.
	maxTotalHeight = 50_000
)

// binder holds the state for one statement.
type binder struct {
	// locks becomes Statement.Locks.
	locks      []RowLock
	catalog    *catalog.Catalog
	options    Options
	slots      logical.Slots
	parameters expr.ParameterTypes
	// output has the slots of the plan's output.
	output []int
	// origins has the table column of each slot that holds one.
	origins map[int]origin
	// viewSlots has the columns of views, whose origins a client must not take for their table.
	viewSlots logical.SlotSet
	// notNull has the slots that cannot be NULL, given the outer joins bound so far.
	notNull logical.SlotSet
	// collations has the expressions, and asciiSlots the slots, whose collation is not the default.
	collations map[expr.Expr]collation
	asciiSlots logical.SlotSet
	// operandCollation is the greatest collation of the operands of the current expression that are bound.
	operandCollation collation
	// locations has the offset in the text of each column reference.
	locations map[*expr.Column]int32
	// subqueryNames has the column name of each scalar subquery.
	subqueryNames map[*pg.SubLink]string
	// joinedSubqueries has the tests that PostgreSQL can turn into joins.
	joinedSubqueries map[*pg.SubLink]bool
	// pendingShared has the correlated, volatile shared queries whose enclosing SELECT is being bound.
	pendingShared []*reusableQuery
	// volatileJoinInputs has the shared inputs of full joins that call a volatile function.
	volatileJoinInputs []*logical.SharedQuery
	// quotedLiterals lets an input error point at the literal that it quotes.
	quotedLiterals    []*pg.A_Const
	literalParameters []LiteralParameter
	// fixedLiterals becomes Statement.FixedLiterals.
	fixedLiterals map[int]bool
	// foundHiddenRelation is nil until hasHiddenRelation is called.
	foundHiddenRelation *bool

	// variant is expr.CurrentVariant except in a legacy definition.
	variant expr.Variant

	// keepsLiterals is scope.keepsLiterals for an expression and all its subqueries.
	keepsLiterals bool
	// recursiveTermDepth is the number of recursive terms that are being bound.
	recursiveTermDepth int
	// assignedTypes is nil unless the binder is to find the types of the quoted literals that are its keys.
	assignedTypes assignedTypes
	// nodeTypes, unless it is nil, collects the type of each bound expression.
	nodeTypes map[*pg.Node]types.Type
	// nodeCalls, unless it is nil, collects the expressions that are calls.
	nodeCalls   map[*pg.Node]*expr.Call
	repetitions []repetition
	qualifiers  qualifiers
	// deferredColumns has the columns whose errors the arguments of windows have deferred.
	deferredColumns []deferredColumn
	// defaults has the bound defaults of the target table, by position.
	defaults []expr.Expr

	parts partState
	// accesses becomes Statement.Accesses.
	accesses []Access
	// unpopulatedViewError becomes Statement.UnpopulatedViewError.
	unpopulatedViewError error
	// stored is set while the text of a view or a default is bound.
	stored *storedText
	// recorder is set while a definition is bound in order to be stored.
	recorder *recorder

	// columnTypes has the only enums that an expression can name if there is no catalog.
	columnTypes []types.Type
	// systemObjects is nil unless the statement uses the system catalogs.
	systemObjects *pgcatalog.Objects

	queryCount, expressionCount, totalHeight int
	// viewDepth sums the heights of the views that are being bound, each inside the last.
	viewDepth int
	// trialSlotCount counts the slots of discarded bindings, to which no limit applies.
	trialSlotCount int
}

type origin struct {
	table    *logical.Table
	position int
}

func newBinder(schema *catalog.Catalog, options Options) *binder {
	return &binder{
		catalog:       schema,
		options:       options,
		parameters:    expr.ParameterTypes{Types: slices.Clone(options.ParameterTypes)},
		origins:       map[int]origin{},
		collations:    map[expr.Expr]collation{},
		locations:     map[*expr.Column]int32{},
		subqueryNames: map[*pg.SubLink]string{},
		fixedLiterals: map[int]bool{},
	}
}

func (b *binder) checkComplexity() error {
	if b.queryCount > maxQueryCount || len(b.slots.Names)-b.trialSlotCount > maxSlotCount || b.expressionCount > maxExpressionCount {
		return sqlerror.Newf(pgerrcode.StatementTooComplex,
			"statement expands to more than %d queries, %d columns or %d expressions", maxQueryCount, maxSlotCount, maxExpressionCount)
	}
	return b.reserveMemory()
}

func (b *binder) reserveMemory() error {
	if b.options.Memory == nil {
		return nil
	}
	// The optimizer's own structures are about twice the plan.
	return b.options.Memory.ReserveTotal(3 * b.estimateBytes())
}

func (b *binder) checkCancellation() error {
	if b.options.Memory == nil {
		return nil
	}
	return b.options.Memory.ReserveTotal(0)
}

func (b *binder) enterExpression(query *level) error {
	if err := b.checkCancellation(); err != nil {
		return err
	}
	query.expressionDepth++
	if query.expressionDepth > query.expressionHeight {
		query.expressionHeight++
		b.totalHeight++
	}
	if b.totalHeight > maxTotalHeight {
		return newHeightError()
	}
	return nil
}

func newHeightError() error {
	return sqlerror.Newf(pgerrcode.StatementTooComplex, "the statement's queries and views are together nested more than %d levels deep", maxTotalHeight)
}

// The sizes of the parts of a plan, which a test of the plan cache compares with the heap.
const expressionBytes, slotBytes, queryBytes, stepBytes = 160, 128, 1024, 1024

func (b *binder) estimateBytes() int {
	return expressionBytes*b.expressionCount + slotBytes*(len(b.slots.Names)+len(b.output)) + queryBytes*b.queryCount
}

// addOutput appends columns to the plan's output, and returns the offset of the first.
func (b *binder) addOutput(columns ...*expr.Column) int {
	offset := len(b.output)
	for _, column := range columns {
		b.output = append(b.output, column.Slot)
	}
	return offset
}

// setResult makes targets, whose values are columns, the part of the output that the client sees.
func (b *binder) setResult(s *scope, statement *Statement, targets []target) {
	b.parts.targets = targets
	for _, target := range targets {
		column := b.convertForClient(s, target.value.(*expr.Column))
		result := ResultColumn{Name: target.name, Type: column.Type(), HasCollationC: b.asciiSlots.Has(column.Slot) && column.Type().Element().IsText()}
		if origin, ok := b.origins[column.Slot]; ok && !b.viewSlots.Has(column.Slot) {
			result.Table, result.ColumnIndex = origin.table.Table, origin.position
		}
		statement.Columns = append(statement.Columns, result)
		b.addOutput(column)
	}
}

func (b *binder) bindConstant(s *scope, node *pg.A_Const) (expr.Expr, error) {
	if node.GetSval() != nil {
		b.quotedLiterals = append(b.quotedLiterals, node)
	}
	if parameter := b.bindLiteral(s, node); parameter != nil {
		return parameter, nil
	}
	b.fixLiteral(node)
	switch value := node.Val.(type) {
	case nil:
		return expr.NewConstant(types.Null, types.Unknown), nil
	case *pg.A_Const_Ival:
		return expr.NewConstant(types.NewInt(int64(value.Ival.Ival)), types.Int4), nil
	case *pg.A_Const_Fval:
		return expr.ParseNumberLiteral(value.Fval.Fval)
	case *pg.A_Const_Boolval:
		return expr.NewBoolean(value.Boolval.Boolval), nil
	case *pg.A_Const_Sval:
		return &expr.Constant{Value: types.NewText(value.Sval.Sval), AssignedTypes: b.assignedTypes[node], Identifiers: b.getLiteralResolver()}, nil
	}
	return nil, sqlerror.NewUnsupported("a bit string constant")
}

func (b *binder) bindParameter(node *pg.ParamRef) (expr.Expr, error) {
	if b.catalog == nil || b.stored != nil || node.Number < 1 || node.Number > parser.MaxParameterCount {
		return nil, newError(node.Location, pgerrcode.UndefinedParameter, "there is no parameter $%d", node.Number)
	}
	return b.parameters.NewParameter(int(node.Number) - 1), nil
}

// locateError gives an error from an expression's constructor the position that PostgreSQL reports:
// the literal for invalid input, none for a failure in constant folding, and otherwise location.
func (b *binder) locateError(err error, location int32) error {
	cause := sqlerror.Convert(err)
	if !pgerrcode.IsDataException(cause.Code) {
		return addPosition(cause, location)
	}
	for _, literal := range slices.Backward(b.quotedLiterals) {
		if strings.Contains(cause.Message, `"`+literal.GetSval().Sval+`"`) {
			return addPosition(cause, literal.Location)
		}
	}
	return cause
}

// castForAssignment converts value to the type of a column. subject names value in the error.
func (b *binder) castForAssignment(value expr.Expr, columnName string, columnType types.Type, subject string, location int32) (expr.Expr, error) {
	result, err := expr.NewCast(value, columnType, expr.Assignment)
	if sqlerror.HasCode(err, pgerrcode.DatatypeMismatch) {
		return nil, newError(location, pgerrcode.DatatypeMismatch, `column "%s" is of type %s but %s is of type %s`,
			columnName, columnType.Base(), subject, value.Type().Base()).WithHint("You will need to rewrite or cast the expression.")
	} else if err != nil {
		return nil, b.locateError(err, location)
	}
	return result, nil
}
