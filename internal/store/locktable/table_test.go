package locktable

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/files"
	"ordex.invalid/ordex.git/internal/store/mvcc"
)

// fixture is a group with one replica. Its log applies an entry only in applyLog.
type fixture struct {
	*Table
	t      *testing.T
	memory Memory
	group  *mvcc.Group
	index  uint64
	queued chan proposal
	// commitTimestamps has meta's commit records by transaction ID.
	commitTimestamps map[uint64]uint64
}

type proposal struct {
	data []byte
	done func(replication.Position, []byte, error)
}

func runWithFixture(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		db, err := disk.Open(disk.Config{Directory: "data", CacheBytes: 1 << 20, FS: fs})
		require.NoError(t, err)
		directory, err := files.Open(fs, "segments")
		require.NoError(t, err)
		engine, err := mvcc.OpenEngine(db, directory)
		require.NoError(t, err)
		f := &fixture{t: t, memory: Memory{LimitBytes: 1 << 20}, queued: make(chan proposal, 64)}
		f.group, err = engine.OpenGroup(1)
		require.NoError(t, err)
		f.Table = New(1, f.group, f, &f.memory, f.fetchStatuses)
		defer func() {
			f.Close()
			assert.Zero(t, f.memory.usedBytes.Load())
			assert.Zero(t, f.memory.escrowRowBytes.Load())
			assert.Empty(t, f.keys)
			assert.NoError(t, errors.Join(directory.Close(), db.Close()))
		}()
		test(t, f)
	})
}

func (f *fixture) ProposeAsync(data []byte, done func(replication.Position, []byte, error)) {
	f.queued <- proposal{data, done}
}

func (f *fixture) ProposeLazily(data []byte) {
	f.ProposeAsync(data, func(replication.Position, []byte, error) {})
}

// applyLog returns the outcome of the last entry.
func (f *fixture) applyLog() *storepb.Outcome {
	outcome := &storepb.Outcome{}
	for len(f.queued) > 0 {
		next := <-f.queued
		f.index++
		entries := []replication.Entry{{Position: replication.Position{Term: f.term, Index: f.index}, Data: next.data, HasProposer: true}}
		require.NoError(f.t, f.group.Apply(entries))
		require.NoError(f.t, proto.Unmarshal(entries[0].Result, outcome))
		next.done(entries[0].Position, entries[0].Result, nil)
	}
	return outcome
}

// changeLeader loses the entries that are not applied.
func (f *fixture) changeLeader() {
	f.Close()
	for len(f.queued) > 0 {
		<-f.queued
	}
	f.Table = New(f.term+1, f.group, f, &f.memory, f.fetchStatuses)
}

func newKey(id byte) []byte { return append(encoding.AppendIndexID(nil, 1), id) }

func newRequest(transactionID uint64, sequence uint32, kind storepb.WriteKind, keyIDs ...byte) *storepb.AcquireRequest {
	request := &storepb.AcquireRequest{Transaction: &storepb.Transaction{Id: transactionID, Snapshot: 1}, Sequence: sequence, ReadTimestamp: 1}
	for _, id := range keyIDs {
		request.Writes = storepb.AppendWrite(request.Writes, kind, newKey(id), nil)
	}
	return request
}

func (f *fixture) acquire(request *storepb.AcquireRequest, expected storepb.Code) *storepb.Outcome {
	f.t.Helper()
	outcome, err := f.Acquire(proto.CloneOf(request), mvcc.KeyReader{MayBlock: true})
	assert.NoError(f.t, err)
	assert.Equal(f.t, expected, outcome.GetCode())
	return outcome
}

// admit passes a prepare through the table, and proposes it unless it is refused.
func (f *fixture) admit(transactionID uint64, keyID byte, value string, options *storepb.PrepareRequest) (*Admission, storepb.Code) {
	options.Transaction, options.Sequence = &storepb.Transaction{Id: transactionID, Snapshot: 1}, 100
	options.ReadTimestamp, options.CheckedTerm = math.MaxUint64, f.term
	options.Writes = storepb.AppendWrite(nil, storepb.Put, newKey(keyID), []byte(value))
	admission, refusal, err := f.AdmitPrepare(options, options.Writes)
	require.NoError(f.t, err)
	if refusal == nil {
		f.ProposeLazily(mvcc.EncodeCommand(mvcc.CommandPrepare, options))
	}
	return admission, refusal.GetCode()
}

// undo returns a function that reports whether request has been acknowledged.
func (f *fixture) undo(request *storepb.UndoRequest) (isAcknowledged func() bool) {
	isLogged := false
	isPending, err := f.Undo(request, func(_ []byte, err error) { isLogged = err == nil })
	require.NoError(f.t, err)
	return func() bool { return !isPending || isLogged }
}

