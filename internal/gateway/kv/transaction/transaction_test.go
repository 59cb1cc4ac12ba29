package transaction_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/kv/transaction"
	"ordex.invalid/ordex.git/internal/testing/kvtest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

type writeFixture struct {
	cluster *cluster.Cluster
	client  *kv.Client
}

func TestTransactions(t *testing.T) {
	t.Parallel()
	f := writeFixture{cluster: kvtest.StartCluster(t, 3)}
	f.client = kvtest.OpenClient(t, f.cluster, nil, kv.Config{})
	t.Run("Visibility", f.testVisibility)
	t.Run("Conflicts", f.testConflicts)
	t.Run("DuplicatesOfLockedKeys", f.testDuplicatesOfLockedKeys)
	t.Run("Deadlock", f.testDeadlock)
	t.Run("LargeTransaction", f.testLargeTransaction)
	t.Run("PreparesOfLargeFlushAreShort", f.testPreparesOfLargeFlushAreShort)
	t.Run("RestartSendsOnlyChangedRows", f.testRestartSendsOnlyChangedRows)
	t.Run("RepeatedUndoStep", f.testRepeatedUndoStep)
	t.Run("LatePrepare", f.testLatePrepare)
	t.Run("LockWaitBetweenMoves", f.testLockWaitBetweenMoves)
	t.Run("LostCommitReply", f.testLostCommitReply)
	t.Run("LostDecisions", f.testLostDecisions)
	t.Run("TransfersSurviveFaults", f.testTransfersSurviveFaults)
}

func (f writeFixture) testVisibility(t *testing.T) {
	index := kvtest.CreateIndex(t, f.client, 2)
	first, second := index.MakeKey(1), index.MakeKey(2)
	writer := kvtest.BeginReader(t, f.client)
	writes := f.client.BeginTransaction(writer)
	writes.Insert(first, []byte("a"))
	writes.Insert(second, []byte("b"))
	kvtest.RequireValues(t, writer, []string{"", ""}, first, second)
	require.NoError(t, writes.EndStatement(t.Context()))
	kvtest.RequireValues(t, writer, []string{"a", "b"}, first, second)
	earlier := kvtest.BeginReader(t, f.client)
	kvtest.RequireValues(t, earlier, []string{"", ""}, first, second)

	writes.Delete(first)
	require.NoError(t, writes.Commit(t.Context()))
	kvtest.RequireValues(t, earlier, []string{"", ""}, first, second)
	kvtest.RequireValues(t, kvtest.BeginReader(t, f.client), []string{"", "b"}, first, second)

	writes = f.client.BeginTransaction(kvtest.BeginReader(t, f.client))
	writes.Put(second, []byte("rolled back"))
	require.NoError(t, writes.EndStatement(t.Context()))
	writes.Rollback()
	kvtest.RequireValues(t, kvtest.BeginReader(t, f.client), []string{"b"}, second)
	require.NoError(t, kvtest.CommitWrites(t.Context(), f.client, func(w *kv.Transaction) { w.Put(second, []byte("c")) }))
}

func (f writeFixture) testConflicts(t *testing.T) {
	index := kvtest.CreateIndex(t, f.client)
	key := index.MakeKey(1)
	late := f.client.BeginTransaction(kvtest.BeginReader(t, f.client))
	require.NoError(t, kvtest.CommitWrites(t.Context(), f.client, func(w *kv.Transaction) { w.Insert(key, []byte("a")) }))
	late.Put(key, []byte("lost update"))
	kvtest.RequireCode(t, pgerrcode.SerializationFailure, late.Commit(t.Context()))

	require.Equal(t, &kv.KeyExistsError{Key: key, Value: []byte("b")}, kvtest.CommitWrites(t.Context(), f.client, func(w *kv.Transaction) { w.Insert(key, []byte("b")) }))
	kvtest.RequireCode(t, pgerrcode.SerializationFailure, kvtest.CommitWrites(t.Context(), f.client, func(w *kv.Transaction) {
		w.UseTable(uint32(index), 7)
		w.Put(key, []byte("wrong table version"))
	}))
	kvtest.RequireCode(t, pgerrcode.ProgramLimitExceeded, kvtest.CommitWrites(t.Context(), f.client, func(w *kv.Transaction) {
		w.Put(append(index.MakeKey(2), make([]byte, storepb.MaxKeyBytes)...), nil)
	}))
	kvtest.RequireValues(t, kvtest.BeginReader(t, f.client), []string{"a"}, key)
}

