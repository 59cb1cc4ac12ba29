package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/meta/state/statetest"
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
