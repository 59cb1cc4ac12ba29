package fleet

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"ordex.invalid/ordex.git/internal/tools/cluster"
	"ordex.invalid/ordex.git/internal/tools/workload"
)

// writeOverview prints one row for each run, for comparisons between them.
func writeOverview(output io.Writer, names []string, recordsByJob map[string][]*Record) {
	var rows []string
	for _, name := range names {
		records := recordsByJob[name]
		figures := formatDriverFigures(records)
		if slices.ContainsFunc(records, func(record *Record) bool { return record.Reference != nil }) {
			figures = formatReferenceFigures(records)
		}
		if figures != "" {
			rows = append(rows, fmt.Sprintf("| %s | %s | %.1f | %.1f |\n", name, strings.ReplaceAll(figures, "NaN", ""),
				collectRole(records, cluster.RoleGateway).machines.StolenCores, collectRole(records, cluster.RoleStore).machines.StolenCores))
		}
	}
	if len(rows) > 0 {
		fmt.Fprintln(output, "## Overview\n\nLatencies are in ms, and each p99 is that of the median driver.")
		writeTableHeader(output, "Run", "Reads/s", "Writes/s", "Errors", "newest p50", "p99", "Checkout p50", "p99", "Server CPU per read, ms", "Stolen cores: gateways", "stores")
		fmt.Fprint(output, strings.Join(rows, ""))
	}
}

func formatReferenceFigures(records []*Record) string {
	rate, _ := summarizeReference(records, "rate")
	p50, _ := summarizeReference(records, "page_p50")
	p99, _ := summarizeReference(records, "page_p99")
	return fmt.Sprintf("%.0f per driver | | | %.1f | %.1f | | |", rate, p50, p99)
}

// formatDriverFigures returns "" for a job without results of drivers.
func formatDriverFigures(records []*Record) string {
	results := listDriverResults(records)
	if len(results) == 0 {
		return ""
	}
	merged, err := workload.MergeResults(results)
	if err != nil {
		return ""
	}
	figures := fmt.Sprintf("%.0f | %.0f | %d", merged.ReadRate, merged.WriteRate, merged.Reads.ErrorCount+merged.Writes.ErrorCount)
	for _, name := range []string{"newest", "checkout"} {
		p50 := math.NaN()
		if operation := merged.Operations[name]; operation != nil {
			p50 = operation.Latency.P50
		}
		p99, _ := summarizeP99(results, name)
		figures += fmt.Sprintf(" | %.1f | %.1f", p50, p99)
	}
	var coreCount float64
	for _, role := range serverRoles {
		coreCount += collectRole(records, role).rates[cpuSample]
	}
	return figures + fmt.Sprintf(" | %.2f", 1000*coreCount/merged.ReadRate)
}
