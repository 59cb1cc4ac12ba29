package benchmark

import (
	"context"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCompareAlternatesTrialsAndReportsMedianAndRange(t *testing.T) {
	var order []string
	newTrial := func(name string, rates ...float64) Trial {
		return Trial{Name: name, Run: func(context.Context) (Sample, error) {
			order = append(order, name)
			rate := rates[0]
			rates = rates[1:]
			return Sample{Rate: rate}, nil
		}}
	}
	suite := Suite{Options: Options{RepeatCount: 3, Progress: io.Discard}}
	require.NoError(t, suite.Compare(t.Context(), "scan", []Metric{RowRate}, newTrial("a", 30049, 10, 2000), newTrial("b", 999, 1000, 1234)))
	require.Equal(t, []string{"a", "b", "a", "b", "a", "b"}, order)

	var table strings.Builder
	suite.Report.WriteTable(&table)
	require.Contains(t, table.String(), "| scan, rows/s | a 2,000 (10–30,000) | b 1,000 (999–1,230) | 2.00 |\n")
}
