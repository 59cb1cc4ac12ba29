package fleet

import (
	"context"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

const scrapeTimeout = 5 * time.Second

// ProcessMetrics describes one server during a measurement.
type ProcessMetrics struct {
	Role cluster.Role `json:"role"`
	// Rates holds the increase per second of the samples of counters and histograms that have increased.
	Rates         cluster.Samples `json:"rates"`
	ResidentBytes float64         `json:"resident_bytes"`
}

// MachineUsage is the mean use of a whole machine, in cores. Stolen cores went to other tenants of its host.
type MachineUsage struct {
	BusyCores   float64 `json:"busy_cores"`
	StolenCores float64 `json:"stolen_cores"`
}

// scrapeServers returns nil for a server that does not answer.
func (h *Host) scrapeServers(ctx context.Context) (scrapes []cluster.Samples) {
	for _, p := range h.listProcesses(serverRoles...) {
		scrapeContext, cancel := context.WithTimeout(ctx, scrapeTimeout)
		var samples cluster.Samples
		if body, err := h.fetch(scrapeContext, p, "/metrics"); err == nil {
			samples, _ = cluster.ParseSamples(body)
		}
		cancel()
		scrapes = append(scrapes, samples)
	}
	return scrapes
}

func readMachineSeconds() (busy, stolen float64) {
	var stat procfs.Stat
	if fileSystem, err := procfs.NewDefaultFS(); err == nil {
		stat, _ = fileSystem.Stat()
	}
	total := stat.CPUTotal
	return total.User + total.Nice + total.System + total.IRQ + total.SoftIRQ, total.Steal
}

// observeServers records what the host's servers do in an interval. It costs them one scrape at each end.
func (h *Host) observeServers(ctx context.Context, start time.Time, duration time.Duration, record *Record) {
	_ = wait.Sleep(ctx, time.Until(start))
	before := h.scrapeServers(ctx)
	busyBefore, stolenBefore := readMachineSeconds()
	_ = wait.Sleep(ctx, time.Until(start.Add(duration)))
	seconds := min(max(time.Since(start), time.Second), duration).Seconds()
	after := h.scrapeServers(context.WithoutCancel(ctx))
	busy, stolen := readMachineSeconds()

	record.Machine = MachineUsage{BusyCores: (busy - busyBefore) / seconds, StolenCores: (stolen - stolenBefore) / seconds}
	for index, p := range h.listProcesses(serverRoles...) {
		if after[index]["process_start_time_seconds"] != before[index]["process_start_time_seconds"] {
			before[index] = nil
		}
		rates := cluster.Samples{}
		for sample, value := range after[index] {
			if increase := value - before[index][sample]; increase > 0 && cumulativeSamplePattern.MatchString(sample) {
				rates[sample] = math.Round(increase/seconds*1e4) / 1e4
			}
		}
		record.Processes = append(record.Processes, ProcessMetrics{p.role, rates, after[index]["process_resident_memory_bytes"]})
	}
}

var (
	cumulativeSamplePattern = regexp.MustCompile(`^(ordex|process)_\w+_(total|bucket|sum|count)\b`)
	bucketBoundPattern      = regexp.MustCompile(`\ble="([^"]+)"`)
)

// getQuantile interpolates a quantile of a histogram, without its samples of bulk traffic. It is NaN for an empty one.
func getQuantile(samples cluster.Samples, name string, quantile float64) float64 {
	counts := map[float64]float64{}
	for sample, count := range samples {
		if strings.HasPrefix(sample, name+"_bucket{") && !strings.Contains(sample, `"bulk"`) {
			bound, _ := strconv.ParseFloat(bucketBoundPattern.FindStringSubmatch(sample)[1], 64)
			counts[bound] += count
		}
	}
	var lowerBound, lowerCount float64
	rank := quantile * counts[math.Inf(1)]
	for _, bound := range slices.Sorted(maps.Keys(counts)) {
		if counts[bound] >= rank {
			return lowerBound + (bound-lowerBound)*(rank-lowerCount)/(counts[bound]-lowerCount)
		}
		lowerBound, lowerCount = bound, counts[bound]
	}
	return math.NaN()
}
