package store

import (
	"context"
	"math"
	"slices"
	"sync"

	"ordex.invalid/ordex.git/internal/api/metaclient"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/intents"
	"ordex.invalid/ordex.git/internal/store/mvcc"
	"ordex.invalid/ordex.git/internal/store/reads"
)

// maxPrefetchedStatuses bounds the transactions that a call includes although no reader has met them.
const maxPrefetchedStatuses = 256

// statusFetcher asks meta about the owners of intents for readers (I4). One call is in flight, and
// the readers that arrive meanwhile share the next. Each call also covers the store's other
// unresolved transactions, since the call costs far more than a status does.
type statusFetcher struct {
	meta        *metaclient.Client
	engine      *mvcc.Engine
	waitApplied func(ctx context.Context, groupID uint32, position replication.Position) error

	mutex     sync.Mutex
	next      *statusBatch
	isRunning bool
}

type statusBatch struct {
	// timestamps has the highest timestamp at which a reader needs each transaction.
	timestamps map[*intents.Transaction]uint64
	done       chan struct{}
	err        error
}

// fetch returns once each transaction has a status for readers at timestamp.
func (f *statusFetcher) fetch(ctx context.Context, transactions []*intents.Transaction, timestamp uint64) error {
	if len(transactions) == 0 {
		return nil
	}
	f.mutex.Lock()
	if f.next == nil {
		f.next = &statusBatch{timestamps: map[*intents.Transaction]uint64{}, done: make(chan struct{})}
	}
	batch := f.next
	for _, transaction := range transactions {
		batch.timestamps[transaction] = max(batch.timestamps[transaction], timestamp)
	}
	if !f.isRunning {
		f.isRunning = true
		go f.run()
	}
	f.mutex.Unlock()
	select {
	case <-batch.done:
	case <-ctx.Done():
		return ctx.Err()
	}
	if batch.err != nil {
		return batch.err
	}
	isKnown := func(transaction *intents.Transaction) bool { return transaction.IsStatusKnown(timestamp) }
	return f.confirm(ctx, slices.DeleteFunc(slices.Clone(transactions), isKnown), timestamp)
}

func (f *statusFetcher) run() {
	for {
		f.mutex.Lock()
		batch := f.next
		f.next, f.isRunning = nil, batch != nil
		f.mutex.Unlock()
		if batch == nil {
			return
		}
		batch.err = f.call(batch)
		close(batch.done)
	}
}

func (f *statusFetcher) call(batch *statusBatch) error {
	var transactions []*intents.Transaction
	var newest uint64
	for transaction, timestamp := range batch.timestamps {
		if !transaction.IsStatusKnown(timestamp) {
			transactions, newest = append(transactions, transaction), max(newest, timestamp)
		}
	}
	if len(transactions) == 0 {
		return nil
	}
	for _, transaction := range f.engine.ListUndecided(newest, maxPrefetchedStatuses) {
		if _, isListed := batch.timestamps[transaction]; !isListed {
			transactions = append(transactions, transaction)
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), reads.WaitTimeout)
	defer cancel()
	_, err := f.loadStatuses(ctx, transactions, newest)
	return err
}

// confirm gives transactions a status for readers up to timestamp, although meta may have forgotten their commits (I5).
// A forgotten commit has no intent at its group's required position, so a transaction that has one there is not such a commit.
func (f *statusFetcher) confirm(ctx context.Context, transactions []*intents.Transaction, timestamp uint64) error {
	if len(transactions) == 0 {
		return nil
	}
	var groupIDs []uint32
	indexes := map[*intents.Transaction]int{}
	for index, transaction := range transactions {
		groupIDs, indexes[transaction] = append(groupIDs, transaction.GroupID), index
	}
	slices.Sort(groupIDs)
	ctx, cancel := context.WithTimeout(ctx, reads.WaitTimeout)
	defer cancel()
	reply, err := f.loadStatuses(ctx, transactions, timestamp, slices.Compact(groupIDs)...)
	if err != nil {
		return err
	}
	for _, required := range reply.Required {
		position := replication.Position{Term: required.Term, Index: required.Index}
		if err := f.waitApplied(ctx, required.GroupId, position); err != nil {
			return err
		}
		group := f.engine.GetGroup(required.GroupId)
		if group == nil {
			return replication.ErrStopped
		}
		applied, remaining := group.ListTransactions()
		for _, transaction := range remaining {
			if index, isListed := indexes[transaction]; isListed && applied.Covers(position) {
				transaction.ConfirmUncommitted(convertStatus(reply, index).InvisibleThrough)
			}
		}
	}
	return nil
}

// loadStatuses sets the statuses of transactions from a meta member that has applied timestamp.
func (f *statusFetcher) loadStatuses(ctx context.Context, transactions []*intents.Transaction, timestamp uint64, groupIDs ...uint32) (*metapb.StatusReply, error) {
	references := make([]*metapb.TransactionRef, len(transactions))
	for index, transaction := range transactions {
		references[index] = metapb.NewTransactionRef(transaction.Record)
	}
	statusCalls.Inc()
	reply, err := f.meta.GetStatuses(ctx, references, timestamp, groupIDs...)
	for index := range reply.GetStatuses() {
		transactions[index].SetStatus(convertStatus(reply, index))
	}
	return reply, err
}

func convertStatus(reply *metapb.StatusReply, index int) intents.Status {
	switch status := reply.Statuses[index]; status.Decision {
	case metapb.Decision_DECISION_COMMITTED:
		return intents.Status{CommitTimestamp: status.CommitTimestamp}
	case metapb.Decision_DECISION_ABORTED:
		return intents.Status{InvisibleThrough: math.MaxUint64, RecordWatermark: reply.RecordWatermark}
	default:
		return intents.Status{InvisibleFrom: reply.GcWatermark, InvisibleThrough: reply.Timestamp, RecordWatermark: reply.RecordWatermark}
	}
}
