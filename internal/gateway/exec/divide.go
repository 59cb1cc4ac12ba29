package exec

import "slices"

// maxSpanParts is the largest number of ranges of one span that are read at once.
const maxSpanParts = 256

// maxParallelPartCount is the number of long parts that have requests of their own, and so can use a core each.
const maxParallelPartCount = 8

// isSparseSpan reports whether the replies of a span keep stopping before their byte cap. Then its ranges
// are small or a filter drops most of their entries, and one range per round trip would be slow.
func isSparseSpan(span *position) bool { return span.pageCount >= 2 && span.neededBytes == 0 }

// divideHead puts the next ranges of the head span in front of it, as positions that are read in
// parallel, and reports whether it did. Their number doubles with each call, which bounds the work that
// a LIMIT can waste.
func (w *window) divideHead(head *position, isLazy bool) (bool, error) {
	row, first := w.query.row, w.chunks[0]
	partCount := min(1<<min(head.pageCount, 16), maxSpanParts)
	if !isLazy {
		partCount = max(partCount, 4*maxParallelPartCount)
	}
	partBytes := positionOverheadBytes + len(head.start) + len(head.end)
	// The parts may take only some of the capacity, since their replies need the rest.
	for partCount > 0 && !w.account.hasCapacity(4*partCount*partBytes) {
		partCount /= 2
	}
	boundaries := w.query.storage.FindBoundaries(head.start, head.end, w.step.Reverse, partCount)
	if len(boundaries) == 0 {
		return false, nil
	}
	c := w.newChunk()
	c.isDivided = true
	w.chunks = slices.Insert(w.chunks, 0, c)
	for _, boundary := range boundaries {
		part := position{start: head.start, end: boundary}
		if w.step.Reverse {
			part = position{start: boundary, end: head.end}
		}
		c.positions = append(c.positions, part)
		*w.getResumeBound(head) = boundary
	}
	if len(boundaries) < partCount && !isLazy {
		c.positions = append(c.positions, position{start: head.start, end: head.end})
		head.state = positionDone
	}
	head.pageCount = min(head.pageCount+1, maxPageCount)
	first.rows.restoreRow(int(head.rowIndex), row)
	return true, w.reserveForChunk(c, c.rows.appendRow(row)+len(c.positions)*partBytes)
}

// continueParts keeps the first unfinished parts of a divided span in flight, in half of the read-ahead.
func (l *lookup) continueParts() error {
	c, activeCount := l.window.chunks[0], 0
	if !c.isDivided || l.sizer.isLazy {
		return nil
	}
	for i := c.headIndex + 1; i < len(c.positions) && activeCount < maxParallelPartCount-1; i++ {
		part := &c.positions[i]
		if part.state == positionRequested {
			// An error recurs when the query needs the position.
			_, _ = l.poll(part)
		}
		if part.state == positionReady && part.hasMore {
			l.moveReplyToBacklog(part)
		}
		if part.state == positionUnrequested && part.pageCount+part.stallCount > 0 {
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
