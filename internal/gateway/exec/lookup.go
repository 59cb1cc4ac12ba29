package exec

import (
	"slices"

	"ordex.invalid/ordex.git/internal/gateway/plan"
)

const (
	// maxSegmentPositions is the default size limit of one segment, and so of one page.
	maxSegmentPositions = 2048
	maxWindowSegments   = 4
)

// segment is a run of consecutive input events and their positions. It is immutable in length once
// it is in the window, since pages point into positions.
type segment struct {
	rows      rowBuffer
	spans     plan.Spans
	positions []position
	// headIndex is the first position whose entries have not all been emitted.
	headIndex int
	// requestIndex is where read-ahead continues to look for unrequested positions.
	requestIndex  int
	reservedBytes int
}

// lookup is the index scan, the double read and the lookup join. It takes an ordered stream of rows,
// derives positions from each, has many of them fetched in parallel, and emits the matches in
// position order. The window holds the positions from the head, whose entries are emitted next, to
// the last input event taken.
type lookup struct {
	stageLayout
	fetcher
	input  operator
	window []*segment
	cursor cursor
	// cursorRowIndex is the input row, in window[0], that the cursor's entries belong to.
	cursorRowIndex int
	scratch        []byte
	// isLazy is set under a LIMIT. Then only an urgent pull starts a read.
	isLazy bool
	// pagePositions is the size limit of the next segment or page. It doubles with each one.
	pagePositions int
	// requiredPageCount counts the pages that the head had to wait for.
	requiredPageCount int
	// isFirstPageFull reports that the size limit, and not the input, ended the first page.
	isFirstPageFull bool
	// wasShort reports that more was needed than the first page asked for. A range boundary, a byte
	// cap or a store's work limit also ends a reply, but a larger first page would not help with those.
	wasShort     bool
	hasDemand    bool
	isInputEnded bool
	// inputError is reported only after the rows before it, so that it does not depend on the window size.
	inputError   error
	freeSegments []*segment
	// companions is emptied by the first rows of an execution, and refilled from allCompanions.
	companions, allCompanions []*lookup
	early                     earlyReads
}

func (l *lookup) open(demand demand) {
	l.fetcher.open()
	l.companions, l.early = l.allCompanions, earlyReads{}
	l.isLazy, l.hasDemand = demand.totalRows > 0, demand.groupRows > 0
	l.requiredPageCount, l.isFirstPageFull, l.wasShort, l.isInputEnded, l.inputError = 0, false, false, false, nil
	l.spanRowLimit = l.estimates.scaleDemand(demand.groupRows)
	l.pagePositions = l.getMaxPositions()
	if l.isLazy {
		// Each group has a position for its end besides those for its rows.
		l.pagePositions = min(l.pagePositions, l.estimates.scaleDemand((l.depth+1)*demand.totalRows))
	}
	if !l.step.MustExist || l.step.Pushdown != nil && l.step.Pushdown.HasFilter() {
		demand = demand.toEstimate()
	}
	l.input.open(demand)
}

func (l *lookup) getMaxPositions() int {
	if maxRows := l.query.options.MaxBatchRows; maxRows > 0 {
		return maxRows
	}
	return maxSegmentPositions
}

func (l *lookup) next(urgent bool) (event, error) {
	for !l.cursor.advance() {
		l.cursor.close(&l.fetcher)
		head, err := l.findHead(urgent)
		if head == nil {
			return eventPending, err
		}
		switch head.state {
		case positionReady:
			l.cursorRowIndex = int(head.rowIndex)
			l.cursor.take(&l.fetcher, head)
			if head.state == positionDone {
				l.window[0].headIndex++
			} else if !l.hasDemand && !isSparseSpan(head) {
				_, err = l.request(l.getPositionsFromHead()[:1], 1, false)
			}
		case positionDone:
			l.window[0].headIndex++
		case positionGroupEnd:
			l.window[0].headIndex++
			l.window[0].rows.restoreRow(int(head.rowIndex), l.query.row)
			return head.groupEnd, nil
		case positionUnrequested:
			var started bool
			if started, err = l.requestHead(head, urgent); !started {
				return eventPending, err
			}
		case positionRequested:
			var done bool
			if done, err = l.poll(head); !done && err == nil {
				err = l.readAhead()
				l.query.awaited = &l.fetcher
				if head.state == positionRequested {
					return eventPending, err
				}
			}
			// The reply may have left positions out.
			l.window[0].requestIndex = 0
		}
		if err != nil {
			return eventPending, err
		}
	}
	row := l.query.row
	l.window[0].rows.restoreRow(l.cursorRowIndex, row)
	if partial := l.step.Partial; partial != nil {
		row[partial.Slot] = l.cursor.takePartial()
	}
	l.scratch = l.scratch[:0]
	return eventRow, l.step.Decoder.Decode(l.cursor.key, l.cursor.value, row, &l.scratch)
}

