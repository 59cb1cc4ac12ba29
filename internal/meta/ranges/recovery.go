package ranges

import (
	"bytes"
	"context"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/api/storepb"
)

const concurrentRecoveryCount = 32

// ReopenGroups takes the next step for the groups that a recovery has closed, as far as they have leaders.
func ReopenGroups(ctx context.Context, cluster Cluster, tracer *MoveTracer) error {
	recovery := cluster.Machine.GetRecovery()
	if len(recovery.GetSearchedGroupIds()) > 0 {
		if err := advanceSearch(ctx, cluster, recovery, tracer); err != nil {
			return err
		}
	}
	var calls errgroup.Group
	calls.SetLimit(concurrentRecoveryCount)
	for _, survivor := range recovery.GetSurvivors() {
		if cluster.GetGroupStatus(survivor.GroupId).LeaderStoreID != 0 && !slices.Contains(recovery.SearchedGroupIds, survivor.GroupId) {
			calls.Go(func() error { return reopenGroup(ctx, cluster, recovery, survivor.GroupId) })
		}
	}
	return calls.Wait()
}

// reopenGroup deletes the keys that the group does not own. It gets no range while it is closed.
func reopenGroup(ctx context.Context, cluster Cluster, recovery *metapb.Recovery, groupID uint32) error {
	ctx, cancel := context.WithTimeout(ctx, finishTimeout)
	defer cancel()
	request := &storepb.RecoverRequest{
		GroupId: groupID, Timestamp: recovery.Timestamp, MinMoveId: recovery.MinMoveId,
		UnownedSpans: listUnownedSpans(cluster.Machine.GetView().Ranges, groupID),
	}
	outcome := &storepb.Outcome{}
	if err := cluster.callLeader(ctx, groupID, storepb.MethodRecover, request, outcome, func() *storepb.Outcome { return outcome }); err != nil {
		return err
	}
	command := &metapb.AdvanceRecoveryCommand{Timestamp: recovery.Timestamp, Reopened: getPosition(groupID, outcome), NewestTimestamp: outcome.NewestTimestamp}
	return cluster.Propose(ctx, metapb.MethodAdvanceRecovery, command, nil)
}

// listUnownedSpans returns all keys between and around the ranges of a group, also those of no index.
func listUnownedSpans(ranges rangemap.Map, groupID uint32) (spans []*storepb.Span) {
	start := rangemap.GetIndexStart(0)
	for current := range ranges.All() {
		if current.GroupID != groupID {
			continue
		}
		if bytes.Compare(start, current.Start) < 0 {
			spans = append(spans, &storepb.Span{Start: start, End: current.Start})
		}
		start = current.End
	}
	return append(spans, &storepb.Span{Start: start, End: rangemap.GetIndexStart(math.MaxUint32)})
}
