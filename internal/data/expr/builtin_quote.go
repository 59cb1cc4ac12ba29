package expr

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
)

// quoteLiteral returns a literal that means text under either value of standard_conforming_strings.
func quoteLiteral(text string) string {
	if strings.Contains(text, `\`) {
		return "E" + types.QuoteText(strings.ReplaceAll(text, `\`, `\\`))
	}
	return types.QuoteText(text)
}

// countQuotedBytes bounds the length of text as a literal or an identifier.
func countQuotedBytes(text string) int64 {
	return int64(len(text) + strings.Count(text, `\`) + strings.Count(text, `'`) + strings.Count(text, `"`) + len("E''"))
}

// newQuoteCall returns a call of quote_literal or quote_nullable.
func newQuoteCall(name string, operand Expr) (Expr, error) {
	operand, err := NewCast(operand, types.Text, Explicit)
	if err != nil {
		return nil, err
	}
	quote := &function{name: name, result: types.Text, acceptsNull: name == "quote_nullable",
		evaluate: func(ctx *Context, values arguments) (types.Datum, error) {
			if values[0].IsNull() {
				return types.NewText("NULL"), nil
			}
			if err := ctx.reserveValue(countQuotedBytes(values[0].Text())); err != nil {
				return types.Null, err
			}
			return types.NewText(quoteLiteral(values[0].Text())), nil
		}}
	return quote.newCall(operand), nil
}

// NewFormatCall returns a call of format. quoteName implements %I, which needs the parser's keywords.
func NewFormatCall(operands []Expr, quoteName func(string) string) (_ Expr, err error) {
	const name = "format"
	if len(operands) == 0 || !CanCastImplicitly(operands[0].Type(), types.Text) {
		return nil, newUndefinedFunctionError(name, operands)
	}
	operands = slices.Clone(operands)
	operands[0], err = NewCast(operands[0], types.Text, Implicit)
	for i := 1; i < len(operands) && err == nil; i++ {
		operands[i], err = ResolveUnknown(operands[i])
	}
	if err != nil {
		return nil, err
	}
	formatter := textFormatter{getTypes(operands), quoteName}
	format := &function{name: name, result: types.Text, volatility: stable, acceptsNull: true, evaluateList: formatter.formatValues}
	return format.newCall(operands...), nil
}

// formatSpecifier captures the position, flags, width and type that follow a percent sign.
var formatSpecifier = regexp.MustCompile(`^(?:(\d+)\$)?(-*)(\d*)((?s).?)`)

// textFormatter evaluates format. Value 0 is the format string.
type textFormatter struct {
	valueTypes []types.Type
	quoteName  func(string) string
}

func (f textFormatter) formatValues(ctx *Context, values []types.Datum) (types.Datum, error) {
	if values[0].IsNull() {
		return types.Null, nil
	}
	var result strings.Builder
	for remaining, position := values[0].Text(), int64(0); ; {
		literal, rest, hasSpecifier := strings.Cut(remaining, "%")
		result.WriteString(literal)
		if !hasSpecifier {
			return types.NewText(result.String()), ctx.reserveValue(int64(result.Len()))
		}
		const unitsPerSpecifier = 64
		if err := ctx.countWork(unitsPerSpecifier); err != nil {
			return types.Null, err
		}
		if strings.HasPrefix(rest, "%") {
			result.WriteByte('%')
			remaining = rest[1:]
			continue
		}
		fields := formatSpecifier.FindStringSubmatch(rest)
		remaining = rest[len(fields[0]):]
		width, err := strconv.ParseInt(cmp.Or(fields[3], "0"), 10, 32)
		position++
		if fields[1] != "" && err == nil {
			position, err = strconv.ParseInt(fields[1], 10, 32)
		}
		if err != nil {
			return types.Null, sqlerror.New(pgerrcode.NumericValueOutOfRange, "number is out of range")
		}
		text, err := f.formatValue(ctx, fields[4], values, int(position))
		paddingCount := max(width-countCharacters(text), 0)
		if err := cmp.Or(err, ctx.reserveValue(int64(result.Len()+len(text))+paddingCount)); err != nil {
			return types.Null, err
		}
		if padding := strings.Repeat(" ", int(paddingCount)); fields[2] == "" {
			result.WriteString(padding + text)
		} else {
			result.WriteString(text + padding)
		}
	}
}

func (f textFormatter) formatValue(ctx *Context, conversion string, values []types.Datum, position int) (string, error) {
	switch {
	case conversion == "*":
		return "", sqlerror.NewUnsupported("a format() width from an argument")
	case conversion != "s" && conversion != "I" && conversion != "L":
		return "", sqlerror.Newf(pgerrcode.InvalidParameterValue, `unrecognized format() type specifier "%s"`, conversion).WithHint(`For a single "%" use "%%".`)
	case position == 0:
		return "", sqlerror.New(pgerrcode.InvalidParameterValue, "format specifies argument 0, but arguments are numbered from 1")
	case position >= len(values):
		return "", sqlerror.New(pgerrcode.InvalidParameterValue, "too few arguments for format()")
	case !values[position].IsNull():
	case conversion == "I":
		return "", sqlerror.New(pgerrcode.NullValueNotAllowedDataException, "null values cannot be formatted as an SQL identifier")
	case conversion == "L":
		return "NULL", nil
	default:
		return "", nil
	}
	if err := ctx.reserveOutput(0, f.valueTypes[position], values[position]); err != nil {
		return "", err
	}
	text := string(types.GetOutputFunc(f.valueTypes[position], types.TextFormat)(nil, values[position], &ctx.Environment))
	if err := ctx.Reserve(int(countQuotedBytes(text))); err != nil || conversion == "s" {
		return text, err
	}
	if conversion == "I" {
		return f.quoteName(text), nil
	}
	return quoteLiteral(text), nil
}
