package store

import (
	"context"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/store/mvcc"
)

func (s *server) handleReadChanges(ctx context.Context, request *storepb.ReadChangesRequest) (*storepb.ReadChangesReply, error) {
	snapshot, err := s.openSnapshot(ctx, request.Snapshot)
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	return snapshot.ReadChanges(request)
}

// logCaptureSettings passes meta's settings of the change log to a group that this store leads.
func (s *server) logCaptureSettings(group *mvcc.Group) {
	settings := s.captureSettings.Load()
	if replica := s.host.GetReplica(group.ID()); replica != nil && group.NeedsCaptureSettings(settings) {
		replica.ProposeLazily(mvcc.EncodeCommand(mvcc.CommandSetCapture, settings))
	}
}

// waitForTruncation returns once the change log of group has no commit up to timestamp, all of which are resolved.
func waitForTruncation(ctx context.Context, group *mvcc.Group, timestamp uint64) error {
	return limitEraseWait(ctx, "the truncation of the change log", func(ctx context.Context) (err error) {
		for err == nil && group.MayHaveChanges(timestamp) {
			err = wait.Sleep(ctx, erasePollInterval)
		}
		return err
	})
}
