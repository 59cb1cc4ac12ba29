package expr

import (
	"cmp"
	"slices"

	"ordex.invalid/ordex.git/internal/data/types"
)

// arrayParameters says, for each polymorphic function of arrays, which of its first parameters are
// arrays (a) and which are elements (e). All of those are converted to one element type.
var arrayParameters = map[string]string{
	"cardinality": "a", "array_length": "a", "array_lower": "a", "array_upper": "a", "array_ndims": "a", "array_to_string": "a",
	"array_position": "ae", "array_positions": "ae", "array_remove": "ae", "array_replace": "aee",
	"array_append": "ae", "array_prepend": "ea", "array_cat": "aa", "@>": "aa", "<@": "aa", "&&": "aa",
}

// newArrayOperator returns nil if name is no operator of arrays. At least one operand is an array.
func newArrayOperator(name string, left, right Expr) (Expr, error) {
	isElement := func(operand Expr) bool { return !operand.Type().IsArray && operand.Type() != types.Unknown }
	operands, functionName := []Expr{left, right}, name
	switch operandTypes := getTypes(operands); {
	case name == "||" && isElement(left):
		functionName = "array_prepend"
	case name == "||" && isElement(right):
		functionName = "array_append"
	case name == "||":
		functionName = "array_cat"
	case arrayParameters[name] == "":
		return nil, nil
	case operandTypes[0] != operandTypes[1] && !slices.Contains(operandTypes, types.Unknown):
		return nil, newUndefinedOperatorError(name, operands)
	}
	return newArrayCall(functionName, operands)
}

// newArrayCall returns nil if name is no function of arrays.
func newArrayCall(name string, operands []Expr) (Expr, error) {
	parameters := arrayParameters[name]
	if parameters == "" || len(operands) < len(parameters) {
		return nil, nil
	}
	var elements []Expr
	for _, operand := range operands[:len(parameters)] {
		elements = append(elements, NewConstant(types.Null, operand.Type().Element().Base()))
	}
	elementType, err := findCommonType(name, elements)
	if err != nil || parameters == "a" && !operands[0].Type().IsArray {
		return nil, newUndefinedFunctionError(name, operands)
	}
	overloads := registry{}
	overloads.addArrayMeasures(elementType.Array())
	overloads.addArrayBuilders(elementType)
	if elementType.CheckKeyType() == nil {
		overloads.addArraySearches(elementType)
		overloads.addArraySetOperators(elementType)
	}
	overload, operands, err := resolveFunction(name, overloads[name], operands)
	if err != nil {
		return nil, err
	}
	return overload.newCall(operands...), nil
}

func (r registry) addNullAccepting(name string, result types.Type, evaluate evaluator, parameters ...types.Type) {
	r.addFunction(name, function{result: result, evaluate: evaluate, parameters: parameters, acceptsNull: true})
}

func (r registry) addArrayMeasures(array types.Type) {
	r.add("cardinality", types.Int4, func(_ *Context, values arguments) (types.Datum, error) {
		return types.NewInt(CountElements(values[0])), nil
	}, array)
	// An empty array has no dimension.
	addDimension := func(name string, measure func(lowerBound, count int64) int64, parameters ...types.Type) {
		r.add(name, types.Int4, func(_ *Context, values arguments) (types.Datum, error) {
			if count := CountElements(values[0]); count > 0 && (len(parameters) == 1 || values[1].Int() == 1) {
				return types.NewInt(measure(values[0].GetLowerBound(), count)), nil
			}
			return types.Null, nil
		}, parameters...)
	}
	addDimension("array_ndims", func(_, _ int64) int64 { return 1 }, array)
	addDimension("array_length", func(_, count int64) int64 { return count }, array, types.Int4)
	addDimension("array_lower", func(lowerBound, _ int64) int64 { return lowerBound }, array, types.Int4)
	addDimension("array_upper", func(lowerBound, count int64) int64 { return lowerBound + count - 1 }, array, types.Int4)
}

func concatenateArrays(ctx *Context, left, right types.Datum, lowerBound int64) (types.Datum, error) {
	result, err := concatenate(ctx, arguments{left.WithLowerBound(1), right.WithLowerBound(1)})
	return result.WithLowerBound(lowerBound), err
}

