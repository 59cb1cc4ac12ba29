package transaction_test

import (
	"cmp"
	"slices"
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
	"pgregory.net/rapid"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/testing/kvtest"
	"ordex.invalid/ordex.git/internal/tools/admin"
)

// readCommitted is a statement at READ COMMITTED, and singleRowUpdate one that locks its row before it reads it.
var (
	readCommitted   = kv.Statement{IsRestartable: true, MayChangeSnapshot: true, IsLastOfSnapshot: true}
	singleRowUpdate = kv.Statement{IsRestartable: true, MayChangeSnapshot: true, IsLastOfSnapshot: true, SingleRowKind: storepb.Put}
)

func TestDeferredWrites(t *testing.T) {
	t.Parallel()
	f := writeFixture{cluster: kvtest.StartCluster(t, 3)}
	f.client = kvtest.OpenClient(t, f.cluster, nil, kv.Config{})
	t.Run("AgreeWithAMap", f.testAgreementWithMap)
	t.Run("OnePreparePerGroup", f.testOnePreparePerGroup)
	t.Run("WaiterGetsTheNewRow", f.testWaiterGetsNewRow)
	t.Run("RowOfUndecidedWriterIsNotStale", f.testRowOfUndecidedWriter)
	t.Run("RowOfDeposedLeaderIsIgnored", f.testDeposedLeader)
	t.Run("TentativeSnapshotIsPinnedBeforeTheTransactionBegins", f.testTentativeSnapshotIsPinned)
	t.Run("ShortResultOmitsNoFreeKey", f.testShortResult)
	t.Run("CommitHasNoLockTimeout", f.testCommitHasNoLockTimeout)
	t.Run("WaiterWithLockTimeoutKeepsItsPosition", f.testPositionWithLockTimeout)
	t.Run("RestartReturnsTheKeysThatItHasLocked", f.testRestartReturnsLockedKeys)
	t.Run("RestartReleasesTheKeysThatItDoesNotReturn", f.testRestartReleasesUnusedKeys)
	t.Run("LoggedClaimSkipsManyKeysAtOnce", f.testLoggedClaimSkipsManyKeys)
	t.Run("RepeatedRequestKeepsItsKeys", f.testRepeatedRequestKeepsKeys)
	t.Run("EndedHolderCausesNoLockOfALaterKey", f.testEndedHolder)
	t.Run("LostLocksFailTheCommit", f.testLostLocks)
	t.Run("WriteWithoutItsLockGivesNoAnswer", f.testWriteWithLostLock)
	t.Run("LostLockOutranksADuplicateInAnotherGroup", f.testDuplicateAfterLostLock)
	t.Run("UpdateWithoutResultPreparesNothing", f.testUpdateWithoutResult)
	t.Run("DeletionOfADeferredInsertReachesTheStore", f.testDeletionOfDeferredInsert)
	t.Run("LostLockOfMovedKeyFailsTheCommit", f.testLostLockOfMovedKey)
	t.Run("MoveWaitsForLocks", f.testMoveWaitsForLocks)
	t.Run("LocksOutlastPlannedRestarts", f.testPlannedRestarts)
}

// createRows returns two keys in different groups, with the value "old".
func (f writeFixture) createRows(t *testing.T) (first, second []byte) {
	index := kvtest.CreateIndex(t, f.client, 2)
	first, second = index.MakeKey(1), index.MakeKey(2)
	require.NoError(t, kvtest.CommitWrites(t.Context(), f.client, func(w *kv.Transaction) {
		w.Insert(first, []byte("old"))
		w.Insert(second, []byte("old"))
	}))
	if f.findRange(first).GroupID == f.findRange(second).GroupID {
		f.moveRange(t, first)
	}
	return first, second
}

func (f writeFixture) findRange(key []byte) rangemap.Range {
	found, _ := f.client.Mirror.GetLatestView().Ranges.Find(key)
	return found
}

// moveRange moves the range of key between the first two groups.
func (f writeFixture) moveRange(t *testing.T, key []byte) {
	operator, err := admin.Open(f.cluster.ClientConfig)
	require.NoError(t, err)
	defer operator.Close()
	moved := f.findRange(key)
	moved.GroupID = moved.GroupID%2 + 1
	assert.NoError(t, operator.MoveRanges(t.Context(), []rangemap.Range{moved}, nil))
	_, err = f.client.RefreshView(t.Context())
	assert.NoError(t, err)
}

