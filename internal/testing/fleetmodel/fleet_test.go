package fleetmodel

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/gateway/kv"
)

const (
	sessionCount = 800
	// Write transactions and snapshot witnesses cost a gateway's link otherExchangeRate exchanges a second, and
	// replication costs a store otherFrameRate frames.
	otherExchangeRate = 1500
	otherFrameRate    = 230
	// The machines' speeds are log-normal.
	storeSpeedSpread, gatewaySpeedSpread = 0.18, 0.12
)

// settings describes a fleet and its load.
type settings struct {
	seed                                       uint64
	storeCount, gatewayCount, copysetsPerStore int
	// queryRate is per gateway and second.
	queryRate float64
	// rampTime is how long the load takes to rise from half of queryRate.
	rampTime time.Duration
	// These costs are those of the median store.
	keyCost, frameCost, wakeCost time.Duration
	deviceDelay                  time.Duration
	// storesPerMachine stores of a zone share one core, unless it is 0.
	storesPerMachine int
}

var fullSize = settings{
	seed: 1, storeCount: 300, gatewayCount: 15, copysetsPerStore: 4, queryRate: 4000,
	keyCost: 41 * time.Microsecond, frameCost: 220 * time.Microsecond, wakeCost: 250 * time.Microsecond,
}

type fleet struct {
	*clock
	settings
	servers  map[string]*host
	stores   []*store
	gateways []*gateway
}

const metaAddress = "127.0.0.1:1"

func (f *fleet) newHost(speedSpread float64, stalls stallProfile) *host {
	return &host{
		machine: &machine{clock: f.clock, costFactor: math.Exp(speedSpread * f.random.NormFloat64()), stalls: stalls},
		servers: f.servers, backlog: make(chan *pipe, 1024), sentFrameCounts: map[*host]int{},
	}
}

func (f *fleet) startNode(t *testing.T, owner *host, zone int) *transport.Node {
	node, err := transport.NewNode(transport.Config{
		Network: owner, ListenAddress: owner.address, MetaAddresses: []string{metaAddress}, Zone: fmt.Sprint(zone),
	})
	require.NoError(t, err)
	t.Cleanup(node.Close)
	return node
}

func (f *fleet) startServer(t *testing.T, owner *host) *transport.Node {
	owner.address = fmt.Sprint("127.0.0.1:", 1+len(f.servers))
	f.servers[owner.address] = owner
	node := f.startNode(t, owner, 0)
	require.NoError(t, node.Listen())
	node.Serve()
	return node
}

func (f *fleet) addStore(t *testing.T) {
	added := &store{host: f.newHost(storeSpeedSpread, storeStalls), keyCost: f.keyCost, serviceTimes: newHistogram()}
	added.frameCost, added.wakeCost = f.frameCost, f.wakeCost
	added.deviceDelay = f.deviceDelay
	if index := len(f.stores); index/zoneCount%max(f.storesPerMachine, 1) > 0 {
		added.machine = f.stores[index-zoneCount].machine
	}
	node := f.startServer(t, added.host)
	node.HandleMessages(readwire.MethodRequest, func(conn *transport.Conn) transport.MessageHandler { return &readHandler{store: added, conn: conn} })
	node.HandleMessages(readwire.MethodCancel, func(*transport.Conn) transport.MessageHandler { return cancelHandler{} })
	f.stores = append(f.stores, added)
}

// startFleet returns a fleet under load. It must be called in a synctest bubble.
func startFleet(t *testing.T, chosen settings) *fleet {
	f := &fleet{
		clock:    &clock{events: map[time.Duration][]func(){}, random: rand.New(rand.NewPCG(chosen.seed, 0))},
		settings: chosen, servers: map[string]*host{},
	}
	metaNode := f.startServer(t, f.newHost(0, stallProfile{}))
	for range f.storeCount {
		f.addStore(t)
	}
	view, err := buildView(f.stores, f.copysetsPerStore)
	require.NoError(t, err)
	f.serveMeta(metaNode, &view)
	for range f.gatewayCount {
		added := &gateway{host: f.newHost(gatewaySpeedSpread, gatewayStalls), queries: make(chan query, int(f.queryRate))}
		for range queryShapes {
			added.latencies = append(added.latencies, newHistogram())
		}
		f.gateways = append(f.gateways, added)
	}
	clockContext, stopClock := context.WithCancel(context.Background())
	t.Cleanup(stopClock)
	go f.run(clockContext)
	for index, current := range f.gateways {
		current.client, err = kv.Open(t.Context(), f.startNode(t, current.host, index%zoneCount), kv.Config{DisableHotCache: true})
		require.NoError(t, err)
		t.Cleanup(current.client.Close)
	}
	f.startLoad(t, len(view.Topology.ListGroups()))
	return f
}

func (f *fleet) startLoad(t *testing.T, groupCount int) {
	var sessions sync.WaitGroup
	t.Cleanup(sessions.Wait)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, current := range f.stores {
		f.schedulePoisson(otherFrameRate/float64(max(f.storesPerMachine, 1)), current.receiveFrame)
	}
	for _, current := range f.gateways {
		f.schedulePoisson(f.queryRate, func() {
			if f.now >= f.rampTime || 2*f.random.Float64() < 1+f.now.Seconds()/f.rampTime.Seconds() {
				current.offerQuery()
			}
		})
		f.schedulePoisson(otherExchangeRate, func() { current.addWork(2 * linkCostPerFrame) })
		for range sessionCount {
			random := rand.New(rand.NewPCG(f.random.Uint64(), 0))
			sessions.Go(func() { assert.NoError(t, current.runSession(t.Context(), random, groupCount)) })
		}
	}
}

// isolateStores cuts off every store whose index satisfies isAffected.
func (f *fleet) isolateStores(duration time.Duration, isAffected func(index int) bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for index, current := range f.stores {
		if isAffected(index) {
			current.isolatedUntil = f.now + duration
		}
	}
}
