package ddl

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

const (
	// stagingTableName is exempt from meta's check for duplicate names.
	stagingTableName = ""
	// rollbackTimeout bounds the wait for the removal of a transaction's building indexes.
	rollbackTimeout = 5 * time.Second
)

// Host is the SQL transaction to which a Transaction belongs.
type Host interface {
	SequenceAssigner
	// DelayWriters makes the writers of tables wait, except those for which a later LockObjects waits.
	DelayWriters(ctx context.Context, tableIDs ...uint32) error
	// LockParents is LockObjects with ModeSchemaChange. If that wait is part of a deadlock, it waits only for the writers, and reports admitsRowLocks.
	LockParents(ctx context.Context, tableIDs ...uint32) (admitsRowLocks bool, err error)
	// GetReader returns the reader at the transaction's snapshot.
	GetReader() *kv.Reader
	// GetWrites returns the transaction's writes, which it begins if there are none.
	GetWrites() *kv.Transaction
	// UnpinSnapshot ends all reads and writes. The current statement must be the only one of the transaction.
	UnpinSnapshot()
	// ApplySearchPath returns schema with the session's search path.
	ApplySearchPath(schema *catalog.Catalog) *catalog.Catalog
	// GetPrincipal returns the current user, and GetLoginPrincipal the session user.
	GetPrincipal() *catalog.Principal
	GetLoginPrincipal() *catalog.Principal
	// MayChangeSnapshot reports whether the isolation level lets the current statement move to a later snapshot.
	MayChangeSnapshot() bool
	IsReadCommitted() bool
	// RenewSnapshot moves to a later snapshot if it may.
	RenewSnapshot(ctx context.Context) error
	// RecordAssignment adds to the result of ListAssignments.
	RecordAssignment(assignment SequenceAssignment)
	// GetCopyTimestamp returns the first snapshot at which a write of another table read the table, or 0.
	GetCopyTimestamp(tableID uint32) uint64
	// IsCopyOutdated reports whether another transaction has replaced the table, its rows or its columns since such a read.
	IsCopyOutdated(committed *catalog.Table) bool
	HasWritten(tableID uint32) bool
	SendNotice(notice *sqlerror.Error)
	// HasPendingKeyChecks reports whether checks of foreign keys will run before the commit.
	HasPendingKeyChecks() bool
	// ValidateForeignKey checks the existing rows, under the catalog with the changes so far.
	ValidateForeignKey(reference *catalog.Reference) error
}

// Transaction holds the uncommitted schema changes of one SQL transaction.
type Transaction struct {
	manager       *Manager
	host          Host
	schema        *catalog.Catalog
	changes       map[uint32]*pendingChange
	objectChanges map[uint32]objectChange
	// baseVersion is that of the committed catalog from which schema derives.
	baseVersion uint64
	// unstagedSplitKeys has an entry for each new index that has no ranges yet.
	unstagedSplitKeys map[uint32][][]byte
	stagingTables     []*catalog.Table
	// buildingIndexIDs lists the indexes that this transaction may have added to meta.
	buildingIndexIDs []uint32
	droppedCounters  []string
	// retiredCounters has the next value that the commit requires of each replaced counter.
	retiredCounters map[string]uint64
	// alteredCounterIDs has the counters of the sequences whose options the transaction has set, even to the same values.
	alteredCounterIDs []uint32
	// addedForeignKeys has those of the latest statement.
	addedForeignKeys []foreignKeyName
	// truncation is that of the latest TRUNCATE.
	truncation Truncation
	// settings is nil unless the transaction has changed those of the database.
	settings *metapb.DatabaseSettings
}

// pendingChange is the uncommitted change of one table.
type pendingChange struct {
	// committed is the version that the commit replaces, or nil for a new table.
	committed *catalog.Table
	// working is nil for a dropped table.
	working *catalog.Table
	// keepsWriters reports that concurrent writers of committed write correctly for working too.
	keepsWriters bool
	isTruncated  bool
	// isRebasable reports that only replaceTableRebasably has changed the table.
	isRebasable bool
	// isMoved reports that a statement has changed the name of the table's schema.
	isMoved bool
	// hasWritesOfEarlierIdentity reports that the replica identity has changed after the transaction wrote the table.
	hasWritesOfEarlierIdentity bool
	// isOnlyReferenced reports that the table would keep its writers, but for the new foreign keys that refer to it.
	isOnlyReferenced bool
	// keepsRowLocks reports that the commit does not wait for the transactions that have only locked rows of such a table.
	keepsRowLocks bool
	// scanTimestamp is the oldest snapshot on whose rows the change relies, or 0. lockTimestamp follows the table's write
	// barrier, or is 0 without a lock. The commit is refused if another transaction has written the table after either.
	scanTimestamp, lockTimestamp uint64
	// staleReadTimestamp is a snapshot before lockTimestamp at which a query has read the table, or 0.
	staleReadTimestamp uint64
}

// keepsPrimaryIndex reports whether the transaction reads the same stored rows as other transactions do.
func (c *pendingChange) keepsPrimaryIndex() bool {
	return c.committed != nil && c.working != nil && c.committed.GetPrimaryIndex().ID == c.working.GetPrimaryIndex().ID
}

