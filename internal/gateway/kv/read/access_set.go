package read

import (
	"maps"
	"slices"
	"sync"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/data/encoding"
)

// maxAccessHashCount bounds a keySet, and so the size of a commit record.
const maxAccessHashCount = 1024

// keySet has key prefixes by index. Beyond maxAccessHashCount, the index with the most stands for all its keys.
type keySet struct {
	// indexes has a nil set for a whole index.
	indexes   map[uint32]map[uint64]struct{}
	hashCount int
}

// add adds a prefix, or the whole index if hash is 0.
func (s *keySet) add(indexID uint32, hash uint64) {
	if s.indexes == nil {
		s.indexes = map[uint32]map[uint64]struct{}{}
	}
	hashes, isKnown := s.indexes[indexID]
	s.hashCount -= len(hashes)
	switch {
	case hash == 0:
		hashes = nil
	case !isKnown:
		hashes = map[uint64]struct{}{hash: {}}
	case hashes != nil:
		hashes[hash] = struct{}{}
	}
	s.indexes[indexID], s.hashCount = hashes, s.hashCount+len(hashes)
	if s.hashCount > maxAccessHashCount {
		s.add(slices.MaxFunc(slices.Sorted(maps.Keys(s.indexes)), func(a, b uint32) int { return len(s.indexes[a]) - len(s.indexes[b]) }), 0)
	}
}

// addRead adds the longest prefix that covers a point, for which end is nil, or a span.
func (s *keySet) addRead(start, end []byte) {
	length := len(start)
	if end != nil {
		for length = 0; length < min(len(start), len(end)) && start[length] == end[length]; {
			length++
		}
	}
	var longest uint64
	encoding.VisitPrefixHashes(start[:max(length, encoding.IndexIDLength)], func(hash uint64) { longest = hash })
	s.add(encoding.GetIndexID(start), longest)
}

func (s *keySet) encode() (indexes []*metapb.IndexAccess) {
	for indexID, hashes := range s.indexes {
		indexes = append(indexes, &metapb.IndexAccess{IndexId: indexID, PrefixHashes: slices.Collect(maps.Keys(hashes))})
	}
	return indexes
}

// AccessSet has the keys that a SERIALIZABLE transaction has read and written, which meta validates at its commit.
// At other levels it is nil, and its methods do nothing. Any goroutine may call them.
type AccessSet struct {
	mutex         sync.Mutex
	reads, writes keySet
	// lockedReads are those of constraints after a savepoint. They need no validation while the transaction keeps their locks.
	lockedReads  keySet
	hasSavepoint bool
	// viewIDs has the views whose definitions the reads depend on.
	viewIDs []uint32
}

func (a *AccessSet) update(change func()) {
	if a != nil {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		change()
	}
}

// TrackAccess makes the reader add the reads of its next statement to a, which may be nil.
func (r *Reader) TrackAccess(a *AccessSet, isCheckingConstraint, hasSavepoint bool) {
	r.access, r.isCheckingConstraint = a, isCheckingConstraint
	a.update(func() { a.hasSavepoint = hasSavepoint })
}

func (a *AccessSet) addBatch(b *Batch) {
	a.update(func() {
		target := &a.reads
		if b.reader.isCheckingConstraint {
			if !a.hasSavepoint {
				return
			}
			target = &a.lockedReads
		}
		for index := range b.items {
			target.addRead(b.GetItem(index))
		}
	})
}

// AddLockedRead adds a key whose existence a lock request checks.
func (a *AccessSet) AddLockedRead(key []byte) {
	a.update(func() {
		if a.hasSavepoint {
			a.lockedReads.addRead(key, nil)
		}
	})
}

// AddView adds a view through which a statement reads.
func (a *AccessSet) AddView(id uint32) {
	a.update(func() {
		if !slices.Contains(a.viewIDs, id) {
			a.viewIDs = append(a.viewIDs, id)
		}
	})
}

// ListViews returns the catalog entries of those views at snapshot.
func (a *AccessSet) ListViews(snapshot *Snapshot) (views []*metapb.Table) {
	a.update(func() {
		for _, id := range a.viewIDs {
			if view := snapshot.Catalog.GetTable(id); view != nil {
				views = append(views, view)
			}
		}
	})
	return views
}

// AddWrite adds a written key with each of its prefixes.
func (a *AccessSet) AddWrite(key []byte) {
	a.update(func() {
		indexID := encoding.GetIndexID(key)
		if !encoding.HasWholePrefix(key) {
			a.writes.add(indexID, 0)
		}
		encoding.VisitPrefixHashes(key, func(hash uint64) { a.writes.add(indexID, hash) })
	})
}

// AddCatalogChange adds all keys of the changed tables as writes, since a new column changes rows without writing them.
func (a *AccessSet) AddCatalogChange(change *metapb.CatalogChange) {
	a.update(func() {
		for _, changed := range change.GetTables() {
			for _, index := range changed.Table.GetIndexes() {
				a.writes.add(index.Id, 0)
			}
		}
	})
}

// ReleaseLocks follows ROLLBACK TO. The client still knows what the constraints have reported.
func (a *AccessSet) ReleaseLocks() {
	a.update(func() {
		for indexID, hashes := range a.lockedReads.indexes {
			if hashes == nil {
				a.reads.add(indexID, 0)
			}
			for hash := range hashes {
				a.reads.add(indexID, hash)
			}
		}
		a.lockedReads = keySet{}
	})
}

// HidesNewKey reports whether a duplicate of key that is newer than the snapshot must be a conflict, since it could
// contradict an earlier read, or a later one after ROLLBACK TO.
func (a *AccessSet) HidesNewKey(key []byte) (isHidden bool) {
	a.update(func() {
		hashes, isKnown := a.reads.indexes[encoding.GetIndexID(key)]
		isHidden = a.hasSavepoint || isKnown && hashes == nil
		encoding.VisitPrefixHashes(key, func(hash uint64) {
			_, isRead := hashes[hash]
			isHidden = isHidden || isRead
		})
	})
	return isHidden
}

// Encode returns the set for a commit after reads at snapshot, or nil if the transaction has changed nothing.
func (a *AccessSet) Encode(snapshot *Snapshot, changesCatalog bool) (access *metapb.SerializableAccess) {
	a.update(func() {
		if len(a.writes.indexes) == 0 && !changesCatalog {
			return
		}
		access = &metapb.SerializableAccess{ReadTimestamp: snapshot.Timestamp, Writes: a.writes.encode()}
		for _, read := range a.reads.encode() {
			// Nobody else writes an index that the transaction has created.
			if read.TableId = snapshot.Catalog.FindTableID(read.IndexId); read.TableId != 0 {
				access.Reads = append(access.Reads, read)
			}
		}
	})
	return access
}
