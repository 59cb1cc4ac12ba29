package merger

import (
	"cmp"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/store/files"
	"ordex.invalid/ordex.git/internal/store/mvcc"
)

// planner builds plans, and remembers from earlier ones what has been idle.
type planner struct {
	engine   *mvcc.Engine
	settings Settings
	// histories has the samples of each group that are younger than IdleDelay, after the last older one.
	histories         map[*mvcc.Group][]sample
	mostlyUnusedSince map[*files.File]time.Time
	// candidateCount and fileCount are those of the last plan, and size the next.
	candidateCount, fileCount int
}

// sample is the newest timestamp of a group, and when a plan first found it.
type sample struct {
	timestamp uint64
	takenAt   time.Time
}

func newPlanner(engine *mvcc.Engine, settings Settings) *planner {
	return &planner{engine: engine, settings: settings.withDefaults(), histories: map[*mvcc.Group][]sample{}}
}

func (n *planner) buildPlan(now time.Time) *plan {
	p := &plan{
		Settings: n.settings, candidates: make([]candidate, 0, n.candidateCount+n.candidateCount/8),
		usedBytes: make(map[*files.File]int64, n.fileCount), isMostlyUnused: map[*files.File]bool{}, isServing: n.engine.IsServing(),
	}
	pacer := n.engine.NewTaskPacer()
	deltaDamage := n.engine.ListDeltaDamage()
	for _, group := range n.engine.ListGroups() {
		if !group.IsHalted() && deltaDamage[group.ID()] == nil {
			p.addGroup(group, n.advanceHistory(group, now), &pacer)
		}
	}
	// Of equal candidates the first in key order comes first, since it absorbs the small ones after it.
	slices.Reverse(p.candidates)
	n.candidateCount, n.fileCount = len(p.candidates), len(p.usedBytes)
	delete(p.usedBytes, nil)
	var settledBytes int64
	mostlyUnusedSince := map[*files.File]time.Time{}
	for file, usedBytes := range p.usedBytes {
		pacer.PauseIfDue()
		settledBytes += usedBytes
		if file.Err() == nil && usedBytes < file.Index.PageOffset(file.Index.PageCount())/2 {
			mostlyUnusedSince[file] = cmp.Or(n.mostlyUnusedSince[file], now)
			p.isMostlyUnused[file] = now.Sub(mostlyUnusedSince[file]) >= p.IdleDelay
		}
	}
	n.mostlyUnusedSince = mostlyUnusedSince
	p.FileBytes = max(p.FileBytes, settledBytes/maxFileCount)
	return p
}

// advanceHistory returns the newest timestamp that group had IdleDelay before now.
func (n *planner) advanceHistory(group *mvcc.Group, now time.Time) uint64 {
	history := n.histories[group]
	if history == nil {
		history = []sample{{}}
	}
	if timestamp := group.GetNewestTimestamp(); timestamp != history[len(history)-1].timestamp {
		history = append(history, sample{timestamp, now})
	}
	for len(history) > 1 && now.Sub(history[1].takenAt) >= n.settings.IdleDelay {
		history = history[1:]
	}
	n.histories[group] = history
	return history[0].timestamp
}
