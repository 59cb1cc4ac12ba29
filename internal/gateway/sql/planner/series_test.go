package planner_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/gateway/plan"
)

func TestPlanDoesNotRepeatALongSeries(t *testing.T) {
	for _, text := range []string{
		"SELECT n, o.customer_id FROM generate_series(1, 3000000) n JOIN orders o ON o.id = n ORDER BY n",
		"WITH s AS MATERIALIZED (SELECT generate_series(1, 3000000) n) SELECT n, o.customer_id FROM s JOIN orders o ON o.id = n ORDER BY n",
	} {
		statement, err := buildStatement(loadCatalog(t), text)
		require.NoError(t, err, text)
		pipelines := append(plan.ListPipelines(statement.Plan.Steps[0]), statement.Plan.Steps)
		for _, steps := range pipelines {
			assert.False(t, slices.ContainsFunc(steps[1:], repeatsSeries), text)
		}
	}
}

// repeatsSeries reports whether step generates a series for each of its input rows.
func repeatsSeries(step plan.Step) bool {
	switch step.(type) {
	case *plan.Generate:
		return true
	case *plan.HashJoin:
		return false
	}
	return slices.ContainsFunc(slices.Concat(plan.ListPipelines(step)...), repeatsSeries)
}

func TestSemiJoinHashesALongSeries(t *testing.T) {
	for _, condition := range []string{
		"customer_id IN (SELECT 2 * n FROM generate_series(1, 400000) n)",
		"customer_id IN (SELECT 2 * n FROM generate_series(1, 400000) n) LIMIT 5",
		"customer_id + 1 IN (SELECT 2 * n FROM generate_series(1, 400000) n)",
		"customer_id IN (SELECT 2 * generate_series(1, 400000))",
		"NOT EXISTS (SELECT FROM generate_series(1, 400000) n WHERE 2 * n = customer_id)",
	} {
		statement, err := buildStatement(loadCatalog(t), "SELECT id FROM orders WHERE "+condition)
		require.NoError(t, err, condition)
		assert.False(t, slices.ContainsFunc(statement.Plan.Steps[1:], repeatsSeries), condition)
	}
}
