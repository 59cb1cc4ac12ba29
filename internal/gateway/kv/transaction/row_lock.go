package transaction

import (
	"bytes"
	"context"

	"ordex.invalid/ordex.git/internal/api/storepb"
)

// maxLockedRowBytes bounds the reply of LockRow, which no query reserves. A larger row is read at the snapshot.
const maxLockedRowBytes = 32 << 10

// lockedRow is the row that the current attempt of a statement has locked and then read, so that it has no conflict.
type lockedRow struct {
	*storepb.LockedRow
	key     []byte
	groupID uint32
	// reservation is zero unless the lock is in mode ESCROW.
	reservation       escrowUpdate
	isReservationUsed bool
}

// IsRowLockPending implements read.Transaction.
func (t *Transaction) IsRowLockPending() bool { return t.statement.SingleRowKind != 0 }

// ForgetLockedRow implements read.Transaction.
func (t *Transaction) ForgetLockedRow() { t.statement.SingleRowKind, t.lockedRow = 0, lockedRow{} }

// LockRow implements read.Transaction. The version may be above the snapshot, which it does not replace.
func (t *Transaction) LockRow(ctx context.Context, key, program []byte) (*storepb.LockedRow, error) {
	var err error
	switch {
	case t.lockedRow.LockedRow != nil:
	case t.statement.EscrowUpdate != nil:
		err = t.reserveRow(ctx, key, program)
	case !t.mayHaveIntent(key) && !t.HasDeferredUpdate(key, nil):
		err = t.acquireRow(ctx, t.statement.SingleRowKind, key, &storepb.RowRead{Program: program})
	}
	if err != nil {
		return nil, t.Fail(err)
	}
	if !bytes.Equal(t.lockedRow.key, key) {
		t.ForgetLockedRow()
	}
	return t.lockedRow.LockedRow, nil
}

func (t *Transaction) acquireRow(ctx context.Context, kind storepb.WriteKind, key []byte, rowRead *storepb.RowRead) error {
	rowRead.MaxBytes = maxLockedRowBytes
	f := &flush{transaction: t, statement: t.statement, kind: flushWrites, isUnlogged: true, rowRead: rowRead}
	// No row has a key above the size limit.
	if t.waitForTasks(ctx, 0) != nil || f.buffer.add(kind, key, nil) != nil {
		return t.err
	}
	write := &f.buffer.writes[0]
	requests, err := f.acquire(ctx, []*bufferedWrite{write}, nil)
	if err != nil {
		return err
	}
	if requests[0].outcome.Row == nil {
		t.statement.isRowUnqualified = requests[0].outcome.IsRowUnqualified
		return nil
	}
	t.lockedRow = lockedRow{LockedRow: requests[0].outcome.Row, key: f.buffer.getKey(write), groupID: write.groupID}
	return t.checkCatalogOf(ctx, t.lockedRow.LockedRow)
}

// checkCatalogOf restarts the statement unless its plan can read row (I2).
func (t *Transaction) checkCatalogOf(ctx context.Context, row *storepb.LockedRow) error {
	snapshot := t.reader.Snapshot()
	if row.Timestamp <= snapshot.Timestamp {
		return nil
	}
	if row.CatalogVersion != snapshot.Catalog.Version && t.client.Mirror.GetLatestView().Timestamp < row.Timestamp {
		if _, err := t.client.getLatestTimestamp(ctx); err != nil {
			return err
		}
	}
	if t.client.Mirror.GetLatestView().Catalog.Version != snapshot.Catalog.Version {
		return ErrRestartStatement
	}
	return nil
}
