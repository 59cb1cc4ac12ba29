package locktable

import (
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/escrow"
	"ordex.invalid/ordex.git/internal/store/layout"
	"ordex.invalid/ordex.git/internal/store/reads"
)

const (
	// An escrow request that no lock blocks, but that cannot be granted yet, is in no queue. It tries again at doubling intervals.
	minEscrowPollInterval = time.Millisecond
	maxEscrowPollInterval = 8 * time.Millisecond
	// Escrow requests yield to a waiter of a stronger mode while each holder that blocks it is younger than minDrainTime
	// plus half of its wait so far, up to maxDrainTime. So an idle holder stops them only briefly, and slow ones do not starve the waiter.
	minDrainTime = 250 * time.Millisecond
	maxDrainTime = 10 * time.Second
	// requeueTimeout is the time in which a gateway repeats a request whose wait has expired.
	requeueTimeout = 50 * time.Millisecond
)

// escrowAcquisition is an acquisition of one lock in mode ESCROW, with the reservation of an update.
type escrowAcquisition struct {
	*acquisition
	write  storepb.Write
	update *escrow.Update
	// version is the newest one when the intents had counted removalCount, or nil.
	version        *layout.Entry
	removalCount   uint32
	spilledHolders []holder
	// excludingIDs has the transactions of the last summary that assign a field which update reads, or the reverse.
	excludingIDs []uint64
	// hasFields reports that the update applies to the row of the last verdict, apart from its bounds.
	hasFields bool
	// isLastPoll reports that the request's wait has ended, so that a refusal is its answer.
	isLastPoll bool
	// hasTurn reports that the key's escrowTurn may be that of the transaction.
	hasTurn bool
}

// lockAndReserve answers a RowRead with an escrow update. A reply without a row leaves the statement to the ordinary lock.
func (a *acquisition) lockAndReserve(write storepb.Write) (result *storepb.Outcome, err error) {
	update, err := escrow.Decode(a.RowRead.EscrowUpdate)
	if err != nil {
		return newInvalidOutcome(err.Error()), nil
	}
	e := &escrowAcquisition{acquisition: a, write: write, update: update}
	defer func() {
		if e.hasTurn && err == nil && result.Code != storepb.Code_CODE_BLOCKED {
			e.endTurn()
		}
	}()
	for interval, isUncertain := minEscrowPollInterval, false; ; interval = min(2*interval, maxEscrowPollInterval) {
		e.isLastPoll = a.getRemainingWait() <= 0
		refusal, err := e.checkDelay(isUncertain)
		switch {
		case err != nil:
			return nil, err
		case refusal == nil:
			if outcome, err := e.tryReserve(); outcome != nil || err != nil {
				return outcome, err
			}
			isUncertain = true
		case refusal.Code != storepb.Code_CODE_BLOCKED || e.isLastPoll:
			return refusal, nil
		case !a.reader.MayBlock:
			return nil, reads.ErrWouldBlock
		default:
			a.sleepForKey(write.Key, min(interval, a.getRemainingWait()))
		}
	}
}

// checkDelay returns a refusal if the request should not take its lock now. One that held it while it waited would block the
// transactions that it waits for.
func (e *escrowAcquisition) checkDelay(wasUncertain bool) (*storepb.Outcome, error) {
	t := e.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	refusal, err := e.checkOwner()
	if refusal != nil || err != nil {
		return refusal, err
	}
	if wasUncertain {
		refusal = e.checkUncertaintyLocked()
	}
	if refusal == nil && (t.mustYield(e.write.Key, e.Transaction.Id) || e.mustYieldToTurnLocked() || e.mustYieldToUncertainLocked()) {
		refusal = e.newRefusal(nil)
	}
	if refusal != nil {
		// An undo or a decision then ends the wait.
		e.owner = t.getOrAddOwner(e.Transaction)
		e.owner.request = e.AcquireRequest
	}
	return refusal, nil
}