func (f writeFixture) testDuplicatesOfLockedKeys(t *testing.T) {
	first, second := f.createRows(t)
	holder := f.client.BeginTransaction(kvtest.BeginReader(t, f.client))
	holder.Lock(first, storepb.LockMode_LOCK_MODE_KEY_SHARE)
	holder.Lock(second, storepb.LockMode_LOCK_MODE_KEY_SHARE)
	require.NoError(t, holder.EndStatement(t.Context()))
	ctx, cancel := context.WithTimeout(t.Context(), kvtest.WaitTimeout)
	defer cancel()
	require.Equal(t, &kv.KeyExistsError{Key: first, Value: []byte("new")}, kvtest.CommitWrites(ctx, f.client, func(w *kv.Transaction) {
		w.Insert(first, []byte("new"))
		w.Insert(second, []byte("new"))
	}))
}

func (f writeFixture) testDeadlock(t *testing.T) {
	index := kvtest.CreateIndex(t, f.client, 2)
	first, second := index.MakeKey(1), index.MakeKey(2)
	older := f.client.BeginTransaction(kvtest.BeginReader(t, f.client))
	youngerReader := kvtest.BeginReader(t, f.client)
	younger := f.client.BeginTransaction(youngerReader)
	older.Put(first, []byte("older"))
	younger.Put(second, []byte("younger"))
	require.NoError(t, older.EndStatement(t.Context()))
	require.NoError(t, younger.EndStatement(t.Context()))

	// Each now needs the key of the other.
	youngerResult := make(chan error, 1)
	go func() {
		younger.Put(first, []byte("younger"))
		err := younger.EndStatement(t.Context())
		younger.Rollback()
		youngerResult <- err
	}()
	older.Put(second, []byte("older"))
	require.NoError(t, older.EndStatement(t.Context()))
	kvtest.RequireCode(t, pgerrcode.DeadlockDetected, <-youngerResult)
	require.NoError(t, older.Commit(t.Context()))
	kvtest.RequireValues(t, kvtest.BeginReader(t, f.client), []string{"older", "older"}, first, second)
}

func (f writeFixture) testLargeTransaction(t *testing.T) {
	const count, valueBytes = 20000, 1000
	index := kvtest.CreateIndex(t, f.client, count/3, count/2)
	value := []byte(strings.Repeat("v", valueBytes))
	insertAll := func(writes *kv.Transaction) {
		for row := range count {
			writes.Insert(index.MakeKey(row*7919%count), value)
			require.NoError(t, writes.FlushIfFull(t.Context()))
			require.Less(t, writes.GetSizeBytes(), (transaction.MaxFlushCount+1)*(transaction.FlushThresholdBytes+2*valueBytes))
		}
	}
	duplicate := index.MakeKey(0)
	require.Equal(t, &kv.KeyExistsError{Key: duplicate, Value: value}, kvtest.CommitWrites(t.Context(), f.client, func(writes *kv.Transaction) {
		insertAll(writes)
		writes.Insert(duplicate, value)
	}))
	require.NoError(t, kvtest.CommitWrites(t.Context(), f.client, insertAll))
	values, err := kvtest.ScanValues(t.Context(), kvtest.BeginReader(t, f.client), index.MakeKey(), (index + 1).MakeKey(), 0, kv.ReadOptions{MaxBytes: 1 << 20, Bulk: true})
	require.NoError(t, err)
	require.Len(t, values, count)
}

func (f writeFixture) testPreparesOfLargeFlushAreShort(t *testing.T) {
	index := kvtest.CreateIndex(t, f.client)
	writes := f.client.BeginTransaction(kvtest.BeginReader(t, f.client))
	for id := range 20_000 {
		writes.Put(index.MakeKey(id), make([]byte, 32))
	}
	keyCount := 0
	for _, rest, err := storepb.NextWrite(writes.BuildNextPrepare(t).Writes); err == nil; _, rest, err = storepb.NextWrite(rest) {
		keyCount++
	}
	require.Equal(t, storepb.TargetPrepareKeyCount, keyCount)
	require.NoError(t, writes.Commit(t.Context()))
}

