// Package state is meta's replicated state machine: the commit order, the catalog, the range map,
// the stores and groups, the moves and the GC watermark.
//
// It is deterministic and knows no clock or socket. A timestamp counts the changes that gateways can
// observe, and each such change goes through the feed. Every command is safe to repeat, and a
// malformed or inapplicable one is refused without effect. The state lives in memory; a checkpoint
// file lets the Raft log be truncated.
package state

import (
	"encoding/binary"
	"fmt"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/commitclock"
	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/invariant"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/meta/advisory"
	"ordex.invalid/ordex.git/internal/meta/objectlock"
	"ordex.invalid/ordex.git/internal/replication"
)

// commandFormatVersion is the first byte of a log entry. The method and the request follow.
const commandFormatVersion = 1

// timedFormatVersion replaces it, from cluster version 4 on, in an entry that ends with wallTimeBytes of the leader's wall time.
const timedFormatVersion, wallTimeBytes = 2, 8

// Machine implements replication.StateMachine. Its methods are safe for concurrent use.
type Machine struct {
	fileSystem     vfs.FS
	checkpointPath string
	// checkpointMutex orders the writers of the checkpoint file. It is taken before mutex.
	checkpointMutex sync.Mutex
	mutex           sync.RWMutex
	state           *state
	movesChanged    chan struct{}
	timer           commitTimer
}

// state is what a checkpoint holds, with the indexes derived from it.
type state struct {
	applied        replication.Position
	clusterID      uint64
	clusterVersion uint32
	view           feed.View
	log            *feed.Log
	counters       map[string]uint64
	// counterRetirements maps a counter that awaits deletion to the timestamp of its retirement.
	counterRetirements map[string]uint64

	transactions  transactionTable
	groupProgress map[uint32]*groupProgress
	advisoryLocks *advisory.Table
	objectLocks   *objectlock.Table

	// lastWrites maps a table ID to the timestamp of the last commit that used the table.
	lastWrites         map[uint32]uint64
	serializableWrites *serializableWrites
	// droppedIndexes maps an index ID to the timestamp from which no snapshot has it, until its deletion begins.
	droppedIndexes map[uint32]uint64
	// replacedTables has immutable elements, the oldest first.
	replacedTables []*metapb.ReplacedTable
	// rangeFloors maps an index ID to the range count that a user asked for.
	rangeFloors map[uint32]uint64
	// lastFilledGroupID is that of the last metapb.RecordFilledGroupsCommand, or 0.
	lastFilledGroupID uint32
	// placedRangeCount is the round-robin cursor for the ranges of new indexes.
	placedRangeCount uint64
	moves            moveTable
	jobs             jobTable
	changeLog        *metapb.ChangeLog
	history          history
	recovery         *metapb.Recovery
	// historyLimit is that of the last metapb.LimitHistoryCommand.
	historyLimit uint64
}

func newState() *state {
	return &state{
		view:               feed.NewView(),
		log:                feed.NewLog(0),
		counters:           map[string]uint64{},
		counterRetirements: map[string]uint64{},
		transactions:       newTransactionTable(),
		advisoryLocks:      advisory.NewTable(nil),
		objectLocks:        objectlock.NewTable(nil),
		groupProgress:      map[uint32]*groupProgress{},
		serializableWrites: newSerializableWrites(nil),
		lastWrites:         map[uint32]uint64{},
		droppedIndexes:     map[uint32]uint64{},
		rangeFloors:        map[uint32]uint64{},
		moves:              newMoveTable(),
		changeLog:          newChangeLog(),
		recovery:           &metapb.Recovery{},
	}
}

// WrapCommand returns the log entry for an encoded request.
func WrapCommand(method transport.Method, request []byte) []byte {
	return append(append(make([]byte, 0, 2+len(request)), commandFormatVersion, byte(method)), request...)
}

// WrapTimedCommand is WrapCommand for an entry whose commits happen at wallTime, in microseconds since 1970.
func WrapTimedCommand(method transport.Method, request []byte, wallTime int64) []byte {
	command := append(append(make([]byte, 0, 2+len(request)+wallTimeBytes), timedFormatVersion, byte(method)), request...)
	return binary.LittleEndian.AppendUint64(command, uint64(wallTime))
}

// command decodes and applies one request. An error is a refusal.
type command func(s *state, request []byte) (proto.Message, error)

