package state_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/meta/state"
	"ordex.invalid/ordex.git/internal/meta/state/statetest"
)

const jobIndexID = 7

func beginJob(d *statetest.Driver, key string, indexIDs ...uint32) uint64 {
	reply := &metapb.JobReply{}
	d.Run(metapb.MethodBeginJob, &metapb.BeginJobRequest{Job: &metapb.Job{Key: key, State: metapb.JobState_JOB_STATE_SAMPLING, IndexIds: indexIDs}}, reply)
	return reply.Job.Id
}

func updateJob(d *statetest.Driver, id uint64, request *metapb.UpdateJobRequest) *metapb.JobReply {
	reply := &metapb.JobReply{}
	request.JobId = id
	d.Run(metapb.MethodUpdateJob, request, reply)
	return reply
}

// beginLoadingJob returns a job whose index has one range in each of two groups.
func beginLoadingJob(t *testing.T) (*statetest.Driver, uint64) {
	d := statetest.NewDriver(t, statetest.ListAddresses(2)...)
	id := beginJob(d, "import", jobIndexID)
	require.Equal(t, id, beginJob(d, "import", jobIndexID+1))
	updateJob(d, id, &metapb.UpdateJobRequest{State: metapb.JobState_JOB_STATE_LOADING, SplitKeys: [][]byte{statetest.NewKey(jobIndexID, 5)}})
	require.Equal(t, []uint32{1, 2}, d.ListOwners(jobIndexID))
	return d, id
}

func publishJob(d *statetest.Driver, id uint64) *metapb.JobReply {
	commit := &metapb.Commit{Transaction: d.Begin(), CatalogChange: statetest.NewTableChange(jobIndexID)}
	return updateJob(d, id, &metapb.UpdateJobRequest{State: metapb.JobState_JOB_STATE_SUCCEEDED, Commit: commit})
}

func TestJobRangesAreFixedUntilPublished(t *testing.T) {
	d, id := beginLoadingJob(t)
	changeRanges := func() {
		d.Run(metapb.MethodEditRanges, &metapb.EditRangesCommand{SplitKeys: [][]byte{statetest.NewKey(jobIndexID, 9)}}, nil)
		span := &storepb.Span{Start: statetest.NewKey(jobIndexID, 0), End: statetest.NewKey(jobIndexID, 5)}
		d.Run(metapb.MethodBeginMoves, &metapb.BeginMovesCommand{Moves: []*storepb.Move{{SourceGroupId: 1, DestinationGroupId: 2, Spans: []*storepb.Span{span}}}}, nil)
	}
	changeRanges()
	require.Empty(t, d.ListMoves())
	d.CollectGarbage()
	require.True(t, publishJob(d, id).Applied)
	require.Equal(t, []uint32{1, 2}, d.ListOwners(jobIndexID))
	require.Zero(t, d.GetCounts().DroppedIndexes)
	changeRanges()
	require.Len(t, d.ListMoves(), 1)
	require.Len(t, d.ListOwners(jobIndexID), 3)

	_, unpublished := d.GetUnpublishedIndexes()
	require.Equal(t, []uint32{jobIndexID}, unpublished, "a late attachment is still above the watermark")
	d.CollectGarbage()
	_, unpublished = d.GetUnpublishedIndexes()
	require.Empty(t, unpublished)
}

func TestFailedJobDropsItsIndexesAndNeverPublishes(t *testing.T) {
	d, id := beginLoadingJob(t)
	updateJob(d, id, &metapb.UpdateJobRequest{State: metapb.JobState_JOB_STATE_FAILED, Failure: &metapb.JobFailure{Code: "57014"}})
	require.Equal(t, 1, d.GetCounts().DroppedIndexes)
	reply := publishJob(d, id)
	require.False(t, reply.Applied)
	require.Equal(t, "57014", reply.Job.Failure.Code)
	require.Empty(t, d.GetView().Catalog.Tables)
}

func TestJobStepRequiresItsPositionInTheCurrentEpoch(t *testing.T) {
	d, id := beginLoadingJob(t)
	d.RaiseEpoch(2)
	for _, groupID := range []uint32{1, 1, 2} {
		reply := updateJob(d, id, &metapb.UpdateJobRequest{
			AddedItems: []*metapb.JobItem{{Kind: metapb.JobItemKind_JOB_ITEM_KIND_STEP, Number: uint64(groupID), ByteCount: 10}},
			Positions:  []*metapb.Position{{GroupId: groupID, Term: statetest.Term, Index: 9}},
		})
		require.Equal(t, groupID == 1, reply.Applied)
		require.EqualValues(t, 10, reply.Job.ByteCount)
		require.EqualValues(t, 1, reply.Job.FinishedStepCount)
	}
	require.EqualValues(t, 9, d.GetView().Topology.GetGroup(1).GetRequiredPosition().Index)

	require.NoError(t, d.MakeDurable(d.GetAppliedPosition()))
	restored, err := state.Open(d.FileSystem, "/")
	require.NoError(t, err)
	request := &metapb.GetJobRequest{JobId: id, ItemKind: metapb.JobItemKind_JOB_ITEM_KIND_STEP, LastNumber: math.MaxUint64}
	require.Len(t, restored.GetJob(request).Items, 1)
	require.True(t, proto.Equal(d.GetJob(request), restored.GetJob(request)))
}

func TestEndedJobsAreForgotten(t *testing.T) {
	d, openID := beginLoadingJob(t)
	for number := range 200 {
		updateJob(d, beginJob(d, fmt.Sprint(number)), &metapb.UpdateJobRequest{State: metapb.JobState_JOB_STATE_FAILED})
		d.CollectGarbage()
	}
	require.Less(t, len(d.ListJobs()), 100)
	require.Equal(t, openID, d.ListJobs()[0].Id)
}

func TestRetainedHistoryDoesNotExhaustTheJobLimit(t *testing.T) {
	d, firstID := beginLoadingJob(t)
	d.Run(metapb.MethodRaiseVersion, &metapb.ClusterVersion{Version: uint32(version.Correctness)}, nil)
	publishJob(d, firstID)
	const maxJobCount = 4096
	for number := range maxJobCount + 3 {
		updateJob(d, beginJob(d, fmt.Sprint(number)), &metapb.UpdateJobRequest{State: metapb.JobState_JOB_STATE_FAILED})
	}
	require.Len(t, d.ListJobs(), maxJobCount)
	_, unpublished := d.GetUnpublishedIndexes()
	require.Equal(t, []uint32{jobIndexID}, unpublished)
}
