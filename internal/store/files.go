package store

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/files"
	"ordex.invalid/ordex.git/internal/store/mvcc"
)

const (
	// segmentDirectory lies in databaseDirectory, so that the files are mounted, copied and restored with their lists.
	segmentDirectory = "segments"
	// Files that have left their lists cost a flush, which happens once they have unlistedFlushBytes or have
	// waited for unlistedFlushDelay.
	unlistedFlushBytes  = 128 << 20
	unlistedFlushDelay  = 10 * time.Second
	fullDiskFlushDelay  = 2 * time.Second
	fileRemovalInterval = 400 * time.Millisecond
)

// newCopier connects the store's files to its node.
func (s *server) newCopier() *files.Copier {
	return &files.Copier{
		Directory: s.files, Node: s.node, Pace: s.db.Pacing.WaitForCopy,
		WaitForReplicaCopy: func(ctx context.Context, byteCount int) error { return s.host.WaitForCopyRate(ctx, byteCount) },
		CheckSpace:         s.checkSpace,
		RecordCopy:         s.reloader.RecordCopy,
	}
}

// runFileRemoval deletes the files that nothing names. The lists and logs must have been loaded (I21).
func (s *server) runFileRemoval(ctx context.Context) {
	releasedAt := time.Now()
	for now := range wait.Tick(ctx, fileRemovalInterval) {
		if s.engine.HasUnloadedGroup() {
			continue
		}
		var err error
		switch unlistedBytes := s.engine.GetUnlistedBytes(); {
		case s.space.Get().IsAtReserve() && now.Sub(releasedAt) >= fullDiskFlushDelay:
			// The flush also starts the compactions that free dropped indexes.
			releasedAt, err = now, s.engine.ReleaseUnlisted()
		case unlistedBytes == 0:
			releasedAt = now
		case unlistedBytes >= unlistedFlushBytes || now.Sub(releasedAt) >= unlistedFlushDelay:
			releasedAt, err = now, s.engine.ReleaseUnlisted()
		}
		if err := errors.Join(err, s.files.RemoveUnreferenced(now)); err != nil {
			slog.Warn("removing unused segment files failed", "error", err)
		}
	}
}

// logFiles implements replication.FileStore.
type logFiles struct{ *server }

func (s logFiles) Acquire(groupID uint32, command []byte) (replication.EntryFiles, bool) {
	return s.engine.GetGroup(groupID).AcquireEntryFiles(command)
}

func (s logFiles) Fetch(ctx context.Context, commands [][]byte, addresses []string, isNewReplica bool) error {
	request := &storepb.FetchFilesRequest{SourceAddresses: addresses, IsReplicaCopy: isNewReplica}
	for _, command := range commands {
		request.Checksums = append(request.Checksums, mvcc.ListEntryFiles(command)...)
	}
	return s.copier.Prefetch(ctx, request)
}

func (s logFiles) Send(ctx context.Context, snapshot replication.Snapshot, recipient string, others []string) error {
	return s.copier.RequestFetch(ctx, recipient, &storepb.FetchFilesRequest{
		Checksums: snapshot.(*mvcc.ReplicaSnapshot).ListFiles(), SourceAddresses: append(others, s.node.Address()), IsReplicaCopy: true,
	})
}
