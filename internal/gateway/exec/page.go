package exec

import (
	"bytes"
	"unsafe"

	"ordex.invalid/ordex.git/internal/gateway/kv"
)

const (
	// minSharingPositions is the least page in which looking for repeated points pays.
	minSharingPositions = 96
	// maxBusyWaitShare is the share of its time that a query may wait while its goroutine limits its speed.
	maxBusyWaitShare = 0.3
	// pagePositionBytes covers an element of page.positions and of page.itemIndexes.
	pagePositionBytes = 12
	// bulkThresholdBytes is the amount of reply data after which a query's reads count as bulk traffic.
	bulkThresholdBytes = 2 << 20
	// bulkThresholdKeyCount is the same for the keys of one lookup.
	bulkThresholdKeyCount = 32 << 10
)

// page is one request of a lookup for some positions, and the memory of their replies.
type page struct {
	batch     *batch
	sizer     *pageSizer
	positions []*position
	// itemIndexes has the item of batch for each position. Positions with the same point can share one.
	itemIndexes []int32
	// referenceCount counts the positions, backlogs and cursors that need the page.
	referenceCount     int
	keyBytes, capBytes int
	spanCount          int
	// neededBytes is the greatest of the positions.
	neededBytes int
	isInFlight  bool
	// isCoalesced reports that one span covers all positions, whose keys have keyLength bytes and numbers from firstKeyNumber on.
	isCoalesced    bool
	keyLength      int
	firstKeyNumber uint64
	// meter, unless it is nil, is charged with reservedKeyCount keys more than the positions until the reply tells the real number.
	meter            *keyMeter
	reservedKeyCount int
	// roundTripNumber is 1 + the roundTripCount of the query, or of its task, when it was requested.
	roundTripNumber int
}

// batch is one kv batch. It has one page, or the pages that concurrent tasks request between two waits (I26).
type batch struct {
	readBatch
	fetcher                             *fetcher
	options                             kv.ReadOptions
	isStarted                           bool
	pageCount, itemCount, reservedBytes int
	// programCopyBytes is its part of fetcher.programCopyBytes.
	programCopyBytes int
	// expectedKeyCount counts the points and the row limits of the spans.
	expectedKeyCount int
	// unusedBytes sums the caps of the settled pages less their replies.
	unsettledPageCount, unusedBytes int
	// pendingPassNumber is that of the last pass in which a task found the batch incomplete.
	pendingPassNumber int
}

func (f *fetcher) newPage() *page { return takeOrAllocate(f.freePages) }

// recyclePage clears the positions, which would keep their chunks allocated.
func (f *fetcher) recyclePage(p *page) {
	clear(p.positions[:cap(p.positions)])
	if cap(p.positions) > efficientChunkPositions || f.query.isConcurrent {
		p.positions, p.itemIndexes = trimSlice(p.positions), trimSlice(p.itemIndexes)
	}
	p.clearPositions()
	f.freePages.put(p, int(unsafe.Sizeof(*p))+pagePositionBytes*cap(p.positions))
}

func (p *page) clearPositions() {
	*p = page{positions: p.positions[:0], itemIndexes: p.itemIndexes[:0]}
}

func (p *page) addPosition(member *position) {
	p.positions = append(p.positions, member)
	p.neededBytes = max(p.neededBytes, int(member.neededBytes))
	p.keyBytes += len(member.start) + len(member.end)
	if member.end != nil {
		p.spanCount++
	}
}

// startPage reserves the memory of p and requests it. Under a meter, it examines at most maxKeyCount keys.
func (f *fetcher) startPage(p *page, sizer *pageSizer, maxKeyCount int) error {
	q := f.query
	if err := q.checkCanceled(); err != nil {
		return err
	}
	if err := f.account.reserve(q.ctx, p.keyBytes+p.capBytes); err != nil {
		return err
	}
	isShared := q.isConcurrent && (q.budget.isSpeculative || p.positions[0].stallCount < maxStallCount)
	copyBytes, err := f.reserveProgramCopies(len(p.positions), isShared)
	if err != nil {
		f.account.release(p.keyBytes + p.capBytes)
		return err
	}
	b := f.getBatch(len(p.positions), isShared)
	b.programCopyBytes += copyBytes
	b.pageCount++
	b.expectedKeyCount += len(p.positions) - p.spanCount
	b.unsettledPageCount++
	b.reservedBytes += p.keyBytes + p.capBytes
	b.options.MaxBytes += p.capBytes
	p.batch, p.referenceCount = b, len(p.positions)
	p.isInFlight = true
	p.sizer = sizer
	if q.meter != nil {
		spanKeyLimit := max(maxKeyCount/len(p.positions), minSpanKeyLimit)
		b.options.SpanKeyLimit = max(b.options.SpanKeyLimit, spanKeyLimit)
		if rowLimit := sizer.getRowLimit(p.positions[0]); rowLimit > 0 && !hasStoreFilter(f.step) {
			spanKeyLimit = min(spanKeyLimit, rowLimit)
		}
		p.meter, p.reservedKeyCount = q.meter, p.spanCount*(spanKeyLimit-1)
		p.meter.charge(len(p.positions)+p.reservedKeyCount, p.reservedKeyCount)
	}
	if len(p.positions) == 1 && !isShared {
		f.limitLongSpan(p.positions[0], &b.options)
	}
	p.roundTripNumber = q.roundTripCount + 1
	if isShared || !f.tryCoalesce(p, sizer) {
		f.addItems(p, sizer)
	}
	if isShared && b.expectedKeyCount < maxChunkPositions && b.itemCount < f.maxRequestPositions {
		return nil
	}
	if isShared {
		// A store ends a request after some thousand keys, and the rest would need another round trip.
		f.sharedBatch = nil
	}
	b.start()
	return nil
}

