package regret

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/gateway/exec"
	"ordex.invalid/ordex.git/internal/gateway/spill"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
	"ordex.invalid/ordex.git/internal/gateway/sql/statistics"
	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

var (
	seedFlag       = flag.Uint64("seed", 1, "seed of the first query")
	queryCountFlag = flag.Uint64("queries", 150, "number of queries")
	seedListFlag   = flag.String("seeds", "", "seeds of further queries, separated by spaces")
)

const (
	// An execution may read maxRegret times the keys of the best candidate, plus maxExtraKeyCount.
	maxRegret, maxExtraKeyCount = 4, 1000
	// The candidates of one query in longRunInterval may read longRunKeyCount more keys, so that their rows are checked.
	longRunInterval, longRunKeyCount = 25, 30_000
	budgetBytes                      = 16 << 20
)

// regressionSeeds give pages that need a child table's ordered scan, a plan without a Cartesian product, or exact spans.
var regressionSeeds = []uint64{32030, 34169, 34322, 37043, 37904, 39668, 708776}

// expectedFailureSeeds give pages that read more keys than maxRegret allows, which is an open bug.
var expectedFailureSeeds = []uint64{802429, 803477}

// fixture plans and runs queries in the test's own process, which can choose their statistics and plans.
type fixture struct {
	*testing.T
	client   *kv.Client
	reader   *kv.Reader
	schema   *catalog.Catalog
	postgres *sqltest.Client
	// statistics has the stale estimates, the fresh ones and none, by table name.
	statistics []map[string]*catalog.Statistics
}

func newFixture(t *testing.T) *fixture {
	cluster := sqltest.StartCluster(t)
	f := &fixture{T: t, postgres: sqltest.Connect(t, clustertest.StartPostgres(t, "max_parallel_workers_per_gather=0").DSN)}
	node, err := transport.NewNode(cluster.ClientConfig)
	require.NoError(t, err)
	t.Cleanup(func() { node.Close() })
	// The keys of a hedged read could be counted twice.
	f.client, err = kv.Open(t.Context(), node, kv.Config{DisableHotCache: true, HedgeDelay: time.Minute, PacingInterval: -1})
	require.NoError(t, err)
	t.Cleanup(f.client.Close)
	f.reader = f.client.NewReader()
	t.Cleanup(f.reader.End)

	script, err := os.ReadFile("testdata/schema.sql")
	require.NoError(t, err)
	ordex := sqltest.Connect(t, cluster.DSNs[0])
	for part := range strings.SplitSeq(string(script), "\n\n") {
		for statement := range strings.SplitSeq(strings.TrimSpace(part), ";\n") {
			ordex.MustRun(statement)
			f.postgres.MustRun(statement)
		}
		f.collectStatistics()
	}
	f.statistics = append(f.statistics, nil)
	f.postgres.MustRun("ANALYZE")
	return f
}

func (f *fixture) collectStatistics() {
	f.reader.End()
	require.NoError(f, f.reader.Begin(f.Context()))
	var err error
	f.schema, err = ddl.NewManager(f.client, exec.NewMemoryPool(budgetBytes)).LoadCatalog(f.reader.Snapshot())
	require.NoError(f, err)
	byName := map[string]*catalog.Statistics{}
	for _, table := range f.schema.ListTables() {
		byName[table.Name], err = statistics.Collect(f.Context(), f.client, exec.NewMemoryPool(budgetBytes), f.reader, table)
		require.NoError(f, err)
	}
	f.statistics = append(f.statistics, byName)
}

// build plans sql with its literals as parameters, as a gateway does, or else as constants, as EXPLAIN does.
func (f *fixture) build(sql string, estimates map[string]*catalog.Statistics, hasParameters bool) (*planner.Statement, *expr.Context) {
	parsed, err := parser.Parse(sql)
	require.NoError(f, err, sql)
	options := planner.Options{Text: sql}
	options.GetStatistics = func(table *catalog.Table) *catalog.Statistics { return estimates[table.Name] }
	if hasParameters {
		var scanner parser.Scanner
		require.NoError(f, scanner.Scan(sql))
		options.Literals = scanner.Literals
	}
	statement, err := planner.Build(f.schema, parsed[0].Node, options)
	require.NoError(f, err, sql)
	options.Values, options.ListsCandidates = &expr.Context{}, hasParameters
	for _, literal := range statement.Literals {
		require.NoError(f, literal.AppendValues(options.Values, sql, options.Literals[literal.LiteralIndex]))
	}
	statement, err = planner.Build(f.schema, parsed[0].Node, options)
	require.NoError(f, err, sql)
	return statement, options.Values
}

// execute returns the rows of p in the format of sqltest, or isComplete false if it reads over maxKeyCount keys.
func (f *fixture) execute(p *plan.Plan, values *expr.Context, maxKeyCount int) (rows string, explanation exec.Explanation, isComplete bool) {
	program, err := exec.Compile(p)
	require.NoError(f, err)
	ctx, cancel := context.WithCancel(f.Context())
	defer cancel()
	limiter := &keyLimiter{maxKeyCount: maxKeyCount, cancel: cancel}
	limiter.query, err = program.Start(ctx, exec.Options{
		Reader: f.reader, Context: values, Pool: exec.NewMemoryPool(4 * budgetBytes), BudgetBytes: budgetBytes, Analyze: true, WaitObserver: limiter,
		TempDirectory: &spill.Directory{Path: os.TempDir(), LimitBytes: 1 << 30}, TempFileLimitBytes: -1,
	})
	require.NoError(f, err)
	var lines []string
	row, err := limiter.query.Next(ctx)
	for ; row != nil; row, err = limiter.query.Next(ctx) {
		lines = append(lines, formatRow(row))
	}
	limiter.query.Close()
	require.True(f, err == nil || errors.Is(err, context.Canceled) || sqlerror.HasCode(err, pgerrcode.OutOfMemory), "%v", err)
	return strings.Join(lines, "\n"), limiter.query.GetExplanation(true), err == nil
}

