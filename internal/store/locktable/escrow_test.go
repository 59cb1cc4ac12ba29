package locktable

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/escrow"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/store/intents"
	"ordex.invalid/ordex.git/internal/store/mvcc"
)

func (f *fixture) fetchStatuses(transactions []*intents.Transaction, timestamp uint64) {
	for _, transaction := range transactions {
		transaction.SetStatus(intents.Status{CommitTimestamp: f.commitTimestamps[transaction.Record.Id], InvisibleThrough: timestamp})
	}
}

func encodeQuantity(quantity int64) []byte { return types.NewInt(quantity).AppendPacked([]byte{1}) }

// encodeTotal returns an update whose result must not be negative.
func encodeTotal(total int64) []byte {
	addition := escrow.Addition{Delta: escrow.NewNumber(types.NewInt(total)), Min: escrow.Bound{Limit: escrow.NewNumber(types.NewInt(0))}}
	return (&escrow.Update{Additions: []escrow.Addition{addition}}).Encode()
}

// runWithQuantity starts test with the quantity 5 in key 1.
func runWithQuantity(t *testing.T, test func(*testing.T, *fixture)) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		admission, _ := f.admit(100, 1, string(encodeQuantity(5)), &storepb.PrepareRequest{})
		f.applyLog()
		admission.End()
		f.commitAndResolve(100, 2)
		test(t, f)
	})
}

func (f *fixture) commitAndResolve(transactionID, timestamp uint64) {
	f.Release([]*storepb.Resolution{{TransactionId: transactionID, CommitTimestamp: timestamp}})
	time.Sleep(resolveDelay)
	synctest.Wait()
	f.applyLog()
}

func (f *fixture) reserve(transactionID uint64, sequence uint32, total int64, expected storepb.Code) *storepb.Outcome {
	f.t.Helper()
	request := newRequest(transactionID, sequence, storepb.LockEscrow, 1)
	request.RowRead = &storepb.RowRead{MaxBytes: 100, EscrowUpdate: encodeTotal(total)}
	return f.acquire(request, expected)
}

func (f *fixture) prepareTotal(transactionID uint64, sequence uint32, total int64, mustSpill bool) {
	f.ProposeLazily(mvcc.EncodeCommand(mvcc.CommandPrepare, &storepb.PrepareRequest{
		Transaction: &storepb.Transaction{Id: transactionID, Snapshot: 1}, Sequence: sequence, ReadTimestamp: math.MaxUint64, MustSpill: mustSpill,
		Writes:        storepb.AppendWrite(nil, storepb.LockEscrow, newKey(1), nil),
		EscrowUpdates: []*storepb.EscrowUpdate{{Key: newKey(1), Update: encodeTotal(total)}},
	}))
	require.Equal(f.t, codeOK, f.applyLog().Code)
}

// expectVersion also requires that every commit up to timestamp is resolved.
func (f *fixture) expectVersion(timestamp uint64, expectedQuantity int64) {
	f.t.Helper()
	snapshot, unresolved, err := f.group.OpenSnapshotAt(f.t.Context(), &storepb.SnapshotRef{Timestamp: timestamp})
	require.NoError(f.t, err)
	require.Empty(f.t, unresolved)
	defer snapshot.Close()
	var values []byte
	require.NoError(f.t, snapshot.Scan(newKey(1), newKey(2), func(_, value []byte) bool {
		values = append(values, value...)
		return true
	}))
	require.Equal(f.t, encodeQuantity(expectedQuantity), values)
}

func TestUpdatesAreFoldedInCommitOrder(t *testing.T) {
	runWithQuantity(t, func(t *testing.T, f *fixture) {
		f.prepareTotal(1, 1, 10, false)
		f.prepareTotal(2, 1, 1, false)
		f.prepareTotal(2, 2, 100, false)
		f.prepareTotal(2, 2, 100, false)
		f.prepareTotal(3, 1, 1000, false)
		// The leader is not told of the earlier commit.
		f.commitTimestamps = map[uint64]uint64{2: 10}
		f.commitAndResolve(1, 11)
		f.expectVersion(10, 105)
		f.expectVersion(11, 115)
	})
}

func TestFoldOfAnotherTermIsIgnored(t *testing.T) {
	runWithQuantity(t, func(t *testing.T, f *fixture) {
		f.prepareTotal(1, 1, 10, false)
		f.Release([]*storepb.Resolution{{TransactionId: 1, CommitTimestamp: 11}})
		staleFold := <-f.queued
		f.changeLeader()
		f.prepareTotal(2, 1, 100, false)
		f.queued <- staleFold
		f.applyLog()
		f.commitAndResolve(2, 10)
		f.expectVersion(10, 105)
		f.expectVersion(11, 115)
	})
}

