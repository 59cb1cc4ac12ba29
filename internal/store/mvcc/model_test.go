package mvcc

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/intents"
)

const (
	modelIndexID       = 7
	modelPrefixCount   = 5
	modelKeysPerPrefix = 16
)

// model plays meta and the gateways against two replicas, and knows every committed version. One
// index moves back and forth between groups 1 and 2. The follower crashes and restores snapshots.
type model struct {
	t                *testing.T
	random           *rand.Rand
	leader, follower *testStore
	logs             [3][][]byte
	required         [3]uint64

	largeValueOdds       int
	timestamp, watermark uint64
	owner                uint32
	move                 *storepb.Move
	lastID               uint64
	history              map[string][]modelVersion
	transactions         []*modelTransaction
}

type modelVersion struct {
	timestamp uint64
	write     storepb.Write
}

type modelTransaction struct {
	record   *storepb.Transaction
	sequence uint32
	// writes uses the timestamp field for the sequence.
	writes          map[string][]modelVersion
	lastPrepare     *storepb.PrepareRequest
	lastIndex       uint64
	commitTimestamp uint64
	isAborted       bool
}

func (x *modelTransaction) isRunning() bool { return x.commitTimestamp == 0 && !x.isAborted }

func TestEngineMatchesModel(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			limits := intents.DefaultLimits
			if seed%3 != 0 {
				limits.TransactionBytes, limits.GroupBytes, limits.SmallPrepareBytes, limits.CommandKeys = 1500, 3000, 200, 8
			}
			m := &model{
				t: t, random: rand.New(rand.NewPCG(seed, 0)), leader: newTestStore(t, limits), follower: newTestStore(t, limits),
				largeValueOdds: []int{1000, 1000, 1000, 2}[seed%4], timestamp: 1, owner: 1, history: map[string][]modelVersion{},
			}
			// Runs with large values are slower, and so shorter.
			for range min(200*m.largeValueOdds, 900) {
				m.runStep()
			}
			m.checkGarbageIsCollected()
		})
	}
}

func (m *model) runStep() {
	switch choice := m.random.IntN(200); {
	case choice < 50:
		m.prepare()
	case choice < 70:
		m.decide()
	case choice < 95:
		if x := m.pickTransaction(); x != nil && !x.isRunning() {
			m.resolve(x)
		}
	case choice < 100:
		m.watermark += m.random.Uint64N(m.timestamp-m.watermark+1) / 2
		m.apply(1+m.random.Uint32N(2), CommandCollectGarbage, &storepb.CollectGarbageRequest{GcWatermark: m.watermark})
	case choice < 103:
		m.advanceMove()
	case choice < 105:
		group := m.follower.getGroup(1 + m.random.Uint32N(2))
		require.NoError(m.t, group.MakeDurable(group.GetAppliedPosition()))
	case choice < 106:
		m.follower.crash()
		m.retainLoggedFiles()
		for groupID := uint32(1); groupID <= 2; groupID++ {
			for _, data := range m.logs[groupID][m.follower.getGroup(groupID).GetAppliedPosition().Index:] {
				m.follower.applyEntry(groupID, data)
			}
		}
	case choice < 107:
		m.follower.copyGroup(m.leader, 1+m.random.Uint32N(2))
	case choice < 119:
		m.changeLayout([]*testStore{m.leader, m.follower}[m.random.IntN(2)])
	default:
		m.checkRead()
	}
	if m.timestamp%2 == 0 {
		m.checkNewestVersions()
	}
}

// changeLayout does background work on one replica, which no read or outcome may show (I19).
func (m *model) changeLayout(store *testStore) {
	group := store.getGroup(1 + m.random.Uint32N(2))
	switch m.random.IntN(6) {
	case 0:
		require.NoError(m.t, store.engine.ReleaseUnlisted())
	case 1, 2:
		for _, extent := range group.list.Extents() {
			require.NoError(m.t, group.Survey(m.t.Context(), extent.Start))
		}
	default:
		_, err := group.Merge(m.t.Context(), group.list.Find(m.pickKey()).Start, nil, 1<<m.random.IntN(18))
		require.NoError(m.t, err)
	}
	store.removeUnreferenced()
}

// retainLoggedFiles does what the follower's log does after a restart.
func (m *model) retainLoggedFiles() {
	for groupID, log := range m.logs {
		for _, data := range log {
			if data[0] >= replication.MinFileCommand {
				m.follower.getGroup(uint32(groupID)).AcquireEntryFiles(data)
			}
		}
	}
}

