package replication

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"ordex.invalid/ordex.git/internal/base/invariant"
	"ordex.invalid/ordex.git/internal/base/machine"
)

const (
	// maxApplyBytes bounds one call of StateMachine.Apply.
	maxApplyBytes = 1 << 20
	// maxLoopApplyBytes bounds the work that a store's loop does itself, to some ten small prepares.
	maxLoopApplyBytes = 2 << 10
	// maxInlineApplyBytes bounds the work that TryApply, and the loops of meta and of a store with few cores, do themselves.
	maxInlineApplyBytes = 64 << 10
	// maxBacklogBytes is how far a group may commit ahead of its background apply.
	// Beyond it the loop waits, which slows the leader down.
	maxBacklogBytes = 16 << 20
)

// applier feeds the log to the state machine. It keeps its own position, apart
// from Raft's commit index, so that a reader can advance it without the loop.
type applier struct {
	replica      *Replica
	stateMachine StateMachine
	applied      atomic.Pointer[Position]
	// progress, if not nil, is closed when a waiting reader should try again.
	progress  atomic.Pointer[chan struct{}]
	isStopped atomic.Bool

	// mutex excludes the other state machine calls. It is held throughout a
	// snapshot restore, so readers only ever try to take it.
	mutex sync.Mutex
	// admittedEpoch is the epoch whose log the applied state is known to match, or 0.
	admittedEpoch uint32
	entries       []Entry
	claimed       []proposal
	// isOnLoop leaves the replies to flushLinks, so that those of all groups share a write.
	isOnLoop bool
}

func (a *applier) unlock() {
	a.mutex.Unlock()
	a.notifyReaders()
}

func (a *applier) notifyReaders() {
	if a.progress.Load() == nil {
		return
	}
	if channel := a.progress.Swap(nil); channel != nil {
		close(*channel)
	}
}

func (a *applier) getProgressChannel() <-chan struct{} {
	for {
		if channel := a.progress.Load(); channel != nil {
			return *channel
		}
		a.progress.CompareAndSwap(nil, new(make(chan struct{})))
	}
}

// reload reads the applied position from the state machine.
func (a *applier) reload() { a.applied.Store(new(a.stateMachine.GetAppliedPosition())) }

func (a *applier) stop() {
	a.mutex.Lock()
	defer a.unlock()
	a.isStopped.Store(true)
}

// applyBatch applies entries toward a committed position, and reports whether it
// applied any. The caller holds mutex.
func (a *applier) applyBatch(committed Position, maxBytes uint64, allowOversized bool) bool {
	r := a.replica
	if a.isStopped.Load() || r.host.ctx.Err() != nil || a.isHalted() {
		return false
	}
	applied := r.GetAppliedPosition()
	logged, err := r.log.ReadBetween(applied.Term, applied.Index, committed.Term, committed.Index, maxBytes)
	r.host.stopOnError(err)
	if len(logged) == 0 || !allowOversized && uint64(len(logged[0].GetData())) > maxBytes {
		return false
	}
	for _, entry := range logged {
		command := Entry{Position: getEntryPosition(entry)}
		if entry.GetType() == raftpb.EntryNormal {
			command.Data = entry.GetData()
		}
		a.entries = append(a.entries, command)
	}
	if invariant.IsShared() {
		a.assertSameEntries(committed)
	}
	a.claimed = r.proposals.claim(a.entries, a.claimed)
	err = a.stateMachine.Apply(a.entries)
	if err != nil {
		r.host.stopUnlessHalted(fmt.Errorf("apply the entries of group %d after %v: %w", r.groupID, applied, err))
		failProposals(a.claimed, ErrStopped)
	} else {
		a.applied.Store(new(a.entries[len(a.entries)-1].Position))
		appliedEntries.Add(float64(len(a.entries)))
		for i := range a.claimed {
			p := &a.claimed[i]
			p.finish(p.position, a.entries[p.position.Index-applied.Index-1].Result, nil)
			if a.isOnLoop && p.output != nil {
				r.host.scheduleFlush(p.output)
			}
		}
		if !a.isOnLoop {
			flushOutputs(a.claimed)
		}
	}
	clear(a.entries)
	clear(a.claimed)
	a.entries, a.claimed = a.entries[:0], a.claimed[:0]
	return err == nil
}

