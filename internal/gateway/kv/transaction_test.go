package kv

import (
	"context"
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

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

type writeFixture struct {
	cluster *cluster.Cluster
	client  *Client
}

func TestTransactions(t *testing.T) {
	t.Parallel()
	f := writeFixture{cluster: startCluster(t, 3)}
	f.client = openClient(t, f.cluster, nil, Config{})
	t.Run("Visibility", f.testVisibility)
	t.Run("Conflicts", f.testConflicts)
	t.Run("WoundWait", f.testWoundWait)
	t.Run("LargeTransaction", f.testLargeTransaction)
	t.Run("Backfill", f.testBackfill)
	t.Run("LostCommitReply", f.testLostCommitReply)
	t.Run("TransfersSurviveFaults", f.testTransfersSurviveFaults)
}

func (f writeFixture) testVisibility(t *testing.T) {
	index := createIndex(t, f.client, 2)
	first, second := index.makeKey(1), index.makeKey(2)
	writer := beginReader(t, f.client)
	writes := writer.BeginTransaction()
	writes.Insert(first, []byte("a"))
	writes.Insert(second, []byte("b"))
	requireValues(t, writer, []string{"", ""}, first, second)
	require.NoError(t, writes.EndStatement(t.Context()))
	requireValues(t, writer, []string{"a", "b"}, first, second)
	earlier := beginReader(t, f.client)
	requireValues(t, earlier, []string{"", ""}, first, second)

	writes.Delete(first)
	require.NoError(t, writes.Commit(t.Context()))
	requireValues(t, earlier, []string{"", ""}, first, second)
	requireValues(t, beginReader(t, f.client), []string{"", "b"}, first, second)

	writes = beginReader(t, f.client).BeginTransaction()
	writes.Put(second, []byte("rolled back"))
	require.NoError(t, writes.EndStatement(t.Context()))
	writes.Rollback()
	requireValues(t, beginReader(t, f.client), []string{"b"}, second)
	require.NoError(t, commitWrites(t.Context(), f.client, func(w *Transaction) { w.Put(second, []byte("c")) }))
}

func (f writeFixture) testConflicts(t *testing.T) {
	index := createIndex(t, f.client)
	key := index.makeKey(1)
	late := beginReader(t, f.client).BeginTransaction()
	require.NoError(t, commitWrites(t.Context(), f.client, func(w *Transaction) { w.Insert(key, []byte("a")) }))
	late.Put(key, []byte("lost update"))
	requireCode(t, pgerrcode.SerializationFailure, late.Commit(t.Context()))

	require.Equal(t, &KeyExistsError{Key: key}, commitWrites(t.Context(), f.client, func(w *Transaction) { w.Insert(key, []byte("b")) }))
	requireCode(t, pgerrcode.SerializationFailure, commitWrites(t.Context(), f.client, func(w *Transaction) {
		w.UseTable(uint32(index), 7)
		w.Put(key, []byte("wrong table version"))
	}))
	requireCode(t, pgerrcode.ProgramLimitExceeded, commitWrites(t.Context(), f.client, func(w *Transaction) {
		w.Put(append(index.makeKey(2), make([]byte, storepb.MaxKeyBytes)...), nil)
	}))
	requireValues(t, beginReader(t, f.client), []string{"a"}, key)
}

func (f writeFixture) testWoundWait(t *testing.T) {
	index := createIndex(t, f.client, 2)
	first, second := index.makeKey(1), index.makeKey(2)
	older := beginReader(t, f.client).BeginTransaction()
	youngerReader := beginReader(t, f.client)
	younger := youngerReader.BeginTransaction()
	older.Put(first, []byte("older"))
	younger.Put(second, []byte("younger"))
	require.NoError(t, older.EndStatement(t.Context()))
	require.NoError(t, younger.EndStatement(t.Context()))

	// Each now needs the key of the other.
	youngerResult := make(chan error)
	go func() {
		younger.Put(first, []byte("younger"))
		youngerResult <- younger.EndStatement(t.Context())
	}()
	older.Put(second, []byte("older"))
	require.NoError(t, older.EndStatement(t.Context()))
	requireCode(t, pgerrcode.SerializationFailure, <-youngerResult)
	_, err := readValues(t.Context(), youngerReader, second)
	requireCode(t, pgerrcode.SerializationFailure, err)
	require.NoError(t, older.Commit(t.Context()))
	requireValues(t, beginReader(t, f.client), []string{"older", "older"}, first, second)

	require.NoError(t, youngerReader.Begin(t.Context()))
	require.Equal(t, younger.identity.Age, youngerReader.BeginTransaction().identity.Age)
}

func (f writeFixture) testLargeTransaction(t *testing.T) {
	const count, valueBytes = 20000, 1000
	index := createIndex(t, f.client, count/3, count/2)
	value := []byte(strings.Repeat("v", valueBytes))
	insertAll := func(writes *Transaction) {
		for row := range count {
			writes.Insert(index.makeKey(row*7919%count), value)
			require.NoError(t, writes.FlushIfFull(t.Context()))
			require.Less(t, writes.GetSizeBytes(), (maxFlushCount+1)*(flushThresholdBytes+2*valueBytes))
		}
	}
	duplicate := index.makeKey(0)
	require.Equal(t, &KeyExistsError{Key: duplicate}, commitWrites(t.Context(), f.client, func(writes *Transaction) {
		insertAll(writes)
		writes.Insert(duplicate, value)
	}))
	require.NoError(t, commitWrites(t.Context(), f.client, insertAll))
	values, err := scanValues(t.Context(), beginReader(t, f.client), index.makeKey(), (index + 1).makeKey(), 0, ReadOptions{MaxBytes: 1 << 20, Bulk: true})
	require.NoError(t, err)
	require.Len(t, values, count)
}

func (f writeFixture) testBackfill(t *testing.T) {
	index := createIndex(t, f.client, 2)
	first, second := index.makeKey(1), index.makeKey(2)
	backfill := beginReader(t, f.client).BeginBackfill()
	require.NoError(t, commitWrites(t.Context(), f.client, func(w *Transaction) { w.Put(first, []byte("newer")) }))
	backfill.Put(first, []byte("old"))
	backfill.Insert(second, []byte("old"))
	require.NoError(t, backfill.Commit(t.Context()))
	requireValues(t, beginReader(t, f.client), []string{"newer", "old"}, first, second)
}

func (f writeFixture) testLostCommitReply(t *testing.T) {
	key, proxy := createIndex(t, f.client).makeKey(1), startFaultProxy(t)
	client := openClient(t, f.cluster, proxy, Config{UnavailableTimeout: 2 * time.Second})
	var commitCount atomic.Int32
	proxy.inject(func(_ string, method transport.Method) fault {
		return fault{isBroken: method == metapb.MethodCommit && commitCount.Add(1) == 1}
	})
	require.NoError(t, commitWrites(t.Context(), client, func(w *Transaction) { w.Put(key, []byte("learned")) }))

	proxy.inject(func(_ string, method transport.Method) fault { return fault{isBroken: method == metapb.MethodCommit} })
	requireCode(t, pgerrcode.StatementCompletionUnknown, commitWrites(t.Context(), client, func(w *Transaction) { w.Put(key, []byte("unknown")) }))
	// The commit did reach meta, so the cleanup must not remove its intent.
	for range 5 {
		requireValues(t, beginReader(t, f.client), []string{"unknown"}, key)
		time.Sleep(resolveDelay)
	}
}

// transfer moves one unit between two random accounts, after checking the total of all accounts.
func transfer(ctx context.Context, reader *Reader, accounts [][]byte, random *rand.Rand) error {
	if err := reader.Begin(ctx); err != nil {
		return err
	}
	defer reader.End()
	values, err := readValues(ctx, reader, accounts...)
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
	order, writes := random.Perm(len(accounts)), reader.BeginTransaction()
	writes.Put(accounts[order[0]], []byte(strconv.Itoa(balances[order[0]]-1)))
	writes.Put(accounts[order[1]], []byte(strconv.Itoa(balances[order[1]]+1)))
	return writes.Commit(ctx)
}

func (f writeFixture) testTransfersSurviveFaults(t *testing.T) {
	index := createIndex(t, f.client, 1, 2, 3, 4, 5, 6, 7)
	var accounts [][]byte
	for account := range 8 {
		accounts = append(accounts, index.makeKey(account))
	}
	var commitCount atomic.Int32
	var isStopped atomic.Bool
	var sessions sync.WaitGroup
	defer sessions.Wait()
	defer isStopped.Store(true)
	clients := []*Client{f.client, openClient(t, f.cluster, nil, Config{})}
	for seed := range uint64(4) {
		sessions.Go(func() {
			for reader, random := clients[seed%2].NewReader(), rand.New(rand.NewPCG(seed, 0)); !isStopped.Load(); {
				if err := transfer(t.Context(), reader, accounts, random); err == nil {
					commitCount.Add(1)
				} else if !assert.True(t, sqlerror.HasCode(err, pgerrcode.SerializationFailure), err) {
					return
				}
			}
		})
	}
	waitForCommits := func() {
		expected := commitCount.Load() + 60
		require.Eventually(t, func() bool { return commitCount.Load() >= expected }, waitTimeout, time.Millisecond)
	}
	waitForCommits()
	f.cluster.Stores[0].Pause()
	waitForCommits()
	f.cluster.Stores[0].Resume()
	waitForCommits()
	f.cluster.Stores[1].Kill()
	waitForCommits()
}

// Two rows with one unique key share an entry, so one row's deletion can precede the backfill of the other.
func TestBackfillSupersedesOnlyEarlierDeletions(t *testing.T) {
	c, proxy := startCluster(t, 3), startFaultProxy(t)
	client, deleter := openClient(t, c, nil, Config{}), openClient(t, c, proxy, Config{})
	index := createIndex(t, deleter)
	earlier, later := index.makeKey(1), index.makeKey(2)
	proxy.inject(func(_ string, method transport.Method) fault {
		return fault{isDropped: method == storepb.MethodResolve}
	})
	pending := beginReader(t, deleter).BeginTransaction()
	pending.Delete(later)
	require.NoError(t, pending.EndStatement(t.Context()))
	require.NoError(t, commitWrites(t.Context(), deleter, func(writes *Transaction) { writes.Delete(earlier) }))

	backfill := beginReader(t, client).BeginBackfill()
	backfill.PutNew(earlier, []byte("a"))
	backfill.PutNew(later, []byte("b"))
	require.NoError(t, backfill.Commit(t.Context()))
	requireValues(t, beginReader(t, client), []string{"a", "b"}, earlier, later)

	require.NoError(t, pending.Commit(t.Context()))
	requireValues(t, beginReader(t, client), []string{"a", ""}, earlier, later)
}

// abortAndRemoveIntents does to a transaction what an older writer does.
func abortAndRemoveIntents(t *testing.T, aborted *Transaction) {
	_, err := aborted.client.abortTransactions(t.Context(), []*metapb.TransactionRef{getReference(aborted.identity)}, false)
	require.NoError(t, err)
	for groupID := range aborted.positions {
		require.NoError(t, aborted.client.resolveDecided(t.Context(), groupID, []*storepb.Transaction{aborted.identity}))
	}
}

func TestRollBackToDoesNotReviveAnAbortedTransaction(t *testing.T) {
	client := openClient(t, startCluster(t, 3), nil, Config{})
	index := createIndex(t, client)
	aborted := beginReader(t, client).BeginTransaction()
	aborted.KeepHistory(1 << 20)
	aborted.Insert(index.makeKey(1), []byte("a"))
	require.NoError(t, aborted.EndStatement(t.Context()))
	abortAndRemoveIntents(t, aborted)
	// Without the first intent, the store cannot tell that this is a duplicate.
	aborted.Insert(index.makeKey(1), []byte("b"))
	require.NoError(t, aborted.EndStatement(t.Context()))
	savepoint := aborted.GetSavepoint()
	aborted.Insert(index.makeKey(2), []byte("c"))

	for range 2 {
		next, err := aborted.RollBackTo(t.Context(), savepoint)
		requireCode(t, pgerrcode.SerializationFailure, err)
		aborted = next
	}
	requireCode(t, pgerrcode.SerializationFailure, aborted.Commit(t.Context()))
}

func TestAbortedTransactionDoesNotReportItsDeletedKeyAsDuplicate(t *testing.T) {
	client := openClient(t, startCluster(t, 3), nil, Config{})
	key := createIndex(t, client).makeKey(1)
	require.NoError(t, commitWrites(t.Context(), client, func(writes *Transaction) { writes.Insert(key, []byte("a")) }))
	aborted := beginReader(t, client).BeginTransaction()
	aborted.Delete(key)
	require.NoError(t, aborted.EndStatement(t.Context()))
	abortAndRemoveIntents(t, aborted)

	aborted.Insert(key, []byte("b"))
	requireCode(t, pgerrcode.SerializationFailure, aborted.EndStatement(t.Context()))
}