func (f writeFixture) testAgreementWithMap(test *testing.T) {
	const keyCount = 6
	index, ctx := kvtest.CreateIndex(test, f.client, 2, 4), test.Context()
	var committed [keyCount]string
	valueCount := 0
	rapid.Check(test, func(t *rapid.T) {
		type savepoint struct {
			kv.Savepoint
			values [keyCount]string
		}
		reader := kvtest.BeginReader(test, f.client)
		defer reader.End()
		writes, values := f.client.BeginTransaction(reader), committed
		savepoints := []savepoint{{values: values}}
		drawID := func(t *rapid.T) int { return rapid.IntRange(0, keyCount-1).Draw(t, "id") }
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				id, action := drawID(t), rapid.IntRange(0, 2).Draw(t, "action")
				valueCount++
				key, value := index.MakeKey(id), strconv.Itoa(valueCount)
				writes.BeginStatement(kv.Statement{})
				switch {
				case values[id] == "":
					writes.Insert(key, []byte(value))
				case action == 0:
					writes.Put(key, []byte(value))
				case action == 1:
					writes.Delete(key)
					value = ""
				default:
					writes.Lock(key, storepb.LockMode_LOCK_MODE_UPDATE)
					value = values[id]
				}
				require.NoError(t, writes.EndStatement(ctx))
				values[id] = value
			},
			"insert a duplicate": func(t *rapid.T) {
				if id := drawID(t); values[id] != "" {
					writes.BeginStatement(kv.Statement{})
					writes.Insert(index.MakeKey(id), []byte("duplicate"))
					require.ErrorAs(t, writes.EndStatement(ctx), new(*kv.KeyExistsError))
					require.NoError(t, writes.RollBackStatement(ctx))
				}
			},
			"read a point": func(t *rapid.T) {
				id := drawID(t)
				actual, err := kvtest.ReadValues(ctx, reader, index.MakeKey(id))
				require.NoError(t, err)
				require.Equal(t, values[id], actual[0])
			},
			"scan": func(t *rapid.T) {
				id := drawID(t)
				actual, err := kvtest.ScanValues(ctx, reader, index.MakeKey(id), index.MakeKey(keyCount), 0, kv.ReadOptions{MaxBytes: 4096})
				require.NoError(t, err)
				require.Equal(t, strings.Join(strings.Fields(strings.Join(values[id:], " ")), " "), strings.Join(actual, " "))
			},
			"add a savepoint": func(*rapid.T) { savepoints = append(savepoints, savepoint{writes.GetSavepoint(), values}) },
			"roll back": func(t *rapid.T) {
				savepoints = savepoints[:rapid.IntRange(1, len(savepoints)).Draw(t, "count")]
				target := savepoints[len(savepoints)-1]
				require.NoError(t, writes.RollBackTo(ctx, target.Savepoint))
				values = target.values
			},
		})
		require.NoError(t, writes.Commit(ctx))
		committed = values
	})
}

func (f writeFixture) testOnePreparePerGroup(t *testing.T) {
	row, parent := f.createRows(t)
	proxy := kvtest.StartFaultProxy(t)
	client := kvtest.OpenClient(t, f.cluster, proxy, kv.Config{})
	reader := kvtest.BeginReader(t, client)
	writes := client.BeginTransaction(reader)
	var prepareCount atomic.Int32
	proxy.Inject(func(_ string, method transport.Method) kvtest.Fault {
		if method == storepb.MethodPrepare {
			prepareCount.Add(1)
		}
		return kvtest.Fault{}
	})
	for _, values := range [][]string{{"old", "first"}, {"first", "second"}} {
		writes.BeginStatement(singleRowUpdate)
		kvtest.RequireValues(t, reader, values[:1], row)
		writes.Put(row, []byte(values[1]))
		require.NoError(t, writes.EndStatement(t.Context()))
	}
	writes.BeginStatement(readCommitted)
	writes.Lock(parent, storepb.LockMode_LOCK_MODE_KEY_SHARE)
	require.NoError(t, writes.EndStatement(t.Context()))
	require.Zero(t, prepareCount.Load())
	require.NoError(t, writes.Commit(t.Context()))
	require.EqualValues(t, 2, prepareCount.Load())
}

