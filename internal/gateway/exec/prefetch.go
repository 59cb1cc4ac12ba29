package exec

import (
	"bytes"
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// A prefetched lookup is one whose keys are known from the input rows of an earlier lookup, its source:
// the line items of an order need only its ID, not its fetched row. When the source takes its first
// rows it starts the target's reads too, so that both share one round trip. The target adopts
// such a read for a position with the same bounds, and otherwise drops it like any read-ahead, so a
// result never depends on it.

// prefetchSource is a lookup that can start the reads of later ones, with the slots written since its input.
type prefetchSource struct {
	stage        *stage
	writtenSlots []int
}

// assignPrefetches gives each lookup of stages to the earliest possible source. A source is given up at a
// step that may drop or multiply rows, after which its input says little about the keys to read.
func assignPrefetches(stages []*stage, sources []prefetchSource) {
	for _, s := range stages {
		isOneToOne := false
		switch step := s.step.(type) {
		case *plan.Project:
			isOneToOne = true
		case *plan.Lookup:
			if !step.Merge {
				joinEarliestSource(s, sources)
				sources = append(sources, prefetchSource{stage: s})
			}
			isOneToOne = step.Spans.IsSinglePoint() && !hasStoreFilter(step)
		case *plan.Nested:
			if s.hasTasks {
				assignPrefetches(s.children, nil)
			} else {
				assignPrefetches(s.children, slices.Clone(sources))
			}
			isOneToOne = step.Kind == plan.First || step.Kind == plan.Single || step.Kind == plan.Left && hasAtMostOneRow(step.Steps)
			if len(step.Steps) > 0 && !s.hasTasks {
				if first, ok := step.Steps[0].(*plan.Lookup); ok && !first.Merge {
					sources = append(sources, prefetchSource{stage: s.children[0]})
				}
			}
		case *plan.Alternatives, *plan.MergeUnion:
			for _, branch := range s.branches {
				assignPrefetches(branch, nil)
			}
		case *plan.HashJoin:
			assignPrefetches(s.children, nil)
		}
		if !isOneToOne {
			sources = nil
		}
		for i := range sources {
			sources[i].writtenSlots = slices.Concat(sources[i].writtenSlots, s.outputSlots)
		}
	}
}

func joinEarliestSource(target *stage, sources []prefetchSource) {
	inputSlots := getReadSlots(target.step)
	for _, h := range sources {
		if !slices.ContainsFunc(inputSlots, func(slot int) bool { return slices.Contains(h.writtenSlots, slot) }) {
			target.prefetchSource = h.stage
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

// prefetchedReads holds the positions that a source has requested for a target.
type prefetchedReads struct {
	// chunk has no rows, and is nil unless there are positions left to adopt.
	chunk *chunk
	// isClosed reports that no more positions are added in this execution.
	isClosed bool
}

// addPrefetchedPositions adds the positions for the source's input row, as far as read-ahead may.
func (l *lookup) addPrefetchedPositions() {
	if l.prefetched.isClosed {
		return
	}
	if l.prefetched.chunk == nil {
		l.prefetched.chunk = l.window.newChunk()
	}
	s := l.prefetched.chunk
	// An error is left for the row's own turn, which may never come.
	byteCount, err := l.window.appendSpans(s)
	if err != nil || len(s.spans.List) > l.sizer.getPositionLimit() || !l.account.hasCapacity(byteCount) || l.window.reserveForChunk(s, byteCount) != nil {
		l.prefetched.isClosed = true
		return
	}
	s.appendPositions(len(s.positions), 0)
}

// startPrefetches starts the prefetched reads, once the source has taken a row.
func (l *lookup) startPrefetches() {
	for _, target := range l.prefetchTargets {
		s := target.prefetched.chunk
		if s == nil {
			continue
		}
		l.prefetchTargets, target.prefetched.isClosed = nil, true
		if started, err := target.request(s.positions, len(s.positions), &target.sizer, false); !started || err != nil {
			target.dropPrefetchedReads()
		}
	}
}

// adoptPrefetchedReads moves the prefetched reads with the bounds of the positions of s into those positions.
func (l *lookup) adoptPrefetchedReads(s *chunk) {
	prefetched := l.prefetched.chunk
	if prefetched == nil || !l.prefetched.isClosed {
		return
	}
	for i := range s.positions {
		own := &s.positions[i]
		if own.state == positionGroupEnd {
			continue
		}
		// The positions before a match are those of rows that were dropped on the way.
		for ; prefetched.headIndex < len(prefetched.positions) && !haveEqualBounds(own, &prefetched.positions[prefetched.headIndex]); prefetched.headIndex++ {
			l.detach(&prefetched.positions[prefetched.headIndex], positionDone)
		}
		if prefetched.headIndex == len(prefetched.positions) {
			break
		}
		match := &prefetched.positions[prefetched.headIndex]
		match.start = own.start
		match.end = own.end
		match.rowIndex = own.rowIndex
		*own = *match
		if own.page != nil {
			// The one prefetched page has the first positions, in order.
			own.page.positions[prefetched.headIndex] = own
		}
		prefetched.headIndex++
	}
	if prefetched.headIndex == len(prefetched.positions) {
		l.dropPrefetchedReads()
	}
}

func haveEqualBounds(left, right *position) bool {
	return bytes.Equal(left.start, right.start) && bytes.Equal(left.end, right.end)
}

func (l *lookup) dropPrefetchedReads() {
	s := l.prefetched.chunk
	if s == nil {
		return
	}
	l.window.freeChunk(s)
	l.prefetched = prefetchedReads{isClosed: true}
}
