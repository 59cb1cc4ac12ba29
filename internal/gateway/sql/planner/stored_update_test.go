package planner_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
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
