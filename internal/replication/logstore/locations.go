package logstore

// location is where an encoded entry is on disk.
type location struct{ segment, offset, size uint32 }

const locationsPerPage = 1024

// locationList is a double-ended queue in pages. A single slice would be copied whenever it grows,
// which stops the Raft loops of all replicas at the same index (journal/measurements/soak.md).
type locationList struct {
	// All pages but the last are full.
	pages [][]location
	// droppedCount is the number of unused locations at the start of the first page.
	droppedCount int
	count        int
}

func (l *locationList) get(index int) location {
	index += l.droppedCount
	return l.pages[index/locationsPerPage][index%locationsPerPage]
}

func (l *locationList) add(at location) {
	pageIndex := (l.droppedCount + l.count) / locationsPerPage
	if pageIndex == len(l.pages) {
		l.pages = append(l.pages, nil)
	}
	l.pages[pageIndex] = append(l.pages[pageIndex], at)
	l.count++
}

func (l *locationList) dropFirst(count int) {
	l.count -= count
	l.droppedCount += count
	pageCount := l.droppedCount / locationsPerPage
	clear(l.pages[:pageCount])
	l.pages, l.droppedCount = l.pages[pageCount:], l.droppedCount%locationsPerPage
}

// dropLast requires a positive count.
func (l *locationList) dropLast(count int) {
	l.count -= count
	end := l.droppedCount + l.count
	lastPageIndex := end / locationsPerPage
	clear(l.pages[lastPageIndex+1:])
	l.pages = l.pages[:lastPageIndex+1]
	l.pages[lastPageIndex] = l.pages[lastPageIndex][:end%locationsPerPage]
}