func (c *pendingChange) isUnprotected() bool { return c.lockTimestamp == 0 && c.scanTimestamp == 0 }

// requireNoWritesAfter makes the change rely on the rows of the snapshot at timestamp.
func (c *pendingChange) requireNoWritesAfter(timestamp uint64) {
	c.scanTimestamp = min(cmp.Or(c.scanTimestamp, timestamp), timestamp)
}

// Begin returns an empty set of changes to schema, the catalog of the host's snapshot.
func (m *Manager) Begin(host Host, schema *catalog.Catalog) *Transaction {
	return &Transaction{
		manager: m, host: host, schema: schema, baseVersion: schema.Version,
		changes: map[uint32]*pendingChange{}, objectChanges: map[uint32]objectChange{}, unstagedSplitKeys: map[uint32][][]byte{},
		retiredCounters: map[string]uint64{},
	}
}

// GetCatalog returns the catalog with the changes so far.
func (t *Transaction) GetCatalog() *catalog.Catalog { return t.schema }

// replaceTable records that next takes the place of previous. Either may be nil.
func (t *Transaction) replaceTable(previous, next *catalog.Table, keepsWriters bool) {
	changed := cmp.Or(next, previous)
	if next == nil {
		t.setEntry(previous.ID, nil)
	} else {
		t.nameSequences(previous, next)
		next.BuildLayouts()
		t.putEntry(next)
	}
	change := t.changes[changed.ID]
	if change == nil {
		change = &pendingChange{committed: previous, keepsWriters: true}
		t.changes[changed.ID] = change
	}
	change.working, change.keepsWriters = next, change.keepsWriters && keepsWriters
	change.isOnlyReferenced, change.isRebasable = change.isOnlyReferenced && keepsWriters, false
	change.isMoved = change.isMoved || previous != nil && next != nil && previous.Schema != next.Schema
	if previous != nil && next != nil && !hasSameReplicaIdentity(previous, next) && t.host.HasWritten(next.ID) {
		change.hasWritesOfEarlierIdentity = true
	}
}

// replaceParent gives a new version to the parent of a new foreign key.
func (t *Transaction) replaceParent(parent *catalog.Table) {
	previous := t.changes[parent.ID]
	isOnlyReferenced := previous == nil || previous.keepsWriters || previous.isOnlyReferenced
	t.replaceTable(parent, parent.Clone(), false)
	t.changes[parent.ID].isOnlyReferenced = isOnlyReferenced
}

func (t *Transaction) isUnstaged(index *catalog.Index) bool {
	_, isUnstaged := t.unstagedSplitKeys[index.ID]
	return isUnstaged
}

// HasChanged reports whether the commit checks the version of table as part of the catalog change.
func (t *Transaction) HasChanged(table *catalog.Table) bool { return t.changes[table.ID] != nil }

// RequiresNoWrites reports whether the commit fails if another transaction writes to a changed table.
func (t *Transaction) RequiresNoWrites() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(t.changes)), func(change *pendingChange) bool { return change.scanTimestamp != 0 })
}

// dependOnRows precedes a scan whose result a change of table relies on. It reports whether there can be rows.
// parents are locked together with table.
func (s *statement) dependOnRows(table *catalog.Table, parents ...*catalog.Table) (mayHaveRows bool, err error) {
	change := s.changes[table.ID]
	if s.isUnstaged(table.GetPrimaryIndex()) {
		return false, nil
	}
	// No other transaction sees the rows of a table that this one created or truncated.
	if change.keepsPrimaryIndex() {
		// At a fixed snapshot, a lock would not undo the writes since.
		if s.host.MayChangeSnapshot() {
			// One request for all tables cannot deadlock with a writer of several.
			isScanned := func(other *pendingChange) bool {
				return other == change || !other.keepsWriters && (!other.isOnlyReferenced || slices.Contains(parents, other.working))
			}
			if err := s.lockTables(s.ctx, isScanned); err != nil {
				return false, err
			}
		}
		change.requireNoWritesAfter(s.host.GetReader().Snapshot().Timestamp)
	}
	return true, s.StageIndexes(s.ctx)
}

// StageIndexes gives ranges to the new indexes. It must precede every read or write of the transaction.
func (t *Transaction) StageIndexes(ctx context.Context) error {
	if len(t.unstagedSplitKeys) == 0 {
		return nil
	}
	change := &metapb.CatalogChange{SplitKeys: t.listSplitKeys()}
	for _, table := range t.schema.ListTables() {
		staging := table.Clone()
		staging.Indexes = slices.DeleteFunc(staging.Indexes, func(index *catalog.Index) bool { return !t.isUnstaged(index) })
		if len(staging.Indexes) == 0 {
			continue
		}
		for _, index := range staging.Indexes {
			t.markBuilding(index)
		}
		id, err := t.manager.reserveID(ctx)
		if err != nil {
			return err
		}
		staging.ID, staging.Version = id, 1
		staging.Schema, staging.Name, staging.Statistics = "", stagingTableName, nil
		tableChange, err := NewTableChange(nil, staging, false)
		if err != nil {
			return err
		}
		change.Tables, t.stagingTables = append(change.Tables, tableChange), append(t.stagingTables, staging)
	}
	clear(t.unstagedSplitKeys)
	if len(change.Tables) == 0 {
		return nil
	}
	if err := t.manager.CommitChange(ctx, func(*kv.Snapshot) (*metapb.CatalogChange, error) { return change, nil }); err != nil {
		return err
	}
	// A snapshot brings the new ranges to the gateway's routes.
	return t.manager.WithSnapshot(ctx, func(*kv.Reader) error { return nil })
}

