package state_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/meta/state"
	"ordex.invalid/ordex.git/internal/meta/state/statetest"
	"ordex.invalid/ordex.git/internal/replication"
)

func encodeSnapshot(t *testing.T, snapshot replication.Snapshot) []byte {
	var buffer bytes.Buffer
	require.NoError(t, snapshot.Write(&buffer))
	return buffer.Bytes()
}

func encodeState(t *testing.T, machine *state.Machine) []byte {
	snapshot, err := machine.OpenSnapshot()
	require.NoError(t, err)
	return encodeSnapshot(t, snapshot)
}

// runRandomCommand applies one command, which may well be refused. It draws only from random and the state.
func runRandomCommand(d *statetest.Driver, random *rand.Rand) {
	groupID, value := uint32(1+random.IntN(3)), uint64(random.IntN(50))
	index := d.GetAppliedPosition().Index
	switch moves := d.ListMoves(); random.IntN(9) {
	case 0:
		editRanges(d, value, uint64(random.IntN(50)))
	case 1:
		beginMove(d, groupID, uint32(1+random.IntN(3)), value, value+uint64(random.IntN(9)))
	case 2, 3:
		if len(moves) > 0 {
			move := moves[random.IntN(len(moves))].Move
			method := metapb.MethodDecideMove
			if random.IntN(2) == 0 {
				method = metapb.MethodEndMove
			}
			stepMove(d, method, move.Id, listPositions(index, state.ListMoveGroups(move)...))
		}
	case 4:
		d.CollectGarbage(&metapb.GroupResolution{Position: listPositions(index, groupID)[0], Timestamp: d.GetView().Timestamp})
	case 5:
		d.CreateTable(uint32(index), value)
		if random.IntN(4) > 0 {
			d.DropTable(uint32(index))
		}
	case 6:
		abort(d, d.Begin())
		d.Run(metapb.MethodReserveCounter, &metapb.CounterRequest{Name: "id", Count: value}, nil)
		d.Run(metapb.MethodAddAdvisoryOwner, &metapb.AdvisoryOwner{GatewayId: value, ProcessId: int32(index)}, nil)
		d.Run(metapb.MethodChangeAdvisoryLocks, &metapb.AdvisoryChange{
			Version:  &metapb.AdvisoryVersion{OwnerId: uint64(groupID), Sequence: index + value},
			Acquired: &metapb.AdvisoryLock{Value: int64(value), Mode: storepb.LockMode_LOCK_MODE_UPDATE},
		}, nil)
		for offset, lockState := range []metapb.ObjectLockState{metapb.LockQueued, metapb.LockGranted} {
			changeTableLock(d, uint64(groupID), index+value+1+uint64(offset), lockState)
		}
		d.Run(metapb.MethodRemoveAdvisoryOwners, &metapb.AdvisoryOwnerIds{Ids: []uint64{value}}, nil)
	default:
		d.Commit(&metapb.Commit{Positions: listPositions(index, groupID), Tables: []*metapb.TableVersion{{TableId: 1, Version: 1}}})
	}
}

// A machine that is restored from checkpoints again and again stays equal to one that never is, and a
// gateway that follows it stays equal to its view.
func TestRestoredMachineAndFollowerMatchTheOriginal(t *testing.T) {
	for seed := range uint64(10) {
		original, restored, follower := newDriver(t), newDriver(t), feed.NewFollower(nil)
		original.CreateTable(1, 25)
		restored.CreateTable(1, 25)
		for step := range uint64(300) {
			snapshot, err := original.OpenSnapshot()
			require.NoError(t, err)
			before := encodeState(t, restored.Machine)
			runRandomCommand(original, rand.New(rand.NewPCG(seed, step)))
			require.Equal(t, before, encodeSnapshot(t, snapshot), "seed %d, step %d", seed, step)
			if step%7 == 0 {
				require.NoError(t, restored.RestoreSnapshot(restored.GetAppliedPosition(), bytes.NewReader(before)))
			}
			runRandomCommand(restored, rand.New(rand.NewPCG(seed, step)))
			if step%5 != 0 {
				continue
			}
			view := restored.GetView()
			reply, isIncremental := restored.AppendSnapshotReply(nil, follower.GetView().Timestamp)
			if !isIncremental {
				reply, err = feed.AppendCompleteReply(nil, &view, 1)
				require.NoError(t, err)
			}
			require.NoError(t, follower.ApplyReply(reply))
			require.True(t, proto.Equal(view.BuildCompleteUpdate(), follower.GetView().BuildCompleteUpdate()), "seed %d, step %d", seed, step)
		}
		require.NotZero(t, original.GetCounts().CompletedMoves)
	}
}

func TestCheckpointSurvivesPowerLoss(t *testing.T) {
	d := newDriver(t)
	d.CreateTable(1, 10)
	require.NoError(t, d.MakeDurable(d.GetAppliedPosition()))
	expected := encodeState(t, d.Machine)
	d.CreateTable(2)
	reopened, err := state.Open(d.FileSystem.CrashClone(vfs.CrashCloneCfg{}), "/")
	require.NoError(t, err)
	require.Equal(t, expected, encodeState(t, reopened))

	require.NoError(t, d.Wipe())
	reopened, err = state.Open(d.FileSystem.CrashClone(vfs.CrashCloneCfg{}), "/")
	require.NoError(t, err)
	require.Zero(t, reopened.GetAppliedPosition())
}

func TestDamagedCheckpointIsRefused(t *testing.T) {
	d := newDriver(t)
	valid := encodeState(t, d.Machine)
	for offset := range valid {
		damaged := slices.Clone(valid)
		damaged[offset] ^= 2
		require.Error(t, d.RestoreSnapshot(d.GetAppliedPosition(), bytes.NewReader(damaged)))
		require.Error(t, d.RestoreSnapshot(d.GetAppliedPosition(), bytes.NewReader(valid[:offset])))
	}
	require.Equal(t, valid, encodeState(t, d.Machine))
}

func TestUnknownCommandStopsTheMachine(t *testing.T) {
	require.ErrorContains(t, newDriver(t).Apply([]replication.Entry{{Data: []byte{2, byte(metapb.MethodCommit)}}}), "newer version")
}

// Requests are logged as they arrive, so no request may stop the machine.
func FuzzApply(f *testing.F) {
	methods := []byte{byte(metapb.MethodCommit), byte(metapb.MethodAbort), byte(metapb.MethodReserveCounter),
		byte(metapb.MethodRegisterStore), byte(metapb.MethodSetMembership), byte(metapb.MethodEditRanges), byte(metapb.MethodBeginMoves)}
	create, err := proto.Marshal(&metapb.CommitRequest{Commits: []*metapb.Commit{
		{Transaction: &metapb.TransactionRef{Id: 9, Snapshot: 5}, CatalogChange: statetest.NewTableChange(2, 5), Positions: listPositions(1, 1)},
	}})
	require.NoError(f, err)
	for i := range methods {
		f.Add(uint8(i), create)
		f.Add(uint8(i), []byte{0x0a, 0x00})
	}
	f.Fuzz(func(t *testing.T, choice uint8, request []byte) {
		d := newDriver(t)
		d.CreateTable(1, 10)
		require.NoError(t, d.Apply([]replication.Entry{{Data: append([]byte{1, methods[int(choice)%len(methods)]}, request...)}}))
		d.CollectGarbage()
		require.NoError(t, d.RestoreSnapshot(d.GetAppliedPosition(), bytes.NewReader(encodeState(t, d.Machine))))
	})
}
