package memorylimit

import (
	_ "embed"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

var (
	//go:embed testdata/signatures.sql
	signaturesQuery string
	// version3Signatures has the rows of signaturesQuery that release 0.3 accepts.
	//go:embed testdata/signatures_version3.txt
	version3Signatures string

	placeholderPattern = regexp.MustCompile(`#([a-z"][^#]*)#`)
)

// createLargeValues stores the values that take long to compute.
const createLargeValues = `
	CREATE TABLE vectors (name text PRIMARY KEY, value tsvector); CREATE TABLE queries (name text PRIMARY KEY, value tsquery);
	INSERT INTO vectors SELECT 'lexemes', string_agg('a' || n || ':' || n % 16383 + 1, ' ')::tsvector FROM generate_series(1, 100000) n;
	INSERT INTO vectors SELECT 'positions', string_agg('a' || n / 256 || ':' || n % 16383 + 1, ' ')::tsvector FROM generate_series(0, 400000) n;
	INSERT INTO queries SELECT 'terms', string_agg('a' || n, ' & ')::tsquery FROM generate_series(1, 16384) n;
	INSERT INTO queries VALUES ('prefixes', (repeat('a:* <-> ', 16383) || 'a:*')::tsquery);
	INSERT INTO queries VALUES ('nested', (repeat('!a1 <2> (a:* | (', 450) || 'a:*' || repeat('))', 450))::tsquery)`

// largeTexts are the longest values that a function can build, with the syntax of each of the parsers that read a text.
var largeTexts = []string{
	`repeat('''\', 8000000)`, `repeat('%1$s', 4000000)`, `repeat('a-b.c "d ', 1700000)`, `repeat('a,', 8000000) || 'a'`,
	`repeat('(!', 8000000) || 'a'`, `repeat('a&', 16000) || repeat('x', 15000000)`, `repeat('a1 <-> ', 16383) || 'a'`, `repeat('x', 16000000)`,
}

// inputsByType has the largest and the deepest values, and a small one where those could end a call early.
var inputsByType = map[string][]string{
	"text":                        append([]string{`'usage'`}, largeTexts...),
	"name":                        {`current_user`, largeTexts[0]},
	"regclass":                    {`'vectors'`, `repeat('a.', 8000000)`},
	"regconfig":                   {`'english'`},
	"tsvector":                    {`'a1:1'`, `(SELECT value FROM vectors WHERE name = 'lexemes')`, `(SELECT value FROM vectors WHERE name = 'positions')`},
	"tsquery":                     {`'a1'`, `(SELECT value FROM queries WHERE name = 'terms')`, `(SELECT value FROM queries WHERE name = 'prefixes')`, `(SELECT value FROM queries WHERE name = 'nested')`},
	"real[]":                      {`('{' || repeat('1,', 1000000) || '1}')`},
	`"char"`:                      {`'A'`},
	"boolean":                     {`false`},
	"integer":                     {`2147483647`},
	"bigint":                      {`9223372036854775807`},
	"double precision":            {`'1e308'`},
	"oid":                         {`4294967295`},
	"xid8":                        {`'9223372036854775807'`},
	"pg_lsn":                      {`'FFFFFFFF/FFFFFFFF'`},
	"date":                        {`'5874897-12-31'`},
	"time without time zone":      {`'24:00'`},
	"interval":                    {`'178000000 years 2562047788 hours'`},
	"timestamp without time zone": {`'294276-12-31'`},
	"timestamp with time zone":    {`'294276-12-30'`},
}

// listFunctionCalls returns the extreme calls of each function and operator that client's server has, and release 0.3 lacks. The
// candidates come from PostgreSQL's catalog, since the binder resolves some names without a registry.
func listFunctionCalls(t *testing.T, client *sqltest.Client) (calls []string) {
	reference := sqltest.Connect(t, clustertest.StartPostgres(t).DSN)
	result := reference.ExecParams(t.Context(), signaturesQuery, nil, nil, nil, nil).Read()
	require.NoError(t, result.Err)
	skipped := strings.Split(version3Signatures, "\n")
	for _, row := range result.Rows {
		signature := string(row[0])
		if slices.Contains(skipped, signature) {
			continue
		}
		if _, err := client.Prepare(t.Context(), "", placeholderPattern.ReplaceAllString(signature, "NULL::$1"), nil); err == nil {
			calls = append(calls, expandSignature(t, signature)...)
		}
	}
	for _, name := range []string{"tsvector", "tsquery", "regconfig", "pg_lsn", "time"} {
		calls = append(calls, expandSignature(t, "SELECT #text#::"+name)...)
	}
	for _, signature := range []string{"SELECT #tsvector#::text", "SELECT #tsquery#::text", "SELECT format('%I', #text#)", "SELECT format('%L', #text#)"} {
		calls = append(calls, expandSignature(t, signature)...)
	}
	return calls
}

// expandSignature returns a call for each combination of inputs that has at most one of largeTexts, in any number of positions.
func expandSignature(t *testing.T, signature string) (calls []string) {
	match := placeholderPattern.FindStringSubmatch(signature)
	if match == nil {
		// A small gateway would refuse to return the result.
		return []string{"SELECT count(result) FROM (" + signature + ") calls (result)"}
	}
	require.Contains(t, inputsByType, match[1], "the type of an argument of %s", signature)
	for _, input := range inputsByType[match[1]] {
		isOtherText := func(text string) bool { return text != input && strings.Contains(signature, text) }
		if !slices.Contains(largeTexts, input) || !slices.ContainsFunc(largeTexts, isOtherText) {
			calls = append(calls, expandSignature(t, strings.Replace(signature, match[0], "("+input+")::"+match[1], 1))...)
		}
	}
	return calls
}
