package merger

import (
	"bytes"
	"math"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/pacing"
	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/store/files"
	"ordex.invalid/ordex.git/internal/store/layout"
	"ordex.invalid/ordex.git/internal/store/mvcc"
)

const (
	// The least gains of the package comment.
	busyGain       = 0.5
	tombstoneGain  = 0.05
	idleGain       = 0.05
	overBudgetGain = 0.01
	// An extent that is being written is merged only for this fraction of the file size, or for minTombstoneCount deletions.
	busyFileShare     = 4
	minTombstoneCount = 1000
	// While the store serves, a merge that only the budget demands is followed by a pause of up to maxPauseFactor
	// times its duration. The pause shrinks as the delta grows, and ends at maxDeltaExcess above the budget.
	maxPauseFactor = 10
	maxDeltaExcess = 0.5
	maxPause       = 10 * time.Second
	// Files grow beyond Settings.FileBytes so that a store needs about maxFileCount descriptors at most.
	maxFileCount = 4096
)

// candidate is an extent of a group, as a plan found it.
type candidate struct {
	group  *mvcc.Group
	extent layout.Extent
	// mergeEnd extends the extent over the small ones that follow it.
	mergeEnd []byte
	delta    layout.Statistics
	settled  segment.Estimate
	// mergeableShare is the fraction of the delta that a merge would take now.
	mergeableShare float64
	isIdle         bool
}

// plan describes all extents of a store at one moment.
type plan struct {
	Settings
	candidates []candidate
	deltaBytes int64
	isServing  bool
	// usedBytes has, for each file, the size of its parts in all lists.
	usedBytes map[*files.File]int64
	// isMostlyUnused has the files of which under half has been listed for IdleDelay.
	isMostlyUnused map[*files.File]bool
}

func (p *plan) addGroup(group *mvcc.Group, idleTimestamp uint64, pacer *pacing.Task) {
	view := group.AcquireView()
	defer view.Release()
	horizons := group.GetMergeHorizons()
	var mergeEnd []byte
	for _, extent := range slices.Backward(view.Extents()) {
		pacer.PauseIfDue()
		c := candidate{group: group, extent: extent, mergeEnd: mergeEnd, settled: extent.EstimateSettled()}
		c.delta = extent.Delta.GetStatistics()
		p.deltaBytes += c.delta.Bytes
		p.usedBytes[extent.File] += c.settled.Size
		isDamaged := extent.File != nil && extent.File.GetDamage() != nil
		if isDamaged || c.settled.Size >= p.FileBytes/layout.SmallFileShare || horizons.AwaitsResolution(extent.Start, extent.End) {
			mergeEnd = extent.Start
		}
		if !isDamaged && !isInside(extent, view.FindUnmergeable(extent.Start, extent.End)) {
			c.mergeableShare = c.delta.EstimateShareThrough(horizons.GetHorizon(extent.Start, c.mergeEnd))
			c.isIdle = c.delta.NewestTimestamp <= idleTimestamp
		}
		if !extent.Delta.IsEmpty() || extent.File != nil && c.settled.Size < extent.File.Size()/2 {
			p.candidates = append(p.candidates, c)
		}
	}
}

func isInside(extent layout.Extent, span *storepb.Span) bool {
	return span != nil && bytes.Compare(span.Start, extent.Start) <= 0 && !layout.IsBelow(span.End, extent.End)
}

// getGain returns the bytes that a merge would remove from the delta and the file, per byte that it rewrites.
func (c *candidate) getGain() float64 {
	deletedBytes := c.delta.TombstoneCount * (c.settled.LogicalBytes / max(c.settled.EntryCount, 1))
	return c.mergeableShare * float64(c.delta.Bytes+deletedBytes) / float64(max(c.settled.LogicalBytes, 1))
}

func (p *plan) needsMerge(c *candidate) bool {
	return c.getGain() >= p.getMinGain(c) || c.isIdle && p.isMostlyUnused[c.extent.File]
}

// getPause returns the pause after a merge of c that took duration.
func (p *plan) getPause(c *candidate, duration time.Duration) time.Duration {
	if !p.isServing || p.getMinGain(c) != overBudgetGain || c.getGain() >= busyGain {
		return 0
	}
	excess := float64(p.deltaBytes)/float64(p.DeltaBytes) - 1
	return min(time.Duration(float64(duration)*maxPauseFactor*max(1-excess/maxDeltaExcess, 0)), maxPause)
}

func (p *plan) getMinGain(c *candidate) float64 {
	switch {
	case p.deltaBytes > p.DeltaBytes && c.mergeableShare >= 0.5:
		// Versions above the watermark can fill the budget too, and no merge removes those.
		return overBudgetGain
	case c.isIdle:
		return idleGain
	case c.mergeableShare*float64(c.delta.TombstoneCount) >= minTombstoneCount:
		return tombstoneGain
	case c.mergeableShare*float64(c.delta.Bytes) >= float64(p.FileBytes/busyFileShare):
		return busyGain
	}
	return math.Inf(1)
}
