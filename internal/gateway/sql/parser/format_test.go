package parser

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"
)

var locationPattern = regexp.MustCompile(`(?m)^\s*location:.*\n`)

func TestFormattingKeepsEveryNestingOfOperators(t *testing.T) {
	templates := []string{
		"? + b", "a - ?", "? * b", "a ^ ?", "- ?", "? || b", "? = b", "a < ?", "NOT ?", "? AND b", "a AND ?", "? OR b", "a OR ?",
		"? IS NULL", "? IS NOT TRUE", "? IS DISTINCT FROM b", "a IS NOT DISTINCT FROM ?", "? IN (a, b)", "a NOT IN (?, b)",
		"? BETWEEN a AND b", "a BETWEEN ? AND b", "a NOT BETWEEN SYMMETRIC b AND ?", "? LIKE b", "a NOT ILIKE ?",
		"a LIKE ? ESCAPE '!'", "? SIMILAR TO b", "a SIMILAR TO ?", "? = ANY (b)", "a <> ALL (?)", "?::text", `? COLLATE "C"`,
		"? AT TIME ZONE b", "a AT TIME ZONE ?", "?[1]", "nullif(?, b)", "CASE ? WHEN a THEN b END", "position(? IN b)",
		"substring(? FROM b)", "trim(?)", "extract(year FROM ?)", "ARRAY[?]", "coalesce(?, b)", "-1", "-1.5",
	}
	for _, outer := range templates {
		for _, inner := range templates {
			text := strings.ReplaceAll(outer, "?", "("+strings.ReplaceAll(inner, "?", "c")+")")
			expected, err := ParseExpression(text)
			require.NoError(t, err, text)
			formatted, err := FormatExpression(expected)
			require.NoError(t, err, text)
			actual, err := ParseExpression(formatted)
			require.NoError(t, err, "%s was formatted as %s", text, formatted)
			require.Equal(t, locationPattern.ReplaceAllString(prototext.Format(expected), ""),
				locationPattern.ReplaceAllString(prototext.Format(actual), ""), "%s was formatted as %s", text, formatted)
		}
	}
}
