package replication_test

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strconv"
	"sync"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/base/diskspace"
	"ordex.invalid/ordex.git/internal/meta/placement"
	"ordex.invalid/ordex.git/internal/replication"
)

var errRefused = errors.New("meta refused the command")

// metaCommand is a command of the simulated meta. One field is set.
type metaCommand struct {
	Store  *placement.Store             `json:",omitempty"`
	Groups []*replicationpb.GroupRecord `json:",omitempty"`
	Commit *commitRecord                `json:",omitempty"`
}

// commitRecord makes Value, which was logged at Position, an acknowledged write.
type commitRecord struct {
	GroupID  uint32
	Position replication.Position
	Value    string
}

// metaDirectory interprets the commands of meta's listMachine.
type metaDirectory struct {
	machine *listMachine
	replica *replication.Replica

	mutex sync.Mutex
	// accepted has one element per interpreted command.
	accepted []bool
	stores   map[uint32]placement.Store
	groups   map[uint32]*replicationpb.GroupRecord
	required map[uint32]replication.Position
	commits  map[uint32][]string
}

func newMetaDirectory(machine *listMachine, replica *replication.Replica) *metaDirectory {
	return &metaDirectory{
		machine: machine, replica: replica, stores: map[uint32]placement.Store{}, groups: map[uint32]*replicationpb.GroupRecord{},
		required: map[uint32]replication.Position{}, commits: map[uint32][]string{},
	}
}

// lock interprets the new commands, and returns the function that unlocks.
func (d *metaDirectory) lock() func() {
	d.mutex.Lock()
	for commands := d.machine.getState().Commands; len(d.accepted) < len(commands); {
		var command metaCommand
		if err := json.Unmarshal([]byte(commands[len(d.accepted)]), &command); err != nil {
			panic(err)
		}
		d.accepted = append(d.accepted, d.interpret(command))
	}
	return d.mutex.Unlock
}

func (d *metaDirectory) interpret(command metaCommand) (isAccepted bool) {
	if store := command.Store; store != nil {
		store.Decommissioning = store.Decommissioning || d.stores[store.ID].Decommissioning
		for id, other := range d.stores {
			other.Replaced = other.Replaced || other.Address == store.Address
			d.stores[id] = other
		}
		d.stores[store.ID] = *store
	}
	if commit := command.Commit; commit != nil {
		if commit.Position.Epoch() < d.groups[commit.GroupID].GetEpoch() {
			return false
		}
		if d.required[commit.GroupID].Less(commit.Position) {
			d.required[commit.GroupID] = commit.Position
		}
		d.commits[commit.GroupID] = append(d.commits[commit.GroupID], commit.Value)
	}
	for _, record := range command.Groups {
		if record.GetVersion() != d.groups[record.GetId()].GetVersion()+1 {
			return false
		}
	}
	for _, record := range command.Groups {
		d.groups[record.GetId()] = record
	}
	return true
}

func (d *metaDirectory) execute(ctx context.Context, command metaCommand) error {
	encoded, err := json.Marshal(command)
	if err != nil {
		return err
	}
	_, result, err := d.replica.Propose(ctx, encoded)
	if err != nil {
		return err
	}
	commandCount, err := strconv.Atoi(string(result))
	defer d.lock()()
	if err != nil || commandCount > len(d.accepted) || !d.accepted[commandCount-1] {
		return errRefused
	}
	return nil
}

func (d *metaDirectory) PutGroups(ctx context.Context, records []*replicationpb.GroupRecord) error {
	return d.execute(ctx, metaCommand{Groups: records})
}

func (d *metaDirectory) ListStores() []placement.Store {
	defer d.lock()()
	return slices.SortedFunc(maps.Values(d.stores), func(a, b placement.Store) int { return int(a.ID) - int(b.ID) })
}

func (d *metaDirectory) ListGroups() []*replicationpb.GroupRecord {
	defer d.lock()()
	return slices.SortedFunc(maps.Values(d.groups), func(a, b *replicationpb.GroupRecord) int { return int(a.GetId()) - int(b.GetId()) })
}

func (*metaDirectory) CanDrainGroups() bool { return false }

func (*metaDirectory) IsLosingRanges(uint32) bool { return false }

func (*metaDirectory) GetGroupBytes(uint32) (uint64, bool) { return 0, true }

func (*metaDirectory) GetDiskUsage(uint32) diskspace.Usage {
	return diskspace.Usage{CapacityBytes: 1 << 30, AvailableBytes: 1 << 30}
}

func (d *metaDirectory) GetRequiredPosition(groupID uint32) replication.Position {
	required, _ := d.getCommits(groupID)
	return required
}

func (d *metaDirectory) getCommits(groupID uint32) (replication.Position, []string) {
	defer d.lock()()
	return d.required[groupID], slices.Clip(d.commits[groupID])
}
