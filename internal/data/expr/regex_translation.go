package expr

import (
	"fmt"
	"regexp"
	"unicode/utf8"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// collatingElement matches a collating element or an equivalence class, such as [.-.], [=a=] or [.space.].
const collatingElement = `\[\.(?:.|[\w-]+)\.\]|\[=(?:.|[\w-]+)=\]`

var (
	// patternToken matches an escape, a bracket expression or a bound.
	patternToken           = regexp.MustCompile(`(?s)\\.|\[\^?\]?(?:\\.|\[:\w+:\]|` + collatingElement + `|[^\]])*\]|\{\d+(?:,\d*)?\}`)
	escapeOrElementPattern = regexp.MustCompile(`(?s)\\.|` + collatingElement)
	leadingZeros           = regexp.MustCompile(`\b0+(\d)`)
)

// translatePattern rewrites the forms that Go would read as literal text: bounds with leading zeros, collating elements
// and equivalence classes. It keeps all else, even if PostgreSQL refuses it, like [\w-_], since stored definitions may have it.
func translatePattern(pattern string) (translated string, err error) {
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
	translated = patternToken.ReplaceAllStringFunc(pattern, func(token string) string {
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
