package ddl

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/wait"
)

// lockedTablePollInterval is the time between the attempts of an undo that gives errTableLocked.
const lockedTablePollInterval = 50 * time.Millisecond

// errTableLocked defers the removal of an unfinished index or constraint, since a new version of its table would fail the lock's holder.
var errTableLocked = errors.New("another transaction has locked the table")

// isTableLocked reports whether a transaction may have an uncommitted change of the table that stops its writers.
func (m *Manager) isTableLocked(tableID uint32) bool {
	view := m.client.Mirror.GetLatestView()
	return HasVersion3Lock(view.Catalog, tableID) || slices.ContainsFunc(view.Announcements.Locks, func(lock *metapb.ObjectLock) bool {
		return lock.State == metapb.LockGranted && lock.Excludes(0, tableID, metapb.ModeAccessShare)
	})
}

// undoStep repeats undo, which removes what a failed statement has committed, until it succeeds or gives 40001 because
// that is gone. It waits up to rollbackTimeout, or until errTableLocked, after which the attempts go on in the background.
func (m *Manager) undoStep(undo func(context.Context) error) {
	ctx, done := m.client.Context(), make(chan struct{})
	endWait := sync.OnceFunc(func() { close(done) })
	m.client.Go(func() {
		defer endWait()
		for err := undo(ctx); err != nil && !sqlerror.HasCode(err, pgerrcode.SerializationFailure); err = undo(ctx) {
			delay := rollbackTimeout
			if errors.Is(err, errTableLocked) {
				delay = lockedTablePollInterval
				endWait()
			} else if ctx.Err() == nil {
				slog.Warn("repeating the removal of a failed schema change", "error", err)
			}
			if wait.Sleep(ctx, delay) != nil {
				return
			}
		}
	})
	select {
	case <-done:
	case <-time.After(rollbackTimeout):
	}
}