func (l *lookup) getPositionsFromHead() []position {
	return l.window[0].positions[l.window[0].headIndex:]
}

// findHead returns the head position, or nil if the input has nothing to give yet.
func (l *lookup) findHead(urgent bool) (*position, error) {
	for len(l.window) == 0 || l.window[0].headIndex == len(l.window[0].positions) {
		if len(l.window) > 0 {
			l.removeFirstSegment()
			if len(l.window) > 0 {
				if err := l.readAhead(); err != nil {
					return nil, err
				}
			}
			continue
		}
		if l.isInputEnded {
			return nil, l.inputError
		}
		if l.isLazy && !urgent || !l.addSegment(urgent) && !l.isInputEnded {
			return nil, nil
		}
	}
	return &l.getPositionsFromHead()[0], nil
}

// requestHead starts a page that begins with the head, or divides the head, and reports whether it did.
// Only an urgent pull
// may take memory from other stages; otherwise two stages could discard each other's pages forever.
func (l *lookup) requestHead(head *position, urgent bool) (bool, error) {
	if l.isLazy && !urgent {
		return false, nil
	}
	if isSparseSpan(head) {
		if isDivided, err := l.divideHead(head); isDivided {
			return true, err
		}
	}
	switch {
	case head.pageCount > 0:
		l.wasShort = l.wasShort || l.cursor.entryCount >= l.spanRowLimit
	case l.requiredPageCount == 0:
		l.isFirstPageFull = l.isLazy && len(l.getPositionsFromHead()) >= l.pagePositions
	case head.stallCount == 0:
		l.wasShort = l.wasShort || l.isFirstPageFull
	}
	if l.requiredPageCount > 0 {
		l.pagePositions = min(2*l.pagePositions, l.getMaxPositions())
	}
	l.requiredPageCount++
	return l.request(l.getPositionsFromHead(), l.pagePositions, urgent)
}

// readAhead requests the rest of the window and extends the window, as far as memory allows. It
// stops at the first position that does not fit, so that later ones cannot take its memory.
func (l *lookup) readAhead() error {
	if l.isLazy {
		return nil
	}
	for i := 0; i < len(l.window) || l.extendWindow(); i++ {
		s := l.window[i]
		for s.requestIndex = max(s.requestIndex, s.headIndex); s.requestIndex < len(s.positions); s.requestIndex++ {
			// The next page of a span is requested when the span is the head.
			if candidate := &s.positions[s.requestIndex]; candidate.state != positionUnrequested || candidate.pageCount > 0 {
				continue
			}
			if !l.hasRoomForPage() {
				return nil
			}
			if started, err := l.request(s.positions[s.requestIndex:], l.pagePositions, false); !started || err != nil {
				return err
			}
		}
	}
	return nil
}

// hasRoomForPage keeps read-ahead from spending a request on each row that frees its memory.
func (l *lookup) hasRoomForPage() bool {
	a := l.account
	return a.usedBytes <= a.readAheadBytes*3/4 && a.hasRoom(a.shareBytes/2)
}

func (l *lookup) extendWindow() bool {
	return !l.isInputEnded && len(l.window) < maxWindowSegments && l.hasRoomForPage() && l.addSegment(false)
}

// addSegment appends the events that the input has ready to the window, and reports whether there
// were any. Only the first pull can be urgent: with one position the lookup has work of its own.
func (l *lookup) addSegment(urgent bool) bool {
	s := l.newSegment()
	maxBytes := max(l.account.readAheadBytes/3, l.account.shareBytes)
	for !l.isInputEnded && len(s.positions) < l.pagePositions {
		if len(s.positions) > 0 {
			pageBytes := len(s.spans.Keys) + l.getPageBytes(len(s.spans.List)+1, l.replyBytes)
			// The next row is assumed to be as large as the mean of those before it.
			rowBytes := s.reservedBytes / s.rows.rowCount
			if s.reservedBytes+pageBytes > maxBytes || !l.account.hasRoom(pageBytes+rowBytes) {
				break
			}
		}
		e, err := l.input.next(urgent && len(s.positions) == 0)
		if err == nil && e == eventPending {
			break
		}
		if err == nil {
			err = l.appendEvent(s, e)
		}
		if err == nil && e == eventRow {
			for _, companion := range l.companions {
				companion.addEarlyPositions()
			}
		}
		l.inputError, l.isInputEnded = err, err != nil || e == eventQueryEnd
	}
	l.startCompanions()
	if len(s.positions) == 0 {
		l.freeSegment(s)
		return false
	}
	l.adoptEarlyReads(s)
	l.window = append(l.window, s)
	return true
}

