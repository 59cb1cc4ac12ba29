package expr

import (
	"cmp"
	"math"
	"slices"
	"strconv"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/datetime"
	"ordex.invalid/ordex.git/internal/data/types/decimal"
	"ordex.invalid/ordex.git/internal/data/types/textsearch"
)

// CastContext says which conversions are allowed.
type CastContext uint8

// Each context allows the conversions of those before it.
const (
	Implicit CastContext = iota
	Assignment
	Explicit
	// never is the context of a conversion that does not exist.
	never
)

// conversion converts a non-NULL value.
type conversion func(ctx *Context, value types.Datum) (types.Datum, error)

// cast is a conversion between two types without modifiers.
type cast struct {
	context CastContext
	// convert is nil if the value keeps its representation.
	convert    conversion
	volatility volatility
}

// NewCast converts operand to target, and enforces its modifier. It infers the type of a parameter
// and parses a quoted literal. It returns operand itself if that has the type. If no conversion
// exists, the error is 42846 for an Explicit cast and 42804 otherwise.
func NewCast(operand Expr, target types.Type, castContext CastContext) (Expr, error) {
	source := operand.Type()
	if source == target || target == types.Unknown {
		return operand, nil
	}
	if source == types.Unknown && target.Base() == types.Interval && target != types.Interval {
		// The modifier gives the unit of a bare number, as in interval '1' day, so the parser needs it.
		text, err := assignType(operand, types.Text)
		if err != nil {
			return nil, err
		}
		return newInputCast(target).newCall(text, target), nil
	}
	if source == types.Unknown {
		typed, err := assignType(operand, target.Base())
		if err != nil {
			return nil, err
		}
		return NewCast(typed, target, castContext)
	}
	found := findCast(source.Base(), target.Base())
	if source.IsVector && target.IsText() {
		found = newOutputCast(source, target.Base())
	}
	if castContext == Explicit && (source.IsInteger() && target == types.Bytea || source == types.Bytea && target.IsInteger()) {
		return nil, sqlerror.NewUnsupported("a cast between bytea and an integer type")
	}
	if castContext == Explicit && (source.IsInteger() && target == types.RegConfig || source == types.RegConfig && target.IsInteger()) {
		return nil, sqlerror.NewUnsupported("a cast between regconfig and an integer type")
	}
	if found.context > castContext {
		code := pgerrcode.DatatypeMismatch
		if castContext == Explicit {
			code = pgerrcode.CannotCoerce
		}
		return nil, sqlerror.Newf(code, "cannot cast type %s to %s", source.Base(), target.Base())
	}
	if target == target.Base() {
		return found.newCall(operand, target), nil
	}
	if source.Base() != target.Base() {
		operand = found.newCall(operand, target.Base())
	}
	applyModifier := func(ctx *Context, value types.Datum) (types.Datum, error) {
		if target.Kind == types.KindNumeric {
			if err := ctx.countNumericWork(value); err != nil {
				return types.Null, err
			}
		}
		return target.Element().ApplyModifier(value, castContext == Explicit)
	}
	if target.IsArray {
		return cast{convert: newArrayConversion(applyModifier)}.newCall(operand, target), nil
	}
	return cast{convert: applyModifier}.newCall(operand, target), nil
}

func (c cast) newCall(operand Expr, target types.Type) Expr {
	implementation := &function{name: target.String(), syntax: relabelSyntax, result: target, volatility: c.volatility, evaluate: returnArgument}
	if c.convert != nil {
		implementation.syntax = castSyntax
		implementation.evaluate = func(ctx *Context, values arguments) (types.Datum, error) { return c.convert(ctx, values[0]) }
	}
	return implementation.newCall(operand)
}

// StripRelabel removes casts that change neither a value nor its order, such as varchar to text.
func StripRelabel(operand Expr) Expr {
	if call, ok := operand.(*Call); ok && call.function.syntax == relabelSyntax && !call.Type().IsArray {
		return StripRelabel(call.Arguments[0])
	}
	return operand
}

