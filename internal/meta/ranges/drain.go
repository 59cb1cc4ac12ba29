package ranges

import (
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/feed"
)

// drainStallTimeout is how long a draining group may keep all its ranges before placement stops waiting for it.
const drainStallTimeout = 30 * time.Second

// evacuateRanges moves the ranges of x off the groups that satisfy isSource, as far as the budgets allow.
func (p *plan) evacuateRanges(x *indexStatistics, isSource func(groupID uint32) bool) {
	var sizes []float64
	candidates := slices.Clone(p.groupIDs)
	for i, moveCount := 0, 0; i < len(x.ranges) && moveCount < maxRoundSteps; i++ {
		r := &x.ranges[i]
		if !isSource(r.GroupID) || p.moveBudgets[r.GroupID] <= 0 || !p.canMove(r) || !r.isKnown {
			continue
		}
		if sizes == nil {
			sizes = x.sumGroupBytes(len(p.moveBudgets))
		}
		candidates = p.removeExhaustedGroups(candidates)
		destination, found := p.chooseDestination(candidates, sizes)
		for found && !p.tryMove(x, r, destination) {
			destination, found = p.chooseDestination(candidates, sizes)
		}
		if !found {
			return
		}
		// Empty ranges are spread too, since they may have been split for future rows.
		sizes[destination] += max(x.getBytes(r), x.defaultBytes/spreadDivisor, 1)
		moveCount++
	}
}

func (p *plan) isDraining(groupID uint32) bool { return p.topology.GetGroup(groupID).IsDraining }

// drain is the progress of a draining group.
type drain struct {
	rangeCount int
	changedAt  time.Time
	isActive   bool
}

// trackDrains follows the range counts of the draining groups, and reports whether any has a range.
func (b *Balancer) trackDrains(now time.Time, topology *feed.Topology, totals []groupTotals) (hasRanges bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	drains := map[uint32]drain{}
	for _, group := range topology.ListGroups() {
		if !group.IsDraining {
			continue
		}
		current, total := b.drains[group.Id], totals[group.Id]
		if current.rangeCount != total.rangeCount {
			current.rangeCount, current.changedAt = total.rangeCount, now
		}
		current.isActive = total.rangeCount > 0 && (total.outgoingBytes > 0 || now.Sub(current.changedAt) < drainStallTimeout)
		drains[group.Id], hasRanges = current, hasRanges || total.rangeCount > 0
	}
	b.drains = drains
	return hasRanges
}

// IsLosingRanges is false once a draining group has no range, or its ranges cannot move, as during a job or a long transaction.
func (b *Balancer) IsLosingRanges(groupID uint32) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	current, isTracked := b.drains[groupID]
	return current.isActive || !isTracked
}
