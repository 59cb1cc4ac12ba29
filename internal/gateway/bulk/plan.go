package bulk

import (
	"cmp"
	"context"
	"slices"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/job"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/rangemap"
)

// Plan takes a job to the loading state. Its indexes are split by samples, and at requiredSplitKeys.
func (j Job) Plan(ctx context.Context, indexIDs []uint32, samples []*bulkpb.Sample, requiredSplitKeys [][]byte) error {
	view, err := j.cluster.RefreshView(ctx)
	if err != nil {
		return err
	}
	sample := mergeSamples(samples)
	_, err = j.Update(ctx, &metapb.UpdateJobRequest{
		ExpectedState: job.StateSampling, State: job.StatePlanning,
		SplitKeys: chooseSplitKeys(sample, indexIDs, requiredSplitKeys, len(view.Topology.ListGroups())),
	})
	if err != nil {
		return err
	}
	view, err = j.cluster.RefreshView(ctx)
	if err != nil {
		return err
	}
	plan := buildPlan(view, indexIDs, sample)
	_, err = j.Update(ctx, &metapb.UpdateJobRequest{
		ExpectedState: job.StatePlanning, State: job.StateLoading, AddedItems: []*metapb.JobItem{job.NewItem(job.ItemPlan, 0, plan)},
	})
	return err
}

// GetPlan returns the plan of a job that is loading or building.
func (j Job) GetPlan(ctx context.Context) (*job.Plan, error) {
	return j.plans.Get(ctx, j.Record)
}

// choosePartitionBytes prefers small partitions, which sort faster and in less memory, until a sender would have too many.
func choosePartitionBytes(totalBytes float64) float64 {
	const minBytes, maxCount = 16 << 20, 8192
	return min(max(totalBytes/maxCount, minBytes), job.PartitionBytes)
}

func buildPlan(view *feed.View, indexIDs []uint32, sample distribution) *bulkpb.Plan {
	plan := &bulkpb.Plan{}
	var edits []rangemap.Edit
	var weights []float64
	partitionBytes := choosePartitionBytes(sample.sumWeights())
	for _, indexID := range indexIDs {
		lastNumberByGroup := map[uint32]uint32{}
		for current := range view.Ranges.Clip(rangemap.GetIndexStart(indexID), rangemap.GetIndexStart(indexID+1)) {
			weight := sample.clip(current.Start, current.End).sumWeights()
			number := lastNumberByGroup[current.GroupID]
			if number == 0 || weights[number-1]+weight/2 > partitionBytes {
				plan.Partitions = append(plan.Partitions, &bulkpb.Partition{GroupId: current.GroupID})
				weights = append(weights, 0)
				number = uint32(len(weights))
				lastNumberByGroup[current.GroupID] = number
			}
			weights[number-1] += weight
			edits = append(edits, rangemap.Edit{Start: current.Start, GroupID: number})
		}
	}
	rangemap.SortEdits(edits)
	plan.Ranges = rangemap.AppendEdits(nil, edits)

	loads := storeLoads{}
	for i, partition := range plan.Partitions {
		store := loads.assign(view.Topology.ListCandidateStores(partition.GroupId), weights[i])
		partition.StoreIndex = addStoreAddress(plan, store.Address)
	}
	return plan
}

// addStoreAddress returns the index of address in plan.
func addStoreAddress(plan *bulkpb.Plan, address string) uint32 {
	index := slices.Index(plan.StoreAddresses, address)
	if index < 0 {
		index = len(plan.StoreAddresses)
		plan.StoreAddresses = append(plan.StoreAddresses, address)
	}
	return uint32(index)
}

// storeLoads maps a store ID to the weight of the work that it has been assigned.
type storeLoads map[uint32]float64

// assign gives work to the candidate that has the least.
func (l storeLoads) assign(candidates []*metapb.Store, weight float64) *metapb.Store {
	best := slices.MinFunc(candidates, func(a, b *metapb.Store) int { return cmp.Compare(l[a.Id], l[b.Id]) })
	l[best.Id] += weight + 1
	return best
}
