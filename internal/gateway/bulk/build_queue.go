package bulk

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/api/job"
)

// maxStealerCount bounds the stores that build partitions of one store at once, since it has to send them the runs.
const maxStealerCount = 6

// buildQueue hands out the partitions of a job. A store steals from one that has clearly more left, so that
// the job ends at the stores' mean speed. It starts early, since a slow store is also slow to send its runs.
type buildQueue struct {
	plan   *job.Plan
	mutex  sync.Mutex
	stores []*buildStore
	// abandonedIndexes lists the stores that have lost runs.
	abandonedIndexes []uint32
}

type buildStore struct {
	address string
	// groupIDs has the groups of its own partitions, whose replicas it holds.
	groupIDs map[uint32]bool
	// numbers lists its partitions that no store has begun.
	numbers                    []uint32
	requestCount, stealerCount int
	// isStealing limits a store to one stolen partition, so that they go to different stores.
	isStealing, hasFailed bool
}

func (s *buildStore) sharesGroupWith(other *buildStore) bool {
	for groupID := range s.groupIDs {
		if other.groupIDs[groupID] {
			return true
		}
	}
	return false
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
	owner, index := q.choosePartition(builder)
	if len(owner.numbers) == 0 {
		return task, false
	}
	if owner != builder {
		owner.stealerCount++
		builder.isStealing = true
	}
	task = buildTask{owner.numbers[index], owner, builder}
	owner.numbers = slices.Delete(owner.numbers, index, index+1)
	return task, true
}

// choosePartition returns the position of builder's next partition. Until it has none of its own, it steals only
// for its own groups, which saves it a copy.
func (q *buildQueue) choosePartition(builder *buildStore) (owner *buildStore, index int) {
	owner = builder
	if builder.isStealing || builder.hasFailed {
		return owner, 0
	}
	ownCount := len(builder.numbers)
	// The margin keeps stores of equal speed from trading partitions.
	countToExceed := ownCount + ownCount/8 + min(ownCount, 4)
	for _, candidate := range q.stores {
		if len(candidate.numbers) <= countToExceed || candidate.stealerCount == maxStealerCount || ownCount > 0 && !builder.sharesGroupWith(candidate) {
			continue
		}
		sharedIndex := slices.IndexFunc(candidate.numbers, func(number uint32) bool { return builder.groupIDs[q.plan.Partitions[number-1].GroupId] })
		if sharedIndex >= 0 || ownCount == 0 {
			owner, index = candidate, max(sharedIndex, 0)
			countToExceed = len(candidate.numbers)
		}
	}
	return owner, index
}

// abandonStore drops the remaining partitions of a store.
func (q *buildQueue) abandonStore(store *buildStore) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	store.numbers, store.hasFailed = nil, true
	q.abandonedIndexes = append(q.abandonedIndexes, uint32(slices.Index(q.stores, store)))
}

func (q *buildQueue) finish(task buildTask) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if task.owner != task.builder {
		task.owner.stealerCount--
		task.builder.isStealing = false
	}
}

// stopStealing keeps a store that fails quickly from taking every partition.
func (q *buildQueue) stopStealing(builder *buildStore) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	builder.hasFailed = true
}
