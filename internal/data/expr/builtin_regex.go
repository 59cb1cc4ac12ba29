package expr

import (
	"cmp"
	"fmt"
	"regexp"
	regexpsyntax "regexp/syntax"
	"strings"
	"unicode/utf8"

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
)

// sharedPatternSyntax matches the patterns that mean the same to PostgreSQL and to Go. It excludes
// back references, constraint escapes such as \b and \m, lookaround, and embedded options.
var sharedPatternSyntax = regexp.MustCompile(`^(?s:[^\\(]|\\[^a-zA-Z0-9]|\\[dDsSwWnrt]|\(+(?:\?:|\\[^a-zA-Z0-9]|\\[dDsSwWnrt]|[^?\\(]|$))*$`)

var regexOperators = []string{"~", "!~", "~*", "!~*"}

// addRegexOperators adds the operators of the default collation, or with isASCII those of the collation "C".
func (r registry) addRegexOperators(isASCII bool) {
	compiledPatterns, _ := lru.New[string, *regexp.Regexp](cachedPatternCount) // Only a size below 1 fails.
	largePatterns, _ := lru.New[string, *regexp.Regexp](cachedLargePatternCount)
	for _, name := range regexOperators {
		syntax, isNegated := patternSyntax{isASCII: isASCII, ignoresCase: strings.HasSuffix(name, "*")}, strings.HasPrefix(name, "!")
		r.add(name, types.Bool, func(ctx *Context, values arguments) (types.Datum, error) {
			source := name[len(name)-1:] + values[1].Text()
			pattern, isCached := compiledPatterns.Get(source)
			if !isCached {
				pattern, isCached = largePatterns.Get(source)
			}
			if !isCached {
				compiled, sizeBytes, err := compilePattern(ctx, values[1].Text(), syntax)
				if err != nil {
					return types.Null, err
				}
				pattern = compiled
				if sizeBytes > largePatternBytes {
					largePatterns.Add(source, pattern)
				} else {
					compiledPatterns.Add(source, pattern)
				}
			}
			return types.NewBool(pattern.Match(values[0].Bytes()) != isNegated), nil
		}, types.Text, types.Text)
	}
}

func compilePattern(ctx *Context, text string, syntax patternSyntax) (pattern *regexp.Regexp, sizeBytes int, err error) {
	if len(text) > maxPatternBytes || !sharedPatternSyntax.MatchString(text) {
		return nil, 0, sqlerror.NewUnsupported(fmt.Sprintf(
			"a regular expression with back references, lookaround, options, constraint escapes or over %d bytes", maxPatternBytes))
	}
	if syntax.isASCII && syntax.ignoresCase && utf8.RuneCountInString(text) != len(text) {
		return nil, 0, sqlerror.NewUnsupported(`a case-insensitive regular expression with non-ASCII characters under collation "C"`)
	}
	text, err = syntax.translatePattern(text)
	if err != nil {
		return nil, 0, err
	}
	tree, err := regexpsyntax.Parse(text, regexpsyntax.Perl)
	if err != nil {
		return nil, 0, sqlerror.Newf(pgerrcode.InvalidRegularExpression, "invalid regular expression: %v", err)
	}
	sizeBytes = estimatePatternBytes(tree)
	if err := cmp.Or(checkSize(int64(sizeBytes), maxCompiledPatternBytes), ctx.Reserve(2*min(sizeBytes, maxCompiledPatternBytes))); err != nil {
		return nil, 0, err
	}
	pattern, err = regexp.Compile(text)
	return pattern, sizeBytes, err
}

// estimatePatternBytes returns the size of the compiled form, in which counted repetitions are unrolled.
func estimatePatternBytes(node *regexpsyntax.Regexp) int {
	const instructionBytes, runeBytes = 128, 8
	sizeBytes := instructionBytes + runeBytes*len(node.Rune)
	if node.Op == regexpsyntax.OpLiteral {
		sizeBytes = instructionBytes * len(node.Rune)
	}
	for _, child := range node.Sub {
		sizeBytes += estimatePatternBytes(child)
	}
	return sizeBytes * max(node.Min, node.Max, 1)
}
