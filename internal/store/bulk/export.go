package bulk

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"ordex.invalid/ordex.git/internal/api/backup"
	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/store/files"
	"ordex.invalid/ordex.git/internal/store/mvcc"
)

// minDeltaFileBytes is the size at which a delta file ends with its extent. A restore reads the whole file for each extent.
const minDeltaFileBytes = 256 << 10

// export is one attempt at a bulkpb.ExportRequest.
type export struct {
	archive  *backup.Archive
	snapshot *mvcc.Snapshot
	reply    *bulkpb.ExportReply
	// lastCopied is a file that the archive has. Adjacent extents often share one.
	lastCopied *files.File
	content    []byte

	deltaContent bytes.Buffer
	deltaWriter  *segment.Writer
	// deltaExtents have entries in the unfinished delta file.
	deltaExtents []*bulkpb.BackupExtent
}

func (s *Service) exportSpans(ctx context.Context, request *bulkpb.ExportRequest) (*bulkpb.ExportReply, error) {
	archive, err := backup.Open(ctx, request.Location)
	if err != nil {
		return nil, err
	}
	snapshot, err := s.OpenSnapshot(ctx, request.Source.GetSnapshot())
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	archive.Pause = s.Pause
	e := &export{archive: archive, snapshot: snapshot, reply: &bulkpb.ExportReply{}}
	// With a fixed salt, a delta that has not changed gives the same file again.
	e.deltaWriter = segment.NewWriter(&e.deltaContent, segment.WriterOptions{Salt: 1, Yield: s.Pause})
	for _, span := range request.Source.Spans {
		if err := e.exportSpan(ctx, span); err != nil {
			return nil, err
		}
	}
	return e.reply, e.finishDeltaFile(ctx)
}

func (e *export) exportSpan(ctx context.Context, span *storepb.Span) error {
	position := span.Start
	for _, settled := range e.snapshot.ListExtents(span.Start, span.End) {
		if err := e.exportExtent(ctx, position, settled.Start, nil); err != nil {
			return err
		}
		if err := e.exportExtent(ctx, settled.Start, settled.End, settled.File); err != nil {
			return err
		}
		position = settled.End
	}
	return e.exportExtent(ctx, position, span.End, nil)
}

// exportExtent adds the keys from start up to end, whose settled entries are in base unless that is nil.
func (e *export) exportExtent(ctx context.Context, start, end []byte, base *files.File) error {
	if bytes.Equal(start, end) {
		return nil
	}
	extent := &bulkpb.BackupExtent{Start: start, End: end}
	if base != nil {
		if err := e.copyFile(ctx, base); err != nil {
			return err
		}
		extent.BaseChecksum = base.Checksum[:]
		extent.SizeBytes = uint64(base.Index.EstimateSpan(start, end).Size)
	}
	deltaBytes, err := e.addDelta(start, end)
	if err != nil || base == nil && deltaBytes == 0 {
		return err
	}
	extent.SizeBytes += deltaBytes
	e.reply.Extents = append(e.reply.Extents, extent)
	if deltaBytes > 0 {
		e.deltaExtents = append(e.deltaExtents, extent)
	}
	if e.deltaWriter.EstimateSize() < minDeltaFileBytes {
		return nil
	}
	return e.finishDeltaFile(ctx)
}

func (e *export) copyFile(ctx context.Context, file *files.File) error {
	if file == e.lastCopied || file.Err() != nil {
		return file.Err()
	}
	e.lastCopied = file
	if isPresent, err := e.archive.HasSegment(ctx, file.Checksum[:], file.Size()); isPresent || err != nil {
		return err
	}
	e.content = slices.Grow(e.content[:0], int(file.Size()))
	err := file.ReadAndVerify(func(chunk []byte) error {
		e.archive.Pause()
		e.content = append(e.content, chunk...)
		return ctx.Err()
	})
	if err != nil {
		return fmt.Errorf("read segment file %v: %w", file.Checksum, err)
	}
	e.reply.WrittenBytes += uint64(len(e.content))
	return e.archive.WriteSegment(ctx, file.Checksum[:], e.content)
}

func (e *export) addDelta(start, end []byte) (byteCount uint64, err error) {
	var stored []byte
	scanErr := e.snapshot.ScanDelta(start, end, func(key, value []byte, isLive bool) bool {
		stored = backup.AppendDeltaValue(stored[:0], value, isLive)
		byteCount += uint64(len(key) + len(stored))
		err = e.deltaWriter.Add(key, stored)
		return err == nil
	})
	return byteCount, cmp.Or(err, scanErr)
}

func (e *export) finishDeltaFile(ctx context.Context) error {
	if len(e.deltaExtents) == 0 {
		return nil
	}
	summary, err := e.deltaWriter.Finish()
	if err != nil {
		return err
	}
	for _, extent := range e.deltaExtents {
		extent.DeltaChecksum = summary.Checksum[:]
	}
	isPresent, err := e.archive.HasSegment(ctx, summary.Checksum[:], summary.Size)
	if err == nil && !isPresent {
		e.reply.WrittenBytes += uint64(summary.Size)
		err = e.archive.WriteSegment(ctx, summary.Checksum[:], e.deltaContent.Bytes())
	}
	e.deltaExtents = nil
	e.deltaContent.Reset()
	e.deltaWriter.Reset(&e.deltaContent)
	return err
}
