package bulk

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/api/job"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/data/sortedrun"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/testing/kvtest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

// loadedJob is a job in the loading state with one repeatable part, as a coordinator has read it.
type loadedJob struct {
	Job
	t       *testing.T
	cluster *cluster.Cluster
	parts   []*bulkpb.Part
	items   []*metapb.JobItem
}

func startLoadedJob(t *testing.T) *loadedJob {
	t.Parallel()
	return loadJob(t, kvtest.StartCluster(t, 3), 5)
}

func loadJob(t *testing.T, c *cluster.Cluster, splitPoints ...int) *loadedJob {
	const index = kvtest.Index(100)
	j := &loadedJob{t: t, cluster: c}
	var err error
	j.Job, err = NewClient(kvtest.OpenClient(t, j.cluster, nil, kv.Config{}).Cluster).BeginJob(t.Context(),
		&metapb.Job{State: job.StateSampling, IndexIds: []uint32{uint32(index)}, TimeoutSeconds: 3600})
	require.NoError(t, err)
	var splitKeys [][]byte
	for _, point := range splitPoints {
		splitKeys = append(splitKeys, index.MakeKey(point))
	}
	require.NoError(t, j.Plan(t.Context(), []uint32{uint32(index)}, nil, splitKeys))
	plan, err := j.GetPlan(t.Context())
	require.NoError(t, err)
	buffer, err := sortedrun.NewBuffer(plan.GetBatchBytes())
	require.NoError(t, err)
	defer buffer.Close()
	sender := job.NewSender(t.Context(), j.Client.cluster.Node, plan, buffer)
	defer sender.Close()
	require.NoError(t, sender.SetRepeatable())
	for id := range 10 {
		require.NoError(t, sender.Add(index.MakeKey(id), nil, 0))
	}
	part, err := sender.Finish()
	require.NoError(t, err)
	j.parts, j.items = []*bulkpb.Part{part}, []*metapb.JobItem{job.NewItem(job.ItemPart, 0, part)}
	j.requireUpdate(&metapb.UpdateJobRequest{AddedItems: j.items})
	return j
}

func (j *loadedJob) requireUpdate(request *metapb.UpdateJobRequest) {
	reply, err := j.Update(j.t.Context(), request)
	require.NoError(j.t, err)
	require.True(j.t, reply.Applied)
}

func (j *loadedJob) requireStateAfterSeal(expected metapb.JobState, items []*metapb.JobItem) {
	lostIndexes, err := j.Seal(j.t.Context(), j.parts, items)
	require.NoError(j.t, err)
	require.Empty(j.t, lostIndexes)
	reply, err := j.Get(j.t.Context())
	require.NoError(j.t, err)
	require.Equal(j.t, expected, reply.Job.State)
}

func TestSealExpectsItsParts(t *testing.T) {
	j := startLoadedJob(t)
	j.requireUpdate(&metapb.UpdateJobRequest{RemovedItems: j.items})
	j.requireStateAfterSeal(job.StateLoading, j.items)
	j.requireUpdate(&metapb.UpdateJobRequest{AddedItems: j.items})
	j.requireStateAfterSeal(job.StateBuilding, j.items)
}

// Below cluster version 3, meta accepts a seal whose parts another coordinator has removed.
func TestBuildFailsIfLostRunsBelongToARemovedPart(t *testing.T) {
	j := startLoadedJob(t)
	j.requireUpdate(&metapb.UpdateJobRequest{RemovedItems: j.items})
	j.requireStateAfterSeal(job.StateBuilding, nil)
	paths, err := filepath.Glob(filepath.Join(j.cluster.DataDirectory, "store-*", "runs", "*", "*.run"))
	require.NoError(t, err)
	require.NoError(t, os.Truncate(paths[0], 0))
	_, err = j.Build(t.Context(), false)
	kvtest.RequireCode(t, pgerrcode.SerializationFailure, err)
	require.ErrorContains(t, err, "its parts changed")
}

func TestJobSucceedsOnlyWithAllStepsAndEntries(t *testing.T) {
	j := startLoadedJob(t)
	j.requireStateAfterSeal(job.StateBuilding, j.items)
	_, err := j.Commit(t.Context(), job.StateSucceeded, 0, nil)
	require.ErrorContains(t, err, "0 of its 2 steps are finished")
	require.ErrorContains(t, j.checkEntryCount(t.Context()), "10 entries were sent, and 0 are attached")
	_, err = j.Build(t.Context(), false)
	require.NoError(t, err)
}
