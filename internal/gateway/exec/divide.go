package exec

import (
	"bytes"
	"cmp"
	"slices"

	"ordex.invalid/ordex.git/internal/gateway/kv"
)

// maxSpanParts is the largest number of ranges of one span that are read at once.
const maxSpanParts = 256

// maxParallelPartCount is the number of long parts per store that have requests of their own, and so can use a core each.
// The read-ahead holds only that many large replies in all.
const maxParallelPartCount = 8

const (
	// strideKeyCount is the most keys that a request examines while it is the only one of its span, and a span
	// is divided by its stride after minStrideKeyCount keys in one reply.
	strideKeyCount, minStrideKeyCount = 8 << 10, 1 << 10
	// maxStridePageCount is the last reply of a span that is kept short for that.
	maxStridePageCount = 3
	// The bounds of the keys of a part whose reply is small. Between them it has an eighth of those read so far.
	minPartKeyCount, maxPartKeyCount = 6 << 10, 128 << 10
	// maxSpreadStoreCount is the size of a cluster up to which one zone has too few stores for the parts of a span.
	maxSpreadStoreCount = zoneCount * maxParallelPartCount
	zoneCount           = 3
)

// isSparseSpan reports whether the replies of a span keep stopping before their byte cap. Then its ranges
// are small or a filter drops most of their entries, and one range per round trip would be slow.
func isSparseSpan(span *position) bool { return span.pageCount >= 2 && span.neededBytes == 0 }

// recordStride precedes the move of the head's partial reply into the cursor.
func (l *lookup) recordStride(head *position) {
	l.stride = keyStride{wasLong: head.hasMore && l.stride.wasLong}
	// A part that was a little too long is not divided again.
	if head.backlog != nil || !head.hasMore || len(head.page.positions) > 1 || head.isStridePart && head.pageCount == 0 {
		return
	}
	if l.sizer.isLazy || l.sizer.isConcurrent || l.sizer.firstRowLimit > 0 || l.sizer.keyCount < strideKeyCount/2 ||
		l.query.meter.getAllowance(false) < maxParallelPartCount*minPartKeyCount/2 {
		return
	}
	if keyCount := head.page.batch.Stats().KeysRead; keyCount >= minStrideKeyCount {
		l.stride = measureStride(*l.getResumeBound(head), head.resumeKey, keyCount, len(head.data))
		l.stride.wasLong = true
	}
}

// divideHead splits the next parts off a long head span, and reports whether it did. The parts are its ranges if
// those are small or are on many stores, and otherwise multiples of its stride.
func (l *lookup) divideHead(head *position) (bool, error) {
	stride := l.stride
	l.stride = keyStride{wasLong: stride.wasLong}
	// Numbers soon stop growing in width, so the next reply may have a distance.
	if head.pageCount == 0 || stride.keyCount == 0 && !isSparseSpan(head) || stride.keyCount > 0 && stride.distance == 0 && head.pageCount <= maxStridePageCount {
		return false, nil
	}
	// The number doubles with each division, which bounds the work that a LIMIT can waste.
	partCount := min(1<<min(head.pageCount, 16), maxSpanParts)
	if !l.sizer.isLazy {
		partCount = max(partCount, 4*maxParallelPartCount)
	}
	// The parts may take only some of the capacity, since their replies need the rest.
	for partCount > 0 && !l.account.hasCapacity(4*partCount*getPartBytes(head)) {
		partCount /= 2
	}
	var boundaries [][]byte
	if isSparseSpan(head) {
		boundaries = l.query.storage.FindBoundaries(head.start, head.end, l.step.Reverse, partCount)
	}
	if stride.keyCount > 0 && (len(boundaries) < partCount || l.query.storage.CountStores() <= maxSpreadStoreCount) {
		if isDivided, err := l.divideByStride(head, stride, partCount); isDivided {
			return true, err
		}
	}
	if len(boundaries) == 0 {
		return false, nil
	}
	if (stride.wasLong || head.isStridePart) && l.query.storage.CountStores() <= maxSpreadStoreCount {
		l.partKeyCount, l.partReplyBytes = maxPartKeyCount, l.getMaxPartBytes()
		// Smaller reservations let more parts run at once.
		if expectedBytes := l.query.receivedBytes * maxPartKeyCount / max(l.examinedKeyCount, 1); expectedBytes < l.partReplyBytes/8 {
			l.partReplyBytes /= 4
		}
		return true, l.splitIntoStrideParts(head, boundaries)
	}
	return true, l.window.splitHead(head, boundaries, len(boundaries) < partCount && !l.sizer.isLazy)
}

