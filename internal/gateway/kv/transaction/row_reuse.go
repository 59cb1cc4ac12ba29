package transaction

import (
	"cmp"
	"context"
	"hash/maphash"
	"iter"
	"slices"
	"sync/atomic"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/encoding"
)

// A large statement skips the rows whose primary keys conflict, and keeps the intents of the others through its restart. The next
// attempt sends only the rows that it does not find among those. If it fails to repeat one of them exactly and in order,
// everything is undone after all. So the statement's intents always equal the writes of its last attempt, whatever its
// plan reads. See journal/decisions/large-writes.md.

const (
	digestBytes = 8
	// An attempt has diverged once its new rows exceed the skipped ones by minDivergedRowCount and 1/divergedRowDivisor of all.
	minDivergedRowCount, divergedRowDivisor = 4096, 8
)

var digestSeed = maphash.MakeSeed()

// preparedRows describes the rows that one attempt has sent. It belongs to the running flush, if there is one.
type preparedRows struct {
	// digests has one slice per flush, which is not empty, in the order of the rows.
	digests      [][]uint64
	skippedCount int
	// A later attempt has repeated the rows before digests[flushIndex][rowIndex].
	flushIndex, rowIndex int
}

func (p *preparedRows) hasUnrepeatedRows() bool { return p.flushIndex < len(p.digests) }

// tryRepeat advances past the next row if it has digest.
func (p *preparedRows) tryRepeat(digest uint64) bool {
	if !p.hasUnrepeatedRows() || p.digests[p.flushIndex][p.rowIndex] != digest {
		return false
	}
	if p.rowIndex++; p.rowIndex == len(p.digests[p.flushIndex]) {
		p.flushIndex, p.rowIndex = p.flushIndex+1, 0
	}
	return true
}

// rowReuse is the state of the current attempt.
type rowReuse struct {
	// isEnabled reports that all writes of the attempt were rows that can be skipped.
	isEnabled bool
	// earlier has the attempts whose intents were kept. current is nil until this one has flushed rows.
	earlier []*preparedRows
	current *preparedRows
	// earlierRowCount and newRowCount count the rows that those attempts and this one have buffered. The latter may reach maxNewRowCount.
	earlierRowCount, newRowCount, maxNewRowCount int
	// rowStart is the index of the current row's first write in its buffer.
	rowStart int
	// isComplete reports that the attempt has ended, and has to restart only for its skipped rows.
	isComplete bool
}

// rowFlush is the part of a flush that skips rows.
type rowFlush struct {
	prepared *preparedRows
	// conflictingKeys is nil except while the primary keys are sent.
	conflictingKeys map[string]bool
}

func (r *rowReuse) isActive() bool { return r.current != nil || len(r.earlier) > 0 }

func (r *rowReuse) getSizeBytes() int {
	if !r.isActive() {
		return 0
	}
	return digestBytes * (r.earlierRowCount + r.newRowCount)
}

// beginRowReuse follows the start of an attempt. After one undo, the statement keeps no rows again.
func (t *Transaction) beginRowReuse() {
	s := &t.statement
	isEnabled := s.RowIndexID != 0 && s.restartsOnConflict() && t.usesLockTables && t.restartCount == len(t.reuse.earlier)
	if !isEnabled && t.reuse.isActive() && t.err == nil {
		t.startUndo(s.start, true)
	}
	t.reuse.isEnabled = isEnabled
}

// EndRow follows the writes of each row of a statement with RowIndexID. It drops them if an earlier attempt has prepared the same.
func (t *Transaction) EndRow() {
	r, buffer := &t.reuse, &t.buffers[flushWrites]
	if !r.isEnabled || r.rowStart == len(buffer.writes) {
		return
	}
	row := buffer.writes[r.rowStart:]
	if len(r.earlier) > 0 {
		digest := buffer.computeDigest(row)
		if slices.ContainsFunc(r.earlier, func(p *preparedRows) bool { return p.tryRepeat(digest) }) {
			buffer.data, buffer.writes = buffer.data[:row[0].offset], buffer.writes[:r.rowStart]
			return
		}
	}
	row[0].startsRow, r.rowStart = true, len(buffer.writes)
	r.newRowCount++
	r.isEnabled = buffer.canSkipRow(row, t.statement.RowIndexID) && r.getSizeBytes() <= t.statement.MaxRowDigestBytes
	if len(r.earlier) > 0 && (!r.isEnabled || r.newRowCount > r.maxNewRowCount) {
		_ = t.Fail(ErrRestartStatement)
	}
}

// canSkipRow reports whether row starts with its only write in the primary index, and shares no key with another row.
func (b *writeBuffer) canSkipRow(row []bufferedWrite, primaryIndexID uint32) bool {
	for index := range row {
		kind, isPrimary := row[index].kind, encoding.GetIndexID(b.getKey(&row[index])) == primaryIndexID && !row[index].isOldRow()
		if isPrimary != (index == 0) || kind != storepb.Put && kind != storepb.PutNew && kind != storepb.Delete {
			return false
		}
	}
	return true
}

