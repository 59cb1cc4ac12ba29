package ddl

import (
	"context"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/gateway/kv"
)

// lockTable makes the writers of a table wait until the transaction ends. Correctness does not depend on it: the
// commit is refused if the table was written all the same.
func (s *statement) lockTable(tableID uint32) error {
	transactionID := s.host.GetWrites().GetID()
	isLocked, err := s.host.LockTable(s.ctx, tableID, func() error {
		s.fenceRemovals = append(s.fenceRemovals, &metapb.FenceChange{TableId: tableID, TransactionId: transactionID, IsRemoval: true})
		return s.manager.changeFences(s.ctx, &metapb.FenceChange{TableId: tableID, TransactionId: transactionID})
	})
	if isLocked {
		s.scanTimestamps[tableID] = s.host.GetReader().Snapshot().Timestamp
	}
	return err
}

// GetScanTimestamp returns the snapshot that followed the last table lock, or 0.
func (t *Transaction) GetScanTimestamp() (latest uint64) {
	for _, timestamp := range t.scanTimestamps {
		latest = max(latest, timestamp)
	}
	return latest
}

func (m *Manager) changeFences(ctx context.Context, changes ...*metapb.FenceChange) error {
	if len(changes) == 0 {
		return nil
	}
	return m.commitChange(ctx, func(*kv.Snapshot) (*metapb.CatalogChange, error) { return &metapb.CatalogChange{Fences: changes}, nil })
}

// removeAbandonedFences removes the write fences whose transaction no longer pins its snapshot. Their locks ended with it.
func (m *Manager) removeAbandonedFences(ctx context.Context) error {
	var removals []*metapb.FenceChange
	view := m.client.Mirror.GetLatestView()
	for _, table := range view.Catalog.Tables {
		if fence := table.WriteFence; fence != nil && fence.Timestamp <= view.GCWatermark {
			removals = append(removals, &metapb.FenceChange{TableId: table.Id, TransactionId: fence.TransactionId, IsRemoval: true})
		}
	}
	return m.changeFences(ctx, removals...)
}
