package transaction

import (
	"context"
	"slices"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

func (t *Transaction) acquireTableLock(ctx context.Context, tableID uint32, mode storepb.LockMode) error {
	key := metapb.AdvisoryKey{Value: int64(tableID), PartCount: metapb.TableLockPartCount, Mode: mode}
	_, err := t.AcquireAdvisoryLock(ctx, kv.AdvisoryRequest{Key: key, ProcessID: t.ProcessID, Waits: true})
	return err
}

// LockTable implements ddl.Host.
func (t *Transaction) LockTable(ctx context.Context, tableID uint32, setFence func() error) error {
	if err := t.acquireTableLock(ctx, tableID, storepb.LockMode_LOCK_MODE_UPDATE); err != nil {
		return err
	}
	if err := setFence(); err != nil || !t.MayChangeSnapshot() {
		return err
	}
	t.dropSnapshot()
	_, err := t.GetCatalog(ctx)
	return err
}

// waitForSchemaChange waits while a schema change has locked table. It then returns kv.ErrRestartStatement if the
// statement can run again under the new catalog.
func (t *Transaction) waitForSchemaChange(ctx context.Context, table *catalog.Table) error {
	fence := t.reader.Snapshot().Catalog.GetTable(table.ID).GetWriteFence()
	if fence == nil || fence.TransactionId == t.GetID() || slices.Contains(t.awaitedFences, fence.Timestamp) {
		return nil
	}
	if err := t.acquireTableLock(ctx, table.ID, storepb.LockMode_LOCK_MODE_SHARE); err != nil {
		return err
	}
	t.awaitedFences = append(t.awaitedFences, fence.Timestamp)
	if t.MayChangeSnapshot() {
		return kv.ErrRestartStatement
	}
	return nil
}