func TestUpdateOfASpilledTransactionIsFoldedOnce(t *testing.T) {
	runWithQuantity(t, func(t *testing.T, f *fixture) {
		f.prepareTotal(1, 1, -3, true)
		f.reserve(2, 1, -3, codeBlocked)
		f.commitAndResolve(1, 10)
		f.commitAndResolve(1, 10)
		f.expectVersion(10, 2)
	})
}

func TestLoggedAndPreparedUpdatesOutlastTheLeader(t *testing.T) {
	runWithQuantity(t, func(t *testing.T, f *fixture) {
		f.reserve(1, 1, -2, codeOK)
		f.reserve(1, 2, 0, codeOK)
		time.Sleep(2 * logDelay)
		f.reserve(2, 1, -2, codeOK)
		f.prepareTotal(2, 2, -2, false)
		f.changeLeader()
		f.reserve(3, 1, -2, codeBlocked)
		require.Nil(t, f.reserve(3, 2, -6, codeOK).Row)
		require.Equal(t, encodeQuantity(5), f.reserve(3, 3, -1, codeOK).Row.GetValue())
	})
}

func TestRefundsDoNotKeepASellOutUncertain(t *testing.T) {
	runWithQuantity(t, func(t *testing.T, f *fixture) {
		startWaiter := func(transactionID uint64, total int64) <-chan *storepb.Outcome {
			request, result := newRequest(transactionID, 1, storepb.LockEscrow, 1), make(chan *storepb.Outcome, 1)
			request.RowRead, request.WaitMilliseconds = &storepb.RowRead{MaxBytes: 100, EscrowUpdate: encodeTotal(total)}, 1000
			go func() {
				outcome := &storepb.Outcome{Code: codeBlocked}
				for outcome.GetCode() == codeBlocked {
					outcome, _ = f.Acquire(proto.CloneOf(request), mvcc.KeyReader{MayBlock: true})
				}
				result <- outcome
			}()
			synctest.Wait()
			return result
		}
		f.reserve(1, 1, -5, codeOK)
		result := startWaiter(2, -5)
		f.reserve(3, 1, 1, codeOK)
		f.reserve(4, 1, 1, codeBlocked)
		f.reserve(3, 2, 2, codeOK)
		// An idle holder does not stop a restock.
		time.Sleep(opposingHoldTime)
		f.reserve(4, 2, 1, codeOK)
		f.prepareTotal(1, 2, -5, false)
		f.commitAndResolve(1, 10)
		require.True(t, (<-result).GetIsRowUnqualified())
	})
}

func TestUpdatesYieldToAWaiterUnlessAHolderIsIdle(t *testing.T) {
	runWithQuantity(t, func(t *testing.T, f *fixture) {
		f.reserve(1, 1, 1, codeOK)
		request := newRequest(2, 1, storepb.Put, 1)
		request.StartTime, request.WaitMilliseconds = time.Now().UnixNano(), 10
		f.acquire(request, codeBlocked)
		f.reserve(3, 1, 1, codeBlocked)
		f.reserve(1, 2, 2, codeOK)
		request.WaitMilliseconds = 1000
		go f.acquire(request, codeBlocked)
		time.Sleep(minDrainTime)
		f.reserve(3, 2, 1, codeBlocked)
		time.Sleep(minDrainTime)
		f.reserve(3, 3, 1, codeOK)
		f.Release([]*storepb.Resolution{{TransactionId: 1}})
		f.reserve(4, 1, 1, codeBlocked)
		time.Sleep(maxWait)
	})
}

func TestRowGetsNoReservationWhileOthersFillTheMemory(t *testing.T) {
	runWithQuantity(t, func(t *testing.T, f *fixture) {
		require.NotNil(t, f.reserve(1, 1, 1, codeOK).Row)
		require.Positive(t, f.memory.escrowRowBytes.Load())
		f.memory.escrowRowBytes.Add(f.memory.LimitBytes + 1)
		defer f.memory.escrowRowBytes.Add(-f.memory.LimitBytes - 1)
		// This row is in memory anyway.
		require.NotNil(t, f.reserve(2, 1, 1, codeOK).Row)
		f.commitAndResolve(1, 20)
		f.commitAndResolve(2, 21)
		outcome := f.reserve(3, 1, 1, codeOK)
		require.Nil(t, outcome.Row)
		require.False(t, outcome.IsRowUnqualified)
		require.Empty(t, f.keys)
	})
}

