package planner_test

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/plannertest"
)

var errMemoryLimit = errors.New("the memory limit is exceeded")

// limitedMemory is a limit in bytes.
type limitedMemory int

func (m limitedMemory) ReserveTotal(totalBytes int) error {
	if totalBytes > int(m) {
		return errMemoryLimit
	}
	return nil
}

func buildWithinLimit(t *testing.T, text string) (*planner.Statement, error) {
	query, err := parser.ParseQuery(text)
	require.NoError(t, err)
	return planner.Build(loadCatalog(t), query, planner.Options{Memory: limitedMemory(32 << 20)})
}

func TestLongSearchReservesMemory(t *testing.T) {
	text := "WITH step0 AS (SELECT id, customer_id FROM orders)"
	for level := range 20 {
		text += fmt.Sprintf(`, step%d AS (SELECT o.id, max(q.customer_id) AS customer_id FROM orders o JOIN step%d q USING (id) GROUP BY o.id)`, level+1, level)
	}
	_, err := buildWithinLimit(t, text+" TABLE step20")
	require.ErrorIs(t, err, errMemoryLimit)
}

func TestChainOfUnionsRemovesDuplicatesOnce(t *testing.T) {
	chain, err := buildWithinLimit(t, "SELECT 1"+strings.Repeat(" UNION SELECT 2", 8))
	require.NoError(t, err)
	expected, err := buildWithinLimit(t, "SELECT 1"+strings.Repeat(" UNION ALL SELECT 2", 7)+" UNION SELECT 2")
	require.NoError(t, err)
	require.Equal(t, expected.SizeBytes, chain.SizeBytes)
}

func TestCopiesOfIndexExpressionReserveMemory(t *testing.T) {
	table, _ := plannertest.NewCatalog(t, 1, "CREATE TABLE notes (a text PRIMARY KEY, b text); CREATE INDEX large ON notes (b)").GetTable("notes")
	predicate, err := parser.ParseExpression("CASE a " + strings.Repeat("WHEN b THEN true ", 1000) + "END")
	require.NoError(t, err)
	table.Indexes[1].Predicate, err = planner.Definer{Context: &expr.Context{}}.DefineIndexExpression(predicate, table, true, &expr.StoredTotals{})
	require.NoError(t, err)
	table.BuildLayouts()
	schema := catalog.New(1, []*catalog.Table{table})
	query, err := parser.ParseQuery("TABLE notes" + strings.Repeat(" UNION ALL TABLE notes", 100))
	require.NoError(t, err)
	_, err = planner.Build(schema, query, planner.Options{Memory: limitedMemory(32 << 20)})
	require.ErrorIs(t, err, errMemoryLimit)
}

// cancelingMemory cancels the statement at the first reservation of the optimizer's normalization.
type cancelingMemory struct{}

func (cancelingMemory) ReserveTotal(int) error {
	if strings.Contains(string(debug.Stack()), ".normalize(") {
		return context.Canceled
	}
	return nil
}

func TestNormalizationChecksCancellation(t *testing.T) {
	query, err := parser.ParseQuery("TABLE orders EXCEPT TABLE orders EXCEPT TABLE orders")
	require.NoError(t, err)
	_, err = planner.Build(loadCatalog(t), query, planner.Options{Memory: cancelingMemory{}})
	require.ErrorIs(t, err, context.Canceled)
}

// canceledInFunction cancels the statement at the first check within the function that it names.
type canceledInFunction string

func (name canceledInFunction) ReserveTotal(int) error {
	if strings.Contains(string(debug.Stack()), "."+string(name)+"(") {
		return context.Canceled
	}
	return nil
}

func TestLoopsOverConditionsCheckCancellation(t *testing.T) {
	query, err := parser.ParseQuery("SELECT * FROM orders WHERE (id > 1 OR customer_id = 1) AND (id > 2 OR customer_id = 2)")
	require.NoError(t, err)
	for _, name := range []canceledInFunction{"bindBooleanOperation", "factorDisjunction", "searchJoins", "extendStates", "matchBranches"} {
		t.Run(string(name), func(t *testing.T) {
			_, err := planner.Build(loadCatalog(t), query, planner.Options{Memory: name})
			require.ErrorContains(t, err, "cancel")
		})
	}
}

// countingMemory counts the reservations, each of which is a check for cancellation.
type countingMemory struct{ reservationCount int }

func (m *countingMemory) ReserveTotal(int) error {
	if strings.Contains(string(debug.Stack()), ".listRewrites(") {
		m.reservationCount++
	}
	return nil
}

