package store

import (
	"context"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/intents"
	"ordex.invalid/ordex.git/internal/store/reads"
)

func (s *server) newReadService() (*reads.Service, error) {
	return reads.NewService(reads.Config{
		IsSimulated: s.config.Network != nil,
		Storage:     reads.Storage{Source: s.engine, DB: s.db, Caches: s.caches},
		Waiter:      readWaiter{s},
		BufferBytes: s.memory.getReadBufferBytes(),
		WideRows:    s.engine.WideRows,
		CoreCount:   machine.GetCoreCount(),
	})
}

// readWaiter implements reads.Waiter.
type readWaiter struct{ server *server }

func getRequiredPosition(group readwire.Group) replication.Position {
	return replication.Position{Term: group.RequiredTerm, Index: group.RequiredIndex}
}

func (w readWaiter) TryApply(group readwire.Group) bool {
	replica := w.server.host.GetReplica(group.ID)
	return replica != nil && replica.TryApply(getRequiredPosition(group))
}

func (w readWaiter) WaitApplied(ctx context.Context, group readwire.Group) error {
	return w.server.waitApplied(ctx, group.ID, getRequiredPosition(group))
}

func (w readWaiter) FetchStatuses(ctx context.Context, transactions []*intents.Transaction, timestamp uint64) error {
	return w.server.statuses.fetch(ctx, transactions, timestamp)
}
