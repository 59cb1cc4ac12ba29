package expr

import (
	"context"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestFoldedBracketsKeepTheirMeaning(t *testing.T) {
	parts := strings.Fields(`[ [ ] ] [^ - s K ſ ǅ a-z \] \d \W [:alpha:] [:^alpha:] [: :] * {2} ( ) | ^ $`)
	rapid.Check(t, func(t *rapid.T) {
		pattern := strings.Join(rapid.SliceOfN(rapid.SampledFrom(parts), 1, 8).Draw(t, "pattern"), "")
		folded, err := foldBrackets(&Context{}, pattern)
		require.NoError(t, err)
		expected, expectedError := regexp.Compile("(?si)" + pattern)
		actual, err := regexp.Compile("(?si)" + folded)
		if expectedError != nil {
			return
		}
		require.NoError(t, err)
		for text := range strings.FieldsSeq("s S ſ k \u212a ǆ 1 - ] [ : ss s] a]] 1:]") {
			require.Equal(t, expected.FindStringIndex(text), actual.FindStringIndex(text), text)
		}
	})
}

func TestFoldingOfBracketsIsInterruptible(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	var pattern strings.Builder
	for character := range rune(200) {
		pattern.WriteString("[" + string('À'+character) + "-\U0001e900]")
	}
	_, err := foldBrackets(&Context{Interrupter: NewInterrupter(ctx)}, pattern.String())
	require.ErrorIs(t, err, context.Canceled)
}

func TestRegexPrefixEndsAtBoundWithLeadingZero(t *testing.T) {
	require.Equal(t, "a", findRegexPrefix("^ab{01}"))
}

// A legacy view matches under the rules of the statement that reads it.
func TestLegacyPatternsStayValid(t *testing.T) {
	parts := strings.Fields(`[ [ ] ] [^ - - _ . s K a-z \] \- \. \\ \d \s \n [:digit:] [:upper:] [: :] [.-.] * + ? {2} { } (?: ( ) | ^ $`)
	rapid.Check(t, func(t *rapid.T) {
		pattern := strings.Join(rapid.SliceOfN(rapid.SampledFrom(parts), 1, 7).Draw(t, "pattern"), "")
		syntax := patternSyntax{isASCII: rapid.Bool().Draw(t, "isASCII"), ignoresCase: rapid.Bool().Draw(t, "ignoresCase")}
		current, currentError := syntax.compilePattern(&Context{}, pattern)
		syntax.isLegacy = true
		if legacy, err := syntax.compilePattern(&Context{}, pattern); err == nil && legacy.err == nil {
			require.NoError(t, currentError)
			require.NoError(t, current.err)
			for text := range strings.FieldsSeq(`s S k 1 - _ . ] [ : \ { ss s] a]] 1:]`) {
				require.Equal(t, legacy.MatchString(text), current.MatchString(text), text)
			}
		}
	})
}
