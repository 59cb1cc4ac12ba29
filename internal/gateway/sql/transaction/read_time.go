package transaction

import (
	"context"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// isReadingPast reports whether the current or the next snapshot is at ordex.read_time, or imported.
func (t *Transaction) isReadingPast() bool {
	return t.settings.Current.ReadTime != nil || t.importedTimestamp != 0 || t.schema != nil && t.reader.Snapshot().PresentCatalog != nil
}

func (t *Transaction) takeSnapshot(ctx context.Context) error {
	if t.importedTimestamp != 0 {
		return t.reader.BeginAt(ctx, t.importedTimestamp)
	}
	if readTime := t.settings.Current.ReadTime; readTime != nil {
		return t.reader.BeginPast(ctx, *readTime)
	}
	return t.reader.Begin(ctx)
}

// FollowReadTime follows a change of ordex.read_time.
func (t *Transaction) FollowReadTime() error {
	switch {
	case t.HasChanges():
		return sqlerror.New(pgerrcode.ActiveSQLTransaction, "ordex.read_time cannot change in a transaction that has written")
	case !t.hasSnapshotPerStatement() && (t.isSnapshotUsed || len(t.savepoints) > 0):
		return sqlerror.New(pgerrcode.ActiveSQLTransaction, "at this isolation level, ordex.read_time must be set before any query or savepoint")
	case !t.isSnapshotUsed:
		t.dropSnapshot()
	}
	return nil
}