// newRefusal reports the wait of an ordinary update, since the outcome of any of holders may decide the request.
func (e *escrowAcquisition) newRefusal(holders []holder) *storepb.Outcome {
	if found := findBlockers(holders, e.Transaction.Id, storepb.Put); found.holders != nil {
		return found.newRefusal(storepb.Write{Kind: storepb.Put, Key: e.write.Key})
	}
	return &storepb.Outcome{Code: storepb.Code_CODE_BLOCKED, Key: e.write.Key, RequestedMode: storepb.LockMode_LOCK_MODE_ESCROW}
}

// mustYield reports whether a new escrow lock of a transaction has to wait until those of others have drained for a waiter.
func (t *Table) mustYield(key []byte, transactionID uint64) bool {
	locked := t.keys[string(key)]
	if locked == nil {
		return false
	}
	waiters := locked.waiters
	if expired := locked.expired; expired != nil && time.Since(expired.expiryTime) < requeueTimeout {
		waiters = append([]*waiter{expired}, waiters...)
	}
	index := slices.IndexFunc(waiters, (*waiter).conflictsWithEscrow)
	if index < 0 {
		return false
	}
	first, isDraining := waiters[index], false
	idleTime := time.Now().Add(-computeDrainTime(first.startTime))
	for _, h := range t.listHolders(key) {
		if !h.blocks(first.owner.record.Id, first.kind) {
			continue
		}
		if o := t.owners[h.transaction.Id]; o == nil || o.firstSeen.Before(idleTime) || h.transaction.Id == transactionID {
			return false
		}
		isDraining = isDraining || h.kind == storepb.LockEscrow
	}
	return isDraining
}

// computeDrainTime returns the age up to which a holder counts as draining, for a wait that began at startTime in Unix nanoseconds.
func computeDrainTime(startTime int64) time.Duration {
	return min(minDrainTime+max(time.Since(time.Unix(0, startTime)), 0)/2, maxDrainTime)
}

func (l lock) conflictsWithEscrow() bool {
	return l.kind != deletionCheck && l.kind.GetLockMode().ConflictsWith(storepb.LockMode_LOCK_MODE_ESCROW)
}

// tryReserve locks the key and decides on the update. It returns no outcome if that depends on other transactions.
func (e *escrowAcquisition) tryReserve() (*storepb.Outcome, error) {
	e.reader.ReadsValues, e.version = false, nil
	result, err := e.tryLock(e.write, false, false)
	if err == nil && result.holders != nil {
		// As in lockAndRead, a row that does not qualify is not waited for.
		if qualifies, err := e.mayQualify(); err != nil || !qualifies {
			return &storepb.Outcome{IsRowUnqualified: true}, err
		}
		result, err = e.waitAndLock(e.write, false)
	}
	if err != nil || result.refusal != nil {
		return result.refusal, err
	}
	e.spilledHolders = listSpilledHolders(result.state)
	var row *storepb.LockedRow
	verdict := escrow.Refused
	for result.state.OwnWrite == 0 {
		if row, verdict = e.admitAndReserve(); row != nil {
			break
		}
		e.reader.ReadsValues, e.removalCount = true, e.table.group.GetIntents().CountEscrowRemovals(e.write.Key)
		state, err := e.reader.ReadKey(e.write.Key, true)
		if err != nil {
			return nil, err
		}
		e.version = &state.Entry
	}
	if verdict == escrow.Granted && passesProgram(e.RowRead.Program, e.write.Key, row.Value) {
		return &storepb.Outcome{Row: row}, nil
	}
	if e.unlock(e.write); verdict == escrow.Uncertain {
		return nil, nil
	}
	return &storepb.Outcome{IsRowUnqualified: e.hasFields}, nil
}

func (e *escrowAcquisition) mayQualify() (bool, error) {
	reader := e.reader
	reader.ReadsValues = true
	state, err := reader.ReadKey(e.write.Key, true)
	return err == nil && state.IsLive && passesProgram(e.RowRead.Program, e.write.Key, state.Value), err
}