// The row's version must not become the snapshot, which lacks the other writes of its commit.
func (f writeFixture) testWaiterGetsNewRow(t *testing.T) {
	first, second := f.createRows(t)
	holder := f.client.BeginTransaction(kvtest.BeginReader(t, f.client))
	holder.Put(first, []byte("new"))
	holder.Put(second, []byte("new"))
	require.NoError(t, holder.EndStatement(t.Context()))
	reader := kvtest.BeginReader(t, f.client)
	waiter, timestamp := f.client.BeginTransaction(reader), reader.Snapshot().Timestamp
	fixedReader := kvtest.BeginReader(t, f.client)
	var committing sync.WaitGroup
	committing.Go(func() {
		assert.Eventually(t, func() bool {
			waits, _ := f.client.ListLocks(t.Context(), &metapb.LockListRequest{})
			return len(waits) == 1
		}, kvtest.WaitTimeout, time.Millisecond)
		assert.NoError(t, holder.Commit(t.Context()))
	})
	waiter.BeginStatement(singleRowUpdate)
	kvtest.RequireValues(t, reader, []string{"new"}, first)
	committing.Wait()
	require.Equal(t, timestamp, reader.Snapshot().Timestamp)
	waiter.Put(first, []byte("newer"))
	require.NoError(t, waiter.Commit(t.Context()))

	firstOfRepeatableRead := singleRowUpdate
	firstOfRepeatableRead.IsLastOfSnapshot = false
	f.client.BeginTransaction(fixedReader).BeginStatement(firstOfRepeatableRead)
	kvtest.RequireValues(t, fixedReader, []string{"old"}, first)
	kvtest.RequireValues(t, fixedReader, []string{"old"}, second)
}

func (f writeFixture) testRowOfUndecidedWriter(t *testing.T) {
	updated, deleted := f.createRows(t)
	proxy := kvtest.StartFaultProxy(t)
	proxy.Inject(func(_ string, method transport.Method) kvtest.Fault {
		return kvtest.Fault{IsDropped: method == storepb.MethodDecisions}
	})
	require.NoError(t, kvtest.CommitWrites(t.Context(), kvtest.OpenClient(t, f.cluster, proxy, kv.Config{}), func(w *kv.Transaction) {
		w.Put(updated, []byte("new"))
		w.Delete(deleted)
	}))
	reader := kvtest.BeginReader(t, f.client)
	writes := f.client.BeginTransaction(reader)
	writes.BeginStatement(singleRowUpdate)
	kvtest.RequireValues(t, reader, []string{"new"}, updated)
	areLocked, err := writes.EndStatementWithReferences(t.Context(), [][]byte{deleted})
	require.NoError(t, err)
	require.False(t, areLocked)
}

func (f writeFixture) testDeposedLeader(t *testing.T) {
	key, _ := f.createRows(t)
	getRequiredTerm := func() uint64 {
		require.NoError(t, kvtest.CommitWrites(t.Context(), f.client, func(w *kv.Transaction) { w.Put(key, []byte("current")) }))
		view, err := f.client.RefreshView(t.Context())
		require.NoError(t, err)
		term, _ := view.Topology.GetGroup(f.findRange(key).GroupID).GetRequired()
		return term
	}
	oldTerm := getRequiredTerm()
	for index := 0; getRequiredTerm() == oldTerm; index++ {
		f.restartStore(t, index)
	}
	stale, err := proto.Marshal(&storepb.Outcome{
		Term: oldTerm, Grant: &storepb.Grant{Term: oldTerm, Number: 1}, Row: &storepb.LockedRow{Exists: true, Value: []byte("stale")},
	})
	require.NoError(t, err)
	proxy := kvtest.StartFaultProxy(t)
	var hasAnswered atomic.Bool
	proxy.Inject(func(_ string, method transport.Method) kvtest.Fault {
		if method == storepb.MethodAcquire && !hasAnswered.Swap(true) {
			return kvtest.Fault{Reply: stale}
		}
		return kvtest.Fault{}
	})
	client := kvtest.OpenClient(t, f.cluster, proxy, kv.Config{})
	reader := kvtest.BeginReader(t, client)
	writes := client.BeginTransaction(reader)
	writes.BeginStatement(singleRowUpdate)
	kvtest.RequireValues(t, reader, []string{"current"}, key)
	writes.Put(key, []byte("next"))
	require.NoError(t, writes.Commit(t.Context()))
}

