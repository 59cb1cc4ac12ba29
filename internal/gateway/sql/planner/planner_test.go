package planner_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/exec"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/plannertest"
)

func loadCatalog(t testing.TB) *catalog.Catalog {
	definitions, err := os.ReadFile("testdata/schema.sql")
	require.NoError(t, err)
	return plannertest.NewCatalog(t, 1, string(definitions))
}

func buildStatement(schema *catalog.Catalog, text string) (*planner.Statement, error) {
	statements, err := parser.Parse(text)
	if err != nil {
		return nil, err
	}
	return planner.Build(schema, statements[0].Node, planner.Options{})
}

// TestPlans runs the files in testdata/plans; -rewrite updates them. The commands are:
//
//	plan                              EXPLAIN of the statement
//	describe                          result columns and parameter types, or the error, of each line
//	analyze TABLE rows=N COLUMN=N...  set the row count and distinct counts
//	common TABLE COLUMN VALUE=FRACTION...  set the common values of an analyzed column
//	histogram TABLE COLUMN BOUND...   set the histogram of an analyzed column
func TestPlans(t *testing.T) {
	datadriven.Walk(t, "testdata/plans", func(t *testing.T, path string) {
		schema := loadCatalog(t)
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			switch data.Cmd {
			case "plan":
				statement, err := buildStatement(schema, data.Input)
				require.NoError(t, err, data.Pos)
				program, err := exec.Compile(statement.Plan)
				require.NoError(t, err, data.Pos)
				return strings.Join(program.Explain(), "\n")
			case "describe":
				var lines []string
				for text := range strings.SplitSeq(data.Input, "\n") {
					lines = append(lines, describeStatement(t, schema, text))
				}
				return strings.Join(lines, "\n")
			case "common", "histogram":
				setDistribution(t, schema, data.CmdArgs)
				return ""
			}
			require.Equal(t, "analyze", data.Cmd)
			setStatistics(t, schema, data.CmdArgs)
			return ""
		})
	})
}

func describeStatement(t *testing.T, schema *catalog.Catalog, text string) string {
	statement, err := buildStatement(schema, text)
	if err != nil {
		cause := sqlerror.Convert(err)
		return fmt.Sprintf("%s at %d: %s", cause.Code, cause.Position, cause.Message)
	}
	_, err = exec.Compile(statement.Plan)
	require.NoError(t, err, text)
	var columns []string
	for _, column := range statement.Columns {
		columns = append(columns, column.Name+" "+column.Type.String())
	}
	return fmt.Sprintf("(%s) from %v", strings.Join(columns, ", "), statement.ParameterTypes)
}

func setStatistics(t *testing.T, schema *catalog.Catalog, arguments []datadriven.CmdArg) {
	table, found := schema.GetTable(arguments[0].Key)
	require.True(t, found)
	table.Statistics = &catalog.Statistics{Columns: make([]catalog.ColumnStatistics, len(table.Columns))}
	for _, argument := range arguments[1:] {
		count, err := strconv.ParseFloat(argument.SingleVal(t), 64)
		require.NoError(t, err)
		if position, isColumn := table.FindColumn(argument.Key); isColumn {
			table.Statistics.Columns[position].DistinctCount = count
		} else {
			table.Statistics.RowCount = count
		}
	}
}

func setDistribution(t *testing.T, schema *catalog.Catalog, arguments []datadriven.CmdArg) {
	table, found := schema.GetTable(arguments[0].Key)
	require.True(t, found)
	position, found := table.FindColumn(arguments[1].Key)
	require.True(t, found)
	columnType, column := table.Columns[position].Type, &table.Statistics.Columns[position]
	for _, argument := range arguments[2:] {
		value, err := types.ParseText(columnType, argument.Key, &types.Environment{})
		require.NoError(t, err)
		if len(argument.Vals) == 0 {
			column.Histogram = append(column.Histogram, catalog.ConvertToScale(columnType, value))
			continue
		}
		fraction, err := strconv.ParseFloat(argument.SingleVal(t), 32)
		require.NoError(t, err)
		column.CommonValues = append(column.CommonValues, catalog.CommonValue{Hash: catalog.HashValue(columnType, value), Fraction: float32(fraction)})
	}
	slices.SortFunc(column.CommonValues, func(a, b catalog.CommonValue) int { return cmp.Compare(a.Hash, b.Hash) })
}

