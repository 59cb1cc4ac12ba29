package exec

import (
	"cmp"
	"math/bits"

	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// lookup is the index scan, the double read and the lookup join. It takes an ordered stream of rows,
// derives positions from each, has many of them fetched in parallel, and emits the matches in
// position order. It decides when to read; window keeps the order, pageSizer decides how much to read,
// and fetcher reads.
type lookup struct {
	*fetcher
	input  bufferedInput
	window window
	sizer  pageSizer
	cursor cursor
	// cursorRowIndex is the input row, in the first chunk, that the cursor's entries belong to.
	cursorRowIndex int
	scratch        []byte
	// stride is that of the head's last reply, if the head can be divided by it.
	stride keyStride
	// extent is that of the last long span of a competing plan, or nil.
	extent          *spanExtent
	emittedRowCount int
	// prefetchTargets is emptied by the first rows of an execution, and refilled from allPrefetchTargets.
	prefetchTargets, allPrefetchTargets []*lookup
	prefetched                          prefetchedReads
}

func (l *lookup) open(demand demand) {
	l.prefetchTargets, l.prefetched = l.allPrefetchTargets, prefetchedReads{}
	l.sizer = l.newPageSizer(demand, l.window.stageLayout)
	if !l.step.MustExist || hasStoreFilter(l.step) {
		demand = demand.toEstimate()
	}
	l.input.open(demand)
}

func hasStoreFilter(step *plan.Lookup) bool { return step.Pushdown != nil && step.Pushdown.HasFilter() }

func (l *lookup) next(isRequired bool) (event, error) {
	if !l.cursor.advance() && !l.advanceWithinPage() {
		if e, err := l.advanceToNextPage(isRequired); e != eventRow {
			return e, err
		}
	}
	row := l.query.row
	l.emittedRowCount++
	l.window.chunks[0].rows.restoreRow(l.cursorRowIndex, row)
	if partial := l.step.Partial; partial != nil {
		row[partial.Slot] = l.cursor.takePartial()
	}
	l.scratch = l.scratch[:0]
	return eventRow, l.step.Decoder.Decode(l.cursor.key, l.cursor.value, row, &l.scratch)
}

// advanceWithinPage moves the cursor over the positions that its page has completed, up to one with an entry, and
// reports whether there was one. So a lookup decides what to read once per page, and not once per row.
func (l *lookup) advanceWithinPage() bool {
	if l.cursor.page == nil || l.extent != nil {
		return false
	}
	for c := l.window.chunks[0]; c.headIndex < len(c.positions) && !c.isDivided; {
		head := &c.positions[c.headIndex]
		hasEntries := head.state == positionReady && head.page == l.cursor.page && !head.hasMore
		if head.backlog != nil || !hasEntries && head.state != positionDone {
			break
		}
		l.finishHead(head)
		if hasEntries {
			l.cursorRowIndex = int(head.rowIndex)
			l.cursor.takeFromSamePage(head)
			return l.cursor.advance()
		}
	}
	return false
}

// advanceToNextPage returns eventRow once the cursor has an entry.
func (l *lookup) advanceToNextPage(isRequired bool) (event, error) {
	for !l.cursor.advance() {
		l.cursor.close(l.fetcher)
		head, err := l.findHead(isRequired)
		if head == nil {
			return eventPending, err
		}
		first, hasProgress := l.window.chunks[0], true
		switch {
		case head.state == positionReady || head.backlog != nil:
			err = l.takeHeadReply(head)
		case head.state == positionDone:
			l.finishHead(head)
		case head.state == positionGroupEnd:
			first.headIndex++
			first.rows.restoreRow(int(head.rowIndex), l.query.row)
			if head.groupEnd == eventQueryEnd {
				// The slots still refer to the chunk's values, so its buffers are not recycled.
				l.window.dropLastChunk()
			}
			return head.groupEnd, nil
		case head.state == positionUnrequested:
			hasProgress, err = l.requestHead(head, isRequired)
		default:
			hasProgress, err = l.pollHead(head)
		}
		if !hasProgress || err != nil {
			return eventPending, err
		}
	}
	return eventRow, nil
}

// findHead returns the head position, or nil if the input has nothing to give yet.
func (l *lookup) findHead(isRequired bool) (*position, error) {
	w := &l.window
	for len(w.chunks) == 0 || w.chunks[0].headIndex == len(w.chunks[0].positions) {
		if len(w.chunks) > 0 {
			w.removeFirstChunk()
			if len(w.chunks) > 0 {
				if err := l.readAhead(); err != nil {
					return nil, err
				}
			}
			continue
		}
		if l.input.isEnded {
			return nil, l.input.err
		}
		if l.sizer.isLazy && !isRequired || !l.addChunk(isRequired) && !l.input.isEnded {
			return nil, nil
		}
	}
	return &w.getPositionsFromHead()[0], nil
}

func (l *lookup) finishHead(head *position) {
	l.window.chunks[0].headIndex++
	if head.end != nil {
		l.sizer.finishedSpanCount++
	}
}

// takeHeadReply moves the oldest reply of the head into the cursor.
func (l *lookup) takeHeadReply(head *position) error {
	l.extent = l.trackExtent(l.extent, head)
	l.recordStride(head)
	mayReadAhead := head.hasMore && head.backlog == nil && l.stride.keyCount == 0 && l.sizer.mayReadAhead(head)
	l.cursorRowIndex = int(head.rowIndex)
	l.cursor.take(l.fetcher, head)
	if head.state == positionDone && head.backlog == nil {
		l.finishHead(head)
	}
	if !mayReadAhead {
		return l.continueParts()
	}
	_, err := l.startHeadPage(head, false)
	return err
}

// requestHead starts a page that begins with the head, or divides the head, and reports whether it did.
// Only a required pull may take memory from other stages; otherwise two stages could discard each other's
// pages forever.
func (l *lookup) requestHead(head *position, isRequired bool) (bool, error) {
	if l.sizer.isLazy && !isRequired {
		return false, nil
	}
	l.sizer.endLazinessIfLong(l.window.positionCount)
	if isDivided, err := l.divideHead(head); isDivided {
		return true, err
	}
	if isRequired && (head.stallCount > 0 || l.account.totalBytes > l.account.readAheadBytes) {
		l.freeMemoryForHead()
	}
	isStarted, err := l.startHeadPage(head, isRequired)
	if isStarted {
		l.sizer.recordRequiredPage(head, l.cursor.entryCount, len(l.window.getPositionsFromHead()))
	}
	return isStarted, err
}

// freeMemoryForHead discards the replies of the last chunks if they have taken the memory that the first one
// needs for the many positions that its replies left out. Those would take a round trip each (I15).
func (l *lookup) freeMemoryForHead() {
	const minStarvedCount = 8
	positions := l.window.getPositionsFromHead()
	if len(positions) <= minStarvedCount || positions[minStarvedCount].state != positionUnrequested {
		return
	}
	l.query.budget.releaseUnusedCapacity()
	for i := len(l.window.chunks) - 1; i > 0 && l.account.totalBytes > l.account.readAheadBytes*3/4; i-- {
		l.window.discardChunkReplies(l.window.chunks[i])
	}
}

func (l *lookup) startHeadPage(head *position, isRequired bool) (bool, error) {
	isStarted, err := l.request(l.window.getPositionsFromHead(), l.sizer.getPositionLimit(), &l.sizer, isRequired)
	if isStarted && err == nil && (head.pageCount > 0 || head.stallCount > 0) && !head.isStridePart {
		err = cmp.Or(l.continueParts(), l.continueLaterPositions())
	}
	return isStarted, err
}

// pollHead reports whether the requested head has changed its state.
func (l *lookup) pollHead(head *position) (bool, error) {
	done, err := l.poll(head)
	if !done && err == nil {
		err = cmp.Or(l.continueParts(), l.readAhead())
	}
	if head.state == positionRequested {
		l.query.awaitedPage = head.page
		return false, err
	}
	// The reply may have left positions out.
	l.window.chunks[0].requestIndex = 0
	return true, err
}

// readAhead requests the rest of the window and extends the window, as far as memory allows. It
// stops at the first position that does not fit, so that later ones cannot take its memory.
func (l *lookup) readAhead() error {
	if l.sizer.isLazy {
		return nil
	}
	for i := 0; i < len(l.window.chunks) || l.extendWindow(); i++ {
		c := l.window.chunks[i]
		if c.packed != nil && c.packed.page == nil {
			return nil
		}
		for c.requestIndex = max(c.requestIndex, c.headIndex); c.requestIndex < len(c.positions); c.requestIndex++ {
			// An unfinished position continues when the head does.
			if candidate := &c.positions[c.requestIndex]; candidate.state != positionUnrequested || candidate.needsOwnPage() {
				continue
			}
			if !l.hasCapacityForPage() {
				return nil
			}
			if isStarted, err := l.request(c.positions[c.requestIndex:], l.sizer.maxPositionLimit, &l.sizer, false); !isStarted || err != nil {
				return err
			}
		}
	}
	return nil
}

// hasCapacityForPage keeps read-ahead from spending a request on each row that frees its memory.
func (l *lookup) hasCapacityForPage() bool {
	a := l.account
	minFreeBytes := min(max(efficientChunkPositions*l.replyBytes, a.readAheadBytes/8), a.readAheadBytes/4)
	return a.totalBytes+minFreeBytes <= a.readAheadBytes && a.hasCapacity(a.shareBytes/2)
}

func (l *lookup) extendWindow() bool {
	if l.sizer.wasLazy && len(l.window.chunks) > l.window.positionCount/positionsPerSpareChunk {
		return false
	}
	l.window.packLastChunk(min(efficientChunkPositions, l.sizer.maxPositionLimit))
	// An input row cannot be discarded like a page, so it must leave the head memory for a reply of the same size.
	if l.account.totalBytes+2*l.window.lastRowBytes > l.account.readAheadBytes {
		return false
	}
	chunkCount := len(l.window.chunks)
	return !l.input.isEnded && chunkCount < maxWindowChunks && l.hasCapacityForPage() &&
		(chunkCount < shallowWindowChunks || l.query.hasWaitedFor(minDeepWindowWaitShare)) && l.addChunk(false)
}

// addChunk appends the events that the input has ready to the window, and reports whether there
// were any. Only the first pull can be required: with one position the lookup has work of its own.
func (l *lookup) addChunk(isRequired bool) bool {
	c, maxPositionCount := l.window.newChunk(), l.sizer.getPositionLimit()
	keyCapacity := cap(c.spans.Keys)
	for !l.input.isEnded && len(c.positions) < maxPositionCount && (len(c.positions) == 0 || l.mayExtendChunk(c)) {
		e, err := l.input.next(isRequired && len(c.positions) == 0)
		if err == nil && e == eventPending {
			break
		}
		if err == nil {
			err = l.window.appendEvent(c, e)
		}
		if err == nil && e == eventRow {
			for _, target := range l.prefetchTargets {
				target.addPrefetchedPositions()
			}
		}
		l.input.record(e, err)
	}
	l.startPrefetches()
	if len(c.positions) == 0 {
		l.window.freeChunk(c)
		return false
	}
	if len(l.window.chunks) > 0 || !l.window.isWithinShare(c) {
		c.trimBuffers()
	}
	c.updateBounds(keyCapacity)
	l.adoptPrefetchedReads(c)
	l.window.chunks = append(l.window.chunks, c)
	return true
}

// mayExtendChunk reports whether there is memory for another row, if that is as large as the mean of those in c.
func (l *lookup) mayExtendChunk(c *chunk) bool {
	a, positionCount := l.account, len(c.positions)
	pageBytes := len(c.spans.Keys) + l.getPageBytes(len(c.spans.List)+1, l.replyBytes)
	chunkBytes, maxBytes := c.reservedBytes+pageBytes, max(a.readAheadBytes/3, a.shareBytes)
	switch {
	case positionCount < efficientChunkPositions:
	case !l.window.mayPack():
		maxBytes /= 2
	case bits.OnesCount(uint(positionCount)) == 1 && (2*chunkBytes > maxBytes*3/4 || !a.hasCapacity(pageBytes+chunkBytes)):
		// A packed chunk pays for the whole capacity of its batch, so it grows only if it can double.
		return false
	}
	return chunkBytes <= maxBytes && a.hasCapacity(pageBytes+c.reservedBytes/c.rows.rowCount)
}

func (l *lookup) skipGroup(depth int) {
	w := &l.window
	l.cursor.close(l.fetcher)
	if w.skipToGroupEnd(depth) || !l.input.skipUnbufferedRows(depth, w.stageLayout) {
		return
	}
	c := w.newChunk()
	w.chunks = append(w.chunks, c)
	for end := event(depth); end >= eventQueryEnd && l.input.err == nil; end-- {
		l.input.err = w.appendEvent(c, end)
	}
}

// discardReadAhead releases every reply but the one in the cursor. The positions are requested again.
func (l *lookup) discardReadAhead() {
	l.dropPrefetchedReads()
	for _, c := range l.window.chunks {
		l.window.discardChunkReplies(c)
	}
}

func (l *lookup) close() {
	l.dropPrefetchedReads()
	l.cursor.close(l.fetcher)
	l.extent.releaseProbes()
	l.extent, l.emittedRowCount = nil, 0
	l.stride = keyStride{}
	roundTrip := l.query.longestWait
	if l.sizer.isConcurrent {
		roundTrip = sharedRoundTripTime
	}
	l.window.close()
	if l.sizer.firstRowLimit > 0 {
		l.estimates.learnDemand(&l.sizer, roundTrip)
	}
	l.scratch, l.input.err = resetSlice(l.scratch), nil
}
