// Package ddl runs the statements that change the catalog.
//
// Schema changes are transactional. A Transaction edits a private copy of its snapshot's catalog, and
// its edits reach meta in the commit record of its writes, as one compare-and-set of table versions.
// Two things cannot wait for the commit. Both appear to other sessions as building indexes, which no
// query reads and whose names are not taken:
//
//   - A new table needs ranges before its transaction can read or write it. They are created under a
//     nameless staging table, from which the real table takes them over at the commit.
//   - CREATE INDEX as a transaction of its own is online: every writer maintains the index while a bulk job
//     builds it.
//
// ADD CHECK and SET NOT NULL as transactions of their own are online too (online_check.go).
//
// Any other change that relies on the rows, such as an index or a constraint inside a larger
// transaction, reads them at a snapshot, and its commit is refused if the table was written since. So that
// it is not, the transaction first locks the table against writers (table_lock.go). It also locks every table whose
// open writers its commit would invalidate, and every sequence that it alters (sequence_lock.go).
//
// A rollback removes its building indexes. Those of a gateway that died are removed by any other,
// once the GC watermark has passed the snapshot that their transaction had pinned, or their job has ended.
// A pending constraint is removed as soon as meta regards its gateway as dead.
//
// Package roles has the statements about roles and privileges, and package jobs has imports, backups and restores.
package ddl

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/bulk"
	"ordex.invalid/ordex.git/internal/gateway/exec"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/objectlock"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
)

// IDCounterName is the counter of table, index, object and sequence IDs.
const IDCounterName = metapb.CatalogIDCounter

// Manager decodes and changes the catalog for all sessions of a gateway.
type Manager struct {
	pastCatalogs pastCatalogCache

	// Locks has the gateway's locks of tables and sequences.
	Locks *objectlock.Manager

	client *kv.Client
	pool   *exec.MemoryPool
	jobs   *bulk.Client
	latest atomic.Pointer[catalog.Catalog]
	// decodeMutex keeps the sessions that meet a new version together from each decoding a copy. It guards
	// previous, the last catalog other than latest that was used.
	decodeMutex sync.Mutex
	previous    *catalog.Catalog
	// renamedTableIDs has the tables that differ from their descriptors in latest, by renameAmbiguousSequences. decodeMutex guards it.
	renamedTableIDs []uint32
	// privateVersionCount numbers the catalogs that hold uncommitted changes.
	privateVersionCount atomic.Uint64
}

// NewManager returns a manager whose scans draw on pool.
func NewManager(client *kv.Client, pool *exec.MemoryPool) *Manager {
	manager := &Manager{Locks: objectlock.NewManager(client), client: client, pool: pool, jobs: bulk.NewClient(client.Cluster)}
	manager.latest.Store(catalog.New(0, nil))
	return manager
}

// LoadCatalog returns the catalog of snapshot. It decodes only the tables that have changed.
func (m *Manager) LoadCatalog(snapshot *kv.Snapshot) (*catalog.Catalog, error) {
	if snapshot.PresentCatalog != nil {
		return m.loadPastCatalog(snapshot)
	}
	return m.DecodeCatalog(snapshot.Catalog)
}

// GetLatestCatalog returns the newest catalog that has been loaded.
func (m *Manager) GetLatestCatalog() *catalog.Catalog { return m.latest.Load() }

// DecodeArchivedCatalog decodes a catalog that may be of another cluster, and so must not meet the cached ones.
func DecodeArchivedCatalog(source *feed.Catalog) (*catalog.Catalog, error) {
	return NewCatalogDecoder()(source)
}

// NewCatalogDecoder returns a DecodeCatalog with a cache of its own.
func NewCatalogDecoder() func(*feed.Catalog) (*catalog.Catalog, error) {
	var decoder Manager
	decoder.latest.Store(catalog.New(0, nil))
	return decoder.DecodeCatalog
}

