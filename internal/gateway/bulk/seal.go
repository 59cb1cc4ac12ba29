package bulk

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/api/job"
	"ordex.invalid/ordex.git/internal/api/metapb"
)

// Seal takes a loading job to the building state, unless some parts have lost entries. It returns their indexes.
// If parts were read from items, it has no effect once another coordinator has removed any of those.
func (j Job) Seal(ctx context.Context, parts []*bulkpb.Part, items []*metapb.JobItem) (lostPartIndexes []int, err error) {
	seal, isPartLost, err := j.countRuns(ctx, parts)
	if err != nil {
		return nil, err
	}
	for i, part := range parts {
		if isPartLost[i] {
			lostPartIndexes = append(lostPartIndexes, i)
		}
		// Every store reads the seal, so it must not grow with their number.
		seal.Parts = append(seal.Parts, proto.CloneOf(part))
		seal.Parts[i].StoreEntryCounts = nil
	}
	if len(lostPartIndexes) > 0 {
		return lostPartIndexes, nil
	}
	steps, err := j.ListItems(ctx, job.ItemStep)
	if err != nil {
		return nil, err
	}
	// A slow coordinator of an earlier round may have built a partition of this one.
	isPlanned := map[uint64]bool{}
	for _, step := range steps {
		isPlanned[step.Number] = true
	}
	for i, entryCount := range seal.EntryCounts {
		if entryCount > 0 {
			isPlanned[uint64(i+1)] = true
		}
	}
	update := &metapb.UpdateJobRequest{
		ExpectedState: job.StateLoading, State: job.StateBuilding, StepCount: uint64(len(isPlanned)),
		AddedItems: []*metapb.JobItem{job.NewItem(job.ItemSeal, uint64(j.Round), seal)},
	}
	if items != nil {
		update.ExpectedPartsDigest = metapb.DigestItems(items)
	}
	_, err = j.Update(ctx, update)
	return nil, err
}

func areRepeatable(parts []*bulkpb.Part) bool {
	return !slices.ContainsFunc(parts, func(part *bulkpb.Part) bool { return !part.IsRepeatable })
}

// countRuns returns a seal without its parts, and whether a store that is not lost lacks entries of each part.
func (j Job) countRuns(ctx context.Context, parts []*bulkpb.Part) (seal *bulkpb.Seal, isPartLost []bool, err error) {
	plan, err := j.GetPlan(ctx)
	if err != nil {
		return nil, nil, err
	}
	reportedIndexes, err := j.ListLostStores(ctx)
	if err != nil {
		return nil, nil, err
	}
	seal = &bulkpb.Seal{EntryCounts: make([]uint64, len(plan.Partitions)), LostStoreIndexes: slices.Clone(reportedIndexes)}
	isPartLost = make([]bool, len(parts))
	uploadIDs := make([]uint64, len(parts))
	for i, part := range parts {
		uploadIDs[i] = part.UploadId
	}
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	for storeIndex, numbers := range listPartitionsByStore(plan, reportedIndexes) {
		group.Go(func() error {
			request, reply := &bulkpb.CountRunsRequest{JobId: j.ID, PartitionNumbers: numbers, UploadIds: uploadIDs}, &bulkpb.CountRunsReply{}
			err := plan.CallStore(ctx, j.cluster.Node, storeIndex, bulkpb.MethodCountRuns, request, reply)
			mutex.Lock()
			defer mutex.Unlock()
			if job.IsLossOfRuns(err) && areRepeatable(parts) {
				seal.LostStoreIndexes = append(seal.LostStoreIndexes, storeIndex)
				return nil
			}
			seal.WorkerCount = max(seal.WorkerCount, reply.WorkerCount)
			for i, entryCount := range reply.PartitionEntryCounts {
				seal.EntryCounts[numbers[i]-1] = entryCount
			}
			for i, entryCount := range reply.UploadEntryCounts {
				isPartLost[i] = isPartLost[i] || entryCount != parts[i].GetEntryCountOn(j.Round, storeIndex)
			}
			return err
		})
	}
	return seal, isPartLost, group.Wait()
}

// listPartitionsByStore maps the index of a store to the numbers of its unfinished partitions.
func listPartitionsByStore(plan *job.Plan, excludedStoreIndexes []uint32) map[uint32][]uint32 {
	numbers := map[uint32][]uint32{}
	for i, partition := range plan.Partitions {
		if !partition.IsFinished && !slices.Contains(excludedStoreIndexes, partition.StoreIndex) {
			numbers[partition.StoreIndex] = append(numbers[partition.StoreIndex], uint32(i+1))
		}
	}
	return numbers
}
