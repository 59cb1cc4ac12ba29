package segment

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"math/bits"
	"math/rand/v2"

	"ordex.invalid/ordex.git/internal/data/encoding"
)

const (
	// MaxEntrySize limits the sum of the lengths of a key and its value.
	MaxEntrySize = 33 << 20
	// batchSize is the size of the entries that a Writer buffers before it encodes them.
	batchSize = 512 << 10
	// maxPageLogicalSize follows from the size of a batch, because a page holds at most one.
	maxPageLogicalSize = batchSize + MaxEntrySize
	// maxRetainedBatchSize is the size of the largest batch whose buffers are reused.
	maxRetainedBatchSize = 2 * batchSize
)

// ErrKeyOrder is wrapped by the error for a key that is not greater than its predecessor.
var ErrKeyOrder = errors.New("segment keys do not ascend")

var errFinished = errors.New("segment writer is finished")

// WriterOptions configures a Writer.
type WriterOptions struct {
	// Salt identifies a file in the checksums of its pages. If it is 0, each file gets a random one.
	Salt uint64
	// Yield, if set, is called between the steps of encoding, since one call of Add can encode for milliseconds.
	Yield func()
}

// Properties describes the contents of a file.
type Properties struct {
	// Size is the size of the file, a multiple of UnitSize.
	Size       int64
	EntryCount int64
	// LogicalBytes is the total length of the keys and values.
	LogicalBytes int64
	// FirstKey and LastKey are the least and the greatest key.
	FirstKey, LastKey []byte
}

// Summary describes a finished file.
type Summary struct {
	Checksum Checksum
	Properties
}

// Writer streams sorted entries into a file. Apart from the footer, its memory does not grow with the file.
type Writer struct {
	options WriterOptions
	output  io.Writer
	digest  hash.Hash
	// err is the first failure of output, or errFinished.
	err error

	// batch has the entries that are in no page yet. They have one index ID.
	batch   Rows
	builder pageBuilder
	buffer  []byte
	footer  footer
	// pageRowCount is the row count of the last page, the estimate for the next.
	pageRowCount int
}

// NewWriter returns a Writer for one file. It writes to output in large blocks.
func NewWriter(output io.Writer, options WriterOptions) *Writer {
	w := &Writer{options: options, digest: sha256.New()}
	w.Reset(output)
	return w
}

// Reset discards the current file and starts another, with the same options and buffers.
func (w *Writer) Reset(output io.Writer) {
	w.output = output
	w.digest.Reset()
	w.err = nil
	w.batch.Reset()
	w.builder.compressor.resetModels()
	w.footer = footer{salt: cmp.Or(w.options.Salt, rand.Uint64())}
	w.pageRowCount = 64
}

// Add copies an entry. Keys must ascend strictly.
func (w *Writer) Add(key, value []byte) error {
	if size := len(key) + len(value); size > MaxEntrySize {
		return fmt.Errorf("segment entry has %d bytes, expected at most %d", size, MaxEntrySize)
	}
	// Nearly every key shares its index ID with the previous one, and exceeds it within two words.
	if w.batch.Len() == 0 || !isCloseSuccessor(w.batch.strings.getString(w.batch.strings.getCount()-2), key) {
		if err := w.checkKey(key); err != nil {
			return err
		}
	}
	w.batch.Add(key, value)
	if w.batch.Size() >= batchSize {
		w.flushBatch(false)
	}
	return w.err
}

// isCloseSuccessor reports whether key first differs from previousKey after the index ID and within 16 bytes,
// by a greater byte. It may miss such a key.
func isCloseSuccessor(previousKey, key []byte) bool {
	if cap(previousKey) < 16 || cap(key) < 16 {
		return false
	}
	equalBits := bits.TrailingZeros64(binary.LittleEndian.Uint64(key[:8]) ^ binary.LittleEndian.Uint64(previousKey[:8]))
	equalBits += bits.TrailingZeros64(binary.LittleEndian.Uint64(key[8:16])^binary.LittleEndian.Uint64(previousKey[8:16])) & -(equalBits >> 6)
	offset := equalBits >> 3
	return offset >= encoding.IndexIDLength && offset < min(len(key), len(previousKey)) && key[offset] > previousKey[offset]
}

// checkKey checks the order of the next key, and ends the batch if the key starts another index.
func (w *Writer) checkKey(key []byte) error {
	previousKey := w.footer.lastKey
	if w.batch.Len() > 0 {
		previousKey = w.batch.Key(w.batch.Len() - 1)
	}
	isFirst := w.batch.Len() == 0 && w.footer.total.EntryCount == 0
	if !isFirst && bytes.Compare(key, previousKey) <= 0 {
		return fmt.Errorf("%w: %s follows %s", ErrKeyOrder, encoding.FormatKey(key), encoding.FormatKey(previousKey))
	}
	if !bytes.Equal(getIndexPrefix(key), getIndexPrefix(previousKey)) {
		w.flushBatch(true)
	}
	return w.err
}

