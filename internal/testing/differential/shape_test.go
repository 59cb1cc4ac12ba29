package differential

import (
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/gateway/exec"
)

// requiredShapes has the plans that must be chosen in each schema. Each function is called for every step of a plan.
var requiredShapes = map[string]func(step exec.ExplainedStep, planText string) bool{
	"EXISTS that drives a subquery with a LIMIT": func(_ exec.ExplainedStep, planText string) bool { return drivenPagePattern.MatchString(planText) },
	"LATERAL with a LIMIT": func(step exec.ExplainedStep, _ string) bool {
		return strings.HasSuffix(step.Title, "Join") && hasStep(step.Steps, "Lookup Join") && hasStep(step.Steps, "Limit")
	},
	"window over a join": func(_ exec.ExplainedStep, planText string) bool { return joinedWindowPattern.MatchString(planText) },
	"hashed join of several tables": func(step exec.ExplainedStep, _ string) bool {
		return hashesJoin(step)
	},
	"hashed left join of several tables": func(step exec.ExplainedStep, _ string) bool {
		return step.Title == "Left Join" && len(step.Steps) == 1 && hashesJoin(step.Steps[0])
	},
}

const spillingShape = "temporary file"

var (
	drivenPagePattern   = regexp.MustCompile(`(?s)Distinct: .*Lookup Join.*Semi Join.*Limit: .*(Sort|Aggregate|Join)`)
	joinedWindowPattern = regexp.MustCompile(`(?s) Join.*Window Partitions: .*Function Scan: [^\n]*row_number`)
)

func hashesJoin(step exec.ExplainedStep) bool {
	return strings.HasPrefix(step.Title, "Hash Join") && (hasStep(step.Steps, "Lookup Join") || hasStep(step.Steps, "Hash Join") || hasStep(step.Steps, "Merge Join"))
}

func hasStep(steps []exec.ExplainedStep, titlePrefix string) bool {
	return slices.ContainsFunc(steps, func(step exec.ExplainedStep) bool { return strings.HasPrefix(step.Title, titlePrefix) })
}

func containsStep(steps []exec.ExplainedStep, matches func(exec.ExplainedStep) bool) bool {
	return slices.ContainsFunc(steps, func(step exec.ExplainedStep) bool { return matches(step) || containsStep(step.Steps, matches) })
}

// shapeRun is the test of nested queries on one set of large tables.
type shapeRun struct {
	*comparer
	*shapeSource
	// counts has the number of queries with each shape and outcome.
	counts map[string]int
}

func runPlanShapes(t *testing.T, both servers) {
	for seed := *seedFlag; seed < *seedFlag+*shapeSchemaCountFlag; seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			r := &shapeRun{newComparer(t, both), &shapeSource{source: newSource(seed, 1), tablePrefix: fmt.Sprintf("p%d_", seed)}, map[string]int{}}
			r.ordex = connect(t, both.ordex.DSNs[seed%2])
			r.createTables()
			for index := range *shapeQueryCountFlag {
				if index%*spillingIntervalFlag == 0 {
					r.runSpillingQuery()
				} else {
					r.runQuery(r.generateQuery())
				}
			}
			r.runRequiredShapes()
			t.Log(r.counts)
			r.prepareState("RESET ALL", r.ordex, r.postgres)
			for _, table := range shapeTables {
				r.prepareState("DROP TABLE "+r.tablePrefix+table.name, r.ordex, r.postgres)
			}
			assert.Positive(t, r.counts[spillingShape], spillingShape)
			assert.Greater(t, r.counts["with rows"], *shapeQueryCountFlag/3)
		})
	}
}

func (r *shapeRun) createTables() {
	for _, table := range shapeTables {
		for _, sql := range append(r.generateShapeTable(table), "ANALYZE "+r.tablePrefix+table.name) {
			r.prepareState(sql, r.ordex, r.postgres)
		}
	}
	// With self-join elimination, PostgreSQL 18 returns wrong rows for grouping sets that have a column of both sides.
	r.prepareState("SET jit = off; SET enable_self_join_elimination = off", r.postgres)
}

func (r *shapeRun) explain(options, sql string) *exec.Explanation {
	result := r.executeOn(r.ordex, statement{sql: "EXPLAIN (" + options + ") " + sql})
	if result.failure != nil {
		return nil
	}
	var explanations []exec.Explanation
	require.NoError(r.t, json.Unmarshal([]byte(result.rows[0][0]), &explanations))
	return &explanations[0]
}

func (r *shapeRun) runQuery(sql string, rules expectation) {
	r.startStatement()
	// A few queries are quadratic on either server. They are counted, and not compared.
	r.setLimits(pick(r.source, 0, 0, 64, 700), pick(r.source, 16384, 16384, 4096, 1024), *shapeTimeoutFlag)
	r.compareQuery(r.finishStatement(sql), rules)
}

// runRequiredShapes generates queries until it has run minShapeCount whose plans have each of requiredShapes.
func (r *shapeRun) runRequiredShapes() {
	const minShapeCount, maxAttemptCount = 3, 10_000
	for _, name := range slices.Sorted(maps.Keys(requiredShapes)) {
		for attempt := 0; r.counts[name] < minShapeCount; attempt++ {
			require.Less(r.t, attempt, maxAttemptCount, "too few plans have the shape %q", name)
			sql, rules := r.generateQuery()
			explanation := r.explain("FORMAT JSON", sql)
			if explanation == nil {
				continue
			}
			planText := strings.Join(explanation.FormatLines(), "\n")
			if containsStep(explanation.Steps, func(step exec.ExplainedStep) bool { return requiredShapes[name](step, planText) }) {
				r.counts[name]++
				r.runQuery(sql, rules)
			}
		}
	}
}

func (r *shapeRun) setLimits(batchRowCount, budgetKilobytes int, timeout time.Duration) {
	r.prepareState(fmt.Sprintf("SET ordex.max_batch_rows = %d; SET ordex.query_memory_budget = '%dkB'; SET statement_timeout = %d",
		batchRowCount, budgetKilobytes, timeout.Milliseconds()), r.ordex, r.postgres)
}

func (r *shapeRun) runSpillingQuery() {
	r.startStatement()
	sql, candidates := r.generateSpillingQuery()
	r.setLimits(0, 128<<r.random.IntN(6), 0)
	var rules expectation
	if candidates != "" {
		rules.candidates = r.executeOn(r.postgres, statement{sql: candidates, protocol: r.protocol})
	}
	if r.counts[spillingShape] == 0 {
		if explanation := r.explain("ANALYZE, FORMAT JSON", sql); explanation != nil && explanation.TempFileBytes > 0 {
			r.counts[spillingShape]++
		}
	}
	r.compareQuery(r.finishStatement(sql), rules)
}

func (r *shapeRun) compareQuery(query statement, rules expectation) {
	expected := r.executeOn(r.postgres, query)
	if code := expected.getCode(); code == pgerrcode.QueryCanceled {
		r.counts["timed out in PostgreSQL"]++
		return
	}
	require.Nil(r.t, expected.failure, "%s", query)
	switch actual := r.executeOn(r.ordex, query); actual.getCode() {
	case pgerrcode.QueryCanceled:
		r.counts["timed out"]++
		r.t.Logf("timed out: %s", query)
	case pgerrcode.OutOfMemory:
		r.counts["over budget"]++
	default:
		r.counts["compared"]++
		if len(expected.rows) > 0 {
			r.counts["with rows"]++
		}
		if problem := rules.findDifference(actual, expected); problem != "" {
			r.addDifference(query, problem, actual, expected)
		}
	}
}
