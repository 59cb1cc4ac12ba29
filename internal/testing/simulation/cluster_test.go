package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/pflag"

	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/spill"
	"ordex.invalid/ordex.git/internal/gateway/sql/session"
	"ordex.invalid/ordex.git/internal/meta"
	"ordex.invalid/ordex.git/internal/store"
	"ordex.invalid/ordex.git/internal/tools/admin"
)

const zoneCount = 3

type cluster struct {
	settings      clusterSettings
	network       *Network
	metaAddresses []string
	// clockOffset is the time.Duration by which the wall clock of meta is wrong.
	clockOffset atomic.Int64
	// servers has the meta members and the stores, and nodes also the gateways.
	metas, stores, gateways, servers, nodes []*node
	admin                                   *admin.Client
}

// runInBubble runs a directed test in this process, without a trace.
func runInBubble(t *testing.T, run func(*testing.T)) {
	startTrace(false)
	// Two collections empty every sync.Pool, whose channels and timers belong to the previous bubble.
	runtime.GC()
	runtime.GC()
	synctest.Test(t, run)
}

// startCluster returns a healthy cluster, which stops when the test ends.
func startCluster(t *testing.T, settings clusterSettings, random *rand.Rand) *cluster {
	c := &cluster{settings: settings, network: NewNetwork(random.Uint64())}
	// The last digits of an address are the number in the node's name.
	createNodes := func(role string, basePort, count int, run func(*process) error) (nodes []*node) {
		for number := 1; number <= count; number++ {
			nodes = append(nodes, &node{
				cluster: c, name: fmt.Sprint(role, number), address: fmt.Sprint("127.0.0.1:", basePort+number), zone: fmt.Sprint(number % zoneCount),
				directory: t.TempDir(), run: run, outageCount: 1,
				disk: disk{random: forkRandom(random), files: vfs.NewCrashableMem(), syncDelay: settings.syncDelay},
			})
		}
		return nodes
	}
	c.metas = createNodes("meta", 7000, settings.metaCount, c.runMeta)
	c.stores = createNodes("store", 8000, settings.storeCount, c.runStore)
	c.gateways = createNodes("gateway", 9000, settings.gatewayCount, c.runGateway)
	c.servers, c.nodes = slices.Concat(c.metas, c.stores), slices.Concat(c.metas, c.stores, c.gateways)
	for _, member := range c.metas {
		c.metaAddresses = append(c.metaAddresses, member.address)
	}
	c.admin = c.openAdmin()
	t.Cleanup(c.stop)
	for _, started := range c.nodes {
		started.restart()
	}
	c.waitUntil(progress, c.checkHealth)
	return c
}

// openAdmin returns a client for one command at a time. Concurrent ones would wait for its mutex, which stops the clock.
func (c *cluster) openAdmin() *admin.Client {
	client, err := admin.Open(transport.Config{Network: c.network.Attach("admin"), MetaAddresses: c.metaAddresses})
	if err != nil {
		panic(err)
	}
	return client
}

func (c *cluster) stop() {
	c.admin.Close()
	for _, stopped := range c.nodes {
		stopped.crash(0)
	}
	// Goroutines that outlive their process end with their next timeout.
	time.Sleep(5 * time.Minute)
}

func parseFlags(register func(*pflag.FlagSet), arguments []string) {
	flags := pflag.NewFlagSet("", pflag.PanicOnError)
	register(flags)
	_ = flags.Parse(arguments)
}

func (c *cluster) runMeta(p *process) error {
	var config meta.Config
	parseFlags(config.RegisterFlags, c.settings.metaFlags)
	config.Config, config.DataDirectory, config.InitialStoreCount = p.transport, p.directory, len(c.stores)
	config.FileSystem, config.Replication.FileSystem = p.files, p.files
	config.ReadWallClock = func() time.Time { return time.Now().Add(time.Duration(c.clockOffset.Load())) }
	return meta.Run(p.ctx, config)
}

func (c *cluster) runStore(p *process) error {
	config := store.Config{DataDirectory: p.directory, FileSystem: p.files}
	parseFlags(config.RegisterFlags, c.settings.storeFlags)
	config.Config, config.Replication.FileSystem = p.transport, p.files
	return store.Run(p.ctx, config)
}

// runGateway is gateway.Run without package pgwire, which needs the kernel's sockets.
func (c *cluster) runGateway(p *process) error {
	var config kv.Config
	parseFlags(config.RegisterFlags, c.settings.gatewayFlags)
	transportNode, err := transport.NewNode(p.transport)
	if err != nil {
		return err
	}
	defer transportNode.Close()
	client, err := kv.Open(p.ctx, transportNode, config)
	if err != nil {
		return err
	}
	defer client.Close()
	engine := session.NewEngine(client, session.Config{PoolBytes: 1 << 30, PlanCacheBytes: 16 << 20, TempDirectory: &spill.Directory{Path: os.TempDir(), LimitBytes: 1 << 30}})
	p.sessions.Go(func() { engine.RunCleanup(p.ctx) })
	p.sessions.Go(func() { engine.RunArchiving(p.ctx) })
	if c.settings.hasSampling {
		p.sessions.Go(func() { engine.RunSampling(p.ctx) })
	}
	p.setEngine(engine)
	<-p.ctx.Done()
	p.setEngine(nil)
	engine.GetRegistry().CancelAll(errDisconnected)
	p.sessions.Wait()
	return nil
}

func (p *process) setEngine(engine *session.Engine) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.engine = engine
}

// acquireEngine returns nil unless the gateway accepts sessions. Otherwise p.sessions.Done must follow.
func (p *process) acquireEngine() *session.Engine {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.engine != nil {
		p.sessions.Add(1)
	}
	return p.engine
}

var firstFailure sync.Mutex

// fail prints a violation with the state of the cluster, and ends the test's process.
func (c *cluster) fail(violated promise, description string) {
	if !firstFailure.TryLock() {
		select {}
	}
	tracef("%s of %s: %s", violationMark, violated, description)
	printGoroutines()
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	if status, err := c.admin.GetStatus(ctx); err == nil {
		_ = status.WriteText(os.Stdout, true)
	}
	cancel()
	os.Exit(1)
}
