package fleet

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"ordex.invalid/ordex.git/internal/tools/workload"
)

// faultCost is what one FaultEvent has cost the clients.
type faultCost struct {
	// lateSeconds is the reads that missed their limit beyond the baseline's share, in seconds' worth of traffic.
	lateSeconds float64
	// lateWriteSeconds is the same for writes.
	lateWriteSeconds float64
	window, baseline windowTotals
}

type windowTotals struct {
	secondCount, degradedCount, degradedWithWritesCount int
	readCount, missCount, errorCount                    int64
	writeCount, writeMissCount                          int64
}

func (w *windowTotals) add(other windowTotals) {
	w.secondCount += other.secondCount
	w.degradedCount += other.degradedCount
	w.degradedWithWritesCount += other.degradedWithWritesCount
	w.writeCount += other.writeCount
	w.writeMissCount += other.writeMissCount
	w.readCount += other.readCount
	w.missCount += other.missCount
	w.errorCount += other.errorCount
}

func sumSeconds(timeline []workload.Second, first, limit int) (totals windowTotals) {
	for index := max(first, 0); index < min(limit, len(timeline)); index++ {
		reads, writes := timeline[index].Reads, timeline[index].Writes
		totals.add(windowTotals{
			secondCount: 1, readCount: reads.Count, missCount: reads.GetMissCount(), errorCount: reads.ErrorCount,
			writeCount: writes.Count, writeMissCount: writes.GetMissCount(),
		})
		if timeline[index].IsDegradedWithWrites() {
			totals.degradedWithWritesCount++
		}
		if timeline[index].IsDegraded {
			totals.degradedCount++
		}
	}
	return totals
}

// measureFault reports false if the event or its baseline lies outside the run.
func measureFault(result *workload.Result, event FaultEvent) (faultCost, bool) {
	// Reads count in the second for which they were scheduled, so those in flight at the start are in the second before.
	first := int(math.Ceil(event.Start.Sub(result.StartTime).Round(time.Millisecond).Seconds())) - 1
	limit := int(math.Ceil(event.End.Sub(result.StartTime).Round(time.Millisecond).Seconds()))
	cost := faultCost{
		window:   sumSeconds(result.Timeline, first, limit),
		baseline: sumSeconds(result.Timeline, first-max(int(event.Baseline/time.Second)-1, 1), first),
	}
	if cost.window.readCount == 0 || cost.baseline.readCount == 0 {
		return cost, false
	}
	getMissShare := func(totals windowTotals) float64 { return float64(totals.missCount) / float64(totals.readCount) }
	cost.lateSeconds = (getMissShare(cost.window) - getMissShare(cost.baseline)) * float64(cost.window.secondCount)
	getWriteMissShare := func(totals windowTotals) float64 {
		return float64(totals.writeMissCount) / float64(max(totals.writeCount, 1))
	}
	cost.lateWriteSeconds = (getWriteMissShare(cost.window) - getWriteMissShare(cost.baseline)) * float64(cost.window.secondCount)
	return cost, true
}

// estimateMean returns the mean of values and the half-width of its 95% confidence interval, which is NaN for one value.
func estimateMean(values []float64) (mean, margin float64) {
	// The 97.5th percentiles of Student's t distribution by degrees of freedom. The last is conservative for more.
	percentiles := []float64{math.NaN(), 12.706, 4.303, 3.182, 2.776, 2.571, 2.447, 2.365, 2.306, 2.262, 2.228}
	count := float64(len(values))
	var variance float64
	for _, value := range values {
		mean += value / count
	}
	for _, value := range values {
		variance += (value - mean) * (value - mean) / (count - 1)
	}
	return mean, percentiles[min(len(values), len(percentiles))-1] * math.Sqrt(variance/count)
}

func writeFaultTable(output io.Writer, result *workload.Result, events []FaultEvent) {
	costs, details := map[string][]faultCost{}, map[string][]string{}
	slices.SortFunc(events, func(a, b FaultEvent) int { return a.Start.Compare(b.Start) })
	for _, event := range events {
		if cost, isMeasured := measureFault(result, event); isMeasured {
			costs[event.Kind] = append(costs[event.Kind], cost)
			details[event.Kind] = append(details[event.Kind], strings.TrimSpace(fmt.Sprintf("%.3f %s %s", cost.lateSeconds, event.Detail, event.Error)))
		}
	}
	if len(costs) == 0 {
		return
	}
	writeTableHeader(output, "Fault", "Degraded seconds", "In the baseline", "Failed reads", "Extra late reads, in seconds of traffic", "95% interval", "Each occurrence",
		"Degraded seconds with writes", "In the baseline", "Extra late writes, in seconds of traffic")
	for _, kind := range slices.Sorted(maps.Keys(costs)) {
		var window, baseline windowTotals
		var lateSeconds, lateWriteSeconds []float64
		for _, cost := range costs[kind] {
			window.add(cost.window)
			baseline.add(cost.baseline)
			lateSeconds = append(lateSeconds, cost.lateSeconds)
			lateWriteSeconds = append(lateWriteSeconds, cost.lateWriteSeconds)
		}
		writeMean, _ := estimateMean(lateWriteSeconds)
		mean, margin := estimateMean(lateSeconds)
		interval := "needs 2 occurrences"
		if len(lateSeconds) > 1 {
			interval = fmt.Sprintf("%.3f to %.3f", mean-margin, mean+margin)
		}
		fmt.Fprintf(output, "| %s | %d of %d | %d of %d | %d | %.3f | %s | %s | %d | %d | %.3f |\n", kind, window.degradedCount, window.secondCount,
			baseline.degradedCount, baseline.secondCount, window.errorCount, mean, interval, strings.Join(details[kind], "; "),
			window.degradedWithWritesCount, baseline.degradedWithWritesCount, writeMean)
	}
}
