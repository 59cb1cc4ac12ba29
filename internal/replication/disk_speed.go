package replication

import (
	"slices"
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/base/version"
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
	// bypassedTicks is how long a leader whose data is blocked waits for a good successor before it accepts any.
	bypassedTicks = 15
	// diskRecoveryDelay is how long a node is a poor successor after it has resigned for the stalls of its disk. A
	// follower syncs too rarely to tell sooner whether they have ended.
	diskRecoveryDelay = 2 * time.Minute
)

// diskSpeed classifies the disk of a Host by its recent fsyncs.
type diskSpeed struct {
	// wasLastSyncSlow makes the process a poor successor. Any goroutine may read it.
	wasLastSyncSlow atomic.Bool
	// failingCount counts consecutive fsyncs above failingSyncDuration.
	failingCount atomic.Int64
	// stalls has the first fsync of each such run. It belongs to the loop.
	stalls stallHistory
	// These are nil, or the times of the last slow fsync and of the last resignation for stalls.
	slowSyncTime, resignationTime atomic.Pointer[time.Time]

	isDataBlocked, isBypassed atomic.Bool
}

func (d *diskSpeed) recordSync(duration time.Duration) {
	d.wasLastSyncSlow.Store(duration > slowSyncDuration)
	if duration > slowSyncDuration {
		d.slowSyncTime.Store(new(time.Now()))
	}
	if duration <= failingSyncDuration {
		d.failingCount.Store(0)
	} else if d.failingCount.Add(1) == 1 {
		d.stalls.record(duration)
	}
}

func isWithin(event *time.Time, duration time.Duration) bool {
	return event != nil && time.Since(*event) < duration
}

func (d *diskSpeed) isSlowAsSuccessor() bool {
	return d.wasLastSyncSlow.Load() || d.isDataBlocked.Load() || isWithin(d.resignationTime.Load(), diskRecoveryDelay)
}

// hasSteadyDisk is false below cluster version 4, whose heartbeats cannot report it.
func (h *Host) hasSteadyDisk() bool {
	return !isWithin(h.diskSpeed.slowSyncTime.Load(), stallWindow) && h.network.getClusterVersion() >= version.Sale
}

// HasSlowDisk reports whether the last several fsyncs were all very slow.
func (h *Host) HasSlowDisk() bool { return h.diskSpeed.failingCount.Load() >= failingSyncCount }

// SetDataBlocked records whether the files of the state machines block. The Host then hands over its leaderships if
// it can. It still logs and votes, so its groups keep their majority if other nodes have the same fault.
func (h *Host) SetDataBlocked(isBlocked bool) { h.diskSpeed.isDataBlocked.Store(isBlocked) }

// IsDataBlocked returns the last argument of SetDataBlocked.
func (h *Host) IsDataBlocked() bool { return h.diskSpeed.isDataBlocked.Load() }

// SetBypassed records whether meta knows a replica that is not blocked in each group of this store.
func (h *Host) SetBypassed(isBypassed bool) { h.diskSpeed.isBypassed.Store(isBypassed) }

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
	if !m.host.HasSlowDisk() && !m.host.IsDataBlocked() || !slices.ContainsFunc(m.configuration.peers, m.canLeadWell) {
		l.slowDiskTickCount = 0
		return
	}
	l.slowDiskTickCount++
	if l.slowDiskTickCount >= slowDiskTicks {
		m.resign(m.canLeadWell)
	}
}

// resignIfDiskStalls needs a majority of steady disks. One is no evidence, since a follower outside the majority that
// commits syncs too rarely to meet the stalls of a fault that all disks have.
func (m *member) resignIfDiskStalls() {
	speed := &m.host.diskSpeed
	if speed.stalls.getRecurringDuration(0) == 0 {
		return
	}
	steady := slices.DeleteFunc(slices.Clone(m.configuration.peers), func(follower *peer) bool {
		return !follower.hasSteadyDisk.Load() || !m.canLeadWell(follower)
	})
	if 2*len(steady) > len(listVoterNodeIDs(m.configuration.membership)) && m.resign(func(follower *peer) bool { return slices.Contains(steady, follower) }) {
		speed.resignationTime.Store(new(time.Now()))
	}
}

// resignIfBypassed prefers a slow successor to blocked data. An idle follower counts as slow for as long as its last sync was.
func (m *member) resignIfBypassed() {
	l := m.leading
	if !m.host.IsDataBlocked() || !m.host.diskSpeed.isBypassed.Load() {
		l.bypassedTickCount = 0
		return
	}
	l.bypassedTickCount++
	if l.bypassedTickCount >= bypassedTicks {
		l.bypassedTickCount = 0
		m.resign(m.canServe)
	}
}
