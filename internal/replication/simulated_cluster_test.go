package replication_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/meta/placement"
	"ordex.invalid/ordex.git/internal/replication"
)

const (
	requestTimeout       = time.Second
	simulatedRepairDelay = 5 * time.Second
	recoveryTimeout      = time.Minute
	pollInterval         = 10 * time.Millisecond
)

var (
	errDiskFull = errors.New("no space left on device")
	errNoLeader = errors.New("no leader")
)

// machine is an address with a disk, on which a process may be running.
type machine struct {
	address, zone string
	// metaID is 0 for a store.
	metaID  uint32
	disk    *disk
	files   simulatedFiles
	process atomic.Pointer[process]
	// fileStore, if not nil, replaces files at the next start.
	fileStore replication.FileStore
	// runtimeFiles outlasts a process. It is nil after a power loss.
	runtimeFiles *vfs.MemFS
}

// process is one run of a store or a meta member.
type process struct {
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	address    string
	disk       *disk
	host       *replication.Host
	// directory and supervisor are set for meta.
	directory  *metaDirectory
	supervisor *placement.Supervisor
}

// cluster runs the real Hosts and Supervisors on simulated time, network and
// disks. Only the test's goroutine starts and stops processes.
type cluster struct {
	t              *testing.T
	random         *rand.Rand
	network        *replication.SimulatedNetwork
	counters       machineCounters
	metas          []*machine
	metaAddresses  []string
	initialStores  int
	repairDelay    time.Duration
	lastStoreID    uint32
	hasLargeWrites bool
	nextValue      atomic.Int64
	// isMetaUnconfirmed stands for stores that have not answered meta's leader.
	isMetaUnconfirmed atomic.Bool
	// prepareTransfer precedes each transfer of the leadership of group 1.
	prepareTransfer atomic.Pointer[func(*replication.Replica)]

	mutex  sync.Mutex
	stores []*machine
	// acknowledged holds the values whose commit a client saw, by group.
	acknowledged map[uint32][]string
}

// newCluster must be called in a synctest bubble.
func newCluster(t *testing.T, seed uint64, metaCount, storeCount int) *cluster {
	return newClusterWithRepairDelay(t, seed, metaCount, storeCount, simulatedRepairDelay)
}

func newClusterWithRepairDelay(t *testing.T, seed uint64, metaCount, storeCount int, repairDelay time.Duration) *cluster {
	c := &cluster{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), network: replication.NewSimulatedNetwork(seed),
		initialStores: storeCount, repairDelay: repairDelay, acknowledged: map[uint32][]string{},
	}
	t.Cleanup(func() {
		c.crash(c.listMachines()...)
		time.Sleep(recoveryTimeout) // The bubble's clock stops with the test, so timers must expire first.
	})
	for i := range metaCount {
		c.metas = append(c.metas, &machine{address: fmt.Sprint("meta", i+1), metaID: uint32(i + 1), disk: newDisk(&c.counters)})
		c.metaAddresses = append(c.metaAddresses, c.metas[i].address)
	}
	c.start(c.metas...)
	for range storeCount {
		c.addStore()
	}
	c.waitUntilHealthy()
	return c
}

func (c *cluster) addStore() *machine {
	c.mutex.Lock()
	added := &machine{address: fmt.Sprint("store", len(c.stores)+1), zone: fmt.Sprint("zone", len(c.stores)%3), disk: newDisk(&c.counters)}
	c.stores = append(c.stores, added)
	c.mutex.Unlock()
	c.start(added)
	return added
}

func (c *cluster) listStores() []*machine {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.stores)
}

func (c *cluster) listMachines() []*machine { return slices.Concat(c.metas, c.listStores()) }

// start starts those of machines that are not running.
func (c *cluster) start(machines ...*machine) {
	for _, m := range machines {
		if m.process.Load() != nil {
			continue
		}
		p := &process{address: m.address, disk: m.disk}
		p.ctx, p.cancel = context.WithCancel(context.Background())
		if m.metaID != 0 {
			c.startMeta(m, p)
		} else {
			c.startStore(m, p)
		}
		m.process.Store(p)
	}
}

