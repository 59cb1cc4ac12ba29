package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/meta/state/statetest"
)

// beginMove moves [start, end) of index 1, and returns the move's ID.
func beginMove(d *statetest.Driver, source, destination uint32, start, end uint64) uint64 {
	reply := &metapb.BeginMovesReply{}
	d.Run(metapb.MethodBeginMoves, &metapb.BeginMovesCommand{Moves: []*storepb.Move{{
		SourceGroupId: source, DestinationGroupId: destination,
		Spans: []*storepb.Span{{Start: statetest.NewKey(1, start), End: statetest.NewKey(1, end)}},
	}}}, reply)
	return reply.MoveIds[0]
}

func stepMove(d *statetest.Driver, method transport.Method, moveID uint64, positions []*metapb.Position) *metapb.MoveRecord {
	record := &metapb.MoveRecord{}
	d.Run(method, &metapb.StepMoveCommand{MoveId: moveID, Positions: positions}, record)
	return record
}

func editRanges(d *statetest.Driver, split, merge uint64) {
	d.Run(metapb.MethodEditRanges, &metapb.EditRangesCommand{
		SplitKeys: [][]byte{statetest.NewKey(1, split)}, MergeKeys: [][]byte{statetest.NewKey(1, merge)},
	}, nil)
}

func TestMoveBeginsOnlyForOwnedAndIdleSpans(t *testing.T) {
	d := newDriver(t)
	d.CreateTable(1, 100)
	require.NotZero(t, beginMove(d, 1, 2, 10, 20))
	for _, refused := range [][4]uint64{{1, 3, 19, 30}, {1, 3, 0, 11}, {1, 3, 90, 110}, {2, 3, 30, 40}, {1, 1, 30, 40}, {1, 9, 30, 40}, {1, 0, 30, 40}, {1, 2, 40, 30}} {
		require.Zero(t, beginMove(d, uint32(refused[0]), uint32(refused[1]), refused[2], refused[3]), "%v", refused)
	}
	require.NotZero(t, beginMove(d, 1, 3, 20, 30))
	require.NotZero(t, beginMove(d, 1, 3, 0, 10))
}

func TestSwitchSurvivesSplitsAndMergesDuringTheMove(t *testing.T) {
	d := newDriver(t)
	d.CreateTable(1)
	editRanges(d, 20, 0)
	moveID := beginMove(d, 1, 2, 10, 20)
	editRanges(d, 15, 20)
	record := stepMove(d, metapb.MethodDecideMove, moveID, listPositions(7, 1, 2))
	require.Equal(t, d.GetView().Timestamp, record.SwitchTimestamp)
	require.Equal(t, []uint32{1, 2, 2, 1}, d.ListOwners(1))
	require.EqualValues(t, 7, getRequiredIndex(d, 2))

	editRanges(d, 0, 10)
	require.Equal(t, []uint32{1, 2, 2, 1}, d.ListOwners(1), "ranges of different groups merged")
}

// A paused mover cannot undo a decision, nor disturb the move back (I8).
func TestMoveIsDecidedOnce(t *testing.T) {
	d := newDriver(t)
	d.CreateTable(1)
	there := beginMove(d, 1, 2, 0, 10)
	stepMove(d, metapb.MethodDecideMove, there, listPositions(7, 1, 2))
	require.Equal(t, metapb.MovePhase_MOVE_PHASE_SWITCHED, stepMove(d, metapb.MethodDecideMove, there, nil).Phase)
	require.Zero(t, beginMove(d, 2, 1, 0, 10), "the source has not released the span")
	require.Nil(t, stepMove(d, metapb.MethodEndMove, there, listPositions(8, 1, 2)).Move)

	back := beginMove(d, 2, 1, 0, 10)
	require.NotNil(t, stepMove(d, metapb.MethodEndMove, back, listPositions(9, 2, 1)).Move, "an undecided move ended")
	stepMove(d, metapb.MethodDecideMove, back, nil)
	require.Equal(t, metapb.MovePhase_MOVE_PHASE_CANCELLED, stepMove(d, metapb.MethodDecideMove, back, listPositions(9, 2, 1)).Phase)
	require.Nil(t, stepMove(d, metapb.MethodDecideMove, there, listPositions(7, 1, 2)).Move)
	require.Equal(t, []uint32{2, 1}, d.ListOwners(1))
	require.EqualValues(t, 1, d.GetCounts().CompletedMoves)
}

func TestReformedGroupCancelsTheSwitchAndRepeatsTheEnd(t *testing.T) {
	d := newDriver(t)
	d.CreateTable(1)
	moveID := beginMove(d, 1, 2, 0, 10)
	d.RaiseEpoch(2)
	positions := listPositions(7, 1, 2)
	require.Equal(t, metapb.MovePhase_MOVE_PHASE_CANCELLED, stepMove(d, metapb.MethodDecideMove, moveID, positions).Phase)
	require.NotNil(t, stepMove(d, metapb.MethodEndMove, moveID, positions).Move)
	positions[1].Term += 1 << 32
	require.Nil(t, stepMove(d, metapb.MethodEndMove, moveID, positions).Move)
}

func TestDroppedIndexIsDeletedAfterTheWatermarkAndItsMoves(t *testing.T) {
	d := newDriver(t)
	d.CreateTable(1, 100)
	moveID := beginMove(d, 1, 3, 0, 10)
	d.DropTable(1)
	require.Zero(t, beginMove(d, 1, 3, 20, 30))
	d.CollectGarbage()
	stepMove(d, metapb.MethodDecideMove, moveID, listPositions(7, 1, 3))
	stepMove(d, metapb.MethodEndMove, moveID, listPositions(8, 1, 3))
	require.Equal(t, []uint32{3, 1, 2}, d.ListOwners(1))

	d.CreateTable(2)
	d.DropTable(2)
	d.Run(metapb.MethodCollectGarbage, &metapb.CollectGarbageCommand{GcWatermark: d.GetView().Timestamp - 1}, nil)
	require.Equal(t, []uint32{2}, d.GetView().Ranges.ListIndexIDs())
	deletions := d.ListMoves()
	require.Len(t, deletions, 3)
	for i, record := range deletions {
		require.EqualValues(t, i+1, record.Move.SourceGroupId)
		require.NotZero(t, record.SwitchTimestamp)
		require.Nil(t, stepMove(d, metapb.MethodEndMove, record.Move.Id, listPositions(9, record.Move.SourceGroupId)).Move)
	}
}
