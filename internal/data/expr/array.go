package expr

import (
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
	packed := make([]byte, 0, 8*len(a.Elements))
	for _, element := range a.Elements {
		value, err := element.Eval(ctx, row)
		if err != nil {
			return types.Null, err
		}
		packed = value.AppendPacked(packed)
		if err := ctx.reserveValue(int64(len(packed))); err != nil {
			return types.Null, err
		}
	}
	return types.NewBytes(packed), nil
}
func (a *ArrayConstructor) Type() types.Type { return a.DataType }
func (a *ArrayConstructor) String() string   { return "ARRAY[" + joinStrings(a.Elements, ", ") + "]" }
func (a *ArrayConstructor) Operands() []Expr { return a.Elements }
func (a *ArrayConstructor) WithOperands(operands []Expr) Expr {
	return &ArrayConstructor{Elements: operands, DataType: a.DataType}
}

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
	subscript := &function{name: "subscript", result: array.Type().Element(),
		evaluate: func(_ *Context, values arguments) (types.Datum, error) {
			remaining := values[1].Int() - array.Type().GetFirstSubscript() + 1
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

// getArrayFunctions returns the functions whose first parameter is any array, for arrayType.
func getArrayFunctions(arrayType types.Type) registry {
	result := registry{}
	elementType := arrayType.Element()
	result.add("cardinality", types.Int4, func(_ *Context, values arguments) (types.Datum, error) {
		return types.NewInt(CountElements(values[0])), nil
	}, arrayType)
	result.add("array_length array_upper", types.Int4, func(_ *Context, values arguments) (types.Datum, error) {
		if count := CountElements(values[0]); count > 0 && values[1].Int() == 1 {
			return types.NewInt(count), nil
		}
		return types.Null, nil
	}, arrayType, types.Int4)

	format := types.GetOutputFunc(elementType, types.TextFormat)
	result.addStable("array_to_string", types.Text, func(ctx *Context, values arguments) (types.Datum, error) {
		elements, err := ctx.listElements(values[0])
		if err != nil {
			return types.Null, err
		}
		return joinValues(ctx, elements, values[1].Bytes(), func(int) types.OutputFunc { return format })
	}, arrayType, types.Text)

	compare := types.GetComparator(elementType)
	result.addFunction("array_position", function{result: types.Int4, parameters: []types.Type{arrayType, elementType}, acceptsNull: true,
		evaluate: func(_ *Context, values arguments) (types.Datum, error) {
			position, target := int64(0), values[1]
			for element := range values[0].Elements() {
				position++
				if element.IsNull() == target.IsNull() && (target.IsNull() || compare(element, target) == 0) {
					return types.NewInt(position), nil
				}
			}
			return types.Null, nil
		}})
	return result
}
