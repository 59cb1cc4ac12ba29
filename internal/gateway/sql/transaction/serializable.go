package transaction

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
	"ordex.invalid/ordex.git/internal/gateway/sql/objectlock"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
)

// Steady writes would fail every attempt of a SERIALIZABLE transaction that reads them, so a repeatedly refused one locks their tables.
const (
	// A conflict adds 1 to the score, or half of maxConflictScore if the whole index was read.
	maxConflictScore = 8
	// Below minConcurrentCommitCount commits during an attempt, a retry has a fair chance without locks.
	minConcurrentCommitCount = 16
	// starvationLockTimeout bounds the time for which writers queue behind a request that an idle transaction blocks.
	starvationLockTimeout = 500 * time.Millisecond
	// The mode conflicts with itself, since two holders that both write would deadlock.
	starvationLockMode = metapb.ModeShareRowExclusive
)

// readConflicts describes the session's consecutive refusals of transactions with the same first query.
type readConflicts struct {
	queryHash uint64
	score     int
	tableIDs  []uint32
}

// trackAccess precedes the reads and writes of each statement. Foreign keys and schema changes protect their reads with locks.
func (t *Transaction) trackAccess(isCheckingConstraint bool) {
	if t.access == nil && t.settings.Current.IsSerializable() && !t.isAtVersion3() {
		t.access = &kv.AccessSet{}
		if t.writes != nil {
			t.writes.TrackAccess(t.access)
		}
	}
	if t.access != nil {
		t.reader.TrackAccess(t.access, isCheckingConstraint, len(t.savepoints) > 0)
	}
}

// trackViews adds the views that statement uses, and those under them, to the reads of a SERIALIZABLE transaction.
func (t *Transaction) trackViews(statement *planner.Statement) {
	if t.access == nil {
		return
	}
	viewIDs := map[uint32]bool{}
	for _, access := range statement.Accesses {
		visitTables(t.schema, access.Entry, viewIDs, func(uint32) {})
	}
	for id := range viewIDs {
		t.access.AddView(id)
	}
}

// PrepareSerializable precedes each attempt of a client's query.
func (t *Transaction) PrepareSerializable(ctx context.Context, text string) error {
	if t.isSnapshotUsed || !t.settings.Current.IsSerializable() || t.settings.Current.IsReadOnly {
		return nil
	}
	if queryHash := xxhash.Sum64String(text); queryHash != t.readConflicts.queryHash {
		t.readConflicts = readConflicts{queryHash: queryHash}
	}
	if t.readConflicts.score < maxConflictScore {
		return nil
	}
	// Another conflict must precede the next use of the locks.
	t.readConflicts.score = maxConflictScore - 1
	if _, err := t.GetCatalog(ctx); err != nil {
		return err
	}
	initial := t.locks.GetSavepoint()
	err := t.prepareLockWait(ctx)
	if err == nil {
		err = t.locks.Acquire(ctx, objectlock.Request{ObjectIDs: t.readConflicts.tableIDs, Mode: starvationLockMode, Timeout: starvationLockTimeout})
	}
	t.dropSnapshot()
	if sqlerror.HasCode(err, pgerrcode.LockNotAvailable) || sqlerror.HasCode(err, pgerrcode.DeadlockDetected) {
		t.locks.RollBackTo(initial)
		return nil
	}
	t.saveStatementStart()
	return err
}

// checkIsolationLevel refuses a level that the cluster cannot validate yet.
func (t *Transaction) checkIsolationLevel() error {
	if t.settings.Current.IsSerializable() && t.isAtVersion3() {
		return ddl.NewUpgradeRequiredError("SERIALIZABLE")
	}
	return nil
}

// recordReadConflict follows a commit, whose result is err.
func (t *Transaction) recordReadConflict(err error) {
	if err == nil {
		t.readConflicts = readConflicts{}
	}
	conflict, isConflict := errors.AsType[*kv.ReadConflictError](err)
	if !isConflict || conflict.ConcurrentCommitCount < minConcurrentCommitCount {
		return
	}
	// A role must not stop the writers of a table that it may only read.
	table := t.committedSchema.GetEntry(conflict.Read.GetTableId())
	if table == nil || t.GetPrincipal().CheckAny(table, getLockPrivileges(starvationLockMode)) != nil {
		return
	}
	t.readConflicts.tableIDs = appendUnique(slices.Clone(t.readConflicts.tableIDs), table.GetID())
	slices.Sort(t.readConflicts.tableIDs)
	if len(conflict.Read.PrefixHashes) == 0 {
		t.readConflicts.score += maxConflictScore / 2
	} else {
		t.readConflicts.score++
	}
}
