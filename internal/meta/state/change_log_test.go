package state_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/commitclock"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/meta/state"
	"ordex.invalid/ordex.git/internal/meta/state/statetest"
	"ordex.invalid/ordex.git/internal/replication"
)

type slotDriver struct{ *statetest.Driver }

// startSlot returns a cluster of two groups with an active slot.
func startSlot(t *testing.T) slotDriver {
	d := slotDriver{statetest.NewDriver(t, statetest.ListAddresses(2)...)}
	d.Run(metapb.MethodRaiseVersion, &metapb.ClusterVersion{Version: uint32(version.Sale)}, nil)
	d.editSlot(metapb.SlotAction_SLOT_ACTION_PUT, 0)
	d.confirmCapture(1, 1)
	d.confirmCapture(0, 2)
	require.Nil(t, d.readInterval().Interval)
	d.confirmCapture(1, 2)
	require.Equal(t, d.GetView().Timestamp, d.readInterval().Interval.After)
	return d
}

func (d slotDriver) editSlot(action metapb.SlotAction, cursor uint64) {
	d.Run(metapb.MethodEditSlot, &metapb.EditSlotRequest{Action: action, Slot: &metapb.Slot{Name: "slot", Cursor: cursor}}, nil)
}

func (d slotDriver) confirmCapture(generation uint64, groupID uint32) {
	positions := []*metapb.Position{{GroupId: groupID, Term: statetest.Term, Index: 1}}
	d.Run(metapb.MethodConfirmCapture, &metapb.ConfirmCaptureCommand{Generation: generation, Positions: positions}, nil)
}

func (d slotDriver) readInterval() *metapb.ChangeIntervalReply {
	return d.ReadChangeInterval(&metapb.ChangeIntervalRequest{SlotName: "slot"}, commitclock.Sample{Timestamp: d.GetView().Timestamp})
}

func TestSlotKeepsCatalogsButNotTheWatermark(t *testing.T) {
	d := startSlot(t)
	d.CreateTable(7)
	created := d.GetView().Timestamp
	d.DropTable(7)
	d.Commit(&metapb.Commit{Positions: []*metapb.Position{{GroupId: 2, Term: statetest.Term, Index: 5}}})
	d.CollectGarbage()
	require.NoError(t, d.MakeDurable(replication.Position{}))
	var err error
	d.Machine, err = state.Open(d.FileSystem, "/")
	require.NoError(t, err)
	interval := d.readInterval().Interval
	require.Equal(t, d.GetView().Timestamp, interval.Through)
	require.Equal(t, []uint32{2}, interval.GroupIds)
	require.Len(t, interval.CatalogEdits, 2)
	require.Len(t, d.GetPastState(&metapb.PastStateRequest{Timestamp: created}, commitclock.Sample{}).Catalog.Tables, 1)
	require.Empty(t, d.GetPastState(&metapb.PastStateRequest{Timestamp: created - 1}, commitclock.Sample{}).Catalog.Tables)

	d.editSlot(metapb.SlotAction_SLOT_ACTION_UPDATE, interval.Through)
	d.CollectGarbage()
	require.Zero(t, d.GetPastState(&metapb.PastStateRequest{Timestamp: created}, commitclock.Sample{}).Timestamp)
	d.editSlot(metapb.SlotAction_SLOT_ACTION_DROP, 0)
	require.False(t, d.GetCaptureSettings().IsEnabled)
}

func TestNewGroupGetsNoRangeUntilItCaptures(t *testing.T) {
	d := startSlot(t)
	d.AddGroup("store-3")
	d.CreateTable(7, 1, 2, 3, 4, 5)
	require.NotContains(t, d.ListOwners(7), uint32(3))
	span := &storepb.Span{Start: statetest.NewKey(7, 0), End: statetest.NewKey(7, 1)}
	move := &metapb.BeginMovesCommand{Moves: []*storepb.Move{{SourceGroupId: d.ListOwners(7)[0], DestinationGroupId: 3, Spans: []*storepb.Span{span}}}}
	d.Run(metapb.MethodBeginMoves, move, nil)
	require.Empty(t, d.ListMoves())
	d.confirmCapture(1, 3)
	d.Run(metapb.MethodBeginMoves, move, nil)
	require.Len(t, d.ListMoves(), 1)
}

