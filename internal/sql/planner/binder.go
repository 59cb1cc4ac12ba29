package planner

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex/internal/sql/catalog"
	"ordex/internal/sql/expr"
	"ordex/internal/sql/parser"
	"ordex/internal/sql/planner/logical"
	"ordex/internal/sql/types"
	"ordex/internal/sqlerror"
)

// A WITH query is bound at each use, so a short text can expand exponentially without these limits.
const (
	maxQueryCount      = 2000
	maxSlotCount       = 50_000
	maxExpressionCount = 2 * parser.MaxTokenCount
)

// binder holds the state for one statement.
type binder struct {
	catalog    *catalog.Catalog
	options    Options
	slots      logical.Slots
	parameters expr.ParameterTypes
	// output has the slots of the plan's output.
	output []int
	// origins has the table column of each slot that holds one.
	origins map[int]origin
	// notNull has the slots that cannot be NULL, given the outer joins bound so far.
	notNull logical.SlotSet
	// locations has the place in the text of each column reference.
	locations map[*expr.Column]int32
	// quotedLiterals lets an input error point at the literal that it quotes.
	quotedLiterals    []*pg.A_Const
	literalParameters []LiteralParameter

	// defaults has the bound defaults of the target table, by position.
	defaults []expr.Expr

	queryCount, expressionCount int
}

type origin struct {
	table    *logical.Table
	position int
}

func newBinder(schema *catalog.Catalog, options Options) *binder {
	return &binder{
		catalog:    schema,
		options:    options,
		parameters: expr.ParameterTypes{Types: slices.Clone(options.ParameterTypes)},
		origins:    map[int]origin{},
		locations:  map[*expr.Column]int32{},
	}
}

func (b *binder) checkComplexity() error {
	if b.queryCount > maxQueryCount || len(b.slots.Names) > maxSlotCount || b.expressionCount > maxExpressionCount {
		return sqlerror.Newf(pgerrcode.StatementTooComplex,
			"statement expands to more than %d queries, %d columns or %d expressions", maxQueryCount, maxSlotCount, maxExpressionCount)
	}
	return nil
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
func (b *binder) setResult(statement *Statement, targets []target) {
	for _, target := range targets {
		column := target.value.(*expr.Column)
		result := ResultColumn{Name: target.name, Type: column.Type()}
		if origin, ok := b.origins[column.Slot]; ok {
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
	if parameter, ok := b.matchLiteral(node); ok && !s.keepsLiterals {
		b.literalParameters = append(b.literalParameters, parameter)
		b.parameters.Types = append(b.parameters.Types, parameter.Type)
		return b.parameters.NewParameter(len(b.parameters.Types) - 1), nil
	}
	switch value := node.Val.(type) {
	case nil:
		return expr.NewConstant(types.Null, types.Unknown), nil
	case *pg.A_Const_Ival:
		return expr.NewConstant(types.NewInt(int64(value.Ival.Ival)), types.Int4), nil
	case *pg.A_Const_Fval:
		return expr.ParseNumberLiteral(value.Fval.Fval)
	case *pg.A_Const_Boolval:
		return newBoolean(value.Boolval.Boolval), nil
	case *pg.A_Const_Sval:
		return expr.NewConstant(types.NewText(value.Sval.Sval), types.Unknown), nil
	}
	return nil, sqlerror.NewUnsupported("a bit string constant")
}

func newBoolean(value bool) expr.Expr { return expr.NewConstant(types.NewBool(value), types.Bool) }

var literalTypes = [...]types.Type{
	parser.Int4Literal:    types.Int4,
	parser.Int8Literal:    types.Int8,
	parser.NumericLiteral: types.Numeric,
	parser.StringLiteral:  types.Unknown,
}

// matchLiteral finds the literal of the text that node stands for. The grammar also makes constants
// of its own and folds minus signs, so the value must match as well as the location.
func (b *binder) matchLiteral(node *pg.A_Const) (LiteralParameter, bool) {
	literals, text := b.options.Literals, b.options.Text
	if len(literals) == 0 || node.Location < 0 {
		return LiteralParameter{}, false
	}
	start, sign := node.Location, ""
	if text[start] == '-' {
		start, sign = start+1, "-"
	}
	index, found := slices.BinarySearchFunc(literals, start, func(l parser.Literal, start int32) int { return cmp.Compare(l.Start, start) })
	if !found {
		return LiteralParameter{}, false
	}
	literal := literals[index]
	value, isMatch := sign+literal.GetValue(text), false
	switch constant := node.Val.(type) {
	case *pg.A_Const_Ival:
		number, err := strconv.ParseInt(value, 10, 32)
		isMatch = literal.Kind == parser.Int4Literal && err == nil && number == int64(constant.Ival.Ival)
	case *pg.A_Const_Fval:
		isMatch = literal.Kind != parser.StringLiteral && value == constant.Fval.Fval
	case *pg.A_Const_Sval:
		isMatch = literal.Kind == parser.StringLiteral && value == constant.Sval.Sval
	}
	return LiteralParameter{LiteralIndex: index, Type: literalTypes[literal.Kind], IsNegated: sign != ""}, isMatch
}

func (b *binder) bindParameter(node *pg.ParamRef) (expr.Expr, error) {
	if b.catalog == nil || node.Number < 1 || node.Number > parser.MaxParameterCount {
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
