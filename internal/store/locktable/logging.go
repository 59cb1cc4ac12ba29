package locktable

import (
	"sync"
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/escrow"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/mvcc"
)

const (
	// A transaction's locks are logged once one is between logDelay and twice as old. Each lockCountPerDelay locks add another
	// logDelay, since the whole record is written.
	logDelay          = 100 * time.Millisecond
	lockCountPerDelay = 1024
	// targetCommandBytes is the size from which the remaining owners get another command.
	targetCommandBytes = 1 << 20
	// A transfer of the leadership waits for the log for up to transferLogTimeout. It is presumed to have failed after transferTimeout.
	transferLogTimeout = time.Second
	transferTimeout    = transferLogTimeout + time.Second
)

// transfer is a pause of the table for a transfer of the leadership.
type transfer struct {
	endTime  time.Time
	isLogged atomic.Bool
}

func (t *Table) checkAvailable() error {
	if t.transfer != nil && time.Now().After(t.transfer.endTime) {
		t.transfer = nil
	}
	if t.isClosed || t.transfer != nil {
		return ErrUnavailable
	}
	return nil
}

// PrepareTransfer stops granting locks for a while, and calls proceed once a successor would have them all. It ignores
// a call while an earlier one waits.
func (t *Table) PrepareTransfer(proceed func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isClosed {
		proceed()
		return
	}
	if t.checkAvailable() != nil {
		if t.transfer.isLogged.Load() {
			t.transfer.endTime = time.Now().Add(transferTimeout - transferLogTimeout)
			proceed()
		}
		return
	}
	current := &transfer{endTime: time.Now().Add(transferTimeout)}
	t.transfer = current
	for _, o := range t.owners {
		t.cancelWait(o)
	}
	finish := sync.OnceFunc(func() {
		current.isLogged.Store(true)
		proceed()
	})
	time.AfterFunc(transferLogTimeout, finish)
	t.logResolutions()
	t.logOwners(t.selectOwners(func(o *owner) bool { return o.isLogged || len(o.grants) > 0 }), func([]byte, error) { finish() })
}

// PrepareFreeze logs the locks in the spans of move, and refuses new ones there until end is called. The caller proposes the freeze in between.
func (t *Table) PrepareFreeze(move *storepb.Move) (end func(isDrained bool)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.freezes[move] = struct{}{}
	t.logOwners(t.selectOwners(func(o *owner) bool { return !o.unloggedSince.IsZero() && o.hasLockIn(move.Spans) }), nil)
	return func(isDrained bool) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.freezes, move)
		// The log has refused the record of such an owner. Its grant must not outlast the move.
		for _, o := range t.selectOwners(func(o *owner) bool { return isDrained && o.hasLockIn(move.Spans) }) {
			t.removeOwner(o)
		}
		t.advanceQueues()
	}
}

// checkOwnership returns the refusal of a transaction's request for keys that the group lacks or is giving away, or nil.
func (t *Table) checkOwnership(writes []storepb.Write, routeVersion uint64, transaction *storepb.Transaction) *storepb.Outcome {
	for move := range t.freezes {
		for _, write := range writes {
			// A transaction with a lock in the spans will be among those that the freeze waits for.
			if mvcc.ContainsKey(move.Spans, write.Key) && !t.owners[transaction.Id].hasLockIn(move.Spans) {
				return &storepb.Outcome{Code: storepb.Code_CODE_FROZEN, Key: write.Key}
			}
		}
	}
	return t.group.CheckOwnership(writes, routeVersion, transaction)
}

func (t *Table) selectOwners(isSelected func(*owner) bool) (selected []*owner) {
	for _, o := range t.owners {
		if isSelected(o) {
			selected = append(selected, o)
		}
	}
	return selected
}

func (t *Table) markUnlogged(o *owner) {
	if o.unloggedSince.IsZero() {
		o.unloggedSince = time.Now()
	}
	if t.logTimer == nil {
		t.logTimer = time.AfterFunc(logDelay, t.logOldLocks)
	}
}

func (o *owner) getLogDelay() time.Duration {
	return logDelay * time.Duration(1+len(o.keys)/lockCountPerDelay)
}

func (t *Table) logOldLocks() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.logTimer = nil
	var due []*owner
	for _, o := range t.owners {
		switch {
		case o.unloggedSince.IsZero():
		case time.Since(o.unloggedSince) >= o.getLogDelay():
			due = append(due, o)
		default:
			t.markUnlogged(o)
		}
	}
	t.logOwners(due, nil)
}

// logOwners proposes the records of owners. It calls done, unless that is nil, with the result of the last proposal.
func (t *Table) logOwners(owners []*owner, done func(result []byte, err error)) {
	if done == nil {
		done = func([]byte, error) {}
	}
	if len(owners) == 0 {
		done(nil, nil)
	}
	for len(owners) > 0 {
		request := &storepb.LogLocksRequest{Term: t.term}
		for sizeBytes := 0; sizeBytes < targetCommandBytes && len(request.Owners) < len(owners); {
			next := owners[len(request.Owners)]
			next.unloggedSince, next.isLogged = time.Time{}, true
			record := next.encode()
			request.Owners, sizeBytes = append(request.Owners, record), sizeBytes+len(record.Locks)
		}
		logged, isLast := owners[:len(request.Owners)], len(request.Owners) == len(owners)
		owners = owners[len(logged):]
		t.log.ProposeAsync(mvcc.EncodeCommand(mvcc.CommandLogLocks, request), func(_ replication.Position, result []byte, err error) {
			if err != nil {
				// The caller may hold the mutex.
				go t.retryLogging(logged)
			}
			if isLast {
				done(result, err)
			}
		})
	}
}

func (t *Table) retryLogging(owners []*owner) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, o := range owners {
		t.markUnlogged(o)
	}
}

func (o *owner) encode() *storepb.LoggedLocks {
	record := &storepb.LoggedLocks{Transaction: o.record, UndoneSequence: o.undoneSequence}
	for _, granted := range o.grants {
		record.Grants = append(record.Grants, &storepb.GrantRange{Term: granted.term, First: granted.first, Last: granted.last})
	}
	for _, locked := range o.keys {
		for _, held := range locked.locks {
			if held.owner != o {
				continue
			}
			var update []byte
			if held.update != nil {
				update = held.update.Encode()
			}
			record.Locks, record.Sequences = storepb.AppendWrite(record.Locks, held.kind, locked.key, update), append(record.Sequences, held.sequence)
		}
	}
	return record
}

// restoreOwners adds the logged locks. A re-formation may have discarded any later record, so it ends all grants (I11).
func (t *Table) restoreOwners() {
	getEpoch := func(term uint64) uint32 { return replication.Position{Term: term}.Epoch() }
	for _, record := range t.group.GetIntents().ListLoggedLocks() {
		o := t.getOrAddOwner(record.Transaction)
		o.undoneSequence, o.isLogged = record.UndoneSequence, true
		for _, granted := range record.Grants {
			if getEpoch(granted.Term) == getEpoch(t.term) {
				o.grants = append(o.grants, grantRange{granted.Term, granted.First, granted.Last})
			}
		}
		rest := record.Locks
		for _, sequence := range record.Sequences {
			var write storepb.Write
			write, rest, _ = storepb.NextWrite(rest)
			update, _ := escrow.Decode(write.Value) // Other locks have no value.
			t.insertLock(write.Key, lock{owner: o, kind: write.Kind, sequence: sequence, update: update})
		}
	}
}