func newCommand[Request any, Pointer interface {
	*Request
	proto.Message
}, Reply proto.Message](apply func(*state, Pointer) (Reply, error)) command {
	return func(s *state, encoded []byte) (proto.Message, error) {
		request := Pointer(new(Request))
		if err := proto.Unmarshal(encoded, request); err != nil {
			return nil, fmt.Errorf("malformed request: %w", err)
		}
		return apply(s, request)
	}
}

var commands = map[transport.Method]command{
	metapb.MethodBootstrap:       newCommand((*state).bootstrap),
	metapb.MethodCommit:          newCommand((*state).commitAll),
	metapb.MethodAbort:           newCommand((*state).abortAll),
	metapb.MethodReserveCounter:  newCommand((*state).reserveCounter),
	metapb.MethodRegisterStore:   newCommand((*state).registerStore),
	metapb.MethodSetMembership:   newCommand((*state).setMembership),
	metapb.MethodSetLiveness:     newCommand((*state).setLiveness),
	metapb.MethodPutGroups:       newCommand((*state).putGroups),
	metapb.MethodEditRanges:      newCommand((*state).editRanges),
	metapb.MethodBeginMoves:      newCommand((*state).beginMoves),
	metapb.MethodDecideMove:      newCommand((*state).decideMove),
	metapb.MethodEndMove:         newCommand((*state).endMove),
	metapb.MethodBeginJob:        newCommand((*state).beginJob),
	metapb.MethodUpdateJob:       newCommand((*state).updateJob),
	metapb.MethodRaiseToVersion2: newCommand((*state).raiseVersion),
	metapb.MethodRaiseToVersion3: newCommand((*state).raiseVersion),
	metapb.MethodRaiseVersion:    newCommand((*state).raiseVersion),
	metapb.MethodCollectGarbage:  newCommand((*state).collectGarbage),

	metapb.MethodAddAdvisoryOwner:     newCommand((*state).addAdvisoryOwner),
	metapb.MethodChangeAdvisoryLocks:  newCommand((*state).changeAdvisoryLocks),
	metapb.MethodRemoveAdvisoryOwners: newCommand((*state).removeAdvisoryOwners),
	metapb.MethodPromoteObjectLocks:   newCommand((*state).promoteObjectLocks),

	metapb.MethodEditSlot:          newCommand((*state).editSlot),
	metapb.MethodConfirmCapture:    newCommand((*state).confirmCapture),
	metapb.MethodTruncateChangeLog: newCommand((*state).truncateChangeLog),

	metapb.MethodEraseJobFailures:   newCommand((*state).eraseJobFailures),
	metapb.MethodRecordFilledGroups: newCommand((*state).recordFilledGroups),

	metapb.MethodMarkMetaBehind:  newCommand((*state).markMetaBehind),
	metapb.MethodBeginRecovery:   newCommand((*state).beginRecovery),
	metapb.MethodAdvanceRecovery: newCommand((*state).advanceRecovery),
	metapb.MethodLimitHistory:    newCommand((*state).limitHistory),
}

// Apply implements replication.StateMachine. Results are encoded by metapb.EncodeReply.
func (m *Machine) Apply(entries []replication.Entry) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	lastMoveID := m.state.moves.lastID
	var ownTimestamps []uint64
	for i := range entries {
		entry := &entries[i]
		if len(entry.Data) > 0 {
			previousTimestamp := m.state.view.Timestamp
			if err := m.state.applyEntry(entry); err != nil {
				return err
			}
			if entry.HasProposer && entry.Data[0] == sampledFormatVersion && m.state.view.Timestamp > previousTimestamp {
				ownTimestamps = append(ownTimestamps, previousTimestamp)
			}
		}
		if entry.Position.Term != m.state.applied.Term {
			m.timer.beginTerm(&m.state.history)
			ownTimestamps = nil
		}
		m.state.applied = entry.Position
		if invariant.IsShared() {
			m.state.assertApplied(entry)
		}
	}
	// The commits of all entries become visible together, with the release of the mutex.
	m.timer.measure(ownTimestamps, m.state.history.proposedSamples)
	if m.state.moves.lastID != lastMoveID {
		select {
		case m.movesChanged <- struct{}{}:
		default:
		}
	}
	return nil
}

