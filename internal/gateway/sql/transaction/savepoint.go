package transaction

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
	"ordex.invalid/ordex.git/internal/gateway/sql/foreignkey"
	"ordex.invalid/ordex.git/internal/gateway/sql/settings"
)

const (
	maxSavepointCount = 10_000
	savepointBytes    = 256
	// releaseTimeout bounds how long an error waits for the release of locks before it is reported.
	releaseTimeout = time.Second
)

// savepoint is what ROLLBACK TO restores. The snapshot is not part of it.
type savepoint struct {
	name string
	// lastPortalNumber is that of the last portal that was opened before it.
	lastPortalNumber                uint64
	settings                        settings.Savepoint
	writes                          kv.Savepoint
	advisoryLocks                   int
	writtenTableCount, writtenBytes int
	writtenTableIDCount             int
	// totalBytes is the memory of this savepoint and the earlier ones.
	totalBytes   int
	foreignKeys  foreignkey.Queue
	copiedTables []copiedTable
	// schemaChanges is nil if the transaction had none.
	schemaChanges *ddl.Savepoint
}

// AddSavepoint runs SAVEPOINT.
func (t *Transaction) AddSavepoint(ctx context.Context, name string) (err error) {
	if len(t.savepoints) >= maxSavepointCount {
		return sqlerror.Newf(pgerrcode.ProgramLimitExceeded, "a transaction can have at most %d unreleased savepoints", maxSavepointCount)
	}
	added := savepoint{
		name: name, lastPortalNumber: t.portals.GetLastNumber(), settings: t.settings.GetSavepoint(),
		writtenTableCount: len(t.writtenTables), writtenBytes: t.writtenBytes, foreignKeys: t.foreignKeys, copiedTables: t.copiedTables,
		writtenTableIDCount: len(t.ListWrittenTableIDs()),
	}
	if t.writes != nil {
		added.writes = t.writes.GetSavepoint()
	}
	if t.advisoryLocks != nil {
		added.advisoryLocks = t.advisoryLocks.GetSavepoint()
	}
	if t.schemaChanges != nil {
		added.schemaChanges, err = t.schemaChanges.TakeSavepoint(ctx)
		if err != nil {
			return err
		}
	}
	added.totalBytes = t.GetSavepointBytes() + savepointBytes
	if len(t.savepoints) == 0 || t.savepoints[len(t.savepoints)-1].settings != added.settings {
		added.totalBytes += t.settings.GetValueBytes()
	}
	if added.schemaChanges != nil {
		var previous *ddl.Savepoint
		if len(t.savepoints) > 0 {
			previous = t.savepoints[len(t.savepoints)-1].schemaChanges
		}
		added.totalBytes += added.schemaChanges.EstimateAddedBytes(previous)
	}
	t.savepoints = append(t.savepoints, added)
	t.settings.FixModes()
	return nil
}

// GetSavepointBytes estimates the memory of the savepoints, with the settings that they restore.
func (t *Transaction) GetSavepointBytes() int {
	if len(t.savepoints) == 0 {
		return 0
	}
	return t.savepoints[len(t.savepoints)-1].totalBytes
}

func (t *Transaction) findSavepoint(name string) (index int, err error) {
	for index, found := range slices.Backward(t.savepoints) {
		if found.name == name {
			return index, nil
		}
	}
	return 0, sqlerror.Newf(pgerrcode.InvalidSavepointSpecification, `savepoint "%s" does not exist`, name)
}

// ReleaseSavepoint removes the latest savepoint with name, and all later ones.
func (t *Transaction) ReleaseSavepoint(name string) error {
	index, err := t.findSavepoint(name)
	if err == nil {
		t.settings.Release(t.savepoints[index].settings)
		t.savepoints = t.savepoints[:index]
	}
	return err
}

// RollBackTo restores the latest savepoint with name. After an error the block is failed, and it can be called again.
func (t *Transaction) RollBackTo(ctx context.Context, name string) error {
	index, err := t.findSavepoint(name)
	if err != nil {
		return err
	}
	target := t.savepoints[index]
	t.savepoints, t.foreignKeys, t.copiedTables = t.savepoints[:index+1], target.foreignKeys, target.copiedTables
	t.restorePortalsAndSettings(target)
	t.writtenTables, t.writtenBytes = t.writtenTables[:target.writtenTableCount], target.writtenBytes
	if err := t.rollBackWritesAndFences(ctx, target); err != nil {
		return err
	}
	t.rollBackAdvisoryLocks(target.advisoryLocks)
	if err := t.restoreSchema(target.schemaChanges); err != nil {
		return err
	}
	t.setStatus(StatusInBlock)
	return nil
}

// releaseAfterError follows an error. The locks after target are released without waiting for ROLLBACK TO,
// which lets the others of a deadlock go on.
func (t *Transaction) releaseAfterError(target savepoint) {
	t.restorePortalsAndSettings(target)
	ctx, cancel := context.WithTimeout(context.Background(), releaseTimeout)
	defer cancel()
	_ = t.rollBackWritesAndFences(ctx, target) // ROLLBACK TO repeats it.
	t.rollBackAdvisoryLocks(target.advisoryLocks)
}

func (t *Transaction) rollBackWritesAndFences(ctx context.Context, target savepoint) (err error) {
	t.withdrawWrittenTables(target.writtenTableIDCount)
	if t.writes != nil {
		err = t.writes.RollBackTo(ctx, target.writes)
	}
	if err == nil && t.schemaChanges != nil {
		err = t.schemaChanges.RemoveFencesAfter(ctx, target.schemaChanges)
	}
	return err
}

// restorePortalsAndSettings also follows an error, so that a timeout which was set after target does not
// apply to ROLLBACK TO.
func (t *Transaction) restorePortalsAndSettings(target savepoint) {
	t.portals.CloseAfter(target.lastPortalNumber)
	t.settings.RollBackTo(target.settings)
}

func (t *Transaction) restoreSchema(target *ddl.Savepoint) error {
	switch {
	case target != nil:
		t.schemaChanges.RollBackTo(target)
	case t.schemaChanges != nil:
		t.schemaChanges.Rollback()
		t.schemaChanges = nil
	}
	if !t.HasSnapshot() {
		return nil
	}
	return t.loadCatalog()
}
