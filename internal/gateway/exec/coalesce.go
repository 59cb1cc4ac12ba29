package exec

import (
	"bytes"
	"encoding/binary"
	"slices"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/gateway/kv"
)

// A report over a period looks up IDs that are nearly consecutive. A page of such positions is read as one span,
// whose entries cost a store and the gateway a fraction of a point each, and are then assigned to the positions.

const (
	minCoalescedPositions = 128
	// maxKeysPerPosition is the widest mean distance of the IDs of such a page.
	maxKeysPerPosition = 4
	// maxEntriesPerKey stops the span if its keys have many entries, which need not all be needed.
	maxEntriesPerKey = 8
)

var keyEndSuffix = encoding.AppendKeyEnd(nil)

// coalescing is the state of a fetcher for such pages.
type coalescing struct {
	// After failureCount spans that settled few positions, skipCount pages are not coalesced.
	failureCount, skipCount int
}

// splitKeyNumber returns the last 8 bytes of key as a number, and the bytes before them.
func splitKeyNumber(key []byte) (prefix []byte, number uint64) {
	if offset := len(key) - 8; offset >= 0 {
		return key[:offset], binary.BigEndian.Uint64(key[offset:])
	}
	return nil, readKeyNumber(key, 0) >> (64 - 8*len(key))
}

// findAdjacentBounds returns the least and the greatest of positions if all are points or prefixes that differ only in
// their number, by less than maxWidth. Otherwise it returns nil.
func findAdjacentBounds(positions []*position, maxWidth int) (least, greatest *position) {
	least, greatest = positions[0], positions[0]
	firstPrefix, low := splitKeyNumber(least.start)
	high := low
	for _, member := range positions {
		prefix, number := splitKeyNumber(member.start)
		if number < low {
			least, low = member, number
		} else if number > high {
			greatest, high = member, number
		}
		if high-low >= uint64(maxWidth) || len(member.start) != len(positions[0].start) || !bytes.Equal(prefix, firstPrefix) || member.stallCount > 0 ||
			member.pageCount > 0 || member.end != nil && !isPrefixSpan(member) {
			return nil, nil
		}
	}
	return least, greatest
}

// isPrefixSpan reports whether span has exactly the keys that begin with its start.
func isPrefixSpan(span *position) bool {
	suffix, hasPrefix := bytes.CutPrefix(span.end, span.start)
	return hasPrefix && bytes.Equal(suffix, keyEndSuffix)
}

// tryCoalesce adds the positions of p to its batch as one span, if they are adjacent.
func (f *fetcher) tryCoalesce(p *page, sizer *pageSizer) bool {
	if f.step.MustExist && hasStoreFilter(f.step) {
		// The reply to a span does not tell a missing row from one that the filter drops (I13).
		return false
	}
	// A page query keeps its points, which caches can answer.
	if len(p.positions) < minCoalescedPositions || f.examinedKeyCount < minCoalescedPositions || p.spanCount%len(p.positions) != 0 ||
		f.step.Merge || f.step.Pushdown != nil && f.step.Pushdown.HasAggregation() {
		return false
	}
	maxWidth := maxKeysPerPosition * len(p.positions)
	if f.examinedKeyCount < bulkThresholdKeyCount {
		// A short query should not read many keys that it does not need (I25).
		if p.spanCount > 0 && sizer.firstRowLimit > 0 && sizer.firstRowLimit < maxEntriesPerKey {
			return false
		}
		maxWidth = len(p.positions) + len(p.positions)/4
	}
	least, greatest := findAdjacentBounds(p.positions, maxWidth)
	if least == nil {
		return false
	}
	if f.coalescing.skipCount > 0 {
		f.coalescing.skipCount--
		return false
	}
	for _, member := range p.positions {
		member.state, member.page = positionRequested, p
	}
	p.isCoalesced, p.keyLength = true, len(least.start)
	_, p.firstKeyNumber = splitKeyNumber(least.start)
	// The reply has the keys, in the bytes that were reserved for sending them.
	b, unsentBytes := p.batch, p.keyBytes-2*len(least.start)-1
	p.keyBytes -= unsentBytes
	p.capBytes += unsentBytes
	b.options.MaxBytes += unsentBytes
	b.options.SpanKeyLimit = maxEntriesPerKey * maxWidth
	b.AddSpan(least.start, encoding.AppendKeyEnd(slices.Clip(greatest.start)), 0)
	b.itemCount++
	if !sizer.isLazy {
		f.spreadOverReplicas(&b.options)
	}
	return true
}

// indexEntries fills f.query.coalescedEntries with the value of each point in data, or the entries of each prefix.
func (f *fetcher) indexEntries(p *page, keyLength int, data []byte) {
	entries := f.query.coalescedEntries
	for len(data) > 0 {
		key, value, rest := readwire.NextEntry(data)
		if len(key) == keyLength || len(key) > keyLength && p.spanCount > 0 {
			_, number := splitKeyNumber(key[:keyLength])
			switch index := number - p.firstKeyNumber; {
			case index >= uint64(len(entries)):
			case p.spanCount == 0:
				// An empty value must not be nil.
				entries[index] = data[len(data)-len(rest)-len(value):][:len(value)]
			case entries[index] == nil:
				entries[index] = data[:len(data)-len(rest)]
			default:
				entries[index] = entries[index][:len(entries[index])+len(data)-len(rest)]
			}
		}
		data = rest
	}
}

// settleCoalescedPage is settlePage for one span. The positions that it did not finish are requested again, one by one.
func (f *fetcher) settleCoalescedPage(p *page) (dataBytes int, err error) {
	q, c, span := f.query, &f.coalescing, &f.result
	p.batch.ReadResult(0, span)
	q.coalescedEntries = slices.Grow(q.coalescedEntries[:0], maxKeysPerPosition*len(p.positions))[:maxKeysPerPosition*len(p.positions)]
	defer clear(q.coalescedEntries)
	f.indexEntries(p, p.keyLength, span.Data)
	unfinishedCount := 0
	for _, member := range p.positions {
		if member.page != p {
			continue
		}
		_, number := splitKeyNumber(member.start)
		data := q.coalescedEntries[number-p.firstKeyNumber]
		result := kv.Result{Data: data, Found: data != nil}
		if span.Status != kv.Complete && !f.isBeforeResumeKey(member, span.ResumeKey) {
			result = kv.Result{Status: kv.Resume}
			unfinishedCount++
		} else if f.step.MustExist && !result.Found {
			return 0, f.newMissingRowError(member)
		}
		f.settle(member, &result)
	}
	if settledCount := len(p.positions) - unfinishedCount; settledCount > len(p.positions)/8 {
		f.replyBytes = max((f.replyBytes+len(span.Data)/settledCount)/2, len(span.Data)/settledCount)
	} else {
		c.failureCount = min(c.failureCount+1, 16)
		c.skipCount = 1<<c.failureCount - 2
	}
	if unfinishedCount == 0 {
		c.failureCount = 0
	}
	return len(span.Data) + len(span.ResumeKey), nil
}

// isBeforeResumeKey reports whether a scan that stopped at resumeKey has passed all keys that start with that of member.
func (f *fetcher) isBeforeResumeKey(member *position, resumeKey []byte) bool {
	if f.step.Reverse {
		return len(resumeKey) > 0 && bytes.Compare(member.start, resumeKey) >= 0
	}
	return bytes.Compare(member.start, resumeKey) < 0 && !bytes.HasPrefix(resumeKey, member.start)
}
