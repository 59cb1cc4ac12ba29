// Package cluster runs an Ordex cluster of real processes on loopback, for `ordex local`, tests,
// benchmarks and fault injection.
//
// A data directory holds the cluster's layout (process counts and addresses), its password, and
// per process one log file and one data directory. Addresses are reserved for as long as the
// supervisor runs, so a process can be restarted with the same command at any time, and any
// number of clusters can start at once. The supervisor restarts nothing by itself.
package cluster

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"ordex.invalid/ordex.git/internal/base/certs"
	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/tools/cluster/network"
)

const (
	certificateValidity = 10 * 365 * 24 * time.Hour
	// maxZoneRoundTrip leaves elections time to finish.
	maxZoneRoundTrip = 200 * time.Millisecond
)

// Options configures a local cluster.
type Options struct {
	// Binary is the path of the ordex binary. The default is the running executable.
	Binary string
	// DataDirectory is created if necessary, and reopened if it holds a cluster.
	DataDirectory string
	// A zero count keeps the count of a reopened cluster. A new one gets 5, 3 and 1.
	MetaCount, StoreCount, GatewayCount int
	// Port is the first gateway's SQL port; the others follow it. Zero picks free ports.
	Port int
	// TLS generates certificates and secures client and node traffic.
	TLS bool
	// CoreCount is the number of cores that the processes share. The default is all.
	CoreCount int
	// ZoneRoundTrip is added to each round trip between nodes of different zones.
	ZoneRoundTrip time.Duration
	// Flags are appended to the command of each process of a role, and override the defaults.
	Flags map[Role][]string
	// GetProcessFlags, if set, returns more flags for one process.
	GetProcessFlags func(ProcessInfo) []string
	// CommandPrefix is run in front of every command, such as {"taskset", "-c", "0-11"}.
	CommandPrefix []string
	// OnProcessesReady, if set, runs when all processes are ready, before cluster.json is written.
	OnProcessesReady func(*Cluster)
}

// Cluster is a running local cluster.
type Cluster struct {
	Metas, Stores, Gateways []*Process
	// DSNs holds one connection URL per gateway.
	DSNs []string
	// ClientConfig lets a control client reach the cluster.
	ClientConfig transport.Config
	// DataDirectory is absolute.
	DataDirectory string

	options   Options
	layout    layout
	lockFile  *os.File
	ports     Ports
	zoneLinks network.Network
	// storesMutex lets GetProcesses run beside AddStores.
	storesMutex sync.Mutex
}

// Start starts every process, waits until all are ready, and writes cluster.json.
// ctx bounds only the start; Stop or Kill ends the cluster.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	if err := options.normalize(); err != nil {
		return nil, err
	}
	c := &Cluster{DataDirectory: options.DataDirectory}
	if err := c.lockDirectory(); err != nil {
		return nil, err
	}
	if err := c.start(ctx, options); err != nil {
		c.Kill()
		return nil, err
	}
	return c, nil
}

func (o *Options) normalize() error {
	switch {
	case o.DataDirectory == "":
		return errors.New("the data directory must be set")
	case o.StoreCount != 0 && o.StoreCount < zoneCount:
		return fmt.Errorf("the store count is %d, but three replicas need at least %d stores", o.StoreCount, zoneCount)
	case o.ZoneRoundTrip < 0 || o.ZoneRoundTrip > maxZoneRoundTrip:
		return fmt.Errorf("the round trip between zones is %s; expected 0 to %s", o.ZoneRoundTrip, maxZoneRoundTrip)
	case o.MetaCount < 0 || o.GatewayCount < 0:
		return fmt.Errorf("the meta count (%d) and the gateway count (%d) must not be negative", o.MetaCount, o.GatewayCount)
	}
	var err error
	if o.Binary == "" {
		o.Binary, err = os.Executable()
		if err != nil {
			return err
		}
	}
	o.DataDirectory, err = filepath.Abs(o.DataDirectory)
	return err
}

func (c *Cluster) lockDirectory() error {
	if err := os.MkdirAll(c.DataDirectory, 0o700); err != nil {
		return err
	}
	file, err := os.Open(c.DataDirectory)
	if err != nil {
		return err
	}
	if err := machine.Acquire(func() error { return unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) }); err != nil {
		_ = file.Close()
		return fmt.Errorf("another local cluster is running in %s: %w", c.DataDirectory, err)
	}
	c.lockFile = file
	return nil
}

func (c *Cluster) start(ctx context.Context, options Options) error {
	c.removeManifest()
	layout, err := loadLayout(options, &c.ports)
	if err != nil {
		return err
	}
	password, err := loadPassword(filepath.Join(c.DataDirectory, passwordFileName))
	if err != nil {
		return err
	}
	for _, member := range layout.Endpoints[RoleMeta] {
		c.ClientConfig.MetaAddresses = append(c.ClientConfig.MetaAddresses, member.Address)
	}
	if err := c.configureTLS(options.TLS); err != nil {
		return err
	}
	c.options, c.layout = options, layout
	c.Metas = c.createProcesses(RoleMeta, layout, options)
	c.Stores = c.createProcesses(RoleStore, layout, options)
	c.Gateways = c.createProcesses(RoleGateway, layout, options)
	if options.ZoneRoundTrip > 0 {
		if err := c.delayZones(options.ZoneRoundTrip); err != nil {
			return err
		}
	}
	for _, gateway := range c.Gateways {
		c.DSNs = append(c.DSNs, FormatDSN(gateway.Address, password, c.ClientConfig.CertsDirectory))
	}
	if err := c.StartProcesses(ctx); err != nil {
		return err
	}
	if options.OnProcessesReady != nil {
		options.OnProcessesReady(c)
	}
	c.Stores = slices.DeleteFunc(c.Stores, (*Process).WasRemoved)
	return c.writeManifest()
}

