package planner_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/gateway/plan"
)

func TestSortHasAFallbackThatStreams(t *testing.T) {
	for _, text := range []string{
		"SELECT * FROM orders WHERE customer_id = $1 ORDER BY id",
		"SELECT * FROM orders WHERE customer_id = (SELECT 7) ORDER BY id",
		"SELECT * FROM orders WHERE customer_id = (SELECT max(id) FROM customers) ORDER BY id",
		"SELECT id FROM orders WHERE customer_id = (SELECT customer_id FROM orders WHERE id = $1) ORDER BY id",
		"SELECT * FROM orders WHERE customer_id = (SELECT id FROM customers WHERE name = $1) ORDER BY id",
		"SELECT * FROM orders WHERE customer_id = (SELECT id FROM customers WHERE name = $1 LIMIT 1) ORDER BY id",
	} {
		statement, err := buildStatement(loadCatalog(t), text)
		require.NoError(t, err, text)
		step, hasBranches := statement.Plan.Steps[0].(*plan.Alternatives)
		assert.True(t, hasBranches && step.FallbackCount == 1, text)
	}
}

func TestFallbackDoesNotRepeatALongSeries(t *testing.T) {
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
