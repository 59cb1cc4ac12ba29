package ddl

import (
	"context"
	"log/slog"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/wait"
)

// undoStep repeats undo, which removes what a failed statement has committed, until it succeeds or gives 40001 because
// that is gone. It waits up to rollbackTimeout, after which the attempts go on in the background.
func (m *Manager) undoStep(undo func(context.Context) error) {
	ctx, done := m.client.Context(), make(chan struct{})
	m.client.Go(func() {
		defer close(done)
		for err := undo(ctx); err != nil && !sqlerror.HasCode(err, pgerrcode.SerializationFailure); err = undo(ctx) {
			if wait.Sleep(ctx, rollbackTimeout) != nil {
				return
			}
			slog.Warn("repeating the removal of a failed schema change", "error", err)
		}
	})
	select {
	case <-done:
	case <-time.After(rollbackTimeout):
	}
}
