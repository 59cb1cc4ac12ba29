package replication

import (
	"slices"
	"sync/atomic"
	"time"
)

// A leader syncs every entry, so a slow disk under it slows all writes of its
// groups. The two thresholds are far apart so that leadership stays put when all
// disks are slow together.
const (
	slowSyncDuration    = 50 * time.Millisecond
	failingSyncDuration = 200 * time.Millisecond
	failingSyncCount    = 8
	// slowDiskTicks lets the fsync in progress finish when all disks recover together.
	slowDiskTicks = 3
)

// diskSpeed classifies the disk of a Host by its recent fsyncs.
type diskSpeed struct {
	// wasLastSyncSlow makes the process a poor successor. Any goroutine may read it.
	wasLastSyncSlow atomic.Bool
	// failingCount counts consecutive fsyncs above failingSyncDuration.
	failingCount atomic.Int64
}

func (d *diskSpeed) recordSync(duration time.Duration) {
	d.wasLastSyncSlow.Store(duration > slowSyncDuration)
	if duration > failingSyncDuration {
		d.failingCount.Add(1)
	} else {
		d.failingCount.Store(0)
	}
}

// HasSlowDisk reports whether the last several fsyncs were all very slow.
func (h *Host) HasSlowDisk() bool { return h.diskSpeed.failingCount.Load() >= failingSyncCount }

// ProbeDisk starts a small write to the log, so that a blocked disk stalls the Host even if its groups are idle.
func (h *Host) ProbeDisk() {
	h.inbox.offerTask(func() {
		if replicas := h.ListReplicas(); len(replicas) > 0 && h.getDiskLevel() < diskExhausted {
			replicas[0].log.RepeatPromise()
			h.deferral.isSyncRequired = true
		}
	})
}

func (m *member) resignIfDiskIsSlow() {
	l := m.leading
	if !m.host.HasSlowDisk() || !slices.ContainsFunc(m.configuration.peers, m.canLeadWell) {
		l.slowDiskTickCount = 0
		return
	}
	l.slowDiskTickCount++
	if l.slowDiskTickCount >= slowDiskTicks {
		m.resign(m.canLeadWell)
	}
}
