package exec

import (
	"bytes"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/gateway/kv"
)

// extentProbeBytes caps the one entry that a probe reads.
const extentProbeBytes = 4 << 10

// spanExtent finds the first and the last key of a long span of a competing plan. The position of the scan between
// them tells how much is left, at the cost of two keys and with no statistics.
type spanExtent struct {
	fetcher    *fetcher
	start, end []byte
	// probes read the least and the greatest key into keys. A key stays empty if its probe finds none.
	probes    [2]readBatch
	keys      [2][]byte
	isStarted bool
	// keyCount is the number of keys of the replies that a cursor has taken.
	keyCount int
}

// trackExtent precedes the move of the oldest reply of span into a cursor. It returns extent, which may be nil, or
// replaces it if span is another long one.
func (f *fetcher) trackExtent(extent *spanExtent, span *position) *spanExtent {
	if f.query.meter == nil || f.query.isConcurrent || span.end == nil {
		return extent
	}
	reply := partialReply{data: span.data, page: span.page, bound: *f.getResumeBound(span)}
	if span.backlog != nil {
		reply = *span.backlog
	}
	if !extent.contains(span) {
		if !span.hasMore && span.backlog == nil {
			return extent
		}
		extent.releaseProbes()
		whole := position{start: span.start, end: span.end}
		*f.getResumeBound(&whole) = reply.bound
		extent = &spanExtent{fetcher: f, start: bytes.Clone(whole.start), end: bytes.Clone(whole.end)}
	}
	extent.keyCount += max(countEntries(reply.data), reply.page.batch.Stats().KeysRead/reply.page.batch.itemCount)
	if f.query.meter.isContested && reply.page.batch.itemCount == 1 {
		// The probes share the round trip of the next stage.
		extent.pollProbes()
	}
	return extent
}

func (e *spanExtent) contains(span *position) bool {
	return e != nil && span.end != nil && bytes.Compare(e.start, span.start) <= 0 && bytes.Compare(span.end, e.end) <= 0
}

func (e *spanExtent) startProbes() {
	f := e.fetcher
	if e.isStarted || !f.account.hasCapacity(len(e.probes)*extentProbeBytes) {
		return
	}
	e.isStarted = true
	for i := range e.probes {
		f.account.add(extentProbeBytes)
		e.probes[i] = f.query.storage.newBatch(1)
		e.probes[i].AddSpan(e.start, e.end, 1)
		e.probes[i].Start(kv.ReadOptions{Reverse: i == 1, MaxBytes: extentProbeBytes, SpanKeyLimit: minSliceKeyCount})
	}
}

// pollProbes starts the probes if there is memory for them, and reports whether none is in flight. A failed probe
// finds no key: the error recurs if the query needs that part of the span.
func (e *spanExtent) pollProbes() (isDone bool) {
	e.startProbes()
	for i, probe := range e.probes {
		if probe == nil {
			continue
		}
		hasReply, err := probe.Poll()
		if !hasReply {
			return false
		}
		if err == nil {
			result := &e.fetcher.result
			probe.ReadResult(0, result)
			key, _, _ := readwire.NextEntry(result.Data)
			if key == nil {
				// It has met only deleted keys.
				key = result.ResumeKey
			}
			e.keys[i] = bytes.Clone(key)
		}
	}
	e.releaseProbes()
	return true
}

func (e *spanExtent) releaseProbes() {
	if e == nil || e.probes[0] == nil {
		return
	}
	for _, probe := range e.probes {
		e.fetcher.recordBatch(probe.Stats())
		probe.Release()
		e.fetcher.account.release(extentProbeBytes)
	}
	clear(e.probes[:])
}

// estimateUnreadKeys returns the keys from span, which is the first unread part of the extent, to its end.
func (e *spanExtent) estimateUnreadKeys(span *position, p *progress) float64 {
	p.isPending = !e.pollProbes() || p.isPending
	first, last := e.keys[0], e.keys[1]
	if e.fetcher.step.Reverse {
		first, last = last, first
	}
	if len(first) == 0 || len(last) == 0 {
		p.isUnknown = true
		return 1
	}
	return max(float64(e.keyCount)*(1/encoding.InterpolateKey(first, last, *e.fetcher.getResumeBound(span))-1), 1)
}
