package mvcc

import (
	"bytes"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/btree"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/rowcache"
)

const (
	// intentOverheadBytes approximates the memory of an intent in the B-tree beyond its key and value. It decides
	// what spills, so it is part of the state machine.
	intentOverheadBytes = 96
	filterBits          = 512
	btreeDegree         = 16
)

// intent is one provisional write. It is immutable. Its kind is Insert if it supersedes no live
// version, and so leaves no garbage.
type intent struct {
	storepb.Write
	owner    *Transaction
	sequence uint32
	// previous is the owner's earlier write of the key in the B-tree, which its running statement may still read.
	previous *intent
}

// pivots are the search keys of one goroutine, so that a search allocates nothing.
type pivots struct{ lower, upper intent }

// intentTable holds the transactions of a group and the intents that are in memory. The goroutine
// that applies is the only writer, and reads without the lock.
type intentTable struct {
	// filter has a bit for the prefix of each intent in tree, so that most reads skip the lock.
	filter                 [filterBits / 64]atomic.Uint64
	runCount, spilledCount atomic.Int32

	mutex        sync.RWMutex
	tree         *btree.BTreeG[*intent]
	runs         []*run
	transactions map[uint64]*Transaction
	filterCounts [filterBits]uint32
	memoryBytes  int
	// probe is the search key of the goroutine that applies.
	probe intent
}

func (t *intentTable) reset() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.tree = btree.NewG(btreeDegree, func(a, b *intent) bool { return bytes.Compare(a.Key, b.Key) < 0 })
	t.runs, t.transactions = nil, map[uint64]*Transaction{}
	t.filterCounts, t.memoryBytes = [filterBits]uint32{}, 0
	for index := range t.filter {
		t.filter[index].Store(0)
	}
	t.runCount.Store(0)
	t.spilledCount.Store(0)
}

// getPrefix returns the index ID and first column of key.
func getPrefix(key []byte) []byte { return key[:encoding.GetPrefixLength(key)] }

func hashPrefix(key []byte) uint64 { return rowcache.HashBytes(getPrefix(key)) }

// mayHavePrefix is false only if no intent has a prefix with that hash.
func (t *intentTable) mayHavePrefix(prefixHash uint64) bool {
	bit := prefixHash % filterBits
	return t.filter[bit/64].Load()&(1<<(bit%64)) != 0 || t.runCount.Load() != 0 || t.spilledCount.Load() != 0
}

func (t *intentTable) updateFilter(key []byte, isAdded bool) {
	bit := hashPrefix(key) % filterBits
	if isAdded {
		if t.filterCounts[bit]++; t.filterCounts[bit] == 1 {
			t.filter[bit/64].Or(1 << (bit % 64))
		}
	} else if t.filterCounts[bit]--; t.filterCounts[bit] == 0 {
		t.filter[bit/64].And(^(1 << (bit % 64)))
	}
}

// findAll visits the intents in memory on the keys of writes, each with its write's index. Only the
// goroutine that applies calls it.
func (t *intentTable) findAll(writes []storepb.Write, recent *recentWrites, visit func(writeIndex int, found intent)) {
	for index := 0; index < len(writes) && t.tree.Len() > 0; index++ {
		t.probe.Key = writes[index].Key
		if found, ok := t.tree.Get(&t.probe); ok {
			visit(index, *found)
		}
	}
	t.probe.Key = nil
	if len(t.runs) == 0 {
		return
	}
	candidates := listCandidates(writes, recent.current.keys, recent.previous.keys)
	var allIndexes []int
	for _, run := range t.runs {
		if recent.findGeneration(run.generation) != nil {
			run.intersect(writes, candidates, visit)
			continue
		}
		if allIndexes == nil {
			allIndexes = listAllIndexes(writes)
		}
		run.intersect(writes, allIndexes, visit)
	}
}

// scanTreeLocked visits the newest intent on each key in [start, end), until visit returns false.
func (t *intentTable) scanTreeLocked(pivots *pivots, start, end []byte, reverse bool, visit func(intent) bool) {
	pivots.lower.Key, pivots.upper.Key = start, end
	if !reverse {
		t.tree.AscendRange(&pivots.lower, &pivots.upper, func(found *intent) bool { return visit(*found) })
		return
	}
	t.tree.DescendLessOrEqual(&pivots.upper, func(found *intent) bool {
		return bytes.Equal(found.Key, end) || bytes.Compare(found.Key, start) >= 0 && visit(*found)
	})
}