func (l *lookup) appendEvent(s *segment, e event) error {
	row, rowIndex := l.query.row, int32(s.rows.rowCount)
	positionCount, keyBytes := len(s.positions), len(s.spans.Keys)
	if e == eventRow {
		if err := l.appendPositions(s, rowIndex); err != nil || len(s.positions) == positionCount {
			return err
		}
	} else {
		l.clearGroupSlots(row, e)
		s.positions = append(s.positions, position{state: positionGroupEnd, groupEnd: e, rowIndex: rowIndex})
	}
	byteCount := s.rows.appendRow(row) + len(s.spans.Keys) - keyBytes + (len(s.positions)-positionCount)*positionOverheadBytes
	err := l.reserveForSegment(s, byteCount)
	if err != nil {
		s.positions = s.positions[:positionCount]
	}
	return err
}

// appendPositions appends a position for each span of the shared row.
func (l *lookup) appendPositions(s *segment, rowIndex int32) error {
	spanCount, keyBytes := len(s.spans.List), len(s.spans.Keys)
	if err := l.step.Spans.AppendSpans(l.query.context, l.query.row, &s.spans); err != nil {
		return err
	}
	if len(s.spans.List) == spanCount {
		s.spans.Keys = s.spans.Keys[:keyBytes]
	}
	// Positions are many times the size of their spans, so a list that cannot fit is refused before they exist.
	if neededBytes := (len(s.spans.List) - spanCount) * positionOverheadBytes; neededBytes > l.account.budget.limitBytes {
		return newBudgetError(neededBytes, l.account.budget.limitBytes)
	}
	if l.step.Reverse {
		slices.Reverse(s.spans.List[spanCount:])
	}
	for _, span := range s.spans.List[spanCount:] {
		// Filling the new element avoids building and copying a large temporary.
		s.positions = append(s.positions, position{})
		added := &s.positions[len(s.positions)-1]
		added.start, added.end = s.spans.GetBounds(span)
		added.rowIndex = rowIndex
	}
	return nil
}

func (l *lookup) reserveForSegment(s *segment, byteCount int) error {
	err := l.account.reserve(l.query.ctx, byteCount)
	if err == nil {
		s.reservedBytes += byteCount
	}
	return err
}

func (l *lookup) newSegment() *segment {
	last := len(l.freeSegments) - 1
	if last < 0 {
		return &segment{rows: rowBuffer{slots: l.liveSlots}}
	}
	s := l.freeSegments[last]
	l.freeSegments = l.freeSegments[:last]
	return s
}

func (l *lookup) freeSegment(s *segment) {
	l.account.release(s.reservedBytes)
	s.rows.reset()
	s.spans.Reset()
	s.positions, s.headIndex, s.requestIndex, s.reservedBytes = s.positions[:0], 0, 0, 0
	l.freeSegments = append(l.freeSegments, s)
}

func (l *lookup) removeFirstSegment() {
	l.freeSegment(l.window[0])
	l.window = slices.Delete(l.window, 0, 1)
}

func (l *lookup) skipGroup(depth int) {
	if !l.discardUntilGroupEnd(depth) && !l.isInputEnded {
		l.input.skipGroup(depth)
	}
	if depth == 0 && l.inputError != nil {
		// The error belongs to a row beyond the LIMIT.
		s := l.newSegment()
		if l.inputError = l.appendEvent(s, eventQueryEnd); l.inputError == nil {
			l.window = append(l.window, s)
		}
	}
}

// discardUntilGroupEnd drops positions until the head ends a group of the given depth, and reports
// whether the window held such a position.
func (l *lookup) discardUntilGroupEnd(depth int) bool {
	l.cursor.close(&l.fetcher)
	for len(l.window) > 0 {
		for s := l.window[0]; s.headIndex < len(s.positions); s.headIndex++ {
			head := &s.positions[s.headIndex]
			if head.state == positionGroupEnd && head.groupEnd.endsGroup(depth) {
				return true
			}
			l.detach(head, positionDone)
		}
		l.removeFirstSegment()
	}
	return false
}

// discardReadAhead releases every reply but the one in the cursor. The positions are requested again.
func (l *lookup) discardReadAhead() {
	l.dropEarlyReads()
	for _, s := range l.window {
		for i := s.headIndex; i < len(s.positions); i++ {
			if member := &s.positions[i]; member.page != nil {
				l.detach(member, positionUnrequested)
			}
		}
		s.requestIndex = 0
	}
}

func (l *lookup) close() {
	l.dropEarlyReads()
	l.discardUntilGroupEnd(-1)
	if l.hasDemand {
		l.estimates.learnDemand(l.wasShort, l.spanRowLimit, l.query.longestWait)
	}
	l.fetcher.close()
	// A page query needs one segment, and a second for its early reads.
	l.freeSegments = l.freeSegments[:min(len(l.freeSegments), 2)]
	for _, s := range l.freeSegments {
		if cap(s.positions) > maxRetainedElements {
			l.freeSegments = nil
		}
		s.rows.close()
	}
	l.scratch, l.inputError = resetSlice(l.scratch), nil
}
