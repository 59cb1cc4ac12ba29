package merger

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/store/mvcc"
)

const (
	// The store looks for work, and follows one plan, at an interval between these. A plan visits every
	// extent, so a large store plans less often, for 1/planTimeShare of the time.
	minPlanInterval, maxPlanInterval = 500 * time.Millisecond, 10 * time.Second
	planTimeShare                    = 200
	// failureDelay keeps a full disk from being written to in a loop.
	failureDelay = 5 * time.Second
)

var (
	mergeCount = promauto.NewCounter(prometheus.CounterOpts{Name: "ordex_store_merges_total", Help: "Merges of recent rows into segment files."})
	deltaBytes = promauto.NewGauge(prometheus.GaugeOpts{Name: "ordex_store_delta_bytes", Help: "Keys and values that have not settled into segment files."})
)

// Run surveys and merges the groups of engine until ctx ends. hasSpace reports whether a file of that size may be written.
func Run(ctx context.Context, engine *mvcc.Engine, settings Settings, hasSpace func(byteCount int64) bool) {
	for planner := newPlanner(engine, settings); ctx.Err() == nil; {
		start := time.Now()
		p := planner.buildPlan(start)
		planInterval := min(max(time.Since(start)*planTimeShare, minPlanInterval), maxPlanInterval)
		deltaBytes.Set(float64(p.deltaBytes))
		hasWorked, err := p.execute(ctx, time.Now().Add(planInterval), hasSpace)
		switch {
		case err != nil && ctx.Err() == nil && !errors.Is(err, mvcc.ErrMergeCancelled):
			slog.Warn("merging recent rows into a segment file failed", "error", err)
			_ = wait.Sleep(ctx, failureDelay)
		case !hasWorked:
			_ = wait.SleepAligned(ctx, planInterval)
		}
	}
}

// execute runs the surveys of the plan, since reads wait for their filters, and then its best merges until deadline.
func (p *plan) execute(ctx context.Context, deadline time.Time, hasSpace func(byteCount int64) bool) (hasWorked bool, err error) {
	var merges []*candidate
	for index := range p.candidates {
		if c := &p.candidates[index]; !c.extent.Delta.IsComplete() {
			if err := c.group.Survey(ctx, c.extent.Start); err != nil {
				return false, err
			}
			hasWorked = true
		} else if p.needsMerge(c) {
			merges = append(merges, c)
		}
	}
	slices.SortStableFunc(merges, func(a, b *candidate) int { return cmp.Compare(b.getGain(), a.getGain()) })
	for _, c := range merges {
		if !c.isCurrent() || !hasSpace(2*p.FileBytes) {
			continue
		}
		start := time.Now()
		if _, err := c.group.Merge(ctx, c.extent.Start, c.mergeEnd, p.FileBytes); err != nil {
			return hasWorked, err
		}
		mergeCount.Inc()
		hasWorked = true
		if wait.Sleep(ctx, p.getPause(c, time.Since(start))) != nil || time.Now().After(deadline) {
			break
		}
	}
	return hasWorked, nil
}

// isCurrent is false if the extent has been replaced since the plan.
func (c *candidate) isCurrent() bool {
	view := c.group.AcquireView()
	defer view.Release()
	return view.Find(c.extent.Start).Delta == c.extent.Delta
}