func TestRewriteOfEachDisjunctionChecksCancellation(t *testing.T) {
	const rowCount = 100
	var rows []string
	for index := range rowCount {
		rows = append(rows, fmt.Sprintf("(%d, %d)", index, index))
	}
	query, err := parser.ParseQuery("SELECT * FROM orders WHERE (customer_id, seller_id) NOT IN (" + strings.Join(rows, ", ") + ")")
	require.NoError(t, err)
	memory := &countingMemory{}
	_, err = planner.Build(loadCatalog(t), query, planner.Options{Memory: memory})
	require.NoError(t, err)
	require.GreaterOrEqual(t, memory.reservationCount, rowCount)
}

func TestSlotsShareLongNameOfIndexExpression(t *testing.T) {
	name := strings.Repeat("x", 100_000)
	table := &catalog.Table{ComputedColumns: []catalog.Column{{Name: name}}}
	var slots logical.Slots
	slots.AddTable(table, "notes")
	require.Same(t, unsafe.StringData(name), unsafe.StringData(slots.Names[0]))
}

func TestVariantsOfAReportStayWithinLimits(t *testing.T) {
	var extraColumns strings.Builder
	for i := range 40 {
		fmt.Fprintf(&extraColumns, ", extra_%d text", i)
	}
	channels := []string{"shop", "web", "phone"}
	definitions := fmt.Sprintf("CREATE TABLE customers (id int PRIMARY KEY, email text%[1]s); CREATE TABLE days (id int PRIMARY KEY, year int%[1]s);", &extraColumns)
	var totals, uses, conditions []string
	for _, channel := range channels {
		definitions += fmt.Sprintf("CREATE TABLE %s (id int PRIMARY KEY, customer_id int, day_id int, total numeric%s);", channel, &extraColumns)
		totals = append(totals, fmt.Sprintf(`SELECT email, year, sum(total) AS total, '%[1]s' AS channel FROM customers c, %[1]s, days d
			WHERE c.id = customer_id AND d.id = day_id GROUP BY email, year`, channel))
		for _, year := range []int{2020, 2021} {
			alias := fmt.Sprint(channel, year)
			uses = append(uses, "totals "+alias)
			conditions = append(conditions, fmt.Sprintf("%[1]s.channel = '%s' AND %[1]s.year = %[3]d AND %[1]s.total > 0", alias, channel, year))
			if len(uses) > 1 {
				conditions = append(conditions, alias+".email = shop2020.email")
			}
		}
	}
	schema := plannertest.NewCatalog(t, 1, definitions)
	for _, hasStatistics := range []bool{false, true} {
		for _, table := range schema.ListTables() {
			if hasStatistics {
				table.Statistics = &catalog.Statistics{RowCount: 2000}
			}
		}
		query, err := parser.ParseQuery(fmt.Sprintf("WITH totals AS (%s) SELECT shop2021.email FROM %s WHERE %s ORDER BY 1 LIMIT 100",
			strings.Join(totals, " UNION ALL "), strings.Join(uses, ", "), strings.Join(conditions, " AND ")))
		require.NoError(t, err)
		_, err = planner.Build(schema, query, planner.Options{Memory: limitedMemory(160 << 20)})
		require.NoError(t, err)
	}
}

func TestNestedCompetingPlansAreBounded(t *testing.T) {
	schema := plannertest.NewCatalog(t, 1, "CREATE TABLE t (id int PRIMARY KEY, a int, b int); CREATE INDEX ON t (a); CREATE INDEX ON t (b)")
	text := "WITH step0 AS (TABLE t)"
	for level := range 14 {
		text += fmt.Sprintf(", step%d AS (SELECT t.id, q.a, q.b FROM t JOIN step%d q ON q.a = t.id ORDER BY t.b LIMIT 5)", level+1, level)
	}
	query, err := parser.ParseQuery(text + " TABLE step14")
	require.NoError(t, err)
	const limitBytes = 64 << 20
	statement, err := planner.Build(schema, query, planner.Options{Memory: limitedMemory(limitBytes)})
	require.NoError(t, err)
	require.Less(t, statement.SizeBytes, limitBytes)
}

func TestNestedCompetingPlansWithLongConditionsAreBounded(t *testing.T) {
	schema := plannertest.NewCatalog(t, 1, "CREATE TABLE t (id int PRIMARY KEY, a int, b int); CREATE INDEX ON t (a); CREATE INDEX ON t (b)")
	values := "0"
	for value := range 400 {
		values += fmt.Sprint(", ", value+1)
	}
	text := "WITH step0 AS (TABLE t)"
	for level := range 12 {
		text += fmt.Sprintf(", step%d AS (SELECT t.id, q.a, q.b FROM t JOIN step%d q ON q.a = t.id WHERE t.a IN (%s) ORDER BY t.b LIMIT 5)", level+1, level, values)
	}
	query, err := parser.ParseQuery(text + " TABLE step12")
	require.NoError(t, err)
	statement, err := planner.Build(schema, query, planner.Options{Memory: limitedMemory(256 << 20)})
	require.NoError(t, err)
	require.Less(t, statement.SizeBytes, 20<<20)
}
