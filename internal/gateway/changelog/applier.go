package changelog

import (
	"cmp"
	"context"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/jackc/pgerrcode"
	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/gateway/kv"
)

const (
	// applyBatchBytes is the size of the writes in one transaction of an Applier.
	applyBatchBytes = 1 << 20
	// ApplierWorkerBytes is the memory of a worker: three batches, and the buffer and requests of a transaction.
	ApplierWorkerBytes = 6 * applyBatchBytes
)

// blindWrites depend on no read, so no version conflicts with them.
var blindWrites = kv.Statement{IsPlainInsert: true, IsLastOfSnapshot: true}

func getWriteKind(change storepb.Change) storepb.WriteKind {
	if change.IsLive {
		return storepb.Put
	}
	return storepb.Delete
}

// ApplyChanges writes the changes that produce passes to its argument, in parallel transactions. Each key gets its changes in
// order, but commits are not atomic, so no query may read the indexes meanwhile. produce must end with its context.
func ApplyChanges(ctx context.Context, client *kv.Client, workerCount int, produce func(context.Context, func(storepb.Change)) error) error {
	workers, ctx := errgroup.WithContext(ctx)
	queues, batches := make([]chan []byte, workerCount), make([][]byte, workerCount)
	for index := range queues {
		queues[index] = make(chan []byte, 1)
		workers.Go(func() error {
			for batch := range queues[index] {
				if err := commitWithRetries(ctx, client, batch); err != nil {
					return err
				}
			}
			return nil
		})
	}
	sendBatch := func(index int) {
		select {
		case queues[index] <- batches[index]:
		case <-ctx.Done():
		}
		batches[index] = make([]byte, 0, cap(batches[index]))
	}
	workers.Go(func() error {
		err := produce(ctx, func(change storepb.Change) {
			if change.IsOldRow() {
				return
			}
			index := int(xxhash.Sum64(change.Key[:encoding.GetPrefixLength(change.Key)]) % uint64(workerCount))
			if batches[index] = storepb.AppendWrite(batches[index], getWriteKind(change), change.Key, change.Value); len(batches[index]) >= applyBatchBytes {
				sendBatch(index)
			}
		})
		for index, queue := range queues {
			if err == nil && len(batches[index]) > 0 {
				sendBatch(index)
			}
			close(queue)
		}
		return cmp.Or(err, context.Cause(ctx))
	})
	return workers.Wait()
}

// commitWithRetries also repeats a commit whose outcome is unknown. Its intents keep the next attempt from overtaking it.
func commitWithRetries(ctx context.Context, client *kv.Client, writes []byte) error {
	const maxAttemptCount = 8
	backoff := wait.NewBackoff(50*time.Millisecond, 2*time.Second)
	for attemptCount := 1; ; attemptCount++ {
		err := commitWrites(ctx, client, writes)
		if err == nil || attemptCount == maxAttemptCount {
			return err
		}
		code := sqlerror.Convert(err).Code
		isTransient := pgerrcode.IsTransactionRollback(code) || code == pgerrcode.SystemError || code == pgerrcode.SnapshotTooOld || code == pgerrcode.InsufficientResources
		if !isTransient || backoff.Sleep(ctx) != nil {
			return err
		}
	}
}

func commitWrites(ctx context.Context, client *kv.Client, writes []byte) error {
	reader := client.NewReader()
	defer reader.End()
	if err := reader.Begin(ctx); err != nil {
		return err
	}
	transaction := client.BeginTransaction(reader)
	defer transaction.Rollback()
	transaction.BeginStatement(blindWrites)
	for write, rest, err := storepb.NextWrite(writes); err == nil; write, rest, err = storepb.NextWrite(rest) {
		transaction.WriteUnlocked(write.Kind, write.Key, write.Value)
	}
	return transaction.Commit(ctx)
}

// CommitChanges is ApplyChanges in one transaction.
func CommitChanges(ctx context.Context, transaction *kv.Transaction, produce func(context.Context, func(storepb.Change)) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	transaction.BeginStatement(blindWrites)
	err := produce(ctx, func(change storepb.Change) {
		if change.IsOldRow() {
			return
		}
		if transaction.WriteUnlocked(getWriteKind(change), change.Key, change.Value); transaction.GetSizeBytes() < ApplierWorkerBytes {
			return
		}
		// Two flushes of one key must not overlap, so each is a statement.
		if err := transaction.EndStatement(ctx); err != nil {
			cancel(err)
		}
		transaction.BeginStatement(blindWrites)
	})
	if err != nil {
		return err
	}
	return transaction.Commit(ctx)
}
