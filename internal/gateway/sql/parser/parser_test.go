package parser

import (
	"slices"
	"strings"
	"testing"

	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

func TestParseSplitsStatements(t *testing.T) {
	text := " SELECT ';' ;; -- comment\nBEGIN;\n"
	statements, err := Parse(text)
	require.NoError(t, err)
	require.Len(t, statements, 2)
	require.Equal(t, "SELECT ';'", statements[0].Text)
	require.Equal(t, []bool{true, false}, []bool{IsPlannable(statements[0].Node), IsPlannable(statements[1].Node)})
	for _, statement := range statements {
		require.True(t, strings.HasPrefix(text[statement.Offset:], statement.Text))
	}
}

func TestSyntaxErrorHasBytePosition(t *testing.T) {
	text := "SELECT 'ééé' FROM FROM"
	_, err := Parse(text)
	require.Equal(t, "42601", sqlerror.Convert(err).Code)
	require.Equal(t, strings.LastIndex(text, "FROM")+1, sqlerror.Convert(err).Position)
}

func TestNewerConstraintClausesAreUnsupported(t *testing.T) {
	for text, expectedCode := range map[string]string{
		"ALTER TABLE t ADD CHECK (a > 0) NOT ENFORCED":         "0A000",
		"ALTER TABLE t ALTER CONSTRAINT c enforced":            "0A000",
		"CREATE TABLE é (a int REFERENCES u NOT ENFORCED)":     "0A000",
		"ALTER TABLE t ADD /* a */ NOT NULL a NOT VALID":       "0A000",
		"ALTER TABLE t ADD CONSTRAINT c NOT NULL name":         "0A000",
		"CREATE TABLE t (a int, NOT NULL a)":                   "0A000",
		"CREATE TABLE t (a int, NOT NULL)":                     "42601",
		"CREATE TABLE t (a NOT NULL PRIMARY KEY)":              "42601",
		"ALTER TABLE t ADD CHECK (a > 0) enforced_later":       "42601",
		"ALTER TABLE t ADD CHECK (a > 0); SELECT 1 a enforced": "42601",
		"ALTER TABLE t ADD CHECK (a > 0) NOT":                  "42601",
	} {
		_, err := Parse(text)
		require.Equal(t, expectedCode, sqlerror.Convert(err).Code, text)
	}
}

func TestExpressionRoundTrip(t *testing.T) {
	node, err := ParseExpression("price > 0 and name <> 'it''s' -- comment")
	require.NoError(t, err)
	text, err := FormatExpression(node)
	require.NoError(t, err)
	require.Equal(t, "(price > 0) AND (name <> 'it''s')", text)
}

// TestDeepStatementsAreRefused uses every rule of the grammar that nests without bound. Each of these
// would overflow the C stack, and so end the test process, if it reached the tree serializer.
func TestDeepStatementsAreRefused(t *testing.T) {
	const count = 100_000
	for _, link := range []string{
		"+ 1", "::int", " IS NULL", " ISNULL", " NOTNULL", ` COLLATE "C"`, " AT TIME ZONE 'UTC'", " AT LOCAL", " IN (1)",
		" OPERATOR(pg_catalog.+) 1", " = ANY (a)", " UNION SELECT 1, 2", " EXCEPT SELECT 1 WHERE a AND b", " INTERSECT VALUES (1)",
		" + CASE WHEN a THEN 1 ELSE 2 END", " BETWEEN 1 AND 2 IS TRUE", " + a.and", " + a.or", " + a.end + a.then",
	} {
		_, err := Parse("SELECT 1" + strings.Repeat(link, count))
		require.Equal(t, "54001", sqlerror.Convert(err).Code, link)
	}
	for _, text := range []string{
		"SELECT " + strings.Repeat("NOT ", count) + "true",
		"SELECT " + strings.Repeat("(", count),
		"SELECT " + strings.Repeat("CASE WHEN a THEN ", count),
		"SELECT FROM t" + strings.Repeat(" JOIN t ON a AND b", count),
		// Each level is within the limit, but a chain stacks on top of its first operand.
		"SELECT " + strings.Repeat("(", 300) + "1" + strings.Repeat(strings.Repeat("+1", 600)+")", 300),
		"SELECT " + strings.Repeat("f(", 300) + "1" + strings.Repeat(strings.Repeat("+1", 600)+", 1)", 300),
	} {
		_, err := Parse(text)
		require.Equal(t, "54001", sqlerror.Convert(err).Code, text[:40])
	}
}

func TestKeywordsAsNamesDoNotHideDepth(t *testing.T) {
	chain, unions := strings.Repeat("+1", 480), strings.Repeat(" UNION SELECT 1", 480)
	for _, link := range []string{
		chain + "+join(1)", chain + "+1::join", chain + "+(SELECT 1 AS case)", chain + "+(SELECT 1 case, 2 and)",
		" AS case" + unions + " AS end UNION SELECT 1", strings.Repeat(" UNION SELECT 1_0.", 480),
	} {
		var scanner Scanner
		require.True(t, sqlerror.HasCode(scanner.Scan("SELECT 1"+strings.Repeat(link, 60)), "54001"), link[len(link)-30:])
	}
}

// TestStackSufficesWithoutDepthLimit passes the C parser trees that need more than the 8 MiB stack of a thread.
func TestStackSufficesWithoutDepthLimit(t *testing.T) {
	const operatorCount = 30_000
	_, err := parseInC("SELECT 1"+strings.Repeat(" ISNULL", operatorCount), operatorCount+2)
	require.Equal(t, "54001", sqlerror.Convert(err).Code)
}

func TestLongFlatStatementsAreAccepted(t *testing.T) {
	for _, text := range []string{
		"SELECT 1 WHERE a = 1" + strings.Repeat(" OR a = -1 AND b BETWEEN 1 AND 2", 5000),
		"INSERT INTO t VALUES (1)" + strings.Repeat(", (-1, 'a'::text, now())", 5000),
		"SELECT CASE" + strings.Repeat(" WHEN a = 1 THEN b + 1", 5000) + " END",
		"SELECT 1" + strings.Repeat(" + 1", MaxDepth-10),
		strings.Repeat("SELECT 1 UNION SELECT 2;", 2000),
		"SELECT 1" + strings.Repeat(" AS case, 1", 1500),
		"SELECT 1" + strings.Repeat(" UNION ALL SELECT 1", 1664),
		"SELECT FROM t" + strings.Repeat(" JOIN t ON a = b", MaxDepth-10),
	} {
		_, err := Parse(text)
		require.NoError(t, err, text[:40])
	}
}

func TestTextLimits(t *testing.T) {
	for text, expectedCode := range map[string]string{
		"SELECT '" + strings.Repeat("a", MaxTextBytes) + "'": "54000",
		"SELECT 1" + strings.Repeat(",1", MaxTokenCount):     "54000",
		"SELECT '\xff'":   "22021",
		"SELECT 1\x00, 2": "22021",
	} {
		_, err := Parse(text)
		require.Equal(t, expectedCode, sqlerror.Convert(err).Code)
	}
}

// checkLiterals verifies that each literal is a whole constant token for PostgreSQL's lexer.
func checkLiterals(t require.TestingT, text string) {
	var scanner Scanner
	tokens, err := pg.Scan(text)
	if scanner.Scan(text) != nil || err != nil {
		return
	}
	require.GreaterOrEqual(t, 2*scanner.TokenCount, len(tokens.Tokens), "the C stack is sized by the token count of %q", text)
	var literals []Literal
	for _, literal := range scanner.Literals {
		if literal.Kind < IntegerListLiteral {
			literals = append(literals, literal)
		} else {
			literals = slices.AppendSeq(literals, literal.Elements(text))
		}
	}
	for _, literal := range literals {
		if text[literal.Start] == '-' {
			literal.Start++
		}
		expected := []pg.Token{pg.Token_FCONST}
		switch literal.Kind {
		case StringLiteral:
			expected = []pg.Token{pg.Token_SCONST}
		case BooleanLiteral, NullLiteral:
			expected = []pg.Token{pg.Token_TRUE_P, pg.Token_FALSE_P, pg.Token_NULL_P}
		case Int4Literal:
			expected = []pg.Token{pg.Token_ICONST}
		}
		require.True(t, slices.ContainsFunc(tokens.Tokens, func(token *pg.ScanToken) bool {
			return token.Start == literal.Start && token.End == literal.End && slices.Contains(expected, token.Token)
		}), "literal %v of %q", literal, text)
	}
}

func TestLiteralsAreTokensOfPostgreSQL(t *testing.T) {
	fragments := rapid.SampledFrom([]string{
		"'", "''", `"`, `\`, "E", "e", "x", "U&", "N", "$", "$a$", "$1", "--", "/*", "*/", "\n", " ", ".", "-", "+", "_",
		"0", "7", "2147483647", "2147483649", "9223372036854775809", "'a'", "é", ",", "*", "/",
		" IN (1,2,3,4,5,6,7,", "INSERT INTO t VALUES (1),(2),(3),(4),(5),(6),(7),(", ")", "null",
	})
	rapid.Check(t, func(t *rapid.T) {
		for range 100 {
			checkLiterals(t, strings.Join(rapid.SliceOfN(fragments, 1, 10).Draw(t, "fragments"), ""))
		}
	})
}

func FuzzScan(f *testing.F) {
	f.Add("SELECT 1, 2.5e3, 'a''b', E'\\'', $$x$$, \"1\" /* 1 /* 2 */ */ -- 3")
	f.Fuzz(func(t *testing.T, text string) { checkLiterals(t, text) })
}

func TestKeyOmitsOnlyLiterals(t *testing.T) {
	getKey := func(text string) string {
		var scanner Scanner
		require.NoError(t, scanner.Scan(text))
		return string(scanner.Key)
	}
	base := getKey("SELECT a1, 1, 'x', 1.5 -- 1")
	require.Equal(t, base, getKey("SELECT a1, 99, 'it''s', 2e9 -- 1"))
	for _, other := range []string{"SELECT a2, 1, 'x', 1.5 -- 1", "SELECT a1, 3000000000, 'x', 1.5 -- 1", "SELECT a1, 1, 'x', 1.5 -- 2"} {
		require.NotEqual(t, base, getKey(other))
	}
}
