// Package pushdown evaluates filters, projections and partial aggregates on index entries at the store.
//
// The gateway compiles a Template once per plan, and binds it to a program once per execution. The
// filter's column-free subexpressions, its operands, are evaluated by the gateway, so a program
// filters by comparisons and boolean logic, which cannot fail and do not depend on the session. Calls
// appear only where they save work: if one fails, the store sends the entry and the gateway decides.
// The store rebuilds the filter with the constructors of package expr, so both sides share one
// definition of every operator.
//
// A program is a sequence of packed values (types.Datum.AppendPacked): the template as bytes, then
// the operands. The template is such a sequence too:
//
//	format version, slot count, operand count
//	projection decoder, or NULL to keep the value
//	filter decoder and the filter's nodes in prefix order, or NULL without a filter
//	the sample level and the Aggregation, if there is either; a store may ignore both
package pushdown

import (
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
)

const formatVersion = 1

// Template is the part of a program that is the same for all executions of a plan. It is immutable.
type Template struct {
	packed   []byte
	operands []operand
}

type operand struct {
	expression    expr.Expr
	isLikePattern bool
	// isList marks the array of ANY or ALL, whose order does not matter.
	isList bool
	// convert, unless it is nil, turns the value or its elements into the type of the column that
	// it is compared with.
	convert types.KeyConverter
}

func (o operand) evaluate(ctx *expr.Context) (types.Datum, error) {
	value, err := o.expression.Eval(ctx, nil)
	switch {
	case err != nil || value.IsNull():
		return value, err
	case o.isLikePattern:
		return value, expr.CheckLikePattern(value.Text())
	case o.isList:
	case o.convert == nil:
		return value, nil
	default:
		return o.convertValue(ctx, value)
	}
	if err := ctx.Reserve(2*types.DatumSize*int(expr.CountElements(value)) + len(value.Bytes())); err != nil {
		return types.Null, err
	}
	// A store sorts a long list for each request, which takes linear time if it is sorted already.
	elements, compare := types.AppendElements(nil, value), types.GetComparator(o.expression.Type().Element())
	slices.SortFunc(elements, func(left, right types.Datum) int { return types.CompareInOrder(compare, left, right, false, false) })
	for index := 0; index < len(elements) && o.convert != nil && err == nil; index++ {
		if !elements[index].IsNull() {
			elements[index], err = o.convertValue(ctx, elements[index])
		}
	}
	return types.NewArray(elements), err
}

func (o operand) convertValue(ctx *expr.Context, value types.Datum) (types.Datum, error) {
	converted, fit := o.convert(value, &ctx.Environment)
	if fit != types.FitExact {
		return types.Null, sqlerror.New(pgerrcode.NumericValueOutOfRange, "value is out of range for type double precision")
	}
	return converted, nil
}

// NewTemplate compiles filter, which is nil or satisfies CanPush for slots, and a projection that
// keeps the table columns at the positions outputColumns; the others must not be decoded.
// aggregation may be nil. It returns nil if the program would not be worth sending.
func NewTemplate(layout *encoding.IndexLayout, slots []encoding.ColumnSlot, filter expr.Expr, outputColumns []int,
	aggregation *Aggregation) (*Template, error) {
	outputSlots := make([]encoding.ColumnSlot, len(outputColumns))
	for index, column := range outputColumns {
		outputSlots[index].Column = column
	}
	projection, err := encoding.NewDecoder(layout, outputSlots)
	if err != nil {
		return nil, err
	}
	var packedProjection, packedFilterDecoder types.Datum
	skippedTypes := projection.ListSkippedTypes(layout)
	// By itself, a projection saves more than it costs only if it drops a field that can be long.
	if filter == nil && aggregation == nil && !slices.ContainsFunc(skippedTypes, func(skipped types.Type) bool { return !skipped.IsScalar() }) {
		return nil, nil
	}
	if len(skippedTypes) > 0 {
		packedProjection = types.NewBytes(projection.AppendPacked(nil))
	}

	state := &compiler{available: slots}
	if filter != nil {
		if !state.compileNode(filter, 0) {
			return nil, newProgramError("filter " + filter.String() + " cannot be evaluated by a store")
		}
		decoder, err := encoding.NewDecoder(layout, state.used)
		if err != nil {
			return nil, err
		}
		packedFilterDecoder = types.NewBytes(decoder.AppendPacked(nil))
	}
	slotCount := len(state.used)
	body := append(packedFilterDecoder.AppendPacked(packedProjection.AppendPacked(nil)), state.nodes...)
	if aggregation != nil {
		state = &compiler{available: slots, operands: state.operands, mayFail: true}
		body, err = aggregation.appendPacked(appendIntegers(body, 0), layout, state)
		if err != nil {
			return nil, err
		}
	}
	body = append(appendIntegers(nil, formatVersion, slotCount, len(state.operands)), body...)
	return &Template{packed: types.NewBytes(body).AppendPacked(nil), operands: state.operands}, nil
}

// GetSampleLevel returns a pseudorandom function of key that is at least n for one key in 2^n.
func GetSampleLevel(key []byte) int { return bits.LeadingZeros64(xxhash.Sum64(key)) }

// NewSampleProgram returns a program that lets a store drop the entries below a sample level.
func NewSampleProgram(level int) []byte {
	body := types.Null.AppendPacked(types.Null.AppendPacked(appendIntegers(nil, formatVersion, 0, 0)))
	return types.NewBytes(appendIntegers(body, level)).AppendPacked(nil)
}

// AppendProgram appends the program for one execution, with the filter's column-free
// subexpressions evaluated in ctx. A nil Template appends nothing.
func (t *Template) AppendProgram(program []byte, ctx *expr.Context) ([]byte, error) {
	if t == nil {
		return program, nil
	}
	program = append(program, t.packed...)
	for _, operand := range t.operands {
		value, err := operand.evaluate(ctx)
		if err != nil {
			return nil, err
		}
		if len(value.Bytes()) >= expr.MinCountedBytes {
			// The caller pays for further copies.
			ctx.Hold(len(value.Bytes()))
			if err := ctx.Reserve(0); err != nil {
				return nil, err
			}
		}
		program = value.AppendPacked(program)
	}
	return program, nil
}

func appendIntegers(buffer []byte, values ...int) []byte {
	for _, value := range values {
		buffer = types.NewInt(int64(value)).AppendPacked(buffer)
	}
	return buffer
}
