package benchmark

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"github.com/prometheus/procfs"

	"ordex.invalid/ordex.git/internal/tools/workload"
)

const mebibyte = 1 << 20

// soakSummary lists the figures of the progress lines and the report's table. That of a role is the sum over its processes.
var soakSummary = []string{
	"newest p50 ms", "newest p99 ms", "history p99 ms", "checkout p50 ms", "checkout p99 ms", "failed requests",
	"gateway CPU µs per request", "store CPU µs per request", "meta CPU µs per request",
	"gateway resident MiB", "store resident MiB", "meta resident MiB", "goroutines", "descriptors",
	"disk bytes per row", "meta disk MiB", "archive MiB", "load average",
}

// recordInterval measures the cluster at the end of the interval whose requests are in result.
func (r *soakRun) recordInterval(ctx context.Context, result *workload.Result) error {
	// The subscriber's counters give the row count without a scan.
	rowCount, countError := queryValue[float64](ctx, r.subscriber, "SELECT sum(n_tup_ins - n_tup_del)::float8 FROM pg_stat_user_tables")
	load, loadError := readLoadAverage()
	if err := errors.Join(countError, loadError); err != nil {
		return err
	}
	figures := map[string]float64{
		"reads/s": result.ReadRate, "writes/s": result.WriteRate, "failed requests": float64(result.Reads.ErrorCount + result.Writes.ErrorCount),
		"rows": rowCount, "archive MiB": getDiskBytes(r.archiveDirectory) / mebibyte, "load average": load,
	}
	for name, operation := range result.Operations {
		figures[name+" p50 ms"], figures[name+" p99 ms"] = operation.Latency.P50, operation.Latency.P99
	}
	r.measureProcesses(ctx, figures, float64(result.Reads.Count+result.Writes.Count))
	figures["disk bytes per row"] = figures["store disk MiB"] * mebibyte / rowCount

	r.intervals = append(r.intervals, Sample{Figures: figures})
	steps := r.steps.takeNames()
	r.Report.addInterval(len(r.intervals), steps, figures)
	var parts []string
	for _, name := range soakSummary {
		parts = append(parts, name+" "+formatFigure(figures[name]))
	}
	fmt.Fprintf(r.Progress, "interval %d [%s]: %s\n", len(r.intervals), steps, strings.Join(parts, "; "))
	return r.shop.cluster.GetCrashError()
}

// measureProcesses adds the figures of each process that answers, and their sums by role and overall, to figures.
func (r *soakRun) measureProcesses(ctx context.Context, figures map[string]float64, requestCount float64) {
	for _, process := range r.shop.cluster.GetProcesses() {
		if !process.IsRunning() {
			continue
		}
		metrics, err := r.shop.cluster.FetchMetrics(ctx, process)
		if err != nil {
			// A store may be starting or leaving.
			fmt.Fprintf(r.Progress, "no metrics from %s: %v\n", process.Name, err)
			continue
		}
		cpuSeconds := metrics["process_cpu_seconds_total"]
		for name, value := range map[string]float64{
			"CPU µs per request": 1e6 * (cpuSeconds - r.cpuSeconds[process.Name]) / requestCount,
			"resident MiB":       metrics["process_resident_memory_bytes"] / mebibyte,
			"goroutines":         metrics["go_goroutines"],
			"descriptors":        metrics["process_open_fds"],
			"disk MiB":           getDiskBytes(process.DataDirectory) / mebibyte,
		} {
			for _, prefix := range []string{process.Name + " ", string(process.Role) + " ", ""} {
				figures[prefix+name] += value
			}
		}
		r.cpuSeconds[process.Name] = cpuSeconds
	}
}

// reportDrift compares the quiet intervals at the end of the run with those at the end of its first half.
func (r *soakRun) reportDrift(title string) {
	getSeries := func(name string, endIndex int) Series {
		return Series{name, r.intervals[endIndex-quietIntervalCount : endIndex]}
	}
	for _, name := range soakSummary {
		metric := Metric{name, func(s Sample) float64 { return s.Figures[name] }}
		r.Report.Add(title, metric, getSeries("end", soakIntervalCount), getSeries("middle", soakIntervalCount/2))
	}
}

// getDiskBytes returns the space allocated to the files under directory. It skips those that are deleted meanwhile.
func getDiskBytes(directory string) (byteCount float64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			byteCount += 512 * float64(info.Sys().(*syscall.Stat_t).Blocks)
		}
		return nil
	})
	return byteCount
}

func readLoadAverage() (float64, error) {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	load, err := system.LoadAvg()
	if err != nil {
		return 0, err
	}
	return load.Load1, nil
}

// stepLog has the names of the steps that ran in the current interval. It is safe for concurrent use.
type stepLog struct {
	mutex sync.Mutex
	names []string
	// finishedCount is how many of names have ended. Steps run one at a time.
	finishedCount int
}

func (l *stepLog) runStep(name string, run func() error) error {
	l.mutex.Lock()
	l.names = append(l.names, name)
	l.mutex.Unlock()
	err := run()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.finishedCount++
	return err
}

// takeNames returns the names, and starts the next interval.
func (l *stepLog) takeNames() string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	names := strings.Join(l.names, " ")
	l.names, l.finishedCount = l.names[l.finishedCount:], 0
	return names
}
