package workload

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
)

// WriteReport prints the result as text.
func (r *Result) WriteReport(output io.Writer) {
	loop := "closed loop"
	if r.Rate > 0 {
		loop = fmt.Sprintf("open loop at %.0f reads/s", r.Rate)
	}
	fmt.Fprintf(output, "Mix %s, %s, %d connections, %.1f s\n\n", r.Mix, loop, r.ConnectionCount, r.Seconds)

	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "operation\tcount\terrors\tslow\tp50 ms\tp90 ms\tp99 ms\tp99.9 ms\tmax ms\t")
	for _, name := range operationNames {
		if result := r.Operations[name]; result != nil {
			latency := result.Latency
			fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f\t\n",
				name, result.Count, result.ErrorCount, result.SlowCount, latency.P50, latency.P90, latency.P99, latency.P999, latency.Max)
		}
	}
	_ = table.Flush()

	fmt.Fprintf(output, "\nGoodput %.0f/s of %.0f reads/s, %.0f writes/s; p99 within limits: %t; degraded seconds: %d, with writes %d; wrong answers: %d\n",
		r.Goodput, r.ReadRate, r.WriteRate, r.IsWithinLimits, r.DegradedSecondCount, r.DegradedWithWritesCount, r.WrongAnswerCount)
	for _, client := range slices.Sorted(maps.Keys(r.Exports)) {
		fmt.Fprintf(output, "Export, %s client: %s\n", client, r.Exports[client])
	}
	if r.AuditedOrderCount > 0 {
		fmt.Fprintf(output, "Audit: stock and balances agree with %d orders\n", r.AuditedOrderCount)
	}
	if r.FreshnessCheckCount > 0 {
		fmt.Fprintf(output, "Writes reread through another gateway: %d\n", r.FreshnessCheckCount)
	}
	if r.ReconnectCount+r.FailedReconnectCount > 0 {
		fmt.Fprintf(output, "Reconnects: %d, failed attempts: %d\n", r.ReconnectCount, r.FailedReconnectCount)
	}
	for _, class := range slices.Sorted(maps.Keys(r.Errors)) {
		result := r.Errors[class]
		fmt.Fprintf(output, "Error %s: %d times, p99 %.1f ms; the first: %s\n", class, result.Count, result.Latency.P99, result.Example)
	}
	for _, description := range r.WrongAnswers {
		fmt.Fprintln(output, description)
	}
}

// String formats the second as one line of a timeline.
func (s Second) String() string {
	line := fmt.Sprintf("%4d s  reads %7d  slow %6d  errors %6d  p50 %8.2f ms  p99 %8.2f ms  writes %6d  slow %5d  errors %5d",
		s.Index, s.Reads.Count, s.Reads.SlowCount, s.Reads.ErrorCount, s.ReadLatency.P50, s.ReadLatency.P99, s.Writes.Count, s.Writes.SlowCount, s.Writes.ErrorCount)
	if s.IsDegraded {
		line += "  DEGRADED"
	} else if s.IsDegradedWithWrites() {
		line += "  WRITES MISSED"
	}
	return line
}
