package window

import (
	"cmp"
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/setfunction"
)

// Call is a call of a window function, or of an aggregate over a frame.
type Call struct {
	Name string
	Type types.Type
	// Arguments are the fields of a row from FirstField on. Those of an aggregate are its value and its filter.
	// The offsets of Frame come last.
	Arguments  []expr.Expr
	FirstField int
	Frame      Frame
	Slot       int
	aggregate  *expr.Aggregate
	// errorFields has, for valueArgument and defaultArgument, the field with the error of its evaluation, or 0.
	errorFields [defaultArgument + 1]int
	// volatileArguments has those of the two that are evaluated each time that they are read. Their slots are field indexes.
	volatileArguments [defaultArgument + 1]expr.Expr
}

// The indexes of the arguments that lag, first_value and the like return.
const valueArgument, defaultArgument = 0, 2

var rankTypes = map[string]types.Type{
	"row_number": types.Int8, "rank": types.Int8, "dense_rank": types.Int8, "percent_rank": types.Float8, "cume_dist": types.Float8,
}

// IsFunction reports whether name is a function that needs an OVER clause.
func IsFunction(name string) bool {
	return rankTypes[name] != types.Unknown || slices.Contains([]string{"lag", "lead", "first_value", "last_value", "nth_value", "ntile"}, name)
}

// NewCall resolves a function. filter may be nil.
func NewCall(name string, arguments []expr.Expr, filter expr.Expr) (call *Call, err error) {
	call = &Call{Name: name, Type: rankTypes[name]}
	switch count := len(arguments); {
	case expr.IsAggregate(name):
		call.aggregate, err = expr.NewAggregate(name, arguments)
		if err != nil {
			return nil, err
		}
		call.Type = call.aggregate.Type()
		call.Arguments = []expr.Expr{cmp.Or[expr.Expr](call.aggregate.Argument, expr.NewBoolean(true)), cmp.Or[expr.Expr](filter, expr.NewBoolean(true))}
		// A row's fields are all evaluated when it is packed, also if the filter drops it.
		if value := call.Arguments[0]; filter != nil && !logical.IsVolatile(filter) && (expr.CanFail(value) || logical.IsVolatile(value)) {
			call.Arguments[0], err = expr.NewCase(nil, []expr.Expr{filter}, []expr.Expr{value}, expr.NewConstant(types.Null, value.Type()))
		}
	case !IsFunction(name):
		_, err = expr.NewFunction(name, arguments)
		if err == nil {
			err = sqlerror.Newf(pgerrcode.WrongObjectType, "OVER specified, but %s is not a window function nor an aggregate function", name)
		}
	case filter != nil:
		err = sqlerror.NewUnsupported("FILTER for a window function that is not an aggregate")
	case count == 1 && name == "ntile":
		err = call.resolveValueFunction([]expr.Expr{expr.NewConstant(types.Null, types.Int4), arguments[0]})
	case count == 1 && (name == "first_value" || name == "last_value"), count == 2 && name == "nth_value",
		count >= 1 && count <= 3 && (name == "lag" || name == "lead"):
		err = call.resolveValueFunction(arguments)
	case count > 0 || call.Type == types.Unknown:
		err = setfunction.NewCallError(pgerrcode.UndefinedFunction, name, arguments, "does not exist")
	}
	return call, err
}

// resolveValueFunction sets the arguments to a value, an offset and a default.
func (c *Call) resolveValueFunction(given []expr.Expr) error {
	arguments := []expr.Expr{nil, expr.NewConstant(types.NewInt(1), types.Int4), expr.NewConstant(types.Null, types.Unknown)}
	copy(arguments, given)
	values, valueError := expr.UnifyTypes(c.Name, []expr.Expr{arguments[0], arguments[2]})
	offset, offsetError := expr.NewCast(arguments[1], types.Int4, expr.Implicit)
	switch err := cmp.Or(valueError, offsetError); {
	case sqlerror.HasCode(err, pgerrcode.DatatypeMismatch):
		return setfunction.NewCallError(pgerrcode.UndefinedFunction, c.Name, given, "does not exist")
	case err != nil:
		return err
	}
	c.Type, c.Arguments = values[0].Type().Base(), []expr.Expr{values[0], offset, values[1]}
	c.Type.IsVector = values[0].Type().IsVector
	return nil
}

// ListDeferrableArguments returns the indexes of the arguments that matter only for the rows whose value the call returns.
func (c *Call) ListDeferrableArguments() []int {
	if c.aggregate != nil || rankTypes[c.Name] != types.Unknown {
		return nil
	}
	return []int{valueArgument, defaultArgument}
}