func (f writeFixture) testTentativeSnapshotIsPinned(t *testing.T) {
	key, other := f.createRows(t)
	proxy := kvtest.StartFaultProxy(t)
	client := kvtest.OpenClient(t, f.cluster, proxy, kv.Config{})
	reader := client.NewReader()
	defer reader.End()
	require.NoError(t, reader.BeginTentativeWrite(t.Context()))
	require.NoError(t, kvtest.CommitWrites(t.Context(), f.client, func(w *kv.Transaction) { w.Put(other, []byte("new")) }))
	_, err := client.RefreshView(t.Context())
	require.NoError(t, err)
	var heartbeatCount atomic.Int32
	proxy.Inject(func(_ string, method transport.Method) kvtest.Fault {
		if method == metapb.MethodPin {
			heartbeatCount.Add(1)
		}
		return kvtest.Fault{}
	})
	require.Eventually(t, func() bool { return heartbeatCount.Load() >= 2 }, kvtest.WaitTimeout, 10*time.Millisecond)

	writes := client.BeginTransaction(reader)
	writes.Put(key, []byte("new"))
	require.NoError(t, writes.EndStatement(t.Context()))
	err = kvtest.CommitWrites(t.Context(), f.client, func(w *kv.Transaction) { w.LockWithoutWaiting(key, storepb.LockMode_LOCK_MODE_UPDATE) })
	require.ErrorAs(t, err, new(*kv.LockUnavailableError))
	require.NoError(t, writes.Commit(t.Context()))
}

func (f writeFixture) testShortResult(t *testing.T) {
	key, _ := f.createRows(t)
	reader, claim := kvtest.BeginReader(t, f.client), readCommitted
	writes := f.client.BeginTransaction(reader)
	claim.WaitsOnlyForRows = true
	for {
		writes.BeginStatement(claim)
		// The key changes during each attempt that does not hold it.
		_ = kvtest.CommitWrites(t.Context(), f.client, func(w *kv.Transaction) {
			w.LockWithoutWaiting(key, storepb.LockMode_LOCK_MODE_UPDATE)
			w.Put(key, []byte("new"))
		})
		indexes, err := writes.LockAvailable(t.Context(), [][]byte{key}, storepb.LockMode_LOCK_MODE_UPDATE, 1)
		if err == nil && len(indexes) == 0 {
			err = writes.CheckShortResult()
		}
		if err = cmp.Or(err, writes.EndStatement(t.Context())); err == nil {
			require.Equal(t, []int{0}, indexes)
			return
		}
		require.ErrorIs(t, err, kv.ErrRestartStatement)
		require.NoError(t, writes.RestartStatement(t.Context()))
		require.NoError(t, reader.Begin(t.Context()))
	}
}

func (f writeFixture) testCommitHasNoLockTimeout(t *testing.T) {
	entry, _ := f.createRows(t)
	proxy := kvtest.StartFaultProxy(t)
	proxy.Inject(func(_ string, method transport.Method) kvtest.Fault {
		return kvtest.Fault{IsDropped: method == storepb.MethodDecisions}
	})
	require.NoError(t, kvtest.CommitWrites(t.Context(), kvtest.OpenClient(t, f.cluster, proxy, kv.Config{}), func(w *kv.Transaction) { w.Put(entry, []byte("new")) }))
	writes := f.client.BeginTransaction(kvtest.BeginReader(t, f.client))
	writes.BeginStatement(kv.Statement{LockTimeout: time.Millisecond})
	writes.WriteUnlocked(storepb.Delete, entry, nil)
	require.NoError(t, writes.EndStatement(t.Context()))
	require.NoError(t, writes.Commit(t.Context()))
}

func (f writeFixture) testPositionWithLockTimeout(t *testing.T) {
	proxy := kvtest.StartFaultProxy(t)
	waiterClient := kvtest.OpenClient(t, f.cluster, proxy, kv.Config{})
	lockKey := func(writes *kv.Transaction, key []byte, timeout time.Duration) error {
		writes.BeginStatement(kv.Statement{LockTimeout: timeout})
		writes.Lock(key, storepb.LockMode_LOCK_MODE_UPDATE)
		return writes.EndStatement(t.Context())
	}
	isOvertaken := func() bool {
		key, _ := f.createRows(t)
		holder, later := f.client.BeginTransaction(kvtest.BeginReader(t, f.client)), f.client.BeginTransaction(kvtest.BeginReader(t, f.client))
		waiter := waiterClient.BeginTransaction(kvtest.BeginReader(t, waiterClient))
		require.NoError(t, lockKey(holder, key, 0))
		var requestCount atomic.Int32
		isRepeated, isReleased := make(chan struct{}), make(chan struct{})
		proxy.Inject(func(_ string, method transport.Method) kvtest.Fault {
			if method == storepb.MethodAcquire && requestCount.Add(1) == 3 {
				close(isRepeated)
				<-isReleased
			}
			return kvtest.Fault{}
		})
		var waiting sync.WaitGroup
		waiting.Go(func() { assert.NoError(t, lockKey(waiter, key, time.Hour)) })
		<-isRepeated
		holder.Rollback()
		err := lockKey(later, key, 100*time.Millisecond)
		later.Rollback()
		close(isReleased)
		waiting.Wait()
		waiter.Rollback()
		return err == nil
	}
	// A leader keeps a position only for positionTimeout, which a slow attempt exceeds.
	for attemptCount := 1; isOvertaken(); attemptCount++ {
		require.Less(t, attemptCount, 20)
	}
}

