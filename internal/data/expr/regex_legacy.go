package expr

import (
	"cmp"
	"fmt"
	"regexp"
	regexpsyntax "regexp/syntax"
	"unicode"
	"unicode/utf8"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// collatingElement matches a collating element or an equivalence class, such as [.-.], [=a=] or [.space.].
const collatingElement = `\[\.(?:.|[\w-]+)\.\]|\[=(?:.|[\w-]+)=\]`

var (
	// legacyPatternToken matches an escape, a bracket expression or a bound.
	legacyPatternToken     = regexp.MustCompile(`(?s)\\.|\[\^?\]?(?:\\.|\[:\w+:\]|` + collatingElement + `|[^\]])*\]|\{\d+(?:,\d*)?\}`)
	escapeOrElementPattern = regexp.MustCompile(`(?s)\\.|` + collatingElement)
)

// translateLegacyPattern returns the Go pattern with the meaning that LegacyVariant gives to pattern.
func (p patternSyntax) translateLegacyPattern(ctx *Context, pattern string) (string, error) {
	pattern, err := rewriteLiteralForms(pattern)
	if err != nil {
		return "", err
	}
	if !p.isASCII {
		pattern = expandCharacterClasses(pattern)
	}
	if !p.ignoresCase {
		return "(?s)" + pattern, nil
	}
	pattern, err = foldBrackets(ctx, pattern)
	return "(?si)" + pattern, err
}

// foldBrackets adds the case variants to each bracket expression. Go's parser would do so for all of them without a
// cancellation point, at a cost that grows with the number of their characters.
func foldBrackets(ctx *Context, pattern string) (_ string, err error) {
	isTokenizedAlike, folded := true, map[string]string{}
	pattern = escapeOrBracketPattern.ReplaceAllStringFunc(pattern, func(token string) string {
		if token[0] != '[' || !isTokenizedAlike || err != nil {
			return token
		}
		if folded[token] == "" {
			err, folded[token] = ctx.countWork(unicode.MaxRune/64), token
			class, parseError := regexpsyntax.Parse("(?si)"+token, regexpsyntax.Perl)
			switch {
			case parseError != nil || len(class.Sub) > 0:
				isTokenizedAlike = false
			case class.Op == regexpsyntax.OpCharClass && len(class.Rune) > 0:
				folded[token] = "(?-i:[" + formatBounds(class.Rune) + "])"
			case class.Op == regexpsyntax.OpAnyChar:
				folded[token] = "."
			}
		}
		return folded[token]
	})
	return pattern, err
}

// rewriteLiteralForms rewrites the forms that Go would read as literal text: bounds with leading zeros, collating elements
// and equivalence classes. It keeps all else, even if PostgreSQL refuses it, like [\w-_], since stored definitions may have it.
func rewriteLiteralForms(pattern string) (translated string, err error) {
	translateElement := func(element string) string {
		if element[0] == '\\' {
			return element
		}
		name := element[2 : len(element)-2]
		character, sizeBytes := utf8.DecodeRuneInString(name)
		if sizeBytes < len(name) {
			err = sqlerror.NewUnsupported("a named collating element in a regular expression")
		}
		return fmt.Sprintf(`\x{%x}`, character)
	}
	translated = legacyPatternToken.ReplaceAllStringFunc(pattern, func(token string) string {
		switch token[0] {
		case '{':
			return leadingZeros.ReplaceAllString(token, "$1")
		case '[':
			return "[" + escapeOrElementPattern.ReplaceAllStringFunc(token[1:len(token)-1], translateElement) + "]"
		}
		return token
	})
	return translated, err
}

var (
	escapeOrBracketPattern = regexp.MustCompile(`(?s)\\.|\[\^?\]?(?:\\.|\[:\w+:\]|[^\]])*\]`)
	escapeOrClassPattern   = regexp.MustCompile(`(?s)\\.|\[:\w+:\]`)
)

// expandCharacterClasses makes \w, \s, [[:alpha:]] and the like follow Unicode, as they do in PostgreSQL.
func expandCharacterClasses(pattern string) string {
	return escapeOrBracketPattern.ReplaceAllStringFunc(pattern, func(token string) string {
		if members, isClass := legacyClasses()[token]; isClass && token[0] == '\\' {
			return "[" + members + "]"
		}
		return token[:1] + escapeOrClassPattern.ReplaceAllStringFunc(token[1:], func(member string) string {
			return cmp.Or(legacyClasses()[member], member)
		})
	})
}