// listInSpan returns at least the newest intent in memory on each key in span, in no order.
func (t *intentTable) listInSpan(span *storepb.Span) (intents []intent) {
	add := func(found intent) bool {
		intents = append(intents, found)
		return true
	}
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	t.scanTreeLocked(&pivots{}, span.Start, span.End, false, add)
	for _, run := range t.runs {
		run.scan(span.Start, span.End, false, add)
	}
	return intents
}

func getMemoryBytes(request *storepb.PrepareRequest, writeCount int) int {
	return len(request.Writes) + writeCount*intentOverheadBytes
}

// getOrAdd returns the transaction of record.
func (t *intentTable) getOrAdd(record *storepb.Transaction, firstIndex uint64) *Transaction {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	owner := t.transactions[record.Id]
	if owner == nil {
		owner = &Transaction{Record: record, FirstSeen: time.Now(), firstIndex: firstIndex}
		t.transactions[record.Id] = owner
	}
	return owner
}

// addPrepare adds writes, which are views into request, as intents.
func (t *intentTable) addPrepare(request *storepb.PrepareRequest, writes []storepb.Write, logIndex uint64) *prepare {
	added := &prepare{logIndex: logIndex}
	owner, size := t.getOrAdd(request.Transaction, logIndex), getMemoryBytes(request, len(writes))
	if len(writes) > maxSmallWrites {
		added.run = newRun(owner, request, len(writes))
	} else {
		added.intents = make([]intent, len(writes))
	}
	for index := range added.intents {
		added.intents[index] = intent{Write: writes[index], owner: owner, sequence: request.Sequence}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	owner.prepares = append(owner.prepares, added)
	owner.lastIndex.Store(logIndex)
	owner.memoryBytes += size
	t.memoryBytes += size
	if added.run != nil {
		t.runs = append(t.runs, added.run)
		t.runCount.Add(1)
		return added
	}
	for index := range added.intents {
		inserted := &added.intents[index]
		if inserted.previous, _ = t.tree.ReplaceOrInsert(inserted); inserted.previous == nil {
			t.updateFilter(inserted.Key, true)
		}
	}
	return added
}

// setSpilled sets the spill record of its transaction.
func (t *intentTable) setSpilled(record *storepb.SpilledTransaction) {
	owner := t.getOrAdd(record.Transaction, record.FirstIndex)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if owner.spilled == nil {
		t.spilledCount.Add(1)
	}
	owner.spilled = record
}

// removeResolved removes owner's intents in memory. It removes owner too, unless the spill record
// remaining is not nil.
func (t *intentTable) removeResolved(owner *Transaction, remaining *storepb.SpilledTransaction) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, resolved := range owner.prepares {
		if resolved.run != nil {
			t.runs = slices.DeleteFunc(t.runs, func(other *run) bool { return other == resolved.run })
			t.runCount.Add(-1)
			continue
		}
		for index := range resolved.intents {
			if removed := &resolved.intents[index]; removed.previous == nil {
				t.tree.Delete(removed)
				t.updateFilter(removed.Key, false)
			}
		}
	}
	t.memoryBytes -= owner.memoryBytes
	if remaining == nil {
		delete(t.transactions, owner.Record.Id)
		if owner.spilled != nil {
			t.spilledCount.Add(-1)
		}
	}
	owner.prepares, owner.memoryBytes, owner.spilled = nil, 0, remaining
}

// countSpilledOwnersLocked returns the number of transactions that have spilled intents in an index.
func (t *intentTable) countSpilledOwnersLocked(indexID uint32) (count int) {
	for _, owner := range t.transactions {
		if slices.Contains(owner.spilled.GetIndexIds(), indexID) {
			count++
		}
	}
	return count
}

// ListTransactions returns the applied position, and at least the transactions with intents at it.
func (g *Group) ListTransactions() (replication.Position, []*Transaction) {
	// The engine's lock keeps a later entry from publishing, and so from removing intents.
	g.engine.mutex.RLock()
	defer g.engine.mutex.RUnlock()
	g.intents.mutex.RLock()
	defer g.intents.mutex.RUnlock()
	return g.applied, slices.Collect(maps.Values(g.intents.transactions))
}

// ListUndecided returns up to limit transactions, of any group, that may need a status at timestamp.
func (e *Engine) ListUndecided(timestamp uint64, limit int) (transactions []*Transaction) {
	for _, group := range e.listGroups() {
		group.intents.mutex.RLock()
		for _, transaction := range group.intents.transactions {
			if len(transactions) < limit && !transaction.IsStatusKnown(timestamp) {
				transactions = append(transactions, transaction)
			}
		}
		group.intents.mutex.RUnlock()
	}
	return transactions
}