// commitRow commits a write of a key at timestamp 1.
func (f *fixture) commitRow(transactionID uint64, keyID byte) {
	admission, _ := f.admit(transactionID, keyID, "value", &storepb.PrepareRequest{})
	f.applyLog()
	admission.End()
	f.Release([]*storepb.Resolution{{TransactionId: transactionID, CommitTimestamp: 1}})
	time.Sleep(2 * resolveDelay)
	f.applyLog()
}

const (
	codeOK      = storepb.Code_CODE_OK
	codeBlocked = storepb.Code_CODE_BLOCKED
	codeLost    = storepb.Code_CODE_LOCKS_LOST
)

func TestWaitersGetTheRowInOrderWithoutALogEntry(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		commit := func(transactionID uint64) (hasWaiters bool) {
			admission, _ := f.admit(transactionID, 1, fmt.Sprint(transactionID), &storepb.PrepareRequest{})
			require.Equal(t, codeOK, f.applyLog().Code)
			defer f.Release([]*storepb.Resolution{{TransactionId: transactionID, CommitTimestamp: 10 * transactionID}})
			return admission.End()
		}
		require.False(t, commit(1))
		f.acquire(newRequest(2, 1, storepb.Put, 1), storepb.Code_CODE_CONFLICT)
		rows := make(chan string, 2)
		for _, id := range []uint64{4, 3} {
			request := newRequest(id, 1, storepb.Put, 1)
			request.StartTime, request.WaitMilliseconds, request.RowRead = int64(id), 500, &storepb.RowRead{MaxBytes: 10}
			go func() {
				row := f.acquire(request, codeOK).GetRow()
				rows <- fmt.Sprintf("%d reads %s at %d", id, row.GetValue(), row.GetTimestamp())
			}()
			synctest.Wait()
		}
		require.True(t, commit(2))
		require.Equal(t, "3 reads 2 at 20", <-rows)
		require.True(t, commit(3))
		require.Equal(t, "4 reads 3 at 30", <-rows)
	})
}

func TestWaiterKeepsItsTurnWhenAnotherRangeLeavesTheGroup(t *testing.T) {
	// The longer delay lets the first request expire.
	for _, releaseDelay := range []time.Duration{0, 200 * time.Millisecond} {
		runWithFixture(t, func(_ *testing.T, f *fixture) {
			f.acquire(newRequest(1, 1, storepb.Put, 1), codeOK)
			first, second := newRequest(2, 1, storepb.Put, 1), newRequest(3, 1, storepb.Put, 1)
			first.StartTime, first.WaitMilliseconds, first.KeepsPosition = 2, 100, true
			second.StartTime, second.WaitMilliseconds, second.RouteVersion = 3, 400, 15
			var requests sync.WaitGroup
			requests.Go(func() { f.acquire(first, storepb.Code_CODE_STALE_ROUTE) })
			synctest.Wait()
			f.ProposeLazily(mvcc.EncodeCommand(mvcc.CommandFinishMove, &storepb.FinishMoveRequest{Move: &storepb.Move{Id: 1, SourceGroupId: 1}, SwitchTimestamp: 15}))
			f.applyLog()
			requests.Go(func() { f.acquire(second, codeBlocked) })
			synctest.Wait()
			time.Sleep(releaseDelay)
			f.Release([]*storepb.Resolution{{TransactionId: 1}})
			requests.Wait()
			first.RouteVersion = 15
			f.acquire(first, codeOK)
		})
	}
}

func TestPrepareHoldsItsKeysFromItsAdmission(t *testing.T) {
	for _, mustSpill := range []bool{false, true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			admission, _ := f.admit(1, 2, "value", &storepb.PrepareRequest{MustSpill: mustSpill})
			request := newRequest(2, 1, storepb.Put, 1, 2, 3)
			require.Equal(t, newKey(2), f.acquire(request, codeBlocked).Key)
			f.applyLog()
			admission.End()
			f.acquire(request, codeBlocked)
			if mustSpill {
				skipping := newRequest(3, 1, storepb.LockUpdate, 1, 2)
				skipping.SkipLocked = &storepb.SkipLocked{Ranks: []uint32{0, 1}, MaxCount: 1, RankLimit: 2}
				require.Equal(t, newKey(2), f.acquire(skipping, codeOK).Key, "the key to resolve first")
			}
			for keyID, expected := range map[byte]storepb.Code{1: codeBlocked, 2: codeOK, 3: codeOK} {
				_, code := f.admit(1, keyID, "value", &storepb.PrepareRequest{})
				require.Equal(t, expected, code, "the waiter holds only the earlier keys")
			}
		})
	}
}

