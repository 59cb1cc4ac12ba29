package locktable

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/pushdown"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/intents"
	"ordex.invalid/ordex.git/internal/store/mvcc"
	"ordex.invalid/ordex.git/internal/store/reads"
)

const (
	// A request with more than maxInlineKeyCount keys runs only where it may block, and only if the tables have memory.
	maxInlineKeyCount = 32
	// maxWait caps AcquireRequest.WaitMilliseconds.
	maxWait = time.Second
	// A request that waits for a spilled intent is in no queue, and tries again up to maxSpilledPollCount times.
	minSpilledPollInterval, maxSpilledPollCount = 20 * time.Millisecond, 4
)

// acquisition is one execution of an AcquireRequest.
type acquisition struct {
	*storepb.AcquireRequest
	table    *Table
	reader   mvcc.KeyReader
	deadline time.Time
	// owner is that of the locks taken so far, or nil.
	owner *owner
	waits []*storepb.KeyWait
}

// Acquire answers request. Unless reader.MayBlock is set, it may fail with reads.ErrWouldBlock, and can then be repeated.
func (t *Table) Acquire(request *storepb.AcquireRequest, reader mvcc.KeyReader) (outcome *storepb.Outcome, err error) {
	reader.Group, reader.TransactionID, reader.ReadsValues = t.group, request.Transaction.GetId(), request.RowRead != nil
	a := &acquisition{AcquireRequest: request, table: t, reader: reader}
	writes, err := decodeRequest(make([]storepb.Write, 0, 4), request)
	switch {
	case err != nil:
		outcome = newInvalidOutcome(err.Error())
		outcome.Term = t.term
		return outcome, nil
	case t.memory.isFull() && len(writes)+len(request.ReferencedKeys) > maxInlineKeyCount && request.SkipLocked == nil:
		outcome = &storepb.Outcome{Code: storepb.Code_CODE_LOCK_TABLES_FULL}
	case !reader.MayBlock && (len(writes)+len(request.ReferencedKeys) > maxInlineKeyCount || request.SkipLocked != nil):
		return nil, reads.ErrWouldBlock
	case request.SkipLocked != nil:
		outcome, err = a.lockAvailable(writes)
	case request.RowRead != nil && writes[0].Kind == storepb.LockEscrow:
		outcome, err = a.lockAndReserve(writes[0])
	case request.RowRead != nil:
		outcome, err = a.lockAndRead(writes[0])
	default:
		outcome, err = a.lockInOrder(writes)
	}
	if err == nil && outcome.Code == storepb.Code_CODE_OK && len(request.ReferencedKeys) > 0 {
		outcome.HasLockedReferences, err = a.lockReferences(writes)
	}
	if err != nil {
		return nil, err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// What was read stands only if the locks have lasted.
	if refusal, err := a.checkOwner(); err != nil {
		return nil, err
	} else if refusal != nil {
		outcome = refusal
	}
	if outcome.Code == storepb.Code_CODE_LOCKS_LOST {
		lostGrants.Inc()
	}
	// The repetition of an expired request may end without its lock.
	if o := a.owner; o != nil && o.request == request && !a.continuesWait(outcome) {
		t.cancelWait(o)
	}
	outcome.Waits = a.waits
	outcome.Term, outcome.Grant, outcome.AreLockTablesFull = t.term, a.reportGrant(), t.memory.isFull()
	return outcome, nil
}

// continuesWait reports whether the gateway answers outcome by asking again for the key that the transaction is queued for.
func (a *acquisition) continuesWait(outcome *storepb.Outcome) bool {
	w := a.owner.waiter
	return outcome.Code == storepb.Code_CODE_BLOCKED || outcome.Code == storepb.Code_CODE_STALE_ROUTE && w != nil && w.request == a.AcquireRequest
}

// reportGrant returns the grant of the reply, or nil. It removes an owner that only this request has had a use for.
func (a *acquisition) reportGrant() *storepb.Grant {
	o := a.table.owners[a.Transaction.Id]
	switch {
	case o == nil:
		return nil
	case o.isUnused() && o.request == a.AcquireRequest:
		a.table.removeOwner(o)
		return nil
	case len(o.grants) == 0:
		return nil
	}
	newest := o.grants[len(o.grants)-1]
	o.reportedNumber = a.table.grantCount
	return &storepb.Grant{Term: newest.term, Number: newest.last}
}

// decodeRequest appends the writes of request.
func decodeRequest(writes []storepb.Write, request *storepb.AcquireRequest) (_ []storepb.Write, err error) {
	for rest := request.Writes; len(rest) > 0; {
		var write storepb.Write
		if write, rest, err = storepb.NextWrite(rest); err != nil {
			return nil, err
		}
		writes = append(writes, write)
	}
	switch {
	case request.Transaction.GetId() == 0 || request.Sequence == 0:
		return nil, errors.New("the transaction ID and the sequence must not be 0")
	case slices.ContainsFunc(writes, func(write storepb.Write) bool { return !intents.IsValidKey(write.Key) }),
		slices.ContainsFunc(request.ReferencedKeys, func(key []byte) bool { return !intents.IsValidKey(key) }):
		return nil, fmt.Errorf("a key is outside the limits of %d to %d bytes", encoding.IndexIDLength, storepb.MaxKeyBytes)
	case request.RowRead != nil && (len(writes) != 1 || writes[0].Kind == storepb.LockKeyShare):
		return nil, errors.New("row_read needs one write, in a mode above KEY SHARE")
	case request.SkipLocked != nil && len(request.SkipLocked.Ranks) != len(writes):
		return nil, errors.New("skip_locked needs a rank for each write")
	}
	return writes, nil
}

// checkOwner returns why the request cannot go on, if it cannot. The caller holds the mutex.
func (a *acquisition) checkOwner() (*storepb.Outcome, error) {
	switch o := a.table.owners[a.Transaction.Id]; {
	case a.table.checkAvailable() != nil:
		return nil, ErrUnavailable
	case !o.isValid(a.Grant):
		return &storepb.Outcome{Code: storepb.Code_CODE_LOCKS_LOST}, nil
	case o != nil && a.Sequence <= o.undoneSequence:
		return &storepb.Outcome{Code: storepb.Code_CODE_FENCED}, nil
	case a.owner != nil && (a.owner != o || o.request != a.AcquireRequest):
		// A decision or another copy of the request may have removed its unreported locks.
		return nil, replication.ErrOverloaded
	}
	return nil, nil
}

// attempt is the result of tryLock.
type attempt struct {
	// The key is locked, or is the duplicate of an insert, unless there are blockers or a refusal.
	blockers
	refusal *storepb.Outcome
	waiter  *waiter
	// state is that of a locked key, and isHeldEarlier reports a lock or an intent of an earlier sequence.
	state         mvcc.KeyState
	isHeldEarlier bool
	lastDecision  *storepb.Resolution
}

func (a attempt) isLocked() bool { return a.refusal == nil && a.holders == nil }

// tryLock locks a key and then reads it. If the key is taken and joinsQueue is set, the result has a waiter.
func (a *acquisition) tryLock(write storepb.Write, readsFiles, joinsQueue bool) (result attempt, err error) {
	kind := write.Kind
	if a.ChecksDeletions {
		kind = deletionCheck
	}
	result, err = a.lockInMemory(write.Key, kind, joinsQueue)
	if err == nil && kind == storepb.Insert && result.holders != nil && !result.hasWrite {
		return a.findLockedDuplicate(write.Key, result)
	}
	if err != nil || !result.isLocked() {
		return result, err
	}
	reader := a.reader
	reader.IgnoresEscrowUpdates = !lock{kind: kind}.conflictsWithEscrow()
	if result.state, err = reader.ReadKey(write.Key, readsFiles); err != nil {
		return result, err
	}
	result.isHeldEarlier = result.isHeldEarlier || result.state.HeldSince != 0 && result.state.HeldSince < a.Sequence
	// A spilled intent blocks until it is resolved, and can be found only without the mutex.
	if result.blockers = findBlockers(listSpilledHolders(result.state), a.Transaction.Id, kind); result.holders != nil {
		a.unlock(write)
	}
	return result, nil
}

// findLockedDuplicate follows an insert that only locks in memory have blocked. Their holders cannot remove a duplicate, so the
// result has no blockers if the key exists and has no spilled write.
func (a *acquisition) findLockedDuplicate(key []byte, result attempt) (_ attempt, err error) {
	result.state, err = a.reader.ReadKey(key, true)
	if spilled := findBlockers(listSpilledHolders(result.state), a.Transaction.Id, storepb.Insert); spilled.hasWrite {
		result.holders, result.hasWrite = append(result.holders, spilled.holders...), true
	} else if result.exists() {
		result.blockers = blockers{}
	}
	return result, err
}

func listSpilledHolders(state mvcc.KeyState) (holders []holder) {
	for _, found := range state.Spilled {
		holders = append(holders, holder{found.Owner.Record, found.Kind, found.Sequence})
	}
	return holders
}

func (a *acquisition) lockInMemory(key []byte, kind storepb.WriteKind, joinsQueue bool) (result attempt, err error) {
	t, id := a.table, a.Transaction.Id
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if result.refusal, err = a.checkOwner(); result.refusal != nil || err != nil {
		return result, err
	}
	if result.refusal = t.checkOwnership([]storepb.Write{{Key: key}}, a.RouteVersion, a.Transaction); result.refusal != nil {
		return result, nil
	}
	if locked := t.keys[string(key)]; locked != nil {
		result.lastDecision = locked.lastDecision
	}
	holders := t.listHoldersFor(key, id, kind)
	result.blockers = findBlockers(holders, id, kind)
	result.isHeldEarlier = slices.ContainsFunc(holders, func(h holder) bool { return h.transaction.Id == id && h.sequence < a.Sequence })
	if result.holders == nil && kind != deletionCheck {
		t.addLock(t.getOrAddOwner(a.Transaction), key, kind, a.Sequence)
	} else if result.holders != nil && joinsQueue {
		result.waiter = t.enqueue(a.AcquireRequest, key, kind)
		result.waiter.awaitsWriter = kind == storepb.Insert && result.hasWrite
	}
	if a.owner = t.owners[id]; a.owner != nil {
		if w := a.owner.waiter; w != nil && w.sequence < a.Sequence {
			t.cancelWait(a.owner)
		}
		a.owner.request = a.AcquireRequest
	}
	return result, nil
}

// unlock removes the lock that the request has taken for write, unless a reply to another copy of it may have reported that lock.
func (a *acquisition) unlock(write storepb.Write) {
	t := a.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isUnreported := func(held *lock) bool {
		return held.owner == a.owner && held.kind == write.Kind && held.sequence == a.Sequence && held.number > a.owner.reportedNumber
	}
	locked := t.keys[string(write.Key)]
	if locked != nil && slices.ContainsFunc(locked.locks, func(held lock) bool { return isUnreported(&held) }) && a.owner.request == a.AcquireRequest {
		t.releaseLocks(a.owner, write.Key, isUnreported)
	}
}

// convertToLock keeps the mode in which the request holds the key of a write that the statement will not make. No insert waits for that.
func (a *acquisition) convertToLock(write storepb.Write) {
	a.table.mutex.Lock()
	defer a.table.mutex.Unlock()
	if a.table.owners[a.Transaction.Id] != a.owner {
		return
	}
	a.table.releaseLocks(a.owner, write.Key, func(held *lock) bool {
		if held.sequence == a.Sequence {
			held.kind = held.kind.GetLockMode().GetLockKind()
		}
		return false
	})
}

// markRowGone also marks the lock of an earlier request of the statement, which a reply may have reported during its wait.
func (a *acquisition) markRowGone(key []byte) {
	a.table.mutex.Lock()
	defer a.table.mutex.Unlock()
	if locked := a.table.keys[string(key)]; locked != nil {
		for index := range locked.locks {
			held := &locked.locks[index]
			held.isRowGone = held.isRowGone || held.owner == a.owner
		}
	}
}

// getRemainingWait starts the request's time limit at its first call.
func (a *acquisition) getRemainingWait() time.Duration {
	if a.deadline.IsZero() {
		a.deadline = time.Now().Add(min(time.Duration(a.WaitMilliseconds)*time.Millisecond, maxWait))
	}
	return time.Until(a.deadline)
}

// recordWait adds the time since startTime to the request's wait for key.
func (a *acquisition) recordWait(key []byte, startTime time.Time) {
	if len(a.waits) == 0 || !bytes.Equal(a.waits[len(a.waits)-1].Key, key) {
		a.waits = append(a.waits, &storepb.KeyWait{Key: key})
	}
	a.waits[len(a.waits)-1].Nanoseconds += int64(time.Since(startTime))
}

func (a *acquisition) sleepForKey(key []byte, duration time.Duration) {
	defer a.recordWait(key, time.Now())
	time.Sleep(duration)
}

func (a *acquisition) waitInQueue(w *waiter, timeout time.Duration) bool {
	defer a.recordWait(w.target.key, time.Now())
	return a.table.waitInQueue(w, timeout)
}

// waitAndLock is tryLock that waits for up to the request's time limit. The result has a refusal unless it is locked.
func (a *acquisition) waitAndLock(write storepb.Write, readsFiles bool) (attempt, error) {
	if a.WaitMilliseconds > 0 && !a.reader.MayBlock {
		return attempt{}, reads.ErrWouldBlock
	}
	for {
		remaining := a.getRemainingWait()
		result, err := a.tryLock(write, readsFiles, remaining > 0)
		if err != nil || result.holders == nil {
			return result, err
		}
		if remaining > 0 && result.waiter == nil {
			a.table.resolveSpilledKey(write.Key, result.state)
			a.sleepForKey(write.Key, min(remaining, max(minSpilledPollInterval, time.Duration(a.WaitMilliseconds)*time.Millisecond/maxSpilledPollCount)))
		} else if remaining <= 0 || !a.waitInQueue(result.waiter, remaining) {
			result.refusal = result.newRefusal(write)
			return result, nil
		}
	}
}

// lockInOrder makes the checks of a prepare. A conflict or a blocker outranks a duplicate, which may derive from an outdated row.
func (a *acquisition) lockInOrder(writes []storepb.Write) (*storepb.Outcome, error) {
	var conflict, duplicate *storepb.Outcome
	for _, write := range writes {
		isInsert := write.Kind == storepb.Insert
		result, err := a.tryLock(write, isInsert, false)
		if err == nil && result.holders != nil {
			result, err = a.waitAndLock(write, isInsert)
		}
		if err != nil || result.refusal != nil {
			return result.refusal, err
		}
		isConflict, err := a.checkVersion(write, result)
		// A lock in mode KEY SHARE ends the restarts of ON CONFLICT DO NOTHING.
		if isConflict && !result.state.IsLive && write.Kind != storepb.LockKeyShare {
			a.markRowGone(write.Key)
		}
		switch isDuplicate := isInsert && result.exists(); {
		case err != nil:
			return nil, err
		case conflict == nil && isConflict:
			conflict = &storepb.Outcome{Code: storepb.Code_CODE_CONFLICT, Key: write.Key, IsDuplicate: isDuplicate}
			if !a.LocksOnConflict || a.ChecksDeletions {
				return conflict, nil
			}
		case isDuplicate && (duplicate == nil || bytes.Compare(write.Key, duplicate.Key) < 0):
			duplicate = &storepb.Outcome{Code: storepb.Code_CODE_DUPLICATE_KEY, Key: write.Key}
		}
	}
	return cmp.Or(conflict, duplicate, &storepb.Outcome{}), nil
}

// exists reports whether the key exists for the transaction.
func (a attempt) exists() bool {
	if a.state.OwnWrite != 0 {
		return a.state.OwnWrite != storepb.Delete
	}
	return a.state.IsLive
}

// checkVersion reports whether a version above the read timestamp conflicts with write.
func (a *acquisition) checkVersion(write storepb.Write, result attempt) (isConflict bool, err error) {
	ignoresReinsertion := result.isHeldEarlier || a.ChecksDeletions
	switch {
	case result.state.OwnWrite != 0 || result.state.Timestamp <= a.ReadTimestamp:
		return false, nil
	case !result.state.IsLive || !intents.PermitsUpdate(write.Kind, ignoresReinsertion, a.LocksOnConflict):
		return true, nil
	case ignoresReinsertion || result.state.IsReinserted:
		return !ignoresReinsertion, nil
	}
	return a.reader.WasDeletedAfter(write.Key, a.ReadTimestamp)
}

// lockAndRead answers a request with a RowRead.
func (a *acquisition) lockAndRead(write storepb.Write) (*storepb.Outcome, error) {
	result, err := a.tryLock(write, true, false)
	if err == nil && result.holders != nil {
		result.state, err = a.reader.ReadKey(write.Key, true)
	}
	if err != nil || result.refusal != nil {
		return result.refusal, err
	}
	isUsable := func() bool { return result.state.OwnWrite == 0 && len(result.state.Value) <= int(a.RowRead.MaxBytes) }
	qualifies := func() bool {
		return isUsable() && result.state.IsLive && passesProgram(a.RowRead.Program, write.Key, result.state.Value)
	}
	if !qualifies() {
		a.unlock(write)
		return &storepb.Outcome{}, nil
	}
	if result.holders != nil {
		if result, err = a.waitAndLock(write, true); err != nil || result.refusal != nil {
			return result.refusal, err
		}
		if !result.state.IsLive {
			a.unlock(write)
		} else if !qualifies() {
			a.convertToLock(write)
		}
	}
	if !isUsable() {
		return &storepb.Outcome{}, nil
	}
	row := &storepb.LockedRow{Exists: result.state.IsLive, Value: result.state.Value, Timestamp: result.state.Timestamp}
	if result.lastDecision.GetCommitTimestamp() == row.Timestamp {
		row.CatalogVersion = result.lastDecision.GetCatalogVersion()
	}
	return &storepb.Outcome{Row: row}, nil
}

func passesProgram(program, key, value []byte) bool {
	_, isMatch, err := pushdown.ApplyToRow(program, key, value)
	return isMatch && err == nil
}

// lockReferences reports whether it has locked all referenced keys. writes are those of the request.
func (a *acquisition) lockReferences(writes []storepb.Write) (bool, error) {
	for _, key := range a.ReferencedKeys {
		write := storepb.Write{Kind: storepb.LockKeyShare, Key: key}
		result, err := a.tryLock(write, true, false)
		if err != nil || !result.isLocked() {
			return false, err
		}
		if !result.exists() || result.state.OwnWrite == 0 && result.state.Timestamp > a.ReadTimestamp {
			// A later checkVersion would take this lock as proof that the row was checked. One of writes has been, and may share the lock.
			if !slices.ContainsFunc(writes, func(other storepb.Write) bool { return bytes.Equal(other.Key, key) }) {
				a.unlock(write)
			}
			return false, nil
		}
	}
	return true, nil
}
