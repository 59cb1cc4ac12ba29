package ranges

import (
	"bytes"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/data/encoding"
)

// balanceLoad takes one step for each hot group: it moves the group's busiest range to the least busy
// group, or splits that range if moving it whole would only move the problem. hotSince has the
// last time at which each group was not hot.
func (p *plan) balanceLoad(indexes []*indexStatistics, hotSince map[uint32]time.Time) {
	threshold := max(hotGroupFactor*p.totalLoad/float64(len(p.groupIDs)), p.config.HotLoad)
	isHot := make([]bool, len(p.groupLoads))
	for _, groupID := range p.groupIDs {
		if _, found := hotSince[groupID]; !found || p.groupLoads[groupID] <= threshold {
			hotSince[groupID] = p.now
		}
		isHot[groupID] = p.now.Sub(hotSince[groupID]) >= minHotDuration
	}
	type candidate struct {
		index  *indexStatistics
		target *rangeStatistics
	}
	busiest := make([]candidate, len(p.groupLoads))
	for _, x := range indexes {
		for i := range x.ranges {
			r := &x.ranges[i]
			if !isHot[r.GroupID] || x.isLoading {
				r.hotKeys = nil
			} else if best := busiest[r.GroupID].target; best == nil || r.load > best.load {
				busiest[r.GroupID] = candidate{x, r}
			}
		}
	}
	for _, source := range p.groupIDs {
		x, r := busiest[source].index, busiest[source].target
		if r == nil || p.now.Before(r.movableAt) {
			continue
		}
		destination, found := p.chooseDestination(p.groupIDs, p.groupLoads)
		if !found {
			return
		}
		switch gap := p.groupLoads[source] - p.groupLoads[destination]; {
		case canNarrowGap(r.load, gap):
			p.move(x, r, destination)
		case r.hotKeys == nil:
			r.hotKeys = make([][]byte, 0, hotKeyCount)
		case len(r.hotKeys) == hotKeyCount:
			if key := chooseHotSplitKey(r.hotKeys); bytes.Compare(key, r.Start) > 0 {
				p.splitKeys = append(p.splitKeys, key)
			}
		}
	}
}

// chooseHotSplitKey returns the median of the older samples if it also divides the newer ones, or nil.
// No key divides the load of one hot key, or of ascending keys.
func chooseHotSplitKey(samples [][]byte) []byte {
	older, newer := slices.Clone(samples[:len(samples)/2]), samples[len(samples)/2:]
	slices.SortFunc(older, bytes.Compare)
	median := older[len(older)/2]
	key := median[:encoding.GetPrefixLength(median)]
	belowCount := 0
	for _, sample := range newer {
		if bytes.Compare(sample, key) < 0 {
			belowCount++
		}
	}
	if min(belowCount, len(newer)-belowCount) < len(newer)/4 {
		return nil
	}
	return key
}