func (b *writeBuffer) computeDigest(row []bufferedWrite) (digest uint64) {
	for index := range row {
		write := &row[index]
		if write.isOldRow() {
			// Each attempt gives it another key.
			continue
		}
		content := maphash.Bytes(digestSeed, b.data[write.offset:][:write.keyLength+write.valueLength])
		digest = maphash.Comparable(digestSeed, [3]uint64{digest, content, uint64(write.keyLength)<<8 | uint64(write.kind)})
	}
	return digest
}

// listRows yields the writes of each row of an unsorted buffer.
func (b *writeBuffer) listRows() iter.Seq[[]bufferedWrite] {
	return func(yield func([]bufferedWrite) bool) {
		for start, end := 0, 1; start < len(b.writes); end++ {
			if end == len(b.writes) || b.writes[end].startsRow {
				if !yield(b.writes[start:end]) {
					return
				}
				start = end
			}
		}
	}
}

// assignRows makes f skip conflicting rows, if the statement is large.
func (r *rowReuse) assignRows(f *flush) {
	r.isEnabled = r.isEnabled && f.kind == flushWrites && r.rowStart == len(f.buffer.writes)
	r.rowStart = 0
	if r.isEnabled && (r.isActive() || f.sizeBytes >= flushThresholdBytes) {
		r.current = cmp.Or(r.current, &preparedRows{})
		f.rows.prepared = r.current
	} else {
		r.isEnabled = false
	}
}

// prepareRows sends the primary keys first, and then the other writes of the rows without a conflict.
func (f *flush) prepareRows(ctx context.Context, previous *task) error {
	all, conflictingKeys := f.buffer, map[string]bool{}
	f.buffer.writes = nil
	for row := range all.listRows() {
		f.buffer.writes = append(f.buffer.writes, row[0])
	}
	digests := make([]uint64, 0, len(f.buffer.writes))
	f.rows.conflictingKeys = conflictingKeys
	if err := f.prepareBuffer(ctx, previous); err != nil {
		return err
	}
	// The other writes share the sequence of their rows, and so cannot be released alone.
	f.rows.conflictingKeys, f.isUnordered = nil, false
	f.buffer = writeBuffer{data: all.data, writes: all.writes[:0]}
	for row := range all.listRows() {
		if !conflictingKeys[string(all.getKey(&row[0]))] {
			digests = append(digests, all.computeDigest(row))
			f.buffer.writes = append(f.buffer.writes, row[1:]...)
		}
	}
	if len(digests) > 0 {
		f.rows.prepared.digests = append(f.rows.prepared.digests, digests)
	}
	f.rows.prepared.skippedCount += len(conflictingKeys)
	return f.prepareBuffer(ctx, nil)
}

// recordConflicts follows each outcome.
func (r rowFlush) recordConflicts(outcome *storepb.Outcome, hasSkippedRows *atomic.Bool) {
	for _, key := range outcome.ConflictingKeys {
		r.conflictingKeys[string(key)] = true
		hasSkippedRows.Store(true)
	}
}

// checkAttempt follows the last flush of an attempt, and returns ErrRestartStatement unless the statement's intents equal its writes.
func (t *Transaction) checkAttempt() error {
	needsUndo := t.hasConflict.Load() || slices.ContainsFunc(t.reuse.earlier, (*preparedRows).hasUnrepeatedRows)
	if !needsUndo && !t.hasSkippedRows.Load() {
		t.reuse = rowReuse{}
		return nil
	}
	t.reuse.isComplete = t.reuse.isEnabled && t.reuse.current != nil && !needsUndo
	return ErrRestartStatement
}

// restartWithoutUndo follows an attempt with isComplete.
func (t *Transaction) restartWithoutUndo() {
	ended, start := t.reuse, t.statement.start
	after, through := start.sequence, t.sequence
	start.sequence = t.sequence
	t.startUndo(start, true)
	previous := t.getLastTask()
	t.startTask(0, func(ctx context.Context) error {
		if previous != nil {
			if <-previous.done; previous.err != nil {
				return previous.err
			}
		}
		// The leaders release the rows that the attempt has waited for and found deleted.
		return t.sendUndo(ctx, t.groups.listLocksAfter(after), after, through, true)
	})
	rowCount := ended.earlierRowCount + ended.newRowCount
	t.reuse = rowReuse{
		earlier: append(ended.earlier, ended.current), earlierRowCount: rowCount,
		maxNewRowCount: ended.current.skippedCount + minDivergedRowCount + rowCount/divergedRowDivisor,
	}
	for _, prepared := range t.reuse.earlier {
		prepared.flushIndex, prepared.rowIndex = 0, 0
	}
}
