package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/btree"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/filesync"
	"ordex.invalid/ordex.git/internal/meta/advisory"
	"ordex.invalid/ordex.git/internal/meta/objectlock"
	"ordex.invalid/ordex.git/internal/replication"
)

// A checkpoint, as a file or a Raft snapshot, is checkpointMagic, a version byte, a
// metapb.Checkpoint, and the CRC-32 of all that.
const (
	checkpointMagic         = "ordex-meta"
	checkpointFormatVersion = 1
	checkpointFileName      = "checkpoint"
)

// Open returns the machine whose checkpoint is in directory, or an empty one if there is none.
func Open(fileSystem vfs.FS, directory string) (*Machine, error) {
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	m := &Machine{
		fileSystem:     fileSystem,
		checkpointPath: fileSystem.PathJoin(directory, checkpointFileName),
		state:          newState(),
		movesChanged:   make(chan struct{}, 1),
		timer:          commitTimer{readWallClock: time.Now, samplesAdded: make(chan struct{}, 1)},
	}
	if err := m.readCheckpoint(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("cannot load %s: %w", m.checkpointPath, err)
	}
	return m, nil
}

func (m *Machine) readCheckpoint() error {
	data, err := filesync.ReadFile(m.fileSystem, m.checkpointPath)
	if err == nil {
		m.state, err = decodeCheckpoint(data)
	}
	return err
}

// snapshot is an immutable capture of the state. The large parts are shared, and encoded later.
type snapshot struct {
	checkpoint   *metapb.Checkpoint
	view         feed.View
	required     []*metapb.Position
	transactions *btree.BTreeG[transactionRecord]
}

func (m *Machine) capture() *snapshot {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	s := m.state
	result := &snapshot{view: s.view, transactions: s.transactions.records.Clone(), checkpoint: &metapb.Checkpoint{
		Applied:            &metapb.Position{Term: s.applied.Term, Index: s.applied.Index},
		ClusterId:          s.clusterID,
		ClusterVersion:     s.clusterVersion,
		Timestamp:          s.view.Timestamp,
		GcWatermark:        s.view.GCWatermark,
		RecordWatermark:    s.transactions.watermark,
		Counters:           maps.Clone(s.counters),
		CounterRetirements: maps.Clone(s.counterRetirements),
		DroppedIndexes:     maps.Clone(s.droppedIndexes),
		ReplacedTables:     slices.Clone(s.replacedTables),
		RangeFloors:        maps.Clone(s.rangeFloors),
		SerializableWrites: s.serializableWrites.encode(),
		LastWrites:         maps.Clone(s.lastWrites),
		Moves:              s.moves.list(),
		LastMoveId:         s.moves.lastID,
		CompletedMoveCount: s.moves.completedCount,
		Jobs:               s.jobs.encode(),
		AdvisoryLocks:      s.advisoryLocks.Encode(),
		ObjectLocks:        s.objectLocks.Encode(),
		PlacedRangeCount:   s.placedRangeCount,
		LastFilledGroupId:  s.lastFilledGroupID,
		Recovery:           s.cloneRecovery(),
		HistoryLimit:       s.historyLimit,
	}}
	if s.keepsHistory() {
		result.checkpoint.ChangeLog, result.checkpoint.History = proto.CloneOf(s.changeLog), s.history.encode()
	}
	for _, group := range s.view.Topology.ListAllGroups() {
		progress := s.groupProgress[group.Id]
		result.required = append(result.required, group.GetRequiredPosition())
		result.checkpoint.GroupProgress = append(result.checkpoint.GroupProgress, &metapb.GroupProgress{
			GroupId: group.Id, LastCommit: progress.lastCommit,
			Resolved: progress.resolved, ResolvedAt: progress.resolvedAt, Forgettable: progress.forgettable,
		})
	}
	return result
}

func (s *snapshot) encode() ([]byte, error) {
	s.checkpoint.View = s.view.BuildCompleteUpdate()
	s.checkpoint.View.Required = s.required // The view's own positions have risen since the capture.
	s.checkpoint.Transactions = encodeRecords(s.transactions)
	data, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend(append([]byte(checkpointMagic), checkpointFormatVersion), s.checkpoint)
	return binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data)), err
}

func (s *snapshot) Write(writer io.Writer) error {
	data, err := s.encode()
	if err == nil {
		_, err = writer.Write(data)
	}
	return err
}

func (s *snapshot) Close() error { return nil }

