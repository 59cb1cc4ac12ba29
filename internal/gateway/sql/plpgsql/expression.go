package plpgsql

import (
	"cmp"
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
)

// evaluator is a compiled expression, and predicate a compiled condition, for which NULL is false.
type (
	evaluator = func() (value, error)
	predicate = func() (bool, error)
)

func isAlwaysTrue() (bool, error) { return true, nil }

// compileExpression compiles the source up to a semicolon or one of terminators.
func (c *compiler) compileExpression(terminators ...string) (evaluator, error) {
	text := c.readTextBefore(terminators...)
	if text == "" {
		return nil, c.newSyntaxError()
	}
	return c.compileExpressionText(text)
}

// compileExpressionText compiles SELECT text. An expression that needs only variables is evaluated without a plan or a snapshot.
func (c *compiler) compileExpressionText(text string) (evaluator, error) {
	query, err := c.compileStaticCommand("SELECT " + text)
	// simple was bound with boundTypes and boundCollations, unless boundTypes is nil.
	var simple expr.Expr
	var boundTypes []types.Type
	var boundCollations []bool
	return func() (value, error) {
		defer clear(query.Parameters)
		if err := query.readVariables(); err != nil {
			return nullValue, err
		}
		if boundTypes == nil || !slices.Equal(boundTypes, query.ParameterTypes) || !slices.Equal(boundCollations, query.HasVariableCollationC) {
			boundTypes, boundCollations = append([]types.Type{}, query.ParameterTypes...), slices.Clone(query.HasVariableCollationC)
			simple = planner.BindSimpleExpression(query.Node, planner.Options{ParameterTypes: boundTypes, VariableNames: query.VariableNames, HasVariableCollationC: boundCollations})
		}
		if simple == nil {
			return c.readSingleValue(query)
		}
		ctx, err := c.host.PrepareContext(false)
		if err != nil {
			return nullValue, err
		}
		ctx.Parameters = query.Parameters
		ctx.Hold(c.retainedBytes)
		datum, err := simple.Eval(ctx, nil)
		return value{datum, simple.Type()}, err
	}, err
}

func (c *compiler) readSingleValue(query *staticCommand) (value, error) {
	datum, hasRow := types.Null, false
	result, err := query.run(func(_ []planner.ResultColumn, row []types.Datum) error {
		if hasRow {
			return sqlerror.New(pgerrcode.CardinalityViolation, "query returned more than one row")
		}
		if hasRow = true; len(row) > 0 {
			datum = row[0].Clone()
		}
		return nil
	})
	if err != nil || len(result.Columns) != 1 {
		return nullValue, cmp.Or[error](err, sqlerror.Newf(pgerrcode.SyntaxError, "query returned %d columns", len(result.Columns)))
	}
	if query.hasSubquery || len(query.Node.GetSelectStmt().GetFromClause()) > 0 {
		c.rowCount = result.RowCount
	}
	return value{datum, result.Columns[0].Type}, nil
}

func (c *compiler) evaluateAs(evaluate evaluator, target types.Type) (types.Datum, error) {
	result, err := evaluate()
	if err != nil {
		return types.Null, err
	}
	return c.convertValue(result, target)
}

// evaluateText returns the text format of a value that must not be NULL. subject names it in the error.
func (c *compiler) evaluateText(evaluate evaluator, subject string) (string, error) {
	result, err := evaluate()
	if err != nil || result.datum.IsNull() {
		return "", cmp.Or(err, newNullError(subject))
	}
	return c.formatValue(result)
}

func (c *compiler) compileCondition(terminators ...string) (predicate, error) {
	evaluate, err := c.compileExpression(terminators...)
	return func() (bool, error) {
		datum, err := c.evaluateAs(evaluate, types.Bool)
		return err == nil && !datum.IsNull() && datum.Bool(), err
	}, err
}