func TestPrepareIsAppliedOnlyInTheTermOfItsAdmission(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.admit(1, 1, "value", &storepb.PrepareRequest{})
		late := <-f.queued
		f.changeLeader()
		f.queued <- late
		require.Equal(t, storepb.Code_CODE_NOT_LEADER, f.applyLog().Code)
	})
}

func TestLateRecordDoesNotReviveALostGrant(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		grant := f.acquire(newRequest(1, 1, storepb.Put, 1), codeOK).Grant
		late := <-f.queued
		f.changeLeader()
		f.queued <- late
		f.applyLog()
		f.changeLeader()
		_, code := f.admit(1, 1, "value", &storepb.PrepareRequest{Grant: grant})
		require.Equal(t, codeLost, code)
	})
}

func TestOnlyLoggedLocksOutlastACrash(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		logged := f.acquire(newRequest(1, 1, storepb.Put, 1), codeOK).Grant
		time.Sleep(2*logDelay + time.Millisecond)
		f.applyLog()
		second := newRequest(1, 2, storepb.Put, 2)
		second.Grant = logged
		unlogged := f.acquire(second, codeOK).Grant
		f.changeLeader()
		f.acquire(newRequest(2, 1, storepb.Put, 1), codeBlocked)
		// A late copy takes the lost lock again, after a gap.
		f.acquire(second, codeOK)
		for grant, expected := range map[*storepb.Grant]storepb.Code{logged: codeOK, unlogged: codeLost} {
			_, code := f.admit(1, 1, "value", &storepb.PrepareRequest{Grant: grant})
			require.Equal(t, expected, code)
		}
	})
}

func TestPrepareDoesNotDelayTheLoggingOfLocks(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		grant := f.acquire(newRequest(1, 1, storepb.Put, 1, 2), codeOK).Grant
		admission, _ := f.admit(1, 1, "value", &storepb.PrepareRequest{Grant: grant})
		f.applyLog()
		admission.End()
		time.Sleep(2*logDelay + time.Millisecond)
		f.applyLog()
		f.changeLeader()
		f.acquire(newRequest(2, 1, storepb.Put, 2), codeBlocked)
	})
}

func TestTransferWaitsUntilAllLocksAreLogged(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		grant, proceeds := f.acquire(newRequest(1, 1, storepb.Put, 1), codeOK).Grant, false
		f.PrepareTransfer(func() { proceeds = true })
		_, err := f.Acquire(newRequest(2, 1, storepb.Put, 2), mvcc.KeyReader{})
		require.ErrorIs(t, err, ErrUnavailable)
		require.False(t, proceeds)
		f.applyLog()
		require.True(t, proceeds)
		f.changeLeader()
		_, code := f.admit(1, 1, "value", &storepb.PrepareRequest{Grant: grant})
		require.Equal(t, codeOK, code)
	})
}

func TestLateUndoKeepsTheLockOfALaterSequence(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		undone := newRequest(1, 1, storepb.Put, 1)
		undo := &storepb.UndoRequest{Transaction: undone.Transaction, ThroughSequence: 1}
		f.acquire(undone, codeOK)
		f.acquire(newRequest(1, 2, storepb.Put, 1), codeOK)
		f.undo(undo)
		f.acquire(newRequest(2, 1, storepb.Put, 1), codeBlocked)
		f.acquire(undone, storepb.Code_CODE_FENCED)
	})
}

func TestFullTablesRefuseLargeRequests(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.memory.LimitBytes = 0
		require.True(t, f.acquire(newRequest(1, 1, storepb.Put, 1), codeOK).AreLockTablesFull)
		f.acquire(newRequest(1, 2, storepb.Put, make([]byte, maxInlineKeyCount+1)...), storepb.Code_CODE_LOCK_TABLES_FULL)
		f.acquire(newRequest(2, 1, storepb.Put, 2), codeOK)
	})
}

func TestRowHasTheCatalogVersionOfItsWriterOnly(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		lockAndGetVersion := func(transactionID uint64) uint64 {
			request := newRequest(transactionID, 1, storepb.Put, 1)
			request.RowRead = &storepb.RowRead{MaxBytes: 10}
			return f.acquire(request, codeOK).Row.GetCatalogVersion()
		}
		f.acquire(newRequest(9, 1, storepb.LockKeyShare, 1), codeOK)
		f.acquire(newRequest(1, 1, storepb.Put, 1), codeOK)
		admission, _ := f.admit(1, 1, "value", &storepb.PrepareRequest{})
		f.applyLog()
		admission.End()
		f.Release([]*storepb.Resolution{{TransactionId: 1, CommitTimestamp: 10, CatalogVersion: 7}})
		require.EqualValues(t, 7, lockAndGetVersion(2))
		f.Release([]*storepb.Resolution{{TransactionId: 2, CommitTimestamp: 11, CatalogVersion: 6}})
		require.Zero(t, lockAndGetVersion(3))
	})
}