func (f *fetcher) getBatch(itemCount int, isShared bool) *batch {
	if isShared && f.sharedBatch != nil {
		return f.sharedBatch
	}
	q, b := f.query, takeOrAllocate(f.freeBatches)
	*b = batch{
		readBatch: q.storage.newBatch(itemCount), fetcher: f,
		options: kv.ReadOptions{Reverse: f.step.Reverse, Program: f.program, Bulk: q.receivedBytes > bulkThresholdBytes || f.examinedKeyCount > bulkThresholdKeyCount},
	}
	if isShared {
		f.sharedBatch, q.hasSharedBatch = b, true
	}
	return b
}

func (b *batch) start() {
	b.isStarted = true
	b.options.IsCallerBusy = b.options.Bulk && !b.fetcher.query.hasWaitedFor(maxBusyWaitShare)
	b.Start(b.options)
}

// pollOncePerPass gives all concurrent tasks of a pass the same answer. If the later ones saw a reply
// that the earlier ones had missed, the two sets would send separate batches from then on.
func (b *batch) pollOncePerPass() (done bool, err error) {
	q := b.fetcher.query
	if !b.isStarted || q.isConcurrent && b.pendingPassNumber == q.passNumber {
		return false, nil
	}
	done, err = b.Poll()
	if !done && q.isConcurrent {
		b.pendingPassNumber = q.passNumber
	}
	return done, err
}

// startSharedBatches sends what concurrent tasks have requested.
func (q *Query) startSharedBatches() {
	q.hasSharedBatch = false
	for _, f := range q.fetchers {
		if f.sharedBatch != nil {
			f.sharedBatch.start()
			f.sharedBatch = nil
		}
	}
}

// addItems adds the positions of p to its batch. The keys of a join often repeat, so a large page reads
// most of its points once.
func (f *fetcher) addItems(p *page, sizer *pageSizer) {
	b := p.batch
	for index, member := range p.positions {
		member.state, member.page = positionRequested, p
		if member.end != nil {
			rowLimit := sizer.getRowLimit(member)
			b.expectedKeyCount += rowLimit
			b.AddSpan(member.start, member.end, rowLimit)
		} else if earlier := f.findEqualPoint(p, index); earlier >= 0 {
			p.itemIndexes = append(p.itemIndexes, p.itemIndexes[earlier])
			continue
		} else {
			b.AddPoint(member.start)
		}
		p.itemIndexes = append(p.itemIndexes, int32(b.itemCount))
		b.itemCount++
	}
}

func (f *fetcher) releasePage(p *page) {
	p.referenceCount--
	if p.referenceCount == 0 {
		f.freePage(p)
	}
}

func (f *fetcher) freePage(p *page) {
	b := p.batch
	if p.isInFlight {
		// A page that was skipped will never tell its keys.
		p.meter.charge(-p.reservedKeyCount, -p.reservedKeyCount)
	}
	f.recyclePage(p)
	b.pageCount--
	if b.pageCount > 0 {
		return
	}
	if b == f.sharedBatch {
		f.sharedBatch = nil
	}
	stats := b.Stats()
	if stats.Requests > 0 {
		// A span without entries costs a seek, like an absent point.
		stats.KeysRead = max(stats.KeysRead, b.itemCount-stats.CacheHits)
	}
	f.recordBatch(stats)
	b.Release()
	f.releaseProgramCopies(b)
	f.account.release(b.reservedBytes)
	f.account.recordFlow(b.options.MaxBytes)
	*b = batch{}
	f.freeBatches.put(b, int(unsafe.Sizeof(*b)))
}

func (f *fetcher) recordBatch(stats kv.Stats) {
	f.query.keyCount += stats.KeysRead
	if f.profile != nil {
		f.profile.addBatch(stats)
	}
}

// findEqualPoint returns an earlier position of p with the point of that at index, or -1. It may miss one.
func (f *fetcher) findEqualPoint(p *page, index int) int {
	// The entries of an index refer to different rows.
	if len(p.positions) < minSharingPositions && (p.meter == nil || p.sizer.keyCount == 0) || f.step.MustExist {
		return -1
	}
	if f.lastPositions == nil {
		f.lastPositions = new([2 * maxChunkPositions]uint16)
	}
	key := p.positions[index].start
	_, number := splitKeyNumber(key)
	last := &f.lastPositions[number*hashMultiplier>>48%uint64(len(f.lastPositions))]
	// The element may be left from another page, so it is only a candidate.
	if earlier := int(*last); earlier < index && p.positions[earlier].end == nil && bytes.Equal(p.positions[earlier].start, key) {
		return earlier
	}
	*last = uint16(index)
	return -1
}