func (c *Cluster) configureTLS(enabled bool) error {
	if enabled {
		directory := filepath.Join(c.DataDirectory, "certs")
		c.ClientConfig.CertsDirectory = directory
		if _, err := os.Stat(directory); err != nil {
			if err := certs.Generate(directory, []string{"127.0.0.1", "localhost"}, certificateValidity); err != nil {
				return err
			}
		}
	}
	return nil
}

// FormatDSN returns the connection URL of a gateway. password and certsDirectory may be empty.
func FormatDSN(address, password, certsDirectory string) string {
	query := url.Values{"sslmode": {"disable"}}
	if certsDirectory != "" {
		query = url.Values{"sslmode": {"verify-full"}, "sslrootcert": {filepath.Join(certsDirectory, "ca.crt")}}
	}
	dsn := url.URL{Scheme: "postgres", User: url.UserPassword("ordex", password), Host: address, Path: "ordex", RawQuery: query.Encode()}
	if password == "" {
		dsn.User = url.User("ordex")
	}
	return dsn.String()
}

// StartProcesses starts every process that is not running, and waits until all are ready.
func (c *Cluster) StartProcesses(ctx context.Context) error {
	for _, process := range c.GetProcesses() {
		if err := process.Start(); err != nil {
			return err
		}
	}
	return c.WaitUntilReady(ctx, c.GetProcesses()...)
}

// AddStores starts count more stores, and waits until they are ready. The cluster must have no ZoneRoundTrip.
func (c *Cluster) AddStores(ctx context.Context, count int) ([]*Process, error) {
	previousCount := len(c.layout.Endpoints[RoleStore])
	extension := layout{Endpoints: map[Role][]endpoints{RoleStore: make([]endpoints, count)}}
	if err := extension.reserveAddresses(0, &c.ports); err != nil {
		return nil, err
	}
	c.layout.Endpoints[RoleStore] = append(c.layout.Endpoints[RoleStore], extension.Endpoints[RoleStore]...)
	added := c.createProcesses(RoleStore, c.layout, c.options)[previousCount:]
	c.storesMutex.Lock()
	c.Stores = append(c.Stores, added...)
	c.storesMutex.Unlock()
	for _, store := range added {
		if err := store.Start(); err != nil {
			return nil, err
		}
	}
	return added, errors.Join(writeJSONFile(filepath.Join(c.DataDirectory, layoutFileName), c.layout), c.WaitUntilReady(ctx, added...), c.writeManifest())
}

// WaitUntilReady waits until the readiness endpoint of each given process succeeds, or it
// has exited as a removed store. It fails as soon as any process of the cluster has crashed.
func (c *Cluster) WaitUntilReady(ctx context.Context, processes ...*Process) error {
	for _, process := range processes {
		for {
			requestContext, cancel := context.WithTimeout(ctx, 5*time.Second)
			_, err := c.Fetch(requestContext, process, "/ready")
			cancel()
			if err == nil || process.WasRemoved() {
				break
			}
			if crashErr := c.GetCrashError(); crashErr != nil {
				return crashErr
			}
			select {
			case <-ctx.Done():
				return fmt.Errorf("%s is not ready (%w); from %s:\n%s", process.Name, err, process.LogPath, ReadLogExcerpt(process.LogPath))
			case <-time.After(20 * time.Millisecond):
			}
		}
	}
	return nil
}

// GetProcesses returns the meta members, the stores and the gateways, in that order.
func (c *Cluster) GetProcesses() []*Process {
	c.storesMutex.Lock()
	defer c.storesMutex.Unlock()
	return slices.Concat(c.Metas, c.Stores, c.Gateways)
}

// GetCrashError describes every process that exited without being asked to or decommissioned,
// and is nil if none did.
func (c *Cluster) GetCrashError() error {
	var err error
	for _, process := range c.GetProcesses() {
		if crashErr := process.GetCrashError(); !process.WasRemoved() {
			err = errors.Join(err, crashErr)
		}
	}
	return err
}

// GetUsage returns the resource use of all running processes.
func (c *Cluster) GetUsage() (Usage, error) { return SumUsage(c.GetProcesses()) }

// KillProcesses sends SIGKILL to all processes at once. StartProcesses brings them back.
func (c *Cluster) KillProcesses() {
	stopConcurrently(c.GetProcesses(), (*Process).Kill)
}

// Stop drains the gateways, then the stores, then meta, and releases the data directory.
func (c *Cluster) Stop() {
	c.removeManifest()
	for _, processes := range [][]*Process{c.Gateways, c.Stores, c.Metas} {
		stopConcurrently(processes, (*Process).Terminate)
	}
	c.Kill()
}

// Kill ends all processes without draining, and releases the data directory.
func (c *Cluster) Kill() {
	c.KillProcesses()
	c.removeManifest()
	c.zoneLinks.Close()
	c.ports.Release()
	if c.lockFile != nil {
		_ = c.lockFile.Close()
		c.lockFile = nil
	}
}

func stopConcurrently(processes []*Process, stop func(*Process)) {
	var group sync.WaitGroup
	for _, process := range processes {
		group.Go(func() { stop(process) })
	}
	group.Wait()
}