// keyLimiter cancels a query that has read too many keys to be the best.
type keyLimiter struct {
	query       *exec.Query
	maxKeyCount int
	cancel      func()
}

func (l *keyLimiter) BeginWait() {}

func (l *keyLimiter) EndWait() {
	if l.query.GetExplanation(false).KeyCount > l.maxKeyCount {
		l.cancel()
	}
}

func formatRow(row []types.Datum) string {
	fields := make([]string, len(row))
	for i, value := range row {
		switch {
		case value.IsNull():
			fields[i] = "NULL"
		case value.IsBytes():
			fields[i] = value.Text()
		default:
			fields[i] = strconv.FormatInt(value.Int(), 10)
		}
	}
	return strings.Join(fields, "|")
}

var indexPattern = regexp.MustCompile(`(?m)^.* using \w+`)

func (f *fixture) listReads(p *plan.Plan) []string {
	program, err := exec.Compile(p)
	require.NoError(f, err)
	return indexPattern.FindAllString(strings.Join(program.Explain(), "\n"), -1)
}

// checkQuery returns the figures of the default execution.
func (f *fixture) checkQuery(seed uint64) *exec.ExecutionSummary {
	sql, estimates := generator{rand.New(rand.NewPCG(seed, 0))}.generateQuery(), f.statistics[seed%3]
	title := fmt.Sprintf("seed %d, %s statistics: %s", seed, []string{"stale", "fresh", "no"}[seed%3], sql)
	statement, values := f.build(sql, estimates, true)
	explained, _ := f.build(sql, estimates, false)
	assert.Equal(f, f.listReads(statement.Plan), f.listReads(explained.Plan), "EXPLAIN shows another plan for %s", title)

	expected := f.postgres.MustRun(sql)
	rows, actual, isComplete := f.execute(statement.Plan, values, math.MaxInt)
	require.True(f, isComplete, title)
	require.Equal(f, expected, rows, title)
	// Only a candidate with fewer keys than this gives more than maxRegret.
	minKeyCount := (actual.KeyCount - maxExtraKeyCount + maxRegret - 1) / maxRegret
	var best *exec.Explanation
	for _, candidate := range statement.Candidates {
		maxKeyCount := minKeyCount
		if seed%longRunInterval == 0 {
			maxKeyCount += longRunKeyCount
		}
		if maxKeyCount <= 0 {
			break
		}
		rows, other, isComplete := f.execute(candidate, values, maxKeyCount)
		if !isComplete {
			continue
		}
		require.Equal(f, expected, rows, "%s\n%s", title, strings.Join(other.FormatLines(), "\n"))
		if other.KeyCount < minKeyCount {
			best, minKeyCount = &other, other.KeyCount
		}
	}
	switch {
	case slices.Contains(expectedFailureSeeds, seed) && best == nil:
		// The key count depends on the timing of read-ahead, so one pass does not fail the test.
		f.Logf("seed %d is within the bound; remove it from expectedFailureSeeds if it always is", seed)
	case slices.Contains(expectedFailureSeeds, seed):
		f.Logf("expected failure: seed %d reads %d keys, and a candidate %d", seed, actual.KeyCount, best.KeyCount)
	case best != nil:
		f.Errorf("%s\nreads %d keys, and a candidate %d:\n%s\nCandidate:\n%s",
			title, actual.KeyCount, best.KeyCount, strings.Join(actual.FormatLines(), "\n"), strings.Join(best.FormatLines(), "\n"))
	}
	return actual.ExecutionSummary
}

func TestPagesReadFewKeysWhateverTheStatistics(t *testing.T) {
	f := newFixture(t)
	for _, seed := range slices.Concat(regressionSeeds, expectedFailureSeeds) {
		f.checkQuery(seed)
	}
	keyCount, changeCount, roundTripCount := 0, 0, 0
	for _, seed := range listSeeds(t) {
		summary := f.checkQuery(seed)
		keyCount += summary.KeyCount
		roundTripCount += summary.RoundTripCount
		changeCount += min(summary.PlanChangeCount, 1)
	}
	t.Logf("%d queries read %d keys in %d round trips; %d changed their plan", len(listSeeds(t)), keyCount, roundTripCount, changeCount)
	require.GreaterOrEqual(t, changeCount, int(*queryCountFlag/50), "too few estimates were wrong")
}

func listSeeds(t *testing.T) (seeds []uint64) {
	for offset := range *queryCountFlag {
		seeds = append(seeds, *seedFlag+offset)
	}
	for field := range strings.FieldsSeq(*seedListFlag) {
		seed, err := strconv.ParseUint(field, 10, 64)
		require.NoError(t, err)
		seeds = append(seeds, seed)
	}
	return seeds
}