func (f writeFixture) testLatePrepare(t *testing.T) {
	index, proxy := kvtest.CreateIndex(t, f.client), kvtest.StartFaultProxy(t)
	client := kvtest.OpenClient(t, f.cluster, proxy, kv.Config{})
	kept, undone := index.MakeKey(1), index.MakeKey(2)
	writes := client.BeginTransaction(kvtest.BeginReader(t, client))
	require.NoError(t, writes.StopDeferring(t.Context()))
	writes.Insert(kept, []byte("kept"))
	require.NoError(t, writes.EndStatement(t.Context()))
	savepoint := writes.GetSavepoint()

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	proxy.Inject(func(_ string, method transport.Method) kvtest.Fault {
		if method == storepb.MethodPrepare {
			cancel()
		}
		return kvtest.Fault{IsDropped: method == storepb.MethodPrepare}
	})
	writes.Insert(undone, []byte("undone"))
	late := writes.BuildNextPrepare(t)
	require.ErrorIs(t, writes.EndStatement(ctx), context.Canceled)
	require.NoError(t, writes.RollBackTo(t.Context(), savepoint))
	require.NoError(t, writes.Commit(t.Context()))

	call := f.client.NewLeaderCall(late.GroupId, storepb.MethodPrepare, late)
	call.Flush()
	outcome, err := call.Wait(t.Context())
	require.NoError(t, err)
	require.Equal(t, storepb.Code_CODE_FENCED, outcome.Code)
	kvtest.RequireValues(t, kvtest.BeginReader(t, f.client), []string{"kept", ""}, kept, undone)
}

func (f writeFixture) testRepeatedUndoStep(t *testing.T) {
	index, proxy := kvtest.CreateIndex(t, f.client), kvtest.StartFaultProxy(t)
	client := kvtest.OpenClient(t, f.cluster, proxy, kv.Config{})
	writes := client.BeginTransaction(kvtest.BeginReader(t, client))
	// These writes spill, and their undo takes several steps.
	for row := range 60000 {
		writes.Insert(index.MakeKey(row), make([]byte, 1000))
		require.NoError(t, writes.FlushIfFull(t.Context()))
	}
	require.NoError(t, writes.EndStatement(t.Context()))
	var stepCount atomic.Int32
	proxy.Inject(func(_ string, method transport.Method) kvtest.Fault {
		return kvtest.Fault{IsBroken: method == storepb.MethodUndo && stepCount.Add(1) == 2}
	})
	require.NoError(t, writes.RollBackTo(t.Context(), kv.Savepoint{}))
	require.NoError(t, writes.Commit(t.Context()))
	values, err := kvtest.ScanValues(t.Context(), kvtest.BeginReader(t, f.client), index.MakeKey(), (index + 1).MakeKey(), 0, kv.ReadOptions{MaxBytes: 1 << 20, Bulk: true})
	require.NoError(t, err)
	require.Empty(t, values)
}

func (f writeFixture) testLockWaitBetweenMoves(t *testing.T) {
	const timeout = 3 * time.Second
	key, proxy := kvtest.CreateIndex(t, f.client).MakeKey(1), kvtest.StartFaultProxy(t)
	client := kvtest.OpenClient(t, f.cluster, proxy, kv.Config{UnavailableTimeout: timeout})
	holder := f.client.BeginTransaction(kvtest.BeginReader(t, f.client))
	holder.Put(key, []byte("rolled back"))
	require.NoError(t, holder.EndStatement(t.Context()))
	frozen, err := proto.Marshal(&storepb.Outcome{Code: storepb.Code_CODE_FROZEN})
	require.NoError(t, err)
	var refusesNext atomic.Bool
	refusesNext.Store(true)
	proxy.Inject(func(_ string, method transport.Method) kvtest.Fault {
		if method == storepb.MethodPrepare && refusesNext.Swap(false) {
			return kvtest.Fault{Reply: frozen}
		}
		return kvtest.Fault{}
	})
	var writing sync.WaitGroup
	writing.Go(func() {
		assert.NoError(t, kvtest.CommitWrites(t.Context(), client, func(w *kv.Transaction) { w.Put(key, []byte("waited")) }))
	})
	time.Sleep(transaction.FrozenTimeoutFactor*timeout + time.Second)
	refusesNext.Store(true)
	holder.RollbackAndWait()
	writing.Wait()
	kvtest.RequireValues(t, kvtest.BeginReader(t, f.client), []string{"waited"}, key)
}

