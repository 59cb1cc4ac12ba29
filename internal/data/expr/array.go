package expr

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
)

// ArrayConstructor is ARRAY[Elements].
type ArrayConstructor struct {
	Elements []Expr
	DataType types.Type
}

// NewArray returns ARRAY[elements]. elementType is Unknown unless a cast around it gives one.
func NewArray(elements []Expr, elementType types.Type) (_ Expr, err error) {
	if slices.ContainsFunc(elements, func(element Expr) bool { return element.Type().IsArray }) {
		return nil, sqlerror.NewUnsupported("an array with several dimensions")
	}
	if elementType == types.Unknown {
		if len(elements) == 0 {
			return nil, sqlerror.New(pgerrcode.IndeterminateDatatype, "cannot determine type of empty array").
				WithHint("Explicitly cast to the desired type, for example ARRAY[]::integer[].")
		}
		elementType, err = findCommonType("ARRAY", elements)
		if err != nil {
			return nil, err
		}
	}
	elements, err = castAll(elements, elementType, Explicit)
	if err != nil {
		return nil, err
	}
	return foldConstant(&ArrayConstructor{Elements: elements, DataType: elementType.Array()}), nil
}

func (a *ArrayConstructor) Eval(ctx *Context, row []types.Datum) (types.Datum, error) {
	packed, err := a.AppendElements(make([]byte, 0, 8*len(a.Elements)), ctx, row)
	return types.NewBytes(packed), err
}

// AppendElements appends the bytes of the result of Eval to packed.
func (a *ArrayConstructor) AppendElements(packed []byte, ctx *Context, row []types.Datum) ([]byte, error) {
	for _, element := range a.Elements {
		value, err := ctx.evalBeside(len(packed), element, row)
		if err != nil {
			return nil, err
		}
		packed = value.AppendPacked(packed)
		if err := ctx.reserveValue(int64(len(packed))); err != nil {
			return nil, err
		}
	}
	return packed, nil
}

func (a *ArrayConstructor) Type() types.Type { return a.DataType }
func (a *ArrayConstructor) String() string   { return "ARRAY[" + joinStrings(a.Elements, ", ") + "]" }
func (a *ArrayConstructor) Operands() []Expr { return a.Elements }
func (a *ArrayConstructor) WithOperands(operands []Expr) Expr {
	return &ArrayConstructor{Elements: operands, DataType: a.DataType}
}

// RefuseZeroLowerBound returns array, but fails for a value whose subscripts start at 0.
func RefuseZeroLowerBound(array Expr) Expr {
	check := func(_ *Context, values arguments) (types.Datum, error) {
		return values[0], types.CheckStorableArray(values[0])
	}
	return (&function{name: "refuse_zero_lower_bound", result: array.Type(), evaluate: check}).newCall(array)
}

const subscriptName, sliceName = "subscript", "slice"

// NewSubscript returns array[index].
func NewSubscript(array, index Expr) (Expr, error) {
	if array.Type() == types.JSONB {
		return newJSONSubscript(array, index)
	}
	if !array.Type().IsArray {
		return nil, sqlerror.Newf(pgerrcode.DatatypeMismatch, "cannot subscript type %s because it does not support subscripting", array.Type())
	}
	index, err := NewCast(index, types.Int4, Assignment)
	if err != nil {
		return nil, err
	}
	subscript := &function{name: subscriptName, result: array.Type().Element(),
		evaluate: func(_ *Context, values arguments) (types.Datum, error) {
			remaining := values[1].Int() - values[0].GetLowerBound() + 1
			for element := range values[0].Elements() {
				remaining--
				if remaining == 0 {
					return element, nil
				}
			}
			return types.Null, nil
		}}
	return subscript.newCall(array, index), nil
}

// CountElements returns the length of an array, and 0 for NULL.
func CountElements(array types.Datum) (count int64) {
	for range array.Elements() {
		count++
	}
	return count
}

// NewSlice returns array[lower:upper]. A nil lower is 1, and a nil upper is the end.
func NewSlice(array, lower, upper Expr) (Expr, error) {
	if !array.Type().IsArray {
		return nil, sqlerror.Newf(pgerrcode.DatatypeMismatch, "cannot slice type %s", array.Type())
	}
	newBound := func(value int64) Expr { return NewConstant(types.NewInt(value), types.Int4) }
	bounds, err := castAll([]Expr{cmp.Or(lower, newBound(1)), cmp.Or(upper, newBound(math.MaxInt32))}, types.Int4, Assignment)
	if err != nil {
		return nil, err
	}
	// A slice starts at 1, also that of a vector.
	slice := &function{name: sliceName, result: array.Type().Element().Array(), evaluate: func(_ *Context, values arguments) (types.Datum, error) {
		var packed []byte
		for position, element := range enumerateElements(values[0]) {
			if values[1].Int() <= position && position <= values[2].Int() {
				packed = element.AppendPacked(packed)
			}
		}
		return types.NewBytes(packed), nil
	}}
	return slice.newCall(array, bounds[0], bounds[1]), nil
}

// enumerateElements yields the elements of array with their subscripts.
func enumerateElements(array types.Datum) iter.Seq2[int64, types.Datum] {
	return func(yield func(int64, types.Datum) bool) {
		position := array.GetLowerBound() - 1
		for element := range array.Elements() {
			position++
			if !yield(position, element) {
				return
			}
		}
	}
}