func (t *Transaction) markBuilding(index *catalog.Index) {
	index.State, index.BuilderSnapshot = catalog.IndexBuilding, t.host.GetReader().Snapshot().Timestamp
	t.buildingIndexIDs = append(t.buildingIndexIDs, index.ID)
}

// listSplitKeys returns the split keys of the unstaged indexes that still exist.
func (t *Transaction) listSplitKeys() (keys [][]byte) {
	for _, table := range t.schema.ListTables() {
		for _, index := range table.Indexes {
			keys = append(keys, t.unstagedSplitKeys[index.ID]...)
		}
	}
	return keys
}

// PrepareCommit adds the changes to the host's writes, which the caller then commits.
func (t *Transaction) PrepareCommit(ctx context.Context) error {
	if err := t.waitForRemainingWriters(ctx); err != nil {
		return err
	}
	required, err := t.lockRepublishedTables(ctx)
	if err != nil {
		return err
	}
	if err := t.rebaseTablesOntoLatest(ctx); err != nil {
		return err
	}
	if err := t.adoptBoundDefinitions(ctx); err != nil {
		return err
	}
	change, err := t.buildChange()
	if err == nil {
		t.manager.requireTables(change, required)
		err = checkCatalogSize(t.manager.client.Mirror.GetLatestView().Catalog, change)
	}
	if err == nil {
		err = t.guardRequirements(change)
	}
	if err == nil && (len(change.Tables) > 0 || change.Settings != nil) {
		t.host.GetWrites().SetCatalogChange(change)
		t.declareWrites()
	}
	return err
}

func (t *Transaction) buildChange() (*metapb.CatalogChange, error) {
	change := &metapb.CatalogChange{SplitKeys: t.listSplitKeys(), Settings: t.settings}
	t.AddCounterChanges(change)
	var changes []*pendingChange
	for _, table := range t.stagingTables {
		changes = append(changes, &pendingChange{committed: table})
	}
	for _, pending := range t.changes {
		if pending.committed != nil || pending.working != nil {
			changes = append(changes, pending)
		}
	}
	for _, pending := range changes {
		if err := t.checkPublishable(pending); err != nil {
			return nil, err
		}
		tableChange, err := NewTableChange(pending.committed, t.markRewrite(pending), pending.keepsWriters)
		if err != nil {
			return nil, err
		}
		if next := tableChange.Table; pending.keepsRowLocks {
			previous := pending.committed
			next.OldestWritableVersion, next.OldestLockableVersion = next.Version, cmp.Or(previous.OldestLockableVersion, previous.OldestWritableVersion, previous.Version)
		}
		tableChange.ScanTimestamp = min(cmp.Or(pending.scanTimestamp, pending.lockTimestamp), cmp.Or(pending.lockTimestamp, pending.scanTimestamp))
		tableChange.RequiresNoWrites = tableChange.ScanTimestamp != 0
		tableChange.IsRewrite = pending.committed != nil && pending.working != nil && !pending.keepsPrimaryIndex() && !pending.isTruncated
		change.Tables = append(change.Tables, tableChange)
	}
	for _, pending := range t.objectChanges {
		objectChange, err := pending.encode()
		if err != nil {
			return nil, err
		}
		change.Tables = append(change.Tables, objectChange)
	}
	return change, nil
}

// Rollback removes what the transaction has added to meta. It is safe after a commit with an unknown
// outcome: it leaves public indexes alone, and otherwise makes that commit fail.
func (t *Transaction) Rollback() {
	if len(t.buildingIndexIDs) == 0 {
		return
	}
	indexIDs := t.buildingIndexIDs
	t.manager.undoStep(func(ctx context.Context) error {
		return t.manager.removeBuildingIndexes(ctx, func(_ *kv.Snapshot, index *catalog.Index) bool { return slices.Contains(indexIDs, index.ID) })
	})
}

// skipOrFail turns err into a notice if the statement has IF EXISTS or IF NOT EXISTS.
func (t *Transaction) skipOrFail(err error, isSkippable bool) error {
	if !isSkippable {
		return err
	}
	cause := sqlerror.Convert(err)
	code := pgerrcode.SuccessfulCompletion
	if slices.Contains([]string{pgerrcode.DuplicateTable, pgerrcode.DuplicateColumn, pgerrcode.DuplicateSchema, pgerrcode.DuplicateObject}, cause.Code) {
		code = cause.Code
	}
	t.host.SendNotice(sqlerror.New(code, cause.Message+", skipping"))
	return nil
}
