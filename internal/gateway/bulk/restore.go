package bulk

import (
	"context"
	"math/rand/v2"
	"time"

	"ordex.invalid/ordex.git/internal/api/backup"
	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/job"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/data/encoding"
)

// A step of a restore ends at either limit.
const (
	maxRestoreStepBytes       = 32 << 20
	maxRestoreStepExtentCount = 1024
)

// Restore creates the ranges of a sampling job's indexes, and attaches the backup's entries to them.
// newIndexIDs maps the IDs of the restored indexes in manifest to those of the job.
func (j Job) Restore(ctx context.Context, getLocation func(indexID uint32) string, manifest *bulkpb.Manifest, newIndexIDs map[uint32]uint32) error {
	update := &metapb.UpdateJobRequest{State: job.StateBuilding}
	for _, start := range manifest.RangeStarts {
		if indexID, isRestored := newIndexIDs[encoding.GetIndexID(start)]; isRestored {
			update.SplitKeys = append(update.SplitKeys, encoding.ReplaceIndexID(start, indexID))
		}
	}
	if _, err := j.Update(ctx, update); err != nil {
		return err
	}
	view, err := j.cluster.RefreshView(ctx)
	if err != nil {
		return err
	}
	requests := listRestoreSteps(view, manifest.Extents, newIndexIDs)
	// This also fails if the job has ended, and with it the ranges in view.
	if _, err := j.Update(ctx, &metapb.UpdateJobRequest{StepCount: uint64(len(requests))}); err != nil {
		return err
	}
	requestsByAddress, loads := map[string][]*bulkpb.RestoreRequest{}, storeLoads{}
	for _, request := range requests {
		request.JobId, request.Location = j.ID, getLocation(encoding.GetIndexID(request.Extents[0].Start))
		address := loads.assign(view.Topology.ListCandidateStores(request.GroupId), float64(backup.SumSizes(request.Extents))).Address
		requestsByAddress[address] = append(requestsByAddress[address], request)
	}
	return runOnStores(ctx, requestsByAddress, j.runRestoreStep)
}

func listRestoreSteps(view *feed.View, extents []*bulkpb.BackupExtent, newIndexIDs map[uint32]uint32) (requests []*bulkpb.RestoreRequest) {
	lastByGroup := map[uint32]*bulkpb.RestoreRequest{}
	for _, extent := range extents {
		indexID, isRestored := newIndexIDs[encoding.GetIndexID(extent.Start)]
		if !isRestored {
			continue
		}
		// Ranges that merged during the backup give an extent that covers several.
		span := backup.MoveSpan(extent.Start, extent.End, indexID)
		for part := range view.Ranges.Clip(span.Start, span.End) {
			last := lastByGroup[part.GroupID]
			if last.GetIndexId() != indexID || backup.SumSizes(last.Extents) >= maxRestoreStepBytes || len(last.Extents) == maxRestoreStepExtentCount {
				last = &bulkpb.RestoreRequest{StepNumber: uint64(len(requests)), GroupId: part.GroupID, IndexId: indexID}
				lastByGroup[part.GroupID] = last
				requests = append(requests, last)
			}
			bounds := backup.MoveSpan(part.Start, part.End, encoding.GetIndexID(extent.Start))
			last.Extents = append(last.Extents, &bulkpb.BackupExtent{
				Start: bounds.Start, End: bounds.End, BaseChecksum: extent.BaseChecksum, DeltaChecksum: extent.DeltaChecksum, SizeBytes: extent.SizeBytes,
			})
		}
	}
	return requests
}

// runRestoreStep moves to another store of the group after a failure, since any store can read the backup.
func (j Job) runRestoreStep(ctx context.Context, address string, request *bulkpb.RestoreRequest) error {
	backoff := wait.NewBackoff(20*time.Millisecond, time.Second)
	var deadline time.Time
	for {
		err := j.callOnce(ctx, address, bulkpb.MethodRestore, request, &bulkpb.RestoreReply{})
		if !isStoreFailure(ctx, err) {
			return err
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(job.UnavailableTimeout)
		}
		if time.Now().After(deadline) {
			return newUnavailableError(err)
		}
		if err := backoff.Sleep(ctx); err != nil {
			return err
		}
		candidates := j.cluster.Mirror.GetLatestView().Topology.ListCandidateStores(request.GroupId)
		address = candidates[rand.IntN(len(candidates))].Address
	}
}
