package expr

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
)

// Like matches Operand against Pattern, whose escape character is the backslash. An ESCAPE clause
// is the function like_escape around Pattern, as the parser reports it. NOT LIKE is a Not.
type Like struct {
	predicate
	Operand, Pattern Expr
	IgnoreCase       bool
	// IsLegacy makes IgnoreCase use LegacyVariant.
	IsLegacy bool
}

type likeOperator struct{ ignoreCase, isNegated bool }

var likeOperators = map[string]likeOperator{
	"~~": {}, "~~*": {ignoreCase: true}, "!~~": {isNegated: true}, "!~~*": {ignoreCase: true, isNegated: true},
}

// resolveLikeOperands gives type text to Unknown operands, and refuses all but character types.
func resolveLikeOperands(name string, operands ...Expr) ([]Expr, error) {
	for _, operand := range operands {
		if operand.Type() == types.Bytea {
			return nil, sqlerror.NewUnsupported("LIKE on bytea")
		}
		if !operand.Type().IsText() && operand.Type() != types.Unknown {
			return nil, newUndefinedOperatorError(name, operands)
		}
	}
	operands[0] = keepPadding(operands[0])
	return castAll(operands, types.Text, Implicit)
}

func (v Variant) newLike(name string, operator likeOperator, operand, pattern Expr) (Expr, error) {
	operand = convertIdentifierForPattern(operand, pattern)
	operands, err := resolveLikeOperands(name, operand, pattern)
	if err != nil {
		return nil, err
	}
	like := &Like{Operand: StripRelabel(operands[0]), Pattern: operands[1], IgnoreCase: operator.ignoreCase, IsLegacy: v == LegacyVariant}
	return negateIf(operator.isNegated, like, nil)
}

func (v Variant) newQuantifiedLike(name string, operator likeOperator, isAll bool, operand, patterns Expr) (Expr, error) {
	operand = convertIdentifierForPattern(operand, patterns)
	operands, err := resolveLikeOperands(name, operand, NewConstant(types.Null, patterns.Type().Element()))
	if err != nil {
		return nil, err
	}
	if patterns.Type().Kind == types.KindBpchar {
		patterns, err = NewCast(patterns, types.Text.Array(), Implicit)
		if err != nil {
			return nil, err
		}
	}
	test := &function{name: name + " " + getQuantifierName(isAll), syntax: operatorSyntax, result: types.Bool, acceptsNull: true,
		evaluate: func(ctx *Context, values arguments) (types.Datum, error) {
			if values[1].IsNull() {
				return types.Null, nil
			}
			state := newQuantifier(isAll)
			for pattern := range values[1].Elements() {
				if err := CheckLikePattern(pattern.Text()); err != nil {
					return types.Null, err
				}
				if err := ctx.countWork(len(values[0].Bytes())); err != nil {
					return types.Null, err
				}
				isMatch, err := ctx.matchLike(values[0].Text(), pattern.Text(), operator.ignoreCase, v == LegacyVariant)
				if err != nil {
					return types.Null, err
				}
				if state.add(values[0].IsNull() || pattern.IsNull(), isMatch != operator.isNegated) {
					break
				}
			}
			return state.result, nil
		}}
	test.isLegacy = operator.ignoreCase && v == LegacyVariant
	return test.newCall(operands[0], patterns), nil
}

func (l *Like) Eval(ctx *Context, row []types.Datum) (types.Datum, error) {
	text, pattern, isNull, err := evalPair(ctx, row, l.Operand, l.Pattern)
	if isNull {
		return types.Null, err
	}
	isMatch, err := ctx.matchLike(text.Text(), pattern.Text(), l.IgnoreCase, l.IsLegacy)
	if err != nil {
		return types.Null, err
	}
	return types.NewBool(isMatch), CheckLikePattern(pattern.Text())
}

func (l *Like) String() string {
	if l.IgnoreCase {
		return fmt.Sprintf("(%s ILIKE %s)", l.Operand, l.Pattern)
	}
	return fmt.Sprintf("(%s LIKE %s)", l.Operand, l.Pattern)
}
func (l *Like) Operands() []Expr { return []Expr{l.Operand, l.Pattern} }
func (l *Like) WithOperands(operands []Expr) Expr {
	return &Like{Operand: operands[0], Pattern: operands[1], IgnoreCase: l.IgnoreCase, IsLegacy: l.IsLegacy}
}

var errTrailingEscape = sqlerror.New(pgerrcode.InvalidEscapeSequence, "LIKE pattern must not end with escape character")

// CheckLikePattern returns the only error that matching against pattern can give.
func CheckLikePattern(pattern string) error {
	if (len(pattern)-len(strings.TrimRight(pattern, `\`)))%2 != 0 {
		return errTrailingEscape
	}
	return nil
}

// HasLikePrefix reports whether AppendLikePrefix appends anything for a valid pattern.
func HasLikePrefix(pattern string) bool {
	return pattern != "" && pattern[0] != '%' && pattern[0] != '_'
}

// AppendLikePrefix appends the bytes with which every match of pattern starts.
func AppendLikePrefix(prefix, pattern []byte) []byte {
	for index := 0; index < len(pattern) && pattern[index] != '%' && pattern[index] != '_'; index++ {
		if pattern[index] == '\\' {
			index++
			if index == len(pattern) {
				break
			}
		}
		prefix = append(prefix, pattern[index])
	}
	return prefix
}

// convertLikeEscape rewrites a pattern with another escape character, or none, to use the backslash.
func convertLikeEscape(_ *Context, values arguments) (types.Datum, error) {
	escape := values[1].Text()
	if utf8.RuneCountInString(escape) > 1 {
		return types.Null, sqlerror.New(pgerrcode.InvalidEscapeSequence, "invalid escape string").
			WithHint("Escape string must be empty or one character.")
	}
	var result []byte
	isEscaped := false
	for _, character := range values[0].Text() {
		if !isEscaped && string(character) == escape {
			result, isEscaped = append(result, '\\'), true
			continue
		}
		if !isEscaped && character == '\\' {
			result = append(result, '\\')
		}
		result, isEscaped = utf8.AppendRune(result, character), false
	}
	return types.NewBytes(result), nil
}