func (r registry) addArrayBuilders(element types.Type) {
	array := element.Array()
	r.addNullAccepting("array_cat", array, func(ctx *Context, values arguments) (types.Datum, error) {
		if values[0].IsNull() && values[1].IsNull() {
			return types.Null, nil
		}
		if len(values[0].Bytes()) == 0 {
			return concatenateArrays(ctx, values[0], values[1], values[1].GetLowerBound())
		}
		return concatenateArrays(ctx, values[0], values[1], values[0].GetLowerBound())
	}, array, array)
	r.addNullAccepting("array_append", array, func(ctx *Context, values arguments) (types.Datum, error) {
		return concatenateArrays(ctx, values[0], types.NewArray(values[1:2]), values[0].GetLowerBound())
	}, array, element)
	r.addNullAccepting("array_prepend", array, func(ctx *Context, values arguments) (types.Datum, error) {
		return concatenateArrays(ctx, types.NewArray(values[:1]), values[1], values[1].GetLowerBound())
	}, element, array)

	format, formatText := types.GetOutputFunc(element, types.TextFormat), types.GetOutputFunc(types.Text, types.TextFormat)
	join := func(ctx *Context, values arguments) (types.Datum, error) {
		elements, err := ctx.listElements(values[0])
		if err != nil || values[0].IsNull() || values[1].IsNull() {
			return types.Null, err
		}
		formats := slices.Repeat([]types.OutputFunc{format}, len(elements))
		for index := range elements {
			if elements[index].IsNull() {
				elements[index], formats[index] = values[2], formatText
			}
		}
		return joinValues(ctx, elements, values[1].Bytes(), func(index int) types.OutputFunc { return formats[index] })
	}
	for _, parameters := range [][]types.Type{{array, types.Text}, {array, types.Text, types.Text}} {
		r.addFunction("array_to_string", function{result: types.Text, parameters: parameters, evaluate: join, volatility: stable, acceptsNull: true})
	}
}

// addArraySearches registers the functions that look for an element, which may be NULL.
func (r registry) addArraySearches(element types.Type) {
	array, compare := element.Array(), types.GetComparator(element)
	r.addNullAccepting("array_position", types.Int4, func(ctx *Context, values arguments) (types.Datum, error) {
		order := interruptibleComparator{ctx: ctx, comparator: compare}
		for position, value := range enumerateElements(values[0]) {
			if order.compare(value, values[1]) == 0 {
				return types.NewInt(position), order.err
			}
		}
		return types.Null, nil
	}, array, element)
	// newMapping builds an array from what appendMatch gives for each match and, with keepsOthers, the other elements.
	newMapping := func(keepsOthers bool, appendMatch func(packed []byte, position int64, replacement types.Datum) []byte) evaluator {
		return func(ctx *Context, values arguments) (types.Datum, error) {
			if values[0].IsNull() {
				return types.Null, nil
			}
			sizeBytes, order := len(values[0].Bytes()), interruptibleComparator{ctx: ctx, comparator: compare}
			for value := range values[0].Elements() {
				if order.compare(value, values[1]) == 0 {
					sizeBytes += len(values[2].Bytes())
				}
			}
			// Growing by append would leave several times the result as garbage.
			if err := cmp.Or(order.err, ctx.reserveValue(int64(sizeBytes))); err != nil {
				return types.Null, err
			}
			packed := make([]byte, 0, sizeBytes)
			for position, value := range enumerateElements(values[0]) {
				if order.compare(value, values[1]) == 0 {
					packed = appendMatch(packed, position, values[2])
				} else if keepsOthers {
					packed = value.AppendPacked(packed)
				}
				if err := cmp.Or(order.err, ctx.reserveValue(int64(len(packed)))); err != nil {
					return types.Null, err
				}
			}
			if keepsOthers {
				return types.NewBytes(packed).WithLowerBound(values[0].GetLowerBound()), nil
			}
			return types.NewBytes(packed), nil
		}
	}
	r.addNullAccepting("array_positions", types.Int4.Array(), newMapping(false, func(packed []byte, position int64, _ types.Datum) []byte {
		return types.NewInt(position).AppendPacked(packed)
	}), array, element)
	r.addNullAccepting("array_remove", array, newMapping(true, func(packed []byte, _ int64, _ types.Datum) []byte { return packed }), array, element)
	r.addNullAccepting("array_replace", array, newMapping(true, func(packed []byte, _ int64, replacement types.Datum) []byte {
		return replacement.AppendPacked(packed)
	}), array, element, element)
}

// addArraySetOperators registers containment and overlap, in which NULL matches nothing.
func (r registry) addArraySetOperators(element types.Type) {
	array, compare := element.Array(), types.GetComparator(element)
	addOperator := func(name string, searchedIndex int, needsAll bool) {
		r.add(name, types.Bool, func(ctx *Context, values arguments) (types.Datum, error) {
			searched, err := ctx.listElements(values[searchedIndex])
			if err != nil {
				return types.Null, err
			}
			// Sorting keeps two long arrays from taking quadratic time.
			searched = slices.DeleteFunc(searched, types.Datum.IsNull)
			order := interruptibleComparator{ctx: ctx, comparator: compare}
			slices.SortFunc(searched, order.compare)
			for value := range values[1-searchedIndex].Elements() {
				isFound := false
				if !value.IsNull() {
					_, isFound = slices.BinarySearchFunc(searched, value, order.compare)
				}
				if isFound != needsAll {
					return types.NewBool(isFound), order.err
				}
			}
			return types.NewBool(needsAll), order.err
		}, array, array)
	}
	addOperator("@>", 0, true)
	addOperator("<@", 1, true)
	addOperator("&&", 0, false)
}
