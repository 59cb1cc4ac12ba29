package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/merger"
)

const erasePollInterval = 100 * time.Millisecond

// handleErase removes the rows that were deleted or replaced at or before a timestamp from all of the store's files.
func (s *server) handleErase(ctx context.Context, request *storepb.EraseRequest) (*storepb.EraseReply, error) {
	reply := &storepb.EraseReply{HasIndexIds: true}
	// This precedes all waits, since other replicas wait for the groups that this store leads.
	for _, reference := range request.Groups {
		for old := s.erasedTimestamp.Load(); len(request.DroppedFields) > 0 && old < reference.Timestamp; old = s.erasedTimestamp.Load() {
			s.erasedTimestamp.CompareAndSwap(old, reference.Timestamp)
		}
	}
	for _, reference := range request.Groups {
		err := s.waitApplied(ctx, reference.GroupId, replication.Position{Term: reference.RequiredTerm, Index: reference.RequiredIndex})
		if err == nil {
			group := s.engine.GetGroup(reference.GroupId)
			err = merger.Erase(ctx, s.engine, group, s.config.Merger, reference.Timestamp, request)
			if err == nil {
				reply.IndexIds, err = merger.AppendIndexIDs(reply.IndexIds, group)
			}
		}
		if err != nil && !errors.Is(err, replication.ErrStopped) {
			return nil, fmt.Errorf("erase in group %d: %w", reference.GroupId, err)
		}
	}
	// PurgeLog also waits for the removal of a replica that has stopped.
	err := s.host.PurgeLog(ctx)
	unlisted := s.omitListed(s.files.ListChecksums())
	err = errors.Join(err, s.bulk.RemoveEndedJobs(ctx), s.engine.ReleaseUnlisted(), s.db.Purge(ctx))
	for err == nil && s.files.EndGrace(unlisted) > 0 {
		err = errors.Join(s.files.RemoveUnreferenced(time.Now()), wait.Sleep(ctx, erasePollInterval))
		unlisted = s.omitListed(unlisted)
	}
	// This call waits for a removal that another goroutine has begun.
	return reply, errors.Join(err, s.files.RemoveUnreferenced(time.Now()))
}

func (s *server) omitListed(checksums []segment.Checksum) []segment.Checksum {
	listed := s.engine.ListFiles()
	return slices.DeleteFunc(checksums, func(checksum segment.Checksum) bool { return listed[checksum] })
}
