// Package placement decides which stores hold the replicas of each group.
//
// The Supervisor runs on meta's leader. Its only durable state is one GroupRecord
// per group; the rest it learns from store heartbeats. It never changes a Raft
// configuration. It records the stores that a group should have, the group's
// leader carries that out, and the record is completed when the leader reports it.
// Only a group that has lost its quorum is acted on directly (I11).
package placement

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/base/diskspace"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/replication"
)

const (
	// ReplicaCount is the number of voters of a group.
	ReplicaCount = 3
	// DefaultRepairDelay is how long a store may be silent before its replicas are replaced.
	DefaultRepairDelay = 20 * time.Second

	// reportTimeout is how long a heartbeat stays current. Stores send one per second.
	reportTimeout = 3 * time.Second
	// A round runs after idleRoundInterval, or on a change but at most once per minRoundInterval.
	idleRoundInterval = 400 * time.Millisecond
	minRoundInterval  = 50 * time.Millisecond
	// maxConcurrentTasks bounds the groups that are being re-formed or cleaned up.
	maxConcurrentTasks = 128
)

// Store is meta's record of a store.
type Store struct {
	ID      uint32
	Address string
	Zone    string
	// Decommissioning is true if the store must give up all its replicas.
	Decommissioning bool
	// Replaced is true while another disk is registered at the store's address.
	Replaced bool
}

// Directory is the part of meta's state that placement uses. The
// records that it returns are immutable.
type Directory interface {
	ListStores() []Store
	// ListGroups includes the dropped groups.
	ListGroups() []*replicationpb.GroupRecord
	// GetGroupBytes and GetDiskUsage return the last reported values, or zero. The Supervisor calls them under its lock.
	GetGroupBytes(groupID uint32) (sizeBytes uint64, isReported bool)
	GetDiskUsage(storeID uint32) diskspace.Usage
	// CanDrainGroups reports whether something moves the ranges of a draining group away, and IsLosingRanges
	// whether that is making progress. The Supervisor calls them under its lock too.
	CanDrainGroups() bool
	IsLosingRanges(groupID uint32) bool
	// GetRequiredPosition returns the highest position of the group that a record
	// in meta depends on.
	GetRequiredPosition(groupID uint32) replication.Position
	// PutGroups replicates the records and returns once they are applied. It
	// stores all of them if each Version is one above the stored version (0 for a
	// new group), and otherwise none, with an error. From then on meta refuses to
	// raise a required position to one whose epoch is below the record's (I11).
	PutGroups(ctx context.Context, records []*replicationpb.GroupRecord) error
}

// Config configures a Supervisor.
type Config struct {
	Directory Directory
	Transport *transport.Node
	// Coordinator defaults to one that calls through Transport.
	Coordinator *replication.Coordinator
	// InitialStoreCount is the number of stores at which the first groups are
	// created. It is at least ReplicaCount.
	InitialStoreCount int
	// RepairDelay defaults to DefaultRepairDelay.
	RepairDelay time.Duration
	// GetUncheckedEpoch, unless nil, returns the epoch before which meta may have lost replacements of a group's replicas, or 0.
	GetUncheckedEpoch func(groupID uint32) uint32
}

// GroupStatus is the last reported state of a group.
type GroupStatus struct {
	// LeaderStoreID is 0 if the group has no leader.
	LeaderStoreID uint32
	// HealthyStoreIDs lists the voters that respond to the leader.
	HealthyStoreIDs []uint32
	// UnderReplicated is true if fewer voters respond than the group should have, or a restarted store still has two voters.
	UnderReplicated bool
	// Problem says why the group is unavailable or is not being repaired, or is empty.
	Problem string
	// IsLost is true if the group has no leader and most of its stores are gone.
	IsLost bool
}

// Supervisor creates, re-forms, repairs and balances groups. Every meta member
// has one, which acts while Run is running.
type Supervisor struct {
	config Config
	wakeUp chan struct{}

	mutex        sync.Mutex
	observations *observations
	// assignments and isSettled are as of the last round.
	assignments assignments
	isSettled   bool
}

// NewSupervisor returns an inactive Supervisor.
func NewSupervisor(config Config) *Supervisor {
	if config.Coordinator == nil {
		config.Coordinator = replication.NewCoordinator(config.Transport)
	}
	if config.RepairDelay <= 0 {
		config.RepairDelay = DefaultRepairDelay
	}
	config.InitialStoreCount = max(config.InitialStoreCount, ReplicaCount)
	return &Supervisor{config: config, wakeUp: make(chan struct{}, 1), observations: newObservations(time.Now())}
}

func (s *Supervisor) requestRound() {
	select {
	case s.wakeUp <- struct{}{}:
	default:
	}
}

