package bulk

import (
	"context"
	"slices"
	"sync/atomic"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/api/job"
	"ordex.invalid/ordex.git/internal/api/storepb"
)

// DuplicateKeyError reports that several entries of a job have one key.
type DuplicateKeyError struct {
	Key []byte
	// Value is that of one of the entries, or nil.
	Value []byte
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
	duplicate := &DuplicateKeyError{Key: reply.DuplicateKey, Value: reply.DuplicateValue}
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
// It returns the error of job.NewStateError if some partitions are left to another round.
func (j Job) Build(ctx context.Context, allowsDuplicates bool) (duplicateKey []byte, err error) {
	plan, err := j.GetPlan(ctx)
	if err != nil {
		return nil, err
	}
	seal := &bulkpb.Seal{}
	if err := j.ReadItem(ctx, job.ItemSeal, uint64(j.Round), seal); err != nil {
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
			JobId: j.ID, Round: j.Round, PartitionNumber: task.number, GroupId: plan.Partitions[task.number-1].GroupId,
			Spans: remainingSpans[task.number], AllowsDuplicates: allowsDuplicates,
		})
		if job.IsLossOfRuns(err) && areRepeatable(seal.Parts) {
			queue.abandonStore(task.owner)
			return nil
		}
		if err != nil || reply.DuplicateKey == nil {
			return err
		}
		if !allowsDuplicates {
			return newDuplicateKeyError(reply, seal.Parts)
		}
		duplicate.Store(reply)
		return nil
	})
	if lostStoreIndexes := slices.Concat(seal.LostStoreIndexes, queue.abandonedIndexes); err == nil && len(lostStoreIndexes) > 0 {
		err = j.finishRound(ctx, seal, lostStoreIndexes)
	}
	if err == nil {
		err = j.checkEntryCount(ctx)
	}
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
	err := queue.plan.CallStore(ctx, j.cluster.Node, queue.plan.Partitions[task.number-1].StoreIndex, bulkpb.MethodBuild, request, reply)
	if stolenReply.DuplicateKey != nil {
		return stolenReply, err
	}
	return reply, err
}
