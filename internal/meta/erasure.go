package meta

import (
	"context"
	"fmt"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/wait"
)

func (l *leader) pauseBalancer(context.Context, *metapb.Empty) (*metapb.Empty, error) {
	l.balancer.PauseUntil(time.Now().Add(metapb.BalancerPauseDuration))
	return &metapb.Empty{}, nil
}

// purgeFiles returns once the member's log and checkpoints hold nothing that the state had lost by request.Timestamp.
func (s *server) purgeFiles(ctx context.Context, request *metapb.ErasureTimestamp) (*metapb.Empty, error) {
	for s.machine.GetView().Timestamp < request.Timestamp {
		if err := wait.Sleep(ctx, readyPollInterval); err != nil {
			return nil, err
		}
	}
	if err := s.host.PurgeLog(ctx); err != nil {
		return nil, fmt.Errorf("purge the log: %w", err)
	}
	// Only a confirmed leader takes the timestamp of an erasure.
	if err := s.preserved.discard(); err != nil {
		return nil, err
	}
	return &metapb.Empty{}, s.machine.PurgeCheckpoints()
}