func (s *state) applyEntry(entry *replication.Entry) error {
	data, sample := entry.Data, commitclock.Sample{Timestamp: s.view.Timestamp}
	isSampled := data[0] == sampledFormatVersion
	isTimed := (isSampled || data[0] == timedFormatVersion) && len(data) > wallTimeBytes
	if isTimed {
		data = data[:len(data)-wallTimeBytes]
		sample.Time = int64(binary.LittleEndian.Uint64(entry.Data[len(data):]))
	}
	if isTimed && isSampled {
		var measured []commitclock.Sample
		data, measured = cutSamples(data)
		s.history.proposedSamples = addMeasuredSamples(&s.history.clock, s.history.proposedSamples, measured)
		s.history.lastEntryTime = sample.Time
	}
	if len(data) < 2 || data[0] != commandFormatVersion && !isTimed || commands[transport.Method(data[1])] == nil {
		return fmt.Errorf("meta log entry %s has unsupported header %x; it was written by a newer version", entry.Position, data[:min(2, len(data))])
	}
	if !s.acceptsCommand(transport.Method(data[1])) {
		entry.Result = metapb.EncodeReply(nil, metapb.ErrRetry)
		return nil
	}
	reply, err := commands[transport.Method(data[1])](s, data[2:])
	if entry.HasProposer {
		entry.Result = metapb.EncodeReply(reply, err)
	}
	if isTimed && s.view.Timestamp > sample.Timestamp {
		if isSampled || len(s.history.proposedSamples) > 0 {
			s.history.proposedSamples = append(s.history.proposedSamples, sample)
		} else {
			s.history.clock.Add(sample)
		}
	}
	return nil
}

// GetAppliedPosition implements replication.StateMachine.
func (m *Machine) GetAppliedPosition() replication.Position {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.state.applied
}

// GetClusterID returns the cluster ID, or 0 before the bootstrap.
func (m *Machine) GetClusterID() uint64 {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.state.clusterID
}

// GetView returns the applied view.
func (m *Machine) GetView() feed.View {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.state.view
}

// AppendSnapshotReply is feed.Log.AppendReply for the applied view.
func (m *Machine) AppendSnapshotReply(buffer []byte, since uint64) ([]byte, bool) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.state.log.AppendReply(buffer, since, &m.state.view, m.state.clusterID)
}

// Counts are the sizes of the parts of the state that no view shows.
type Counts struct {
	TransactionRecords, DroppedIndexes, ActiveMoves int
	CompletedMoves                                  uint64
}

// GetCounts returns the current counts.
func (m *Machine) GetCounts() Counts {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return Counts{
		TransactionRecords: len(m.state.transactions.decisions),
		DroppedIndexes:     len(m.state.droppedIndexes),
		ActiveMoves:        len(m.state.moves.records),
		CompletedMoves:     m.state.moves.completedCount,
	}
}

// publish gives update the next timestamp.
func (s *state) publish(update *metapb.Update) {
	s.view.Timestamp++
	s.applyUpdate(update)
}

// applyUpdate applies update at the current timestamp.
func (s *state) applyUpdate(update *metapb.Update) {
	if invariant.IsShared() {
		s.shareRequired(update.Required)
	}
	if update.CatalogVersion != 0 && s.keepsHistory() {
		s.recordCatalogUpdate(update)
	}
	err := s.view.Apply(update)
	if err == nil {
		err = s.log.AddUpdate(s.view.Timestamp, update)
	}
	if err != nil {
		panic(fmt.Sprintf("meta built an invalid update at timestamp %d: %v", s.view.Timestamp, err))
	}
}

func (s *state) bootstrap(request *metapb.BootstrapCommand) (*metapb.Empty, error) {
	if s.clusterID == 0 {
		s.clusterID = request.ClusterId
		update := &metapb.Update{Settings: request.Settings}
		if request.Settings != nil {
			update.CatalogVersion = s.view.Timestamp + 1
		}
		s.publish(update)
		// A request that lacks its snapshot is refused from the start, not only after the first GC.
		s.view.GCWatermark = s.view.Timestamp
	}
	return &metapb.Empty{}, nil
}

func (s *state) reserveCounter(request *metapb.CounterRequest) (*metapb.CounterReply, error) {
	if s.recovery.HasOutdatedSequences && request.Count > 0 && strings.HasPrefix(request.Name, metapb.SequenceCounterPrefix) {
		return nil, errOutdatedSequences
	}
	first := max(s.counters[request.Name], request.Minimum, 1)
	if first+request.Count < first {
		return nil, fmt.Errorf("counter %q overflows: next value %d, count %d", request.Name, first, request.Count)
	}
	s.counters[request.Name] = first + request.Count
	return &metapb.CounterReply{First: first}, nil
}