func (l *lookup) divideByStride(head *position, stride keyStride, maxPartCount int) (bool, error) {
	maxBytes := l.getMaxPartBytes()
	partKeyCount := min(max(l.examinedKeyCount/6, minPartKeyCount), maxPartKeyCount)
	if fittingCount := maxBytes * 3 / 4 * stride.keyCount / max(stride.replyBytes, 1); fittingCount < partKeyCount {
		// With little memory, all parts together would hold no more than one page of the whole span.
		if fittingCount < minStrideKeyCount/4 || maxParallelPartCount*maxBytes < 4*maxSpanPageBytes {
			return false, nil
		}
		partKeyCount = fittingCount
	}
	l.partKeyCount = partKeyCount
	l.partReplyBytes = min(2*stride.replyBytes*partKeyCount/stride.keyCount+minSpanPageBytes, maxBytes)
	partCount := min(max(4*l.examinedKeyCount/partKeyCount, maxParallelPartCount), maxPartCount)
	boundaries := stride.listBoundaries(head.start, head.end, l.step.Reverse, partKeyCount, partCount)
	if len(boundaries) == 0 {
		return false, nil
	}
	return true, l.splitIntoStrideParts(head, boundaries)
}

func (l *lookup) getMaxPartBytes() int {
	return min(l.sizer.spanByteLimit, l.account.readAheadBytes/(2*maxParallelPartCount))
}

func (l *lookup) splitIntoStrideParts(head *position, boundaries [][]byte) error {
	err := l.window.splitHead(head, boundaries, true)
	parts := l.window.chunks[0].positions
	for i := range parts {
		parts[i].isStridePart = true
	}
	// The first reply of the rest of the span gives the next stride.
	parts[len(parts)-1].pageCount = 1
	return err
}

func getPartBytes(span *position) int { return positionOverheadBytes + len(span.start) + len(span.end) }

// splitHead puts the parts of the head span up to each of boundaries in front of it, and also its rest if movesRest is set.
func (w *window) splitHead(head *position, boundaries [][]byte, movesRest bool) error {
	row, first := w.query.row, w.chunks[0]
	c := w.newChunk()
	c.isDivided = true
	w.chunks = slices.Insert(w.chunks, 0, c)
	// The parts can outlive the chunk of the head, and the cursor's resume key.
	head.start, head.end = bytes.Clone(head.start), bytes.Clone(head.end)
	for _, boundary := range boundaries {
		part := position{start: head.start, end: boundary}
		if w.step.Reverse {
			part = position{start: boundary, end: head.end}
		}
		c.positions = append(c.positions, part)
		*w.getResumeBound(head) = boundary
	}
	if movesRest {
		c.positions = append(c.positions, position{start: head.start, end: head.end})
		head.state = positionDone
	}
	head.pageCount = min(head.pageCount+1, maxPageCount)
	first.rows.restoreRow(int(head.rowIndex), row)
	err := w.reserveForChunk(c, c.rows.appendRow(row)+len(c.positions)*getPartBytes(head))
	if movesRest && first.isDivided && first.headIndex == len(first.positions)-1 {
		w.chunks = slices.Delete(w.chunks, 1, 2)
		w.freeChunk(first)
	}
	return err
}

// continueParts keeps the first unfinished parts of a divided span in flight, in half of the read-ahead.
func (l *lookup) continueParts() error {
	c, activeCount := l.window.chunks[0], 0
	if !c.isDivided || l.sizer.isLazy {
		return nil
	}
	storeCount := max(l.query.storage.CountStores(), 1)
	if storeCount > maxSpreadStoreCount {
		storeCount /= zoneCount
	}
	for i := c.headIndex + 1; i < len(c.positions) && activeCount < storeCount*maxParallelPartCount-1; i++ {
		part := &c.positions[i]
		if part.state == positionRequested {
			// An error recurs when the query needs the position.
			_, _ = l.poll(part)
		}
		if isRest := part.isStridePart && i == len(c.positions)-1; part.state == positionReady && part.hasMore && !isRest {
			l.moveReplyToBacklog(part)
		}
		if part.state == positionUnrequested && (part.pageCount+part.stallCount > 0 || part.isStridePart) {
			if l.account.totalBytes > l.account.readAheadBytes/2 {
				return nil
			}
			if isStarted, err := l.request(c.positions[i:], 1, &l.sizer, false); !isStarted || err != nil {
				return err
			}
		}
		if part.state == positionRequested {
			activeCount++
		}
	}
	return nil
}

// limitLongSpan ends the only position of a request early enough for it to be divided.
func (f *fetcher) limitLongSpan(span *position, options *kv.ReadOptions) {
	keyLimit := strideKeyCount
	switch {
	case span.isStridePart && span.pageCount == 0:
		keyLimit = f.partKeyCount + f.partKeyCount/2
		f.spreadOverReplicas(options)
	case span.isStridePart:
		keyLimit = f.partKeyCount << min(span.pageCount-1, 4)
		f.spreadOverReplicas(options)
	case span.end == nil || span.pageCount > maxStridePageCount || span.pageCount == 0 && f.query.keyCount < strideKeyCount:
		return
	}
	options.SpanKeyLimit = min(cmp.Or(options.SpanKeyLimit, keyLimit), keyLimit)
}

// spreadOverReplicas lets the requests for consecutive keys take turns among the replicas, in a small cluster.
func (f *fetcher) spreadOverReplicas(options *kv.ReadOptions) {
	if q := f.query; q.storage.CountStores() <= maxSpreadStoreCount {
		q.spreadPartCount++
		options.Bulk, options.SpreadNumber = true, q.spreadPartCount
	}
}
