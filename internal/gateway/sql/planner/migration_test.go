package planner_test

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
)

// newReleasedDefinition returns text as the descriptor of release 0.2 gives it.
func newReleasedDefinition(text string) catalog.Definition {
	definition := catalog.NewPlainDefinition(text)
	definition.Variant, definition.IsUnbound = expr.LegacyVariant, true
	return definition
}

// migrateTable returns orders with the columns and the checks. It verifies that both descriptor formats preserve the result.
func migrateTable(t *testing.T, columns []catalog.Column, conditions ...string) *catalog.Table {
	orders, _ := loadCatalog(t).GetTable("orders")
	table := orders.Clone()
	table.Columns = append(table.Columns, columns...)
	for _, condition := range conditions {
		table.Checks = append(table.Checks, catalog.Check{Name: "is_valid", Expression: newReleasedDefinition(condition)})
	}
	planner.MigrateTable(table)
	for _, table.HasTextFormat = range []bool{true, false} {
		descriptor, err := table.EncodeDescriptor()
		require.NoError(t, err)
		decoded, err := catalog.DecodeDescriptor(table.ID, table.Version, descriptor)
		require.NoError(t, err)
		planner.MigrateTable(decoded)
		require.Equal(t, table.Checks, decoded.Checks)
		require.Equal(t, table.FormatDefinition(), decoded.FormatDefinition())
	}
	return table
}

func migrateView(t *testing.T, query string) string {
	view := &catalog.Object{ID: 1000, Kind: catalog.KindView, Name: "report", View: &catalog.View{Query: newReleasedDefinition(query)}}
	schema := loadCatalog(t).WithEntry(2, view.ID, view)
	planner.MigrateCatalog(schema)
	return schema.FormatViewQuery(view)
}

func TestUnresolvedClockLiteralsKeepAdvancingInDefinitions(t *testing.T) {
	table := migrateTable(t, []catalog.Column{
		{Name: "paid_at", Type: types.TimestampTZ, Default: newReleasedDefinition("'now'")}, {Name: "label", Type: types.Text, Default: newReleasedDefinition("'now'")},
	}, "paid_at <= 'tomorrow' OR label = 'today'")
	for _, expected := range []string{
		"(paid_at <= 'tomorrow'::text::timestamp with time zone) OR (label = 'today')",
		"DEFAULT (('now'::text)::timestamp with time zone)", "label text DEFAULT ('now'::text)",
	} {
		assert.Contains(t, table.FormatDefinition(), expected)
	}
	assert.Equal(t, "SELECT 'today'::text::date::date, 'today'", migrateView(t, "SELECT 'today'::date, 'today'"))
}

func TestClockLiteralKeepsTypeOfEachComparison(t *testing.T) {
	columns := []catalog.Column{{Name: "starts_at", Type: types.Timestamp}, {Name: "ends_on", Type: types.Date}}
	for _, condition := range []string{
		"'now' BETWEEN starts_at AND ends_on", "'now' NOT BETWEEN SYMMETRIC starts_at AND ends_on", "'now' IN (starts_at, ends_on)",
		"'now' NOT IN (starts_at, ends_on, '2020-01-01', NULL::date)", "('now', 1) IN ((starts_at, 1), (ends_on, 1))",
	} {
		table := migrateTable(t, columns, condition)
		assert.Equal(t, condition, table.FormatExpression(table.Checks[0].Expression), "no single cast keeps the meaning")
	}
}

func TestMigratedViewSpellsOutLegacySyntax(t *testing.T) {
	assert.Equal(t, `SELECT "?column?", JSON_OBJECT('a': '1'::jsonb RETURNING pg_catalog.json) FROM (SELECT ARRAY(SELECT 1) AS "?column?") list`,
		migrateView(t, "SELECT *, JSON_OBJECT('a': '1'::jsonb) FROM (SELECT ARRAY(SELECT 1)) list"))
}

func TestMigrationRemovesOnlyRefusedCollations(t *testing.T) {
	columns := []catalog.Column{{Name: "code", Type: types.Text}, {Name: "flag", Type: types.Bool, Default: newReleasedDefinition(`'b' COLLATE "C" > 'a' COLLATE "POSIX"`)}}
	for condition, expected := range map[string]string{
		`code COLLATE "C" ILIKE ANY (ARRAY['é%'])`: `code ILIKE ANY(ARRAY['é%'])`,
		`code COLLATE "C" > 'a' COLLATE "POSIX"`:   `code > 'a'`,
		`lower((code COLLATE "C")) ~* 'é'`:         "",
		`('é' COLLATE "C") ~* code`:                "",
	} {
		table := migrateTable(t, columns, condition)
		assert.Equal(t, cmp.Or(expected, condition), table.FormatExpression(table.Checks[0].Expression))
		assert.Contains(t, table.FormatDefinition(), "DEFAULT ('b' > 'a')")
		bound, err := planner.BindCheck(table, table.Checks[0].Expression)
		require.NoError(t, err, condition)
		result, err := bound.Eval(&expr.Context{}, slices.Repeat([]types.Datum{types.NewText("É")}, len(table.Columns)))
		require.NoError(t, err, condition)
		assert.True(t, result.Bool(), "release 0.1 accepted the row under %s", condition)
	}
}

func BenchmarkMigrateTable(b *testing.B) {
	orders, _ := loadCatalog(b).GetTable("orders")
	for b.Loop() {
		table := orders.Clone()
		table.Columns = append(table.Columns, catalog.Column{Name: "paid_at", Type: types.TimestampTZ, Default: newReleasedDefinition("now()")},
			catalog.Column{Name: "label", Type: types.Text, Default: newReleasedDefinition("'new'::text")})
		table.Checks = []catalog.Check{{Name: "is_valid", Expression: newReleasedDefinition("(id > 0) AND (label = lower(label))")}}
		planner.MigrateTable(table)
	}
}
