package reads

import (
	"bytes"
	"encoding/binary"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/pushdown"
	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/files"
	"ordex.invalid/ordex.git/internal/store/intents"
	"ordex.invalid/ordex.git/internal/store/layout"
)

func (e *executor) readSpan() error {
	overlay := &e.overlay
	overlay.Reset(&e.item)
	prefix := disk.GetSharedPrefix(e.item.Start, e.item.End)
	if prefix == nil || e.view.GetIntents().MayHavePrefix(encoding.HashPrefix(prefix)) {
		if err := e.collectIntents(); err != nil {
			return err
		}
	}
	usesDelta, onlyFile := e.locateSpan(prefix)
	if err := e.confirmView(usesDelta && overlay.Code == readwire.Complete); err != nil {
		return err
	}
	if overlay.Code != readwire.Complete {
		e.request.appendCode(overlay.Code)
		return nil
	}
	if usesDelta || len(overlay.Writes) > 0 || overlay.IsClipped {
		onlyFile = nil
	}
	if e.lookUpRecord(onlyFile) && e.appendCachedSpan() {
		return nil
	}
	resultStart := len(e.request.reply)
	if err := e.scanSpan(usesDelta); err != nil {
		return err
	}
	e.storeSpan(e.request.reply[resultStart:])
	return nil
}

// locateSpan probes the delta filter for the current span. If the span has a prefix and lies in one extent, it also returns the file.
func (e *executor) locateSpan(prefix []byte) (usesDelta bool, onlyFile *files.File) {
	list := e.view.GetList()
	if prefix != nil {
		extent := list.Find(e.item.Start)
		if extent.End == nil || bytes.Compare(e.item.End, extent.End) <= 0 {
			return extent.Delta.MayContain(prefix), extent.File
		}
	}
	return list.DeltaMayOverlap(e.item.Start, e.item.End), nil
}

// scanSpan appends the result of the current span.
func (e *executor) scanSpan(usesDelta bool) error {
	header := &e.request.header
	e.span.reset()
	e.merged.Reset(e.view.GetList(), &e.delta, e.view.GetDeltaSpace())
	e.merged.SetPageSource(&e.pages)
	e.merged.SetSelection(segment.FieldMask(e.evaluator.GetSkippedFields()), e.evaluator.GetFieldConditions())
	e.merged.ScanLayers(e.overlay.Start, e.overlay.End, header.Timestamp, header.Reverse, usesDelta, e.span.mergeEntry)
	err := e.merged.Err()
	if isInterruption(err) {
		return err
	}
	if err != nil {
		return errUnreadable
	}
	return e.span.finish()
}

// spanWriter builds the result of one span from its committed entries and its overlay.
type spanWriter struct {
	executor *executor
	combiner pushdown.Combiner
	// spare is a second buffer for data.
	data, spare, resumeKey []byte
	spanProgress
}

type spanProgress struct {
	// pending is the part of the overlay that the scan has not reached.
	pending            []intents.VisibleWrite
	keyCount, rowCount int
	// partialBytes is reserved for the partial results of the combiner.
	partialBytes int

	isStopped   bool
	neededBytes int
	// failure is the result of the span. After an interruption it has none.
	failure, interruption error
}

func (w *spanWriter) reset() {
	w.spanProgress = spanProgress{pending: w.executor.overlay.Writes}
	w.data, w.resumeKey = w.data[:0], w.resumeKey[:0]
	w.combiner.Reset(&w.executor.evaluator)
}

// mergeEntry takes the next committed key in scan order, and reports whether the scan should continue.
func (w *spanWriter) mergeEntry(entry layout.Entry) bool {
	for len(w.pending) > 0 {
		order := w.executor.overlay.CompareInScanOrder(w.pending[0].Key, entry.Key)
		if order > 0 {
			break
		}
		isContinued := w.addPendingWrite()
		if !isContinued || order == 0 {
			return isContinued
		}
	}
	return w.addKey(entry.Key, entry.Value, entry.IsLive)
}

func (w *spanWriter) addPendingWrite() bool {
	write := w.pending[0].Write
	w.pending = w.pending[1:]
	return w.addKey(write.Key, write.Value, write.Kind.HasValue())
}

func isAtLimit(count, limit int) bool { return count >= limit && limit > 0 }

// isAtOwnLimit reports whether the span has reached a limit that other items do not affect.
func (w *spanWriter) isAtOwnLimit() bool {
	return isAtLimit(w.rowCount, w.executor.item.RowLimit) || isAtLimit(w.keyCount, w.executor.request.header.SpanKeyLimit)
}

