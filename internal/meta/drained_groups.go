package meta

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
)

// groupRemover drops the groups that have been drained.
type groupRemover struct {
	leader *leader
	// drainedAt has, by group ID, the timestamp since which a group has been seen drained.
	drainedAt map[uint32]uint64
}

// dropDrainedGroups waits for the older transactions, which may still have a route to a group, or a grant of it. A later read of
// the past has the present routes.
func (r *groupRemover) dropDrainedGroups(ctx context.Context, _ time.Time) error {
	machine := r.leader.machine
	groups, timestamp := machine.ListDrainedGroups()
	drainedAt := map[uint32]uint64{}
	for _, group := range groups {
		drainedAt[group.Id] = cmp.Or(r.drainedAt[group.Id], timestamp)
	}
	r.drainedAt = drainedAt
	watermark := max(machine.GetView().GCWatermark, r.leader.oldestOpenSnapshot.Load())
	groups = slices.DeleteFunc(groups, func(group *feed.Group) bool {
		return drainedAt[group.Id] > watermark || machine.IsGroupNeeded(group.Id)
	})
	if len(groups) == 0 {
		return nil
	}
	records := machine.BuildDroppedRecords(groups)
	if len(records) == 0 {
		return nil
	}
	slog.Info("dropping drained groups", "group_count", len(records))
	return r.leader.propose(ctx, metapb.MethodPutGroups, &metapb.PutGroupsCommand{Groups: records}, nil)
}
