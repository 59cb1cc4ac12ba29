package bulk

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"math"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/api/job"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/sortedrun"
)

const maxReportedValueBytes = 64 << 10

var errDuplicateKey = errors.New("duplicate key")

// seal is a decoded bulkpb.Seal.
type seal struct {
	round            uint32
	isFinishedUpload map[uint64]bool
	entryCounts      []uint64
}

func (j *jobRuns) getSeal(ctx context.Context, record job.Record) (*seal, error) {
	if cached := j.seal.Load(); cached != nil && cached.round == record.Round {
		return cached, nil
	}
	stored := &bulkpb.Seal{}
	if err := record.ReadItem(ctx, job.ItemSeal, uint64(record.Round), stored); err != nil {
		return nil, err
	}
	result := &seal{round: record.Round, isFinishedUpload: map[uint64]bool{}, entryCounts: stored.EntryCounts}
	for _, part := range stored.Parts {
		result.isFinishedUpload[part.UploadId] = true
	}
	j.seal.Store(result)
	return result, nil
}

// partitionBuild is one attempt at a bulkpb.BuildRequest.
type partitionBuild struct {
	*Service
	request     *bulkpb.BuildRequest
	reply       *bulkpb.BuildReply
	visitFrames func(visit func(frame) error) error
	seal        *seal
}

func (s *Service) buildPartition(ctx context.Context, request *bulkpb.BuildRequest) (*bulkpb.BuildReply, error) {
	runs := s.getJobRuns(request.JobId)
	built := runs.getPartition(request.PartitionNumber)
	built.buildMutex.Lock()
	defer built.buildMutex.Unlock()
	build := &partitionBuild{Service: s, request: request, reply: &bulkpb.BuildReply{}, visitFrames: built.runs.visitFrames}
	step := s.newStep(request.JobId, uint64(request.PartitionNumber), request.GroupId)
	_, isFinished, err := step.getStatus(ctx)
	if err != nil {
		return nil, err
	}
	if isFinished {
		return build.reply, built.runs.remove()
	}
	build.seal, err = runs.getSeal(ctx, job.Record{Meta: s.Meta, ID: request.JobId, Round: request.Round})
	if err != nil {
		return nil, err
	}
	if request.RunStoreAddress != "" {
		copied, err := s.copyRemoteRuns(ctx, request, runs.directory)
		if err != nil {
			return nil, err
		}
		defer copied.Close()
		build.visitFrames = func(visit func(frame) error) error {
			return readFrames(io.NewSectionReader(copied, 0, math.MaxInt64), visit)
		}
	}
	output := s.newExtentWriter(ctx)
	defer output.close()
	output.addSpans(request.Spans...)
	err = s.workers.runWithBuffer(ctx, func(buffer *sortedrun.Buffer) error {
		sorter := sortedrun.NewSorter(buffer, runs.directory)
		defer sorter.Close()
		return build.writeSegments(sorter, output)
	})
	if errors.Is(err, errDuplicateKey) {
		return build.reply, build.findOrigins()
	}
	if job.IsLossOfRuns(err) {
		// A later round must not append to a damaged file.
		return nil, cmp.Or(built.runs.remove(), err)
	}
	if err == nil {
		err = output.finish()
	}
	if err != nil {
		return nil, s.convertDiskError(err)
	}
	if err := step.finish(ctx, output.extents, output.sizeBytes); err != nil {
		return nil, err
	}
	return build.reply, built.runs.remove()
}

func (b *partitionBuild) writeSegments(sorter *sortedrun.Sorter, output *extentWriter) error {
	if err := b.readBlocks(func(stored frame) (int, error) { return sorter.AddBlock(stored.block) }); err != nil {
		return err
	}
	var entryCount uint64
	err := sorter.Finish(func(entry *sortedrun.Entry) error {
		entryCount++
		if entry.IsDuplicate {
			return b.recordDuplicate(entry)
		}
		return output.add(entry.Key, entry.Value)
	})
	return cmp.Or(err, b.checkEntryCount(entryCount))
}

// readBlocks visits the blocks of the finished uploads, and then fails if any entry is missing.
func (b *partitionBuild) readBlocks(visit func(frame) (entryCount int, err error)) error {
	var entryCount uint64
	err := b.visitFrames(func(stored frame) error {
		if !b.seal.isFinishedUpload[stored.uploadID] {
			return nil
		}
		b.Pause()
		count, err := visit(stored)
		entryCount += uint64(count)
		return err
	})
	return cmp.Or(err, b.checkEntryCount(entryCount))
}

func (b *partitionBuild) checkEntryCount(entryCount uint64) error {
	if expectedCount := b.seal.entryCounts[b.request.PartitionNumber-1]; entryCount != expectedCount {
		return sqlerror.Newf(pgerrcode.SerializationFailure, "the store at %s has lost sorted runs: partition %d has %d entries, expected %d",
			b.Node.Address(), b.request.PartitionNumber, entryCount, expectedCount)
	}
	return nil
}

func (b *partitionBuild) recordDuplicate(entry *sortedrun.Entry) error {
	switch {
	case b.request.AllowsDuplicates:
		b.reply.DuplicateKey = append(b.reply.DuplicateKey[:0], entry.Key...)
	case entry.Line != 0:
		b.reply.DuplicateKey = bytes.Clone(entry.Key)
		if len(entry.Value) <= maxReportedValueBytes {
			b.reply.DuplicateValue = bytes.Clone(entry.Value)
		}
		return errDuplicateKey
	}
	return nil
}

// findOrigins reads the runs again, so that a build without duplicates need not sort the origins.
func (b *partitionBuild) findOrigins() error {
	var reader sortedrun.BlockReader
	return b.readBlocks(func(stored frame) (entryCount int, err error) {
		for err = reader.Reset(stored.block); reader.Next(); entryCount++ {
			if len(b.reply.Origins) < 2 && bytes.Equal(reader.Key, b.reply.DuplicateKey) {
				b.reply.Origins = append(b.reply.Origins, &bulkpb.Origin{UploadId: stored.uploadID, Line: reader.Line})
			}
		}
		return entryCount, err
	})
}
