package intents

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/encoding"
)

const (
	// MaxSmallWrites is the size of the largest prepare that enters a B-tree. A larger one stays a run,
	// which costs less and holds locks for less time.
	MaxSmallWrites = 64
	// intentOverheadBytes approximates the memory of an intent in a B-tree beyond its key and value. It decides
	// what spills, so it is part of the state machine.
	intentOverheadBytes = 96
	prefixFilterBits    = 512
)

// Limits are part of the replicated state machine: all replicas must use the same values.
type Limits struct {
	// A prepare spills if it takes the intents in memory above TransactionBytes for its transaction,
	// or above GroupBytes for the group. One of at most SmallPrepareBytes may use twice GroupBytes.
	TransactionBytes, GroupBytes, SmallPrepareBytes int
	// CommandKeys bounds the work of one command.
	CommandKeys int
}

// DefaultLimits are the limits of every store.
var DefaultLimits = Limits{TransactionBytes: 16 << 20, GroupBytes: 64 << 20, SmallPrepareBytes: 16 << 10, CommandKeys: 16 << 10}

// Table holds the transactions of a group and the intents that are in memory. The goroutine that
// applies the log is the only writer, and reads without the lock. NewCommand and Reset must precede its first use.
type Table struct {
	// prefixFilter has a bit for the prefix of each intent in writes and each row in escrow, so that most reads skip the lock.
	prefixFilter           [prefixFilterBits / 64]atomic.Uint64
	runCount, spilledCount atomic.Int32
	isResolving, isLarge   atomic.Bool
	groupID                uint32
	limits                 *Limits
	memory                 *Memory

	mutex         sync.RWMutex
	writes, locks intentTree
	runs          []*run
	transactions  map[uint64]*Transaction
	escrow        escrowRows
	loggedLocks   map[uint64]*storepb.LoggedLocks
	prefixCounts  [prefixFilterBits]uint32
	memoryBytes   int

	// These fields belong to the goroutine that applies.
	probe       intent
	recent      recentWrites
	spilledKeys spilledKeys
	fences      map[uint64]fence
	// unstored are the prepares that the next checkpoint has to store.
	unstored []*prepare
	// widestPrepareBytes covers the prepares since the table last had no large one.
	widestPrepareBytes int

	// keyCounts needs no lock. It is last, so that the garbage collector does not scan it.
	keyCounts keyCounts
}

// Reset empties the table.
func (t *Table) Reset() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, owner := range t.transactions {
		for _, removed := range owner.prepares {
			t.memory.intentBytes.Add(-removed.getHeapBytes())
		}
	}
	t.spilledKeys.reset(t.memory)
	t.writes, t.locks = newIntentTree(), newIntentTree()
	t.runs, t.unstored = nil, nil
	t.escrow.reset()
	t.transactions, t.fences = map[uint64]*Transaction{}, map[uint64]fence{}
	t.loggedLocks = map[uint64]*storepb.LoggedLocks{}
	t.addMemoryBytesLocked(-t.memoryBytes)
	clear(t.prefixCounts[:])
	t.keyCounts.reset()
	for index := range t.prefixFilter {
		t.prefixFilter[index].Store(0)
	}
	t.runCount.Store(0)
	t.spilledCount.Store(0)
	t.isResolving.Store(false)
}

// MayHavePrefix is false only if no write has a prefix with that hash.
func (t *Table) MayHavePrefix(prefixHash uint64) bool {
	bit := prefixHash % prefixFilterBits
	return t.prefixFilter[bit/64].Load()&(1<<(bit%64)) != 0 || t.runCount.Load() != 0 || t.HasSpilled()
}

// HasSpilled reports whether some transaction has intents on disk.
func (t *Table) HasSpilled() bool { return t.spilledCount.Load() != 0 }

// HasLargePrepares reports whether resolving all intents may take more than one step.
func (t *Table) HasLargePrepares() bool { return t.isLarge.Load() || t.HasSpilled() }

// GetWidestPrepareBytes bounds the size of an unresolved prepare, except one that spilled before a restart. Only the goroutine that applies calls it.
func (t *Table) GetWidestPrepareBytes() int { return t.widestPrepareBytes }

// IsResolving reports whether the last resolve command left intents of a decided transaction.
func (t *Table) IsResolving() bool { return t.isResolving.Load() && t.HasLargePrepares() }

// GetMemoryBytes returns the approximate size of the intents in memory.
func (t *Table) GetMemoryBytes() int {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.memoryBytes
}

func (t *Table) addMemoryBytesLocked(byteCount int) {
	t.memoryBytes += byteCount
	t.isLarge.Store(t.memoryBytes > t.limits.CommandKeys/stepShare*intentOverheadBytes)
}

