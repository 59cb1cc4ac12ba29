package lockqueue

import (
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
)

const (
	shareMode  = storepb.LockMode_LOCK_MODE_SHARE
	updateMode = storepb.LockMode_LOCK_MODE_UPDATE

	continued  = metapb.LockWaitResult_LOCK_WAIT_RESULT_CONTINUE
	granted    = metapb.LockWaitResult_LOCK_WAIT_RESULT_GRANTED
	restarted  = metapb.LockWaitResult_LOCK_WAIT_RESULT_RESTART
	deadlocked = metapb.LockWaitResult_LOCK_WAIT_RESULT_DEADLOCK
)

type results = map[uint64]metapb.LockWaitResult

// fixture uses a transaction's ID as its snapshot, so a higher ID is younger.
type fixture struct {
	*Queues
	t         *testing.T
	mutex     sync.Mutex
	committed map[uint64]uint64
	replies   map[uint64]*metapb.LockWaitReply
	results   results
}

func runWithFixture(t *testing.T, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, committed: map[uint64]uint64{}, replies: map[uint64]*metapb.LockWaitReply{}, results: results{}}
		f.Queues = New(f.listStatuses)
		test(f)
		time.Sleep(3 * pollInterval)
		f.removeExpired(time.Now())
		require.Zero(t, len(f.queues)+len(f.waiters)+len(f.owners)+len(f.aliases)+len(f.suspensions), "expected no state to remain")
	})
}

func (f *fixture) listStatuses(references []*metapb.TransactionRef) *metapb.StatusReply {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	reply := &metapb.StatusReply{}
	for _, reference := range references {
		status := &metapb.TransactionStatus{CommitTimestamp: f.committed[reference.Id]}
		if status.CommitTimestamp != 0 {
			status.Decision = metapb.Decision_DECISION_COMMITTED
		}
		reply.Statuses = append(reply.Statuses, status)
	}
	return reply
}

// buildRequest returns the wait of id for a key that holderID has locked with sequence 5.
func buildRequest(id uint64, key string, mode storepb.LockMode, holderID uint64) *metapb.LockWaitRequest {
	return &metapb.LockWaitRequest{
		Transaction: &storepb.Transaction{Id: id, Snapshot: id}, Key: []byte(key), Mode: mode, RestartableSequence: math.MaxUint32,
		Holders: []*storepb.LockHolder{{Transaction: &storepb.Transaction{Id: holderID, Snapshot: holderID}, Sequence: 5, Mode: updateMode}},
	}
}

func (f *fixture) startWaits(requests ...*metapb.LockWaitRequest) {
	for _, request := range requests {
		go func() {
			reply := f.Wait(f.t.Context(), request)
			f.mutex.Lock()
			defer f.mutex.Unlock()
			f.replies[request.Transaction.Id], f.results[request.Transaction.Id] = reply, reply.Result
		}()
		synctest.Wait()
	}
}

func (f *fixture) commit(id, timestamp uint64) {
	f.mutex.Lock()
	f.committed[id] = timestamp
	f.mutex.Unlock()
	f.ObserveDecisions()
}

// requireResults checks the waits that have ended since its last call.
func (f *fixture) requireResults(expected results) {
	f.t.Helper()
	synctest.Wait()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	require.Equal(f.t, expected, f.results)
	clear(f.results)
}

func TestWaitersAreGrantedInOrderAndSharedOnesTogether(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.startWaits(buildRequest(9, "k", updateMode, 1), buildRequest(3, "k", shareMode, 1), buildRequest(4, "k", shareMode, 1), buildRequest(2, "k", updateMode, 1))
		f.requireResults(results{})
		f.commit(1, 10)
		f.requireResults(results{9: granted})
		f.startWaits(buildRequest(5, "k", updateMode, 1))
		f.commit(9, 11)
		f.requireResults(results{3: granted, 4: granted})
		f.commit(3, 12)
		f.requireResults(results{})
		f.commit(4, 13)
		f.requireResults(results{2: granted})
		f.mutex.Lock()
		defer f.mutex.Unlock()
		require.EqualValues(f.t, 11, f.replies[2].CommitTimestamp)
		require.Len(f.t, f.replies[2].Resolutions, 3)
	})
}

