package rowcache

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// Edges says how far a Window reaches.
type Edges uint8

const (
	// HasStart means that no entry of the prefix precedes the first of the window.
	HasStart Edges = 1 << iota
	// HasEnd means that no entry of the prefix follows the last of the window.
	HasEnd
	// IsFull means that the window cannot be extended within MaxBodyBytes.
	IsFull
	// IsWhole marks a window with all entries of its prefix.
	IsWhole = HasStart | HasEnd
)

const (
	windowHeaderBytes = 1 + 2
	// entryOverheadBytes is an entry's offset and key length.
	entryOverheadBytes = 2 + 2
)

// Window is the body of a span record: a run of consecutive entries under one prefix, in key order.
// Unless it IsWhole, it is not empty and has one edge.
//
//	edges u8 | count u16 | count+1 offsets u16 | entries: key length u16, key, value
type Window []byte

// GetEdges returns the reach of the window.
func (w Window) GetEdges() Edges { return Edges(w[0]) }

// Len returns the number of entries.
func (w Window) Len() int { return int(binary.LittleEndian.Uint16(w[1:])) }

// GetEntry returns the entry at index.
func (w Window) GetEntry(index int) (key, value []byte) {
	offsets := binary.LittleEndian.Uint32(w[windowHeaderBytes+2*index:])
	entry := w[uint16(offsets) : offsets>>16]
	keyEnd := 2 + int(binary.LittleEndian.Uint16(entry))
	return entry[2:keyEnd], entry[keyEnd:]
}

// Prefetch loads what a scan of one page from either end touches, so that those cache misses overlap.
// The result only keeps the loads from being optimized away.
func (w Window) Prefetch(isReversed bool) (sum uint64) {
	const pageBytes = 24 * cacheLineBytes
	firstEntry := min(windowHeaderBytes+2*(w.Len()+1), len(w)-1)
	sum = uint64(w[max(firstEntry-2*cacheLineBytes, 0)]) + uint64(w[max(firstEntry-cacheLineBytes, 0)]) + uint64(w[len(w)-1])
	page := w[firstEntry:min(firstEntry+pageBytes, len(w))]
	if sum += uint64(page[0]); isReversed {
		page = w[max(len(w)-pageBytes, firstEntry):]
	}
	for offset := 0; offset < len(page); offset += cacheLineBytes {
		sum += uint64(page[offset])
	}
	return sum
}

func (w Window) isBelow(index int, key []byte) bool {
	stored, _ := w.GetEntry(index)
	return bytes.Compare(stored, key) < 0
}

