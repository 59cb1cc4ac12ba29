package parser

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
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

func TestFormattingCorrectsTheDeparser(t *testing.T) {
	for _, text := range []string{
		"SELECT code::pg_catalog.bpchar, 'f'::boolean, price::numeric(5, -2), CURRENT_TIMESTAMP, CURRENT_TIME",
		`SELECT sum(id) OVER "byCode", sum(id) OVER ("byCode" ORDER BY id) FROM items WINDOW "byCode" AS (), "select" AS ("byCode")`,
		`SELECT * FROM a JOIN b USING (id) AS "Joined"`,
		"SELECT * FROM TRIM (BOTH ' ' FROM ' a '), CURRENT_DATE",
	} {
		query, err := ParseQuery(text)
		require.NoError(t, err)
		actual, err := FormatQuery(query)
		require.NoError(t, err)
		require.Equal(t, text, actual)
	}
}

func TestTextThatMeansSomethingElseIsRefused(t *testing.T) {
	node, err := ParseExpression("a::custom(b[1])")
	require.NoError(t, err)
	_, err = FormatExpression(node)
	require.Equal(t, "0A000", sqlerror.Convert(err).Code)
}

func TestDeepExpressionIsFormattedOrRefused(t *testing.T) {
	for text, expectedCode := range map[string]string{
		"a" + strings.Repeat(" + 1", MaxDepth-10):                                               "",
		strings.Repeat("(SELECT ", 900) + "1" + strings.Repeat(")", 900):                        "",
		strings.Repeat("CASE WHEN b OR b AND ", 900) + "b" + strings.Repeat(" THEN b END", 900): "54001",
	} {
		node, err := ParseExpression(text)
		require.NoError(t, err)
		_, err = FormatExpression(node)
		require.True(t, err == nil && expectedCode == "" || sqlerror.HasCode(err, expectedCode), "%s: %v", text[:30], err)
	}
}
