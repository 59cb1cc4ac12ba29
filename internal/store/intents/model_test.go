package intents

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/api/storepb"
)

const modelKeyCount = 90

// conflictingModes is PostgreSQL's table of conflicting row locks, by mode from KEY SHARE to UPDATE.
var conflictingModes = [...]string{1: "---X", 2: "--XX", 3: "-XXX", 4: "XXXX"}

// lockModel plays the gateways against a group, and keeps each transaction's intents in a plain list.
type lockModel struct {
	t            *testing.T
	random       *rand.Rand
	group        *testGroup
	timestamp    uint64
	lastID       uint64
	transactions []*modelTransaction
	// versions has the newest committed write of each key, with its timestamp.
	versions map[string]modelIntent
	// lateRequests were fenced, and may arrive again at any time.
	lateRequests []*storepb.PrepareRequest
	codeCounts   map[storepb.Code]int
	// checkedTerm is 0 for the requests of cluster version 3.
	checkedTerm uint64
}

type modelIntent struct {
	storepb.Write
	number uint64
}

type modelTransaction struct {
	record   *storepb.Transaction
	sequence uint32
	intents  []modelIntent
}

func TestLocksAndUndoMatchModel(t *testing.T) {
	for seed := range uint64(18) {
		limits := DefaultLimits
		limits.TransactionBytes, limits.CommandKeys = []int{1 << 20, 600, 0}[seed%3], 5
		m := &lockModel{
			t: t, random: rand.New(rand.NewPCG(seed, 0)), group: newTestGroup(t, limits), timestamp: 1,
			versions: map[string]modelIntent{}, codeCounts: map[storepb.Code]int{}, checkedTerm: min(seed/9, 1),
		}
		for range 1500 {
			m.runStep()
		}
		for len(m.transactions) > 0 {
			m.finish(m.transactions[0])
		}
		require.Len(t, m.codeCounts, 4, "seed %d: expected every outcome", seed)
		require.Empty(t, m.group.table.transactions)
		require.Zero(t, m.group.table.memory.GetIntentBytes())
		require.Zero(t, m.group.table.memory.filterBytes.Load())
		require.Zero(t, m.group.table.memoryBytes+m.group.table.writes.Len()+m.group.table.locks.Len())
		require.Empty(t, m.group.listStored(spaceSpilledIntents))
		require.Empty(t, m.group.listStored(spaceSpilledLocks))
	}
}

func (m *lockModel) runStep() {
	if len(m.transactions) == 0 || len(m.transactions) < 3 && m.random.IntN(8) == 0 {
		m.lastID++
		m.transactions = append(m.transactions, &modelTransaction{record: &storepb.Transaction{Id: m.lastID, Snapshot: m.timestamp}})
	}
	x := m.transactions[m.random.IntN(len(m.transactions))]
	switch choice := m.random.IntN(20); {
	case choice < 10:
		m.prepare(x)
	case choice < 13:
		m.undo(x)
	case choice < 16:
		m.finish(x)
	case choice < 17:
		m.group.restart()
	case choice < 18 && len(m.lateRequests) > 0:
		late := m.lateRequests[m.random.IntN(len(m.lateRequests))]
		require.Equal(m.t, storepb.Code_CODE_FENCED, m.group.applyPrepare(late).GetCode())
	default:
		m.checkOwnWrites(x)
	}
}

func (m *lockModel) pickWrites(x *modelTransaction) (writes []storepb.Write) {
	kinds := []storepb.WriteKind{
		storepb.Put, storepb.LockKeyShare, storepb.LockShare, storepb.LockNoKeyUpdate, storepb.LockUpdate, storepb.Delete, storepb.Insert,
	}
	values := m.random.Perm(8)[:1+m.random.IntN(2)]
	if m.random.IntN(10) == 0 {
		values, kinds = m.random.Perm(modelKeyCount)[:MaxSmallWrites+10], kinds[:3]
	}
	for _, value := range slices.Sorted(slices.Values(values)) {
		write := storepb.Write{Kind: kinds[m.random.IntN(len(kinds))], Key: buildKey(1, value)}
		if write.Kind.HasValue() {
			write.Value = fmt.Appendf(nil, "%d.%d", x.record.Id, x.sequence)
		}
		writes = append(writes, write)
	}
	return writes
}