func TestPublicationIsPinnedUntilItIsRead(t *testing.T) {
	for _, isRead := range []bool{true, false} {
		d := startSlot(t)
		d.Run(metapb.MethodBeginJob, &metapb.BeginJobRequest{Job: &metapb.Job{State: metapb.JobState_JOB_STATE_SAMPLING, IndexIds: []uint32{7}}}, nil)
		d.Run(metapb.MethodUpdateJob, &metapb.UpdateJobRequest{JobId: 1, State: metapb.JobState_JOB_STATE_BUILDING}, nil)
		commit := &metapb.Commit{Transaction: d.Begin(), CatalogChange: statetest.NewTableChange(7)}
		d.Run(metapb.MethodUpdateJob, &metapb.UpdateJobRequest{JobId: 1, State: metapb.JobState_JOB_STATE_SUCCEEDED, Commit: commit}, nil)
		publication := d.readInterval().Interval.Publications[0]
		require.Equal(t, d.GetView().Catalog.Version, publication.Timestamp)
		require.Equal(t, publication.Timestamp, d.GetPublicationPin())
		if isRead {
			d.editSlot(metapb.SlotAction_SLOT_ACTION_UPDATE, publication.Timestamp)
			require.EqualValues(t, uint64(math.MaxUint64), d.GetPublicationPin())
		}
		d.CollectGarbage()
		require.Equal(t, isRead, d.readInterval().Slot.State == metapb.SlotActive)
	}
}

func TestSlotThatWaitsForAnAbandonedGroupPinsNothing(t *testing.T) {
	d := startSlot(t)
	lost := d.GetView().Topology.ListGroups()[1]
	d.CreateTable(1, 10)
	d.Commit(&metapb.Commit{Positions: []*metapb.Position{{GroupId: lost.Id, Term: statetest.Term, Index: 5}}})
	lastLostCommit := d.GetView().Timestamp
	d.Run(metapb.MethodBeginJob, &metapb.BeginJobRequest{Job: &metapb.Job{State: metapb.JobState_JOB_STATE_SAMPLING, IndexIds: []uint32{7}}}, nil)
	d.Run(metapb.MethodUpdateJob, &metapb.UpdateJobRequest{JobId: 1, State: metapb.JobState_JOB_STATE_BUILDING}, nil)
	commit := &metapb.Commit{Transaction: d.Begin(), CatalogChange: statetest.NewTableChange(7)}
	d.Run(metapb.MethodUpdateJob, &metapb.UpdateJobRequest{JobId: 1, State: metapb.JobState_JOB_STATE_SUCCEEDED, Commit: commit}, nil)
	require.NotContains(t, d.ListOwners(7), lost.Id)
	publicationTimestamp := d.GetView().Catalog.Version
	require.Equal(t, publicationTimestamp, d.GetPublicationPin(lost), "the group may return with its table")
	d.DropTable(1)
	require.EqualValues(t, uint64(math.MaxUint64), d.GetPublicationPin(lost))
	d.editSlot(metapb.SlotAction_SLOT_ACTION_UPDATE, lastLostCommit)
	require.Equal(t, publicationTimestamp, d.GetPublicationPin(lost))
}

