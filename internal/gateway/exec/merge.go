package exec

import (
	"bytes"
	"cmp"
	"container/heap"
	"math"

	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// mergeExpansion reads all spans of one input row at once, and merges them by the key bytes after
// each span's prefix.
type mergeExpansion struct {
	*fetcher
	// spanAccount holds the positions and cursors, so that they do not take the memory of their replies.
	spanAccount *account
	spanBytes   int
	// peerCount is the number of other merges that share the fetcher's memory for one input row.
	peerCount int
	sizer     pageSizer
	spans     plan.Spans
	positions []position
	cursors   []cursor
	// extents has those of the spans of a competing plan, if it has so few.
	extents [8]*spanExtent
	// order is a heap of the indexes of the cursors that have an entry.
	order []int
	// starved lists the spans whose next entry must be known before another can be emitted.
	starved    []int
	hasEmitted bool
	demand     demand
	// continuationLimit is how many other spans continue with a starved one. It grows whenever a span other
	// than lastStarvedIndex is starved, since one long run in a single span needs no others.
	continuationLimit, lastStarvedIndex int
	scratch                             []byte
}

func (m *mergeExpansion) open(demand demand) {
	m.demand = demand
}

// getMergeBytes returns the memory that a merge of spans needs besides its replies. A cursor also keeps a resume key.
func getMergeBytes(spans []plan.Span) (byteCount int) {
	for _, span := range spans {
		byteCount += 2*int(span.End-span.Start) + positionOverheadBytes
	}
	return byteCount
}

func (m *mergeExpansion) startSpans() error {
	spanCount := len(m.spans.List)
	if spanCount == 0 {
		return nil
	}
	byteCount := getMergeBytes(m.spans.List)
	if err := m.spanAccount.reserve(m.query.ctx, byteCount); err != nil {
		return err
	}
	m.spanBytes, m.sizer = byteCount, m.newSizer(spanCount)
	m.continuationLimit, m.lastStarvedIndex = 0, -1
	for i, span := range m.spans.List {
		start, end := m.spans.GetBounds(span)
		m.positions = append(m.positions, position{start: start, end: end})
		m.cursors = append(m.cursors, cursor{})
		m.starved = append(m.starved, i)
	}
	return nil
}

// newSizer divides the memory and the demand between the spans, since each holds a reply at all times.
func (m *mergeExpansion) newSizer(spanCount int) pageSizer {
	// With only one entry, a span would be starved by the first row that it gives.
	const minRowLimit, typicalEntryBytes = 2, 48
	s := pageSizer{spanByteLimit: min(maxSpanPageBytes, m.account.readAheadBytes/3/spanCount/(m.peerCount+1))}
	// Without a row limit, the first spans of a page would take the byte cap of the others.
	s.maxRowLimit = max(s.spanByteLimit/typicalEntryBytes, minRowLimit)
	s.spanByteLimit = s.maxRowLimit * typicalEntryBytes
	s.maxRowLimit = min(s.maxRowLimit, cmp.Or(m.query.options.MaxBatchRows, math.MaxInt), cmp.Or(m.demand.exactRows, math.MaxInt))
	// Each span is expected to give an equal part of the result, with a margin, since a second page costs a round trip.
	s.firstRowLimit = min(m.demand.groupRows, 4*m.demand.groupRows/spanCount+4)
	if s.firstRowLimit == 0 {
		s.firstRowLimit = max(2*maxChunkPositions/spanCount, 8)
	}
	return s
}

func (m *mergeExpansion) next(isRequired bool) (event, error) {
	if e, err := m.advanceEntry(isRequired); e != eventRow {
		return e, err
	}
	return eventRow, m.decodeEntry()
}

// advanceEntry is next without setting the slots.
func (m *mergeExpansion) advanceEntry(isRequired bool) (event, error) {
	if m.hasEmitted {
		m.hasEmitted = false
		if first := m.order[0]; m.cursors[first].advance() {
			heap.Fix(m, 0)
		} else {
			m.starved = append(m.starved, first)
			heap.Pop(m)
		}
	}
	if err := m.feedStarvedSpans(isRequired); len(m.starved) > 0 || err != nil {
		return eventPending, err
	}
	if len(m.order) == 0 {
		return eventQueryEnd, nil
	}
	m.hasEmitted = true
	return eventRow, nil
}

func (m *mergeExpansion) decodeEntry() error {
	first := &m.cursors[m.order[0]]
	m.scratch = m.scratch[:0]
	return m.step.Decoder.Decode(first.key, first.value, m.query.row, &m.scratch)
}

// feedStarvedSpans moves the starved spans that have an entry to the heap, drops those that have
// ended, and leaves those that wait for a reply.
func (m *mergeExpansion) feedStarvedSpans(isRequired bool) error {
	waiting := m.starved[:0]
	for _, index := range m.starved {
		isWaiting, err := m.feedSpan(index, isRequired)
		if err != nil {
			return err
		}
		if isWaiting {
			waiting = append(waiting, index)
		}
	}
	m.starved = waiting
	return nil
}

func (m *mergeExpansion) feedSpan(index int, isRequired bool) (isWaiting bool, err error) {
	c, span := &m.cursors[index], &m.positions[index]
	for !c.advance() {
		c.close(m.fetcher)
		hasProgress := true
		switch {
		case span.state == positionReady || span.backlog != nil:
			if len(m.positions) <= len(m.extents) {
				m.extents[index] = m.trackExtent(m.extents[index], span)
			}
			c.take(m.fetcher, span)
		case span.state == positionUnrequested:
			hasProgress, err = m.requestSpan(index, isRequired)
		case span.state == positionRequested:
			hasProgress, err = m.poll(span)
		default:
			return false, nil
		}
		if !hasProgress || err != nil {
			return true, err
		}
	}
	heap.Push(m, index)
	return false, nil
}

// requestSpan starts a page for a starved span, and reports whether it did. The spans nearest to the top of
// the heap, which are likely to be starved next, continue with it (I26).
func (m *mergeExpansion) requestSpan(index int, isRequired bool) (bool, error) {
	if m.demand.isLazy() && !isRequired {
		return false, nil
	}
	pageCount := m.positions[index].pageCount
	isStarted, err := m.request(m.positions[index:], maxChunkPositions, &m.sizer, isRequired)
	if !isStarted || err != nil || pageCount == 0 {
		return isStarted, err
	}
	if index != m.lastStarvedIndex && m.lastStarvedIndex >= 0 {
		m.continuationLimit = min(4*m.continuationLimit+8, len(m.positions))
	}
	m.lastStarvedIndex = index
	c := m.newContinuations(&m.sizer, m.continuationLimit)
	for _, other := range m.order[:min(len(m.order), m.continuationLimit)] {
		// The others are expected to need as many pages as the starved span.
		if !c.continueIf(&m.positions[other], func(span *position) bool { return span.pageCount < pageCount }) {
			break
		}
	}
	return true, c.start()
}

// discardReadAhead leaves the replies of the starved spans, which the next row needs.
func (m *mergeExpansion) discardReadAhead() {
	for _, index := range m.order {
		m.discardReplies(&m.positions[index])
	}
}

func (m *mergeExpansion) stop() {
	for i := range m.positions {
		m.cursors[i].close(m.fetcher)
		m.skip(&m.positions[i])
	}
	for _, extent := range m.extents {
		extent.releaseProbes()
	}
	clear(m.extents[:])
	m.spanAccount.release(m.spanBytes)
	m.spanBytes = 0
	m.spans = plan.Spans{Keys: resetSlice(m.spans.Keys), List: resetSlice(m.spans.List)}
	m.positions, m.cursors = resetSlice(m.positions), resetSlice(m.cursors)
	m.order, m.starved, m.scratch = resetSlice(m.order), resetSlice(m.starved), resetSlice(m.scratch)
	m.hasEmitted = false
}

func (m *mergeExpansion) close() {}

func (m *mergeExpansion) Len() int      { return len(m.order) }
func (m *mergeExpansion) Swap(i, j int) { m.order[i], m.order[j] = m.order[j], m.order[i] }

func (m *mergeExpansion) Push(index any) { m.order = append(m.order, index.(int)) }

func (m *mergeExpansion) Pop() any {
	m.order = m.order[:len(m.order)-1]
	return nil
}

// Less breaks ties by span, so that the order does not depend on when replies arrive.
func (m *mergeExpansion) Less(i, j int) bool {
	left, right := m.order[i], m.order[j]
	comparison := bytes.Compare(m.getMergeKey(left), m.getMergeKey(right))
	if comparison == 0 {
		comparison = left - right
	}
	return comparison < 0 != m.step.Reverse
}

func (m *mergeExpansion) getMergeKey(index int) []byte {
	return m.cursors[index].key[m.spans.List[index].PrefixLength:]
}
