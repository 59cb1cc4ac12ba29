package exec

import (
	"bytes"
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// A companion is a lookup whose keys are known from the input rows of an earlier lookup, its host:
// the line items of an order need only its ID, not its fetched row. When the host takes its first
// rows it starts the companion's reads too, so that both share one round trip. The companion adopts
// such a read for a position with the same bounds, and otherwise drops it like any read-ahead, so a
// result never depends on it.

// host is a lookup that later ones can accompany, with the slots written since its input.
type host struct {
	stage        *stage
	writtenSlots []int
}

// assignCompanions gives each lookup of stages to the earliest possible host. A host is given up at a
// step that may drop or multiply rows, after which its input says little about the keys to read.
func assignCompanions(stages []*stage, hosts []host) {
	for _, s := range stages {
		isOneToOne := false
		switch step := s.step.(type) {
		case *plan.Project:
			isOneToOne = true
		case *plan.Lookup:
			if !step.Merge {
				joinEarliestHost(s, hosts)
				hosts = append(hosts, host{stage: s})
			}
			isOneToOne = step.Spans.IsSinglePoint() && (step.Pushdown == nil || !step.Pushdown.HasFilter())
		case *plan.Nested:
			assignCompanions(s.children, slices.Clone(hosts))
			isOneToOne = step.Kind == plan.First || step.Kind == plan.Single || step.Kind == plan.Left && hasAtMostOneRow(step.Steps)
			if len(step.Steps) > 0 {
				if first, ok := step.Steps[0].(*plan.Lookup); ok && !first.Merge {
					hosts = append(hosts, host{stage: s.children[0]})
				}
			}
		case *plan.HashJoin:
			assignCompanions(s.children, nil)
		}
		if !isOneToOne {
			hosts = nil
		}
		for i := range hosts {
			hosts[i].writtenSlots = slices.Concat(hosts[i].writtenSlots, s.outputSlots)
		}
	}
}

func joinEarliestHost(companion *stage, hosts []host) {
	inputSlots := getReadSlots(companion.step)
	for _, h := range hosts {
		if !slices.ContainsFunc(inputSlots, func(slot int) bool { return slices.Contains(h.writtenSlots, slot) }) {
			companion.host = h.stage
			return
		}
	}
}

// hasAtMostOneRow reports whether steps give one input row no more than one output row.
func hasAtMostOneRow(steps []plan.Step) bool {
	for _, step := range slices.Backward(steps) {
		switch step := step.(type) {
		case *plan.Project, *plan.Filter:
		case *plan.Lookup:
			if !step.Spans.IsSinglePoint() {
				return false
			}
		case *plan.Limit:
			count, ok := step.Count.(*expr.Constant)
			return ok && !count.Value.IsNull() && count.Value.Int() <= 1
		case *plan.Aggregate:
			return len(step.Keys) == 0
		default:
			return false
		}
	}
	return true
}

// earlyReads holds the positions that a host has requested for a companion.
type earlyReads struct {
	// segment has no rows, and is nil unless there are positions left to adopt.
	segment *segment
	// isClosed reports that no more positions are added in this execution.
	isClosed bool
}

// addEarlyPositions adds the positions for the host's input row, as far as read-ahead may.
func (l *lookup) addEarlyPositions() {
	if l.early.isClosed {
		return
	}
	if l.early.segment == nil {
		l.early.segment = l.newSegment()
	}
	s := l.early.segment
	positionCount, keyBytes := len(s.positions), len(s.spans.Keys)
	// An error is left for the row's own turn, which may never come.
	err := l.appendPositions(s, 0)
	byteCount := len(s.spans.Keys) - keyBytes + (len(s.positions)-positionCount)*positionOverheadBytes
	if err != nil || len(s.positions) > l.pagePositions || !l.account.hasRoom(byteCount) || l.reserveForSegment(s, byteCount) != nil {
		s.positions, l.early.isClosed = s.positions[:positionCount], true
	}
}

// startCompanions starts the early reads, once the host has taken a row.
func (l *lookup) startCompanions() {
	for _, companion := range l.companions {
		s := companion.early.segment
		if s == nil {
			continue
		}
		l.companions, companion.early.isClosed = nil, true
		if started, err := companion.request(s.positions, len(s.positions), false); !started || err != nil {
			companion.dropEarlyReads()
		}
	}
}

// adoptEarlyReads moves the early reads with the bounds of the positions of s into those positions.
func (l *lookup) adoptEarlyReads(s *segment) {
	early := l.early.segment
	if early == nil || !l.early.isClosed {
		return
	}
	for i := range s.positions {
		own := &s.positions[i]
		if own.state == positionGroupEnd {
			continue
		}
		// The positions before a match are those of rows that were dropped on the way.
		for ; early.headIndex < len(early.positions) && !haveEqualBounds(own, &early.positions[early.headIndex]); early.headIndex++ {
			l.detach(&early.positions[early.headIndex], positionDone)
		}
		if early.headIndex == len(early.positions) {
			break
		}
		source := &early.positions[early.headIndex]
		source.start, source.end, source.rowIndex = own.start, own.end, own.rowIndex
		if *own = *source; own.page != nil {
			// The one early page has the first positions, in order.
			own.page.positions[early.headIndex] = own
		}
		early.headIndex++
	}
	if early.headIndex == len(early.positions) {
		l.dropEarlyReads()
	}
}

func haveEqualBounds(left, right *position) bool {
	return bytes.Equal(left.start, right.start) && bytes.Equal(left.end, right.end)
}

func (l *lookup) dropEarlyReads() {
	s := l.early.segment
	if s == nil {
		return
	}
	for i := s.headIndex; i < len(s.positions); i++ {
		l.detach(&s.positions[i], positionDone)
	}
	l.freeSegment(s)
	l.early = earlyReads{isClosed: true}
}
