package mvcc

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/btree"

	"ordex/internal/encoding"
	"ordex/internal/replication"
	"ordex/internal/store/rowcache"
	"ordex/internal/store/storepb"
)

const (
	// intentOverheadBytes approximates the memory of an intent beyond its key and value.
	intentOverheadBytes = 96
	// lockedKeyCount is the number of keys that a writer handles before it lets readers in.
	lockedKeyCount = 256
	filterBits     = 512
	btreeDegree    = 16
)

// intent is one provisional write. It is immutable. Its kind is Insert if it supersedes no live
// version, and so leaves no garbage.
type intent struct {
	storepb.Write
	owner    *Transaction
	sequence uint32
	// previous is the owner's earlier write of the key, which its running statement may still read.
	previous *intent
}

// treeItem orders an intent. The first bytes of the key are inline, since they decide most
// comparisons and following a pointer would miss the processor's cache.
type treeItem struct {
	high, low uint64
	*intent
}

func buildTreeItem(value *intent) treeItem {
	var head [16]byte
	copy(head[:], value.Key)
	return treeItem{binary.BigEndian.Uint64(head[:]), binary.BigEndian.Uint64(head[8:]), value}
}

func isItemLess(a, b treeItem) bool {
	if a.high != b.high {
		return a.high < b.high
	}
	if a.low != b.low {
		return a.low < b.low
	}
	return bytes.Compare(a.Key, b.Key) < 0
}

// pivots are the search keys of one goroutine, so that a search allocates nothing.
type pivots struct{ lower, upper intent }

// intentTable holds the transactions of a group and the intents that are in memory. The goroutine
// that applies is the only writer, and reads without the lock.
type intentTable struct {
	// filter has a bit for the prefix of each intent in memory, so that most reads skip the lock.
	filter       [filterBits / 64]atomic.Uint64
	spilledCount atomic.Int32

	mutex        sync.RWMutex
	tree         *btree.BTreeG[treeItem]
	transactions map[uint64]*Transaction
	filterCounts [filterBits]uint32
	memoryBytes  int
	// probe is the search key of the goroutine that applies.
	probe intent
}

func (t *intentTable) reset() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.tree = btree.NewG(btreeDegree, isItemLess)
	t.transactions = map[uint64]*Transaction{}
	t.filterCounts, t.memoryBytes = [filterBits]uint32{}, 0
	for index := range t.filter {
		t.filter[index].Store(0)
	}
	t.spilledCount.Store(0)
}

// getPrefix returns the index ID and first column of key.
func getPrefix(key []byte) []byte { return key[:encoding.GetPrefixLength(key)] }

func hashPrefix(key []byte) uint64 { return rowcache.HashBytes(getPrefix(key)) }

// mayHavePrefix is false only if no intent has a prefix with that hash.
func (t *intentTable) mayHavePrefix(prefixHash uint64) bool {
	bit := prefixHash % filterBits
	return t.filter[bit/64].Load()&(1<<(bit%64)) != 0 || t.spilledCount.Load() != 0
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

// get returns the newest intent in memory on key, or nil. Only the goroutine that applies calls it.
func (t *intentTable) get(key []byte) *intent {
	t.probe.Key = key
	found, _ := t.tree.Get(buildTreeItem(&t.probe))
	t.probe.Key = nil
	return found.intent
}

// scanLocked visits the newest intent on each key in [start, end), until visit returns false.
func (t *intentTable) scanLocked(pivots *pivots, start, end []byte, reverse bool, visit func(*intent) bool) {
	pivots.lower.Key, pivots.upper.Key = start, end
	lower, upper := buildTreeItem(&pivots.lower), buildTreeItem(&pivots.upper)
	if !reverse {
		t.tree.AscendRange(lower, upper, func(item treeItem) bool { return visit(item.intent) })
		return
	}
	t.tree.DescendLessOrEqual(upper, func(item treeItem) bool {
		return !isItemLess(item, upper) || !isItemLess(item, lower) && visit(item.intent)
	})
}

func getMemoryBytes(request *storepb.PrepareRequest, writeCount int) int {
	return len(request.Writes) + writeCount*intentOverheadBytes
}

// getOrAddLocked returns the transaction of record.
func (t *intentTable) getOrAddLocked(record *storepb.Transaction, firstIndex uint64) *Transaction {
	owner := t.transactions[record.Id]
	if owner == nil {
		owner = &Transaction{Record: record, FirstSeen: time.Now(), firstIndex: firstIndex}
		t.transactions[record.Id] = owner
	}
	return owner
}

// addPrepare adds writes, which are views into request, as intents.
func (t *intentTable) addPrepare(request *storepb.PrepareRequest, writes []storepb.Write, logIndex uint64) *prepare {
	intents := make([]intent, len(writes))
	result := &prepare{logIndex: logIndex, intents: intents}
	size := getMemoryBytes(request, len(writes))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	owner := t.getOrAddLocked(request.Transaction, logIndex)
	owner.prepares = append(owner.prepares, result)
	owner.memoryBytes += size
	t.memoryBytes += size
	for index, write := range writes {
		added := &intents[index]
		*added = intent{Write: write, owner: owner, sequence: request.Sequence}
		replaced, _ := t.tree.ReplaceOrInsert(buildTreeItem(added))
		if added.previous = replaced.intent; added.previous == nil {
			t.updateFilter(write.Key, true)
		}
		t.yieldPeriodically(index)
	}
	return result
}

func (t *intentTable) yieldPeriodically(index int) {
	if index%lockedKeyCount == lockedKeyCount-1 {
		t.mutex.Unlock()
		t.mutex.Lock() //nolint:staticcheck // Waiting readers run in between.
	}
}

// setSpilled sets the spill record of its transaction.
func (t *intentTable) setSpilled(record *storepb.SpilledTransaction) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	owner := t.getOrAddLocked(record.Transaction, record.FirstIndex)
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
	for _, prepare := range owner.prepares {
		for index := range prepare.intents {
			if removed := &prepare.intents[index]; removed.previous == nil {
				t.tree.Delete(buildTreeItem(removed))
				t.updateFilter(removed.Key, false)
			}
			t.yieldPeriodically(index)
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

// hasSpilledIndexLocked reports whether some transaction has spilled intents in an index.
func (t *intentTable) hasSpilledIndexLocked(indexID uint32) bool {
	if t.spilledCount.Load() == 0 {
		return false
	}
	for _, owner := range t.transactions {
		if slices.Contains(owner.spilled.GetIndexIds(), indexID) {
			return true
		}
	}
	return false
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
