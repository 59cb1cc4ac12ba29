package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/datetime"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
)

func TestIndexDoesNotStoreHostZone(t *testing.T) {
	table := &catalog.Table{Name: "visits", Columns: []catalog.Column{{Name: "at", Type: types.TimestampTZ}, {Name: "zone", Type: types.Text}}}
	for _, text := range []string{"at AT TIME ZONE 'LocalTime'", "date_trunc('day', at, 'posix/localtime'::text)", "timezone(coalesce(zone, 'localtime'), at)"} {
		node, err := parser.ParseExpression(text)
		require.NoError(t, err)
		defined, err := Definer{Context: &expr.Context{}}.DefineIndexExpression(node, table, false, &expr.StoredTotals{})
		if zoneName := datetime.FindHostZoneEquivalent(); zoneName == "" {
			require.ErrorContains(t, err, "an index cannot use time zone")
		} else {
			require.NoError(t, err)
			require.Contains(t, table.FormatExpression(defined.Definition), "'"+zoneName+"'")
		}
	}
}

func TestIndexRefusesComputedHostZone(t *testing.T) {
	table := &catalog.Table{Columns: []catalog.Column{{Name: "visited_at", Type: types.TimestampTZ}, {Name: "zone", Type: types.Text}}}
	for _, text := range []string{"(visited_at AT TIME ZONE zone)::date", "date_trunc('day', visited_at, zone)"} {
		node, err := parser.ParseExpression(text)
		require.NoError(t, err)
		defined, err := Definer{Context: &expr.Context{}}.DefineIndexExpression(node, table, false, &expr.StoredTotals{})
		require.NoError(t, err)
		key, err := defined.Tree.Build(table.ListColumnTypes())
		require.NoError(t, err)
		require.Equal(t, defined.Tree, expr.Encode(key), "stores must receive the mark")
		_, err = key.Eval(expr.NewIndexContext(), []types.Datum{types.NewInt(0), types.NewText("UTC")})
		require.NoError(t, err)
		_, err = key.Eval(expr.NewIndexContext(), []types.Datum{types.NewInt(0), types.NewText("LocalTime")})
		require.ErrorContains(t, err, "an index cannot use")
	}
}