// HandleReport records a store's heartbeat and returns the reply. It does not block.
func (s *Supervisor) HandleReport(storeID uint32, report *replicationpb.StoreReport) *replicationpb.StoreInstructions {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.observations.addReport(storeID, report, time.Now()) {
		s.requestRound()
	}
	return s.assignments.buildInstructions(storeID, report)
}

// HandleStalledReport records the heartbeat of a store whose disk blocks. The store counts as silent, so its replicas
// are replaced after the repair delay, but a group that it still leads is available.
func (s *Supervisor) HandleStalledReport(storeID uint32, report *replicationpb.StoreReport) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.observations.recordReplicas(storeID, report, time.Now()) {
		s.requestRound()
	}
}

// GetGroupStatus returns the last reported state of a group.
func (s *Supervisor) GetGroupStatus(groupID uint32) GroupStatus {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	group := s.observations.getGroup(groupID)
	storeID, report := s.observations.findLeader(group, time.Now())
	if report == nil {
		return GroupStatus{UnderReplicated: true, Problem: group.problem, IsLost: group.isLost}
	}
	healthy := slices.Compact(slices.Sorted(slices.Values(report.GetHealthyNodeIds())))
	// An operator may wipe a disk on seeing no under-replication, so any doubt counts.
	healthy = slices.DeleteFunc(healthy, func(voterID uint32) bool {
		own := group.reports[voterID]
		return !own.GetIsVoter() || own.GetTerm() != report.GetTerm() || own.GetLeaderNodeId() != storeID || s.observations.isLost[voterID] ||
			hasEarlierIncarnation(report, voterID)
	})
	status := GroupStatus{LeaderStoreID: storeID, HealthyStoreIDs: healthy, UnderReplicated: len(healthy) < ReplicaCount}
	if group.lacksSpace {
		status.Problem = "no store has space for another replica"
	}
	return status
}

// hasEarlierIncarnation reports whether the leader's report lists storeID as a voter twice. The incarnation from before the
// store's restart never answers but counts toward the quorum, so the group cannot lose another store until it is removed.
func hasEarlierIncarnation(report *replicationpb.ReplicaReport, storeID uint32) bool {
	voterIDs := report.GetVoterNodeIds()
	return slices.Contains(voterIDs[slices.Index(voterIDs, storeID)+1:], storeID)
}

// IsSettled reports whether no replica is moving, and no new store is about to get one.
func (s *Supervisor) IsSettled() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isSettled
}

// run is the state of one call of Run.
type run struct {
	*Supervisor
	tasks sync.WaitGroup
	// taskCount is guarded by the Supervisor's mutex.
	taskCount int
	// stores and records are the directory's content that assignments was built from.
	stores  []Store
	records []*replicationpb.GroupRecord
}

// Run supervises the groups until ctx ends. Meta calls it for each period of leadership.
func (s *Supervisor) Run(ctx context.Context) {
	s.mutex.Lock()
	s.observations = newObservations(time.Now())
	s.mutex.Unlock()
	r := &run{Supervisor: s}
	defer r.tasks.Wait()
	for ctx.Err() == nil {
		if updates := r.runRound(ctx); len(updates) > 0 {
			if err := s.config.Directory.PutGroups(ctx, updates); err == nil {
				s.requestRound()
			} else if ctx.Err() == nil {
				slog.Warn("updating group records failed", "error", err)
			}
		}
		select {
		case <-s.wakeUp:
			time.Sleep(minRoundInterval)
		case <-time.After(wait.GetAlignedDelay(idleRoundInterval)):
		case <-ctx.Done():
		}
	}
}

// runRound starts the tasks that are due, and returns the records to update.
func (r *run) runRound(ctx context.Context) []*replicationpb.GroupRecord {
	// The directory is read without the mutex, since meta may hold its own lock
	// while it calls the Supervisor.
	stores, records := r.config.Directory.ListStores(), r.config.Directory.ListGroups()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	current := newLayout(stores, records, r.observations, r.config.RepairDelay, now)
	current.setSizes(r.config.Directory)
	if !slices.Equal(stores, r.stores) || !slices.Equal(records, r.records) {
		r.stores = stores
		r.records = records
		r.assignments = current.buildAssignments()
	}
	for _, group := range slices.Concat(current.groups, current.droppedGroups) {
		if observed := group.observed; group.leader != nil && !observed.isBusy && !observed.leaderlessSince.IsZero() {
			observed.endRecovery(now)
		}
		if group.observed.isBusy || r.taskCount >= maxConcurrentTasks || now.Before(group.observed.nextTaskTime) {
			continue
		}
		if task := r.chooseTask(current, group, now); task != nil {
			r.startTask(ctx, group.observed, task)
		}
	}
	updates := current.planUpdates(r.config.InitialStoreCount)
	r.isSettled = len(updates) == 0 && !current.hasNewStore() && !slices.ContainsFunc(current.groups, func(group *groupState) bool { return !group.isHealthy() })
	return updates
}
