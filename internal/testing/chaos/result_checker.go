package chaos

import (
	"fmt"
	"slices"

	"ordex.invalid/ordex.git/internal/testing/chaos/history"
)

// itemQuery is a query that returns items, with at least the columns stream_id, ordinal and id.
// If it has the column line, it is a left join with chaos_details, and line is its last sort key.
type itemQuery struct {
	sql string
	// getSortKey returns what ascends strictly from item to item.
	getSortKey func(item) [2]int64
	// isByOrdinal is set if any prefix of the result holds consecutive ordinals of each stream.
	isByOrdinal bool
	// limit, unless zero, keeps only the items with the highest ordinals.
	limit int64
}

// resultChecker verifies the rows of an itemQuery as they arrive, and reduces them to versions.
type resultChecker struct {
	query   *itemQuery
	event   *history.Event
	streams []int64
	spans   [itemStreamCount]ordinalSpan

	hasFailed bool
	rowCount  int64
	current   item
	// line is the last line of current, or 0 if the left join padded it.
	line     int64
	hasLines bool
}

type ordinalSpan struct {
	lowest, highest, count int64
}

// fail records the first violation; later ones would be its consequences.
func (r *resultChecker) fail(promise history.Promise, description string) {
	if !r.hasFailed {
		r.hasFailed = true
		r.event.AddViolation(promise, fmt.Sprintf("%s, at row %d of: %s", description, r.rowCount, r.query.sql))
	}
}

func (r *resultChecker) checkRow(values row) {
	r.rowCount++
	r.event.RowCount++
	if r.hasFailed {
		return
	}
	i := item{values.getNumber("stream_id"), values.getNumber("ordinal")}
	if !slices.Contains(r.streams, i.stream) || i.ordinal < 0 || !hasColumnsOf(values, i) {
		r.fail(history.Snapshot, fmt.Sprintf("no version of item %+v has the row %.60q", i, values.values))
		return
	}
	_, r.hasLines = values.get("line")
	if r.rowCount == 1 || i != r.current || !r.hasLines {
		r.startItem(i)
	}
	if r.hasLines {
		r.checkLine(max(values.getNumber("line"), 0), values.getNumber("value"))
	}
	if _, ok := values.get("version"); ok {
		r.event.Observe(i.stream, values.getNumber("version"))
	}
}

func hasColumnsOf(values row, i item) bool {
	_, hasTag := values.get("tag")
	payload, hasPayload := values.get("payload")
	paddingValue, hasPadding := values.get("padding")
	return values.getNumber("id") == i.getID() && (!hasTag || values.getNumber("tag") == i.getTag()) &&
		(!hasPayload || string(payload) == i.getPayload()) && (!hasPadding || string(paddingValue) == padding)
}

func (r *resultChecker) startItem(i item) {
	if r.rowCount > 1 {
		previousKey, key := r.query.getSortKey(r.current), r.query.getSortKey(i)
		switch comparison := slices.Compare(key[:], previousKey[:]); {
		case comparison == 0:
			r.fail(history.Completeness, fmt.Sprintf("item %+v is repeated", i))
		case comparison < 0:
			r.fail(history.Order, fmt.Sprintf("item %+v follows item %+v", i, r.current))
		}
		r.checkLinesComplete()
	}
	r.current, r.line = i, -1
	span := &r.spans[i.stream]
	if span.count == 0 {
		span.lowest = i.ordinal
	}
	span.lowest = min(span.lowest, i.ordinal)
	span.highest = max(span.highest, i.ordinal)
	span.count = span.count + 1
}

func (r *resultChecker) checkLine(line, value int64) {
	lineCount := r.current.getLineCount()
	switch {
	case line < r.line:
		r.fail(history.Order, fmt.Sprintf("line %d of item %+v follows line %d", line, r.current, r.line))
	case line == r.line || line != min(max(r.line, 0)+1, lineCount):
		r.fail(history.Completeness, fmt.Sprintf("item %+v has %d lines, but line %d follows line %d", r.current, lineCount, line, r.line))
	case line > 0 && value != r.current.getLineValue(line):
		r.fail(history.Snapshot, fmt.Sprintf("line %d of item %+v has the value %d", line, r.current, value))
	}
	r.line = line
}

func (r *resultChecker) checkLinesComplete() {
	if lineCount := r.current.getLineCount(); r.hasLines && r.line != lineCount {
		r.fail(history.Completeness, fmt.Sprintf("item %+v has %d of its %d lines", r.current, r.line, lineCount))
	}
}

// finish checks the result as a whole. The rows before an error must be a prefix of a right answer.
func (r *resultChecker) finish(isComplete bool) {
	if isComplete {
		r.checkLinesComplete()
	}
	for _, stream := range r.streams {
		span, windowSize := r.spans[stream], windowSizes[stream]
		expectedCount := windowSize
		if r.query.limit > 0 {
			expectedCount = min(windowSize, r.query.limit)
		}
		width, firstOrdinal := span.highest-span.lowest+1, span.highest+1-windowSize
		description := fmt.Sprintf("stream %d, of window size %d, returned %d items with ordinals %d to %d", stream, windowSize, span.count, span.lowest, span.highest)
		switch {
		case width > windowSize:
			r.fail(history.Snapshot, description)
		case span.count > 0 && span.count != width && (isComplete || r.query.isByOrdinal):
			r.fail(history.Completeness, description)
		case !isComplete || r.hasFailed:
		case span.count != expectedCount || firstOrdinal%2 != 0:
			r.fail(history.Completeness, description)
		default:
			r.event.Observe(stream, firstOrdinal/2)
		}
	}
}
