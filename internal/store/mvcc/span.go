package mvcc

import (
	"encoding/binary"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/data/pushdown"
	"ordex.invalid/ordex.git/internal/store/intents"
)

// spanWriter builds the result of one span from its committed entries and its overlay.
type spanWriter struct {
	reader *Reader
	// pending is the part of the overlay that the scan has not reached.
	pending     []intents.VisibleWrite
	data        []byte
	rowCount    int
	hasProgress bool
	combiner    *pushdown.Combiner
	// partialBytes is reserved for the partial results of combiner. spare is a second buffer for data.
	partialBytes int
	spare        []byte

	isStopped   bool
	resumeKey   []byte
	neededBytes int
	err         error
}

func (w *spanWriter) reset() {
	*w = spanWriter{
		reader: w.reader, pending: w.reader.overlay.Writes, data: w.data[:0], combiner: &w.reader.combiner, spare: w.spare, resumeKey: w.resumeKey[:0],
	}
	w.combiner.Reset(&w.reader.evaluator)
}

// merge takes the next committed key in scan order, and reports whether the scan should continue.
func (w *spanWriter) merge(key, value []byte, exists bool) bool {
	for len(w.pending) > 0 {
		write := w.pending[0].Write
		order := w.reader.overlay.CompareInScanOrder(write.Key, key)
		if order > 0 {
			break
		}
		w.pending = w.pending[1:]
		if isContinued := w.add(write.Key, write.Value, hasValue(write)); !isContinued || order == 0 {
			return isContinued
		}
	}
	return w.add(key, value, exists)
}

// add consumes one key, or stops the span before it.
func (w *spanWriter) add(key, value []byte, exists bool) bool {
	reader := w.reader
	if reader.budget.keyCount <= 0 || w.rowCount == reader.item.RowLimit && w.rowCount > 0 {
		return w.stopBefore(key)
	}
	reader.budget.keyCount--
	if exists && len(reader.Header.Program) > 0 {
		if value, exists, w.err = w.runProgram(key, value); w.err != nil {
			return w.stopBefore(key)
		}
	}
	if exists {
		if size := readwire.GetEntrySize(key, value); !reader.budget.reserve(size) {
			w.neededBytes = size
			return w.stopBefore(key)
		}
		w.data = readwire.AppendEntry(w.data, key, value)
		if w.rowCount++; w.combiner.IsActive() {
			w.combiner.AddGroup(len(w.data))
		}
	}
	w.hasProgress = true
	return true
}

// runProgram returns the value to send for an entry, unless the program drops it or combines it with an earlier one.
func (w *spanWriter) runProgram(key, value []byte) (projected []byte, isSent bool, err error) {
	evaluator := &w.reader.evaluator
	if isMatch, err := evaluator.Match(key, value); !isMatch {
		return nil, false, err
	}
	if w.combiner.IsActive() {
		if isCombined, err := w.combiner.Combine(key, value, w.reservePartial); isCombined || err != nil {
			return nil, false, err
		}
	}
	projected, err = evaluator.Project(key, value)
	return projected, true, err
}

func (w *spanWriter) reservePartial(valueBytes int) bool {
	// The entry also has the lengths of its empty key and of its value.
	size := 1 + binary.MaxVarintLen32 + valueBytes
	isReserved := w.reader.budget.reserve(size)
	if isReserved {
		w.partialBytes += size
	}
	return isReserved
}

// insertPartials puts each partial result after the first entry of its group.
func (w *spanWriter) insertPartials() error {
	merged, copiedBytes := w.spare[:0], 0
	err := w.combiner.VisitPartials(func(offset int, partial []byte) {
		merged, copiedBytes = readwire.AppendEntry(append(merged, w.data[copiedBytes:offset]...), nil, partial), offset
	})
	merged = append(merged, w.data[copiedBytes:]...)
	w.reader.budget.release(len(w.data) + w.partialBytes - len(merged))
	w.data, w.spare = merged, w.data
	return err
}

func (w *spanWriter) stopBefore(key []byte) bool {
	w.isStopped = true
	if w.hasProgress && w.reader.Header.Reverse {
		w.resumeKey = intents.AppendSuccessor(w.resumeKey, key)
	} else if w.hasProgress {
		w.resumeKey = append(w.resumeKey, key...)
	}
	return false
}

// finish appends the result, after the last committed key.
func (w *spanWriter) finish(reply []byte) []byte {
	for index := 0; index < len(w.pending) && !w.isStopped; index++ {
		write := w.pending[index].Write
		w.add(write.Key, write.Value, hasValue(write))
	}
	if w.partialBytes > 0 && w.err == nil {
		w.err = w.insertPartials()
	}
	result := readwire.Result{Code: readwire.Resume, Data: w.data, ResumeKey: w.resumeKey, NeededBytes: w.neededBytes}
	switch overlay := &w.reader.overlay; {
	case w.err != nil:
		return appendFailure(reply, w.err)
	case w.isStopped:
	case !overlay.IsClipped:
		result.Code = readwire.Complete
	case w.reader.Header.Reverse:
		result.ResumeKey = overlay.Start
	default:
		result.ResumeKey = overlay.End
	}
	return readwire.AppendResult(reply, &result)
}
