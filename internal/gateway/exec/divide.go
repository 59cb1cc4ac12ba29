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
func (l *lookup) divideHead(head *position) (bool, error) {
	row, first := l.query.row, l.window[0]
	partCount := min(1<<min(head.pageCount, 16), maxSpanParts)
	partBytes := positionOverheadBytes + len(head.start) + len(head.end)
	// The parts may take only some of the room, since their replies need the rest.
	for partCount > 0 && !l.account.hasRoom(4*partCount*partBytes) {
		partCount /= 2
	}
	boundaries := l.query.storage.FindBoundaries(head.start, head.end, l.step.Reverse, partCount)
	if len(boundaries) == 0 {
		return false, nil
	}
	s := l.newSegment()
	l.window = slices.Insert(l.window, 0, s)
	for _, boundary := range boundaries {
		part := position{start: head.start, end: boundary}
		if l.step.Reverse {
			part = position{start: boundary, end: head.end}
		}
		s.positions = append(s.positions, part)
		*l.getResumeBound(head) = boundary
	}
	head.pageCount = min(head.pageCount+1, maxPageCount)
	first.rows.restoreRow(int(head.rowIndex), row)
	return true, l.reserveForSegment(s, s.rows.appendRow(row)+len(boundaries)*partBytes)
}
