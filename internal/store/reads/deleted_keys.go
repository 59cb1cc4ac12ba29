package reads

import (
	"bytes"

	"ordex.invalid/ordex.git/internal/store/intents"
	"ordex.invalid/ordex.git/internal/store/layout"
)

const (
	// A run of minDeletedKeyCount keys costs more than the seek past it.
	minDeletedKeyCount = 32
	// maxDeletedBoundBytes bounds the memory of a layout.DeletedSpan.
	maxDeletedBoundBytes = 512
)

// deletedRun is the run of deleted keys at which a forward scan is.
type deletedRun struct {
	layout.DeletedSpan
	keyCount int
	isOpen   bool
}

// scanAroundDeleted scans the current span forward, without those of deleted that apply to the request, and caches the runs that it meets.
func (e *executor) scanAroundDeleted(deleted []layout.DeletedSpan) {
	start, timestamp := e.overlay.Start, e.request.header.Timestamp
	for _, span := range deleted {
		if span.Timestamp > timestamp {
			continue
		}
		if !e.scanPart(start, span.Start, true) {
			return
		}
		start = span.End
	}
	e.scanPart(start, e.overlay.End, false)
}

// scanPart reports whether the scan of [start, end) has reached its end.
func (e *executor) scanPart(start, end []byte, precedesDeleted bool) (isComplete bool) {
	if bytes.Compare(start, end) >= 0 {
		return true
	}
	run := &e.deleted
	run.open(start)
	e.merged.ScanLayers(start, end, e.request.header.Timestamp, false, true, e.observeAndMerge)
	if e.merged.Err() != nil {
		return false
	}
	// A short run counts if it closes the gap to a cached one, as after the deletion of a job that took long.
	isComplete = !e.span.isStopped
	if isComplete && precedesDeleted && run.isOpen {
		run.End, run.keyCount = append(run.End[:0], end...), minDeletedKeyCount
	}
	e.endDeletedRun()
	return isComplete
}

func (r *deletedRun) open(start []byte) {
	r.Start, r.Timestamp, r.keyCount, r.isOpen = append(r.Start[:0], start...), 0, 0, true
}

func (e *executor) observeAndMerge(entry layout.Entry) bool {
	if run := &e.deleted; entry.IsLive || entry.HasLaterVersion {
		e.endDeletedRun()
	} else {
		if !run.isOpen {
			run.open(entry.Key)
		}
		run.End, run.Timestamp = intents.AppendSuccessor(run.End[:0], entry.Key), max(run.Timestamp, entry.Timestamp)
		run.keyCount++
	}
	return e.span.mergeEntry(entry)
}

func (e *executor) endDeletedRun() {
	run := &e.deleted
	if run.isOpen && run.keyCount >= minDeletedKeyCount && len(run.Start)+len(run.End) <= maxDeletedBoundBytes {
		e.view.GetDeletedSpans().Add(run.DeletedSpan, func() bool { return !e.view.HasChangedSince(e.deltaChangeCount) })
	}
	run.isOpen = false
}
