package expr

import (
	"fmt"
	"regexp"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
)

const (
	cachedPatternCount = 64
	maxPatternBytes    = 4 << 10
)

// sharedPatternSyntax matches the patterns that mean the same to PostgreSQL and to Go. It excludes
// back references, constraint escapes such as \b and \m, lookaround, and embedded options.
var sharedPatternSyntax = regexp.MustCompile(`^(?s:[^\\(]|\\[^a-zA-Z0-9]|\\[dDsSwWnrt]|\(+(?:\?:|\\[^a-zA-Z0-9]|\\[dDsSwWnrt]|[^?\\(]|$))*$`)

func (r registry) addRegexOperators() {
	compiledPatterns, _ := lru.New[string, *regexp.Regexp](cachedPatternCount) // Only a size below 1 fails.
	for _, name := range []string{"~", "!~", "~*", "!~*"} {
		flags, isNegated := "(?s)", strings.HasPrefix(name, "!")
		if strings.HasSuffix(name, "*") {
			flags = "(?si)"
		}
		r.add(name, types.Bool, func(_ *Context, values arguments) (types.Datum, error) {
			source := flags + values[1].Text()
			pattern, isCached := compiledPatterns.Get(source)
			if !isCached {
				var err error
				if pattern, err = compilePattern(flags, values[1].Text()); err != nil {
					return types.Null, err
				}
				compiledPatterns.Add(source, pattern)
			}
			return types.NewBool(pattern.Match(values[0].Bytes()) != isNegated), nil
		}, types.Text, types.Text)
	}
}

func compilePattern(flags, text string) (*regexp.Regexp, error) {
	if len(text) > maxPatternBytes || !sharedPatternSyntax.MatchString(text) {
		return nil, sqlerror.NewUnsupported(fmt.Sprintf(
			"a regular expression with back references, lookaround, options, constraint escapes or over %d bytes", maxPatternBytes))
	}
	pattern, err := regexp.Compile(flags + text)
	if err != nil {
		return nil, sqlerror.Newf(pgerrcode.InvalidRegularExpression, "invalid regular expression: %v", err)
	}
	return pattern, nil
}
