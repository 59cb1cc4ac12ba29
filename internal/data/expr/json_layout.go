package expr

import (
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/jsonvalue"
)

// jsonLayout is the punctuation of a constructor, in which PostgreSQL's differ.
type jsonLayout struct {
	prefix, separator, suffix string
	// colon is set if keys and values alternate.
	colon string
}

// maxSortedOperandCount bounds the insertion sort of keys.
const maxSortedOperandCount = 100

// jsonBuilder evaluates a constructor. It writes jsonb in normalized form, so a nested value is not parsed at each level.
type jsonBuilder struct {
	jsonLayout
	operandTypes []types.Type
	isJSONB      bool
	// sortsKeys marks a jsonb object whose keys are all text. Any other has to be normalized as a whole.
	sortsKeys bool
}

// newCall returns the call that converts operands to one value of result, which is json, jsonb or, for a fragment, text.
func (l jsonLayout) newCall(name string, result types.Type, operands []Expr) (Expr, error) {
	operands, err := resolveUnknowns(operands)
	if err != nil {
		return nil, err
	}
	builder := &jsonBuilder{jsonLayout: l, operandTypes: getTypes(operands), isJSONB: result == types.JSONB}
	if builder.isJSONB && l.colon != "" {
		builder.colon, builder.sortsKeys = ": ", len(operands) <= maxSortedOperandCount
		for pair := range slices.Chunk(builder.operandTypes, 2) {
			builder.sortsKeys = builder.sortsKeys && pair[0].IsText()
		}
	}
	return (&function{name: name, result: result, volatility: stable, acceptsNull: true, evaluateList: builder.build}).newCall(operands...), nil
}

func (b *jsonBuilder) build(ctx *Context, values []types.Datum) (_ types.Datum, err error) {
	const bytesPerValue, maxInitialBytes, typicalValueCount = 12, 4096, 32
	sizeBytes := 0
	for _, value := range values {
		sizeBytes += bytesPerValue + len(value.Bytes())
	}
	text, separator := append(make([]byte, 0, min(sizeBytes, maxInitialBytes)), b.prefix...), ""
	for _, i := range b.appendOutputOrder(make([]int, 0, typicalValueCount), values) {
		text = append(text, separator...)
		separator = b.separator
		switch err = ctx.reserveJSON(len(text), b.operandTypes[i], values[i]); {
		case err != nil:
		case b.colon != "" && i%2 == 0 && b.isJSONB && values[i].IsNull():
			err = sqlerror.Newf(pgerrcode.InvalidParameterValue, "argument %d: key must not be null", i+1)
		case b.colon != "" && i%2 == 0:
			text, err = appendJSONKey(text, b.operandTypes[i], values[i], &ctx.Environment)
			separator = b.colon
		case b.isJSONB:
			if b.operandTypes[i] == types.JSON {
				err = ctx.reserveNormalization(values[i])
			}
			if err == nil {
				text, err = types.AppendJSONB(text, b.operandTypes[i], values[i], &ctx.Environment)
			}
		default:
			text = types.AppendJSON(text, b.operandTypes[i], values[i], &ctx.Environment)
		}
		if err == nil {
			err = ctx.reserveValue(int64(len(text)))
		}
		if err != nil {
			return types.Null, err
		}
	}
	text = append(text, b.suffix...)
	if b.isJSONB && b.colon != "" && !b.sortsKeys {
		return types.NewJSONResult(jsonvalue.Normalize(text))
	}
	return adoptJSON(text, nil)
}

// appendOutputOrder appends the indexes of the values to write. jsonb keeps the last of equal keys.
func (b *jsonBuilder) appendOutputOrder(indexes []int, values []types.Datum) []int {
	if !b.sortsKeys {
		for i := range values {
			indexes = append(indexes, i)
		}
		return indexes
	}
	for key := 0; key < len(values); key += 2 {
		if values[key].IsNull() {
			return append(indexes[:0], key) // Writing it gives the error.
		}
		position, order := len(indexes), 1
		for ; position > 0; position -= 2 {
			order = jsonvalue.CompareKeys(values[key].Bytes(), values[indexes[position-2]].Bytes())
			if order >= 0 {
				break
			}
		}
		if order == 0 {
			indexes[position-1] = key + 1
		} else {
			indexes = slices.Insert(indexes, position, key, key+1)
		}
	}
	return indexes
}

// adoptJSON is the types.InputFunc of text that is valid, and normalized if it has to be, by construction.
func adoptJSON(text []byte, _ *types.Environment) (types.Datum, error) {
	return types.NewBytes(text), jsonvalue.CheckDepth(text)
}

func appendJSONKey(buffer []byte, t types.Type, key types.Datum, environment *types.Environment) ([]byte, error) {
	switch {
	case key.IsNull():
		return nil, sqlerror.New(pgerrcode.NullValueNotAllowedDataException, "null value not allowed for object key")
	case t.IsArray || t.IsJSON():
		return nil, sqlerror.New(pgerrcode.InvalidParameterValue, "key value must be scalar, not array, composite, or json")
	case t.IsText():
		return jsonvalue.AppendString(buffer, key.Bytes()), nil
	}
	text := types.AppendJSON(nil, t, key, environment)
	if jsonvalue.Value(text).GetKind() == jsonvalue.String {
		return append(buffer, text...), nil
	}
	return jsonvalue.AppendString(buffer, text), nil
}