// EstimateSize returns the approximate size that the file would have if it were finished now.
func (w *Writer) EstimateSize() int64 {
	total := w.footer.total
	ratio := float64(total.Size+1) / float64(total.LogicalBytes+2)
	return total.Size + int64(ratio*float64(w.batch.Size()))
}

// flushBatch writes the batch as pages. Unless isFinal, it keeps the entries of a last page that more entries could fill.
func (w *Writer) flushBatch(isFinal bool) {
	rowCount, size := w.batch.Len(), w.batch.Size()
	if rowCount == 0 {
		return
	}
	w.builder.loadBatch(&w.batch, w.yield)
	w.buffer = w.buffer[:0]
	row := 0
	for row < rowCount {
		pageRowCount, unitCount := w.builder.choosePageSize(row, rowCount, w.pageRowCount)
		pageRowCount, unitCount = w.extendPage(row, pageRowCount, unitCount)
		remainingSize := size - w.batch.strings.getOffset(2*row)
		if !isFinal && row+pageRowCount == rowCount && remainingSize < batchSize/2 {
			break
		}
		w.appendPage(row, pageRowCount, unitCount)
		row += pageRowCount
		w.yield()
	}
	w.footer.endSection()
	w.writeBuffer()
	w.batch.strings.removeFirst(2 * row)
	if size > maxRetainedBatchSize {
		w.builder.releaseBuffers()
		w.batch.strings.data = bytes.Clone(w.batch.strings.data)
		w.buffer = nil
	}
}

// extendPage adds rows to the planned page while its end would take a long separator, since those stay in memory.
func (w *Writer) extendPage(firstRow, rowCount, unitCount int) (extendedRowCount, extendedUnitCount int) {
	base := w.footer.separatorBase
	if w.footer.total.EntryCount > 0 {
		// The footer does not have the separator before this page yet.
		if first := getSeparator(w.footer.lastKey, w.batch.Key(firstRow)); isSeparatorBase(first, countSharedBytes(base, first)) {
			base = first
		}
	}
	endRow, maxEndRow := firstRow+rowCount, min(w.batch.Len(), firstRow+maxPageRowCount)
	for ; endRow < maxEndRow; endRow++ {
		separator := getSeparator(w.batch.Key(endRow-1), w.batch.Key(endRow))
		estimatedPageBytes := unitCount * UnitSize * (endRow - firstRow) / rowCount
		if (len(separator)-countSharedBytes(base, separator))*pageBytesPerSeparatorByte <= estimatedPageBytes {
			break
		}
	}
	if endRow == firstRow+rowCount {
		return rowCount, unitCount
	}
	return endRow - firstRow, getUnitCount(w.builder.planPage(firstRow, endRow-firstRow))
}

func (w *Writer) yield() {
	if w.options.Yield != nil {
		w.options.Yield()
	}
}

func (w *Writer) appendPage(firstRow, rowCount, unitCount int) {
	start, endRow := len(w.buffer), firstRow+rowCount
	w.buffer = w.builder.appendPage(w.buffer, firstRow, rowCount, unitCount)
	storeCRC(w.buffer[start:], w.footer.salt, w.footer.total.Size)
	w.footer.addPage(w.batch.Key(firstRow), w.batch.Key(endRow-1), Estimate{
		Size:         int64(unitCount) * UnitSize,
		EntryCount:   int64(rowCount),
		LogicalBytes: int64(w.batch.strings.getOffset(2*endRow) - w.batch.strings.getOffset(2*firstRow)),
	})
	w.pageRowCount = rowCount
}

func (w *Writer) writeBuffer() {
	if w.err == nil {
		w.digest.Write(w.buffer)
		_, w.err = w.output.Write(w.buffer)
	}
}

// Finish writes the remaining pages and the footer. It neither syncs nor closes the output.
func (w *Writer) Finish() (Summary, error) {
	w.flushBatch(true)
	w.buffer = w.footer.appendFooter(w.buffer[:0], w.builder.compressor.models)
	w.writeBuffer()
	if w.err != nil {
		return Summary{}, w.err
	}
	w.err = errFinished
	return Summary{
		Checksum: Checksum(w.digest.Sum(nil)),
		Properties: Properties{
			Size:         w.footer.total.Size + int64(len(w.buffer)),
			EntryCount:   w.footer.total.EntryCount,
			LogicalBytes: w.footer.total.LogicalBytes,
			FirstKey:     w.footer.firstKey,
			LastKey:      w.footer.lastKey,
		},
	}, nil
}
