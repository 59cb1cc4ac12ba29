package expr

import (
	"cmp"
	"fmt"
	"regexp"
	regexpsyntax "regexp/syntax"
	"strings"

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
	compiledPatterns, _ := lru.New[patternKey, compiledPattern](cachedPatternCount) // Only a size below 1 fails.
	largePatterns, _ := lru.New[patternKey, compiledPattern](cachedLargePatternCount)
	newEvaluator := func(syntax patternSyntax, isNegated bool) evaluator {
		return func(ctx *Context, values arguments) (types.Datum, error) {
			key := patternKey{syntax, values[1].Text()}
			pattern, isCached := compiledPatterns.Get(key)
			if !isCached {
				pattern, isCached = largePatterns.Get(key)
			}
			if !isCached {
				var err error
				key.text = strings.Clone(key.text)
				pattern, err = syntax.compilePattern(ctx, key.text)
				switch {
				case err != nil:
					return types.Null, err
				case pattern.sizeBytes > largePatternBytes:
					largePatterns.Add(key, pattern)
				default:
					compiledPatterns.Add(key, pattern)
				}
			}
			isMatch, err := pattern.match(ctx, values[0].Text())
			return types.NewBool(isMatch != isNegated), err
		}
	}
	for _, name := range regexOperators {
		syntax, isNegated := patternSyntax{isASCII: isASCII, ignoresCase: strings.HasSuffix(name, "*")}, strings.HasPrefix(name, "!")
		r.add(name, types.Bool, newEvaluator(syntax, isNegated), types.Text, types.Text)
		syntax.isLegacy = true
		r.addLegacyVariant(name, newEvaluator(syntax, isNegated))
	}
}

type patternKey struct {
	syntax patternSyntax
	text   string
}

// compilePattern returns an error that depends on ctx or is quick to find, and leaves any other in the result.
func (p patternSyntax) compilePattern(ctx *Context, text string) (_ compiledPattern, err error) {
	if len(text) > maxPatternBytes || !sharedPatternSyntax.MatchString(text) {
		return compiledPattern{}, sqlerror.NewUnsupported(fmt.Sprintf(
			"a regular expression with back references, lookaround, options, constraint escapes or over %d bytes", maxPatternBytes))
	}
	text, err = p.translatePattern(ctx, text)
	if err != nil {
		return compiledPattern{}, err
	}
	if err := cmp.Or(ctx.reserveWorkspace(len(text)), ctx.countWork(len(text))); err != nil {
		return compiledPattern{}, err
	}
	tree, err := regexpsyntax.Parse(text, regexpsyntax.Perl)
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
	compiled, err := regexp.Compile(text)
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
