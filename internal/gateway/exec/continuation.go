package exec

// continuations collects positions that earlier replies left unfinished into one page, which travels
// beside the page of the position that the query waits for (I26).
type continuations struct {
	fetcher *fetcher
	sizer   *pageSizer
	page    *page
	// maxCount limits the positions, and maxKeyCount the keys that they examine.
	maxCount, maxKeyCount int
}

func (f *fetcher) newContinuations(sizer *pageSizer, maxCount int) continuations {
	maxKeyCount := f.query.meter.getAllowance(false)
	if maxCount = min(maxCount, f.maxRequestPositions); !f.mayCopyProgram() {
		maxCount = 0
	}
	return continuations{fetcher: f, sizer: sizer, page: f.newPage(), maxCount: min(maxCount, maxKeyCount/minSpanKeyLimit), maxKeyCount: maxKeyCount}
}

// getContinuationBytes returns the byte cap of one of many unfinished positions.
func (f *fetcher) getContinuationBytes(member *position, sizer *pageSizer) int {
	capBytes := (2*f.replyBytes + 256) << min(2*member.pageCount+min(member.pageCount, 1), 12)
	if member.pageCount > 0 && sizer.firstRowLimit > 0 {
		entryBytes := max(f.replyBytes/sizer.firstRowLimit, len(member.start))
		capBytes = min(capBytes, 2*entryBytes*sizer.getRowLimit(member))
	}
	return max(min(capBytes, sizer.spanByteLimit), int(member.neededBytes))
}

// continueIf includes member if it is unfinished, and reports false once the page is full. needsMore decides
// about a span that holds a partial reply.
func (c *continuations) continueIf(member *position, needsMore func(*position) bool) bool {
	if member.state == positionRequested {
		// An error recurs when the query needs the position.
		_, _ = c.fetcher.poll(member)
	}
	if member.state == positionReady && member.hasMore && needsMore(member) {
		c.fetcher.moveReplyToBacklog(member)
	}
	return member.state != positionUnrequested || member.pageCount == 0 && member.stallCount == 0 || c.add(member)
}

// add includes an unrequested position, and reports whether it fit. Continuations leave half of the
// read-ahead to the head.
func (c *continuations) add(member *position) bool {
	f, p := c.fetcher, c.page
	capBytes := p.capBytes + f.getContinuationBytes(member, c.sizer)
	pageBytes := p.keyBytes + len(member.start) + len(member.end) + capBytes
	if len(p.positions) >= c.maxCount || f.account.totalBytes+pageBytes > f.account.readAheadBytes/2 && !f.step.Merge || !f.account.hasCapacity(pageBytes) {
		return false
	}
	p.addPosition(member)
	p.capBytes = capBytes
	return true
}

func (c *continuations) start() error {
	if len(c.page.positions) == 0 {
		c.fetcher.recyclePage(c.page)
		return nil
	}
	return c.fetcher.startPage(c.page, c.sizer, c.maxKeyCount)
}

// continueLaterPositions requests the rest of the unfinished positions that follow the head in its chunk.
func (l *lookup) continueLaterPositions() error {
	later := l.window.getPositionsFromHead()[1:]
	if len(later) == 0 {
		return nil
	}
	c := l.newContinuations(&l.sizer, l.sizer.getContinuationLimit())
	for i := range later {
		if !c.continueIf(&later[i], l.sizer.isBelowDemand) {
			break
		}
	}
	return c.start()
}
