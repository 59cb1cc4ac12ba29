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
	start, end []byte
	// probes read the least and the greatest key into keys. A key stays empty if its probe finds none.
	probes    [2]readBatch
	keys      [2][]byte
	isStarted bool
	// initialKeyCount is what the lookup had examined before the span.
	initialKeyCount int
}

// recordLongSpan precedes the first move of a bound of span.
func (l *lookup) recordLongSpan(span *position) {
	if l.extent == nil {
		l.extent = &spanExtent{}
	} else if l.extent.contains(span) {
		return
	}
	l.releaseProbes()
	*l.extent = spanExtent{start: bytes.Clone(span.start), end: bytes.Clone(span.end)}
	if span.state == positionReady && span.backlog == nil {
		l.extent.initialKeyCount = max(l.sizer.keyCount-span.page.batch.Stats().KeysRead, 0)
	}
	if span.backlog != nil && l.step.Reverse {
		l.extent.end = bytes.Clone(span.backlog.bound)
	} else if span.backlog != nil {
		l.extent.start = bytes.Clone(span.backlog.bound)
	}
	if l.query.meter.isContested && l.window.positionCount == 1 {
		// The probes share the round trip of the next stage.
		l.pollProbes()
	}
}

func (e *spanExtent) contains(span *position) bool {
	return e != nil && span.end != nil && bytes.Compare(e.start, span.start) <= 0 && bytes.Compare(span.end, e.end) <= 0
}

// pollProbes starts the probes if there is memory for them, and reports whether none is in flight. A failed probe
// finds no key: the error recurs if the query needs that part of the span.
func (l *lookup) pollProbes() (isDone bool) {
	e := l.extent
	if !e.isStarted && l.account.hasCapacity(len(e.probes)*extentProbeBytes) {
		e.isStarted = true
		for i := range e.probes {
			l.account.add(extentProbeBytes)
			e.probes[i] = l.query.storage.newBatch(1)
			e.probes[i].AddSpan(e.start, e.end, 1)
			e.probes[i].Start(kv.ReadOptions{Reverse: i == 1, MaxBytes: extentProbeBytes, SpanKeyLimit: minSliceKeyCount})
		}
	}
	isDone = true
	for i, probe := range e.probes {
		if probe == nil {
			continue
		}
		hasReply, err := probe.Poll()
		if hasReply && err == nil {
			result := probe.GetResult(0)
			key, _, _ := readwire.NextEntry(result.Data)
			if key == nil {
				// It has met only deleted keys.
				key = result.ResumeKey
			}
			e.keys[i] = bytes.Clone(key)
		}
		isDone = isDone && hasReply
	}
	if isDone {
		l.releaseProbes()
	}
	return isDone
}

func (l *lookup) releaseProbes() {
	for i, probe := range l.extent.probes {
		if probe != nil {
			l.recordBatch(probe.Stats())
			probe.Release()
			l.account.release(extentProbeBytes)
			l.extent.probes[i] = nil
		}
	}
}

// getReadFraction returns the part of the span that lies before bound in scan order, or 0 if that is unknown.
func (e *spanExtent) getReadFraction(bound []byte, isReverse bool) float64 {
	switch {
	case len(e.keys[0]) == 0 || len(e.keys[1]) == 0:
		return 0
	case isReverse:
		return encoding.InterpolateKey(e.keys[1], e.keys[0], bound)
	}
	return encoding.InterpolateKey(e.keys[0], e.keys[1], bound)
}
