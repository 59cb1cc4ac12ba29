package store

import (
	"cmp"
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
		err := limitEraseWait(ctx, "the replica to catch up", func(ctx context.Context) error {
			return s.waitApplied(ctx, reference.GroupId, replication.Position{Term: reference.RequiredTerm, Index: reference.RequiredIndex})
		})
		if err == nil {
			group := s.engine.GetGroup(reference.GroupId)
			err = merger.Erase(ctx, s.engine, group, s.config.Merger, reference.Timestamp, request)
			if err == nil {
				err = waitForTruncation(ctx, group, reference.Timestamp)
			}
			if err == nil {
				reply.IndexIds, err = merger.AppendIndexIDs(reply.IndexIds, group)
			}
		}
		if err != nil && !errors.Is(err, replication.ErrStopped) {
			return nil, fmt.Errorf("erase in group %d: %w", reference.GroupId, err)
		}
	}
	// PurgeLog also waits for the removal of a replica that has stopped.
	if err := limitEraseWait(ctx, "followers to catch up, so that the log can be truncated", s.host.PurgeLog); err != nil {
		return nil, err
	}
	unlisted := s.omitListed(s.files.ListChecksums())
	if err := errors.Join(limitEraseWait(ctx, "meta's list of jobs", s.bulk.RemoveEndedJobs), s.engine.ReleaseUnlisted()); err != nil {
		return nil, err
	}
	if err := errors.Join(s.db.Purge(ctx), s.reloader.DeleteSavedKeys()); err != nil {
		return nil, err
	}
	return reply, limitEraseWait(ctx, "a scan or a copy to release replaced files", func(ctx context.Context) error { return s.removeFiles(ctx, unlisted) })
}

// limitEraseWait runs await under merger.EraseWaitTimeout.
func limitEraseWait(ctx context.Context, condition string, await func(context.Context) error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, merger.EraseWaitTimeout, fmt.Errorf("waited %s for %s", merger.EraseWaitTimeout, condition))
	defer cancel()
	if err := await(ctx); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// removeFiles returns once each of unlisted is removed or listed again.
func (s *server) removeFiles(ctx context.Context, unlisted []segment.Checksum) (err error) {
	for err == nil && s.files.EndGrace(unlisted) > 0 {
		err = errors.Join(s.files.RemoveUnreferenced(time.Now()), wait.Sleep(ctx, erasePollInterval))
		unlisted = s.omitListed(unlisted)
	}
	// This call waits for a removal that another goroutine has begun.
	return errors.Join(err, s.files.RemoveUnreferenced(time.Now()))
}

func (s *server) omitListed(checksums []segment.Checksum) []segment.Checksum {
	listed := s.engine.ListFiles()
	return slices.DeleteFunc(checksums, func(checksum segment.Checksum) bool { return listed[checksum] })
}