func decodeCheckpoint(data []byte) (*state, error) {
	const headerLength = len(checkpointMagic) + 1
	end := len(data) - crc32.Size
	if end < headerLength || !bytes.HasPrefix(data, []byte(checkpointMagic)) {
		return nil, errors.New("not a meta checkpoint")
	}
	if version := data[headerLength-1]; version != checkpointFormatVersion {
		return nil, fmt.Errorf("checkpoint has format version %d, expected %d", version, checkpointFormatVersion)
	}
	if crc32.ChecksumIEEE(data[:end]) != binary.LittleEndian.Uint32(data[end:]) {
		return nil, errors.New("checkpoint is corrupt: checksum mismatch")
	}
	checkpoint := &metapb.Checkpoint{}
	if err := proto.Unmarshal(data[headerLength:end], checkpoint); err != nil {
		return nil, err
	}
	s := newState()
	if err := s.view.Apply(checkpoint.View); err != nil {
		return nil, err
	}
	s.applied = replication.Position{Term: checkpoint.Applied.GetTerm(), Index: checkpoint.Applied.GetIndex()}
	s.clusterID, s.placedRangeCount = checkpoint.ClusterId, checkpoint.PlacedRangeCount
	s.view.Timestamp, s.view.GCWatermark = checkpoint.Timestamp, checkpoint.GcWatermark
	s.clusterVersion = checkpoint.ClusterVersion
	s.log = feed.NewLog(checkpoint.Timestamp)
	s.lastFilledGroupID, s.replacedTables, s.historyLimit = checkpoint.LastFilledGroupId, checkpoint.ReplacedTables, checkpoint.HistoryLimit
	maps.Copy(s.rangeFloors, checkpoint.RangeFloors)
	s.serializableWrites = newSerializableWrites(checkpoint.SerializableWrites)
	maps.Copy(s.lastWrites, checkpoint.LastWrites)
	maps.Copy(s.counters, checkpoint.Counters)
	maps.Copy(s.counterRetirements, checkpoint.CounterRetirements)
	maps.Copy(s.droppedIndexes, checkpoint.DroppedIndexes)
	s.advisoryLocks = advisory.NewTable(checkpoint.AdvisoryLocks)
	s.objectLocks = objectlock.NewTable(checkpoint.ObjectLocks)
	s.jobs = decodeJobTable(checkpoint.Jobs)
	s.changeLog, s.history = cmp.Or(checkpoint.ChangeLog, s.changeLog), decodeHistory(checkpoint.History)
	s.recovery = cmp.Or(checkpoint.Recovery, s.recovery)
	s.transactions.watermark = checkpoint.RecordWatermark
	s.transactions.addEncoded(checkpoint.Transactions)
	for _, progress := range checkpoint.GroupProgress {
		s.groupProgress[progress.GroupId] = &groupProgress{progress.LastCommit, progress.Resolved, progress.ResolvedAt, progress.Forgettable}
	}
	for _, record := range checkpoint.Moves {
		s.moves.add(record)
	}
	s.moves.lastID, s.moves.completedCount = checkpoint.LastMoveId, checkpoint.CompletedMoveCount
	return s, nil
}

// OpenSnapshot implements replication.StateMachine.
func (m *Machine) OpenSnapshot() (replication.Snapshot, error) { return m.capture(), nil }

// MakeDurable implements replication.StateMachine.
func (m *Machine) MakeDurable(replication.Position) error { return m.saveState(m.checkpointPath) }

// SaveCheckpointIn writes the checkpoint that Open would find in directory.
func (m *Machine) SaveCheckpointIn(directory string) error {
	return m.saveState(m.fileSystem.PathJoin(directory, checkpointFileName))
}

func (m *Machine) saveState(path string) error {
	m.checkpointMutex.Lock()
	defer m.checkpointMutex.Unlock()
	data, err := m.capture().encode()
	if err != nil {
		return err
	}
	return m.writeCheckpoint(path, data)
}

// RestoreSnapshot implements replication.StateMachine.
func (m *Machine) RestoreSnapshot(position replication.Position, reader io.Reader) error {
	data, err := io.ReadAll(reader)
	if err != nil {
		return err
	}
	restored, err := decodeCheckpoint(data)
	if err != nil {
		return err
	}
	if restored.applied != position {
		return fmt.Errorf("snapshot is at position %s, expected %s", restored.applied, position)
	}
	if err := m.saveReplacedState(restored); err != nil {
		return err
	}
	return m.replaceState(restored, data)
}

// Wipe implements replication.StateMachine.
func (m *Machine) Wipe() error {
	if err := m.saveAbandonedState(); err != nil {
		return err
	}
	empty := &Machine{state: newState()}
	data, err := empty.capture().encode()
	if err != nil {
		return err
	}
	return m.replaceState(empty.state, data)
}

func (m *Machine) replaceState(replacement *state, checkpoint []byte) error {
	m.checkpointMutex.Lock()
	defer m.checkpointMutex.Unlock()
	if err := m.writeCheckpoint(m.checkpointPath, checkpoint); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state = replacement
	return nil
}

// writeCheckpoint replaces the file at path atomically and durably.
func (m *Machine) writeCheckpoint(path string, data []byte) error {
	return filesync.ReplaceFile(m.fileSystem, path, m.checkpointPath+".tmp", data)
}
