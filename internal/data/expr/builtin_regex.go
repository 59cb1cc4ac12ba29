package expr

import (
	"cmp"
	"fmt"
	"regexp"
	regexpsyntax "regexp/syntax"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/rangetable"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
)

const (
	// Patterns whose compiled form exceeds largePatternBytes have a smaller cache of their own.
	cachedPatternCount, cachedLargePatternCount = 64, 4
	largePatternBytes                           = 64 << 10
	maxCompiledPatternBytes                     = 8 << 20
	maxPatternBytes                             = 4 << 10
	instructionBytes                            = 128
)

// sharedPatternSyntax matches the patterns that mean the same to PostgreSQL and to Go. It excludes
// back references, constraint escapes such as \b and \m, lookaround, and embedded options.
var sharedPatternSyntax = regexp.MustCompile(`^(?s:[^\\(]|\\[^a-zA-Z0-9]|\\[dDsSwWnrt]|\(+(?:\?:|\\[^a-zA-Z0-9]|\\[dDsSwWnrt]|[^?\\(]|$))*$`)

var regexOperators = []string{"~", "!~", "~*", "!~*"}

// addRegexOperators adds the operators of the default collation, or with isASCII those of the collation "C".
func (r registry) addRegexOperators(isASCII bool) {
	compiledPatterns, _ := lru.New[string, compiledPattern](cachedPatternCount) // Only a size below 1 fails.
	largePatterns, _ := lru.New[string, compiledPattern](cachedLargePatternCount)
	for _, name := range regexOperators {
		flags, isNegated := "(?s)", strings.HasPrefix(name, "!")
		if strings.HasSuffix(name, "*") {
			flags = "(?si)"
		}
		r.add(name, types.Bool, func(ctx *Context, values arguments) (types.Datum, error) {
			source := flags + values[1].Text()
			pattern, isCached := compiledPatterns.Get(source)
			if !isCached {
				pattern, isCached = largePatterns.Get(source)
			}
			if !isCached {
				var err error
				pattern, err = compilePattern(ctx, flags, values[1].Text(), isASCII)
				switch {
				case err != nil:
					return types.Null, err
				case pattern.sizeBytes > largePatternBytes:
					largePatterns.Add(source, pattern)
				default:
					compiledPatterns.Add(source, pattern)
				}
			}
			isMatch, err := pattern.match(ctx, values[0].Text())
			return types.NewBool(isMatch != isNegated), err
		}, types.Text, types.Text)
	}
}

// compilePattern returns an error that depends on ctx or is quick to find, and leaves any other in the result.
func compilePattern(ctx *Context, flags, text string, isASCII bool) (_ compiledPattern, err error) {
	if len(text) > maxPatternBytes || !sharedPatternSyntax.MatchString(text) {
		return compiledPattern{}, sqlerror.NewUnsupported(fmt.Sprintf(
			"a regular expression with back references, lookaround, options, constraint escapes or over %d bytes", maxPatternBytes))
	}
	if isASCII && strings.Contains(flags, "i") && utf8.RuneCountInString(text) != len(text) {
		return compiledPattern{}, sqlerror.NewUnsupported(`a case-insensitive regular expression with non-ASCII characters under collation "C"`)
	}
	text, err = translatePattern(text)
	if err != nil {
		return compiledPattern{}, err
	}
	if !isASCII {
		text = expandCharacterClasses(text)
	}
	if err := cmp.Or(ctx.reserveWorkspace(len(text)), ctx.countWork(len(text))); err != nil {
		return compiledPattern{}, err
	}
	tree, err := regexpsyntax.Parse(flags+text, regexpsyntax.Perl)
	if err != nil {
		// The message quotes the expanded pattern, which can have megabytes.
		return compiledPattern{err: sqlerror.Newf(pgerrcode.InvalidRegularExpression, "invalid regular expression: %.200s", err)}, nil
	}
	sizeBytes := estimatePatternBytes(tree)
	if err := checkSize(int64(sizeBytes), maxCompiledPatternBytes); err != nil {
		return compiledPattern{err: err}, nil
	}
	if err := cmp.Or(ctx.Reserve(2*sizeBytes), ctx.countWork(sizeBytes)); err != nil {
		return compiledPattern{}, err
	}
	compiled, err := regexp.Compile(flags + text)
	return compiledPattern{Regexp: compiled, sizeBytes: sizeBytes}, err
}

// estimatePatternBytes returns the size of the compiled form, in which counted repetitions are unrolled.
func estimatePatternBytes(node *regexpsyntax.Regexp) int {
	const runeBytes = 8
	sizeBytes := instructionBytes + runeBytes*len(node.Rune)
	if node.Op == regexpsyntax.OpLiteral {
		sizeBytes = instructionBytes * len(node.Rune)
	}
	for _, child := range node.Sub {
		sizeBytes += estimatePatternBytes(child)
	}
	return sizeBytes * max(node.Min, node.Max, 1)
}

// unicodeClasses has the members, as in a bracket expression, of the classes that Go restricts to ASCII.
var unicodeClasses = sync.OnceValue(func() map[string]string {
	alphabetic := `\pL\p{Nl}` + formatRanges(unicode.Other_Alphabetic)
	space, word := formatRanges(unicode.White_Space), alphabetic+`0-9_`
	graphic := `\pL\pM\pN\pP\pS\p{Cf}\p{Co}`
	return map[string]string{
		"[:alpha:]": alphabetic, "[:alnum:]": alphabetic + "0-9", "[:word:]": word, `\w`: word, `\W`: complementClass(word),
		"[:space:]": space, `\s`: space, `\S`: complementClass(space), "[:graph:]": graphic, "[:print:]": graphic + `\p{Zs}`,
		"[:upper:]": `\p{Lu}` + formatRanges(unicode.Other_Uppercase), "[:lower:]": `\p{Ll}` + formatRanges(unicode.Other_Lowercase),
		"[:punct:]": complementClass(complementClass(`\pP\pS`) + alphabetic),
	}
})

func formatRanges(table *unicode.RangeTable) string {
	var members strings.Builder
	rangetable.Visit(table, func(character rune) { fmt.Fprintf(&members, `\x{%x}`, character) })
	return members.String()
}

func complementClass(members string) string {
	class, _ := regexpsyntax.Parse("[^"+members+"]", regexpsyntax.Perl) // The members are constants.
	var result strings.Builder
	for bounds := range slices.Chunk(class.Rune, 2) {
		fmt.Fprintf(&result, `\x{%x}-\x{%x}`, bounds[0], bounds[1])
	}
	return result.String()
}

var (
	escapeOrBracketPattern = regexp.MustCompile(`(?s)\\.|\[\^?\]?(?:\\.|\[:\w+:\]|[^\]])*\]`)
	escapeOrClassPattern   = regexp.MustCompile(`(?s)\\.|\[:\w+:\]`)
)

// expandCharacterClasses makes \w, \s, [[:alpha:]] and the like follow Unicode, as they do in PostgreSQL.
func expandCharacterClasses(pattern string) string {
	return escapeOrBracketPattern.ReplaceAllStringFunc(pattern, func(token string) string {
		if members, isClass := unicodeClasses()[token]; isClass && token[0] == '\\' {
			return "[" + members + "]"
		}
		return token[:1] + escapeOrClassPattern.ReplaceAllStringFunc(token[1:], func(member string) string {
			return cmp.Or(unicodeClasses()[member], member)
		})
	})
}
