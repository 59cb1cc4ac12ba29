package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/meta/state/statetest"
)

func editStandbySlot(d *statetest.Driver, action metapb.SlotAction, ownerID, revision uint64) {
	slot := &metapb.Slot{Name: "archive", Kind: metapb.SlotKind_SLOT_KIND_STANDBY, OwnerId: ownerID, Revision: revision}
	d.Run(metapb.MethodEditSlot, &metapb.EditSlotRequest{Action: action, Slot: slot}, nil)
}

// startStandby returns a standby whose slot has owner 1.
func startStandby(t *testing.T) *statetest.Driver {
	d := statetest.NewDriver(t, statetest.ListAddresses(1)...)
	d.Run(metapb.MethodRaiseVersion, &metapb.ClusterVersion{Version: uint32(version.Sale)}, nil)
	editStandbySlot(d, metapb.SlotAction_SLOT_ACTION_PUT, 0, 0)
	editStandbySlot(d, metapb.SlotAction_SLOT_ACTION_CLAIM, 1, 0)
	return d
}

func applyLogFile(d *statetest.Driver, ownerID, logNumber uint64, change *metapb.CatalogChange) (isCommitted bool) {
	preconditions := []*metapb.Precondition{{Kind: metapb.PreconditionKind_PRECONDITION_KIND_STANDBY_OWNER, Id: ownerID, Version: logNumber}}
	return d.Commit(&metapb.Commit{Preconditions: preconditions, CatalogChange: change}).Outcome == metapb.Outcome_OUTCOME_COMMITTED
}

func TestStandbyCommitsEachLogFileOnceAndNothingElse(t *testing.T) {
	d := startStandby(t)
	isApplied := func(ownerID, logNumber uint64) bool { return applyLogFile(d, ownerID, logNumber, nil) }
	require.Nil(t, d.GetCaptureSettings())
	require.Equal(t, metapb.Outcome_OUTCOME_READ_ONLY, d.Commit(&metapb.Commit{}).Outcome)
	require.True(t, isApplied(1, 5))
	require.False(t, isApplied(1, 5))
	editStandbySlot(d, metapb.SlotAction_SLOT_ACTION_CLAIM, 2, 1)
	require.False(t, isApplied(2, 6), "the claim has not seen log file 5")
	job := &metapb.BeginJobRequest{Job: &metapb.Job{Kind: metapb.JobKind_JOB_KIND_RESTORE, State: metapb.JobState_JOB_STATE_SAMPLING, IndexIds: []uint32{7}}}
	d.Run(metapb.MethodBeginJob, job, nil)
	editStandbySlot(d, metapb.SlotAction_SLOT_ACTION_CLAIM, 2, 2)
	reply := &metapb.JobReply{}
	d.Run(metapb.MethodBeginJob, job, reply)
	require.EqualValues(t, 2, reply.Job.Id, "the job of the former owner is still open")
	require.False(t, isApplied(1, 6))
	require.True(t, isApplied(2, 6))
	editStandbySlot(d, metapb.SlotAction_SLOT_ACTION_DROP, 0, 0)
	require.False(t, isApplied(2, 7))
	require.False(t, d.GetView().Catalog.GetSettings().IsStandby)
	require.Equal(t, metapb.Outcome_OUTCOME_COMMITTED, d.Commit(&metapb.Commit{}).Outcome)
}

func TestStandbyDeletesTheIndexOfAFailedJobAboveTheWatermark(t *testing.T) {
	d := startStandby(t)
	id := beginJob(d, "restore", jobIndexID)
	updateJob(d, id, &metapb.UpdateJobRequest{State: metapb.JobState_JOB_STATE_BUILDING})
	updateJob(d, id, &metapb.UpdateJobRequest{State: metapb.JobState_JOB_STATE_FAILED})
	require.NotEmpty(t, d.GetView().Ranges.ListIndexIDs())
	d.Run(metapb.MethodCollectGarbage, &metapb.CollectGarbageCommand{}, nil)
	require.Empty(t, d.GetView().Ranges.ListIndexIDs())
	require.False(t, applyLogFile(d, 1, 1, statetest.NewTableChange(jobIndexID)), "the job's late commit created an empty index")
}
