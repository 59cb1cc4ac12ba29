package disk

import (
	"maps"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"ordex.invalid/ordex.git/internal/data/encoding"
)

const (
	// A span is bulk for bulkSpanTimeout after a batch has put minBulkSpanBytes into it.
	minBulkSpanBytes = 32 << 10
	bulkSpanTimeout  = 30 * time.Second
	// While the store has spilled intents, their tables remain. A table that reached across them would draw all into its compaction.
	spilledSpanTimeout = time.Hour
)

// writeSpan is a space of records, or one index in a space of versions.
type writeSpan struct {
	Space
	// indexID is 0 for the whole space.
	indexID uint32
}

// getBounds returns two Pebble keys without suffixes.
func (s writeSpan) getBounds() [2][]byte {
	if s.indexID == 0 {
		return [2][]byte{s.appendRecordKey(nil, nil), s.appendEnd(nil, nil)}
	}
	return [2][]byte{s.appendRecordKey(nil, encoding.AppendIndexID(nil, s.indexID)), s.appendRecordKey(nil, encoding.AppendIndexID(nil, s.indexID+1))}
}

// bulkSpans lists the spans that get tables of their own. Large writes mostly append to each of their spans, so that its
// tables do not overlap, and need no merging. A table with two spans would overlap all earlier ones (journal/decisions/large-writes.md).
type bulkSpans struct {
	mutex      sync.Mutex
	writeTimes map[writeSpan]time.Time
}

// countSpanBytes follows each put.
func (b *Batch) countSpanBytes(span writeSpan, byteCount int) {
	if span != b.span {
		b.span, b.spanBytes = span, 0
	}
	b.spanBytes += byteCount
	if spans := &b.db.bulkSpans; b.spanBytes >= minBulkSpanBytes && b.spanBytes-byteCount < minBulkSpanBytes {
		spans.mutex.Lock()
		defer spans.mutex.Unlock()
		spans.writeTimes[span] = time.Now()
	}
}

func (s *bulkSpans) isEmpty() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.writeTimes) == 0
}

// getSpanPolicy ends each table at the bounds of the bulk spans, and with its group, so that a damaged table costs one replica, and
// can be dropped without being read. Keys that share a Pebble prefix are different rows, so their values stay beside them.
func (db *DB) getSpanPolicy(firstKey []byte) (_ pebble.SpanPolicy, endKey []byte, _ error) {
	s, groupID, timeout := &db.bulkSpans, getGroupID(firstKey), bulkSpanTimeout
	if db.scheduler.hasRecentLargeWrite() {
		timeout = spilledSpanTimeout
	}
	endKey = getGroupSpan(groupID + 1).Start
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.writeTimes, func(_ writeSpan, writeTime time.Time) bool { return time.Since(writeTime) > timeout })
	for span := range s.writeTimes {
		if span.GroupID != groupID {
			continue
		}
		for _, bound := range span.getBounds() {
			if compareKeys(firstKey, bound) < 0 && compareKeys(bound, endKey) < 0 {
				endKey = bound
			}
		}
	}
	return pebble.SpanPolicy{DisableValueSeparationBySuffix: true}, endKey, nil
}
