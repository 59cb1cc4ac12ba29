package planner_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// findStep returns the first step for which matches holds, among steps and their inner steps, or nil.
func findStep(steps []plan.Step, matches func(plan.Step) bool) plan.Step {
	for _, step := range steps {
		if matches(step) {
			return step
		}
		for _, inner := range plan.ListPipelines(step) {
			if found := findStep(inner, matches); found != nil {
				return found
			}
		}
	}
	return nil
}

func TestOnlyARepeatableHashTableMayBeRebuilt(t *testing.T) {
	for sample, expected := range map[string]bool{
		"SELECT customer_id AS id FROM orders GROUP BY 1 HAVING count(*) > 1": true,
		"SELECT id FROM orders ORDER BY random() LIMIT 20":                    false,
		"SELECT id FROM orders WHERE id > $1 AND customer_id > $1 LIMIT 20":   false,
	} {
		existenceTest := "EXISTS (SELECT FROM (" + sample + ") s WHERE s.id + 1 > c.id)"
		queries := []string{"SELECT FROM customers c WHERE NOT " + existenceTest}
		// In the select list a volatile sample runs for each row, without a hash table.
		if !strings.Contains(sample, "random()") {
			queries = append(queries, "SELECT "+existenceTest+" FROM customers c")
		}
		for _, query := range queries {
			statement, err := buildStatement(loadCatalog(t), query)
			require.NoError(t, err, query)
			join := findStep(statement.Plan.Steps, func(step plan.Step) bool {
				_, isJoin := step.(*plan.HashJoin)
				return isJoin
			})
			require.NotNil(t, join, query)
			assert.Equal(t, expected, join.(*plan.HashJoin).MayRebuild, query)
		}
	}
}

func TestOuterColumnBoundsTheScanOfARepeatedSource(t *testing.T) {
	const source = "SELECT customer_id, clock_timestamp() AS read_at FROM orders"
	for _, item := range []string{source, "SELECT * FROM (" + source + ") inner_source", source + " UNION ALL " + source} {
		statement, err := buildStatement(loadCatalog(t), "SELECT (SELECT max(read_at) FROM ("+item+") s WHERE s.customer_id = c.id) FROM customers c")
		require.NoError(t, err, item)
		assert.Nil(t, findStep(statement.Plan.Steps, func(step plan.Step) bool {
			filter, isFilter := step.(*plan.Filter)
			return isFilter && strings.Contains(filter.Predicate.String(), "customer_id")
		}), item)
	}
}

func TestClockConditionOfARepeatedSourceLeavesItsIndexUsable(t *testing.T) {
	const source = "(SELECT * FROM orders WHERE status < clock_timestamp()::text) s"
	for _, query := range []string{
		"SELECT x.* FROM users u, LATERAL (SELECT DISTINCT s.id FROM " + source + " JOIN customers c ON c.id = s.seller_id WHERE c.email = u.email) x WHERE u.id = 1",
		"SELECT c.id IN (SELECT seller_id FROM " + source + " WHERE s.id <> c.id) FROM customers c WHERE c.id = 1",
	} {
		statement, err := buildStatement(loadCatalog(t), query)
		require.NoError(t, err, query)
		assert.NotNil(t, findStep(statement.Plan.Steps, func(step plan.Step) bool {
			scan, isScan := step.(*plan.Lookup)
			return isScan && scan.IndexName == "orders_by_seller"
		}), query)
	}
}

func TestEqualOuterValuesShareAQueryWithAClockCondition(t *testing.T) {
	for _, query := range []string{
		"SELECT nullif(u.id, 0) NOT IN (SELECT customer_id FROM orders WHERE seller_id = u.team_id AND %s) FROM users u",
		"SELECT (WITH w AS (SELECT id FROM orders WHERE seller_id = u.team_id AND %s) SELECT count(*) FROM w a JOIN w b ON a.id < b.id) FROM users u",
		"SELECT (SELECT max(o.id + u.id) FROM (SELECT id FROM orders WHERE %s) o FULL JOIN customers USING (id)) FROM users u",
	} {
		for condition, expected := range map[string]bool{"created_at < clock_timestamp()": true, "random() < 0.5": false} {
			text := fmt.Sprintf(query, condition)
			statement, err := buildStatement(loadCatalog(t), text)
			require.NoError(t, err, text)
			assert.Equal(t, expected, findStep(statement.Plan.Steps, func(step plan.Step) bool {
				scan, isShared := step.(*plan.SharedScan)
				return isShared && scan.Source.Execution == nil
			}) != nil, text)
		}
	}
}

func TestLeftJoinWithAVolatileTermOnThePreservedSideCanBecomeInner(t *testing.T) {
	statement, err := buildStatement(loadCatalog(t), "SELECT o.id FROM customers c LEFT JOIN orders o ON o.seller_id = c.id AND random() < c.id WHERE o.id = 7")
	require.NoError(t, err)
	assert.Nil(t, findStep(statement.Plan.Steps, func(step plan.Step) bool {
		nested, isNested := step.(*plan.Nested)
		return isNested && nested.Kind == plan.Left
	}))
}