// findWrite returns the transaction's newest write of key up to sequence.
func (x *modelTransaction) findWrite(key []byte, sequence uint32) (storepb.Write, bool) {
	for _, found := range slices.Backward(x.intents) {
		if string(found.Key) == string(key) && !found.Kind.IsLock() && found.number <= uint64(sequence) {
			return found.Write, true
		}
	}
	return storepb.Write{}, false
}

func (m *lockModel) isBlocked(x *modelTransaction, write storepb.Write) bool {
	return slices.ContainsFunc(m.transactions, func(other *modelTransaction) bool {
		return other != x && slices.ContainsFunc(other.intents, func(held modelIntent) bool {
			return string(held.Key) == string(write.Key) && conflictingModes[held.Kind.GetLockMode()][write.Kind.GetLockMode()-1] == 'X'
		})
	})
}

// predictOutcome returns the code of a prepare that locks on a conflict, and the intents that it adds.
func (m *lockModel) predictOutcome(x *modelTransaction, writes []storepb.Write, request *storepb.PrepareRequest) (storepb.Code, []storepb.Write) {
	code := storepb.Code_CODE_OK
	var added, locks []storepb.Write
	for _, write := range writes {
		if m.isBlocked(x, write) {
			return storepb.Code_CODE_BLOCKED, nil
		}
		version := m.versions[string(write.Key)]
		exists := version.number != 0 && version.Kind.HasValue()
		isHeld := slices.ContainsFunc(x.intents, func(held modelIntent) bool { return string(held.Key) == string(write.Key) })
		isConflict := version.number > request.ReadTimestamp && (write.Kind != storepb.LockKeyShare || !exists || !isHeld)
		own, isOwn := x.findWrite(write.Key, x.sequence)
		if isOwn {
			exists, isConflict = own.Kind.HasValue(), false
		}
		if isConflict && request.LocksOnlyConflicts {
			write = storepb.Write{Kind: write.Kind.GetLockMode().GetLockKind(), Key: write.Key}
		} else if isConflict {
			code = storepb.Code_CODE_CONFLICT
		} else if exists && write.Kind == storepb.Insert && code == storepb.Code_CODE_OK {
			code = storepb.Code_CODE_DUPLICATE_KEY
		}
		if isOwn && write.Kind.HasValue() && (own.Kind != storepb.Put || write.Kind != storepb.Put) {
			write.Kind = storepb.Replace
		}
		added = append(added, write)
		if isConflict || write.Kind != storepb.Insert {
			locks = append(locks, storepb.Write{Kind: write.Kind.GetLockMode().GetLockKind(), Key: write.Key})
		}
	}
	return code, map[storepb.Code][]storepb.Write{storepb.Code_CODE_OK: added, storepb.Code_CODE_CONFLICT: locks}[code]
}

func (m *lockModel) prepare(x *modelTransaction) {
	x.sequence++
	writes := m.pickWrites(x)
	request := buildPrepare(0, x.sequence, writes...)
	request.Transaction, request.LocksOnConflict = x.record, true
	request.MustSpill = m.random.IntN(20) == 0
	request.ReadTimestamp = max(x.record.Snapshot, m.timestamp-m.random.Uint64N(min(m.timestamp, 4)))
	request.CheckedTerm, request.LocksOnlyConflicts = m.checkedTerm, m.checkedTerm != 0 && m.random.IntN(2) == 0
	expected, added := m.predictOutcome(x, writes, request)
	m.codeCounts[expected]++
	require.Equal(m.t, expected, m.group.applyPrepare(request).GetCode())
	for _, write := range added {
		isHeld := slices.ContainsFunc(x.intents, func(held modelIntent) bool {
			return string(held.Key) == string(write.Key) && held.Kind.GetLockMode() >= write.Kind.GetLockMode()
		})
		if !isHeld || !write.Kind.IsLock() {
			x.intents = append(x.intents, modelIntent{write, uint64(x.sequence)})
		}
	}
	if m.random.IntN(5) == 0 {
		require.Equal(m.t, expected, m.group.applyPrepare(request).GetCode(), "a repetition after a lost reply")
		m.group.applyUndo(&storepb.UndoRequest{Transaction: x.record, AfterSequence: x.sequence, ThroughSequence: x.sequence, SetsFence: true})
		m.lateRequests = append(m.lateRequests, request)
	}
}

