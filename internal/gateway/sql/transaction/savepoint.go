package transaction

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
	"ordex.invalid/ordex.git/internal/gateway/sql/settings"
)

const (
	maxSavepointCount = 10_000
	savepointBytes    = 512
	// releaseTimeout bounds how long an error waits for the release of locks before it is reported.
	releaseTimeout = time.Second
)

// restoreFunc returns one component of a transaction to a savepoint. It is idempotent.
type restoreFunc func(context.Context) error

// savepoint is what ROLLBACK TO restores. The snapshot is not part of it.
type savepoint struct {
	name string
	// components are restored in order, by an error already, which lets the others of a deadlock go on.
	components []restoreFunc
	settings   settings.Savepoint
	writes     kv.Savepoint
	// schemaChanges is nil if the transaction had none.
	schemaChanges *ddl.Savepoint
	// totalBytes is the memory of this savepoint and the earlier ones.
	totalBytes int
	// deferredKeyBytes is the memory of its deferred checks that the transaction still counts as its own.
	deferredKeyBytes int
}

// saveComponents lists all state that a savepoint restores, apart from the catalog.
func (t *Transaction) saveComponents(added *savepoint) []restoreFunc {
	// Table locks precede the writes, whose undo tells meta that the earlier reports of those locks are outdated.
	return []restoreFunc{t.savePortals(), t.saveSettings(added.settings), t.saveObjectLocks(), t.saveWrites(added.writes), t.saveAdvisoryLocks()}
}

// restoreComponents restores every component, and returns the first error.
func (s *savepoint) restoreComponents(ctx context.Context) (err error) {
	for _, restore := range s.components {
		err = cmp.Or(err, restore(ctx))
	}
	return err
}

func (t *Transaction) savePortals() restoreFunc {
	lastNumber := t.portals.GetLastNumber()
	return func(context.Context) error {
		t.portals.CloseAfter(lastNumber)
		return nil
	}
}

func (t *Transaction) saveSettings(saved settings.Savepoint) restoreFunc {
	return func(context.Context) error {
		t.settings.RollBackTo(saved)
		return nil
	}
}

// AddSavepoint runs SAVEPOINT.
func (t *Transaction) AddSavepoint(ctx context.Context, name string) (err error) {
	if len(t.savepoints) >= maxSavepointCount {
		return sqlerror.Newf(pgerrcode.ProgramLimitExceeded, "a transaction can have at most %d unreleased savepoints", maxSavepointCount)
	}
	added := savepoint{name: name, settings: t.settings.GetSavepoint(), deferredKeyBytes: t.effects.foreignKeys.GetSizeBytes()}
	if t.schemaChanges != nil {
		added.schemaChanges, err = t.schemaChanges.TakeSavepoint(ctx)
		if err != nil {
			return err
		}
	}
	if t.writes != nil {
		added.writes = t.writes.GetSavepoint()
	}
	var previous savepoint
	if len(t.savepoints) > 0 {
		previous = t.savepoints[len(t.savepoints)-1]
	}
	added.components = t.saveComponents(&added)
	added.totalBytes = previous.totalBytes + savepointBytes + added.writes.CountAddedBytes(previous.writes)
	if len(t.savepoints) == 0 || previous.settings != added.settings {
		added.totalBytes += t.settings.GetValueBytes()
	}
	if added.schemaChanges != nil {
		added.totalBytes += added.schemaChanges.EstimateAddedBytes(previous.schemaChanges)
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

// retainCheckedKeys charges the savepoints for checkedBytes of keys that have left the transaction's deferred checks, but not theirs.
func (t *Transaction) retainCheckedKeys(checkedBytes int) {
	for i := range t.savepoints {
		saved := &t.savepoints[i]
		retainedBytes := min(saved.deferredKeyBytes, checkedBytes)
		saved.totalBytes, saved.deferredKeyBytes = saved.totalBytes+retainedBytes, saved.deferredKeyBytes-retainedBytes
	}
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
	t.savepoints = t.savepoints[:index+1]
	if err := target.restoreComponents(ctx); err != nil {
		return err
	}
	if err := t.restoreSchema(target.schemaChanges); err != nil {
		return err
	}
	t.setStatus(StatusInBlock)
	return nil
}

// RunInSavepoint calls run, which runs whole statements, also in an implicit transaction. If run fails, it undoes those and
// returns the error as failure. After err, the transaction must fail or return to an earlier savepoint.
func (t *Transaction) RunInSavepoint(ctx context.Context, run func() error) (failure, err error) {
	const name = "" // No SQL identifier is empty.
	if err := t.AddSavepoint(ctx, name); err != nil {
		return nil, err
	}
	if failure = run(); failure != nil && ctx.Err() == nil {
		defer t.setStatus(t.GetStatus())
		t.keyChanges = nil
		// The variables of the caller keep the rows that run has read.
		reads := t.effects.reads
		err = t.RollBackTo(ctx, name)
		t.effects.reads = reads
	}
	return failure, cmp.Or(err, t.ReleaseSavepoint(name), context.Cause(ctx))
}

// releaseAfterError releases the locks after target without waiting for ROLLBACK TO. It also restores the settings, so that
// a later timeout does not apply to that statement.
func (t *Transaction) releaseAfterError(target savepoint) {
	ctx, cancel := context.WithTimeout(context.Background(), releaseTimeout)
	defer cancel()
	_ = target.restoreComponents(ctx) // ROLLBACK TO repeats it.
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
