package simulation

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/meta"
	"ordex.invalid/ordex.git/internal/store"
	"ordex.invalid/ordex.git/internal/tools/admin"
)

const metaCount, clientCount = 5, 2

func runInBubble(t *testing.T, run func(*testing.T)) {
	if !testing.Verbose() {
		slog.SetLogLoggerLevel(slog.LevelError)
	}
	// Two collections empty every sync.Pool, whose channels and timers belong to the previous bubble.
	runtime.GC()
	runtime.GC()
	synctest.Test(t, run)
}

func getCounter(t *testing.T, name string) (value float64) {
	families, err := prometheus.DefaultGatherer.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == name {
			value = family.Metric[0].GetCounter().GetValue()
		}
	}
	return value
}

// server is a meta member or a store.
type server struct {
	address string
	run     func(context.Context) error
	stop    func()
}

func (s *server) start(t *testing.T) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(t.Context()))
	result := make(chan error, 1)
	go func() { result <- s.run(ctx) }()
	s.stop = func() {
		cancel()
		assert.NoError(t, <-result, s.address)
	}
}

type cluster struct {
	network       *Network
	metaAddresses []string
	servers       []*server
	// hosts names the servers and the clients.
	hosts   []string
	clients []*kv.Client
	admin   *admin.Client
}

func formatAddress(hostIndex int) string { return fmt.Sprintf("127.0.0.1:%d", 7000+hostIndex) }

func (c *cluster) addHost() transport.Config {
	address := formatAddress(len(c.hosts))
	c.hosts = append(c.hosts, address)
	return transport.Config{Network: c.network.Attach(address), ListenAddress: address, MetaAddresses: c.metaAddresses, Zone: fmt.Sprint(len(c.hosts) % 3)}
}

func (c *cluster) addServer(t *testing.T, address string, run func(context.Context) error) {
	added := &server{address: address, run: run}
	added.start(t)
	t.Cleanup(func() { added.stop() })
	c.servers = append(c.servers, added)
}

func startCluster(t *testing.T, random *rand.Rand, storeCount int) *cluster {
	// Goroutines that outlive their server end with their next timeout.
	t.Cleanup(func() { time.Sleep(time.Minute) })
	c := &cluster{network: NewNetwork(random.Uint64())}
	for index := range metaCount {
		c.metaAddresses = append(c.metaAddresses, formatAddress(index))
	}
	for range metaCount {
		config := meta.Config{Config: c.addHost(), DataDirectory: t.TempDir(), InitialStoreCount: storeCount, GCDelay: time.Second}
		config.Replication.SegmentBytes = 1 << 20
		c.addServer(t, config.ListenAddress, func(ctx context.Context) error { return meta.Run(ctx, config) })
	}
	for range storeCount {
		config := store.Config{Config: c.addHost(), DataDirectory: t.TempDir(), CacheBytes: 16 << 20, RowCachePercent: 50}
		config.Replication.SegmentBytes = 1 << 20
		c.addServer(t, config.ListenAddress, func(ctx context.Context) error { return store.Run(ctx, config) })
	}
	var err error
	c.admin, err = admin.Open(transport.Config{Network: c.network.Attach("admin"), MetaAddresses: c.metaAddresses})
	require.NoError(t, err)
	t.Cleanup(c.admin.Close)
	require.NoError(t, c.admin.WaitUntilHealthy(t.Context()))
	for range clientCount {
		node, err := transport.NewNode(c.addHost())
		require.NoError(t, err)
		t.Cleanup(node.Close)
		client, err := kv.Open(t.Context(), node, kv.Config{HotCacheMebibytes: 1, HedgeDelay: time.Millisecond << random.IntN(5)})
		require.NoError(t, err)
		t.Cleanup(client.Close)
		c.clients = append(c.clients, client)
	}
	return c
}

// injectFault returns when the fault has ended.
func (c *cluster) injectFault(t *testing.T, random *rand.Rand, tableName string) {
	host, duration := c.hosts[random.IntN(len(c.hosts))], 10*time.Millisecond<<random.IntN(10)
	switch random.IntN(6) {
	case 0, 1:
		c.network.Isolate(host, duration)
		time.Sleep(duration)
	case 2:
		c.network.ResetConnections(host)
	case 3:
		restarted := c.servers[random.IntN(len(c.servers))]
		restarted.stop()
		time.Sleep(duration)
		restarted.start(t)
	case 4:
		assert.NoError(t, c.admin.Scatter(t.Context(), tableName, nil))
	default:
		assert.NoError(t, c.admin.Merge(t.Context(), tableName, 2, nil))
		assert.NoError(t, c.admin.Split(t.Context(), tableName, 8, nil))
	}
}