func (m *model) apply(groupID uint32, kind CommandKind, request proto.Message) *storepb.Outcome {
	data := EncodeCommand(kind, request)
	m.logs[groupID] = append(m.logs[groupID], data)
	outcome, other := m.leader.applyEntry(groupID, data), m.follower.applyEntry(groupID, data)
	require.True(m.t, proto.Equal(outcome, other), "replicas disagree: %v and %v", outcome, other)
	return outcome
}

func (m *model) pickTransaction() *modelTransaction {
	if len(m.transactions) == 0 {
		return nil
	}
	return m.transactions[m.random.IntN(len(m.transactions))]
}

func (m *model) pickKey() []byte {
	return buildKey(modelIndexID, m.random.IntN(modelPrefixCount), m.random.IntN(modelKeysPerPrefix))
}

func (m *model) pickWrites() []storepb.Write {
	writes := make([]storepb.Write, []int{1, 1, 1, 2, 2, 4, 12, 300}[m.random.IntN(8)])
	kinds := []storepb.WriteKind{storepb.Put, storepb.Put, storepb.Put, storepb.Insert, storepb.Delete, storepb.LockUpdate}
	if len(writes) > 4 {
		kinds[3] = storepb.Put
	}
	for index := range writes {
		value := strings.Repeat(fmt.Sprint(m.random.IntN(1000)), m.random.IntN(8))
		if m.random.IntN(m.largeValueOdds) == 0 {
			// A few of these overflow a cached window.
			value = strings.Repeat(value, 600)
		}
		writes[index] = storepb.Write{Kind: kinds[m.random.IntN(len(kinds))], Key: m.pickKey(), Value: []byte(value)}
	}
	slices.SortStableFunc(writes, func(a, b storepb.Write) int { return bytes.Compare(a.Key, b.Key) })
	return slices.CompactFunc(writes, func(a, b storepb.Write) bool { return bytes.Equal(a.Key, b.Key) })
}

// getValue returns what a reader sees. x may be nil.
func (m *model) getValue(key string, timestamp uint64, x *modelTransaction, sequence uint32) (value []byte, exists bool) {
	update := func(versions []modelVersion, limit uint64) {
		for _, version := range versions {
			if version.timestamp <= limit && version.write.Kind != storepb.LockUpdate {
				value, exists = version.write.Value, hasValue(version.write)
			}
		}
	}
	update(m.history[key], timestamp)
	if x != nil {
		update(x.writes[key], uint64(sequence))
	}
	return value, exists
}

// listRefusals returns the codes with which the store may refuse writes. With isRequired it must.
func (m *model) listRefusals(x *modelTransaction, writes []storepb.Write) (codes []storepb.Code, isRequired bool) {
	add := func(code storepb.Code, isCertain bool) {
		codes, isRequired = append(codes, code), isRequired || isCertain
	}
	if x.record.Snapshot < m.watermark {
		add(storepb.Code_CODE_SNAPSHOT_TOO_OLD, false)
	}
	for _, write := range writes {
		key := string(write.Key)
		if versions := m.history[key]; len(versions) > 0 && versions[len(versions)-1].timestamp > x.record.Snapshot {
			add(storepb.Code_CODE_CONFLICT, true)
		}
		if _, exists := m.getValue(key, math.MaxUint64, x, x.sequence); exists && write.Kind == storepb.Insert {
			add(storepb.Code_CODE_DUPLICATE_KEY, true)
		}
		for _, other := range m.transactions {
			if other != x && len(other.writes[key]) > 0 {
				add(storepb.Code_CODE_BLOCKED, other.isRunning())
			}
		}
	}
	return codes, isRequired
}