// addKey consumes one key, or stops the span before it.
func (w *spanWriter) addKey(key, value []byte, exists bool) bool {
	e := w.executor
	r := e.request
	if r.budget.keyCount <= 0 || w.isAtOwnLimit() {
		return w.stopBefore(key)
	}
	if err := e.chargeEntry(value); err != nil {
		w.interruption = err
		return w.stopBefore(key)
	}
	if exists && len(r.header.Program) > 0 {
		var err error
		value, exists, err = w.runProgram(key, value)
		if err != nil {
			if isInterruption(err) {
				w.interruption = err
			} else {
				w.failure = err
			}
			return w.stopBefore(key)
		}
	}
	if exists && !w.appendEntry(key, value) {
		return w.stopBefore(key)
	}
	w.keyCount++
	// Skipped keys count only now, so that they cannot stop the span before it has made progress.
	skippedCount := e.merged.TakeSkippedCount()
	if skippedCount > 0 {
		w.keyCount += skippedCount
		e.chargeSkippedEntries(skippedCount)
	}
	return true
}

func (w *spanWriter) appendEntry(key, value []byte) bool {
	size := readwire.GetEntrySize(key, value)
	if !w.executor.request.budget.reserveBytes(size) {
		w.neededBytes = size
		return false
	}
	w.data = readwire.AppendEntry(w.data, key, value)
	w.rowCount++
	if w.combiner.IsActive() {
		w.combiner.AddGroup(len(w.data))
	}
	return true
}

// runProgram returns the value to send for an entry, unless the program drops it or combines it with an earlier one.
func (w *spanWriter) runProgram(key, value []byte) (projected []byte, isSent bool, err error) {
	evaluator := &w.executor.evaluator
	if isMatch, err := evaluator.Match(key, value); !isMatch {
		return nil, false, err
	}
	if w.combiner.IsActive() {
		isCombined, err := w.combiner.Combine(key, value, w.reservePartial)
		if isCombined || err != nil {
			return nil, false, err
		}
	}
	projected, err = evaluator.Project(key, value)
	return projected, true, err
}

func (w *spanWriter) reservePartial(valueBytes int) bool {
	// The entry also has the lengths of its empty key and of its value.
	size := 1 + binary.MaxVarintLen32 + valueBytes
	budget := &w.executor.request.budget
	if !budget.hasBytes(size) {
		return false
	}
	w.partialBytes += size
	return budget.reserveBytes(size)
}

// insertPartials puts each partial result after the first entry of its group.
func (w *spanWriter) insertPartials() error {
	merged, copiedBytes := w.spare[:0], 0
	err := w.combiner.VisitPartials(func(offset int, partial []byte) {
		merged = readwire.AppendEntry(append(merged, w.data[copiedBytes:offset]...), nil, partial)
		copiedBytes = offset
	})
	merged = append(merged, w.data[copiedBytes:]...)
	w.executor.request.budget.releaseBytes(len(w.data) + w.partialBytes - len(merged))
	w.data, w.spare = merged, w.data
	return err
}

func (w *spanWriter) stopBefore(key []byte) bool {
	w.isStopped = true
	switch {
	case w.keyCount == 0:
	case w.executor.request.header.Reverse:
		w.resumeKey = intents.AppendSuccessor(w.resumeKey, key)
	default:
		w.resumeKey = append(w.resumeKey, key...)
	}
	return false
}

// finish appends the result, after the last committed key.
func (w *spanWriter) finish() error {
	for len(w.pending) > 0 && !w.isStopped {
		w.addPendingWrite()
	}
	if w.interruption != nil {
		return w.interruption
	}
	if w.partialBytes > 0 && w.failure == nil {
		w.failure = w.insertPartials()
	}
	r, overlay := w.executor.request, &w.executor.overlay
	result := readwire.Result{Code: readwire.Resume, Data: w.data, ResumeKey: w.resumeKey, NeededBytes: w.neededBytes}
	switch {
	case w.failure != nil:
		r.appendFailure(w.failure)
		return nil
	case w.isStopped:
	case !overlay.IsClipped:
		result.Code = readwire.Complete
	case r.header.Reverse:
		result.ResumeKey = overlay.Start
	default:
		result.ResumeKey = overlay.End
	}
	r.reply = readwire.AppendResult(r.reply, &result)
	return nil
}
