package logical_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// TestProverAgreesWithEvaluation tries every pair of some conditions on every row of a small domain.
func TestProverAgreesWithEvaluation(t *testing.T) {
	texts := []string{"a IS NULL", "a IS NOT NULL", "b", "NOT b", "b = true", "b IS NOT NULL", "a + 1 > 2", "a + 2 > 2", "a = 2 OR b", "a = 2 OR a = 4", "a > 2 AND NOT b"}
	for _, operator := range []string{"=", "<>", "<", "<=", ">", ">="} {
		for _, value := range []string{"2", "4::int8", "2.5", "NULL", "ANY ('{2,4}')", "ALL ('{2,4}')", "ANY ('{2,NULL}')", "ALL ('{2,NULL}')", "ANY ('{}')", "ALL ('{}')"} {
			texts = append(texts, "a "+operator+" "+value)
		}
		texts = append(texts, "2 "+operator+" a", "NOT (a "+operator+" ANY ('{2}'))")
	}
	table := &catalog.Table{Name: "t", Columns: []catalog.Column{{Name: "a", Type: types.Int4}, {Name: "b", Type: types.Bool}}}
	var rows [][]types.Datum
	for _, b := range []types.Datum{types.Null, types.NewBool(false), types.NewBool(true)} {
		rows = append(rows, []types.Datum{types.Null, b})
		for a := range int64(6) {
			rows = append(rows, []types.Datum{types.NewInt(a), b})
		}
	}
	checkProver(t, table, texts, rows, [][2]string{
		{"a = 2", "a = ANY ('{2,4}')"}, {"a = ANY ('{2,4}')", "a >= 2"}, {"a > 2", "a <> 2"}, {"2 > a", "a <= 4::int8"},
		{"a + 1 > 2", "a IS NOT NULL"}, {"b = true", "b"}, {"a = 2 OR a = 4", "a >= 2"}, {"b", "a = 2 OR b"},
	})
}

func TestProverComparesThroughWideningCasts(t *testing.T) {
	var texts []string
	addConditions := func(subjects, values []string) {
		for _, subject := range subjects {
			for _, value := range values {
				for _, form := range []string{"%s = %s", "%s <> %s", "%s < %s", "%s >= %s", "%s IS DISTINCT FROM %s", "(%s, 1) > (%s, 1)",
					"%s = ANY (ARRAY[%s])", "CASE %s WHEN %s THEN true END"} {
					texts = append(texts, fmt.Sprintf(form, subject, value))
				}
			}
		}
	}
	addConditions([]string{"a", "a::numeric", "a::float8"}, []string{"2", "2.0", "2.5", "9007199254740992", "9007199254740992::float8"})
	addConditions([]string{"code", "code::text", "code::varchar"}, []string{"'a'", "'a '", "'a '::text", "'a '::varchar", "'a '::bpchar"})
	table := &catalog.Table{Name: "t", Columns: []catalog.Column{{Name: "a", Type: types.Int8}, {Name: "code", Type: types.Bpchar}}}
	rows := [][]types.Datum{{types.Null, types.Null}}
	for code, a := range map[string]int64{"": 1, "a": 2, "a  ": 3, "a\t ": 1 << 53, "b ": 1<<53 + 1} {
		rows = append(rows, []types.Datum{types.NewInt(a), types.NewText(code)})
	}
	checkProver(t, table, texts, rows, [][2]string{
		{"a = 2", "a::numeric < 2.5"}, {"a::numeric = 2", "a = ANY (ARRAY[2])"}, {"(a, 1) > (2, 1)", "(a::numeric, 1) > (2, 1)"},
		{"code = 'a '", "code::text = 'a'"}, {"code IS DISTINCT FROM 'a'", "code::text IS DISTINCT FROM 'a'"},
	})
}

// checkProver requires that rows has no counterexample of a proof between two of texts, and that each of implications is proven.
func checkProver(t *testing.T, table *catalog.Table, texts []string, rows [][]types.Datum, implications [][2]string) {
	conditions := map[string]expr.Expr{}
	for _, text := range texts {
		var err error
		conditions[text], err = planner.BindCheck(table, catalog.NewPlainDefinition(text))
		require.NoError(t, err)
	}
	isProven := func(known, goal string) bool {
		return logical.ConstantProver.Implies(expr.SplitConjunction(conditions[known]), conditions[goal])
	}
	isTrue := func(text string, row []types.Datum) bool {
		value, err := conditions[text].Eval(&expr.Context{}, row)
		require.NoError(t, err)
		return value.Bool()
	}
	for _, known := range texts {
		require.True(t, isProven(known, known), known)
		for _, goal := range texts {
			hasCounterexample := slices.ContainsFunc(rows, func(row []types.Datum) bool { return isTrue(known, row) && !isTrue(goal, row) })
			require.False(t, hasCounterexample && isProven(known, goal), "%s does not imply %s", known, goal)
		}
	}
	for _, pair := range implications {
		require.True(t, isProven(pair[0], pair[1]), "%s implies %s", pair[0], pair[1])
	}
}
