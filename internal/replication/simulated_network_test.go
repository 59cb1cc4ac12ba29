package replication

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/base/diskspace"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/base/wait"
)

// simulatedSegmentBytes is small, so that truncation and snapshots are frequent.
const simulatedSegmentBytes = 1 << 10

var errUnreachable = errors.New("unreachable")

// SimulatedNetwork connects Hosts in memory. It is meant for a synctest bubble.
type SimulatedNetwork struct {
	// DropsAppends makes the network lose all of Raft's append messages.
	DropsAppends atomic.Bool
	// DelaysSnapshots keeps snapshots from arriving for as long as it is set.
	DelaysSnapshots atomic.Bool
	// ClearsKeepsState makes every JoinRequest look like one of a replica that wipes its state.
	ClearsKeepsState atomic.Bool
	// MinDelay is the time.Duration that every message takes at least.
	MinDelay atomic.Int64
	// RoundInterval is the time.Duration that Config.GetRoundInterval returns in every store.
	RoundInterval atomic.Int64

	mutex     sync.Mutex
	random    *rand.Rand
	endpoints map[string]*Endpoint
	cuts      map[[2]string]bool
	delays    map[string]time.Duration
	throttles map[string]throttle
	relayUser string
}

// throttle stalls a node at the start of each period.
type throttle struct{ stall, period, phase time.Duration }

func NewSimulatedNetwork(seed uint64) *SimulatedNetwork {
	n := &SimulatedNetwork{random: rand.New(rand.NewPCG(seed, 1)), endpoints: map[string]*Endpoint{}}
	n.Heal()
	return n
}

// Cut drops everything that from sends to to.
func (n *SimulatedNetwork) Cut(from, to string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.cuts[[2]string{from, to}] = true
}

// Delay adds up to maxDelay to everything that address sends or receives.
func (n *SimulatedNetwork) Delay(address string, maxDelay time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.delays[address] = maxDelay
}

// Throttle holds what address receives for stall in each period, as a CPU quota does.
func (n *SimulatedNetwork) Throttle(address string, stall, period time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.throttles[address] = throttle{stall, period, time.Duration(n.random.Int64N(int64(period)))}
}

// EnableRelays makes the relays work that the process at address suggests.
func (n *SimulatedNetwork) EnableRelays(address string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.relayUser = address
}

// Heal removes all cuts and delays.
func (n *SimulatedNetwork) Heal() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.cuts, n.delays = map[[2]string]bool{}, map[string]time.Duration{}
	n.throttles = map[string]throttle{}
}

func (n *SimulatedNetwork) drawDelay(from, to string) (delay time.Duration, isDelivered bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if t, isThrottled := n.throttles[to]; isThrottled {
		delay = max(t.stall-(time.Duration(time.Now().UnixNano())+t.phase)%t.period, 0)
	}
	return delay + time.Duration(n.MinDelay.Load()+n.random.Int64N(int64(time.Millisecond+n.delays[from]+n.delays[to]))), !n.cuts[[2]string{from, to}]
}

// Travel waits as long as a message takes, and reports whether it arrives.
func (n *SimulatedNetwork) Travel(ctx context.Context, from, to string) bool {
	delay, isDelivered := n.drawDelay(from, to)
	select {
	case <-time.After(delay):
		return isDelivered
	case <-ctx.Done():
		return false
	}
}

// Endpoint is one run of a process at an address.
type Endpoint struct {
	Files                  FileStore
	GetDiskUsage           func() diskspace.Usage
	PrepareTransfer        func(replica *Replica, proceed func())
	IdentityFile           vfs.File
	IsMetaHistoryConfirmed func() bool

	network *SimulatedNetwork
	address string
	// ctx ends when the process dies.
	ctx   context.Context
	host  *Host
	links map[simulatedLinkKey]*redialingLink
}

type simulatedLinkKey struct {
	address string
	class   transport.Class
}

