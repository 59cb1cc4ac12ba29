package ddl

import (
	"context"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/kv"
)

const buildPollInterval = 100 * time.Millisecond

// WaitForIndexBuild returns once the index is public or removed. It also returns if a migration has locked the table, since
// the build then waits for that lock, and deadlocks are detected only if the caller does too.
func (m *Manager) WaitForIndexBuild(ctx context.Context, locker Locker, tableID, indexID uint32) error {
	for {
		isBuilding := false
		err := m.WithSnapshot(ctx, func(reader *kv.Reader) error {
			indexes := reader.Snapshot().Catalog.GetTable(tableID).GetIndexes()
			isBuilding = !m.isTableLocked(tableID) && slices.ContainsFunc(indexes, func(index *metapb.Index) bool { return index.Id == indexID && index.Name == "" })
			return nil
		})
		if err != nil || !isBuilding {
			return err
		}
		// A build that waits for the table's writers has locked its index.
		initialLocks := locker.GetLocks().GetSavepoint()
		if err := locker.LockObjects(ctx, metapb.ModeAccessShare, indexID); err != nil {
			return err
		}
		locker.GetLocks().RollBackTo(initialLocks)
		if wait.Sleep(ctx, buildPollInterval) != nil {
			return context.Cause(ctx)
		}
	}
}
