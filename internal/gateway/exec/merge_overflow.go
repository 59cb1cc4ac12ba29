package exec

import (
	"encoding/binary"
	"unsafe"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/spill"
)

// mergeLookup is a plan.Lookup with Merge. If the positions of its spans would take over half of the budget, or their entries all of it,
// it merges one batch of spans at a time, and sorts the entries of all batches.
type mergeLookup struct {
	mergeExpansion
	stage *stage
	// overflow is nil unless the current input row has several batches.
	overflow *mergeOverflow
	// emittedCount counts the rows of the current input row.
	emittedCount int
}

type mergeOverflow struct {
	spans     plan.Spans
	spanBytes int
	// The current batch has the spans from startIndex up to endIndex, and has given entryCount entries. It is empty after the last.
	startIndex, endIndex, entryCount int
	maxBatchSpanCount                int
	// skipCount is the number of the sorter's next entries that were emitted before the batches began.
	skipCount int
	sorter    *spill.Sorter
	record    []byte
}

func (m *mergeLookup) start() error {
	m.emittedCount = 0
	if err := m.step.Spans.AppendSpans(m.query.context, m.query.row, &m.spans); err != nil {
		return err
	}
	if len(m.spans.List) < 2 || getMergeBytes(m.spans.List) <= m.query.budget.limitBytes/2 {
		return m.startSpans()
	}
	return m.startBatches(len(m.spans.List))
}

// startBatches reads all spans from their start, in batches of up to maxSpanCount.
func (m *mergeLookup) startBatches(maxSpanCount int) error {
	spans := m.spans
	if m.overflow != nil {
		spans = m.overflow.spans
	}
	m.spans = plan.Spans{}
	m.stop()
	byteCount := len(spans.Keys) + len(spans.List)*int(unsafe.Sizeof(plan.Span{}))
	if err := m.spanAccount.reserve(m.query.ctx, byteCount); err != nil {
		return err
	}
	m.overflow = &mergeOverflow{spans: spans, spanBytes: byteCount, maxBatchSpanCount: maxSpanCount, skipCount: m.emittedCount, sorter: m.query.newSorter(m.stage)}
	m.overflow.sorter.MaxCount = m.demand.exactRows
	return m.startNextBatch()
}

func (m *mergeLookup) startNextBatch() error {
	o := m.overflow
	// Stopping would erase the spans of the later batches.
	m.spans = plan.Spans{}
	m.mergeExpansion.stop()
	o.startIndex, o.entryCount = o.endIndex, 0
	for byteCount := 0; o.endIndex < min(len(o.spans.List), o.startIndex+o.maxBatchSpanCount) && byteCount <= m.query.budget.limitBytes/8; o.endIndex++ {
		byteCount += getMergeBytes(o.spans.List[o.endIndex:][:1])
	}
	m.spans = plan.Spans{Keys: o.spans.Keys, List: o.spans.List[o.startIndex:o.endIndex]}
	return m.startSpans()
}

func (m *mergeLookup) next(isRequired bool) (event, error) {
	for {
		e, err := m.readRow(isRequired)
		if err == nil && e == eventRow {
			m.emittedCount++
		}
		// A competing plan that is short of memory leaves the row to the others.
		if err == nil || len(m.positions) < 2 || m.query.meter != nil || !sqlerror.HasCode(err, pgerrcode.OutOfMemory) {
			return e, err
		}
		if err := m.startBatches(max(len(m.positions)/8, 1)); err != nil {
			return eventPending, err
		}
	}
}

func (m *mergeLookup) readRow(isRequired bool) (event, error) {
	o := m.overflow
	if o == nil {
		return m.mergeExpansion.next(isRequired)
	}
	for o.startIndex < o.endIndex {
		e, err := m.advanceEntry(isRequired)
		if e == eventRow {
			err = m.addEntry()
		}
		if err == nil && (e == eventQueryEnd || e == eventRow && o.entryCount == m.demand.exactRows) {
			err = m.startNextBatch()
		}
		if err != nil || e == eventPending {
			return eventPending, err
		}
	}
	_, entry, hasEntry, err := o.sorter.Next()
	for ; hasEntry && o.skipCount > 0; o.skipCount-- {
		_, entry, hasEntry, err = o.sorter.Next()
	}
	if !hasEntry {
		return eventQueryEnd, err
	}
	key, value := entry[4:][:binary.BigEndian.Uint32(entry)], entry[4+binary.BigEndian.Uint32(entry):]
	m.scratch = m.scratch[:0]
	return eventRow, m.step.Decoder.Decode(key, value, m.query.row, &m.scratch)
}

// addEntry adds the batch's current entry to the sorter, under a key that has the order of Less.
func (m *mergeLookup) addEntry() error {
	o, index := m.overflow, m.order[0]
	o.entryCount++
	sortKey := encoding.KeyColumn{Type: types.Bytea, IsDescending: m.step.Reverse}.Append(o.record[:0], types.NewBytes(m.getMergeKey(index)))
	sortKey = encoding.KeyColumn{Type: types.Int8, IsDescending: m.step.Reverse}.Append(sortKey, types.NewInt(int64(o.startIndex+index)))
	entry := &m.cursors[index]
	o.record = append(append(binary.BigEndian.AppendUint32(sortKey, uint32(len(entry.key))), entry.key...), entry.value...)
	if err := m.query.countWork(); err != nil {
		return err
	}
	return o.sorter.Add(o.record[:len(sortKey)], o.record[len(sortKey):])
}

func (m *mergeLookup) addProgress(p *progress) {
	p.isUnknown = p.isUnknown || m.overflow != nil
	m.mergeExpansion.addProgress(p)
}

func (m *mergeLookup) stop() {
	if o := m.overflow; o != nil {
		o.sorter.Close()
		m.spanAccount.release(o.spanBytes)
		m.overflow, m.spans = nil, plan.Spans{}
	}
	m.mergeExpansion.stop()
}