func (f writeFixture) testLostCommitReply(t *testing.T) {
	key, proxy := kvtest.CreateIndex(t, f.client).MakeKey(1), kvtest.StartFaultProxy(t)
	client := kvtest.OpenClient(t, f.cluster, proxy, kv.Config{UnavailableTimeout: 2 * time.Second})
	var commitCount atomic.Int32
	proxy.Inject(func(_ string, method transport.Method) kvtest.Fault {
		return kvtest.Fault{IsBroken: method == metapb.MethodCommit && commitCount.Add(1) == 1}
	})
	require.NoError(t, kvtest.CommitWrites(t.Context(), client, func(w *kv.Transaction) { w.Put(key, []byte("learned")) }))

	proxy.Inject(func(_ string, method transport.Method) kvtest.Fault {
		return kvtest.Fault{IsBroken: method == metapb.MethodCommit}
	})
	kvtest.RequireCode(t, pgerrcode.StatementCompletionUnknown, kvtest.CommitWrites(t.Context(), client, func(w *kv.Transaction) { w.Put(key, []byte("unknown")) }))
	// The commit did reach meta, so the cleanup must not remove its intent.
	for range 5 {
		kvtest.RequireValues(t, kvtest.BeginReader(t, f.client), []string{"unknown"}, key)
		time.Sleep(250 * time.Millisecond)
	}
}

func (f writeFixture) testLostDecisions(t *testing.T) {
	key, proxy := kvtest.CreateIndex(t, f.client).MakeKey(1), kvtest.StartFaultProxy(t)
	client := kvtest.OpenClient(t, f.cluster, proxy, kv.Config{})
	var lostCount atomic.Int32
	proxy.Inject(func(_ string, method transport.Method) kvtest.Fault {
		if method == storepb.MethodDecisions {
			lostCount.Add(1)
		}
		return kvtest.Fault{IsBroken: method == storepb.MethodDecisions}
	})
	for _, value := range []string{"a", "b", "c"} {
		require.NoError(t, kvtest.CommitWrites(t.Context(), client, func(w *kv.Transaction) { w.Put(key, []byte(value)) }))
		kvtest.RequireValues(t, kvtest.BeginReader(t, f.client), []string{value}, key)
	}
	require.Positive(t, lostCount.Load())
}

// transfer moves one unit between two random accounts, after checking the total of all accounts.
func transfer(ctx context.Context, client *kv.Client, reader *kv.Reader, accounts [][]byte, random *rand.Rand) error {
	if err := reader.Begin(ctx); err != nil {
		return err
	}
	defer reader.End()
	values, err := kvtest.ReadValues(ctx, reader, accounts...)
	if err != nil {
		return err
	}
	balances, total := make([]int, len(values)), 0
	for i, value := range values {
		balances[i], _ = strconv.Atoi(value)
		total += balances[i]
	}
	if total != 0 {
		return fmt.Errorf("the balances %v at timestamp %d do not sum to 0", balances, reader.Snapshot().Timestamp)
	}
	order, writes := random.Perm(len(accounts)), client.BeginTransaction(reader)
	for {
		writes.BeginStatement(kv.Statement{IsRestartable: true})
		writes.Put(accounts[order[0]], []byte(strconv.Itoa(balances[order[0]]-1)))
		writes.Put(accounts[order[1]], []byte(strconv.Itoa(balances[order[1]]+1)))
		if err := writes.Commit(ctx); !errors.Is(err, kv.ErrRestartStatement) {
			return err
		}
		if err := writes.RestartStatement(ctx); err != nil {
			return err
		}
	}
}

