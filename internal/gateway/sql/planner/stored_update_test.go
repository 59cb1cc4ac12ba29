package planner_test

import (
	"cmp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/mutation"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
)

func TestUnresolvedClockLiteralsKeepAdvancingInDefinitions(t *testing.T) {
	orders, _ := loadCatalog(t).GetTable("orders")
	table := orders.Clone()
	table.Columns = append(table.Columns,
		catalog.Column{Name: "paid_at", Type: types.TimestampTZ, Default: "'now'"}, catalog.Column{Name: "label", Type: types.Text, Default: "'now'"})
	table.Checks = []catalog.Check{{Name: "is_past", Expression: "paid_at <= 'tomorrow' OR label = 'today'"}}
	table.BuildLayouts()
	const check = "(paid_at <= 'tomorrow'::text::timestamp with time zone) OR (label = 'today')"
	assert.Equal(t, check, table.PrepareCheck("is_past").Expression)
	for _, expected := range []string{check, "DEFAULT ('now'::text::timestamp with time zone)", "label text DEFAULT ('now')"} {
		assert.Contains(t, table.FormatDefinition(), expected)
	}
	view := &catalog.Object{View: &catalog.View{Query: "SELECT 'today'::date, 'today'"}}
	query, err := loadCatalog(t).FormatViewQuery(view)
	require.NoError(t, err)
	assert.Equal(t, "SELECT 'today'::text::date::date, 'today'", query)
}

func TestClockLiteralKeepsTypeOfEachComparison(t *testing.T) {
	orders, _ := loadCatalog(t).GetTable("orders")
	table := orders.Clone()
	table.Columns = append(table.Columns, catalog.Column{Name: "starts_at", Type: types.Timestamp}, catalog.Column{Name: "ends_on", Type: types.Date})
	table.BuildLayouts()
	for _, condition := range []string{
		"'now' BETWEEN starts_at AND ends_on", "'now' NOT BETWEEN SYMMETRIC starts_at AND ends_on", "'now' IN (starts_at, ends_on)",
		"'now' NOT IN (starts_at, ends_on, '2020-01-01', NULL::date)", "('now', 1) IN ((starts_at, 1), (ends_on, 1))",
	} {
		view := &catalog.Object{View: &catalog.View{Query: "SELECT " + condition + " FROM (SELECT NULL::timestamp, NULL::date) t (starts_at, ends_on)"}}
		query, err := loadCatalog(t).FormatViewQuery(view)
		require.NoError(t, err)
		for _, text := range []string{query, planner.UpdateCheck(table, condition)} {
			assert.Regexp(t, `'now'::text::timestamp[^']*starts_at.*'now'::text::date[^']*ends_on`, text)
			assert.Equal(t, strings.Contains(condition, "NOT"), strings.Contains(text, "NOT ("), text)
		}
	}
}

func TestStoredCheckLosesOnlyRefusedCollations(t *testing.T) {
	orders, _ := loadCatalog(t).GetTable("orders")
	table := orders.Clone()
	table.Columns = append(table.Columns, catalog.Column{Name: "code", Type: types.Text})
	table.BuildLayouts()
	for condition, expected := range map[string]string{
		`code COLLATE "C" ILIKE ANY (ARRAY['é%'])`:                `code ILIKE ANY(ARRAY['é%'])`,
		`code COLLATE "C" > 'a' COLLATE "POSIX"`:                  `code > 'a'`,
		`lower(code COLLATE "C") ~* 'é'`:                          `lower(code) ~* 'é'`,
		`code COLLATE "C" ~* 'e' OR code !~* 'é' COLLATE "C"`:     `((code COLLATE "C") ~* 'e') OR (code !~* 'é')`,
		`(lower(code COLLATE "C") COLLATE "default") ~* 'é'`:      "",
		`length(code COLLATE "C")::text ~* 'é'`:                   "",
		`lower(code COLLATE "C") = 'é' OR code COLLATE "C" ~ 'é'`: "",
	} {
		assert.Equal(t, cmp.Or(expected, condition), planner.UpdateCheck(table, condition))
		table.Checks = []catalog.Check{{Name: "is_valid", Expression: condition}}
		compiled, err := mutation.Compile(table)
		if assert.NoError(t, err, condition) && expected != "" && !strings.Contains(condition, "!~*") {
			row := make([]types.Datum, len(table.Columns))
			for position := range row {
				row[position] = types.NewText("É")
			}
			assert.NoError(t, compiled.CheckRow(&expr.Context{}, row), condition)
		}
	}
}
