package replication_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"ordex.invalid/ordex.git/internal/base/diskspace"
	"ordex.invalid/ordex.git/internal/replication"
)

// listState is a state machine's content: the commands that it has applied.
type listState struct {
	Applied  replication.Position
	Commands []string
}

// listMachine is a StateMachine that appends each command to a list, and answers
// with the list's length. Only MakeDurable protects it from a crash.
type listMachine struct {
	mutex            sync.Mutex
	current, durable listState
	counters         *machineCounters
	// applyDelay is the duration of a call of Apply in nanoseconds.
	applyDelay atomic.Int64
}

type machineCounters struct{ restoreCount, wipeCount atomic.Int64 }

func (m *listMachine) getState() listState {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return listState{Applied: m.current.Applied, Commands: slices.Clip(m.current.Commands)}
}

func (m *listMachine) GetAppliedPosition() replication.Position { return m.getState().Applied }

func (*listMachine) PredictClusterID([][]byte) uint64 { return 0 }

func (m *listMachine) Apply(entries []replication.Entry) error {
	time.Sleep(time.Duration(m.applyDelay.Load()))
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for i, entry := range entries {
		if entry.Position.Index != m.current.Applied.Index+1 || entry.Position.Term < m.current.Applied.Term {
			return fmt.Errorf("entry %v does not follow %v", entry.Position, m.current.Applied)
		}
		m.current.Applied = entry.Position
		if len(entry.Data) > 0 {
			m.current.Commands = append(m.current.Commands, string(bytes.TrimSpace(entry.Data)))
			entries[i].Result = fmt.Append(nil, len(m.current.Commands))
		}
	}
	return nil
}

func (m *listMachine) MakeDurable(position replication.Position) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.durable.Applied.Covers(position) {
		m.durable = listState{Applied: m.current.Applied, Commands: slices.Clip(m.current.Commands)}
	}
	return nil
}

func (m *listMachine) OpenSnapshot() (replication.Snapshot, error) { return m.getState(), nil }

func (s listState) Write(writer io.Writer) error { return json.NewEncoder(writer).Encode(s) }

func (listState) Close() error { return nil }

func (m *listMachine) replaceState(state listState) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state.Commands = slices.Clip(state.Commands)
	m.current, m.durable = state, state
}

// RestoreSnapshot passes through the empty state, the worst that the interface allows.
func (m *listMachine) RestoreSnapshot(position replication.Position, reader io.Reader) error {
	m.replaceState(listState{})
	encoded, err := io.ReadAll(reader)
	if err != nil {
		return err
	}
	var state listState
	if err := json.Unmarshal(encoded, &state); err != nil {
		return err
	}
	if state.Applied != position {
		panic(fmt.Sprintf("the snapshot is at %v, but its header says %v", state.Applied, position))
	}
	m.replaceState(state)
	m.counters.restoreCount.Add(1)
	return nil
}

func (m *listMachine) Wipe() error {
	m.replaceState(listState{})
	m.counters.wipeCount.Add(1)
	return nil
}

// disk is the data directory of one process.
type disk struct {
	// storeID is 0 until a store has registered the disk.
	storeID  uint32
	files    *vfs.MemFS
	counters *machineCounters
	// syncDelay is the duration of an fsync in nanoseconds.
	syncDelay atomic.Int64
	syncCount atomic.Int64
	readCount atomic.Int64
	isFull    atomic.Bool
	// usedPercent is only reported. The reserve is 5%.
	usedPercent atomic.Uint64
	// bytesPerPercent, unless 0, replaces the size of the disk.
	bytesPerPercent atomic.Uint64

	mutex    sync.Mutex
	machines map[uint32]*listMachine
}

func newDisk(counters *machineCounters) *disk {
	return &disk{files: vfs.NewCrashableMem(), counters: counters, machines: map[uint32]*listMachine{}}
}

func (d *disk) getFileSystem() vfs.FS {
	return errorfs.Wrap(d.files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData {
			d.syncCount.Add(1)
			time.Sleep(200*time.Microsecond + time.Duration(d.syncDelay.Load()))
		}
		if operation.Kind == errorfs.OpFileReadAt {
			d.readCount.Add(1)
		}
		if operation.Kind == errorfs.OpFileWriteAt && d.isFull.Load() {
			return errDiskFull
		}
		return nil
	}))
}

func (d *disk) getMachine(groupID uint32) *listMachine {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.machines[groupID] == nil {
		d.machines[groupID] = &listMachine{counters: d.counters}
	}
	return d.machines[groupID]
}

// copyAfterPowerLoss returns what a power loss at this moment would leave.
func (d *disk) copyAfterPowerLoss(random *rand.Rand) *disk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	copied := newDisk(d.counters)
	copied.storeID = d.storeID
	// With the machines locked, the copy is of one moment.
	for groupID, machine := range d.machines {
		machine.mutex.Lock()
		defer machine.mutex.Unlock()
		copied.getMachine(groupID).replaceState(machine.durable)
	}
	copied.files = d.files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
	return copied
}

func (d *disk) getUsage() diskspace.Usage {
	bytesPerPercent := cmp.Or(d.bytesPerPercent.Load(), 100<<20)
	return diskspace.Usage{CapacityBytes: 100 * bytesPerPercent, AvailableBytes: (100 - d.usedPercent.Load()) * bytesPerPercent}
}
