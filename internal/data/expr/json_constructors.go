package expr

import (
	"cmp"
	"strings"
	"unsafe"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
)

const rowToJSONName = "row_to_json"

// IsJSONFunction reports whether name is that of a function or aggregate of json or jsonb, supported or not.
func IsJSONFunction(name string) bool {
	return strings.HasPrefix(name, "json_") || strings.HasPrefix(name, "jsonb_") || name == "to_json" || name == "to_jsonb" || name == "array_to_json" || name == rowToJSONName
}

func getJSONType(functionName string) types.Type {
	if strings.Contains(functionName, "jsonb") {
		return types.JSONB
	}
	return types.JSON
}

var jsonLayouts = map[string]jsonLayout{
	"to_json":           {},
	"json_build_array":  {prefix: "[", separator: ", ", suffix: "]"},
	"json_build_object": {prefix: "{", separator: ", ", suffix: "}", colon: " : "},
}

func newJSONCall(name string, operands []Expr) (Expr, error) {
	result, plainName := getJSONType(name), strings.Replace(name, "jsonb", "json", 1)
	switch layout, isConstructor := jsonLayouts[plainName]; {
	case name == rowToJSONName && len(operands) == 1 && isJSONRow(operands[0]):
		return operands[0], nil
	case name == "array_to_json" && len(operands) == 1 && operands[0].Type().IsArray:
		return newJSONCall("to_json", operands)
	case name == rowToJSONName || plainName == "to_json" && len(operands) != 1:
		return nil, newUndefinedFunctionError(name, operands)
	case layout.colon != "" && len(operands)%2 != 0:
		return nil, sqlerror.New(pgerrcode.InvalidParameterValue, "argument list must have even number of elements")
	case plainName == "to_json":
		call, err := layout.newCall(name, result, operands)
		if err == nil {
			call.(*Call).function.acceptsNull = false
		}
		return call, err
	case isConstructor:
		return layout.newCall(name, result, operands)
	case plainName == "json_extract_path" && len(operands) > 1:
		return newPathExtraction("#>", result, operands)
	case plainName == "json_extract_path_text" && len(operands) > 1:
		return newPathExtraction("#>>", result, operands)
	case jsonFunctions[name] == nil:
		return nil, sqlerror.NewUnsupported("function " + name)
	}
	overload, operands, err := resolveFunction(name, jsonFunctions[name], operands)
	if err != nil {
		return nil, err
	}
	return overload.newCall(operands...), nil
}

func newPathExtraction(operator string, valueType types.Type, operands []Expr) (Expr, error) {
	value, valueError := NewCast(operands[0], valueType, Implicit)
	path, pathError := NewArray(operands[1:], types.Text)
	if err := cmp.Or(valueError, pathError); err != nil {
		return nil, err
	}
	return NewOperator(operator, value, path)
}

// NewJSONRow returns the json of a whole row, whose names and values alternate in operands.
func NewJSONRow(operands []Expr) (Expr, error) {
	return jsonLayout{prefix: "{", separator: ",", suffix: "}", colon: ":"}.newCall(rowToJSONName, types.JSON, operands)
}

// NewOptionalJSONRow returns a result of NewJSONRow, or NULL where marker is.
func NewOptionalJSONRow(row, marker Expr) Expr {
	return (&function{name: rowToJSONName, result: types.JSON, evaluate: returnArgument}).newCall(row, marker)
}

func isJSONRow(operand Expr) bool {
	call, isCall := operand.(*Call)
	return isCall && call.function.name == rowToJSONName
}

func resolveUnknowns(operands []Expr) (resolved []Expr, err error) {
	resolved = make([]Expr, len(operands))
	for i := 0; i < len(operands) && err == nil; i++ {
		resolved[i], err = ResolveUnknown(operands[i])
	}
	return resolved, err
}

// newJSONAggregate resolves an aggregate whose accumulator gets the text of each member.
func newJSONAggregate(aggregate *Aggregate) (_ *Aggregate, err error) {
	layout, argumentCount := jsonLayouts["json_build_array"], 1
	if strings.HasSuffix(aggregate.Name, "_object_agg") {
		layout, argumentCount = jsonLayout{prefix: "{ ", separator: ", ", suffix: " }", colon: " : "}, 2
	}
	if len(aggregate.arguments) != argumentCount {
		return nil, newUndefinedFunctionError(aggregate.Name, aggregate.arguments)
	}
	aggregate.arguments, err = resolveUnknowns(aggregate.arguments)
	if err != nil {
		return nil, err
	}
	aggregate.result = getJSONType(aggregate.Name)
	memberType, parse := types.Text, types.GetInputFunc(aggregate.result, types.TextFormat)
	if layout.colon == "" {
		memberType, parse = aggregate.result, adoptJSON
	}
	aggregate.Argument, err = jsonLayout{colon: layout.colon}.newCall("json_member", memberType, aggregate.arguments)
	first := aggregate.arguments[0]
	format := &jsonCollectionFormat{layout, parse, aggregate.result == types.JSON && (first.Type().IsArray || isJSONRow(first))}
	aggregate.newAccumulator = func() Accumulator { return &jsonCollector{jsonCollectionFormat: format} }
	return aggregate, err
}

type jsonCollectionFormat struct {
	jsonLayout
	parse types.InputFunc
	// breaksLines starts a line for each member but the first and NULL, as PostgreSQL does for rows and arrays.
	breaksLines bool
}

// jsonCollector implements the JSON aggregates.
type jsonCollector struct {
	*jsonCollectionFormat
	text []byte
}

func (c *jsonCollector) Add(member types.Datum) error {
	switch {
	case len(c.text) == 0:
		c.text = append(c.text, c.prefix...)
	case c.breaksLines && member.Text() != "null":
		c.text = append(c.text, c.separator+"\n "...)
	default:
		c.text = append(c.text, c.separator...)
	}
	c.text = append(c.text, member.Bytes()...)
	return checkSize(int64(len(c.text)), maxValueBytes)
}

func (c *jsonCollector) GetResult() (types.Datum, error) {
	if len(c.text) == 0 {
		return types.Null, nil
	}
	return c.parse(append(c.text, c.suffix...), nil)
}

// GetSize also counts the normalized copy of a jsonb result.
func (c *jsonCollector) GetSize() int { return int(unsafe.Sizeof(*c)) + cap(c.text) + len(c.text) }
func (c *jsonCollector) Reset()       { c.text = c.text[:0] }