func (t *Table) addPrefixLocked(key []byte) {
	bit := encoding.HashPrefix(key) % prefixFilterBits
	t.prefixCounts[bit]++
	if t.prefixCounts[bit] == 1 {
		t.prefixFilter[bit/64].Or(1 << (bit % 64))
	}
}

func (t *Table) removePrefixLocked(key []byte) {
	bit := encoding.HashPrefix(key) % prefixFilterBits
	t.prefixCounts[bit]--
	if t.prefixCounts[bit] == 0 {
		t.prefixFilter[bit/64].And(^(1 << (bit % 64)))
	}
}

func getMemoryBytes(request *storepb.PrepareRequest, writeCount int) int {
	return len(request.Writes) + writeCount*intentOverheadBytes
}

func (t *Table) getOrAddOwnerLocked(record *storepb.Transaction, firstIndex uint64) *Transaction {
	owner := t.transactions[record.Id]
	if owner == nil {
		owner = &Transaction{Record: record, GroupID: t.groupID, FirstSeen: time.Now(), firstIndex: firstIndex}
		t.transactions[record.Id] = owner
	}
	return owner
}

// addPrepare adds writes, which are views into the prepare's request, as intents.
func (t *Table) addPrepare(added *prepare, writes []storepb.Write) {
	request := added.request
	t.widestPrepareBytes = max(t.widestPrepareBytes, len(request.Writes))
	added.memoryBytes = getMemoryBytes(request, len(writes))
	if len(writes) > MaxSmallWrites {
		added.run = newRun(request, len(writes))
		added.run.generation = t.recent.addKeys(writes...)
	} else {
		for _, write := range writes {
			t.keyCounts.prefetchCounters(write.Key)
		}
		added.intents = make([]intent, len(writes))
	}
	t.memory.intentBytes.Add(added.getHeapBytes())
	if !added.isStored {
		t.unstored = append(t.unstored, added)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	owner := t.getOrAddOwnerLocked(request.Transaction, added.logIndex)
	owner.prepares = append(owner.prepares, added)
	owner.lastIndex.Store(added.logIndex)
	t.addEscrowUpdatesLocked(added, owner)
	owner.memoryBytes += added.memoryBytes
	t.addMemoryBytesLocked(added.memoryBytes)
	if added.run != nil {
		added.run.owner = owner
		t.runs = append(t.runs, added.run)
		t.runCount.Add(1)
	}
	for index := range added.intents {
		inserted := &added.intents[index]
		*inserted = intent{Write: writes[index], owner: owner, sequence: request.Sequence}
		t.keyCounts.addIntents(inserted.Key, 1)
		if inserted.Kind.IsLock() {
			t.locks.add(inserted)
		} else if t.writes.add(inserted) {
			t.addPrefixLocked(inserted.Key)
		}
	}
}

// removePrepares removes the prepares of owner with indexes in [start, end), and sets its spill record.
// It removes owner too if no intent is left.
func (t *Table) removePrepares(owner *Transaction, start, end int, spilled *storepb.SpilledTransaction) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, removed := range slices.Backward(owner.prepares[start:end]) {
		t.removeIntentsLocked(removed)
		t.removeEscrowUpdatesLocked(removed)
		t.memory.intentBytes.Add(-removed.getHeapBytes())
		owner.memoryBytes -= removed.memoryBytes
		t.addMemoryBytesLocked(-removed.memoryBytes)
	}
	owner.prepares = slices.Delete(owner.prepares, start, end)
	if spilled == nil && owner.spilled != nil {
		t.spilledCount.Add(-1)
	}
	owner.spilled = spilled
	if len(owner.prepares) == 0 && spilled == nil {
		delete(t.transactions, owner.Record.Id)
	}
}

func (t *Table) removeIntentsLocked(removed *prepare) {
	if removed.run != nil {
		t.runs = slices.DeleteFunc(t.runs, func(other *run) bool { return other == removed.run })
		t.runCount.Add(-1)
	}
	for index := range removed.intents {
		found := &removed.intents[index]
		t.keyCounts.prefetchCounters(found.Key)
		if found.Kind.IsLock() {
			t.locks.remove(found)
		} else if t.writes.remove(found) {
			t.removePrefixLocked(found.Key)
		}
	}
	for index := range removed.intents {
		t.keyCounts.addIntents(removed.intents[index].Key, -1)
	}
}

// setSpilled sets the spill record of its transaction.
func (t *Table) setSpilled(record *storepb.SpilledTransaction) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	owner := t.getOrAddOwnerLocked(record.Transaction, record.FirstIndex)
	if owner.spilled == nil {
		t.spilledCount.Add(1)
	}
	owner.spilled = record
}
