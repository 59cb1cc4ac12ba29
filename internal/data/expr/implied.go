package expr

import (
	"cmp"
	"math"
	regexpsyntax "regexp/syntax"
	"strings"
	"time"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/datetime"
)

// This file builds the expressions that the optimizer adds to a query. None of them can fail.

// FindImpliedCondition returns a condition on a plain column that holds wherever condition does, or nil.
// It knows prefix tests, and comparisons of a time that is truncated or cast to a date.
func FindImpliedCondition(condition Expr) Expr {
	switch node := condition.(type) {
	case *Call:
		if len(node.Arguments) != 2 {
			return nil
		}
		if convert := prefixFunctions[node.function.name]; convert != nil {
			return &Like{Operand: StripRelabel(node.Arguments[0]), Pattern: convert.newCall(node.Arguments[1])}
		}
	case *Comparison:
		return cmp.Or(boundTruncatedTime(node.Operator, node.Left, node.Right), boundTruncatedTime(node.Operator.Commute(), node.Right, node.Left))
	}
	return nil
}

var likeEscaper = strings.NewReplacer(`\`, `\\`, "%", `\%`, "_", `\_`)

// prefixFunctions convert the second operand of a prefix test to a LIKE pattern.
var prefixFunctions = map[string]*function{
	"starts_with": newPrefixFunction(func(prefix string) string { return prefix }),
	"~":           newPrefixFunction(findRegexPrefix),
}

func newPrefixFunction(findPrefix func(string) string) *function {
	return &function{name: "prefix_pattern", result: types.Text, evaluate: func(_ *Context, values arguments) (types.Datum, error) {
		return types.NewText(likeEscaper.Replace(findPrefix(values[0].Text())) + "%"), nil
	}}
}

// findRegexPrefix returns the text with which every match of an anchored pattern starts.
func findRegexPrefix(pattern string) string {
	if len(pattern) > maxPatternBytes {
		return ""
	}
	pattern, err := rewriteLiteralForms(pattern)
	if err != nil {
		return ""
	}
	parsed, err := regexpsyntax.Parse(pattern, regexpsyntax.Perl)
	if err != nil || parsed.Op != regexpsyntax.OpConcat || parsed.Sub[0].Op != regexpsyntax.OpBeginText ||
		parsed.Sub[1].Op != regexpsyntax.OpLiteral || parsed.Sub[1].Flags&regexpsyntax.FoldCase != 0 {
		return ""
	}
	return string(parsed.Sub[1].Rune)
}

// matchTruncation returns the time column that node truncates, and the unit.
func matchTruncation(node Expr) (column *Column, unit Expr) {
	call, ok := node.(*Call)
	switch {
	case ok && call.function.name == "date_trunc" && len(call.Arguments) == 2:
		unit = call.Arguments[0]
	case ok && call.function.syntax == castSyntax && call.Type() == types.Date:
		unit = NewConstant(types.NewText("day"), types.Text)
	default:
		return nil, nil
	}
	column, ok = StripRelabel(call.Arguments[len(call.Arguments)-1]).(*Column)
	if !ok || !column.Type().IsDateTime() {
		return nil, nil
	}
	return column, unit
}

func boundTruncatedTime(operator CompareOperator, truncated, value Expr) Expr {
	column, unit := matchTruncation(truncated)
	if column == nil || operator == NotEqual {
		return nil
	}
	var bounds []Expr
	for _, side := range []CompareOperator{GreaterOrEqual, LessOrEqual} {
		if operator == Equal || operator.accepts(1) == side.accepts(1) {
			limit := newTruncationBound(value.Type().Kind, column.Type().Base(), side == LessOrEqual).newCall(unit, value)
			bounds = append(bounds, &Comparison{Operator: side, Left: column, Right: limit, ordering: resolveOrdering(column.Type(), limit.Type())})
		}
	}
	result, _ := NewAnd(bounds...) // The terms are boolean.
	return result
}

// newTruncationBound returns a function of a unit and a time that gives a lower bound of the times whose
// truncation is not before that time, or an upper bound of those whose truncation is not after it.
func newTruncationBound(valueKind types.Kind, result types.Type, isUpper bool) *function {
	name := map[bool]string{false: "unit_start", true: "unit_end"}[isUpper]
	return &function{name: name, result: result, volatility: stable, evaluate: func(ctx *Context, values arguments) (types.Datum, error) {
		// Near a change of the zone's offset, local times repeat or are skipped, by up to a day.
		const transitionMargin = 2 * datetime.Day
		start := types.ConvertDateTime(values[1].Int(), valueKind, result.Kind, ctx.Location)
		length := datetime.ParseUnit(values[0].Text()).GetMaxLength()
		end := addSaturating(start, length)
		margin := int64(0)
		if offset := datetime.GetOffset(start, ctx.Location); length > datetime.Day && ctx.Location != time.UTC ||
			datetime.GetOffset(addSaturating(start, -transitionMargin), ctx.Location) != offset ||
			datetime.GetOffset(addSaturating(end, transitionMargin), ctx.Location) != offset {
			margin = transitionMargin
		}
		if isUpper {
			return types.NewInt(addSaturating(end, margin)), nil
		}
		return types.NewInt(addSaturating(start, -margin)), nil
	}}
}

func addSaturating(value, addend int64) int64 {
	if addend > 0 {
		return min(value, math.MaxInt64-addend) + addend
	}
	return max(value, math.MinInt64-addend) + addend
}

var limitWithOffset = &function{name: "+", syntax: operatorSyntax, result: types.Int8, acceptsNull: true,
	evaluate: func(_ *Context, values arguments) (types.Datum, error) {
		if values[0].IsNull() {
			return types.Null, nil
		}
		return types.NewInt(addSaturating(max(values[0].Int(), 0), max(values[1].Int(), 0))), nil
	}}

// NewLimitWithOffset returns the number of rows that LIMIT count OFFSET offset consumes. offset may be nil.
// The sum is not folded, so that it is estimated alike for a literal and a parameter.
func NewLimitWithOffset(count, offset Expr) Expr {
	if offset == nil {
		return count
	}
	return &Call{Arguments: []Expr{count, offset}, function: limitWithOffset}
}
