package simulation

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/gateway/sql/session"
)

// node is a machine, which runs one process after another.
type node struct {
	cluster             *cluster
	name, address, zone string
	// directory is the path of the data, both on disk and, for files that need no durability, in the operating system.
	directory string
	disk      disk
	run       func(*process) error

	mutex   sync.Mutex
	current *process
	// outageCount is the number of faults that keep the node down.
	outageCount int
}

// process is one run of a node. Goroutines cannot be killed, so a dead process shuts down without its network and on
// files that nobody else reads.
type process struct {
	ctx       context.Context
	terminate context.CancelFunc
	exited    chan struct{}
	// life ends when the process dies, and ctx also when it is asked to shut down.
	life      context.Context
	kill      context.CancelFunc
	endpoint  *Endpoint
	transport transport.Config
	directory string
	files     vfs.FS

	// The other fields are those of a gateway. engine is nil unless it accepts sessions.
	mutex    sync.Mutex
	engine   *session.Engine
	sessions sync.WaitGroup
}

func (p *process) isDead() bool { return p.life.Err() != nil }

func (n *node) String() string { return n.name }

func (n *node) getProcess() *process {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.current
}

func (n *node) startLocked() {
	p := &process{exited: make(chan struct{}), endpoint: n.cluster.network.Attach(n.address), directory: n.directory, files: n.disk.mount()}
	p.transport = transport.Config{Network: p.endpoint, ListenAddress: n.address, MetaAddresses: n.cluster.metaAddresses, Zone: n.zone}
	p.life, p.kill = context.WithCancel(context.Background())
	p.ctx, p.terminate = context.WithCancel(p.life)
	n.current = p
	go func() {
		defer close(p.exited)
		setTraceName(p.life, n.name)
		tracef("starts at %s in zone %s", n.address, n.zone)
		switch err := n.run(p); {
		case p.isDead():
		case err != nil && strings.Contains(err.Error(), "was removed from the cluster"):
			tracef("gets an empty disk: %v", err)
			n.replaceDisk(vfs.NewCrashableMem(), 0)
		case err != nil || p.ctx.Err() == nil:
			n.cluster.fail(stability, fmt.Sprintf("%s has exited with the error %v", n, err))
		}
	}()
}

// crash ends the process at once, and keeps about survivalPercent of its unsynced data. restart must follow.
func (n *node) crash(survivalPercent int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.outageCount++; n.outageCount > 1 {
		return
	}
	// The network goes first, so that the copy has every sync that the process has reported, and no effect of its shutdown.
	n.current.endpoint.Detach()
	n.disk.replaceFiles(n.disk.copyFiles(survivalPercent))
	n.current.kill()
}

func (n *node) replaceDisk(files *vfs.MemFS, downtime time.Duration) {
	n.crash(0)
	n.disk.replaceFiles(files)
	time.Sleep(downtime)
	n.restart()
}

// restart starts a process, unless another fault keeps the node down.
func (n *node) restart() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.outageCount--; n.outageCount == 0 {
		n.startLocked()
	}
}