func (n *SimulatedNetwork) NewEndpoint(ctx context.Context, address string) *Endpoint {
	return &Endpoint{network: n, address: address, ctx: ctx, links: map[simulatedLinkKey]*redialingLink{}}
}

func (e *Endpoint) newConfig(id uint32, fileSystem vfs.FS, tickInterval time.Duration) (Config, environment) {
	return Config{Directory: "/log", Self: Node{ID: id, Address: e.address}},
		environment{network: e, fileSystem: fileSystem, segmentBytes: simulatedSegmentBytes, tickInterval: tickInterval}
}

func (e *Endpoint) OpenStoreHost(id uint32, fileSystem vfs.FS, open func(uint32) (StateMachine, error)) (*Host, error) {
	config, env := e.newConfig(id, fileSystem, storeTickInterval)
	config.GetDiskUsage, config.Files, config.PrepareTransfer = e.GetDiskUsage, e.Files, e.PrepareTransfer
	config.GetRoundInterval = func() time.Duration { return time.Duration(e.network.RoundInterval.Load()) }
	return openStoreHost(config, env, open)
}

func (e *Endpoint) OpenMetaHost(id uint32, fileSystem vfs.FS, addresses []string, machine MetaStateMachine) (*Host, *Replica, error) {
	config, env := e.newConfig(id, fileSystem, metaTickInterval)
	env.identityFile, config.IsMetaHistoryConfirmed = e.IdentityFile, e.IsMetaHistoryConfirmed
	return openMetaHost(config, env, addresses, machine)
}

func (e *Endpoint) NewCoordinator() *Coordinator { return &Coordinator{network: e} }

func (e *Endpoint) serve(host *Host) {
	e.network.mutex.Lock()
	defer e.network.mutex.Unlock()
	e.host, e.network.endpoints[e.address] = host, e
}

func (*Endpoint) setClusterID(transport.ClusterID) {}

func (*Endpoint) getClusterVersion() version.Cluster { return version.Sale }

// suggestRelay repairs the link to address if the Endpoint uses relays, and relayAddress reaches both ends.
func (e *Endpoint) suggestRelay(address, relayAddress string) {
	n := e.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.relayUser == e.address && !n.cuts[[2]string{e.address, relayAddress}] && !n.cuts[[2]string{relayAddress, address}] {
		delete(n.cuts, [2]string{e.address, address})
		delete(n.cuts, [2]string{address, e.address})
	}
}

func (e *Endpoint) dial(address string) *Endpoint {
	e.network.mutex.Lock()
	defer e.network.mutex.Unlock()
	if remote := e.network.endpoints[address]; remote != nil && remote.ctx.Err() == nil && e.ctx.Err() == nil {
		return remote
	}
	return nil
}

func (e *Endpoint) getLink(address string, class transport.Class) link {
	e.network.mutex.Lock()
	defer e.network.mutex.Unlock()
	key := simulatedLinkKey{address, class}
	if e.links[key] == nil {
		e.links[key] = &redialingLink{local: e, address: address}
	}
	return e.links[key]
}