func (f writeFixture) testRestartReturnsLockedKeys(t *testing.T) {
	changed, claimed := f.createRows(t)
	reader, claim := kvtest.BeginReader(t, f.client), readCommitted
	writes := f.client.BeginTransaction(reader)
	claim.WaitsOnlyForRows = true
	require.NoError(t, kvtest.CommitWrites(t.Context(), f.client, func(w *kv.Transaction) { w.Delete(changed) }))
	// An attempt that is delayed by maxInstantSkipAge locks the changed key instead of skipping it.
	for isSkipped := false; !isSkipped; {
		require.NoError(t, writes.RollBackTo(t.Context(), kv.Savepoint{}))
		writes.BeginStatement(claim)
		indexes, err := writes.LockAvailable(t.Context(), [][]byte{changed, claimed}, storepb.LockMode_LOCK_MODE_UPDATE, 2)
		require.NoError(t, err)
		isSkipped = len(indexes) == 1
	}
	require.ErrorIs(t, writes.CheckShortResult(), kv.ErrRestartStatement)
	require.NoError(t, writes.RestartStatement(t.Context()))
	require.NoError(t, writes.WaitForFlushes(t.Context()))
	err := kvtest.CommitWrites(t.Context(), f.client, func(w *kv.Transaction) { w.LockWithoutWaiting(claimed, storepb.LockMode_LOCK_MODE_UPDATE) })
	require.ErrorAs(t, err, new(*kv.LockUnavailableError))

	// The next attempt also sees two new keys, which precede the one that others have skipped meanwhile.
	first, second := f.createRows(t)
	require.NoError(t, reader.Begin(t.Context()))
	writes.BeginStatement(claim)
	indexes, err := writes.LockAvailable(t.Context(), [][]byte{first, second, claimed}, storepb.LockMode_LOCK_MODE_UPDATE, 2)
	require.NoError(t, err)
	require.Equal(t, []int{0, 2}, indexes)
	require.NoError(t, kvtest.CommitWrites(t.Context(), f.client, func(w *kv.Transaction) { w.LockWithoutWaiting(second, storepb.LockMode_LOCK_MODE_UPDATE) }))
}

func (f writeFixture) testRestartReleasesUnusedKeys(t *testing.T) {
	index := kvtest.CreateIndex(t, f.client, 1)
	unused, returned := index.MakeKey(1), index.MakeKey(2)
	writes := f.client.BeginTransaction(kvtest.BeginReader(t, f.client))
	for _, keys := range [][][]byte{{unused, returned}, {returned}} {
		writes.BeginStatement(readCommitted)
		indexes, err := writes.LockAvailable(t.Context(), keys, storepb.LockMode_LOCK_MODE_UPDATE, 2)
		require.NoError(t, err)
		require.Len(t, indexes, len(keys))
		if len(keys) > 1 {
			require.NoError(t, writes.RestartStatement(t.Context()))
		}
	}
	require.NoError(t, writes.EndStatement(t.Context()))
	tryLock := func(key []byte) error {
		return kvtest.CommitWrites(t.Context(), f.client, func(w *kv.Transaction) { w.LockWithoutWaiting(key, storepb.LockMode_LOCK_MODE_UPDATE) })
	}
	require.NoError(t, tryLock(unused))
	require.ErrorAs(t, tryLock(returned), new(*kv.LockUnavailableError))
	require.NoError(t, writes.RollBackTo(t.Context(), kv.Savepoint{}))
	require.NoError(t, tryLock(returned))
	require.NoError(t, writes.Commit(t.Context()))
}