// assignType gives target, which has no modifier, to an operand of type Unknown.
func assignType(operand Expr, target types.Type) (Expr, error) {
	if target.HasIdentifier() {
		return assignIdentifierType(operand, target)
	}
	switch operand := operand.(type) {
	case *Parameter:
		return operand.inferType(target)
	case *Constant:
		if operand.Value.IsNull() {
			return NewConstant(types.Null, target), nil
		}
		if operand.AssignedTypes != nil {
			*operand.AssignedTypes = append(*operand.AssignedTypes, target)
		}
		value, err := types.ParseText(target, operand.Value.Text(), nil)
		if err != nil {
			return nil, err
		}
		if !DependsOnSession(operand.Value, target) {
			return NewConstant(value, target), nil
		}
	}
	return newInputCast(target).newCall(operand, target), nil
}

// DependsOnSession reports whether the value of a valid literal depends on the time zone or the clock.
func DependsOnSession(literal types.Datum, target types.Type) bool {
	if target.Base() == types.Time {
		return datetime.IsNow(literal.Text())
	}
	if !target.IsArray {
		return target.IsDateTime() && !literal.IsNull() && datetime.DependsOnSession(literal.Text(), target == types.TimestampTZ)
	}
	if !target.Element().IsDateTime() && target.Kind != types.KindTime {
		return false
	}
	texts, _ := types.ParseText(types.Text.Array(), literal.Text(), nil)
	return slices.ContainsFunc(types.AppendElements(nil, texts), func(text types.Datum) bool { return DependsOnSession(text, target.Element()) })
}

func castAll(operands []Expr, target types.Type, castContext CastContext) ([]Expr, error) {
	results := make([]Expr, len(operands))
	for index, operand := range operands {
		var err error
		results[index], err = NewCast(operand, target, castContext)
		if err != nil {
			return nil, err
		}
	}
	return results, nil
}

// CanCastImplicitly reports whether a value of source can be an argument of type target.
func CanCastImplicitly(source, target types.Type) bool {
	return source == types.Unknown || findCast(source.Base(), target.Base()).context == Implicit
}

func findCast(source, target types.Type) cast {
	// Widening a number or a date is implicit, and narrowing happens on assignment.
	direction := Implicit
	if target.Kind < source.Kind {
		direction = Assignment
	}
	switch {
	case source == types.Bpchar && target != source && target.IsText():
		return newUnpaddingCast(target)
	case source == target, source.IsText() && (target == types.Text || target == types.Varchar):
		return cast{}
	case (source.HasIdentifier() || target.HasIdentifier()) && !source.IsArray && !target.IsArray:
		return findIdentifierCast(source, target)
	case source.IsText() && target.IsText():
		return cast{convert: newInputCast(target).convert}
	case source == (types.Type{Kind: types.KindChar}) && target == types.Int4:
		return cast{context: Explicit, convert: convertCharToCode}
	case source == types.Int4 && target == (types.Type{Kind: types.KindChar}):
		return cast{context: Explicit, convert: convertCodeToChar}
	case source.IsArray && target.IsArray:
		result := findCast(source.Element(), target.Element())
		if result.convert != nil {
			result.convert = newArrayConversion(result.convert)
		}
		return result
	case target.IsText():
		return newOutputCast(source, target)
	case source.IsText():
		return newInputCast(target)
	case source.IsJSON() && target.IsJSON():
		return cast{context: Assignment, convert: newInputCast(target).convert}
	case source == types.JSONB && (target == types.Bool || target.IsNumber() && target != types.OID):
		return cast{context: Explicit, convert: newJSONScalarConversion(target)}
	case source.IsNumber() && target.IsNumber():
		if (source == types.OID || target == types.OID) && source.IsInteger() != target.IsInteger() {
			break
		}
		return cast{context: direction, convert: newNumberConversion(source, target)}
	case source == types.Time || target == types.Time:
		return findTimeCast(source, target)
	case source.IsDateTime() && target.IsDateTime():
		return newDateTimeCast(source, target, direction)
	case source == types.Bool && target == types.Int4, source == types.Int4 && target == types.Bool:
		return cast{context: Explicit, convert: func(_ *Context, value types.Datum) (types.Datum, error) {
			return types.NewBool(value.Int() != 0), nil
		}}
	}
	return cast{context: never}
}

func convertCharToCode(_ *Context, value types.Datum) (types.Datum, error) {
	if value.Text() == "" {
		return types.NewInt(0), nil
	}
	return types.NewInt(int64(int8(value.Text()[0]))), nil
}

func convertCodeToChar(_ *Context, value types.Datum) (types.Datum, error) {
	switch code := value.Int(); {
	case code < math.MinInt8 || code > math.MaxInt8:
		return types.Null, sqlerror.New(pgerrcode.NumericValueOutOfRange, `"char" out of range`)
	case code < 0:
		return types.Null, sqlerror.NewUnsupported(`a "char" beyond ASCII`)
	case code == 0:
		return types.NewText(""), nil
	default:
		return types.NewBytes([]byte{byte(code)}), nil
	}
}

