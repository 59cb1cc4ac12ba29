package store

import (
	"context"
	"math"
	"sync"

	"ordex.invalid/ordex.git/internal/api/metaclient"
	"ordex.invalid/ordex.git/internal/api/metapb"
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
	meta   *metaclient.Client
	engine *mvcc.Engine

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
		return batch.err
	case <-ctx.Done():
		return ctx.Err()
	}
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
	references := make([]*metapb.TransactionRef, len(transactions))
	for index, transaction := range transactions {
		references[index] = metapb.NewTransactionRef(transaction.Record)
	}
	statusCalls.Inc()
	ctx, cancel := context.WithTimeout(context.Background(), reads.WaitTimeout)
	defer cancel()
	reply, err := f.meta.GetStatuses(ctx, references, newest)
	if err != nil {
		return err
	}
	for index, status := range reply.Statuses {
		switch status.Decision {
		case metapb.Decision_DECISION_COMMITTED:
			transactions[index].SetStatus(intents.Status{CommitTimestamp: status.CommitTimestamp})
		case metapb.Decision_DECISION_ABORTED:
			transactions[index].SetStatus(intents.Status{InvisibleThrough: math.MaxUint64})
		default:
			transactions[index].SetStatus(intents.Status{InvisibleFrom: reply.GcWatermark, InvisibleThrough: reply.Timestamp})
		}
	}
	return nil
}
