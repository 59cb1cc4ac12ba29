package session

import (
	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/kv"
)

var _ expr.LockSession = functionHost{}

func newAdvisoryKey(lock expr.AdvisoryLock) metapb.AdvisoryKey {
	key := metapb.AdvisoryKey{Value: lock.Value, PartCount: uint32(lock.ArgumentCount), Mode: storepb.LockMode_LOCK_MODE_UPDATE}
	if lock.IsShared {
		key.Mode = storepb.LockMode_LOCK_MODE_SHARE
	}
	return key
}

func (h functionHost) AcquireAdvisoryLock(lock expr.AdvisoryLock) (bool, error) {
	return h.transaction.AcquireAdvisoryLock(h.getContext(),
		kv.AdvisoryRequest{Key: newAdvisoryKey(lock), ProcessID: h.backend.ProcessID, IsForSession: lock.IsForSession, Waits: lock.Waits})
}

func (h functionHost) ReleaseAdvisoryLock(lock expr.AdvisoryLock) (wasHeld bool, err error) {
	key := newAdvisoryKey(lock)
	err = h.transaction.ReleaseAdvisoryLocks(h.getContext(), func(locks *kv.AdvisoryLocks) (err error) {
		wasHeld, err = locks.Unlock(h.getContext(), key)
		return err
	})
	if err == nil && !wasHeld {
		h.sendWarning(pgerrcode.Warning, "you don't own a lock of type "+key.GetModeName())
	}
	return wasHeld, err
}

func (h functionHost) ReleaseAllAdvisoryLocks() error {
	return h.transaction.ReleaseAllAdvisoryLocks(h.getContext())
}

// CheckShortResult implements planner.LockTaker.
func (h functionHost) CheckShortResult() error { return h.transaction.GetWrites().CheckShortResult() }

func (h functionHost) ListLocks() ([]*metapb.LockStatus, error) {
	return h.engine.registry.ListLocks(h.getContext(), &metapb.LockListRequest{IncludesGranted: true})
}

func (h functionHost) ListBlockers(processID int32) ([]int32, error) {
	return h.engine.registry.ListBlockers(h.backend, processID)
}

func (p *portal) runLockTable(node *pg.LockStmt, isLast bool) error {
	p.command = "LOCK TABLE"
	if isLast && !p.transaction.IsSnapshotUsed() && !p.transaction.HasEarlierLocks() {
		return sqlerror.New(pgerrcode.NoActiveSQLTransaction, "LOCK TABLE can only be used in transaction blocks")
	}
	return p.transaction.LockTables(p.getContext(), node)
}