// Search returns the number of entries below key. Most bounds lie outside the entries, so it tries
// both ends first.
func (w Window) Search(key []byte) int {
	count := w.Len()
	if count == 0 || !w.isBelow(0, key) {
		return 0
	}
	if w.isBelow(count-1, key) {
		return count
	}
	low, high := 1, count-1
	for low < high {
		if middle := (low + high) / 2; w.isBelow(middle, key) {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// WindowBuilder collects copies of entries for a Window. The zero value is ready.
type WindowBuilder struct {
	entries []byte
	ends    []int
}

// Reset removes all entries.
func (b *WindowBuilder) Reset() { b.entries, b.ends = b.entries[:0], b.ends[:0] }

// Len returns the number of entries.
func (b *WindowBuilder) Len() int { return len(b.ends) }

func (b *WindowBuilder) getSize() int { return windowHeaderBytes + 2*(len(b.ends)+1) + len(b.entries) }

// Add appends an entry, unless it would take the window above maxBytes.
func (b *WindowBuilder) Add(key, value []byte, maxBytes int) bool {
	if b.getSize()+entryOverheadBytes+len(key)+len(value) > min(maxBytes, MaxBodyBytes) {
		return false
	}
	b.entries = appendEntry(b.entries, key, value)
	b.ends = append(b.ends, len(b.entries))
	return true
}

// AppendWindow appends the window. isReversed says that the entries were added in descending order.
func (b *WindowBuilder) AppendWindow(buffer []byte, edges Edges, isReversed bool) []byte {
	start, count := len(buffer), len(b.ends)
	buffer = slices.Grow(buffer, b.getSize())[:start+b.getSize()]
	window := buffer[start:]
	window[0] = byte(edges)
	binary.LittleEndian.PutUint16(window[1:], uint16(count))
	offset := windowHeaderBytes + 2*(count+1)
	for index := range count {
		binary.LittleEndian.PutUint16(window[windowHeaderBytes+2*index:], uint16(offset))
		source, entryStart := index, 0
		if isReversed {
			source = count - 1 - index
		}
		if source > 0 {
			entryStart = b.ends[source-1]
		}
		offset += copy(window[offset:], b.entries[entryStart:b.ends[source]])
	}
	binary.LittleEndian.PutUint16(window[windowHeaderBytes+2*count:], uint16(offset))
	return buffer
}

// Covers reports whether w knows if key exists.
func (w Window) Covers(key []byte) bool {
	edges := w.GetEdges()
	if edges&HasStart == 0 {
		first, _ := w.GetEntry(0)
		return bytes.Compare(first, key) <= 0
	}
	return edges&HasEnd != 0 || !w.isBelow(w.Len()-1, key)
}

// getOffset returns where the entry at index starts, or for Len where the last one ends.
func (w Window) getOffset(index int) int {
	return int(binary.LittleEndian.Uint16(w[windowHeaderBytes+2*index:]))
}

// AppendChanged appends a copy of w in which key, which w covers, has value or is absent. Above
// maxBytes the copy loses the entries farthest from its edge. If that includes key, or no valid
// window is left, it appends nothing.
func (w Window) AppendChanged(buffer, key, value []byte, exists bool, maxBytes int) []byte {
	// The copy has the old entries in [low, position) and in [next, high), and the new one between.
	edges, position := w.GetEdges(), w.Search(key)
	low, next, high := 0, position, w.Len()
	if position < high {
		if stored, _ := w.GetEntry(position); bytes.Equal(stored, key) {
			next++
		}
	}
	newCount, newBytes := 0, 0
	if exists {
		newCount, newBytes = 1, 2+len(key)+len(value)
	}
	getCount := func() int { return position - low + newCount + high - next }
	getHeadBytes := func() int { return windowHeaderBytes + 2*(getCount()+1) }
	isTail := edges&HasEnd != 0
	for getHeadBytes()+w.getOffset(position)-w.getOffset(low)+newBytes+w.getOffset(high)-w.getOffset(next) > min(maxBytes, MaxBodyBytes) {
		switch edges = edges&IsFull | GetNearEdge(isTail); {
		case isTail && low < position:
			low++
		case !isTail && high > next:
			high--
		default:
			return buffer
		}
	}
	if getCount() == 0 && edges&IsWhole != IsWhole {
		return buffer
	}

	buffer = binary.LittleEndian.AppendUint16(append(buffer, byte(edges)), uint16(getCount()))
	shift := getHeadBytes() - w.getOffset(low)
	for index := low; index < position+newCount; index++ {
		buffer = binary.LittleEndian.AppendUint16(buffer, uint16(w.getOffset(index)+shift))
	}
	shift += w.getOffset(position) + newBytes - w.getOffset(next)
	for index := next; index <= high; index++ {
		buffer = binary.LittleEndian.AppendUint16(buffer, uint16(w.getOffset(index)+shift))
	}
	if buffer = append(buffer, w[w.getOffset(low):w.getOffset(position)]...); exists {
		buffer = appendEntry(buffer, key, value)
	}
	return append(buffer, w[w.getOffset(next):w.getOffset(high)]...)
}

func appendEntry(buffer, key, value []byte) []byte {
	return append(append(binary.LittleEndian.AppendUint16(buffer, uint16(len(key))), key...), value...)
}

// GetNearEdge returns the edge at which a scan in one direction begins.
func GetNearEdge(isReversed bool) Edges {
	if isReversed {
		return HasEnd
	}
	return HasStart
}
