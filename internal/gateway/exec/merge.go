package exec

import (
	"bytes"
	"container/heap"

	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// mergeExpansion reads all spans of one input row at once, and merges them by the key bytes after
// each span's prefix.
type mergeExpansion struct {
	fetcher
	spans     plan.Spans
	positions []position
	cursors   []cursor
	// order is a heap of the indexes of the cursors that have an entry.
	order []int
	// starved lists the spans whose next entry must be known before another can be emitted.
	starved       []int
	hasEmitted    bool
	demand        demand
	reservedBytes int
	scratch       []byte
}

func (m *mergeExpansion) open(demand demand) {
	m.fetcher.open()
	m.demand = demand
}

func (m *mergeExpansion) start() error {
	if err := m.step.Spans.AppendSpans(m.query.context, m.query.row, &m.spans); err != nil {
		return err
	}
	spanCount := len(m.spans.List)
	if spanCount == 0 {
		return nil
	}
	// A cursor also keeps a resume key.
	byteCount := 2*len(m.spans.Keys) + spanCount*positionOverheadBytes
	if err := m.account.reserve(m.query.ctx, byteCount); err != nil {
		return err
	}
	m.reservedBytes = byteCount
	// Every span holds a reply at all times. Each is expected to give an equal part of the result, with
	// a margin, since a second page costs a round trip.
	m.spanByteLimit = min(maxSpanPageBytes, m.account.readAheadBytes/3/spanCount)
	if groupRows := m.demand.groupRows; groupRows > 0 {
		m.spanRowLimit = min(groupRows, 4*groupRows/spanCount+4)
	}
	for i, span := range m.spans.List {
		start, end := m.spans.GetBounds(span)
		m.positions = append(m.positions, position{start: start, end: end})
		m.cursors = append(m.cursors, cursor{})
		m.starved = append(m.starved, i)
	}
	return nil
}

func (m *mergeExpansion) next(urgent bool) (event, error) {
	if m.hasEmitted {
		m.hasEmitted = false
		if first := m.order[0]; m.cursors[first].advance() {
			heap.Fix(m, 0)
		} else {
			m.starved = append(m.starved, first)
			heap.Pop(m)
		}
	}
	if err := m.feedStarvedSpans(urgent); len(m.starved) > 0 || err != nil {
		return eventPending, err
	}
	if len(m.order) == 0 {
		return eventQueryEnd, nil
	}
	first := &m.cursors[m.order[0]]
	m.hasEmitted, m.scratch = true, m.scratch[:0]
	return eventRow, m.step.Decoder.Decode(first.key, first.value, m.query.row, &m.scratch)
}

// feedStarvedSpans moves the starved spans that have an entry to the heap, drops those that have
// ended, and leaves those that wait for a reply.
func (m *mergeExpansion) feedStarvedSpans(urgent bool) error {
	waiting := m.starved[:0]
	for _, index := range m.starved {
		isWaiting, err := m.feedSpan(index, urgent)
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

func (m *mergeExpansion) feedSpan(index int, urgent bool) (isWaiting bool, err error) {
	c, span := &m.cursors[index], &m.positions[index]
	for !c.advance() {
		c.close(&m.fetcher)
		hasProgress := true
		switch span.state {
		case positionReady:
			c.take(&m.fetcher, span)
		case positionUnrequested:
			if hasProgress = urgent || m.demand.totalRows == 0; hasProgress {
				hasProgress, err = m.request(m.positions[index:], maxSegmentPositions, urgent)
			}
		case positionRequested:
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

func (m *mergeExpansion) stop() {
	for i := range m.positions {
		m.cursors[i].close(&m.fetcher)
		m.detach(&m.positions[i], positionDone)
	}
	m.account.release(m.reservedBytes)
	if cap(m.spans.List) > maxRetainedElements {
		m.spans = plan.Spans{}
	}
	m.spans.Reset()
	m.positions, m.cursors = resetSlice(m.positions), resetSlice(m.cursors)
	m.order, m.starved, m.hasEmitted, m.reservedBytes = m.order[:0], m.starved[:0], false, 0
}

func (m *mergeExpansion) Len() int      { return len(m.order) }
func (m *mergeExpansion) Swap(i, j int) { m.order[i], m.order[j] = m.order[j], m.order[i] }

//nolint:forbidigo // heap.Interface has this signature.
func (m *mergeExpansion) Push(index any) { m.order = append(m.order, index.(int)) }

//nolint:forbidigo // heap.Interface has this signature.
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