func TestHugeStatementsArePlannedOrRefused(t *testing.T) {
	repeat := func(count int, format string) string {
		var text strings.Builder
		for i := 1; i <= count; i++ {
			text.WriteString(strings.NewReplacer("#", strconv.Itoa(i), "@", strconv.Itoa(i-1)).Replace(format))
		}
		return text.String()
	}
	cases := map[string]struct{ text, expectedCode string }{
		"long join":        {"SELECT 1 FROM orders t0" + repeat(40, " JOIN orders t# ON t#.id = t@.customer_id"), ""},
		"long left join":   {"SELECT * FROM orders t0" + repeat(100, " LEFT JOIN customers t# ON t#.id = t@.id"), ""},
		"too many tables":  {"SELECT 1 FROM orders t0" + repeat(70, ", orders t#"), "54001"},
		"long union":       {"SELECT 0" + repeat(100, " UNION ALL SELECT id FROM orders WHERE seller_id = #"), ""},
		"long tuple list":  {"SELECT * FROM line_items WHERE (order_id, line_number) IN ((0, 0)" + repeat(5000, ", (#, 1)") + ")", ""},
		"nested IN":        {"SELECT * FROM orders WHERE id IN " + repeat(20, "(SELECT id FROM orders WHERE customer_id IN ") + "(1" + repeat(21, ")"), ""},
		"exponential WITH": {"WITH t0 AS (SELECT 1)" + repeat(40, ", t# AS (SELECT 1 FROM t@ a, t@ b)") + " SELECT * FROM t40", "54001"},
	}
	schema := loadCatalog(t)
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			statement, err := buildStatement(schema, testCase.text)
			if testCase.expectedCode != "" {
				require.True(t, sqlerror.HasCode(err, testCase.expectedCode), "error: %v", err)
				return
			}
			require.NoError(t, err)
			_, err = exec.Compile(statement.Plan)
			require.NoError(t, err)
		})
	}
}

// listSampleStatements returns the statements of the plan tests.
func listSampleStatements(t testing.TB) (texts []string) {
	paths, err := filepath.Glob("testdata/plans/*")
	require.NoError(t, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, match := range regexp.MustCompile(`(?s)(plan|describe)\n(.*?)\n----`).FindAllStringSubmatch(string(data), -1) {
			if match[1] == "plan" {
				texts = append(texts, match[2])
			} else {
				texts = append(texts, strings.Split(match[2], "\n")...)
			}
		}
	}
	return texts
}

var mutationCount = flag.Int("mutations", 20_000, "number of mutated statements to plan")

// TestMutatedStatementsArePlannedOrRefused splices pieces of valid statements into each other. The
// result must be an executable plan or a client's error, never a panic or an internal error.
func TestMutatedStatementsArePlannedOrRefused(t *testing.T) {
	schema, random := loadCatalog(t), rand.New(rand.NewPCG(1, 2))
	var samples [][]string
	for _, text := range listSampleStatements(t) {
		samples = append(samples, regexp.MustCompile(`\$?\w+|'[^']*'|[<>=:]+|\S`).FindAllString(text, -1))
	}
	plannedCount := 0
	for range *mutationCount {
		tokens := slices.Clone(samples[random.IntN(len(samples))])
		for range 1 + random.IntN(2) {
			donor := samples[random.IntN(len(samples))]
			start, from := random.IntN(len(tokens)+1), random.IntN(len(donor))
			piece := donor[from:min(len(donor), from+random.IntN(1<<random.IntN(6)+1))]
			tokens = slices.Replace(tokens, start, min(len(tokens), start+random.IntN(3)), piece...)
		}
		text := strings.Join(tokens, " ")
		statements, err := parser.Parse(text)
		if err != nil || len(statements) == 0 {
			continue
		}
		require.NotPanics(t, func() {
			statement, err := planner.Build(schema, statements[0].Node, planner.Options{})
			if err != nil {
				require.NotEqual(t, "XX000", sqlerror.Convert(err).Code, "%s: %v", text, err)
				return
			}
			plannedCount++
			_, err = exec.Compile(statement.Plan)
			require.NoError(t, err, text)
		}, text)
	}
	require.Greater(t, plannedCount, *mutationCount/50)
}

func BenchmarkBuildHistory(b *testing.B) {
	schema := loadCatalog(b)
	statements, err := parser.Parse(`SELECT o.id, o.created_at, o.status, l.line_number, l.quantity, l.price_cents, p.name
		FROM (SELECT * FROM orders WHERE customer_id = $1 ORDER BY created_at DESC LIMIT 20) o
		JOIN line_items l ON l.order_id = o.id JOIN products p ON p.id = l.product_id ORDER BY o.created_at DESC, l.line_number`)
	require.NoError(b, err)
	for b.Loop() {
		if _, err := planner.Build(schema, statements[0].Node, planner.Options{}); err != nil {
			b.Fatal(err)
		}
	}
}
