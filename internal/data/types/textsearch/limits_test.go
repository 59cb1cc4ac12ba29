package textsearch

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func ignoreWork(int) error { return nil }

func TestLongQueriesAreRefused(t *testing.T) {
	for _, unit := range []string{"(", "!", "a & ", "(a | "} {
		_, err := ParseQuery(strings.Repeat(unit, 1<<20) + "a")
		require.ErrorIs(t, err, errQueryTooLong, unit)
	}
	for _, unit := range []string{"-", "the ", "a or "} {
		_, err := English.ParseQuery(strings.Repeat(unit, 1<<20)+"a", WebSyntax, ignoreWork)
		require.ErrorIs(t, err, errQueryTooLong, unit)
	}
}

func TestQuadraticLookaheadIsCounted(t *testing.T) {
	errCanceled := errors.New("canceled")
	for _, unit := range []string{"a_", "<!--", "./"} {
		text, totalCount := strings.Repeat(unit, 1<<18), 0
		_, err := Simple.ParseDocument(text, func(unitCount int) error {
			if totalCount += unitCount; totalCount > 40*len(text) {
				return errCanceled
			}
			return nil
		})
		require.ErrorIs(t, err, errCanceled, unit)
	}
}

// damageValue changes a few bytes of data, or truncates it.
func damageValue(t *rapid.T, data string) string {
	damaged := []byte(data)
	for range rapid.IntRange(0, 2).Draw(t, "change count") {
		damaged[rapid.IntRange(0, len(data)-1).Draw(t, "offset")] = rapid.SampledFrom([]byte{0, 1, 2, 3, 4, 5, 'a', 0xff}).Draw(t, "byte")
	}
	return string(damaged[:min(len(data), rapid.IntRange(0, 4*len(data)).Draw(t, "length"))])
}

func TestAcceptedBinaryValuesHaveTextFormats(t *testing.T) {
	validVector, _ := ParseVector("a:1,3B b c:2A")
	validQuery, _ := ParseQuery("a:*A & !(b <2> c | d)")
	rapid.Check(t, func(t *rapid.T) {
		if vector, err := ParseBinaryVector(damageValue(t, string(validVector))); err == nil {
			parsed, err := ParseVector(string(vector.AppendText(nil)))
			require.NoError(t, err)
			require.Equal(t, vector, parsed)
		}
		if query, err := ParseBinaryQuery(damageValue(t, string(validQuery))); err == nil {
			parsed, err := ParseQuery(string(query.AppendText(nil)))
			require.NoError(t, err)
			require.Equal(t, query, parsed)
		}
	})
}

func BenchmarkParseDocument(b *testing.B) {
	const description = `<p>Now equipped with seventh-generation processors, the laptop is snappier than ever. From daily tasks like launching
		applications and opening files to more advanced computing, you can power through your day thanks to faster drives and speeds up to 3.6GHz.</p>`
	b.SetBytes(int64(len(description)))
	for b.Loop() {
		_, _ = English.ParseDocument(description, ignoreWork)
	}
}