func (c *cluster) startMeta(m *machine, p *process) {
	endpoint := c.network.NewEndpoint(p.ctx, m.address)
	m.runtimeFiles = cmp.Or(m.runtimeFiles, vfs.NewMem())
	identityFile, err := m.runtimeFiles.OpenReadWrite("identity", vfs.WriteCategoryUnspecified)
	require.NoError(c.t, err)
	endpoint.IdentityFile, endpoint.IsMetaHistoryConfirmed = identityFile, func() bool { return !c.isMetaUnconfirmed.Load() }
	host, replica, err := endpoint.OpenMetaHost(m.metaID, m.disk.getFileSystem(), slices.Clone(c.metaAddresses), m.disk.getMachine(0))
	require.NoError(c.t, err)
	p.host, p.directory = host, newMetaDirectory(m.disk.getMachine(0), replica)
	p.supervisor = placement.NewSupervisor(placement.Config{
		Directory: p.directory, Coordinator: endpoint.NewCoordinator(), InitialStoreCount: c.initialStores, RepairDelay: c.repairDelay,
	})
	p.goroutines.Go(func() {
		for leadership, err := replica.WaitForLeadership(p.ctx); err == nil; leadership, err = replica.WaitForLeadership(p.ctx) {
			p.supervisor.Run(leadership)
		}
	})
}

func (c *cluster) startStore(m *machine, p *process) {
	if m.disk.storeID == 0 {
		c.lastStoreID++
		m.disk.storeID = c.lastStoreID
	}
	store := placement.Store{ID: m.disk.storeID, Address: m.address, Zone: m.zone}
	endpoint := c.network.NewEndpoint(p.ctx, m.address)
	endpoint.GetDiskUsage, endpoint.Files = m.disk.getUsage, cmp.Or[replication.FileStore](m.fileStore, &m.files)
	endpoint.PrepareTransfer = func(replica *replication.Replica, proceed func()) {
		if prepare := c.prepareTransfer.Load(); prepare != nil && replica.GroupID() == 1 {
			(*prepare)(replica)
		}
		proceed()
	}
	host, err := endpoint.OpenStoreHost(store.ID, m.disk.getFileSystem(),
		func(groupID uint32) (replication.StateMachine, error) { return p.disk.getMachine(groupID), nil })
	require.NoError(c.t, err)
	p.host = host
	p.goroutines.Go(func() {
		for isRegistered := false; p.ctx.Err() == nil; {
			interval := time.Second
			var instructions *replicationpb.StoreInstructions
			err := c.callMeta(p.ctx, m.address, func(ctx context.Context, meta *process) error {
				if !isRegistered {
					return meta.directory.execute(ctx, metaCommand{Store: &store})
				}
				instructions = meta.supervisor.HandleReport(store.ID, host.BuildReport())
				return nil
			})
			if err != nil || !isRegistered {
				interval = 100 * time.Millisecond
			}
			if err == nil {
				isRegistered = true
				host.FollowInstructions(instructions)
			}
			select {
			case <-time.After(interval):
			case <-host.ReportNeeded():
			case <-p.ctx.Done():
			}
		}
	})
}

// crash cuts the power of machines, all at one moment.
func (c *cluster) crash(machines ...*machine) {
	c.kill(machines...)
	for _, m := range machines {
		m.runtimeFiles = nil
	}
}

// kill ends the processes of machines. Their disks may lose unsynced writes, but their runtime directories stay.
func (c *cluster) kill(machines ...*machine) {
	var crashed []*process
	for _, m := range machines {
		if p := m.process.Swap(nil); p != nil {
			p.cancel()
			// The process keeps writing until it is closed, which a killed one cannot.
			m.runtimeFiles = c.copyRuntimeFiles(m)
			m.disk = m.disk.copyAfterPowerLoss(c.random)
			crashed = append(crashed, p)
		}
	}
	for _, p := range crashed {
		if err := p.host.Close(); err != nil && !p.disk.isFull.Load() {
			c.t.Errorf("%s stopped: %v", p.address, err)
		}
		p.goroutines.Wait()
	}
}

func (c *cluster) copyRuntimeFiles(m *machine) *vfs.MemFS {
	files := vfs.NewMem()
	if m.metaID != 0 {
		require.NoError(c.t, vfs.CopyAcrossFS(m.runtimeFiles, "identity", files, "identity"))
	}
	return files
}