// AppendFields appends the call's fields to those of a row. All are evaluated when the row is packed, so the error of an
// argument that the call may never return is kept in a further field. A volatile one is packed as its inputs.
func (c *Call) AppendFields(fields []expr.Expr) []expr.Expr {
	c.FirstField = len(fields)
	fields = append(fields, c.Arguments...)
	for _, index := range c.ListDeferrableArguments() {
		if argument := c.Arguments[index]; logical.IsVolatile(argument) {
			fields[c.FirstField+index] = expr.NewConstant(types.Null, argument.Type())
			c.volatileArguments[index] = replaceColumns(argument, func(column *expr.Column) expr.Expr {
				fields = append(fields, column)
				return expr.NewColumn(len(fields)-1, column.Name, column.Type())
			})
		} else if expr.CanFail(argument) {
			fields[c.FirstField+index], c.errorFields[index] = &logical.DeferredError{Operand: argument}, len(fields)
			fields = append(fields, &logical.DeferredError{Operand: argument, ReturnsError: true})
		}
	}
	return fields
}

func replaceColumns(root expr.Expr, replace func(*expr.Column) expr.Expr) expr.Expr {
	return expr.Rewrite(root, func(node expr.Expr) expr.Expr {
		if column, isColumn := node.(*expr.Column); isColumn {
			return replace(column)
		}
		return nil
	})
}

func (c *Call) getArgument(p *partition, rowIndex, argumentIndex int) (value types.Datum, err error) {
	row := p.getRow(rowIndex)
	if argument := c.volatileArguments[argumentIndex]; argument != nil {
		return argument.Eval(p.context, row)
	}
	if field := c.errorFields[argumentIndex]; field > 0 {
		err = logical.GetCaughtError(row[field])
	}
	return row[c.FirstField+argumentIndex], err
}

func (c *Call) getFrameBounds(p *partition) (start, end int, err error) {
	return c.Frame.getBounds(p, p.getRow(p.index)[:c.FirstField+len(c.Arguments)])
}

func (c *Call) evaluate(ctx *expr.Context, p *partition, state *frameState) (types.Datum, error) {
	start, end, err := c.getFrameBounds(p)
	if err != nil {
		return types.Null, err
	}
	switch c.Name {
	case "row_number":
		return types.NewInt(int64(p.index + 1)), nil
	case "rank":
		return types.NewInt(int64(p.peerStart + 1)), nil
	case "dense_rank":
		return types.NewInt(int64(p.peerGroup)), nil
	case "percent_rank":
		return types.NewFloat(float64(p.peerStart) / float64(max(p.rowCount-1, 1))), nil
	case "cume_dist":
		return types.NewFloat(float64(p.peerEnd) / float64(p.rowCount)), nil
	case "ntile":
		return findTile(p, p.getRow(0)[c.FirstField+1])
	case "nth_value":
		return c.getNthValue(p, start, end)
	case "lag":
		return c.getShiftedValue(p, -1)
	case "lead":
		return c.getShiftedValue(p, 1)
	}
	switch {
	case c.aggregate != nil:
		return c.aggregateFrame(ctx, p, state, start, end)
	case start >= end:
		return types.Null, nil
	case c.Name == "first_value":
		return c.getArgument(p, start, valueArgument)
	}
	return c.getArgument(p, end-1, valueArgument)
}

// findTile gives the first tiles one more row than the others.
func findTile(p *partition, tileCount types.Datum) (types.Datum, error) {
	switch {
	case tileCount.IsNull():
		return types.Null, nil
	case tileCount.Int() <= 0:
		return types.Null, sqlerror.New(pgerrcode.InvalidArgumentForNtileFunction, "argument of ntile must be greater than zero")
	}
	size, largeCount := p.rowCount/int(tileCount.Int()), p.rowCount%int(tileCount.Int())
	if p.index < largeCount*(size+1) {
		return types.NewInt(int64(p.index/(size+1) + 1)), nil
	}
	return types.NewInt(int64((p.index-largeCount)/size + 1)), nil
}

func (c *Call) getNthValue(p *partition, start, end int) (types.Datum, error) {
	switch number := p.getRow(p.index)[c.FirstField+1]; {
	case !number.IsNull() && number.Int() <= 0:
		return types.Null, sqlerror.New(pgerrcode.InvalidArgumentForNthValueFunction, "argument of nth_value must be greater than zero")
	case number.IsNull() || number.Int() > int64(end-start):
		return types.Null, nil
	default:
		return c.getArgument(p, start+int(number.Int())-1, valueArgument)
	}
}

func (c *Call) getShiftedValue(p *partition, direction int) (types.Datum, error) {
	offset := p.getRow(p.index)[c.FirstField+1]
	if offset.IsNull() {
		return types.Null, nil
	}
	if index := p.index + direction*int(offset.Int()); index >= 0 && index < p.rowCount {
		return c.getArgument(p, index, valueArgument)
	}
	return c.getArgument(p, p.index, defaultArgument)
}
