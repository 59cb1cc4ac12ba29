package simulation

import (
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// allData is the percentage of unsynced data that survives the death of a process.
const allData = 100

// disk holds the durable files of one node.
type disk struct {
	mutex  sync.Mutex
	random *rand.Rand
	files  *vfs.MemFS
	// A sync of the log takes from a half to one and a half times syncDelay, and ends no sooner than blockedUntil.
	syncDelay    time.Duration
	blockedUntil time.Time
	// trigger, unless nil, is called before the change that takes remainingChangeCount to 0.
	trigger              func()
	remainingChangeCount int
}

// mount returns the files for a new process.
func (d *disk) mount() vfs.FS {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return errorfs.Wrap(d.files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		// Other syncs take no time, since they can hold a mutex, whose waiters would stop the simulated clock.
		isLog := strings.HasSuffix(operation.Path, ".log") && strings.Contains(operation.Path, "/log/")
		if isLog && operation.Kind == errorfs.OpFileSyncData {
			time.Sleep(d.drawSyncDelay())
		} else if !isLog && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			d.countChange()
		}
		return nil
	}))
}

func (d *disk) drawSyncDelay() time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return max(d.syncDelay/2+drawDuration(d.random, d.syncDelay), time.Until(d.blockedUntil))
}

func (d *disk) countChange() {
	var trigger func()
	d.update(func() {
		if d.remainingChangeCount--; d.remainingChangeCount == 0 {
			trigger = d.trigger
		}
	})
	if trigger != nil {
		trigger()
	}
}

// update calls change while the fields are locked.
func (d *disk) update(change func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	change()
}

// copyFiles returns the synced data, and about survivalPercent of the other blocks and directory entries.
func (d *disk) copyFiles(survivalPercent int) *vfs.MemFS {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: survivalPercent, RNG: d.random})
}

// replaceFiles affects the next process. An earlier one keeps the files that it has mounted.
func (d *disk) replaceFiles(files *vfs.MemFS) { d.update(func() { d.files = files }) }