// DecodeCatalog is LoadCatalog for the catalog of any view.
func (m *Manager) DecodeCatalog(source *feed.Catalog) (*catalog.Catalog, error) {
	latest := m.latest.Load()
	if latest.Version == source.Version {
		return latest, nil
	}
	m.decodeMutex.Lock()
	defer m.decodeMutex.Unlock()
	latest = m.latest.Load()
	for _, known := range []*catalog.Catalog{latest, m.previous} {
		if known != nil && known.Version == source.Version {
			return known, nil
		}
	}
	var entries []catalog.Entry
	for _, stored := range source.Tables {
		if stored.Name == stagingTableName && !stored.IsObject {
			continue
		}
		entry := latest.GetEntry(stored.Id)
		if entry == nil || entry.GetVersion() != stored.Version || slices.Contains(m.renamedTableIDs, stored.Id) {
			var err error
			entry, err = catalog.DecodeEntry(stored.Id, stored.Version, stored.Definition)
			if err != nil {
				return nil, err
			}
			if table, isTable := entry.(*catalog.Table); isTable {
				table.OldestWritableVersion, table.IsUnverified = stored.OldestWritableVersion, stored.IsUnverified
				if stored.OldestWritableVersion != 0 {
					table.OldestLockableVersion = stored.OldestLockableVersion
				}
			}
		}
		entries = append(entries, entry)
	}
	result, renamedTableIDs := renameAmbiguousSequences(catalog.NewFromEntries(source.Version, entries))
	planner.MigrateCatalog(result)
	m.previous = result
	if result.Version > latest.Version {
		m.previous, m.renamedTableIDs = m.latest.Swap(result), renamedTableIDs
	}
	return result, nil
}

func (m *Manager) reserveID(ctx context.Context) (uint32, error) {
	id, err := m.client.ReserveCounter(ctx, IDCounterName, 1)
	return uint32(id), err
}

// ReserveIDs returns count unused IDs.
func (m *Manager) ReserveIDs(ctx context.Context, count int) ([]uint32, error) {
	first, err := m.client.ReserveCounter(ctx, IDCounterName, uint64(count))
	ids := make([]uint32, count)
	for i := range ids {
		ids[i] = uint32(first) + uint32(i)
	}
	return ids, err
}

// WithSnapshot calls use with a reader at a fresh snapshot.
func (m *Manager) WithSnapshot(ctx context.Context, use func(*kv.Reader) error) error {
	reader := m.client.NewReader()
	defer reader.End()
	if err := reader.Begin(ctx); err != nil {
		return err
	}
	return use(reader)
}

// CommitChange commits, on its own, the change that build derives from a fresh snapshot. It starts
// again if another change comes first. build returns nil if there is nothing to change.
func (m *Manager) CommitChange(ctx context.Context, build func(*kv.Snapshot) (*metapb.CatalogChange, error)) error {
	for {
		isConflict := false
		err := m.WithSnapshot(ctx, func(reader *kv.Reader) error {
			change, err := build(reader.Snapshot())
			if change == nil || err != nil {
				return err
			}
			if err := checkCatalogSize(reader.Snapshot().Catalog, change); err != nil {
				return err
			}
			transaction := m.client.BeginTransaction(reader)
			defer transaction.Rollback()
			transaction.SetCatalogChange(change)
			err = transaction.Commit(ctx)
			isConflict = sqlerror.HasCode(err, pgerrcode.SerializationFailure)
			return err
		})
		if !isConflict {
			return err
		}
	}
}

// tableEdit describes an immediate change of a committed table.
type tableEdit struct {
	// apply changes a copy of the table's current version.
	apply func(schema *catalog.Catalog, table *catalog.Table) error
	// keepsWriters lets the transactions that wrote to the previous version commit.
	keepsWriters bool
	// isFirstStep refuses a table or column that was renamed since the statement resolved it. A retry resolves the names again.
	isFirstStep bool
	// hasLock is false for an edit that gives errTableLocked in place of a wait for the table's lock.
	hasLock bool
}

// buildEditChange returns the change that applies edit to the version of target at snapshot, which may have another name.
func (m *Manager) buildEditChange(snapshot *kv.Snapshot, target *catalog.Table, edit tableEdit) (*metapb.CatalogChange, error) {
	if !edit.hasLock && m.isTableLocked(target.ID) {
		return nil, errTableLocked
	}
	schema, err := m.LoadCatalog(snapshot)
	if err != nil {
		return nil, err
	}
	current, found := schema.GetEntry(target.ID).(*catalog.Table)
	if !found || edit.isFirstStep && !keepsNames(target, current) {
		return nil, NewConcurrentChangeError(target)
	}
	next := current.Clone()
	if err := edit.apply(schema, next); err != nil {
		return nil, err
	}
	tableChange, err := NewTableChange(current, next, edit.keepsWriters)
	change := &metapb.CatalogChange{Tables: []*metapb.TableChange{tableChange}}
	GuardAddedNames(change, []catalog.Entry{current})
	return change, err
}

// keepsNames reports whether next, a later version of previous, has its name and those of its columns.
func keepsNames(previous, next *catalog.Table) bool {
	sharedColumns := next.Columns[:min(len(previous.Columns), len(next.Columns))]
	return previous.GetKey() == next.GetKey() && slices.EqualFunc(previous.Columns, sharedColumns, func(a, b catalog.Column) bool { return a.Name == b.Name })
}