// applyAll applies the log up to Raft's commit position. The caller holds mutex.
func (a *applier) applyAll(committed Position) {
	for a.applyBatch(committed, maxApplyBytes, true) {
		a.notifyReaders()
	}
	if applied := a.replica.GetAppliedPosition(); applied.Index < committed.Index && !a.isStopped.Load() && !a.isHalted() {
		a.replica.host.stopOnError(fmt.Errorf("the log of group %d does not continue its applied position %v", a.replica.groupID, applied))
	}
}

// applyCommitted leaves large batches to a goroutine, so that groups apply in
// parallel, and a bulk load does not delay the appends that reads wait for.
func (m *member) applyCommitted() {
	a := &m.applier
	committed := m.committed
	backlogBytes, widestBytes := m.backlogBytes, int64(m.widestBacklogBytes)
	isApplied := m.GetAppliedPosition().Index >= committed.Index
	if isApplied {
		m.backlogBytes, m.widestBacklogBytes = 0, 0
	}
	if isApplied || m.isRestoring || m.isApplyingInBackground && backlogBytes < maxBacklogBytes {
		a.notifyReaders()
		return
	}
	m.backlogBytes, m.widestBacklogBytes = 0, 0
	a.mutex.Lock()
	isSmall := backlogBytes <= maxLoopApplyBytes || (m.groupID == metaGroupID || !machine.HasCoresForWorkers()) && backlogBytes <= maxInlineApplyBytes
	if isSmall && !a.isApplySlow() || m.isApplyingInBackground {
		a.isOnLoop = true
		a.applyAll(committed)
		a.isOnLoop = false
		a.unlock()
		return
	}
	// The goroutine takes over the mutex, so the state cannot be wiped before it starts.
	m.isApplyingInBackground = true
	m.host.applyingBytes.Add(widestBytes)
	m.host.goroutines.Go(func() {
		a.applyAll(committed)
		m.host.applyingBytes.Add(-widestBytes)
		a.unlock()
		m.host.inbox.addTask(func() {
			m.isApplyingInBackground = false
			m.markDirty()
		})
	})
}

func (a *applier) observeAppend(entries []*raftpb.Entry) {
	if observer, isObserver := a.stateMachine.(AppendObserver); isObserver && len(entries) > 0 && entries[len(entries)-1].GetType() == raftpb.EntryNormal {
		observer.ObserveAppend(entries[len(entries)-1].GetData())
	}
}

func (a *applier) isApplySlow() bool {
	bulk, isBulk := a.stateMachine.(BulkStateMachine)
	return isBulk && bulk.IsApplySlow()
}

// applyForReader applies one batch toward a position that a reader calls committed.
func (a *applier) applyForReader(committed Position, maxBytes uint64, allowOversized bool) bool {
	if !a.replica.log.Holds(committed.Term, committed.Index) || !a.mutex.TryLock() {
		return false
	}
	// A position of an earlier epoch may lie in a part of the log that the
	// current epoch has discarded.
	if committed.Epoch() >= a.admittedEpoch && a.applyBatch(committed, maxBytes, allowOversized) {
		a.unlock()
		return true
	}
	// Readers are not notified, or two that cannot progress would wake each other
	// forever. One that found the mutex taken is woken by the loop.
	a.mutex.Unlock()
	return false
}

// GetAppliedPosition returns the position of the last applied entry.
func (r *Replica) GetAppliedPosition() Position { return *r.applier.applied.Load() }

// TryApply applies the log up to a position known to be committed, on the
// calling goroutine, if that needs no waiting and little work. It reports
// whether the position is applied.
func (r *Replica) TryApply(committed Position) bool {
	return r.GetAppliedPosition().Covers(committed) ||
		r.applier.applyForReader(committed, maxInlineApplyBytes, false) && r.GetAppliedPosition().Covers(committed)
}

// WaitApplied returns once a position known to be committed is applied. It
// needs no leader if the log holds the position.
func (r *Replica) WaitApplied(ctx context.Context, committed Position) error {
	for !r.GetAppliedPosition().Covers(committed) {
		progress := r.applier.getProgressChannel()
		if r.applier.applyForReader(committed, maxApplyBytes, true) || r.GetAppliedPosition().Covers(committed) {
			continue
		}
		if r.applier.isStopped.Load() {
			return ErrStopped
		}
		if r.applier.isHalted() {
			return ErrHalted
		}
		select {
		case <-progress:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
