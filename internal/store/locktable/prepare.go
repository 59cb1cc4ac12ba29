package locktable

import (
	"bytes"
	"math"
	"slices"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/store/intents"
)

// Admission is a prepare that holds its keys until it is applied.
type Admission struct {
	table       *Table
	transaction *storepb.Transaction
	sequence    uint32
	// writes ascend, and omit the keys that nobody else asks for or that the transaction has locked.
	writes []storepb.Write
}

func (a *Admission) findKey(key []byte) (kind storepb.WriteKind, isFound bool) {
	index, isFound := slices.BinarySearchFunc(a.writes, key, func(write storepb.Write, key []byte) int { return bytes.Compare(write.Key, key) })
	if !isFound {
		return 0, false
	}
	return a.writes[index].Kind, true
}

// AdmitPrepare returns the refusal of request, or an admission whose End must follow the proposal. That must have the
// table's term as its CheckedTerm. packedWrites replaces request.Writes, and must stay valid until then.
func (t *Table) AdmitPrepare(request *storepb.PrepareRequest, packedWrites []byte) (*Admission, *storepb.Outcome, error) {
	writes, err := intents.DecodeWrites(make([]storepb.Write, 0, storepb.CountWrites(packedWrites)), packedWrites)
	if err != nil {
		return nil, newInvalidOutcome(err.Error()), nil
	}
	if request.Transaction.GetId() == 0 {
		return nil, newInvalidOutcome("the transaction ID must not be 0"), nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isClosed {
		return nil, nil, ErrUnavailable
	}
	id := request.Transaction.Id
	if !t.owners[id].isValid(request.Grant) {
		lostGrants.Inc()
		return nil, &storepb.Outcome{Code: storepb.Code_CODE_LOCKS_LOST}, nil
	}
	admitted := &Admission{t, request.Transaction, request.Sequence, writes[:0]}
	isLarge := len(writes) > intents.MaxSmallWrites
	needsResolutions := isLarge
	for _, write := range writes {
		kind := write.Kind
		if request.ChecksDeletions {
			kind = deletionCheck
		}
		t.holders = t.appendLocks(t.holders[:0], write.Key, id, kind)
		if found := findBlockers(t.holders, id, kind); found.holders != nil {
			return nil, found.newRefusal(write), nil
		}
		if locked := t.keys[string(write.Key)]; locked != nil && !write.Kind.IsLock() {
			locked.summary = nil
		}
		// Only deferred writes, which have no version check, are known to have locks that no late request removes.
		isLocked := request.Grant != nil && request.ReadTimestamp == math.MaxUint64 &&
			slices.ContainsFunc(t.holders, func(h holder) bool { return h.transaction.Id == id && h.kind == kind })
		if !isLocked && kind != deletionCheck && kind != storepb.PutNew {
			admitted.writes = append(admitted.writes, write)
		}
		// A large prepare that a decided intent blocks comes back with a lock of that key.
		if !isLarge || len(t.holders) > 0 {
			needsResolutions = t.queueBlockingResolutions(write, isLocked || kind != storepb.PutNew) || needsResolutions
		}
	}
	if needsResolutions {
		t.logResolutions()
	}
	if len(admitted.writes) > 0 {
		t.prepares[admitted] = struct{}{}
	}
	return admitted, nil, nil
}

// queueBlockingResolutions reports whether the state machine would refuse write for the intent of a decided transaction.
func (t *Table) queueBlockingResolutions(write storepb.Write, mayHaveLocks bool) (isBlocked bool) {
	var filter intents.LockFilter
	if mayHaveLocks {
		filter.Mode = write.Kind.GetLockMode()
	}
	t.intentHolders = t.group.GetIntents().AppendHolders(t.intentHolders[:0], write.Key, filter)
	for _, found := range t.intentHolders {
		if timestamp, isDecided := found.Owner.GetDecision(); isDecided && found.Kind.GetLockMode().ConflictsWith(write.Kind.GetLockMode()) {
			t.queueResolution(found.Owner.Record.Id, timestamp)
			isBlocked = true
		}
	}
	clear(t.intentHolders)
	return isBlocked
}

// End must be called once the prepare is applied, or cannot be applied in the table's term. It reports whether another
// transaction waits for the prepare's.
func (a *Admission) End() (hasWaiters bool) {
	t := a.table
	// The caller applies the log, and should not wait for the goroutine that serves requests.
	if len(a.writes) == 0 && t.waiterCount.Load() == 0 {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(a.writes) == 0 {
		o := t.owners[a.transaction.Id]
		return o != nil && slices.ContainsFunc(o.keys, func(locked *lockedKey) bool { return len(locked.waiters) > 0 })
	}
	delete(t.prepares, a)
	t.advanceQueues()
	return t.hasWaiters(a.transaction.Id)
}

func newInvalidOutcome(message string) *storepb.Outcome {
	return &storepb.Outcome{Code: storepb.Code_CODE_INVALID, Message: message}
}
