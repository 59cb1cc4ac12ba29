package fleet

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"ordex.invalid/ordex.git/internal/tools/cluster"
	"ordex.invalid/ordex.git/internal/tools/workload"
)

const cpuSample = "process_cpu_seconds_total"

// roleMetrics describes the processes of one role during a run.
type roleMetrics struct {
	processes []ProcessMetrics
	// rates and machines are sums. A machine with several roles counts for each.
	rates    cluster.Samples
	machines MachineUsage
}

func collectRole(records []*Record, role cluster.Role) roleMetrics {
	metrics := roleMetrics{rates: cluster.Samples{}}
	for _, record := range records {
		previousCount := len(metrics.processes)
		for _, process := range record.Processes {
			if process.Role != role || process.ResidentBytes == 0 {
				continue
			}
			metrics.processes = append(metrics.processes, process)
			for sample, rate := range process.Rates {
				metrics.rates[sample] += rate
			}
		}
		if len(metrics.processes) > previousCount {
			metrics.machines.BusyCores += record.Machine.BusyCores
			metrics.machines.StolenCores += record.Machine.StolenCores
		}
	}
	return metrics
}

func writeServerTables(output io.Writer, records []*Record, merged *workload.Result, isVerbose bool) {
	writeTableHeader(output, "Role", "Processes", "Cores", "Busiest process", "Largest RSS, MiB", "Cores of the machines", "Stolen cores")
	roles := map[cluster.Role]roleMetrics{}
	var coreCount float64
	for _, role := range serverRoles {
		metrics := collectRole(records, role)
		roles[role] = metrics
		coreCount += metrics.rates[cpuSample]
		_, maxCores := summarize(metrics.processes, func(p ProcessMetrics) float64 { return p.Rates[cpuSample] })
		_, maxBytes := summarize(metrics.processes, func(p ProcessMetrics) float64 { return p.ResidentBytes })
		fmt.Fprintf(output, "| %s | %d | %.2f | %.2f | %.0f | %.2f | %.2f |\n",
			role, len(metrics.processes), metrics.rates[cpuSample], maxCores, maxBytes/(1<<20), metrics.machines.BusyCores, metrics.machines.StolenCores)
	}

	stores, gateways := roles[cluster.RoleStore].rates.SumLabels(), roles[cluster.RoleGateway].rates.SumLabels()
	fmt.Fprintf(output, "\nGoodput per server core: %.0f.\nPer read: %.1f keys and spans at stores, %.1f from the gateway cache, %.1f device reads, "+
		"%.1f store requests in %.2f socket writes, %.3f hedges, %.3f retries.\n", merged.Goodput/coreCount,
		stores["ordex_store_read_items_total"]/merged.ReadRate, gateways["ordex_kv_cache_hits_total"]/merged.ReadRate,
		stores["ordex_store_device_reads_total"]/merged.ReadRate,
		gateways["ordex_kv_read_requests_total"]/merged.ReadRate, gateways["ordex_kv_read_writes_total"]/merged.ReadRate,
		gateways["ordex_kv_read_hedges_total"]/merged.ReadRate, gateways["ordex_kv_read_retries_total"]/merged.ReadRate)
	medianRate, maxRate := summarize(roles[cluster.RoleStore].processes, func(p ProcessMetrics) float64 {
		return p.Rates.SumLabels()["ordex_store_read_items_total"]
	})
	fmt.Fprintf(output, "Keys and spans a second: %.0f on the median store, %.0f on the busiest.\n", medianRate, maxRate)

	writeTableHeader(output, "Histogram, ms", "p50", "p99", "p99.9, median process", "p99.9, worst process")
	for _, role := range serverRoles {
		writeHistogramRows(output, role, roles[role])
	}
	if isVerbose {
		writeTableHeader(output, "Role", "Counter", "Per second", "Busiest process")
		for _, role := range serverRoles {
			writeCounterRows(output, role, roles[role])
		}
	}
}

func writeHistogramRows(output io.Writer, role cluster.Role, metrics roleMetrics) {
	for _, sample := range slices.Sorted(maps.Keys(metrics.rates.SumLabels())) {
		if name := strings.TrimSuffix(sample, "_bucket"); strings.HasSuffix(sample, "_seconds_bucket") {
			median, worst := summarize(metrics.processes, func(p ProcessMetrics) float64 { return getQuantile(p.Rates, name, 0.999) })
			fmt.Fprintf(output, "| %s: %s | %.1f | %.1f | %.1f | %.1f |\n",
				role, name, 1000*getQuantile(metrics.rates, name, 0.5), 1000*getQuantile(metrics.rates, name, 0.99), 1000*median, 1000*worst)
		}
	}
}

func writeCounterRows(output io.Writer, role cluster.Role, metrics roleMetrics) {
	for _, sample := range slices.Sorted(maps.Keys(metrics.rates)) {
		if !strings.Contains(sample, "_bucket{") {
			_, maxRate := summarize(metrics.processes, func(p ProcessMetrics) float64 { return p.Rates[sample] })
			fmt.Fprintf(output, "| %s | %s | %.6g | %.6g |\n", role, sample, metrics.rates[sample], maxRate)
		}
	}
}
