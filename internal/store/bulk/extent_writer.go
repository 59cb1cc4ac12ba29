package bulk

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/store/files"
)

const (
	// A move or a merge handles whole files, so a file ends with its range unless it is below minFileBytes.
	minFileBytes = 1 << 20
	maxFileBytes = 8 << 20

	maxUnsyncedFileCount   = 8
	sizeCheckIntervalBytes = 64 << 10
)

// extentWriter turns the sorted entries of disjoint spans into segment files, and extents that cover the spans.
type extentWriter struct {
	ctx   context.Context
	store *Service
	// spans are those that no extent covers yet. start is where the next extent begins, within the first.
	spans []*storepb.Span
	start []byte

	// file and writer are nil between two files.
	file   *files.Writer
	writer *segment.Writer
	// uncheckedBytes is the size of the entries that file takes before its size is checked again.
	uncheckedBytes int
	// openExtents belong to file, and have no checksum yet.
	extents, openExtents []*storepb.Extent
	unsynced             []unsyncedFile
	committed            []*files.File
	sizeBytes            int64
}

type unsyncedFile struct {
	*files.Writer
	checksum segment.Checksum
}

// newExtentWriter returns a writer whose files exist until it is closed.
func (s *Service) newExtentWriter(ctx context.Context) *extentWriter {
	return &extentWriter{ctx: ctx, store: s}
}

// acquireWriter is called only when there are entries, since many requests wait for a worker or an attachment.
func (w *extentWriter) acquireWriter() {
	w.writer, _ = w.store.idleWriters.Get().(*segment.Writer)
	if w.writer == nil {
		w.writer = segment.NewWriter(nil, segment.WriterOptions{Yield: w.store.Pause})
	}
	w.writer.Reset(w.file)
}

func (w *extentWriter) createFile() (*files.Writer, error) {
	if err := cmp.Or(w.ctx.Err(), w.store.CheckSpace(maxFileBytes)); err != nil {
		return nil, err
	}
	return w.store.Files.Create()
}

// addSpans precedes the entries of spans, which follow all earlier ones.
func (w *extentWriter) addSpans(spans ...*storepb.Span) {
	if len(w.spans) == 0 && len(spans) > 0 {
		w.start = spans[0].Start
	}
	w.spans = append(w.spans, spans...)
}

// addFile adds an extent, outside all spans, whose file has content.
func (w *extentWriter) addFile(extent *storepb.Extent, content []byte) error {
	w.extents = append(w.extents, extent)
	checksum := segment.Checksum(extent.Checksum)
	if file := w.store.Files.Acquire(checksum); file != nil {
		w.committed = append(w.committed, file)
		return nil
	}
	output, err := w.createFile()
	if err != nil {
		return err
	}
	defer output.Abort()
	for chunk := range slices.Chunk(content, minFileBytes) {
		w.store.Pause()
		if _, err := output.Write(chunk); err != nil {
			return err
		}
	}
	return w.commitFile(output, checksum)
}

func (w *extentWriter) commitFile(output *files.Writer, checksum segment.Checksum) error {
	file, err := output.Commit(checksum)
	if err == nil {
		w.committed = append(w.committed, file)
		w.sizeBytes += file.Size()
	}
	return err
}

func (w *extentWriter) add(key, value []byte) error {
	w.uncheckedBytes -= len(key) + len(value)
	if w.uncheckedBytes < 0 || bytes.Compare(key, w.spans[0].End) >= 0 {
		return w.addChecked(key, value)
	}
	return w.writer.Add(key, value)
}

func (w *extentWriter) addChecked(key, value []byte) error {
	if err := cmp.Or(w.store.CheckRowSize(len(value)), w.selectFile(key)); err != nil {
		return err
	}
	reservation := w.store.WideRows.Reserve(len(value))
	defer reservation.Release()
	return w.writer.Add(key, value)
}

// selectFile opens the file and the extent of key. The segment writer checks that the following keys ascend.
func (w *extentWriter) selectFile(key []byte) (err error) {
	for len(w.spans) > 0 && bytes.Compare(key, w.spans[0].End) >= 0 {
		if err := w.endSpan(); err != nil {
			return err
		}
	}
	if len(w.spans) == 0 || bytes.Compare(key, w.start) < 0 {
		return fmt.Errorf("key %x is in no span of its partition", key)
	}
	if w.file != nil && w.writer.EstimateSize() >= maxFileBytes {
		w.endExtent(bytes.Clone(key))
		if err := w.endFile(); err != nil {
			return err
		}
	}
	if w.file == nil {
		w.file, err = w.createFile()
		if err != nil {
			return err
		}
		w.acquireWriter()
		w.openExtents = nil
	}
	w.uncheckedBytes = sizeCheckIntervalBytes
	return nil
}

func (w *extentWriter) endExtent(end []byte) {
	extent := &storepb.Extent{Start: w.start, End: end}
	w.extents, w.openExtents = append(w.extents, extent), append(w.openExtents, extent)
	w.start = end
}

func (w *extentWriter) endSpan() error {
	w.endExtent(w.spans[0].End)
	w.spans = w.spans[1:]
	w.uncheckedBytes = 0
	if len(w.spans) > 0 {
		w.start = w.spans[0].Start
	}
	if w.file != nil && (len(w.spans) == 0 || w.writer.EstimateSize() >= minFileBytes) {
		return w.endFile()
	}
	return nil
}

func (w *extentWriter) endFile() error {
	summary, err := w.writer.Finish()
	if err != nil {
		return err
	}
	w.unsynced = append(w.unsynced, unsyncedFile{w.file, summary.Checksum})
	w.store.idleWriters.Put(w.writer)
	w.file, w.writer = nil, nil
	for _, extent := range w.openExtents {
		extent.Checksum = summary.Checksum[:]
	}
	if len(w.unsynced) < maxUnsyncedFileCount {
		return nil
	}
	return w.syncFiles()
}

func (w *extentWriter) syncFiles() (err error) {
	for _, file := range w.unsynced {
		if err == nil {
			err = w.commitFile(file.Writer, file.checksum)
		}
		file.Abort()
	}
	w.unsynced = nil
	return err
}

// finish completes extents. It mostly waits for the disk, so it needs no worker.
func (w *extentWriter) finish() error {
	for len(w.spans) > 0 {
		if err := w.endSpan(); err != nil {
			return err
		}
	}
	slices.SortFunc(w.extents, func(a, b *storepb.Extent) int { return bytes.Compare(a.Start, b.Start) })
	return w.syncFiles()
}

func (w *extentWriter) close() {
	if w.file != nil {
		w.file.Abort()
	}
	for _, file := range w.unsynced {
		file.Abort()
	}
	for _, file := range w.committed {
		file.Release()
	}
}