func (f writeFixture) testTransfersSurviveFaults(t *testing.T) {
	index := kvtest.CreateIndex(t, f.client, 1, 2, 3, 4, 5, 6, 7)
	var accounts [][]byte
	for account := range 8 {
		accounts = append(accounts, index.MakeKey(account))
	}
	var commitCount atomic.Int32
	var isStopped atomic.Bool
	var sessions sync.WaitGroup
	defer sessions.Wait()
	defer isStopped.Store(true)
	clients := []*kv.Client{f.client, kvtest.OpenClient(t, f.cluster, nil, kv.Config{})}
	for seed := range uint64(4) {
		sessions.Go(func() {
			for reader, random := clients[seed%2].NewReader(), rand.New(rand.NewPCG(seed, 0)); !isStopped.Load(); {
				if err := transfer(t.Context(), clients[seed%2], reader, accounts, random); err == nil {
					commitCount.Add(1)
				} else if !assert.True(t, sqlerror.HasCode(err, pgerrcode.SerializationFailure), err) {
					return
				}
			}
		})
	}
	waitForCommits := func() {
		expected := commitCount.Load() + 60
		require.Eventually(t, func() bool { return commitCount.Load() >= expected }, kvtest.WaitTimeout, time.Millisecond)
	}
	waitForCommits()
	f.cluster.Stores[0].Pause()
	waitForCommits()
	f.cluster.Stores[0].Resume()
	waitForCommits()
	f.cluster.Stores[1].Kill()
	waitForCommits()
}

func TestRollBackToDoesNotReviveAnAbortedTransaction(t *testing.T) {
	client := kvtest.OpenClient(t, kvtest.StartCluster(t, 3), nil, kv.Config{})
	for _, readsBeforeCommit := range []bool{false, true} {
		index := kvtest.CreateIndex(t, client)
		reader := kvtest.BeginReader(t, client)
		aborted := client.BeginTransaction(reader)
		require.NoError(t, aborted.StopDeferring(t.Context()))
		aborted.Insert(index.MakeKey(1), []byte("a"))
		require.NoError(t, aborted.EndStatement(t.Context()))
		transaction.AbortAndRemoveIntents(t, aborted)
		// Without the first intent, the store cannot tell that this is a duplicate.
		aborted.Insert(index.MakeKey(1), []byte("b"))
		require.NoError(t, aborted.EndStatement(t.Context()))
		savepoint := aborted.GetSavepoint()
		aborted.Insert(index.MakeKey(2), []byte("c"))

		require.NoError(t, aborted.RollBackTo(t.Context(), savepoint))
		// The undo runs in the background, so the next operation reports the abort.
		if readsBeforeCommit {
			_, err := kvtest.ReadValues(t.Context(), reader, index.MakeKey(1))
			kvtest.RequireCode(t, pgerrcode.SerializationFailure, err)
			kvtest.RequireCode(t, pgerrcode.SerializationFailure, aborted.RollBackTo(t.Context(), savepoint))
		}
		kvtest.RequireCode(t, pgerrcode.SerializationFailure, aborted.Commit(t.Context()))
	}
}

func TestAbortedTransactionDoesNotReportItsDeletedKeyAsDuplicate(t *testing.T) {
	client := kvtest.OpenClient(t, kvtest.StartCluster(t, 3), nil, kv.Config{})
	key := kvtest.CreateIndex(t, client).MakeKey(1)
	require.NoError(t, kvtest.CommitWrites(t.Context(), client, func(writes *kv.Transaction) { writes.Insert(key, []byte("a")) }))
	aborted := client.BeginTransaction(kvtest.BeginReader(t, client))
	require.NoError(t, aborted.StopDeferring(t.Context()))
	aborted.Delete(key)
	require.NoError(t, aborted.EndStatement(t.Context()))
	transaction.AbortAndRemoveIntents(t, aborted)

	aborted.Insert(key, []byte("b"))
	kvtest.RequireCode(t, pgerrcode.SerializationFailure, aborted.EndStatement(t.Context()))
}