func TestLaggingSlotIsInvalidatedExplicitly(t *testing.T) {
	for expectedProblem, removeChanges := range map[string]func(slotDriver){
		"erased": func(d slotDriver) {
			d.Run(metapb.MethodTruncateChangeLog, &metapb.TruncateChangeLogRequest{MinCursor: d.GetView().Timestamp, Reason: "erased"}, nil)
		},
		"group 2 was lost with its change log": func(d slotDriver) {
			d.Run(metapb.MethodPutGroups, &metapb.PutGroupsCommand{Groups: d.BuildDroppedRecords(d.GetView().Topology.ListGroups()[1:])}, nil)
		},
	} {
		d := startSlot(t)
		d.Commit(&metapb.Commit{Positions: []*metapb.Position{{GroupId: 2, Term: statetest.Term, Index: 5}}})
		removeChanges(d)
		d.editSlot(metapb.SlotAction_SLOT_ACTION_UPDATE, d.GetView().Timestamp)
		require.Nil(t, d.readInterval().Interval)
		require.Equal(t, expectedProblem, d.readInterval().Slot.Problem)
		require.False(t, d.GetCaptureSettings().IsEnabled)
		d.editSlot(metapb.SlotAction_SLOT_ACTION_RESTART, 0)
		require.Equal(t, metapb.SlotStarting, d.readInterval().Slot.State)
		require.EqualValues(t, 3, d.GetCaptureSettings().Generation)
	}
}

func TestIndexBuildPinsNothingForLogicalSlot(t *testing.T) {
	for kind, isPinned := range map[metapb.JobKind]bool{metapb.JobKind_JOB_KIND_INDEX: false, metapb.JobKind_JOB_KIND_IMPORT: true} {
		d := startSlot(t)
		logical := &metapb.Slot{Name: "logical", Kind: metapb.SlotKind_SLOT_KIND_LOGICAL}
		d.Run(metapb.MethodEditSlot, &metapb.EditSlotRequest{Action: metapb.SlotAction_SLOT_ACTION_CREATE, Slot: logical}, nil)
		d.editSlot(metapb.SlotAction_SLOT_ACTION_DROP, 0)
		d.Run(metapb.MethodBeginJob, &metapb.BeginJobRequest{Job: &metapb.Job{Kind: kind, State: metapb.JobState_JOB_STATE_SAMPLING, IndexIds: []uint32{7}}}, nil)
		d.Run(metapb.MethodUpdateJob, &metapb.UpdateJobRequest{JobId: 1, State: metapb.JobState_JOB_STATE_BUILDING}, nil)
		commit := &metapb.Commit{Transaction: d.Begin(), CatalogChange: statetest.NewTableChange(7)}
		d.Run(metapb.MethodUpdateJob, &metapb.UpdateJobRequest{JobId: 1, State: metapb.JobState_JOB_STATE_SUCCEEDED, Commit: commit}, nil)
		require.Equal(t, isPinned, d.GetPublicationPin() != math.MaxUint64)
		d.CollectGarbage()
		require.Equal(t, isPinned, d.ListSlots()[0].State == metapb.SlotInvalid)
	}
}

func TestOversizedLogKeepsTheHistory(t *testing.T) {
	d := startSlot(t)
	d.Run(metapb.MethodRaiseVersion, &metapb.ClusterVersion{Version: uint32(version.Correctness)}, nil)
	start := d.GetHistoryStart()
	d.CreateTable(7)
	d.Run(metapb.MethodTruncateChangeLog, &metapb.TruncateChangeLogRequest{MinCursor: d.GetView().Timestamp, KeepsHistory: true}, nil)
	require.Equal(t, metapb.SlotInvalid, d.readInterval().Slot.State)
	require.Equal(t, start, d.GetHistoryStart())
}

func TestIntervalAdvancesAfterManyStepsOfTheClock(t *testing.T) {
	d := startSlot(t)
	d.Run(metapb.MethodRaiseVersion, &metapb.ClusterVersion{Version: uint32(version.Correctness)}, nil)
	wallTime := time.Now()
	d.SetWallClock(func() time.Time {
		wallTime = wallTime.Add(-time.Hour)
		return wallTime
	})
	for range 20 {
		d.ObservePresent()
	}
	request, err := proto.Marshal(&metapb.CollectGarbageCommand{SamplesClock: true})
	require.NoError(t, err)
	position := d.GetAppliedPosition()
	position.Index++
	require.NoError(t, d.Apply([]replication.Entry{{Position: position, Data: d.WrapSampledCommand(metapb.MethodCollectGarbage, request), HasProposer: true}}))
	require.Equal(t, d.GetView().Timestamp, d.readInterval().Interval.Through)
}