// admitAndReserve decides on the update, and attaches a granted one to the request's lock. The row is nil if e.version has to be read first.
func (e *escrowAcquisition) admitAndReserve() (*storepb.LockedRow, escrow.Verdict) {
	t := e.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	locked, row := t.keys[string(e.write.Key)], &storepb.LockedRow{Exists: true}
	own := e.findOwnLock(locked)
	if own == nil {
		// Acquire finds out why the lock is gone.
		return row, escrow.Refused
	}
	var ownReservations []escrow.Reservation
	summary := locked.summary
	if summary == nil || summary.Admit(e.update) != escrow.Granted {
		if summary, ownReservations = e.summarizeLocked(); summary == nil {
			return nil, escrow.Uncertain
		}
		if verdict := summary.Admit(e.update); verdict != escrow.Granted {
			e.hasFields = summary.Row.HasFields(e.update)
			return row, verdict
		}
		row.IsSettled = summary.wasSettled
	}
	row.Value, row.Timestamp = summary.Row.Encode(), summary.baseTimestamp
	if e.hasFields = t.memory.tryAddEscrowRow(locked, len(row.Value)); !e.hasFields {
		return row, escrow.Refused
	}
	locked.summary = summary
	summary.AddReservations(append(ownReservations, escrow.Reservation{TransactionID: e.Transaction.Id, Update: e.update})...)
	if own.update == nil {
		// The lock may have been logged without the update, so the grant of that record must not cover it.
		own.update = e.update
		t.issueGrant(e.owner)
	}
	return row, escrow.Granted
}

func (e *escrowAcquisition) findOwnLock(locked *lockedKey) *lock {
	if locked != nil {
		for index := len(locked.locks) - 1; index >= 0; index-- {
			if held := &locked.locks[index]; held.owner == e.owner && held.sequence == e.Sequence && held.kind == storepb.LockEscrow {
				return held
			}
		}
	}
	return nil
}

// escrowSummary has the outcomes of a key. It lets a request be granted without a look at each holder.
type escrowSummary struct {
	escrow.Outcomes
	baseTimestamp uint64
	wasSettled    bool
}

// summarizeLocked returns the current outcomes of the other transactions, and the requester's reservations. It returns
// nil if e.version has to be read first.
func (e *escrowAcquisition) summarizeLocked() (summary *escrowSummary, ownReservations []escrow.Reservation) {
	t, key, state := e.table, e.write.Key, &e.table.escrowState
	summary, e.excludingIDs = &escrowSummary{}, nil
	switch table := t.group.GetIntents(); {
	case table.ReadEscrowState(key, state, true):
		summary.Row, summary.baseTimestamp = state.BuildRow(), state.GetBaseTimestamp()
	case e.version == nil || table.CountEscrowRemovals(key) != e.removalCount:
		return nil, nil
	case !e.version.IsLive || len(e.version.Value) > int(e.RowRead.MaxBytes):
		return summary, nil
	default:
		summary.Row, summary.baseTimestamp, summary.wasSettled = escrow.ParseRow(e.version.Value), e.version.Timestamp, e.version.Timestamp == 0
		state.Reservations = state.Reservations[:0]
	}
	// A prepared update has a lock too, unless an earlier leader has lost that.
	if locked := t.keys[string(key)]; locked != nil {
		for _, held := range locked.locks {
			if held.update != nil {
				state.Reservations = append(state.Reservations, escrow.Reservation{TransactionID: held.owner.record.Id, Update: held.update})
			}
		}
	}
	others := state.Reservations[:0]
	for _, reservation := range state.Reservations {
		if reservation.TransactionID == e.Transaction.Id {
			ownReservations = append(ownReservations, reservation)
			continue
		}
		others = append(others, reservation)
		if reservation.Excludes(e.update) {
			e.excludingIDs = append(e.excludingIDs, reservation.TransactionID)
		}
	}
	summary.AddReservations(others...)
	return summary, ownReservations
}