func TestAggregateThatCanFailMayPrecedeItsLeftJoin(t *testing.T) {
	statement, err := buildStatement(loadCatalog(t),
		"SELECT p.id, sum(l.price_cents * l.quantity) FROM products p LEFT JOIN line_items l ON l.product_id = p.id GROUP BY p.id")
	require.NoError(t, err)
	first := findStep(statement.Plan.Steps, func(step plan.Step) bool {
		_, isAggregate := step.(*plan.Aggregate)
		return isAggregate
	})
	assert.Contains(t, first.(*plan.Aggregate).Calls[0].Function.String(), "catch_error")
}

func TestFilterThatCanFailMayPrecedeItsLeftJoin(t *testing.T) {
	statement, err := buildStatement(loadCatalog(t),
		"SELECT p.id, count(l.quantity) FILTER (WHERE l.price_cents / l.quantity > 5) FROM products p LEFT JOIN line_items l ON l.product_id = p.id GROUP BY p.id")
	require.NoError(t, err)
	first := findStep(statement.Plan.Steps, func(step plan.Step) bool {
		_, isAggregate := step.(*plan.Aggregate)
		return isAggregate
	})
	assert.Contains(t, first.(*plan.Aggregate).Calls[0].Function.String(), "catch_error")
}

func TestUncorrelatedSubqueryAfterOrBoundsAnIndexScan(t *testing.T) {
	for _, term := range []string{
		"id > (SELECT max(id) - 10 FROM orders)",
		"seller_id = (SELECT current_setting('app.seller_id')::bigint)",
		"seller_id = coalesce((SELECT team_id FROM users WHERE id = 2), 0)",
	} {
		statement, err := buildStatement(loadCatalog(t), "SELECT id FROM orders WHERE customer_id = 11 OR "+term)
		require.NoError(t, err, term)
		assert.NotNil(t, findStep(statement.Plan.Steps, func(step plan.Step) bool {
			scan, isScan := step.(*plan.Lookup)
			return isScan && scan.IndexName == "orders_by_customer"
		}), term)
	}
}

func TestAggregateThatCanFailMayPrecedeItsInnerJoin(t *testing.T) {
	statement, err := buildStatement(loadCatalog(t),
		"SELECT p.name, sum(l.price_cents * l.quantity) FROM products p JOIN line_items l ON l.product_id = p.id GROUP BY p.id ORDER BY 2 DESC LIMIT 5")
	require.NoError(t, err)
	assert.NotNil(t, findStep(statement.Plan.Steps, func(step plan.Step) bool {
		grouping, isAggregate := step.(*plan.Aggregate)
		return isAggregate && len(grouping.Calls) == 2
	}))
}

func TestFilterAndHavingThatCanFailAllowGroupingBeforeInnerJoin(t *testing.T) {
	for _, query := range []string{
		"SELECT p.name, count(*) FILTER (WHERE l.price_cents / l.quantity > 5) FROM products p JOIN line_items l ON l.product_id = p.id GROUP BY p.id",
		"SELECT p.name, count(*) FROM products p JOIN line_items l ON l.product_id = p.id GROUP BY p.id HAVING 100 / sum(l.quantity) > 0",
	} {
		statement, err := buildStatement(loadCatalog(t), query+" ORDER BY 2 DESC LIMIT 5")
		require.NoError(t, err, query)
		first := findStep(statement.Plan.Steps, func(step plan.Step) bool {
			_, isAggregate := step.(*plan.Aggregate)
			scan, isScan := step.(*plan.Lookup)
			return isAggregate || isScan && scan.IndexName == "products_pkey"
		})
		assert.IsType(t, &plan.Aggregate{}, first, query)
	}
}

func TestGuardsOfEndlessRecursionReadNoCrossProduct(t *testing.T) {
	statement, err := buildStatement(loadCatalog(t), `WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers)
		SELECT n FROM numbers JOIN orders a ON a.id = n JOIN orders b ON b.id = n + 1 WHERE a.customer_id + b.customer_id > 38000 LIMIT 1`)
	require.NoError(t, err)
	var lookupCounts []int
	findStep(statement.Plan.Steps, func(step plan.Step) bool {
		if guard, isNested := step.(*plan.Nested); isNested && guard.Kind == plan.Semi {
			lookupCount := 0
			findStep(guard.Steps, func(inner plan.Step) bool {
				if _, isLookup := inner.(*plan.Lookup); isLookup {
					lookupCount++
				}
				return false
			})
			lookupCounts = append(lookupCounts, lookupCount)
		}
		return false
	})
	assert.Equal(t, []int{1, 1}, lookupCounts)
}
