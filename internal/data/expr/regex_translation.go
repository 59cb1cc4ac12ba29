package expr

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// patternSyntax translates PostgreSQL's regular expressions to Go's.
type patternSyntax struct {
	// isASCII selects the collation "C", in which only ASCII characters belong to classes and have cases.
	isASCII, ignoresCase bool
	isLegacy             bool
}

const (
	// bracketAtom is an escape, a class, a collating element, an equivalence class, the unclosed start of one, or a character.
	bracketAtom = `\\.|\[:\w+:\]|\[\..+?\.\]|\[=.+?=\]|\[[:.=]|[^\]\\]`
	// firstBracketAtom also admits the bracket that closes no expression at its start.
	firstBracketAtom = bracketAtom + `|\]`
)

var (
	// patternToken matches an escape, a bracket expression, a bound, an unclosed bracket or a character that can have cases.
	patternToken = regexp.MustCompile(`(?s)\\.|\[\^?\]?(?:` + bracketAtom + `)*\]|\{\d+(?:,\d*)?\}|[\[[:alpha:][:^ascii:]]`)
	// A hyphen after the digits is an ordinary character. PostgreSQL refuses it, but stored definitions may have it.
	bracketMember = regexp.MustCompile(`(?s)(\\[dD]|\[:x?digit:\])|(` + firstBracketAtom + `)(?:-(` + bracketAtom + `))?`)
	leadingZeros  = regexp.MustCompile(`\b0+(\d)`)
	classAtom     = regexp.MustCompile(`^(?:\\[dDsSwW]|\[:.*:\])$`)

	errUnbalancedBrackets = sqlerror.New(pgerrcode.InvalidRegularExpression, "invalid regular expression: brackets [] not balanced")
	errInvalidRange       = sqlerror.New(pgerrcode.InvalidRegularExpression, "invalid regular expression: invalid character range")
)

// translatePattern leaves a pattern that PostgreSQL refuses, like [\w-_], its legacy meaning, since definitions may have it.
func (p patternSyntax) translatePattern(ctx *Context, pattern string) (string, error) {
	if !p.isLegacy {
		if translated, err := p.expandPattern(pattern); err == nil {
			return translated, nil
		}
	}
	return p.translateLegacyPattern(ctx, pattern)
}

// expandPattern spells out classes and cases, since Go restricts \w and [[:alpha:]] to ASCII, and its
// case folding matches more than the upper and lower case of a character.
func (p patternSyntax) expandPattern(pattern string) (translated string, err error) {
	translated = patternToken.ReplaceAllStringFunc(pattern, func(token string) string {
		switch {
		case token[0] == '{':
			return leadingZeros.ReplaceAllString(token, "$1")
		case token == "[":
			err = errUnbalancedBrackets
			return token
		case token[0] != '[' && token[0] != '\\' && !p.ignoresCase:
			return token
		case token[0] != '[':
			token = "[" + token + "]"
		}
		bracket, bracketError := p.translateBracket(token)
		err = cmp.Or(err, bracketError)
		return bracket
	})
	return "(?s)" + translated, err
}

func (p patternSyntax) translateBracket(bracket string) (string, error) {
	body, isNegated := strings.CutPrefix(bracket[1:len(bracket)-1], "^")
	if body == "" {
		return "", errUnbalancedBrackets
	}
	result := []byte("[")
	if isNegated {
		result = append(result, '^')
	}
	for _, member := range bracketMember.FindAllStringSubmatch(body, -1) {
		first, last := member[1]+member[2], member[3]
		switch {
		case last != "" && (classAtom.MatchString(first) || classAtom.MatchString(last)):
			return "", errInvalidRange
		case classAtom.MatchString(first):
			result = append(result, p.translateClass(first)...)
			continue
		}
		low, lowError := decodeAtom(first)
		high, highError := decodeAtom(cmp.Or(last, first))
		if err := cmp.Or(lowError, highError); err != nil {
			return "", err
		}
		result = p.appendRange(result, low, high, last != "")
	}
	return string(result) + "]", nil
}

func (p patternSyntax) translateClass(name string) string {
	if p.ignoresCase && (name == "[:upper:]" || name == "[:lower:]") {
		name = "[:alpha:]"
	}
	if p.isASCII {
		return name
	}
	return cmp.Or(unicodeClasses()[name], name)
}

// decodeAtom returns the character of a bracketAtom that is no class.
func decodeAtom(atom string) (rune, error) {
	switch {
	case len(atom) == 2 && atom[0] == '[':
		return 0, errUnbalancedBrackets
	case len(atom) > 2 && atom[0] == '[':
		atom = atom[2 : len(atom)-2]
	case len(atom) > 1 && atom[0] == '\\':
		atom = cmp.Or(map[string]string{`\n`: "\n", `\r`: "\r", `\t`: "\t"}[atom], atom[1:])
	}
	character, sizeBytes := utf8.DecodeRuneInString(atom)
	if sizeBytes < len(atom) {
		return 0, sqlerror.NewUnsupported("a named collating element in a regular expression")
	}
	return character, nil
}

// appendRange appends the characters from low to high, and their cases. As in PostgreSQL, a character
// outside a range matches only its upper and lower case, which for a title-case letter excludes itself.
func (p patternSyntax) appendRange(members []byte, low, high rune, isRange bool) []byte {
	toLower, toUpper := convertToLower, convertToUpper
	if p.isASCII {
		toLower, toUpper = restrictToASCII(toLower), restrictToASCII(toUpper)
	}
	if p.ignoresCase && !isRange {
		return fmt.Appendf(members, `\x{%x}\x{%x}`, toLower(low), toUpper(low))
	}
	members = fmt.Appendf(members, `\x{%x}-\x{%x}`, low, high)
	if !p.ignoresCase {
		return members
	}
	for _, cased := range slices.Concat(unicode.CaseRanges, addedCasePairs) {
		for character := max(low, rune(cased.Lo)); character <= min(high, rune(cased.Hi)); character++ {
			for _, variant := range [...]rune{toLower(character), toUpper(character)} {
				if variant < low || variant > high {
					members = utf8.AppendRune(members, variant)
				}
			}
		}
	}
	return members
}