var (
	incrementByOne = []escrow.Addition{{Delta: escrow.NewNumber(types.NewInt(1))}}
	fieldAssigner  = (&escrow.Update{Additions: incrementByOne, Assignments: []escrow.Assignment{{Field: 1, Value: types.NewInt(1)}}}).Encode()
	fieldReader    = (&escrow.Update{Additions: incrementByOne, ReadFields: []int{1}}).Encode()
)

// runWithTwoFields is runWithQuantity with a second field.
func runWithTwoFields(t *testing.T, test func(*fixture)) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		admission, _ := f.admit(100, 1, string(types.NewInt(0).AppendPacked(types.NewInt(5).AppendPacked([]byte{2}))), &storepb.PrepareRequest{})
		f.applyLog()
		admission.End()
		f.commitAndResolve(100, 2)
		test(f)
	})
}

// waitForUpdate sends one request of a statement that began at startTime.
func (f *fixture) waitForUpdate(transactionID uint64, startTime time.Time, update []byte, expected storepb.Code) {
	f.t.Helper()
	request := newRequest(transactionID, 1, storepb.LockEscrow, 1)
	request.RowRead = &storepb.RowRead{MaxBytes: 100, EscrowUpdate: update}
	request.StartTime, request.WaitMilliseconds = startTime.UnixNano(), 10
	f.acquire(request, expected)
}

func TestUpdatesDoNotYieldWhileAnInheritedUpdateExcludesTheWaiter(t *testing.T) {
	runWithTwoFields(t, func(f *fixture) {
		f.ProposeLazily(mvcc.EncodeCommand(mvcc.CommandPrepare, &storepb.PrepareRequest{
			Transaction: &storepb.Transaction{Id: 1, Snapshot: 1}, Sequence: 1, ReadTimestamp: math.MaxUint64,
			Writes:        storepb.AppendWrite(nil, storepb.LockEscrow, newKey(1), nil),
			EscrowUpdates: []*storepb.EscrowUpdate{{Key: newKey(1), Update: fieldAssigner}},
		}))
		require.Equal(f.t, codeOK, f.applyLog().Code)
		f.changeLeader()
		f.reserve(2, 1, 1, codeOK)
		f.waitForUpdate(3, time.Now(), fieldReader, codeBlocked)
		f.waitForUpdate(4, time.Now(), fieldAssigner, codeOK)
	})
}

func TestExcludedUpdateKeepsItsTurnBetweenRequests(t *testing.T) {
	runWithTwoFields(t, func(f *fixture) {
		f.waitForUpdate(1, time.Now(), fieldAssigner, codeOK)
		startTime := time.Now()
		f.waitForUpdate(2, startTime, fieldReader, codeBlocked)
		f.Release([]*storepb.Resolution{{TransactionId: 1}})
		f.waitForUpdate(3, time.Now(), fieldAssigner, codeBlocked)
		// The waiter's gateway is in a distant zone.
		time.Sleep(2 * requeueTimeout)
		f.waitForUpdate(3, time.Now(), fieldAssigner, codeBlocked)
		f.waitForUpdate(2, startTime, fieldReader, codeOK)
		require.Empty(f.t, f.escrowTurns)
	})
}

func TestUpdateThatNeedsAllUnitsIsOvertakenOnlyBriefly(t *testing.T) {
	runWithQuantity(t, func(_ *testing.T, f *fixture) {
		f.reserve(1, 1, -1, codeOK)
		startTime := time.Now()
		f.waitForUpdate(2, startTime, encodeTotal(-5), codeBlocked)
		time.Sleep(maxOvertakingTime)
		f.waitForUpdate(2, startTime, encodeTotal(-5), codeBlocked)
		// An idle holder stops nobody.
		f.waitForUpdate(3, time.Now(), encodeTotal(-1), codeOK)
		f.Release([]*storepb.Resolution{{TransactionId: 1}})
		f.waitForUpdate(2, startTime, encodeTotal(-5), codeBlocked)
		f.waitForUpdate(4, time.Now(), encodeTotal(-1), codeBlocked)
		f.waitForUpdate(3, time.Now(), encodeTotal(-2), codeOK)
		f.Release([]*storepb.Resolution{{TransactionId: 3}})
		f.waitForUpdate(2, startTime, encodeTotal(-5), codeOK)
	})
}