// findLeader returns a random process that believes that it leads a group, or nil.
func findLeader(machines []*machine, groupID uint32) *process {
	for _, i := range rand.Perm(len(machines)) {
		if p := machines[i].process.Load(); p != nil {
			if replica := p.host.GetReplica(groupID); replica != nil && replica.IsLeader() {
				return p
			}
		}
	}
	return nil
}

func (c *cluster) findLeaderMachine(groupID uint32) *machine {
	leader := findLeader(c.listMachines(), groupID)
	if leader == nil {
		// A transfer that balances the leaders leaves the group without one for a round trip.
		time.Sleep(50 * time.Millisecond)
		leader = findLeader(c.listMachines(), groupID)
	}
	require.NotNil(c.t, leader, "group %d has no leader", groupID)
	return c.listMachines()[slices.IndexFunc(c.listMachines(), func(m *machine) bool { return m.address == leader.address })]
}

// call runs handler as a remote call to server. The reply of a process that has
// crashed meanwhile is lost.
func (c *cluster) call(ctx context.Context, from string, server *process, handler func(context.Context, *process) error) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if server == nil || !c.network.Travel(ctx, from, server.address) {
		return errNoLeader
	}
	err := handler(ctx, server)
	if server.ctx.Err() != nil || !c.network.Travel(ctx, server.address, from) {
		return errNoLeader
	}
	return err
}

func (c *cluster) callMeta(ctx context.Context, from string, handler func(context.Context, *process) error) error {
	return c.call(ctx, from, findLeader(c.metas, 0), handler)
}

// write logs a new value in a group and commits it in meta.
func (c *cluster) write(groupID uint32) error {
	commit := commitRecord{GroupID: groupID, Value: fmt.Sprint("value", c.nextValue.Add(1))}
	var padding []byte
	if c.hasLargeWrites && rand.N(100) == 0 {
		padding = bytes.Repeat([]byte{' '}, 70<<10) // Large enough to be applied in the background.
	}
	err := c.call(c.t.Context(), "client", findLeader(c.listStores(), groupID), func(ctx context.Context, store *process) (err error) {
		replica := store.host.GetReplica(groupID)
		if replica == nil {
			return errNoLeader
		}
		commit.Position, _, err = replica.Propose(ctx, append([]byte(commit.Value), padding...))
		return err
	})
	if err != nil {
		return err
	}
	err = c.callMeta(c.t.Context(), "client", func(ctx context.Context, meta *process) error {
		return meta.directory.execute(ctx, metaCommand{Commit: &commit})
	})
	if err == nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.acknowledged[groupID] = append(c.acknowledged[groupID], commit.Value)
	}
	return err
}

// read takes a snapshot and reads a group on store. It fails the test if either
// lacks a write that was acknowledged before (P1, P5).
func (c *cluster) read(groupID uint32, store *process) error {
	c.mutex.Lock()
	expected := slices.Clip(c.acknowledged[groupID])
	c.mutex.Unlock()
	var required replication.Position
	var committed []string
	err := c.callMeta(c.t.Context(), "client", func(ctx context.Context, meta *process) error {
		position, err := meta.directory.replica.ReadIndex(ctx)
		required, committed = meta.directory.getCommits(groupID)
		if err == nil && !meta.directory.machine.GetAppliedPosition().Covers(position) {
			return errNoLeader
		}
		return err
	})
	if err != nil {
		return err
	}
	c.checkContains("meta's snapshot", committed, expected)
	return c.call(c.t.Context(), "client", store, func(ctx context.Context, store *process) error {
		replica := store.host.GetReplica(groupID)
		if replica == nil {
			return replication.ErrStopped
		}
		if !replica.TryApply(required) {
			if err := replica.WaitApplied(ctx, required); err != nil {
				return err
			}
		}
		if state := store.disk.getMachine(groupID).getState(); state.Applied.Covers(required) {
			c.checkContains(fmt.Sprintf("group %d on %s at %v", groupID, store.address, state.Applied), state.Commands, committed)
		}
		return nil
	})
}