func TestUnusedTurnPassesOn(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.startWaits(buildRequest(2, "k", updateMode, 1), buildRequest(3, "k", updateMode, 1), buildRequest(4, "k", updateMode, 1), buildRequest(5, "k", updateMode, 1))
		f.Release(1)
		f.requireResults(results{2: granted})
		f.startWaits(buildRequest(2, "other", updateMode, 1))
		f.requireResults(results{3: granted})
		f.Release(4)
		f.requireResults(results{4: continued})
		f.removeExpired(time.Now().Add(2 * pollInterval))
		f.requireResults(results{2: granted, 5: granted})
	})
}

func TestWaiterKeepsItsPositionBetweenCalls(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		first, second := buildRequest(2, "k", updateMode, 1), buildRequest(3, "k", updateMode, 1)
		second.StartTime = 1
		f.startWaits(first, second)
		time.Sleep(pollInterval)
		f.requireResults(results{2: continued, 3: continued})
		f.startWaits(second)
		require.Len(f.t, f.ListWaits(), 2)
		f.commit(1, 10)
		f.requireResults(results{})
		f.startWaits(first)
		f.requireResults(results{2: granted})
		require.EqualValues(f.t, 10, f.replies[2].CommitTimestamp)
		f.commit(2, 11)
		f.requireResults(results{3: granted})
	})
}

func TestWaiterThatDoesNotCallAgainLosesItsPosition(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.startWaits(buildRequest(2, "k", updateMode, 1))
		time.Sleep(5 * pollInterval / 2)
		f.requireResults(results{2: continued})
		f.startWaits(buildRequest(3, "k", updateMode, 1))
		f.removeExpired(time.Now())
		f.commit(1, 10)
		f.requireResults(results{3: granted})
	})
}

func TestDeadlockVictim(t *testing.T) {
	for name, test := range map[string]struct {
		edit     func(second *metapb.LockWaitRequest)
		expected results
	}{
		"youngest fails":          {func(*metapb.LockWaitRequest) {}, results{3: deadlocked}},
		"restart is preferred":    {func(r *metapb.LockWaitRequest) { r.RestartableSequence = 4 }, results{2: restarted}},
		"lock precedes statement": {func(r *metapb.LockWaitRequest) { r.RestartableSequence = 5 }, results{3: deadlocked}},
		"lock was released":       {func(r *metapb.LockWaitRequest) { r.Released = []*metapb.SequenceRange{{After: 4, Through: 5}} }, results{1: granted}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				second := buildRequest(2, "c", updateMode, 3)
				test.edit(second)
				f.startWaits(buildRequest(4, "a", updateMode, 1), buildRequest(3, "a", updateMode, 1), second)
				f.requireResults(results{})
				f.startWaits(buildRequest(1, "b", updateMode, 2))
				f.requireResults(test.expected)
			})
		})
	}
}

func TestResolutionsOfSharedHoldersAreBoundedAndDistinct(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		reportHolder := func(id, holderID uint64) {
			request := buildRequest(id, "k", updateMode, holderID)
			request.Holders[0].Mode = shareMode
			f.startWaits(request)
		}
		reportHolder(2, 1)
		for holderID := uint64(100); holderID < 100+2*maxResolutionCount; holderID++ {
			f.commit(holderID, holderID)
			reportHolder(3, holderID)
			reportHolder(4, holderID)
		}
		f.commit(1, 1000)
		synctest.Wait()
		f.mutex.Lock()
		defer f.mutex.Unlock()
		resolvedIDs := map[uint64]bool{}
		for _, resolution := range f.replies[2].Resolutions {
			resolvedIDs[resolution.TransactionId] = true
		}
		require.Len(f.t, f.replies[2].Resolutions, maxResolutionCount)
		require.Len(f.t, resolvedIDs, maxResolutionCount)
	})
}

func TestEscrowHolderBlocksOnlyTheWaitersThatNameIt(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		buildEscrowWait := func(id, holderID uint64) *metapb.LockWaitRequest {
			request := buildRequest(id, "stock", storepb.LockMode_LOCK_MODE_NO_KEY_UPDATE, holderID)
			request.Holders[0].Mode = storepb.LockMode_LOCK_MODE_ESCROW
			return request
		}
		f.startWaits(buildEscrowWait(3, 1), buildRequest(2, "cart", updateMode, 3), buildEscrowWait(4, 2))
		f.requireResults(results{})
		f.Release(3)
		f.requireResults(results{2: granted, 3: continued})
		f.startWaits(buildRequest(2, "other", updateMode, 4))
		f.requireResults(results{4: deadlocked})
	})
}
