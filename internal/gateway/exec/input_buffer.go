package exec

// bufferedInput is the input of an operator that takes events before it needs them.
type bufferedInput struct {
	operator
	isEnded bool
	// err is reported only after the events before it, so that it does not depend on how many are buffered.
	err error
}

func (b *bufferedInput) open(demand demand) {
	b.isEnded, b.err = false, nil
	b.operator.open(demand)
}

// record follows each event that the caller has taken, or failed to take.
func (b *bufferedInput) record(e event, err error) {
	b.isEnded, b.err = err != nil || e == eventQueryEnd, err
}

// take is next and record. An error ends the input.
func (b *bufferedInput) take(isRequired bool) event {
	e, err := b.next(isRequired)
	if b.record(e, err); err != nil {
		return eventQueryEnd
	}
	return e
}

// skipToEnd is skipGroup at depth 0, for a caller that supplies the end once isEnded is set. It drops the error of a skipped row.
func (b *bufferedInput) skipToEnd() {
	if b.err = nil; !b.isEnded {
		b.skipGroup(0)
	}
}

// skipUnbufferedRows is skipGroup for a group whose end the caller has not buffered. It reports whether the
// caller must supply the ends of that group and of the enclosing ones, because an error beyond the LIMIT
// took their turn.
func (b *bufferedInput) skipUnbufferedRows(depth int, layout *stageLayout) (lacksGroupEnds bool) {
	if !b.isEnded {
		b.skipGroup(depth)
	}
	if b.err == nil || depth > layout.rootDepth {
		return false
	}
	b.err = nil
	return true
}