func (m *lockModel) undo(x *modelTransaction) {
	request := &storepb.UndoRequest{
		Transaction: x.record, AfterSequence: m.random.Uint32N(x.sequence + 1), ThroughSequence: x.sequence, KeepsLocks: m.random.IntN(2) == 0,
	}
	for range 1 + m.random.IntN(2) {
		m.group.applyUndo(request)
	}
	var kept []modelIntent
	for _, found := range x.intents {
		if found.number <= uint64(request.AfterSequence) {
			kept = append(kept, found)
		} else if request.KeepsLocks && found.Kind != storepb.Insert {
			found.Kind = found.Kind.GetLockMode().GetLockKind()
			kept = append(kept, found)
		}
	}
	x.intents = kept
}

func (m *lockModel) finish(x *modelTransaction) {
	m.transactions = slices.DeleteFunc(m.transactions, func(other *modelTransaction) bool { return other == x })
	if m.random.IntN(4) == 0 {
		m.group.resolveFully(x.record.Id, 0)
		return
	}
	m.timestamp++
	expected := m.group.listStored(testVersionSpace.Kind)
	for _, found := range x.intents {
		if !found.Kind.IsLock() {
			m.versions[string(found.Key)] = modelIntent{found.Write, m.timestamp}
			expected[fmt.Sprintf("%x@%d", found.Key, m.timestamp)] = string(found.Value)
		}
	}
	m.group.resolveFully(x.record.Id, m.timestamp)
	require.Equal(m.t, expected, m.group.listStored(testVersionSpace.Kind))
}

// checkOwnWrites reads the whole index as of a random sequence of the transaction.
func (m *lockModel) checkOwnWrites(x *modelTransaction) {
	defer m.group.cursor.Close()
	header := &readwire.Header{Timestamp: m.timestamp, TransactionID: x.record.Id, Sequence: m.random.Uint32N(x.sequence + 1)}
	overlay := Overlay{Viewer: Viewer{Header: header, Request: &readwire.RequestReader{}}}
	overlay.Reset(&readwire.Item{Start: buildKey(1, 0), End: buildKey(1, modelKeyCount)})
	if overlay.CollectFromMemory(m.group.table, maxOverlayKeys) {
		overlay.CollectFromDisk(m.group.table, m.group.GetCursor(), testVersionSpace)
	}
	var expected, actual []string
	for value := range modelKeyCount {
		if write, isFound := x.findWrite(buildKey(1, value), header.Sequence); isFound {
			expected = append(expected, fmt.Sprintf("%x=%s", write.Key, write.Value))
		}
	}
	for _, write := range overlay.Writes {
		actual = append(actual, fmt.Sprintf("%x=%s", write.Key, write.Value))
	}
	require.Equal(m.t, expected, actual)
}

func TestUndoDoesBoundedWorkAndSkipsEarlierPrepares(t *testing.T) {
	limits := DefaultLimits
	limits.TransactionBytes, limits.CommandKeys = 0, 10
	g := newTestGroup(t, limits)
	for value := range 100 {
		require.Nil(t, g.applyPrepare(buildPrepare(1, uint32(value+1), newPut(buildKey(1, value), ""))))
	}
	record := &storepb.Transaction{Id: 1, Snapshot: 1}
	require.Equal(t, 1, g.applyUndo(&storepb.UndoRequest{Transaction: record, AfterSequence: 95, ThroughSequence: 100}))
	require.Equal(t, 5, g.applyUndo(&storepb.UndoRequest{Transaction: record, AfterSequence: 50, ThroughSequence: 100}))
	require.Len(t, g.listStored(spaceSpilledIntents), 50)
}
