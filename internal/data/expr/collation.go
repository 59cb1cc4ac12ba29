package expr

import (
	"regexp"
	"slices"
	"strings"
	"unicode"

	"ordex.invalid/ordex.git/internal/data/types"
)

// asciiOverloads has the variants for the collation "C" of the functions that classify or convert letters.
var asciiOverloads = func() registry {
	result := registry{}
	for name, convert := range map[string]func(string) string{"lower": lowerASCII, "upper": upperASCII, "initcap": capitalizeASCII} {
		result.add(name, types.Text, func(_ *Context, values arguments) (types.Datum, error) {
			return types.NewText(convert(values[0].Text())), nil
		}, types.Text)
	}
	result.addRegexOperators(true)
	return result
}()

// collateC marks the operand of such a variant, which makes the call differ from that of the default collation.
var collateC = &function{name: `text COLLATE "C"`, syntax: castSyntax, result: types.Text, evaluate: returnArgument}

func lowerASCII(text string) string { return strings.Map(restrictToASCII(unicode.ToLower), text) }
func upperASCII(text string) string { return strings.Map(restrictToASCII(unicode.ToUpper), text) }

func restrictToASCII(convert func(rune) rune) func(rune) rune {
	return func(character rune) rune {
		if character > unicode.MaxASCII {
			return character
		}
		return convert(character)
	}
}

var asciiWordPattern = regexp.MustCompile(`[[:alnum:]]+`)

func capitalizeASCII(text string) string {
	return asciiWordPattern.ReplaceAllStringFunc(text, func(word string) string { return upperASCII(word[:1]) + lowerASCII(word[1:]) })
}

// NewASCIICall returns a call of a function or binary operator under the collation "C", in which only
// ASCII characters are letters. It returns nil if the collation does not affect the call.
func (v Variant) NewASCIICall(name string, operands []Expr) (Expr, error) {
	if slices.ContainsFunc(operands, func(operand Expr) bool { return !CanCastImplicitly(operand.Type(), types.Text) }) {
		return nil, nil
	}
	like, overloads := likeOperators[name], asciiOverloads[name]
	if !like.ignoreCase && (overloads == nil || len(overloads[0].parameters) != len(operands)) {
		return nil, nil
	}
	if len(operands) == 2 {
		operands = []Expr{keepPadding(operands[0]), operands[1]}
	}
	operands, err := castAll(operands, types.Text, Implicit)
	if err != nil {
		return nil, err
	}
	for index, operand := range operands {
		operands[index] = collateC.newCall(operand)
	}
	if !like.ignoreCase {
		return v.selectVariant(overloads[0]).newCall(operands...), nil
	}
	lower := asciiOverloads["lower"][0]
	return v.newLike(name, likeOperator{isNegated: like.isNegated}, lower.newCall(operands[0]), lower.newCall(operands[1]))
}
