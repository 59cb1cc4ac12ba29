// Package statetest drives meta's state machine without Raft, for tests.
package statetest

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/meta/state"
	"ordex.invalid/ordex.git/internal/replication"
)

// Term is a term of the epoch that the groups of a new Driver are in.
const Term = 1<<32 | 1

// Driver applies commands to a bootstrapped machine.
type Driver struct {
	*state.Machine
	FileSystem *vfs.MemFS
	t          testing.TB

	mutex             sync.Mutex
	lastTransactionID uint64
}

// NewDriver returns a machine with one store at each address, and a group with the same ID on each store.
func NewDriver(t testing.TB, addresses ...string) *Driver {
	d := &Driver{t: t, FileSystem: vfs.NewCrashableMem()}
	var err error
	d.Machine, err = state.Open(d.FileSystem, "/")
	require.NoError(t, err)
	d.Run(metapb.MethodBootstrap, &metapb.BootstrapCommand{ClusterId: 1}, nil)
	for _, address := range addresses {
		d.AddGroup(address)
	}
	return d
}

// ListAddresses returns count distinct addresses that are never dialed.
func ListAddresses(count int) (addresses []string) {
	for i := range count {
		addresses = append(addresses, fmt.Sprintf("store-%d", i+1))
	}
	return addresses
}

// AddGroup registers a store, and creates a group on it.
func (d *Driver) AddGroup(address string) {
	store := &metapb.RegisterStoreReply{}
	d.Run(metapb.MethodRegisterStore, &metapb.RegisterStoreRequest{DiskId: d.GetView().Timestamp, Address: address}, store)
	d.Run(metapb.MethodPutGroups, &metapb.PutGroupsCommand{Groups: []*replicationpb.GroupRecord{
		{Id: store.StoreId, Version: 1, Epoch: 1, StoreIds: []uint32{store.StoreId}},
	}}, nil)
}

// RaiseEpoch records that a group was re-formed.
func (d *Driver) RaiseEpoch(groupID uint32) {
	record := proto.CloneOf(d.GetView().Topology.GetGroup(groupID).GroupRecord)
	record.Version, record.Epoch = record.Version+1, record.Epoch+1
	d.Run(metapb.MethodPutGroups, &metapb.PutGroupsCommand{Groups: []*replicationpb.GroupRecord{record}}, nil)
}

// Propose applies a command, and decodes its result into reply unless that is nil.
func (d *Driver) Propose(_ context.Context, method transport.Method, request, reply proto.Message) error {
	command, err := proto.MarshalOptions{}.MarshalAppend(state.WrapCommand(method, nil), request)
	if err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	entries := []replication.Entry{{Position: replication.Position{Term: 1, Index: d.GetAppliedPosition().Index + 1}, Data: command, HasProposer: true}}
	if err := d.Apply(entries); err != nil {
		return err
	}
	return metapb.DecodeReply(entries[0].Result, reply)
}

// Run is Propose for a command that must not be refused.
func (d *Driver) Run(method transport.Method, request, reply proto.Message) {
	require.NoError(d.t, d.Propose(d.t.Context(), method, request, reply))
}

// Begin returns a new transaction at the latest timestamp.
func (d *Driver) Begin() *metapb.TransactionRef {
	d.lastTransactionID++
	return &metapb.TransactionRef{Id: d.lastTransactionID, Snapshot: d.GetView().Timestamp}
}

// Commit submits commit, in a new transaction unless it names one.
func (d *Driver) Commit(commit *metapb.Commit) *metapb.CommitResult {
	if commit.Transaction == nil {
		commit.Transaction = d.Begin()
	}
	reply := &metapb.CommitReply{}
	d.Run(metapb.MethodCommit, &metapb.CommitRequest{Commits: []*metapb.Commit{commit}}, reply)
	return reply.Results[0]
}

// NewKey returns the key of an integer in an index. Value 0 gives the first key of the index.
func NewKey(indexID uint32, value uint64) []byte {
	if value == 0 {
		return rangemap.GetIndexStart(indexID)
	}
	return binary.BigEndian.AppendUint64(rangemap.GetIndexStart(indexID), value)
}

// NewTableChange returns the change that creates a table with one index of the same ID.
func NewTableChange(id uint32, splitValues ...uint64) *metapb.CatalogChange {
	table := &metapb.Table{Id: id, Name: fmt.Sprintf("table_%d", id), Version: 1, Indexes: []*metapb.Index{{Id: id}}}
	change := &metapb.CatalogChange{Tables: []*metapb.TableChange{{TableId: id, Table: table}}}
	for _, value := range splitValues {
		change.SplitKeys = append(change.SplitKeys, NewKey(id, value))
	}
	return change
}

// CreateTable commits NewTableChange.
func (d *Driver) CreateTable(id uint32, splitValues ...uint64) {
	require.Equal(d.t, metapb.Outcome_OUTCOME_COMMITTED, d.Commit(&metapb.Commit{CatalogChange: NewTableChange(id, splitValues...)}).Outcome)
}

// DropTable drops a table at version 1.
func (d *Driver) DropTable(id uint32) {
	change := &metapb.CatalogChange{Tables: []*metapb.TableChange{{TableId: id, ExpectedVersion: 1}}}
	require.Equal(d.t, metapb.Outcome_OUTCOME_COMMITTED, d.Commit(&metapb.Commit{CatalogChange: change}).Outcome)
}

// CollectGarbage raises the GC watermark to the latest timestamp.
func (d *Driver) CollectGarbage(resolutions ...*metapb.GroupResolution) {
	d.Run(metapb.MethodCollectGarbage, &metapb.CollectGarbageCommand{GcWatermark: d.GetView().Timestamp, Resolutions: resolutions}, nil)
}

// ListOwners returns the group of each range of an index.
func (d *Driver) ListOwners(indexID uint32) (groupIDs []uint32) {
	for current := range d.GetView().Ranges.Clip(NewKey(indexID, 0), NewKey(indexID+1, 0)) {
		groupIDs = append(groupIDs, current.GroupID)
	}
	return groupIDs
}
