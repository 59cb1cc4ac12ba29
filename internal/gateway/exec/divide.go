package exec

import "slices"

// maxSpanParts is the largest number of ranges of one span that are read at once.
const maxSpanParts = 256

// isSparseSpan reports whether the replies of a span keep stopping before their byte cap. Then its ranges
// are small or a filter drops most of their entries, and one range per round trip would be slow.
func isSparseSpan(span *position) bool { return span.pageCount >= 2 && span.neededBytes == 0 }

// divideHead puts the next ranges of the head span in front of it, as positions that are read in
// parallel, and reports whether it did. Their number doubles with each call, which bounds the work that
// a LIMIT can waste.
func (w *window) divideHead(head *position) (bool, error) {
	row, first := w.query.row, w.chunks[0]
	partCount := min(1<<min(head.pageCount, 16), maxSpanParts)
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
	w.chunks = slices.Insert(w.chunks, 0, c)
	for _, boundary := range boundaries {
		part := position{start: head.start, end: boundary}
		if w.step.Reverse {
			part = position{start: boundary, end: head.end}
		}
		c.positions = append(c.positions, part)
		*w.getResumeBound(head) = boundary
	}
	head.pageCount = min(head.pageCount+1, maxPageCount)
	first.rows.restoreRow(int(head.rowIndex), row)
	return true, w.reserveForChunk(c, c.rows.appendRow(row)+len(boundaries)*partBytes)
}
