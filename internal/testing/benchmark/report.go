package benchmark

import (
	"encoding/csv"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"

	"github.com/dustin/go-humanize"
)

// Report collects the results of a suite.
type Report struct {
	rows             []reportRow
	curve, intervals [][]string
}

type reportRow struct {
	title  string
	metric Metric
	series []Series
}

// Add adds a row that compares the first series with the second, if there is one.
func (r *Report) Add(title string, metric Metric, series ...Series) {
	r.rows = append(r.rows, reportRow{title, metric, series})
}

func (r *Report) addCurvePoint(title, server string, offeredRate float64, sample Sample) {
	point := []string{title, server}
	for _, value := range []float64{offeredRate, sample.Goodput, sample.BusyCores, sample.P50, sample.P99} {
		point = append(point, strconv.FormatFloat(value, 'f', 2, 64))
	}
	r.curve = append(r.curve, point)
}

func (r *Report) addInterval(number int, steps string, figures map[string]float64) {
	for _, name := range slices.Sorted(maps.Keys(figures)) {
		r.intervals = append(r.intervals, []string{strconv.Itoa(number), steps, name, strconv.FormatFloat(figures[name], 'f', 2, 64)})
	}
}

// WriteTable prints the rows as Markdown, each figure as the median and the range of its samples.
func (r *Report) WriteTable(output io.Writer) {
	fmt.Fprintln(output, "| Measure | Subject | Reference | Ratio |\n| --- | --- | --- | --: |")
	for _, row := range r.rows {
		subjectMedian, subject := summarize(row.series[0], row.metric)
		var reference, ratio string
		if len(row.series) > 1 {
			var referenceMedian float64
			referenceMedian, reference = summarize(row.series[1], row.metric)
			ratio = fmt.Sprintf("%.2f", subjectMedian/referenceMedian)
		}
		fmt.Fprintf(output, "| %s, %s | %s | %s | %s |\n", row.title, row.metric.Name, subject, reference, ratio)
	}
}

// WriteCurve prints the open-loop runs as CSV, for a plot of latency against load.
func (r *Report) WriteCurve(output io.Writer) error {
	header := []string{"scenario", "server", "offered_per_second", "goodput_per_second", "busy_cores", "p50_ms", "p99_ms"}
	return csv.NewWriter(output).WriteAll(append([][]string{header}, r.curve...))
}

// WriteIntervals prints the figures of each interval of the soak scenario as CSV.
func (r *Report) WriteIntervals(output io.Writer) error {
	return csv.NewWriter(output).WriteAll(append([][]string{{"interval", "steps", "figure", "value"}}, r.intervals...))
}

func summarize(series Series, metric Metric) (median float64, text string) {
	var values []float64
	for _, sample := range series.Samples {
		values = append(values, metric.Get(sample))
	}
	slices.Sort(values)
	median = (values[(len(values)-1)/2] + values[len(values)/2]) / 2
	return median, fmt.Sprintf("%s %s (%s–%s)", series.Name, formatFigure(median), formatFigure(values[0]), formatFigure(values[len(values)-1]))
}

// formatFigure rounds to three significant digits, which is more than a shared machine repeats.
func formatFigure(value float64) string {
	if math.IsNaN(value) || math.IsInf(value, 0) {
		return "none"
	}
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(value, 'e', 2, 64), 64)
	return humanize.Commaf(rounded)
}
