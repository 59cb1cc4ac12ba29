package bulk

import (
	"bytes"
	"context"
	"errors"

	"ordex.invalid/ordex.git/internal/api/backup"
	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/segment"
)

// restoreMemoryBytes is the usual size of a step's base, delta and moved files.
const restoreMemoryBytes = 3 * maxFileBytes

// backupFile is the last file that a restore has read for one purpose.
type backupFile struct {
	checksum, content []byte
	index             *segment.Index
	entries           segment.Iterator
}

func (f *backupFile) load(ctx context.Context, archive *backup.Archive, checksum []byte) (err error) {
	if bytes.Equal(checksum, f.checksum) {
		return nil
	}
	f.checksum = checksum
	f.content, err = archive.ReadSegment(ctx, checksum, f.content)
	if err == nil {
		f.index, err = segment.ReadIndex(bytes.NewReader(f.content), int64(len(f.content)))
	}
	return err
}

// seek moves entries to the first of extent in the file with checksum, which may be empty, and reports whether there is one.
func (f *backupFile) seek(ctx context.Context, archive *backup.Archive, checksum []byte, extent *bulkpb.BackupExtent) (bool, error) {
	if len(checksum) == 0 {
		return false, nil
	}
	if err := f.load(ctx, archive, checksum); err != nil {
		return false, err
	}
	f.entries.Reset(bytes.NewReader(f.content), f.index, segment.IteratorOptions{Start: extent.Start, End: extent.End})
	return f.entries.First(), f.entries.Err()
}

// movedFile is the last result of segment.ReplaceIndexID, since adjacent extents often share a file.
type movedFile struct {
	source   *segment.Index
	content  []byte
	checksum segment.Checksum
	isCopied bool
}

// restore is one attempt at a bulkpb.RestoreRequest.
type restore struct {
	*Service
	archive     *backup.Archive
	indexID     uint32
	base, delta backupFile
	moved       movedFile
	output      *extentWriter
}

func (s *Service) restoreExtents(ctx context.Context, request *bulkpb.RestoreRequest) (*bulkpb.RestoreReply, error) {
	step := s.newStep(request.JobId, request.StepNumber, request.GroupId)
	if _, isFinished, err := step.getStatus(ctx); isFinished || err != nil {
		return &bulkpb.RestoreReply{}, err
	}
	archive, err := backup.Open(ctx, request.Location)
	if err != nil {
		return nil, err
	}
	archive.Pause = s.Pause
	r := &restore{Service: s, archive: archive, indexID: request.IndexId, output: s.newExtentWriter(ctx)}
	defer r.output.close()
	if err := r.writeSegments(ctx, request.Extents); err != nil {
		return nil, s.convertDiskError(err)
	}
	return &bulkpb.RestoreReply{}, step.finish(ctx, r.output.extents, r.output.sizeBytes)
}

func (r *restore) writeSegments(ctx context.Context, extents []*bulkpb.BackupExtent) error {
	select {
	case r.restoreSlots <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() {
		r.base, r.delta, r.moved = backupFile{}, backupFile{}, movedFile{}
		<-r.restoreSlots
	}()
	// reusedBytes has the share of each file that needs no new pages.
	reusedBytes := map[string]uint64{}
	isUnchanged := func(extent *bulkpb.BackupExtent) bool { return len(extent.DeltaChecksum) == 0 }
	for _, extent := range extents {
		if isUnchanged(extent) {
			reusedBytes[string(extent.BaseChecksum)] += extent.SizeBytes
		}
	}
	for _, extent := range extents {
		err := ctx.Err()
		if err == nil && isUnchanged(extent) {
			err = r.base.load(ctx, r.archive, extent.BaseChecksum)
		}
		switch {
		case err != nil:
		case isUnchanged(extent) && reusedBytes[string(extent.BaseChecksum)] > uint64(len(r.base.content))*3/4:
			err = r.copyExtent(ctx, extent)
		default:
			err = r.rewriteExtent(ctx, extent)
		}
		if err != nil {
			return err
		}
	}
	return r.output.finish()
}

// copyExtent adds extent with all pages of its base file, which is loaded.
func (r *restore) copyExtent(ctx context.Context, extent *bulkpb.BackupExtent) error {
	if err := r.CheckRowSize(r.base.index.EstimateWidestValue()); err != nil {
		return err
	}
	if encoding.GetIndexID(extent.Start) == r.indexID {
		return r.output.addFile(&storepb.Extent{Start: extent.Start, End: extent.End, Checksum: extent.BaseChecksum}, r.base.content)
	}
	moved := &r.moved
	if moved.source != r.base.index {
		moved.source = r.base.index
		moved.content, moved.checksum, moved.isCopied = segment.ReplaceIndexID(moved.content, r.base.content, r.base.index, r.indexID, r.Pause)
	}
	if !moved.isCopied {
		return r.rewriteExtent(ctx, extent)
	}
	span, checksum := backup.MoveSpan(extent.Start, extent.End, r.indexID), moved.checksum
	return r.output.addFile(&storepb.Extent{Start: span.Start, End: span.End, Checksum: checksum[:]}, moved.content)
}

// rewriteExtent merges the files of extent, under the new index ID.
func (r *restore) rewriteExtent(ctx context.Context, extent *bulkpb.BackupExtent) error {
	hasBase, err := r.base.seek(ctx, r.archive, extent.BaseChecksum, extent)
	if err != nil {
		return err
	}
	hasDelta, err := r.delta.seek(ctx, r.archive, extent.DeltaChecksum, extent)
	if err != nil {
		return err
	}
	r.output.addSpans(backup.MoveSpan(extent.Start, extent.End, r.indexID))
	return r.workers.run(ctx, func() error { return r.mergeEntries(hasBase, hasDelta) })
}

func (r *restore) mergeEntries(hasBase, hasDelta bool) (err error) {
	const pauseEntryCount = 1024
	base, delta := &r.base.entries, &r.delta.entries
	key := encoding.AppendIndexID(nil, r.indexID)
	for count := 0; (hasBase || hasDelta) && err == nil; count++ {
		if count%pauseEntryCount == 0 {
			r.Pause()
		}
		if !hasDelta || hasBase && bytes.Compare(base.Key(), delta.Key()) < 0 {
			key = append(key[:encoding.IndexIDLength], base.Key()[encoding.IndexIDLength:]...)
			err = r.output.add(key, base.Value())
			hasBase = base.Next()
			continue
		}
		if hasBase && bytes.Equal(base.Key(), delta.Key()) {
			hasBase = base.Next()
		}
		if value, isLive := backup.DecodeDeltaValue(delta.Value()); isLive {
			key = append(key[:encoding.IndexIDLength], delta.Key()[encoding.IndexIDLength:]...)
			err = r.output.add(key, value)
		}
		hasDelta = delta.Next()
	}
	return errors.Join(err, base.Err(), delta.Err())
}