// The claim has too many locks for the memory of leaders, where those of the holder are.
func (f writeFixture) testLoggedClaimSkipsManyKeys(t *testing.T) {
	const earlierCount, heldCount, mode = 16 << 10, 500, storepb.LockMode_LOCK_MODE_UPDATE
	index := kvtest.CreateIndex(t, f.client, 1)
	keys := make([][]byte, earlierCount+heldCount+1)
	for i := range keys {
		keys[i] = index.MakeKey(i)
	}
	var prepareCount atomic.Int32
	proxy := kvtest.StartFaultProxy(t)
	proxy.Inject(func(_ string, method transport.Method) kvtest.Fault {
		if method == storepb.MethodPrepare {
			prepareCount.Add(1)
		}
		return kvtest.Fault{}
	})
	client := kvtest.OpenClient(t, f.cluster, proxy, kv.Config{})
	claim, holder := client.BeginTransaction(kvtest.BeginReader(t, client)), f.client.BeginTransaction(kvtest.BeginReader(t, f.client))
	claim.BeginStatement(readCommitted)
	for batch := range slices.Chunk(keys[:earlierCount], 1024) {
		_, err := claim.LockAvailable(t.Context(), batch, mode, len(batch))
		require.NoError(t, err)
	}
	holder.BeginStatement(readCommitted)
	_, err := holder.LockAvailable(t.Context(), keys[earlierCount:], mode, heldCount)
	require.NoError(t, err)

	prepareCount.Store(0)
	indexes, err := claim.LockAvailable(t.Context(), keys[earlierCount:], mode, 1)
	require.NoError(t, err)
	require.Equal(t, []int{heldCount}, indexes)
	require.Less(t, prepareCount.Load(), int32(heldCount/10))
	require.NoError(t, claim.RollBackTo(t.Context(), kv.Savepoint{}))
	require.NoError(t, holder.RollBackTo(t.Context(), kv.Savepoint{}))
}

func (f writeFixture) testRepeatedRequestKeepsKeys(t *testing.T) {
	key := kvtest.CreateIndex(t, f.client, 1).MakeKey(1)
	var acquireCount, undoCount atomic.Int32
	proxy := kvtest.StartFaultProxy(t)
	proxy.Inject(func(_ string, method transport.Method) kvtest.Fault {
		if method == storepb.MethodUndo {
			undoCount.Add(1)
		}
		return kvtest.Fault{IsBroken: method == storepb.MethodAcquire && acquireCount.Add(1) == 1}
	})
	client := kvtest.OpenClient(t, f.cluster, proxy, kv.Config{})
	writes := client.BeginTransaction(kvtest.BeginReader(t, client))
	writes.BeginStatement(readCommitted)
	indexes, err := writes.LockAvailable(t.Context(), [][]byte{key}, storepb.LockMode_LOCK_MODE_UPDATE, 1)
	require.NoError(t, err)
	require.Equal(t, []int{0}, indexes)
	require.Zero(t, undoCount.Load())
	require.NoError(t, writes.EndStatement(t.Context()))
	err = kvtest.CommitWrites(t.Context(), f.client, func(w *kv.Transaction) { w.LockWithoutWaiting(key, storepb.LockMode_LOCK_MODE_UPDATE) })
	require.ErrorAs(t, err, new(*kv.LockUnavailableError))
	require.NoError(t, writes.Commit(t.Context()))
}

func (f writeFixture) testEndedHolder(t *testing.T) {
	index := kvtest.CreateIndex(t, f.client, 1)
	keys := [][]byte{index.MakeKey(1), index.MakeKey(2)}
	require.NoError(t, kvtest.CommitWrites(t.Context(), f.client, func(w *kv.Transaction) { w.Insert(keys[1], []byte("old")) }))
	holderProxy := kvtest.StartFaultProxy(t)
	holderProxy.Inject(func(_ string, method transport.Method) kvtest.Fault {
		return kvtest.Fault{IsDropped: method == storepb.MethodDecisions || method == storepb.MethodResolve}
	})
	require.NoError(t, kvtest.CommitWrites(t.Context(), kvtest.OpenClient(t, f.cluster, holderProxy, kv.Config{}), func(w *kv.Transaction) { w.Insert(keys[0], []byte("old")) }))

	// The search resolves the holder of the first key. The second is available at that time.
	lockSecondKey := sync.OnceValue(func() error {
		return kvtest.CommitWrites(t.Context(), f.client, func(w *kv.Transaction) { w.LockWithoutWaiting(keys[1], storepb.LockMode_LOCK_MODE_UPDATE) })
	})
	proxy := kvtest.StartFaultProxy(t)
	proxy.Inject(func(_ string, method transport.Method) kvtest.Fault {
		if method == storepb.MethodResolve {
			_ = lockSecondKey()
		}
		return kvtest.Fault{}
	})
	client := kvtest.OpenClient(t, f.cluster, proxy, kv.Config{})
	writes := client.BeginTransaction(kvtest.BeginReader(t, client))
	writes.BeginStatement(readCommitted)
	indexes, err := writes.LockAvailable(t.Context(), keys, storepb.LockMode_LOCK_MODE_UPDATE, 1)
	require.NoError(t, err)
	require.Equal(t, []int{0}, indexes)
	require.NoError(t, lockSecondKey())
}

