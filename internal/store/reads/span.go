package reads

import (
	"bytes"
	"encoding/binary"
	"math"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/pushdown"
	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/files"
	"ordex.invalid/ordex.git/internal/store/intents"
	"ordex.invalid/ordex.git/internal/store/layout"
)

// A span handles defaultFirstBlockKeyCount keys as rows, which suffice for most lookups. Its first block then has firstBlockRowCount rows.
const defaultFirstBlockKeyCount, firstBlockRowCount = 12, 64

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
	var deleted []layout.DeletedSpan
	if usesDelta && !e.request.header.Reverse {
		deleted = e.view.GetDeletedSpans().ListOverlapping(overlay.Start, overlay.End)
	}
	if err := e.confirmView(usesDelta && overlay.Code == readwire.Complete); err != nil {
		return err
	}
	if overlay.Code != readwire.Complete {
		e.request.appendCode(overlay.Code)
		return nil
	}
	if overlay.IsClipped || len(deleted) > 0 || onlyFile != nil && onlyFile.Err() != nil {
		onlyFile = nil
	}
	e.merged.Reset(e.view.GetList(), &e.delta, e.view.GetDeltaSpace())
	hasRecord, loadCount := e.lookUpRecord(onlyFile), e.pages.loadCount
	if hasRecord {
		_, excerpt := record(e.cached.record).split()
		e.merged.SetExcerpt(excerpt, onlyFile)
	}
	if err := e.scanSpan(usesDelta, deleted); err != nil {
		return err
	}
	if e.pages.loadCount > loadCount {
		e.offerSpan(onlyFile)
	} else if hasRecord {
		e.statistics.rowCacheHitCount++
	}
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
func (e *executor) scanSpan(usesDelta bool, deleted []layout.DeletedSpan) error {
	header := &e.request.header
	e.span.reset()
	e.merged.SetPageSource(&e.pages)
	e.merged.SetSkippedFields(^e.getSelectedFields())
	if usesDelta && !header.Reverse {
		e.scanAroundDeleted(deleted)
	} else {
		e.merged.ScanLayers(e.overlay.Start, e.overlay.End, header.Timestamp, header.Reverse, usesDelta, e.span.mergeEntry)
	}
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
	// Blocks are used from nextBlockKeyCount keys on.
	nextBlockKeyCount int
	blockProgram      *pushdown.BlockProgram
	// partialBytes is reserved for the partial results of the combiner.
	partialBytes int

	isStopped   bool
	neededBytes int
	// failure is the result of the span. After an interruption it has none.
	failure, interruption error
}

func (w *spanWriter) reset() {
	w.spanProgress = spanProgress{pending: w.executor.overlay.Writes, nextBlockKeyCount: w.executor.firstBlockKeyCount}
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
	if !w.addKey(entry.Key, entry.Value, entry.IsLive) {
		return false
	}
	if w.keyCount >= w.nextBlockKeyCount {
		w.consumeRows()
	}
	return true
}

// consumeRows runs the program on the columns of the next settled rows, as far as those add no entry to the result.
func (w *spanWriter) consumeRows() {
	e := w.executor
	if w.blockProgram == nil {
		w.blockProgram = e.evaluator.StartBlockProgram(&w.combiner)
	}
	program := w.blockProgram
	if program == nil || w.isAtOwnLimit() {
		w.nextBlockKeyCount = math.MaxInt
		return
	}
	// A block grows with the scan, so that one that stops early has evaluated few rows in vain.
	options := segment.ConsumeOptions{
		RowCount:         e.request.budget.keyCount,
		MaxBlockRowCount: min(max(min(w.keyCount, maxBlockWork/e.scheduling.lastEntryCost), firstBlockRowCount), program.MaxRowCount),
	}
	if keyLimit := e.request.header.SpanKeyLimit; keyLimit > 0 {
		options.RowCount = min(options.RowCount, keyLimit-w.keyCount)
	}
	if len(w.pending) > 0 {
		options.StopKey = w.pending[0].Key
	}
	count := e.merged.ConsumeRows(program, &options)
	w.keyCount += count
	e.chargeConsumedRows(count)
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
	if w.keyCount > e.sampleCountdown && len(e.sampledKey) == 0 {
		e.sampledKey = append(e.sampledKey, key...)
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
