package store

import (
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/store/mvcc"
)

// findDeletion returns the move of a FinishMoveRequest that deletes dropped indexes, and otherwise nil.
func findDeletion(encoded []byte) *storepb.Move {
	request := &storepb.FinishMoveRequest{}
	if proto.Unmarshal(encoded, request) != nil || request.Move.GetDestinationGroupId() != 0 {
		return nil
	}
	return request.Move
}

// drainIntents returns nil once no intent is left in the spans of dropped indexes. One that was resolved after their
// deletion would leave a version that nothing deletes. After an error meta tries again.
func (s *server) drainIntents(group *mvcc.Group, spans []*storepb.Span) error {
	ctx, cancel := context.WithTimeout(context.Background(), maintenanceTimeout)
	defer cancel()
	// A new leader may not have applied every prepare yet.
	if _, err := s.propose(ctx, group.ID(), group.GetResolveKind(), &storepb.ResolveRequest{GroupId: group.ID()}); err != nil {
		return err
	}
	for {
		owners, err := group.FindOwners(spans)
		if err != nil {
			return err
		}
		var records []*storepb.Transaction
		for _, owner := range owners {
			records = append(records, owner.Record)
		}
		if len(records) == 0 {
			return nil
		}
		err = s.resolveDecided(ctx, group.ID(), records[:min(len(records), maxStatusBatch)], true)
		if err := errors.Join(err, wait.Sleep(ctx, freezePollInterval)); err != nil {
			return err
		}
	}
}
