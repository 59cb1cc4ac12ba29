package bulk

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/job"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// maxRoundCount bounds the rounds of one job. Its client then starts another.
const maxRoundCount = 8

// finishRound returns nil if the lost stores of a built round had no entries that are still needed. Otherwise
// it gives their partitions to other stores, in a new round that asks again for the parts with such entries.
func (j Job) finishRound(ctx context.Context, seal *bulkpb.Seal, lostStoreIndexes []uint32) error {
	plan := &bulkpb.Plan{}
	if err := j.ReadItem(ctx, job.ItemPlan, uint64(j.Round), plan); err != nil {
		return err
	}
	steps, err := j.ListItems(ctx, job.ItemStep)
	if err != nil {
		return err
	}
	parts, items, err := job.ReadItems[bulkpb.Part](ctx, j.Record, job.ItemPart)
	if err != nil {
		return err
	}
	if !slices.EqualFunc(parts, seal.Parts, func(part, sealed *bulkpb.Part) bool { return part.UploadId == sealed.UploadId }) {
		return cmp.Or(j.endRound(ctx, &metapb.UpdateJobRequest{}), newIncompleteError("its parts changed while they were sealed"))
	}
	neededStoreIndexes := markFinishedPartitions(plan, seal, steps)
	update := &metapb.UpdateJobRequest{}
	plan.RepeatedParts = nil
	for i, part := range parts {
		index := slices.IndexFunc(neededStoreIndexes, func(storeIndex uint32) bool { return part.GetEntryCountOn(j.Round, storeIndex) > 0 })
		if index < 0 {
			continue
		}
		if !part.IsRepeatable || j.Round+1 == maxRoundCount {
			return sqlerror.Newf(pgerrcode.SerializationFailure, "the store at %s has lost sorted runs of the job", plan.StoreAddresses[neededStoreIndexes[index]])
		}
		plan.RepeatedParts = append(plan.RepeatedParts, &bulkpb.RepeatedPart{Number: items[i].Number, Digest: part.Digest})
		update.RemovedItems = append(update.RemovedItems, items[i])
	}
	if len(plan.RepeatedParts) > 0 {
		view, err := j.cluster.RefreshView(ctx)
		if err != nil {
			return err
		}
		for _, storeIndex := range neededStoreIndexes {
			slog.Warn("a job repeats its input for the unfinished partitions of a lost store", "job", j.ID,
				"address", plan.StoreAddresses[storeIndex], "lost_before_build", slices.Contains(seal.LostStoreIndexes, storeIndex))
		}
		reassignPartitions(plan, view.Topology, lostStoreIndexes)
		update.StartsRound = true
		update.AddedItems = []*metapb.JobItem{job.NewItem(job.ItemPlan, uint64(j.Round+1), plan)}
	}
	return j.endRound(ctx, update)
}

// endRound applies update, and returns nil if this round is still the job's last. Even an empty update thus
// shows that the items read before were those of this round.
func (j Job) endRound(ctx context.Context, update *metapb.UpdateJobRequest) error {
	update.ExpectedState = job.StateBuilding
	reply, err := j.Update(ctx, update)
	if err == nil && (update.StartsRound || !reply.Applied) {
		return job.NewStateError(reply.Job)
	}
	return err
}

// markFinishedPartitions marks the partitions that are attached or known to be empty, and returns the stores of the others.
func markFinishedPartitions(plan *bulkpb.Plan, seal *bulkpb.Seal, steps []*metapb.JobItem) (storeIndexes []uint32) {
	for _, step := range steps {
		plan.Partitions[step.Number-1].IsFinished = true
	}
	for i, partition := range plan.Partitions {
		if seal.EntryCounts[i] == 0 && !slices.Contains(seal.LostStoreIndexes, partition.StoreIndex) {
			partition.IsFinished = true
		}
		if !partition.IsFinished && !slices.Contains(storeIndexes, partition.StoreIndex) {
			storeIndexes = append(storeIndexes, partition.StoreIndex)
		}
	}
	return storeIndexes
}

// reassignPartitions gives each unfinished partition to a replica that this round has not lost, if there is one.
func reassignPartitions(plan *bulkpb.Plan, topology *feed.Topology, lostStoreIndexes []uint32) {
	loads := storeLoads{}
	for _, partition := range plan.Partitions {
		if partition.IsFinished {
			continue
		}
		candidates := topology.ListCandidateStores(partition.GroupId)
		for _, store := range candidates {
			if slices.ContainsFunc(lostStoreIndexes, func(index uint32) bool { return plan.StoreAddresses[index] == store.Address }) {
				loads[store.Id] = math.Inf(1)
			}
		}
		partition.StoreIndex = addStoreAddress(plan, loads.assign(candidates, 0).Address)
	}
}
