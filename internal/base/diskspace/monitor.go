package diskspace

import (
	"cmp"
	"context"
	"errors"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"ordex.invalid/ordex.git/internal/base/wait"
)

const (
	// maxUsageAge and maxCapacityAge bound the age of a reading of the file system, and of a walk of the directory.
	maxUsageAge    = 10 * time.Millisecond
	maxCapacityAge = 10 * time.Second
	// walkPauseFactor keeps frequent walks to 1% of a core.
	walkPauseFactor = 100
	// A pause is at most a second, or maxWalkPausePerFile for each file. The free space is read apart from the walks.
	maxWalkPausePerFile = 500 * time.Microsecond
	minWalkPause        = wait.Alignment
)

// Monitor measures the Usage of a directory.
type Monitor struct {
	directory  string
	limitBytes uint64
	// ownBytes is the size of the directory's files at the last walk, plus the changes that WrapFS has counted since.
	ownBytes atomic.Int64
	// writtenBytes counts all writes through WrapFS.
	writtenBytes atomic.Int64
	latest       atomic.Pointer[reading]
	// measuredPath is on the file system whose free space the directory has.
	measuredPath string
	// volumes monitor the subdirectories that are on other file systems, by their names.
	volumes map[string]*Monitor
}

// reading is the free space of the file system when the Monitor had counted writtenBytes.
type reading struct {
	availableBytes int64
	writtenBytes   int64
	takenAt        time.Time
}

// NewMonitor returns a monitor of directory, whose capacity is at most limitBytes unless that is 0.
func NewMonitor(directory string, limitBytes uint64) *Monitor {
	m := &Monitor{directory: directory, measuredPath: directory, limitBytes: cmp.Or(limitBytes, math.MaxUint64)}
	m.ownBytes.Store(int64(SumFileBytes(directory)))
	m.latest.Store(&reading{})
	return m
}

// NewVolumeMonitor is NewMonitor for a directory whose subdirectories, which it creates, may each be on their own file system.
// That of mainName gives the sizes.
func NewVolumeMonitor(directory string, limitBytes uint64, mainName string, otherNames ...string) (*Monitor, error) {
	m := NewMonitor(directory, limitBytes)
	m.measuredPath, m.volumes = filepath.Join(directory, mainName), map[string]*Monitor{}
	var main unix.Stat_t
	for _, name := range append([]string{mainName}, otherNames...) {
		var status unix.Stat_t
		path := filepath.Join(directory, name)
		if err := errors.Join(os.MkdirAll(path, 0o700), unix.Stat(path, &status)); err != nil {
			return nil, err
		}
		if name == mainName {
			main = status
		} else if status.Dev != main.Dev {
			m.volumes[name] = NewMonitor(path, 0)
		}
	}
	return m, nil
}

// Run keeps the capacity current until ctx ends. It walks the directory when the capacity seems to have changed,
// which is mostly the directory's own growth. It calls yield before each file, since a walk takes tens of milliseconds.
func (m *Monitor) Run(ctx context.Context, yield func()) {
	for _, volume := range m.volumes {
		go volume.Run(ctx, runtime.Gosched)
	}
	walkedAt, capacityBytes := time.Now(), float64(m.getOwnUsage().CapacityBytes)
	for pause := minWalkPause; wait.SleepAligned(ctx, pause) == nil; {
		hasChanged := math.Abs(float64(m.getOwnUsage().CapacityBytes)-capacityBytes) > capacityBytes/100
		if hasChanged || m.limitBytes != math.MaxUint64 || time.Since(walkedAt) > maxCapacityAge {
			walkedAt = time.Now()
			fileCount := 0
			m.updateOwnBytes(func() {
				fileCount++
				yield()
			})
			pause = min(max(minWalkPause, walkPauseFactor*time.Since(walkedAt)), max(time.Second, time.Duration(fileCount)*maxWalkPausePerFile))
			m.latest.Store(&reading{})
			capacityBytes = float64(m.getOwnUsage().CapacityBytes)
		}
	}
}

// updateOwnBytes errs on the large side: the walk may miss a write that it overlaps, and may see a file that is then removed.
func (m *Monitor) updateOwnBytes(yield func()) {
	writtenBefore := m.writtenBytes.Load()
	walkedBytes := int64(walkDirectory(m.directory, yield))
	m.ownBytes.Store(walkedBytes + m.writtenBytes.Load() - writtenBefore)
}

// Get returns the current usage. While another volume is near its reserve, the free space is at most the same multiple of
// the reserve as there. It is safe for concurrent use, and rarely makes a system call.
func (m *Monitor) Get() Usage {
	usage := m.getOwnUsage()
	for _, volume := range m.volumes {
		if other := volume.Get(); other.IsNearReserve() {
			usage.AvailableBytes = min(usage.AvailableBytes, usage.GetReserveBytes()*other.AvailableBytes/max(other.GetReserveBytes(), 1))
		}
	}
	return usage
}

// GetVolume returns the usage of a subdirectory, and false unless that is on another file system.
func (m *Monitor) GetVolume(name string) (Usage, bool) {
	if volume := m.volumes[name]; volume != nil {
		return volume.Get(), true
	}
	return Usage{}, false
}

func (m *Monitor) getOwnUsage() Usage {
	latest := m.latest.Load()
	if time.Since(latest.takenAt) >= maxUsageAge {
		writtenBytes := m.writtenBytes.Load()
		disk, err := vfs.Default.GetDiskUsage(m.measuredPath)
		if err != nil {
			return Usage{}
		}
		latest = &reading{int64(disk.AvailBytes), writtenBytes, time.Now()}
		m.latest.Store(latest)
	}
	ownBytes := min(uint64(max(m.ownBytes.Load(), 0)), m.limitBytes)
	freeBytes := max(latest.availableBytes-(m.writtenBytes.Load()-latest.writtenBytes), 0)
	availableBytes := min(uint64(freeBytes), m.limitBytes-ownBytes)
	return Usage{CapacityBytes: ownBytes + availableBytes, AvailableBytes: availableBytes}
}

// SumFileBytes returns the size of the files under directory. It skips those that disappear meanwhile.
func SumFileBytes(directory string) uint64 { return walkDirectory(directory, func() {}) }

func walkDirectory(directory string, yield func()) (totalBytes uint64) {
	handle, err := os.Open(directory)
	if err != nil {
		return 0
	}
	defer handle.Close()
	for {
		yield()
		names, err := handle.Readdirnames(1)
		if err != nil {
			return totalBytes
		}
		path := filepath.Join(directory, names[0])
		if info, err := os.Stat(path); err == nil && info.IsDir() {
			totalBytes += walkDirectory(path, yield)
		} else if err == nil {
			totalBytes += uint64(info.Size())
		}
	}
}