// getFormatVolatility returns the volatility of the text format of t.
func getFormatVolatility(t types.Type) volatility {
	if t.Element().IsDateTime() || t.Kind == types.KindEnum || t.HasIdentifier() || t.Kind == types.KindRegConfig {
		return stable
	}
	return immutable
}

func newInputCast(target types.Type) cast {
	parse, volatility := types.GetInputFunc(target, types.TextFormat), getFormatVolatility(target)
	if target.Kind == types.KindTime {
		volatility = stable // Only the input can read the clock.
	}
	return cast{Explicit, func(ctx *Context, value types.Datum) (types.Datum, error) {
		if target.Kind == types.KindJSONB {
			if err := ctx.reserveNormalization(value); err != nil {
				return types.Null, err
			}
		}
		if target.Kind == types.KindTSQuery {
			if err := ctx.reserveWorkspace(textsearch.EstimateParsingBytes(value.Text())); err != nil {
				return types.Null, err
			}
		}
		return parse(value.Bytes(), &ctx.Environment)
	}, volatility}
}

func newOutputCast(source, target types.Type) cast {
	format, parse := types.GetOutputFunc(source, types.TextFormat), types.GetInputFunc(target, types.TextFormat)
	volatility := getFormatVolatility(source)
	if source.Kind == types.KindInterval {
		volatility = stable // IntervalStyle affects only the output.
	}
	return cast{Assignment, func(ctx *Context, value types.Datum) (types.Datum, error) {
		if source == types.Bool {
			return types.NewText(strconv.FormatBool(value.Bool())), nil
		}
		if err := ctx.reserveOutput(0, source, value); err != nil {
			return types.Null, err
		}
		return parse(format(nil, value, &ctx.Environment), &ctx.Environment)
	}, volatility}
}

func newArrayConversion(convertElement conversion) conversion {
	return func(ctx *Context, array types.Datum) (_ types.Datum, err error) {
		elements, err := ctx.listElements(array)
		if err != nil {
			return types.Null, err
		}
		sizeBytes := len(elements) * types.DatumSize
		for index, element := range elements {
			if !element.IsNull() {
				elements[index], err = convertElement(ctx, element)
				sizeBytes += len(elements[index].Bytes())
				if err := cmp.Or(err, ctx.Reserve(2*sizeBytes), ctx.countWork(len(elements[index].Bytes()))); err != nil {
					return types.Null, err
				}
			}
		}
		return types.NewArray(elements).WithLowerBound(array.GetLowerBound()), nil
	}
}

// newDateTimeConversion returns a conversion without a range check.
func newDateTimeConversion(source, target types.Type) conversion {
	return func(ctx *Context, value types.Datum) (types.Datum, error) {
		return types.NewInt(types.ConvertDateTime(value.Int(), source.Kind, target.Kind, ctx.Location)), nil
	}
}

func newDateTimeCast(source, target types.Type, castContext CastContext) cast {
	convert := newDateTimeConversion(source, target)
	if target == types.Date {
		return cast{castContext, convert, stable}
	}
	return cast{castContext, func(ctx *Context, value types.Datum) (types.Datum, error) {
		value, _ = convert(ctx, value)
		return types.NewIntResult(datetime.CheckTimestamp(value.Int()))
	}, stable}
}

