package ddl

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/kv"
)

// A pause of a table's updates is a barrier that refuses no commit. Its waiters poll it and join no lock queue, so they are
// never the victims of a deadlock. In turn, it is a lease, and is suspended while its statement waits long for a lock.
const (
	pausePollInterval    = 50 * time.Millisecond
	pauseRenewalInterval = time.Second
	pauseLeaseDuration   = 3 * time.Second
	// The lock wait that suspends a pause doubles with each suspension, so that a stream of long transactions ends too.
	minPausedLockWait = time.Second
	maxPausedLockWait = 8 * time.Second
)

// UpdatePause is a running pause of one table.
type UpdatePause struct {
	manager *Manager
	// change sets the barrier.
	change atomic.Pointer[metapb.WriteBarrierChange]
	// Resume ends the pause.
	Resume func()
}

// PauseAllWriters makes inserts, NOWAIT and SKIP LOCKED wait too. It needs cluster version 5.
func (p *UpdatePause) PauseAllWriters(ctx context.Context) error {
	change := proto.CloneOf(p.change.Load())
	change.PausesAllWriters = true
	p.change.Store(change)
	return p.manager.renewPause(ctx, change)
}

// PauseUpdates pauses the updates of a table for a transaction that holds the table's lock. Another goroutine calls
// getLockWait for the duration of the statement's current lock wait. The caller must call Resume, even after an error.
func (m *Manager) PauseUpdates(ctx context.Context, tableID uint32, transactionID uint64, getLockWait func() time.Duration) (*UpdatePause, error) {
	pause := &UpdatePause{manager: m}
	pause.change.Store(&metapb.WriteBarrierChange{TableId: tableID, TransactionId: transactionID, AdmitsWriters: true})
	removal := &metapb.WriteBarrierChange{TableId: tableID, TransactionId: transactionID, IsRemoval: true}
	err := m.changeWriteBarriers(ctx, pause.change.Load())
	renewalContext, cancel := context.WithCancel(m.client.Context())
	done := make(chan struct{})
	go func() {
		defer close(done)
		renewalTime, lockWaitLimit, isSuspended := time.Now(), minPausedLockWait, false
		for wait.Sleep(renewalContext, pausePollInterval) == nil {
			// If a change fails, the lease expires. A canceled one could follow the final removal.
			if lockWait := getLockWait(); !isSuspended && lockWait > lockWaitLimit {
				isSuspended, lockWaitLimit = true, min(2*lockWaitLimit, maxPausedLockWait)
				_ = m.changeWriteBarriers(m.client.Context(), removal)
			} else if isSuspended && lockWait < minPausedLockWait || !isSuspended && time.Since(renewalTime) > pauseRenewalInterval {
				isSuspended, renewalTime = false, time.Now()
				_ = m.renewPause(m.client.Context(), pause.change.Load())
			}
		}
	}()
	pause.Resume = func() {
		cancel()
		m.undoStep(func(ctx context.Context) error {
			<-done
			return m.changeWriteBarriers(ctx, removal)
		})
	}
	return pause, err
}

// renewPause leaves the barrier of another transaction, which has the table's lock if this one has lost it.
func (m *Manager) renewPause(ctx context.Context, pause *metapb.WriteBarrierChange) error {
	return m.CommitChange(ctx, func(snapshot *kv.Snapshot) (*metapb.CatalogChange, error) {
		if barrier := snapshot.Catalog.GetTable(pause.TableId).GetWriteBarrier(); barrier != nil && barrier.TransactionId != pause.TransactionId {
			return nil, nil
		}
		return &metapb.CatalogChange{WriteBarriers: []*metapb.WriteBarrierChange{pause}}, nil
	})
}

// PauseLeases has the last renewal that a gateway has seen of each table's pause. The zero value is empty.
type PauseLeases struct {
	mutex    sync.Mutex
	renewals map[uint32]pauseRenewal
}

type pauseRenewal struct {
	timestamp    uint64
	observedTime time.Time
}

func (l *PauseLeases) isExpired(tableID uint32, barrier *metapb.WriteBarrier) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.renewals == nil {
		l.renewals = map[uint32]pauseRenewal{}
	}
	if l.renewals[tableID].timestamp < barrier.Timestamp {
		l.renewals[tableID] = pauseRenewal{barrier.Timestamp, time.Now()}
	}
	return time.Since(l.renewals[tableID].observedTime) > pauseLeaseDuration
}

// WaitForUpdatePause returns once the table's updates are not paused. It removes a pause whose lease has expired.
func (m *Manager) WaitForUpdatePause(ctx context.Context, tableID uint32, leases *PauseLeases) error {
	for {
		var barrier *metapb.WriteBarrier
		err := m.WithSnapshot(ctx, func(reader *kv.Reader) error {
			barrier = reader.Snapshot().Catalog.GetTable(tableID).GetWriteBarrier()
			return nil
		})
		if err != nil || !barrier.GetAdmitsWriters() {
			return err
		}
		if leases.isExpired(tableID, barrier) {
			return m.changeWriteBarriers(ctx, &metapb.WriteBarrierChange{TableId: tableID, TransactionId: barrier.TransactionId, IsRemoval: true})
		}
		if wait.Sleep(ctx, pausePollInterval) != nil {
			return context.Cause(ctx)
		}
	}
}

func (m *Manager) changeWriteBarriers(ctx context.Context, changes ...*metapb.WriteBarrierChange) error {
	if len(changes) == 0 {
		return nil
	}
	return m.CommitChange(ctx, func(*kv.Snapshot) (*metapb.CatalogChange, error) {
		return &metapb.CatalogChange{WriteBarriers: changes}, nil
	})
}

// removeAbandonedWriteBarriers removes the write barriers whose transaction no longer pins its snapshot. Their locks ended with it.
func (m *Manager) removeAbandonedWriteBarriers(ctx context.Context) error {
	var removals []*metapb.WriteBarrierChange
	view := m.client.Mirror.GetLatestView()
	for _, table := range view.Catalog.Tables {
		if barrier := table.WriteBarrier; barrier != nil && barrier.Timestamp <= view.GCWatermark {
			removals = append(removals, &metapb.WriteBarrierChange{TableId: table.Id, TransactionId: barrier.TransactionId, IsRemoval: true})
		}
	}
	return m.changeWriteBarriers(ctx, removals...)
}
