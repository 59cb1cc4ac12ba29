package bulk

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/api/job"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
)

// Seal takes a loading job to the building state, unless some parts have lost entries. It returns their indexes.
func (j Job) Seal(ctx context.Context, parts []*bulkpb.Part) (lostPartIndexes []int, err error) {
	plan, err := j.GetPlan(ctx)
	if err != nil {
		return nil, err
	}
	counts, err := j.countRuns(ctx, plan, parts)
	if err != nil {
		return nil, err
	}
	for i, part := range parts {
		if counts.UploadEntryCounts[i] != part.EntryCount {
			lostPartIndexes = append(lostPartIndexes, i)
		}
	}
	if len(lostPartIndexes) > 0 {
		return lostPartIndexes, nil
	}
	update := &metapb.UpdateJobRequest{
		ExpectedState: job.StateLoading, State: job.StateBuilding,
		AddedItems: []*metapb.JobItem{job.NewItem(job.ItemSeal, 0, &bulkpb.Seal{Parts: parts, EntryCounts: counts.PartitionEntryCounts, WorkerCount: counts.WorkerCount})},
	}
	for _, entryCount := range counts.PartitionEntryCounts {
		update.StepCount += min(entryCount, 1)
	}
	_, err = j.Update(ctx, update)
	return nil, err
}

// countRuns returns the counts of all partitions and parts, summed over the stores.
func (j Job) countRuns(ctx context.Context, plan *job.Plan, parts []*bulkpb.Part) (*bulkpb.CountRunsReply, error) {
	uploadIDs := make([]uint64, len(parts))
	for i, part := range parts {
		uploadIDs[i] = part.UploadId
	}
	totals := &bulkpb.CountRunsReply{PartitionEntryCounts: make([]uint64, len(plan.Partitions)), UploadEntryCounts: make([]uint64, len(parts))}
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	for address, numbers := range listPartitionsByStore(plan) {
		group.Go(func() error {
			request, reply := &bulkpb.CountRunsRequest{JobId: j.ID, PartitionNumbers: numbers, UploadIds: uploadIDs}, &bulkpb.CountRunsReply{}
			err := job.CallStore(ctx, j.cluster.Node, address, bulkpb.MethodCountRuns, request, reply)
			mutex.Lock()
			defer mutex.Unlock()
			totals.WorkerCount = max(totals.WorkerCount, reply.WorkerCount)
			for i, entryCount := range reply.PartitionEntryCounts {
				totals.PartitionEntryCounts[numbers[i]-1] = entryCount
			}
			for i, entryCount := range reply.UploadEntryCounts {
				totals.UploadEntryCounts[i] += entryCount
			}
			return err
		})
	}
	return totals, group.Wait()
}

// listPartitionsByStore maps the address of a store to the numbers of its partitions.
func listPartitionsByStore(plan *job.Plan) map[string][]uint32 {
	numbers := map[string][]uint32{}
	for i, partition := range plan.Partitions {
		address := plan.StoreAddresses[partition.StoreIndex]
		numbers[address] = append(numbers[address], uint32(i+1))
	}
	return numbers
}

// DuplicateKeyError reports that several entries of a job have one key.
type DuplicateKeyError struct {
	Key []byte
	// Rows has the input rows of two of them, unless the job allows duplicates.
	Rows []InputRow
}

// InputRow is the position of a row in a job's input.
type InputRow struct {
	FileName   string
	LineNumber int64
}

func (e *DuplicateKeyError) Error() string { return "the job has a duplicate key" }

func newDuplicateKeyError(reply *bulkpb.BuildReply, parts []*bulkpb.Part) *DuplicateKeyError {
	duplicate := &DuplicateKeyError{Key: reply.DuplicateKey}
	for _, part := range parts {
		for _, origin := range reply.Origins {
			if origin.UploadId == part.UploadId {
				duplicate.Rows = append(duplicate.Rows, InputRow{part.FileName, part.LineOffset + int64(origin.Line)})
			}
		}
	}
	return duplicate
}

// Build has the remaining partitions of a sealed job built and attached. It stops with a *DuplicateKeyError
// unless allowsDuplicates is set, in which case it returns one of the keys whose entries were merged.
func (j Job) Build(ctx context.Context, allowsDuplicates bool) (duplicateKey []byte, err error) {
	plan, err := j.GetPlan(ctx)
	if err != nil {
		return nil, err
	}
	seal := &bulkpb.Seal{}
	if err := j.ReadItem(ctx, job.ItemSeal, 0, seal); err != nil {
		return nil, err
	}
	steps, err := j.ListItems(ctx, job.ItemStep)
	if err != nil {
		return nil, err
	}
	remainingSpans := map[uint32][]*storepb.Span{}
	for current := range plan.Ranges.All() {
		if number := current.GroupID; seal.EntryCounts[number-1] > 0 {
			remainingSpans[number] = append(remainingSpans[number], &storepb.Span{Start: current.Start, End: current.End})
		}
	}
	for _, step := range steps {
		delete(remainingSpans, uint32(step.Number))
	}
	queue := newBuildQueue(plan, func(number uint32) bool { return remainingSpans[number] != nil })
	var duplicate atomic.Pointer[bulkpb.BuildReply]
	// The extra requests let a store sort while the files of other partitions are copied and attached.
	const extraRequestCount = 2
	err = queue.run(ctx, int(seal.WorkerCount)+extraRequestCount, func(ctx context.Context, task buildTask) error {
		reply, err := j.buildPartition(ctx, queue, task, &bulkpb.BuildRequest{
			JobId: j.ID, PartitionNumber: task.number, GroupId: plan.Partitions[task.number-1].GroupId,
			Spans: remainingSpans[task.number], AllowsDuplicates: allowsDuplicates,
		})
		if err != nil || reply.DuplicateKey == nil {
			return err
		}
		if !allowsDuplicates {
			return newDuplicateKeyError(reply, seal.Parts)
		}
		duplicate.Store(reply)
		return nil
	})
	return duplicate.Load().GetDuplicateKey(), err
}

// buildPartition always ends with a request to the partition's own store. If another store has built the
// partition, that only frees the runs.
func (j Job) buildPartition(ctx context.Context, queue *buildQueue, task buildTask, request *bulkpb.BuildRequest) (*bulkpb.BuildReply, error) {
	stolenReply, reply := &bulkpb.BuildReply{}, &bulkpb.BuildReply{}
	if task.builder != task.owner {
		request.RunStoreAddress = task.owner.address
		if err := j.callOnce(ctx, task.builder.address, bulkpb.MethodBuild, request, stolenReply); err != nil {
			queue.stopStealing(task.builder)
		}
		request.RunStoreAddress = ""
	}
	err := job.CallStore(ctx, j.cluster.Node, task.owner.address, bulkpb.MethodBuild, request, reply)
	if stolenReply.DuplicateKey != nil {
		return stolenReply, err
	}
	return reply, err
}