func TestWaiterKeepsItsPositionBetweenRequests(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		acquireAfterWait := func(transactionID uint64, expected storepb.Code) {
			request := newRequest(transactionID, 1, storepb.Put, 1)
			request.StartTime, request.WaitMilliseconds, request.KeepsPosition = int64(transactionID), 10, true
			f.acquire(request, expected)
		}
		acquireAfterWait(1, codeOK)
		acquireAfterWait(2, codeBlocked)
		f.Release([]*storepb.Resolution{{TransactionId: 1}})
		acquireAfterWait(3, codeBlocked)
		acquireAfterWait(2, codeOK)
		time.Sleep(2 * positionTimeout)
		acquireAfterWait(4, codeBlocked)
		f.Release([]*storepb.Resolution{{TransactionId: 2}})
		// Neither 3 nor 4 repeats its request.
		time.Sleep(2 * positionTimeout)
		acquireAfterWait(5, codeOK)
	})
}

func TestInsertWaitsForASpilledWriteOfALockedKey(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.commitRow(1, 1)
		lock, insert := newRequest(2, 1, storepb.LockUpdate, 1), newRequest(3, 1, storepb.Insert, 1)
		lock.ReadTimestamp, insert.ReadTimestamp = math.MaxUint64, math.MaxUint64
		f.acquire(lock, codeOK)
		f.acquire(insert, storepb.Code_CODE_DUPLICATE_KEY)
		admission, _ := f.admit(2, 1, "value", &storepb.PrepareRequest{MustSpill: true})
		f.applyLog()
		admission.End()
		f.acquire(insert, codeBlocked)
	})
}

func TestUndoFencesARequestThatItHasOvertaken(t *testing.T) {
	for _, hasNoIntents := range []bool{false, true} {
		runWithFixture(t, func(_ *testing.T, f *fixture) {
			undone := newRequest(1, 1, storepb.Put, 1)
			f.undo(&storepb.UndoRequest{Transaction: undone.Transaction, ThroughSequence: 1, HasNoIntents: hasNoIntents})
			// This request leaves no lock, and must not remove the fence with its owner.
			missingRow := newRequest(1, 2, storepb.Put, 2)
			missingRow.RowRead = &storepb.RowRead{}
			f.acquire(missingRow, codeOK)
			f.acquire(undone, storepb.Code_CODE_FENCED)
			f.acquire(newRequest(2, 1, storepb.Put, 1), codeOK)
		})
	}
}

func TestUndoOfALoggedLockIsAcknowledgedOnceItIsLogged(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		request := newRequest(1, 1, storepb.Put, 1)
		f.acquire(request, codeOK)
		time.Sleep(2*logDelay + time.Millisecond)
		f.applyLog()
		undo := &storepb.UndoRequest{Transaction: request.Transaction, ThroughSequence: 1, HasNoIntents: true}
		require.False(t, f.undo(undo)())
		f.changeLeader()
		isAcknowledged := f.undo(undo)
		f.applyLog()
		require.True(t, isAcknowledged())
		f.changeLeader()
		f.acquire(newRequest(2, 1, storepb.Put, 1), codeOK)
	})
}

func TestRestartKeepsNoLockOfADeletedRow(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		deletion := &storepb.PrepareRequest{Transaction: &storepb.Transaction{Id: 1, Snapshot: 1}, Sequence: 1, ReadTimestamp: 1}
		deletion.Writes = storepb.AppendWrite(nil, storepb.Delete, newKey(1), nil)
		f.ProposeLazily(mvcc.EncodeCommand(mvcc.CommandPrepare, deletion))
		require.Equal(t, codeOK, f.applyLog().Code)
		f.Release([]*storepb.Resolution{{TransactionId: 1, CommitTimestamp: 10}})
		earlier, later, insert := newRequest(2, 1, storepb.Delete, 1), newRequest(2, 2, storepb.Delete, 1), newRequest(3, 1, storepb.Insert, 1)
		earlier.ReadTimestamp, insert.ReadTimestamp = math.MaxUint64, math.MaxUint64
		f.acquire(earlier, codeOK)
		f.acquire(later, storepb.Code_CODE_CONFLICT)
		f.undo(&storepb.UndoRequest{Transaction: later.Transaction, ThroughSequence: 2, KeepsLocks: true})
		f.acquire(insert, codeOK)
	})
}