func (e *Endpoint) callControl(ctx context.Context, address string, request *replicationpb.ControlRequest) (*replicationpb.ReplicaState, error) {
	remote := e.dial(address)
	if remote == nil {
		return nil, errUnreachable
	}
	if e.network.Travel(ctx, e.address, address) {
		state, err := remote.host.handleControl(ctx, proto.CloneOf(request))
		if remote.ctx.Err() != nil {
			return nil, errUnreachable
		}
		if e.network.Travel(ctx, address, e.address) {
			return state, err
		}
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func (e *Endpoint) sendSnapshot(ctx context.Context, address string, write func(io.Writer) error) error {
	for e.network.DelaysSnapshots.Load() {
		if err := wait.Sleep(ctx, storeTickInterval); err != nil {
			return err
		}
	}
	remote := e.dial(address)
	if remote == nil || !e.network.Travel(ctx, e.address, address) {
		return errUnreachable
	}
	reader, writer := io.Pipe()
	breakStream := func() { writer.CloseWithError(errUnreachable) }
	defer context.AfterFunc(remote.ctx, breakStream)()
	defer context.AfterFunc(ctx, breakStream)()
	go func() {
		err := write(writer)
		if !e.network.Travel(e.ctx, e.address, address) {
			err = errUnreachable
		}
		writer.CloseWithError(err)
	}()
	err := remote.host.receiveSnapshot(reader)
	reader.Close()
	if remote.ctx.Err() != nil || !e.network.Travel(ctx, address, e.address) {
		return errUnreachable
	}
	return err
}

// redialingLink connects to whichever process runs at an address.
type redialingLink struct {
	local   *Endpoint
	address string
	mutex   sync.Mutex
	conn    *simulatedConn
}

func (l *redialingLink) Append(method transport.Method, parts ...[]byte) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.conn == nil || l.conn.to.ctx.Err() != nil {
		remote := l.local.dial(l.address)
		if remote == nil {
			return errUnreachable
		}
		l.conn = newSimulatedConn(l.local, remote)
		reverse := newSimulatedConn(remote, l.local)
		go l.conn.deliver(reverse)
		go reverse.deliver(l.conn)
	}
	return l.conn.Append(method, parts...)
}

func (*redialingLink) Flush() {}

func (*redialingLink) GetBufferedBytes() int { return 0 }

type simulatedMessage struct {
	method      transport.Method
	payload     []byte
	arrivalTime time.Time
}

// simulatedConn is one direction of a connection. It keeps the order of messages.
type simulatedConn struct {
	from, to *Endpoint
	queue    chan simulatedMessage
}

func newSimulatedConn(from, to *Endpoint) *simulatedConn {
	return &simulatedConn{from: from, to: to, queue: make(chan simulatedMessage, 256)}
}

func (c *simulatedConn) Append(method transport.Method, parts ...[]byte) error {
	delay, isDelivered := c.from.network.drawDelay(c.from.address, c.to.address)
	if method == methodRaft && c.from.network.DropsAppends.Load() {
		_, message, _ := decodeRaftMessage(slices.Concat(parts...))
		isDelivered = isDelivered && message.GetType() != raftpb.MsgApp
	}
	if request := (&replicationpb.JoinRequest{}); method == methodJoin && c.from.network.ClearsKeepsState.Load() && proto.Unmarshal(parts[0], request) == nil {
		request.KeepsState = false
		payload, _ := proto.Marshal(request)
		parts = [][]byte{payload}
	}
	if !isDelivered || c.from.ctx.Err() != nil {
		return nil
	}
	select {
	case c.queue <- simulatedMessage{method: method, payload: slices.Concat(parts...), arrivalTime: time.Now().Add(delay)}:
		return nil
	default:
		return transport.ErrBufferFull
	}
}

func (*simulatedConn) Flush() {}

func (*simulatedConn) GetBufferedBytes() int { return 0 }

func (c *simulatedConn) deliver(reverse *simulatedConn) {
	receivers := map[transport.Method]*receiver{}
	for c.to.ctx.Err() == nil && (c.from.ctx.Err() == nil || len(c.queue) > 0) {
		select {
		case message := <-c.queue:
			select {
			case <-time.After(time.Until(message.arrivalTime)):
			case <-c.to.ctx.Done():
				return
			}
			if receivers[message.method] == nil {
				receivers[message.method] = &receiver{host: c.to.host, method: message.method, source: reverse}
			}
			if err := receivers[message.method].HandleMessage(message.payload); err != nil {
				panic(err)
			}
			receivers[message.method].EndBurst()
		case <-c.from.ctx.Done():
		case <-c.to.ctx.Done():
		}
	}
	for _, open := range receivers {
		open.Close()
	}
}
