package exec

import (
	"ordex.invalid/ordex.git/internal/base/invariant"
	"ordex.invalid/ordex.git/internal/data/types"
)

// pipeline is a chain of operators that can be opened and closed many times in one query.
type pipeline struct {
	query  *Query
	stages []*stage
	root   operator
	// operators has those that the pipeline closes. No other pipeline lists them.
	operators []operator
	// lookups also has those of its sections, which can start each other's reads.
	lookups []*lookup
	isOpen  bool
}

// readAheadHolder holds memory whose contents can be read again.
type readAheadHolder interface{ discardReadAhead() }

func discardReadAheadOf(value any) {
	if holder, isHolder := value.(readAheadHolder); isHolder {
		holder.discardReadAhead()
	}
}

func (p *pipeline) open(demand demand) {
	if invariant.Enabled {
		invariant.Check(!p.isOpen, "I16", "a pipeline is opened twice")
	}
	p.isOpen = true
	p.root.open(demand)
}

func (p *pipeline) next(isRequired bool) (event, error) {
	e, err := p.root.next(isRequired)
	if e == eventQueryEnd {
		clearWrittenSlots(p.query.row, p.stages)
	}
	return e, err
}

func (p *pipeline) discardReadAhead() {
	for _, o := range p.operators {
		discardReadAheadOf(o)
	}
}

func (p *pipeline) close() {
	if !p.isOpen {
		return
	}
	p.isOpen = false
	for _, o := range p.operators {
		o.close()
	}
}

// drainShared passes the rows of a pipeline that several operators depend on to addRow, and reports
// whether it has ended. A speculative task only waits for it, since abandoning it would lose rows for all.
func (q *Query) drainShared(p *pipeline, isRequired bool, addRow func() error) (isEnded bool, err error) {
	e, err := q.pullShared(p, 0, isRequired, addRow)
	return e == eventQueryEnd, err
}

// pullShared is drainShared, and returns the last event. Unless expectedRowCount is 0, the caller may stop after that
// many rows, so each call takes only one.
func (q *Query) pullShared(p *pipeline, expectedRowCount int, isRequired bool, addRow func() error) (event, error) {
	if q.budget.isSpeculative {
		return eventPending, nil
	}
	defer func(wasConcurrent bool) { q.isConcurrent = wasConcurrent }(q.isConcurrent)
	q.isConcurrent = false
	// Both the caller and p may be in a section.
	defer func(number types.Datum) { q.row[q.getInputNumberSlot()] = number }(q.row[q.getInputNumberSlot()])
	defer q.meter.markShared(q.meter.getKeyCount())
	if !p.isOpen {
		p.open(demand{totalRows: expectedRowCount, groupRows: expectedRowCount})
	}
	for {
		e, err := p.next(isRequired)
		if err == nil && e == eventRow {
			err = addRow()
		}
		switch {
		case err != nil || e == eventPending:
			return eventPending, err
		case e == eventQueryEnd:
			p.close()
			return e, nil
		case expectedRowCount > 0:
			return e, nil
		}
	}
}

// initialRow is the start of every pipeline: one row, in which only the slots of outerRow are set.
type initialRow struct {
	query     *Query
	outerRow  *heldRow
	isEmitted bool
}

func (r *initialRow) open(demand) { r.isEmitted = false }

func (r *initialRow) next(bool) (event, error) {
	r.outerRow.restore(r.query.row)
	if r.isEmitted {
		return eventQueryEnd, nil
	}
	r.isEmitted = true
	return eventRow, nil
}

func (r *initialRow) skipGroup(int) {}
func (r *initialRow) close()        {}

// nestedExpansion runs a plan.Nested on one input row, in a pipeline of its own.
type nestedExpansion struct {
	query    *Query
	pipeline *pipeline
	inputRow heldRow
}

func (n *nestedExpansion) open(demand) {}

func (n *nestedExpansion) start() error {
	n.inputRow.save(n.query.row)
	n.pipeline.open(demand{totalRows: 1})
	return nil
}

func (n *nestedExpansion) next(isRequired bool) (event, error) {
	return n.pipeline.next(isRequired)
}
func (n *nestedExpansion) discardReadAhead() { n.pipeline.discardReadAhead() }
func (n *nestedExpansion) stop()             { n.pipeline.close() }
func (n *nestedExpansion) close()            { clear(n.inputRow.values) }
