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
func (m *Manager) WaitForIndexBuild(ctx context.Context, tableID, indexID uint32) error {
	for {
		isBuilding := false
		err := m.withSnapshot(ctx, func(reader *kv.Reader) error {
			stored := reader.Snapshot().Catalog.GetTable(tableID)
			if fence := stored.GetWriteFence(); fence == nil || fence.AdmitsWriters {
				isBuilding = slices.ContainsFunc(stored.GetIndexes(), func(index *metapb.Index) bool { return index.Id == indexID && index.Name == "" })
			}
			return nil
		})
		if err != nil || !isBuilding {
			return err
		}
		if wait.Sleep(ctx, buildPollInterval) != nil {
			return context.Cause(ctx)
		}
	}
}