// editTable commits edit on the current version of target.
func (m *Manager) editTable(ctx context.Context, target *catalog.Table, edit tableEdit) error {
	return m.CommitChange(ctx, func(snapshot *kv.Snapshot) (*metapb.CatalogChange, error) {
		return m.buildEditChange(snapshot, target, edit)
	})
}

// editUnlockedTable is editTable for a step of the statement. It locks target only for that step.
func (s *statement) editUnlockedTable(target *catalog.Table, edit tableEdit) error {
	edit.hasLock = true
	return commitWithTableLock(s.ctx, s.host, target.ID, edit.keepsWriters, func() error { return s.manager.editTable(s.ctx, target, edit) })
}

// NewConcurrentChangeError returns the 40001 of a change that is based on an outdated version of entry.
func NewConcurrentChangeError(entry catalog.Entry) error {
	return sqlerror.Newf(pgerrcode.SerializationFailure, `%s "%s" was changed by a concurrent transaction`, entry.GetKind(), entry.GetName())
}

// NewTableChange returns the change from previous, nil for a new table, to next, nil for a dropped one.
func NewTableChange(previous, next *catalog.Table, keepsWriters bool) (*metapb.TableChange, error) {
	change := &metapb.TableChange{}
	if previous != nil {
		change.TableId, change.ExpectedVersion = previous.ID, previous.Version
	}
	if next == nil {
		return change, nil
	}
	definition, err := next.EncodeDescriptor()
	change.TableId = next.ID
	change.Table = &metapb.Table{Id: next.ID, Name: next.GetKey(), Version: change.ExpectedVersion + 1, Definition: definition}
	change.Table.ImplicitNames = catalog.ListImplicitNames(next)
	if keepsWriters && previous != nil {
		change.Table.OldestWritableVersion = cmp.Or(previous.OldestWritableVersion, previous.Version)
		change.Table.OldestLockableVersion = previous.OldestLockableVersion
	}
	for _, index := range next.Indexes {
		stored := &metapb.Index{Id: index.ID}
		if index.State == catalog.IndexPublic {
			stored.Name = catalog.JoinName(next.Schema, index.Name)
		}
		change.Table.Indexes = append(change.Table.Indexes, stored)
	}
	return change, err
}

// removeAbandonedIndexes removes the building indexes whose transaction can no longer commit, or whose job has ended.
func (m *Manager) removeAbandonedIndexes(ctx context.Context, jobs []*metapb.Job) error {
	if err := m.removeAbandonedChecks(ctx); err != nil {
		return err
	}
	err := m.removeBuildingIndexes(ctx, func(snapshot *kv.Snapshot, index *catalog.Index) bool {
		if index.BuilderJobID == 0 {
			return index.BuilderSnapshot < snapshot.GCWatermark
		}
		// A job after the last one may have begun since they were listed.
		return len(jobs) > 0 && index.BuilderJobID <= jobs[len(jobs)-1].Id &&
			!slices.ContainsFunc(jobs, func(job *metapb.Job) bool { return job.Id == index.BuilderJobID && job.IsOpen() })
	})
	if errors.Is(err, errTableLocked) {
		return nil
	}
	return err
}

// removeBuildingIndexes removes the selected building indexes, and the staging tables that hold them. It gives
// errTableLocked if it has left those of a locked table.
func (m *Manager) removeBuildingIndexes(ctx context.Context, isSelected func(*kv.Snapshot, *catalog.Index) bool) error {
	var lockError error
	err := m.CommitChange(ctx, func(snapshot *kv.Snapshot) (*metapb.CatalogChange, error) {
		var changes []*metapb.TableChange
		var errs error
		lockError = nil
		for _, stored := range snapshot.Catalog.Tables {
			if !slices.ContainsFunc(stored.Indexes, func(index *metapb.Index) bool { return index.Name == "" }) {
				continue
			}
			previous, err := catalog.DecodeDescriptor(stored.Id, stored.Version, stored.Definition)
			if err != nil {
				return nil, err
			}
			next := previous.Clone()
			next.Indexes = slices.DeleteFunc(next.Indexes, func(index *catalog.Index) bool {
				return index.State == catalog.IndexBuilding && isSelected(snapshot, index)
			})
			if len(next.Indexes) == len(previous.Indexes) {
				continue
			}
			if m.isTableLocked(stored.Id) {
				lockError = errTableLocked
				continue
			}
			if len(next.Indexes) == 0 {
				next = nil
			}
			// An open writer may still add entries to the index, whose ranges outlast its snapshot.
			change, err := NewTableChange(previous, next, true)
			changes, errs = append(changes, change), errors.Join(errs, err)
		}
		if len(changes) == 0 {
			return nil, nil
		}
		return &metapb.CatalogChange{Tables: changes}, errs
	})
	return cmp.Or(err, lockError)
}
