package locktable

import (
	"time"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/store/mvcc"
)

// resolveDelay lets the resolutions of a group share one log entry. Their keys are available meanwhile.
const resolveDelay = 25 * time.Millisecond

// Release removes the locks of decided transactions, lets waiters pass their intents in memory, and has those resolved.
func (t *Table) Release(resolutions []*storepb.Resolution) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, resolution := range resolutions {
		o := t.owners[resolution.TransactionId]
		if t.group.GetIntents().RecordDecision(resolution) || o != nil && o.isLogged || t.hasAdmittedPrepare(resolution) {
			t.queueResolution(resolution.TransactionId, resolution.CommitTimestamp)
		}
		if o != nil {
			for _, locked := range o.keys {
				locked.lastDecision = resolution
			}
			t.removeOwner(o)
		}
	}
	t.advanceQueues()
}

// hasAdmittedPrepare reports whether an aborted transaction is about to get intents.
func (t *Table) hasAdmittedPrepare(resolution *storepb.Resolution) bool {
	if resolution.CommitTimestamp == 0 {
		for admitted := range t.prepares {
			if admitted.transaction.Id == resolution.TransactionId {
				return true
			}
		}
	}
	return false
}

func (t *Table) queueResolution(transactionID, commitTimestamp uint64) {
	t.unloggedResolutions[transactionID] = max(t.unloggedResolutions[transactionID], commitTimestamp)
	t.scheduleResolutions()
}

func (t *Table) scheduleResolutions() {
	if t.resolveTimer == nil {
		t.resolveTimer = time.AfterFunc(resolveDelay, func() {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			t.resolveTimer = nil
			t.logResolutions()
		})
	}
}

// logResolutions proposes the queued resolutions, ahead of every prepare that is admitted later.
func (t *Table) logResolutions() {
	folds := t.queueFolds()
	if len(t.unloggedResolutions) == 0 {
		return
	}
	request := &storepb.ResolveRequest{GroupId: t.group.ID()}
	if len(folds) > 0 {
		request.Folds, request.FoldTerm = folds, t.term
	}
	for transactionID, timestamp := range t.unloggedResolutions {
		request.Resolutions = append(request.Resolutions, &storepb.Resolution{TransactionId: transactionID, CommitTimestamp: timestamp})
	}
	clear(t.unloggedResolutions)
	t.log.ProposeLazily(t.group.EncodeResolve(request))
}

// resolveSpilledKey proposes the resolution of key if a decided transaction has a spilled intent on it.
func (t *Table) resolveSpilledKey(key []byte, state mvcc.KeyState) {
	for _, found := range state.Spilled {
		if timestamp, isDecided := found.Owner.GetDecision(); isDecided {
			t.log.ProposeLazily(mvcc.EncodeCommand(mvcc.CommandResolveInKeyOrder, &storepb.ResolveRequest{
				GroupId: t.group.ID(), AwaitedKey: key,
				Resolutions: []*storepb.Resolution{{TransactionId: found.Owner.Record.Id, CommitTimestamp: timestamp}},
			}))
		}
	}
}

// Undo applies request to the locks of its transaction, and fences its requests that have yet to arrive.
//
// A request with HasNoIntents gets no log entry of its own. If a later table might still restore its locks, Undo reports isPending,
// and passes the result of logging the transaction's record to done, possibly under the mutex.
func (t *Table) Undo(request *storepb.UndoRequest, done func(result []byte, err error)) (isPending bool, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err := t.checkAvailable(); err != nil || request.Transaction.GetId() == 0 {
		return false, err
	}
	o := t.getOrAddOwner(request.Transaction)
	// Without a grant here, the locks may be those of a leader that has replaced this one.
	isPending = request.HasNoIntents && (o.isLogged || len(o.grants) == 0)
	o.undoneSequence = max(o.undoneSequence, request.ThroughSequence)
	if o.waiter != nil && o.waiter.sequence <= request.ThroughSequence {
		t.cancelWait(o)
	}
	t.removeLocks(o, nil, func(held *lock) bool {
		if held.sequence <= request.AfterSequence || held.sequence > request.ThroughSequence {
			return false
		}
		// A restarted statement may not write its new keys again, nor those that are gone. Their locks would block inserts.
		isKept := request.KeepsLocks && held.kind != storepb.Insert && !held.isRowGone
		held.kind = held.kind.GetLockMode().GetLockKind()
		return !isKept
	})
	if isPending {
		t.logOwners([]*owner{o}, done)
	} else if o.isLogged {
		t.logOwners([]*owner{o}, nil)
	}
	t.advanceQueues()
	return isPending, nil
}

// releaseLocks is removeLocks for a transaction that goes on. A later table must not restore the locks beside those of their next owners.
func (t *Table) releaseLocks(o *owner, key []byte, isSelected func(*lock) bool) {
	t.removeLocks(o, key, isSelected)
	if o.isLogged {
		t.logOwners([]*owner{o}, nil)
	}
	t.advanceQueues()
}
