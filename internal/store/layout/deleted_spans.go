package layout

import (
	"bytes"
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
)

// maxDeletedSpanCount bounds the spans of a group.
const maxDeletedSpanCount = 128

// DeletedSpan says that no key in [Start, End) has a live version at Timestamp or later. It says nothing of intents.
type DeletedSpan struct {
	Start, End []byte
	Timestamp  uint64
}

// DeletedSpans caches the runs of deleted keys that scans of a group have met, such as the head of a queue, so that later scans
// can seek past them. No merge removes those keys while a snapshot may need them. It is safe for concurrent use.
type DeletedSpans struct {
	mutex sync.Mutex
	// spans is sorted, disjoint and immutable.
	spans      atomic.Pointer[[]DeletedSpan]
	isChanging atomic.Bool
}

func (d *DeletedSpans) listAll() []DeletedSpan {
	if spans := d.spans.Load(); spans != nil {
		return *spans
	}
	return nil
}

// findOverlap returns the indexes [first, last) of the spans that overlap [start, end).
func findOverlap(spans []DeletedSpan, start, end []byte) (first, last int) {
	first = sort.Search(len(spans), func(index int) bool { return bytes.Compare(spans[index].End, start) > 0 })
	return first, first + sort.Search(len(spans)-first, func(index int) bool { return bytes.Compare(spans[first+index].Start, end) >= 0 })
}

// ListOverlapping returns the spans that overlap [start, end). A reader calls it after it has collected the intents.
func (d *DeletedSpans) ListOverlapping(start, end []byte) []DeletedSpan {
	spans := d.listAll()
	first, last := findOverlap(spans, start, end)
	return spans[first:last]
}

// Add caches span, unless isCurrent reports that its scan may have missed a version.
func (d *DeletedSpans) Add(span DeletedSpan, isCurrent func() bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	spans := d.listAll()
	// Concurrent scans find the same keys.
	index, last := findOverlap(spans, span.Start, span.End)
	if index < last || d.isChanging.Load() || !isCurrent() {
		return
	}
	span.Start, span.End = bytes.Clone(span.Start), bytes.Clone(span.End)
	d.publishSpans(slices.Concat(spans[:index], []DeletedSpan{span}, spans[index:]))
}

func (d *DeletedSpans) publishSpans(spans []DeletedSpan) {
	if len(spans) > maxDeletedSpanCount {
		spans = removeOldestSpan(spans)
	}
	d.spans.Store(&spans)
}

// removeOldestSpan prefers to join two adjacent spans. Recent ones stay apart, since a reader below the timestamp of a span cannot use any of it.
func removeOldestSpan(spans []DeletedSpan) []DeletedSpan {
	oldest, joined, joinedTimestamp := 0, 0, uint64(math.MaxUint64)
	for index := 1; index < len(spans); index++ {
		previous, span := spans[index-1], spans[index]
		if span.Timestamp < spans[oldest].Timestamp {
			oldest = index
		}
		if timestamp := max(previous.Timestamp, span.Timestamp); timestamp < joinedTimestamp && bytes.Equal(previous.End, span.Start) {
			joined, joinedTimestamp = index, timestamp
		}
	}
	if joined > 0 {
		spans[joined-1].End, spans[joined-1].Timestamp, oldest = spans[joined].End, joinedTimestamp, joined
	}
	return slices.Delete(spans, oldest, oldest+1)
}

// BeginChange keeps scans from adding spans until EndChange, which must follow the publication of the change to readers.
func (d *DeletedSpans) BeginChange() {
	if !d.isChanging.Load() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.isChanging.Store(true)
	}
}

// EndChange ends BeginChange, if that was called.
func (d *DeletedSpans) EndChange() { d.isChanging.CompareAndSwap(true, false) }

// RemoveKey is BeginChange for a new live version of key.
func (d *DeletedSpans) RemoveKey(key []byte) {
	d.BeginChange()
	spans := d.listAll()
	index, _ := findOverlap(spans, key, key)
	if index == len(spans) || bytes.Compare(key, spans[index].Start) < 0 {
		return
	}
	span, successor := spans[index], slices.Concat(key, []byte{0})
	parts := slices.DeleteFunc([]DeletedSpan{{span.Start, successor[:len(key)], span.Timestamp}, {successor, span.End, span.Timestamp}},
		func(part DeletedSpan) bool { return bytes.Equal(part.Start, part.End) })
	d.publishSpans(slices.Concat(spans[:index], parts, spans[index+1:]))
}
