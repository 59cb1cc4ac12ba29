package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/meta/state/statetest"
	"ordex.invalid/ordex.git/internal/replication"
)

// recoverFromMetaLoss closes and searches groupIDs, of which none has lost entries itself.
func recoverFromMetaLoss(d *statetest.Driver, groupIDs ...uint32) {
	command := &metapb.BeginRecoveryCommand{NewestTimestamp: d.GetView().Timestamp, SearchedGroupIds: groupIDs}
	for _, groupID := range groupIDs {
		command.Losses = append(command.Losses, &metapb.GroupLoss{Survivor: d.GetView().Topology.GetGroup(groupID).GetRequiredPosition()})
	}
	d.Run(metapb.MethodMarkMetaBehind, &metapb.Empty{}, nil)
	d.Run(metapb.MethodBeginRecovery, command, nil)
}

func newUpgradedDriver(t *testing.T) *statetest.Driver {
	d := newDriver(t)
	d.Run(metapb.MethodRaiseVersion, &metapb.ClusterVersion{Version: uint32(version.Correctness)}, nil)
	return d
}

func TestLossOfAGroupLeavesAGapInTheFeed(t *testing.T) {
	d := newDriver(t)
	timestamp := d.Commit(&metapb.Commit{Positions: listPositions(10, 1)}).Timestamp
	loss := &metapb.GroupLoss{Required: listPositions(10, 1)[0], Survivor: listPositions(5, 1)[0]}
	d.Run(metapb.MethodBeginRecovery, &metapb.BeginRecoveryCommand{Losses: []*metapb.GroupLoss{loss}}, nil)
	_, isIncremental := d.AppendSnapshotReply(nil, timestamp)
	require.False(t, isIncremental, "only a gap makes a gateway discard its cached rows")
}

func TestRecoveryOfMetaSkipsJobIDs(t *testing.T) {
	d := newUpgradedDriver(t)
	recoverFromMetaLoss(d)
	reply := &metapb.JobReply{}
	d.Run(metapb.MethodBeginJob, &metapb.BeginJobRequest{Job: &metapb.Job{State: metapb.JobState_JOB_STATE_SAMPLING}}, reply)
	require.Greater(t, reply.Job.Id, uint64(60_000))
}

func TestSearchKeepsOnlyItsOwnGroupsFromChanging(t *testing.T) {
	d := newUpgradedDriver(t)
	d.CreateTable(1, 10)
	recoverFromMetaLoss(d, 1, 2, 3)
	d.Run(metapb.MethodAdvanceRecovery, &metapb.AdvanceRecoveryCommand{Timestamp: d.GetRecovery().Timestamp, UnmovedGroupIds: []uint32{1}}, nil)
	require.Empty(t, d.BuildDroppedRecords(d.GetView().Topology.ListGroups()), "group 3 may have keys of group 2")
	split := func(value uint64) error {
		return d.Propose(t.Context(), metapb.MethodEditRanges, &metapb.EditRangesCommand{SplitKeys: [][]byte{statetest.NewKey(1, value)}}, nil)
	}
	require.NoError(t, split(5))
	require.ErrorIs(t, split(15), metapb.ErrRetry)

	reopened := &metapb.Position{GroupId: 1, Term: uint64(d.GetView().Topology.GetGroup(1).Epoch) << 32, Index: 1}
	d.Run(metapb.MethodAdvanceRecovery, &metapb.AdvanceRecoveryCommand{Timestamp: d.GetRecovery().Timestamp, Reopened: reopened}, nil)
	spans := []*storepb.Span{{Start: statetest.NewKey(1, 10), End: rangemap.GetIndexStart(2)}}
	d.Run(metapb.MethodBeginMoves, &metapb.BeginMovesCommand{Moves: []*storepb.Move{{SourceGroupId: 2, DestinationGroupId: 1, Spans: spans}}}, nil)
	require.Empty(t, d.ListMoves())
}

func TestSearchDoesNotRestoreTheRangesOfADeletedIndex(t *testing.T) {
	d := newUpgradedDriver(t)
	d.CreateTable(1)
	d.DropTable(1)
	recoverFromMetaLoss(d, 1, 2, 3)
	d.CollectGarbage()
	edits := rangemap.AppendEdits(nil, []rangemap.Edit{{Start: statetest.NewKey(1, 0), GroupID: 2}})
	d.Run(metapb.MethodAdvanceRecovery, &metapb.AdvanceRecoveryCommand{Timestamp: d.GetRecovery().Timestamp, EndsSearch: true, RangeEdits: edits}, nil)
	require.Nil(t, d.GetView().Ranges.GetIndex(1))
}

func TestCloneAppliesAnEntryOfALaterTerm(t *testing.T) {
	clone, err := newUpgradedDriver(t).Clone()
	require.NoError(t, err)
	applied := clone.GetAppliedPosition()
	require.NoError(t, clone.Apply([]replication.Entry{{Position: replication.Position{Term: applied.Term + 1, Index: applied.Index + 1}}}))
}

func TestUpgradeDuringASearchSetsKnownTimestamp(t *testing.T) {
	d := newDriver(t)
	recoverFromMetaLoss(d, 1)
	require.Zero(t, d.GetRecovery().KnownTimestamp)
	d.Run(metapb.MethodRaiseVersion, &metapb.ClusterVersion{Version: uint32(version.Correctness)}, nil)
	require.NotZero(t, d.GetRecovery().KnownTimestamp, "only then does the search follow the destinations of moves")
}

func TestGroupThatTheSurveyEmptiesIsLagging(t *testing.T) {
	d := newUpgradedDriver(t)
	d.Commit(&metapb.Commit{Positions: listPositions(10, 1, 2, 3)})
	losses := []*metapb.GroupLoss{{Survivor: &metapb.Position{GroupId: 1}}, {Survivor: listPositions(10, 2)[0]}, {Survivor: listPositions(11, 3)[0]}}
	d.Run(metapb.MethodMarkMetaBehind, &metapb.Empty{}, nil)
	d.Run(metapb.MethodBeginRecovery, &metapb.BeginRecoveryCommand{NewestTimestamp: d.GetView().Timestamp, SearchedGroupIds: []uint32{1, 2, 3}, Losses: losses}, nil)
	require.Equal(t, []uint32{1}, d.GetRecovery().LaggingGroupIds, "an empty group cannot show that it has moved keys, so it must stay in the search")
}

func TestReopenedGroupsRaiseTheSurveyOnlyWithinTheLostHistory(t *testing.T) {
	d := newUpgradedDriver(t)
	recoverFromMetaLoss(d, 1)
	surveyed, recoveryTimestamp := d.GetRecovery().LastSurvey.NewestTimestamp, d.GetRecovery().Timestamp
	for _, timestamp := range []uint64{surveyed + 5, surveyed + 2, recoveryTimestamp + 1} {
		d.Run(metapb.MethodAdvanceRecovery, &metapb.AdvanceRecoveryCommand{Timestamp: recoveryTimestamp, NewestTimestamp: timestamp}, nil)
		require.Equal(t, surveyed+5, d.GetRecovery().LastSurvey.NewestTimestamp)
	}
}
