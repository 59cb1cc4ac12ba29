package expr

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/types"
)

func TestLikeAgreesWithRegularExpression(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	characters := []string{"a", "b", "A", "Z", "é", "É", "@", "[", "%", "_", `\`, "ABCDEFGHabZ["}
	ctx := &Context{}
	ctx.StartCaching()
	matchCount := 0
	for range 20_000 {
		var text, pattern, expression string
		for range random.IntN(5) {
			text += characters[random.IntN(len(characters))]
		}
		for range random.IntN(5) {
			switch character := characters[random.IntN(len(characters))]; random.IntN(5) {
			case 0, 1:
				pattern, expression = pattern+"%", expression+".*"
			case 2:
				pattern, expression = pattern+"_", expression+"."
			default:
				if strings.Contains(`%_\b`, character) {
					pattern += `\`
				}
				pattern, expression = pattern+character, expression+regexp.QuoteMeta(character)
			}
		}
		for flags, ignoreCase := range map[string]bool{"": false, "(?i)": true} {
			expected := regexp.MustCompile(flags + "^" + expression + "$").MatchString(text)
			isMatch, err := ctx.matchLike(text, pattern, ignoreCase, false)
			require.NoError(t, err)
			require.Equal(t, expected, isMatch, "%q LIKE %s%q", text, flags, pattern)
			matchCount += int(types.NewBool(expected).Int())
		}
	}
	require.Greater(t, matchCount, 2000)
}

func TestLowerCaseOfEveryASCIICharacter(t *testing.T) {
	for character := range rune(utf8.RuneSelf) {
		text := strings.Repeat(string(character), 9)
		require.Equal(t, strings.ToLower(text), string(appendLowerCase(nil, text, convertToLower)))
	}
}

func BenchmarkILike(b *testing.B) {
	ctx, text := &Context{}, strings.Repeat("The quick brown Fox jumps. ", 300)
	ctx.StartCaching()
	b.SetBytes(int64(len(text)))
	for b.Loop() {
		_, _ = ctx.matchLike(text, "%refund%", true, false)
	}
}
