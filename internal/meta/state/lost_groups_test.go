package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/meta/state"
	"ordex.invalid/ordex.git/internal/meta/state/statetest"
)

func markUnavailable(d *statetest.Driver, groupID uint32) {
	record := proto.CloneOf(d.GetView().Topology.GetGroup(groupID).GroupRecord)
	record.Version++
	record.IsUnavailable = true
	d.Run(metapb.MethodPutGroups, &metapb.PutGroupsCommand{Groups: []*replicationpb.GroupRecord{record}}, nil)
}

func TestNewRangesAvoidUnavailableGroups(t *testing.T) {
	d := statetest.NewDriver(t, statetest.ListAddresses(3)...)
	markUnavailable(d, 2)
	d.CreateTable(1, 10, 20, 30)
	require.Equal(t, []uint32{1, 3, 1, 3}, d.ListOwners(1))
}

func TestLostGroupIsDroppedOnlyWithoutKeys(t *testing.T) {
	d := statetest.NewDriver(t, statetest.ListAddresses(2)...)
	lost := d.GetView().Topology.ListGroups()[1:]
	drop := &metapb.PutGroupsCommand{Groups: d.BuildDroppedRecords(lost)}
	d.CreateTable(1, 10)
	write := func() metapb.Outcome {
		return d.Commit(&metapb.Commit{Positions: []*metapb.Position{{GroupId: 2, Term: statetest.Term, Index: 1}}}).Outcome
	}
	require.Equal(t, metapb.Outcome_OUTCOME_COMMITTED, write())
	require.ErrorContains(t, d.Propose(t.Context(), metapb.MethodPutGroups, drop, nil), "owns a range")
	d.DropTable(1)
	require.Empty(t, d.BuildDroppedRecords(lost), "a snapshot can still read the table")

	d.CollectGarbage()
	d.Run(metapb.MethodPutGroups, drop, nil)
	require.NotEqual(t, metapb.Outcome_OUTCOME_COMMITTED, write())
	deletion := d.ListMoves()[1].Move
	require.EqualValues(t, 2, deletion.SourceGroupId)
	d.Run(metapb.MethodEndMove, &metapb.StepMoveCommand{MoveId: deletion.Id}, nil)
	d.CollectGarbage()
	require.Equal(t, state.Counts{ActiveMoves: 1}, d.GetCounts())

	require.NoError(t, d.MakeDurable(d.GetAppliedPosition()))
	reopened, err := state.Open(d.FileSystem, "/")
	require.NoError(t, err)
	require.Len(t, reopened.GetView().Topology.ListGroups(), 1)
	require.True(t, reopened.GetView().Topology.GetGroup(2).IsDropped)
}

func TestDrainedGroupWaitsForItsRangesMovesAndCommitRecords(t *testing.T) {
	d := statetest.NewDriver(t, statetest.ListAddresses(2)...)
	d.CreateTable(1, 10)
	record := proto.CloneOf(d.GetView().Topology.GetGroup(2).GroupRecord)
	record.Version, record.IsDraining = record.Version+1, true
	d.Run(metapb.MethodPutGroups, &metapb.PutGroupsCommand{Groups: []*replicationpb.GroupRecord{record}}, nil)
	d.CreateTable(2, 10)
	require.Equal(t, []uint32{1, 1}, d.ListOwners(2))
	countDrained := func() int {
		groups, _ := d.ListDrainedGroups()
		return len(groups)
	}
	require.Zero(t, countDrained(), "the group owns a range")

	spans := []*storepb.Span{{Start: statetest.NewKey(1, 10), End: rangemap.GetIndexStart(2)}}
	d.Run(metapb.MethodBeginMoves, &metapb.BeginMovesCommand{Moves: []*storepb.Move{{SourceGroupId: 2, DestinationGroupId: 1, Spans: spans}}}, nil)
	step := &metapb.StepMoveCommand{MoveId: 1, Positions: []*metapb.Position{{GroupId: 2, Term: statetest.Term, Index: 1}, {GroupId: 1, Term: statetest.Term, Index: 1}}}
	d.Run(metapb.MethodDecideMove, step, nil)
	require.Zero(t, countDrained(), "a move names the group")
	d.Run(metapb.MethodEndMove, step, nil)
	require.Equal(t, 1, countDrained())

	d.Commit(&metapb.Commit{Positions: step.Positions[:1]})
	d.CollectGarbage(&metapb.GroupResolution{Position: step.Positions[0], Timestamp: d.GetView().Timestamp})
	require.True(t, d.IsGroupNeeded(2), "a read may need a commit record of the group")
	d.CollectGarbage()
	require.False(t, d.IsGroupNeeded(2))
}