func (f writeFixture) testLostLocks(t *testing.T) {
	for name, lock := range map[string]func(writes *kv.Transaction, key []byte) (references [][]byte){
		"write": func(w *kv.Transaction, key []byte) [][]byte { w.Put(key, []byte("lost update")); return nil },
		"lock": func(w *kv.Transaction, key []byte) [][]byte {
			w.Lock(key, storepb.LockMode_LOCK_MODE_UPDATE)
			return nil
		},
		"reference": func(_ *kv.Transaction, key []byte) [][]byte { return [][]byte{key} },
	} {
		locked, written := f.createRows(t)
		writes := f.client.BeginTransaction(kvtest.BeginReader(t, f.client))
		writes.Put(written, []byte("new"))
		areLocked, err := writes.EndStatementWithReferences(t.Context(), lock(writes, locked))
		require.NoError(t, err)
		require.True(t, areLocked, name)
		writes.LoseLocks(t, locked)
		// This leaves no version that a check could find.
		require.NoError(t, kvtest.CommitWrites(t.Context(), f.client, func(w *kv.Transaction) { w.Lock(locked, storepb.LockMode_LOCK_MODE_UPDATE) }))
		writes.ReplayFirstAcquire(t, locked)
		kvtest.RequireCode(t, pgerrcode.SerializationFailure, writes.Commit(t.Context()))
		writes.RollbackAndWait()
		kvtest.RequireValues(t, kvtest.BeginReader(t, f.client), []string{"old", "old"}, locked, written)
	}
}

func (f writeFixture) testWriteWithLostLock(t *testing.T) {
	for _, useWrite := range []func(reader *kv.Reader, writes *kv.Transaction, key []byte) error{
		func(reader *kv.Reader, _ *kv.Transaction, key []byte) error {
			_, err := kvtest.ReadValues(t.Context(), reader, key)
			return err
		},
		func(_ *kv.Reader, writes *kv.Transaction, key []byte) error {
			writes.BeginStatement(readCommitted)
			writes.Insert(key, []byte("new"))
			return writes.EndStatement(t.Context())
		},
	} {
		key, _ := f.createRows(t)
		reader := kvtest.BeginReader(t, f.client)
		writes := f.client.BeginTransaction(reader)
		writes.Put(key, []byte("stale"))
		require.NoError(t, writes.EndStatement(t.Context()))
		writes.LoseLocks(t, key)
		require.NoError(t, kvtest.CommitWrites(t.Context(), f.client, func(w *kv.Transaction) { w.Delete(key) }))
		require.NoError(t, reader.Begin(t.Context()))
		kvtest.RequireCode(t, pgerrcode.SerializationFailure, useWrite(reader, writes, key))
	}
}

func (f writeFixture) testDuplicateAfterLostLock(t *testing.T) {
	counter, invoice := f.createRows(t)
	writes := f.client.BeginTransaction(kvtest.BeginReader(t, f.client))
	writes.Put(counter, []byte("next"))
	require.NoError(t, writes.EndStatement(t.Context()))
	writes.LoseLocks(t, counter)
	writes.BeginStatement(readCommitted)
	writes.Insert(invoice, []byte("new"))
	kvtest.RequireCode(t, pgerrcode.SerializationFailure, writes.EndStatement(t.Context()))
}

func (f writeFixture) testUpdateWithoutResult(t *testing.T) {
	key, _ := f.createRows(t)
	reader := kvtest.BeginReader(t, f.client)
	writes := f.client.BeginTransaction(reader)
	writes.Put(key, []byte("first"))
	require.NoError(t, writes.EndStatement(t.Context()))
	writes.LoseLocks(t, key)
	require.NoError(t, kvtest.CommitWrites(t.Context(), f.client, func(w *kv.Transaction) { w.Delete(key) }))
	require.NoError(t, reader.Begin(t.Context()))
	update := singleRowUpdate
	update.IsUpdateWithoutResult = true
	writes.BeginStatement(update)
	_, err := kvtest.ReadValues(t.Context(), reader, key)
	require.NoError(t, err)
	require.True(t, writes.HasUnconfirmedRead())
	writes.Put(key, []byte("second"))
	require.NoError(t, writes.EndStatement(t.Context()))
	kvtest.RequireCode(t, pgerrcode.SerializationFailure, writes.Commit(t.Context()))
}