func (m *model) prepare() {
	x := m.pickTransaction()
	if m.random.IntN(30) == 0 {
		// Without this, a large prepare would nearly always be blocked.
		m.resolveAll()
		x = nil
	}
	if x == nil || !x.isRunning() || m.random.IntN(4) == 0 {
		m.lastID++
		x = &modelTransaction{record: &storepb.Transaction{Id: m.lastID, Snapshot: m.timestamp}, writes: map[string][]modelVersion{}}
		m.transactions = append(m.transactions, x)
	}
	writes := m.pickWrites()
	for index, write := range writes {
		if _, exists := m.getValue(string(write.Key), x.record.Snapshot, nil, 0); !exists && write.Kind == storepb.Put && m.random.IntN(2) == 0 {
			writes[index].Kind = storepb.PutNew
		}
	}
	request := &storepb.PrepareRequest{RouteVersion: m.timestamp, Transaction: x.record, Sequence: x.sequence + 1, Writes: packWrites(writes...)}
	refusals, isRequired := m.listRefusals(x, writes)
	outcome := m.apply(m.owner, CommandPrepare, request)
	if outcome.Code != storepb.Code_CODE_OK {
		require.Contains(m.t, refusals, outcome.Code)
		x.isAborted = m.random.IntN(2) == 0 || x.lastPrepare == nil
		if x.isAborted {
			m.resolve(x)
		}
		return
	}
	require.False(m.t, isRequired, "expected one of %v", refusals)
	x.sequence, x.lastIndex = request.Sequence, outcome.Index
	for _, write := range writes {
		x.writes[string(write.Key)] = append(x.writes[string(write.Key)], modelVersion{uint64(x.sequence), write})
	}
	if x.lastPrepare != nil && m.random.IntN(4) == 0 {
		require.Equal(m.t, storepb.Code_CODE_OK, m.apply(m.owner, CommandPrepare, x.lastPrepare).Code, "a late duplicate")
	}
	x.lastPrepare = request
}

func (m *model) decide() {
	x := m.pickTransaction()
	if x == nil || !x.isRunning() {
		return
	}
	x.isAborted = m.random.IntN(6) == 0
	if x.isAborted {
		return
	}
	m.timestamp++
	x.commitTimestamp = m.timestamp
	m.required[m.owner] = max(m.required[m.owner], x.lastIndex)
	for key, versions := range x.writes {
		if slices.ContainsFunc(versions, func(v modelVersion) bool { return v.write.Kind != storepb.LockUpdate }) {
			write := storepb.Write{Kind: storepb.Delete}
			if value, exists := m.getValue(key, 0, x, x.sequence); exists {
				write = newPut(nil, string(value))
			}
			m.history[key] = append(m.history[key], modelVersion{m.timestamp, write})
		}
	}
}

func (m *model) resolve(x *modelTransaction) {
	kind := []CommandKind{CommandResolve, CommandResolveInKeyOrder, CommandResolveInKeyOrder}[m.random.IntN(3)]
	if len(m.apply(m.owner, kind, buildResolve(x.record.Id, x.commitTimestamp)).Unfinished) == 0 {
		m.transactions = slices.DeleteFunc(m.transactions, func(other *modelTransaction) bool { return other == x })
	}
}

func (m *model) resolveAll() {
	for len(m.transactions) > 0 {
		x := m.transactions[0]
		x.isAborted = x.commitTimestamp == 0
		m.resolve(x)
	}
}

func (m *model) copyMove(isRemainder bool) {
	source := []*testStore{m.leader, m.follower}[m.random.IntN(2)]
	require.NoError(m.t, source.getGroup(m.owner).Export(m.t.Context(), m.move, isRemainder, func(request *storepb.ImportRequest) error {
		m.leader.copyFiles(source, storepb.ListChecksums(request.Extents))
		m.follower.copyFiles(source, storepb.ListChecksums(request.Extents))
		m.follower.getGroup(m.move.DestinationGroupId).AcquireEntryFiles(EncodeCommand(CommandImportFiles, request))
		require.Equal(m.t, storepb.Code_CODE_OK, m.apply(m.move.DestinationGroupId, GetImportKind(request), request).Code)
		return nil
	}))
}

// advanceMove begins a move and copies it, or ends the move in progress.
func (m *model) advanceMove() {
	if m.move == nil {
		m.lastID++
		m.move = &storepb.Move{
			Id: m.lastID, MinActiveId: m.lastID, SourceGroupId: m.owner, DestinationGroupId: 3 - m.owner,
			Spans: []*storepb.Span{{Start: buildKey(modelIndexID), End: buildKey(modelIndexID + 1)}},
		}
		m.apply(m.owner, CommandBeginExport, m.move)
		m.copyMove(false)
		return
	}
	finish := &storepb.FinishMoveRequest{Move: m.move}
	if m.random.IntN(3) != 0 {
		m.apply(m.owner, CommandFreeze, m.move)
		m.resolveAll()
		require.Equal(m.t, storepb.Code_CODE_OK, m.apply(m.owner, CommandFreeze, m.move).Code)
		m.copyMove(true)
		m.timestamp++
		finish.SwitchTimestamp, m.owner = m.timestamp, m.move.DestinationGroupId
	}
	for groupID := uint32(1); groupID <= 2; groupID++ {
		m.required[groupID] = m.apply(groupID, CommandFinishMove, finish).Index
	}
	m.move = nil
}
