package bulk

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/job"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
)

const testIndexID = 7

func newKey(columns ...int64) []byte {
	key := encoding.AppendIndexID(nil, testIndexID)
	for _, value := range columns {
		key = encoding.KeyColumn{Type: types.Int8}.Append(key, types.NewInt(value))
	}
	return key
}

// newView returns one group for each store, of which the first is dead, and ranges that rotate over the groups.
func newView(t *testing.T, storeCount uint32, splitKeys [][]byte) *feed.View {
	update := &metapb.Update{}
	for id := uint32(1); id <= storeCount; id++ {
		update.Stores = append(update.Stores, &metapb.Store{Id: id, Address: fmt.Sprint("store-", id), Live: id > 1})
		update.Groups = append(update.Groups, &replicationpb.GroupRecord{Id: id, StoreIds: []uint32{id, id%storeCount + 1, (id+1)%storeCount + 1}})
	}
	starts := append(slices.Clone(splitKeys), newKey())
	slices.SortFunc(starts, bytes.Compare)
	var edits []rangemap.Edit
	for i, start := range slices.CompactFunc(starts, bytes.Equal) {
		edits = append(edits, rangemap.Edit{Start: start, GroupID: uint32(i)%storeCount + 1})
	}
	update.RangeEdits = rangemap.AppendEdits(nil, edits)
	view := feed.NewView()
	require.NoError(t, view.Apply(update))
	return &view
}

func TestPlanBalancesSkewedKeys(t *testing.T) {
	const storeCount, entryCount, sampledCount = 30, 2e9, 5000
	random := rand.New(rand.NewPCG(1, 1))
	sellers := rand.NewZipf(random, 1.2, 1, 1e6)
	drawKey := func() []byte { return newKey(int64(sellers.Uint64()), random.Int64()) }
	var samples []*bulkpb.Sample
	for range storeCount {
		var sampler Sampler
		for range sampledCount {
			sampler.Add(drawKey(), nil)
		}
		// So many shards make each thin its sample.
		samples = append(samples, sampler.Finish(entryCount/storeCount/sampledCount, 1000))
		require.Less(t, len(samples[0].Keys), sampledCount/2)
	}
	sample, requiredKey := mergeSamples(samples), newKey(1, 12345)
	splitKeys := chooseSplitKeys(sample, []uint32{testIndexID}, [][]byte{requiredKey}, storeCount)
	require.Contains(t, splitKeys, requiredKey)
	view := newView(t, storeCount, splitKeys)
	plan := buildPlan(view, []uint32{testIndexID}, sample)
	require.Len(t, plan.StoreAddresses, storeCount-1)
	require.NotContains(t, plan.StoreAddresses, "store-1")

	edits, err := rangemap.DecodeEdits(plan.Ranges)
	require.NoError(t, err)
	partitions := rangemap.Map{}.Apply(edits).GetIndex(testIndexID)
	partitionBytes, storeBytes := make([]uint64, len(plan.Partitions)), make([]uint64, len(plan.StoreAddresses))
	const checkedCount = 400_000
	for range checkedCount {
		key := drawKey()
		index, weight := partitions.FindGroup(key)-1, job.GetSortBytes(key, nil)*entryCount/checkedCount
		require.True(t, plan.Partitions[index].GroupId == view.Ranges.GetIndex(testIndexID).FindGroup(key))
		partitionBytes[index] += weight
		storeBytes[plan.Partitions[index].StoreIndex] += weight
	}
	require.Less(t, slices.Max(partitionBytes), uint64(job.SortMemoryBytes))
	var totalBytes uint64
	for _, sizeBytes := range storeBytes {
		totalBytes += sizeBytes
	}
	require.Less(t, float64(slices.Max(storeBytes)), 1.25*float64(totalBytes)/float64(len(storeBytes)))
}

func TestSmallIndexGetsOneRange(t *testing.T) {
	var sampler Sampler
	for id := range int64(1000) {
		sampler.Add(newKey(id), nil)
	}
	require.Empty(t, chooseSplitKeys(mergeSamples([]*bulkpb.Sample{sampler.Finish(1, 1)}), []uint32{testIndexID}, nil, 300))
	require.Empty(t, chooseSplitKeys(nil, []uint32{testIndexID}, nil, 300))
}

func TestRestoreDividesExtentThatCoversSeveralRanges(t *testing.T) {
	const oldIndexID = 3
	span, boundary := GetIndexSpan(oldIndexID), encoding.ReplaceIndexID(newKey(5), oldIndexID)
	requests := listRestoreSteps(newView(t, 3, [][]byte{newKey(5)}), []*bulkpb.BackupExtent{{Start: span.Start, End: span.End}}, map[uint32]uint32{oldIndexID: testIndexID})
	require.Len(t, requests, 2)
	first, second := requests[0].Extents[0], requests[1].Extents[0]
	require.Equal(t, [][]byte{span.Start, boundary, boundary, span.End}, [][]byte{first.Start, first.End, second.Start, second.End})
}

func TestOnlyJobWithoutUpdatesIsAbandoned(t *testing.T) {
	idle, active := &metapb.Job{Id: 1, TimeoutSeconds: 3}, &metapb.Job{Id: 2, TimeoutSeconds: 3}
	jobs := []*metapb.Job{idle, active, {Id: 3, State: job.StateSucceeded}}
	var tracker IdleTracker
	for range 3 {
		require.Empty(t, tracker.findAbandonedJobs(jobs, time.Second))
		active.Revision++
	}
	require.Equal(t, []*metapb.Job{idle}, tracker.findAbandonedJobs(jobs, time.Second))
}

func TestFastStoresBuildPartitionsOfSlowStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := &job.Plan{StoreAddresses: []string{"slow", "a", "b", "c"}}
		for i := range uint32(400) {
			plan.Partitions = append(plan.Partitions, &bulkpb.Partition{GroupId: i % 7, StoreIndex: i % 4})
		}
		buildCounts, startTime := make([]int, len(plan.Partitions)), time.Now()
		require.NoError(t, newBuildQueue(plan, func(uint32) bool { return true }).run(t.Context(), 1, func(_ context.Context, task buildTask) error {
			buildCounts[task.number-1]++
			time.Sleep(time.Second)
			if task.builder.address == "slow" {
				time.Sleep(2 * time.Second)
			}
			return nil
		}))
		require.Equal(t, slices.Repeat([]int{1}, len(buildCounts)), buildCounts)
		require.Less(t, time.Since(startTime), 125*time.Second, "the slow store alone needs 300 simulated seconds")
	})
}

func TestStoreStealsEarlyOnlyForItsOwnGroups(t *testing.T) {
	plan := &job.Plan{StoreAddresses: []string{"fast", "same group", "other group"}}
	for storeIndex, partitionCount := range []int{40, 60, 80} {
		partition := &bulkpb.Partition{GroupId: uint32(storeIndex / 2), StoreIndex: uint32(storeIndex)}
		plan.Partitions = append(plan.Partitions, slices.Repeat([]*bulkpb.Partition{partition}, partitionCount)...)
	}
	queue := newBuildQueue(plan, func(uint32) bool { return true })
	for _, expectedOwner := range []string{"same group", "fast"} {
		task, _ := queue.take(queue.stores[0])
		require.Equal(t, expectedOwner, task.owner.address)
	}
}