// The version that the deletion leaves must hide an entry that an index build adds below it.
func (f writeFixture) testDeletionOfDeferredInsert(t *testing.T) {
	key := kvtest.CreateIndex(t, f.client).MakeKey(1)
	earlier, writes := f.client.BeginTransaction(kvtest.BeginReader(t, f.client)), f.client.BeginTransaction(kvtest.BeginReader(t, f.client))
	writes.Insert(key, []byte("new"))
	require.NoError(t, writes.EndStatement(t.Context()))
	_, isDeferred := writes.FindDeferredWrite(key, nil)
	require.True(t, isDeferred)
	writes.BeginStatement(kv.Statement{})
	writes.Delete(key)
	require.NoError(t, writes.EndStatement(t.Context()))
	require.NoError(t, writes.Commit(t.Context()))
	earlier.Put(key, []byte("old"))
	kvtest.RequireCode(t, pgerrcode.SerializationFailure, earlier.Commit(t.Context()))
}

func (f writeFixture) testLostLockOfMovedKey(t *testing.T) {
	key, _ := f.createRows(t)
	writes := f.client.BeginTransaction(kvtest.BeginReader(t, f.client))
	writes.Put(key, []byte("lost update"))
	require.NoError(t, writes.EndStatement(t.Context()))
	writes.LoseLocks(t, key)
	f.moveRange(t, key)
	require.NoError(t, kvtest.CommitWrites(t.Context(), f.client, func(w *kv.Transaction) { w.Put(key, []byte("new")) }))
	kvtest.RequireCode(t, pgerrcode.SerializationFailure, writes.Commit(t.Context()))
}

func (f writeFixture) testMoveWaitsForLocks(t *testing.T) {
	key, other := f.createRows(t)
	moved := f.findRange(key)
	writes := f.client.BeginTransaction(kvtest.BeginReader(t, f.client))
	writes.Put(key, []byte("new"))
	require.NoError(t, writes.EndStatement(t.Context()))
	moveIDs, err := f.client.Meta.BeginMoves(t.Context(), &metapb.BeginMovesCommand{Automatic: true, Moves: []*storepb.Move{{
		SourceGroupId: moved.GroupID, DestinationGroupId: f.findRange(other).GroupID, Spans: []*storepb.Span{{Start: moved.Start, End: moved.End}},
	}}})
	require.NoError(t, err)
	require.NotZero(t, moveIDs[0])
	require.Eventually(t, func() bool {
		unfinished, err := f.client.Meta.ListMoves(t.Context())
		return err == nil && len(unfinished) == 0
	}, kvtest.WaitTimeout, 10*time.Millisecond)
	require.NoError(t, writes.Commit(t.Context()))
	require.Equal(t, moved.GroupID, f.findRange(key).GroupID)
}

func (f writeFixture) restartStore(t *testing.T, index int) {
	store := f.cluster.Stores[index]
	store.Terminate()
	require.NoError(t, store.Start())
	require.NoError(t, f.cluster.WaitUntilReady(t.Context(), store))
	operator, err := admin.Open(f.cluster.ClientConfig)
	require.NoError(t, err)
	defer operator.Close()
	require.Eventually(t, func() bool {
		status, err := operator.GetStatus(t.Context())
		return err == nil && status.UnderReplicatedGroupCount+status.UnavailableGroupCount == 0
	}, kvtest.WaitTimeout, 20*time.Millisecond)
}

func (f writeFixture) testPlannedRestarts(t *testing.T) {
	first, second := f.createRows(t)
	for index := range f.cluster.Stores {
		writes := f.client.BeginTransaction(kvtest.BeginReader(t, f.client))
		writes.Put(first, []byte("new"))
		writes.Lock(second, storepb.LockMode_LOCK_MODE_SHARE)
		require.NoError(t, writes.EndStatement(t.Context()))
		f.restartStore(t, index)
		for _, key := range [][]byte{first, second} {
			err := kvtest.CommitWrites(t.Context(), f.client, func(w *kv.Transaction) { w.LockWithoutWaiting(key, storepb.LockMode_LOCK_MODE_UPDATE) })
			require.ErrorAs(t, err, new(*kv.LockUnavailableError))
		}
		require.NoError(t, writes.Commit(t.Context()))
	}
}
