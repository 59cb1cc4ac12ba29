package bulk

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/api/job"
)

// maxThiefCount bounds the stores that build partitions of one store at once, since it has to send them the runs.
const maxThiefCount = 6

// buildQueue hands out the partitions of a job. A store that has finished its own steals from the store
// with the most left, so that the job ends at the stores' mean speed and not at the slowest.
type buildQueue struct {
	plan   *job.Plan
	mutex  sync.Mutex
	stores []*buildStore
}

type buildStore struct {
	address string
	// groupIDs has the groups of its own partitions, whose replicas it holds.
	groupIDs map[uint32]bool
	// numbers lists its partitions that no store has begun.
	numbers                  []uint32
	requestCount, thiefCount int
	// isStealing limits a store to one stolen partition, so that they go to different stores.
	isStealing, hasFailed bool
}

type buildTask struct {
	number         uint32
	owner, builder *buildStore
}

func newBuildQueue(plan *job.Plan, isRemaining func(number uint32) bool) *buildQueue {
	q := &buildQueue{plan: plan}
	for _, address := range plan.StoreAddresses {
		q.stores = append(q.stores, &buildStore{address: address, groupIDs: map[uint32]bool{}})
	}
	for i, partition := range plan.Partitions {
		store := q.stores[partition.StoreIndex]
		store.groupIDs[partition.GroupId] = true
		if number := uint32(i + 1); isRemaining(number) {
			store.numbers = append(store.numbers, number)
		}
	}
	return q
}

// run builds all partitions, with up to requestCount at a time for each store, until one fails.
func (q *buildQueue) run(ctx context.Context, requestCount int, build func(context.Context, buildTask) error) error {
	group, ctx := errgroup.WithContext(ctx)
	// Every store takes its first partitions before any is stolen.
	var firstTasks []buildTask
	for _, allowsStealing := range []bool{false, true} {
		for _, store := range q.stores {
			for store.requestCount < requestCount && (allowsStealing || len(store.numbers) > 0) {
				store.requestCount++
				if task, found := q.take(store); found {
					firstTasks = append(firstTasks, task)
				}
			}
		}
	}
	for _, task := range firstTasks {
		group.Go(func() error {
			for found := true; found; task, found = q.take(task.builder) {
				if err := build(ctx, task); err != nil {
					return err
				}
				q.finish(task)
			}
			return nil
		})
	}
	return group.Wait()
}

func (q *buildQueue) take(builder *buildStore) (task buildTask, found bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	owner, index := builder, 0
	if len(builder.numbers) == 0 && !builder.isStealing && !builder.hasFailed {
		for _, candidate := range q.stores {
			if len(candidate.numbers) > len(owner.numbers) && candidate.thiefCount < maxThiefCount {
				owner = candidate
			}
		}
	}
	if len(owner.numbers) == 0 {
		return task, false
	}
	if owner != builder {
		owner.thiefCount++
		builder.isStealing = true
		// Building for one of its own groups saves the thief a copy.
		index = max(slices.IndexFunc(owner.numbers, func(number uint32) bool { return builder.groupIDs[q.plan.Partitions[number-1].GroupId] }), 0)
	}
	task = buildTask{owner.numbers[index], owner, builder}
	owner.numbers = slices.Delete(owner.numbers, index, index+1)
	return task, true
}

func (q *buildQueue) finish(task buildTask) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if task.owner != task.builder {
		task.owner.thiefCount--
		task.builder.isStealing = false
	}
}

// stopStealing keeps a store that fails quickly from taking every partition.
func (q *buildQueue) stopStealing(builder *buildStore) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	builder.hasFailed = true
}