func newNumberConversion(source, target types.Type) conversion {
	var convert func(value types.Datum) (types.Datum, error)
	switch bitSize := target.GetBitSize(); {
	case source.IsInteger() && target.IsInteger() && source.Kind < target.Kind && target != types.OID,
		source.IsFloat() && target == types.Float8:
		return nil
	case target.IsInteger():
		convert = newIntegerConversion(source, target)
	case target == types.Numeric && source.IsInteger():
		convert = func(value types.Datum) (types.Datum, error) {
			return types.NewBytes(decimal.FromInt(value.Int(), 0)), nil
		}
	case target == types.Numeric:
		digitCount := map[types.Type]int{types.Float4: 6, types.Float8: 15}[source]
		convert = func(value types.Datum) (types.Datum, error) {
			return types.NewBytes(decimal.FromFloat(value.Float(), digitCount)), nil
		}
	case source == types.Numeric:
		convert = func(value types.Datum) (types.Datum, error) {
			result, ok := value.Numeric().ToFloat(bitSize)
			if !ok {
				return types.Null, sqlerror.Newf(pgerrcode.NumericValueOutOfRange, "value is out of range for type %s", target)
			}
			return types.NewFloat(result), nil
		}
	case source.IsFloat():
		convert = func(value types.Datum) (types.Datum, error) {
			return checkFloat(float64(float32(value.Float())), math.IsInf(value.Float(), 0), value.Float() == 0)
		}
	case target == types.Float4:
		convert = func(value types.Datum) (types.Datum, error) {
			return types.NewFloat(float64(float32(value.Int()))), nil
		}
	default:
		convert = func(value types.Datum) (types.Datum, error) { return types.NewFloat(float64(value.Int())), nil }
	}
	if source == types.Numeric {
		return func(ctx *Context, value types.Datum) (types.Datum, error) {
			result, err := convert(value)
			return result, cmp.Or(err, ctx.countNumericWork(value))
		}
	}
	return func(_ *Context, value types.Datum) (types.Datum, error) { return convert(value) }
}

func newIntegerConversion(source, target types.Type) func(types.Datum) (types.Datum, error) {
	bounds := newIntegerRange(target)
	return func(value types.Datum) (types.Datum, error) {
		switch {
		case source.IsInteger():
			return bounds.check(value.Int(), true)
		case source.IsFloat():
			rounded := math.RoundToEven(value.Float())
			return bounds.check(int64(rounded), rounded >= math.MinInt64 && rounded < math.MaxInt64)
		case !value.Numeric().IsFinite():
			return types.Null, sqlerror.Newf(pgerrcode.FeatureNotSupported, "cannot convert %s to %s", value.Numeric(), target)
		default:
			return bounds.check(value.Numeric().ToInt(decimal.HalfAwayFromZero))
		}
	}
}

// NewCondition converts the argument of clause, such as "WHERE", to boolean.
func NewCondition(operand Expr, clause string) (Expr, error) {
	if !CanCastImplicitly(operand.Type(), types.Bool) {
		return nil, sqlerror.Newf(pgerrcode.DatatypeMismatch, "argument of %s must be type boolean, not type %s", clause, operand.Type().Base())
	}
	return NewCast(operand, types.Bool, Implicit)
}

// ResolveUnknown gives type text to an operand of type Unknown, as a select list does.
func ResolveUnknown(operand Expr) (Expr, error) {
	if operand.Type() != types.Unknown {
		return operand, nil
	}
	return NewCast(operand, types.Text, Implicit)
}

// UnifyTypes converts operands to their common type, as construct ("VALUES", "CASE") does.
func UnifyTypes(construct string, operands []Expr) ([]Expr, error) {
	common, err := findCommonType(construct, operands)
	if err != nil {
		return nil, err
	}
	return castAll(operands, common, Implicit)
}

// findCommonType keeps a modifier only if all operands have it.
func findCommonType(construct string, operands []Expr) (types.Type, error) {
	common := types.Unknown
	for _, operand := range operands {
		switch next := operand.Type().Base(); {
		case common == types.Unknown:
			common = next
		case CanCastImplicitly(next, common) && !areTimeAndInterval(next, common):
		case CanCastImplicitly(common, next) && !areTimeAndInterval(next, common):
			common = next
		default:
			code := pgerrcode.DatatypeMismatch
			if isUncategorized := func(t types.Type) bool { return t == types.Bytea || t == types.UUID || t.IsTextSearch() }; common.IsArray && next.IsArray ||
				common.Kind == types.KindEnum && next.Kind == types.KindEnum || getPreferredType(common) == getPreferredType(next) ||
				isUncategorized(common) && isUncategorized(next) {
				code = pgerrcode.CannotCoerce // PostgreSQL has these in one category, and fails later.
			}
			return common, sqlerror.Newf(code, "%s types %s and %s cannot be matched", construct, common, next)
		}
	}
	if common == types.Unknown {
		return types.Text, nil
	}
	if first := operands[0].Type(); !slices.ContainsFunc(operands, func(operand Expr) bool { return operand.Type() != first }) {
		return first, nil
	}
	common.IsVector = !slices.ContainsFunc(operands, func(operand Expr) bool { return !operand.Type().IsVector && operand.Type() != types.Unknown })
	return common, nil
}
