package fleet

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"ordex.invalid/ordex.git/internal/tools/workload"
)

// ReportOptions configures WriteReport.
type ReportOptions struct {
	// JobPrefix selects jobs by the start of their names.
	JobPrefix string
	// ExternalFaults were injected by other means, such as a network partition.
	ExternalFaults []FaultEvent
	// Verbose adds a line for each driver, and the rate of every counter.
	Verbose bool
}

// WriteReport prints each job as Markdown. It returns an error if a job has failed on some host, as it does after a wrong answer.
func WriteReport(output io.Writer, records []*Record, options ReportOptions) (failures error) {
	var names []string
	recordsByJob := map[string][]*Record{}
	for _, record := range records {
		if recordsByJob[record.Job] == nil && strings.HasPrefix(record.Job, options.JobPrefix) {
			names = append(names, record.Job)
		}
		recordsByJob[record.Job] = append(recordsByJob[record.Job], record)
	}
	for _, name := range names {
		failures = errors.Join(failures, writeJobSummary(output, recordsByJob[name]), writeRun(output, recordsByJob[name], options))
		fmt.Fprintln(output)
	}
	writeOverview(output, names, recordsByJob)
	return failures
}

func formatTotals(totals map[string]int64) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		parts = append(parts, fmt.Sprintf("%d %s", totals[name], name))
	}
	return strings.Join(parts, ", ")
}

func writeJobSummary(output io.Writer, records []*Record) error {
	const maxListedErrorCount = 5
	var messages []string
	totals, failedCount := map[string]int64{}, 0
	for _, record := range records {
		for name, count := range record.Totals {
			totals[name] += count
		}
		if record.Error != "" {
			failedCount++
			messages = slices.Insert(messages, 0, fmt.Sprintf("FAILED on host %d: %s", record.HostIndex, record.Error))
		}
		for _, message := range record.EarlierErrors {
			messages = append(messages, fmt.Sprintf("An earlier attempt failed on host %d: %s", record.HostIndex, message))
		}
	}
	first, last := records[0], slices.MaxFunc(records, func(a, b *Record) int { return a.EndTime.Compare(b.EndTime) })
	fmt.Fprintf(output, "## %s\n\n%d hosts, %s. %s\n", first.Job, len(records), last.EndTime.Sub(first.StartTime).Round(time.Second), formatTotals(totals))
	for _, message := range messages[:min(len(messages), maxListedErrorCount)] {
		fmt.Fprintf(output, "\n%s\n", message)
	}
	if failedCount > 0 {
		return fmt.Errorf("%s failed on %d hosts", first.Job, failedCount)
	}
	return nil
}

func writeTableHeader(output io.Writer, columns ...string) {
	fmt.Fprintf(output, "\n| %s |\n|%s\n", strings.Join(columns, " | "), strings.Repeat(" --- |", len(columns)))
}

// summarize returns the median and the maximum of a value over items, without those for which it is NaN.
func summarize[Item any](items []Item, getValue func(Item) float64) (median, maximum float64) {
	var values []float64
	for _, item := range items {
		if value := getValue(item); !math.IsNaN(value) {
			values = append(values, value)
		}
	}
	if len(values) == 0 {
		return math.NaN(), math.NaN()
	}
	slices.Sort(values)
	return (values[(len(values)-1)/2] + values[len(values)/2]) / 2, values[len(values)-1]
}

func listDriverResults(records []*Record) (results []*workload.Result) {
	for _, record := range records {
		if record.Driver != nil {
			results = append(results, record.Driver)
		}
	}
	return results
}

// summarizeP99 returns the p99 of an operation on the median and on the worst driver.
func summarizeP99(results []*workload.Result, name string) (median, worst float64) {
	return summarize(results, func(result *workload.Result) float64 {
		if operation := result.Operations[name]; operation != nil {
			return operation.Latency.P99
		}
		return math.NaN()
	})
}

func writeRun(output io.Writer, records []*Record, options ReportOptions) error {
	writeReferenceTable(output, records)
	results, faults := listDriverResults(records), slices.Clone(options.ExternalFaults)
	for _, record := range records {
		faults = append(faults, record.Faults...)
	}
	if len(results) == 0 {
		return nil
	}
	merged, err := workload.MergeResults(results)
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "\nMix %s at %.0f reads/s for %.0f s from Unix time %d, by %d drivers: %.0f reads/s, %.0f writes/s, a goodput of %.0f/s.\n",
		merged.Mix, merged.Rate, merged.Seconds, merged.StartTime.Round(time.Second).Unix(), len(results), merged.ReadRate, merged.WriteRate, merged.Goodput)
	fmt.Fprintf(output, "%d wrong answers, %d writes reread through another gateway, %d degraded seconds.\n",
		merged.WrongAnswerCount, merged.FreshnessCheckCount, merged.DegradedSecondCount)
	for _, class := range slices.Sorted(maps.Keys(merged.Errors)) {
		fmt.Fprintf(output, "Error %s: %d times; the first: %s\n", class, merged.Errors[class].Count, merged.Errors[class].Example)
	}
	writeLatencyTable(output, merged, results)
	writeServerTables(output, records, merged, options.Verbose)
	writeFaultTable(output, merged, faults)
	if options.Verbose {
		writeDriverTable(output, records)
	}
	return nil
}

func writeLatencyTable(output io.Writer, merged *workload.Result, results []*workload.Result) {
	writeTableHeader(output, "Latency, ms", "p50", "p99", "p99.9", "p99, median driver", "p99, worst driver")
	for _, name := range slices.Sorted(maps.Keys(merged.Operations)) {
		median, worst := summarizeP99(results, name)
		latency := merged.Operations[name].Latency
		fmt.Fprintf(output, "| %s | %.1f | %.1f | %.1f | %.1f | %.1f |\n", name, latency.P50, latency.P99, latency.P999, median, worst)
	}
}

func writeDriverTable(output io.Writer, records []*Record) {
	writeTableHeader(output, "Driver's host", "newest p50, ms", "p99", "Degraded seconds", "Busy cores", "Stolen cores")
	for _, record := range slices.SortedFunc(slices.Values(records), func(a, b *Record) int { return a.HostIndex - b.HostIndex }) {
		if record.Driver != nil && record.Driver.Operations["newest"] != nil {
			latency := record.Driver.Operations["newest"].Latency
			fmt.Fprintf(output, "| %d | %.1f | %.1f | %d | %.2f | %.2f |\n",
				record.HostIndex, latency.P50, latency.P99, record.Driver.DegradedSecondCount, record.Machine.BusyCores, record.Machine.StolenCores)
		}
	}
}
