package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/base/diskspace"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/replication/logstore"
)

const (
	// metaGroupID is the ID of meta's group. Store groups start at 1.
	metaGroupID = 0

	drainPollInterval = 5 * time.Millisecond
)

// Node is a process that can hold replicas. ID is the store ID, or for meta the
// member's index in the member list plus one.
type Node struct {
	ID      uint32
	Address string
}

func (n Node) encode() *replicationpb.Node { return &replicationpb.Node{Id: n.ID, Address: n.Address} }

func decodeNode(node *replicationpb.Node) Node {
	return Node{ID: node.GetId(), Address: node.GetAddress()}
}

// Config configures a Host.
type Config struct {
	// Directory holds the log. It is created if it does not exist.
	Directory string
	// Transport carries the Host's messages. The Host registers methods 10 to 29.
	Transport *transport.Node
	// Self is this process and its advertised address.
	Self     Node
	Settings Settings
	// GetDiskUsage, unless nil, makes the Host keep the reserve of its disk. It must not block.
	GetDiskUsage func() diskspace.Usage
	// GetMemoryPercent, unless nil, returns how much of their memory the state machines will use after
	// commands of pendingBytes. It must not block.
	GetMemoryPercent func(pendingBytes int64) uint32
	// IsCongested, unless nil, asks the leaders to log large commands more slowly.
	IsCongested func() bool
	// BufferBytes bounds the large appends that the Host has received, and those that wait on each link. 0 selects maxInboxBytes.
	BufferBytes int
	// Files is nil if no command or snapshot names a file.
	Files FileStore
	// PaceSnapshot, unless nil, delays each chunk of a snapshot that the Host sends, in place of the default rate.
	PaceSnapshot func(ctx context.Context, byteCount int) error
	// GetRoundInterval, unless nil, returns the least time between two rounds that this Host starts. It must not block.
	GetRoundInterval func() time.Duration
	// PrepareTransfer, unless nil, precedes each transfer of a leadership, which begins when it calls proceed. It must not block.
	PrepareTransfer func(replica *Replica, proceed func())
	// InspectMetaLog may be nil. OpenMetaHost passes it the commands of the log, committed or not, before the member contacts any other.
	InspectMetaLog func(commands [][]byte)
	// IsMetaHistoryConfirmed, unless nil, is false while meta's leader may run on an old copy of its directory. It must not block.
	IsMetaHistoryConfirmed func() bool
	// PreserveMetaDirectory, unless nil, runs before such a leader overwrites the log in epoch. It gets the entries that are
	// not applied. The log's files do not change until it returns.
	PreserveMetaDirectory func(epoch uint32, entries []Entry) error
	// RuntimeDirectory, unless empty, is where a member of meta records its Raft identity. No rollback of Directory may affect it.
	RuntimeDirectory string
}

// environment is what a Host depends on. A simulation replaces it.
type environment struct {
	network      network
	fileSystem   vfs.FS
	segmentBytes uint32
	tickInterval time.Duration
	// identityFile may be nil.
	identityFile identityFile
}

func newEnvironment(config Config, defaultSegmentBytes uint32, tickInterval time.Duration) environment {
	segmentBytes := cmp.Or(config.Settings.SegmentBytes, defaultSegmentBytes)
	return environment{network: transportNetwork{config.Transport}, fileSystem: cmp.Or(config.Settings.FileSystem, vfs.Default), segmentBytes: segmentBytes, tickInterval: tickInterval}
}

// Host runs all replicas of one process over one log.
type Host struct {
	self                   Node
	network                network
	fileStore              FileStore
	getRoundInterval       func() time.Duration
	prepareTransfer        func(replica *Replica, proceed func())
	isMetaHistoryConfirmed func() bool
	preserveMetaDirectory  func(epoch uint32, entries []Entry) error
	tickInterval           time.Duration
	openStateMachine       func(groupID uint32) (StateMachine, error)

	ctx        context.Context
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup
	closeOnce  sync.Once
	closeErr   error

	// replicas is replaced, never modified, and only by the loop.
	replicas atomic.Pointer[map[uint32]*Replica]
	// tick counts heartbeat intervals. Timeouts are measured in ticks, so a
	// process that was paused does not conclude that its peers were silent.
	tick atomic.Int64
	// instructionTick is the last tick at which a store has heard from meta.
	instructionTick atomic.Int64
	// loopTick is the last tick that the loop has processed.
	loopTick atomic.Int64
	// stallTickCount is the number of tick intervals since the loop last processed a tick.
	stallTickCount atomic.Int64
	diskSpeed      diskSpeed
	getDiskUsage   func() diskspace.Usage
	diskLevel      atomic.Uint32
	// reserveTickCount is the number of ticks since the disk last had its whole reserve.
	reserveTickCount atomic.Int64
	// wasExhausted is set from diskExhausted until the whole reserve is free.
	wasExhausted     atomic.Bool
	headroomBytes    atomic.Uint64
	getMemoryPercent func(pendingBytes int64) uint32
	isCongested      func() bool
	bufferBytes      int
	// applyingBytes counts the wide entries that are being applied in the background.
	applyingBytes atomic.Int64
	// proposedBytes counts the proposals of all groups that have no outcome yet.
	proposedBytes    atomic.Int64
	diskWarnings     rate.Sometimes
	snapshotWarnings rate.Sometimes
	latency          latencyTracker
	// latencySlackTicks extends the timeouts of meta's group. It is 0 in a store.
	latencySlackTicks atomic.Int64
	isDraining        atomic.Bool
	reportNeeded      chan struct{}
	snapshotLimiter   *rate.Limiter
	paceSnapshot      func(ctx context.Context, byteCount int) error
	fetchSemaphore    *semaphore.Weighted
	inbox             inbox

	loop
}

// OpenStoreHost opens the Host of a store, and starts the replicas in its log.
// openStateMachine is called, then and later, for each group that gets a replica
// here. Removing a replica wipes its state machine.
func OpenStoreHost(config Config, openStateMachine func(groupID uint32) (StateMachine, error)) (*Host, error) {
	segmentBytes := uint64(storeSegmentBytes)
	if config.GetDiskUsage != nil {
		segmentBytes = min(segmentBytes, cmp.Or(config.GetDiskUsage().GetMaxWriteBytes(), segmentBytes))
	}
	return openStoreHost(config, newEnvironment(config, uint32(segmentBytes), storeTickInterval), openStateMachine)
}

func openStoreHost(config Config, env environment, openStateMachine func(uint32) (StateMachine, error)) (*Host, error) {
	h, err := newHost(config, env, openStateMachine)
	if err != nil {
		return nil, err
	}
	h.start()
	return h, nil
}

func newHost(config Config, env environment, openStateMachine func(uint32) (StateMachine, error)) (*Host, error) {
	logs, err := logstore.Open(env.fileSystem, config.Directory, env.segmentBytes)
	if err != nil {
		return nil, err
	}
	h := &Host{
		self: config.Self, fileStore: config.Files, getRoundInterval: config.GetRoundInterval, prepareTransfer: config.PrepareTransfer,
		isMetaHistoryConfirmed: config.IsMetaHistoryConfirmed, preserveMetaDirectory: config.PreserveMetaDirectory,
		network: env.network, tickInterval: env.tickInterval, openStateMachine: openStateMachine,
		fetchSemaphore:   semaphore.NewWeighted(maxConcurrentFetches),
		snapshotLimiter:  rate.NewLimiter(config.getCopyRate(), snapshotChunkBytes),
		paceSnapshot:     config.PaceSnapshot,
		getDiskUsage:     config.GetDiskUsage,
		getMemoryPercent: config.GetMemoryPercent,
		isCongested:      config.IsCongested,
		diskWarnings:     rate.Sometimes{Interval: time.Minute},
		snapshotWarnings: rate.Sometimes{First: 10, Interval: time.Minute},
		latency:          latencyTracker{startTime: time.Now()},
		reportNeeded:     make(chan struct{}, 1),
		inbox:            inbox{wakeUp: make(chan struct{}, 1)},
		bufferBytes:      cmp.Or(config.BufferBytes, maxInboxBytes),
		loop:             loop{turn: make(chan struct{}, 1), logs: logs, deferral: syncDeferral{penalties: map[uint32]uint64{}}},
	}
	h.ctx, h.cancel = context.WithCancelCause(context.Background())
	h.replicas.Store(&map[uint32]*Replica{})
	for _, log := range logs.ListLogs() {
		if _, err := h.getOrAddReplica(log.GroupID()); err != nil {
			return nil, errors.Join(err, h.Close())
		}
	}
	return h, nil
}

func (h *Host) start() {
	h.updateDiskLevel()
	h.network.serve(h)
	h.goroutines.Go(h.runLoop)
	h.goroutines.Go(h.runTicker)
	h.goroutines.Go(h.runStallTimer)
	h.goroutines.Go(h.runPinger)
}

func (h *Host) getReplicas() map[uint32]*Replica { return *h.replicas.Load() }

// GetReplica returns the replica of a group, or nil. It takes no lock.
func (h *Host) GetReplica(groupID uint32) *Replica { return h.getReplicas()[groupID] }

// ListReplicas returns all replicas, in order of group ID.
func (h *Host) ListReplicas() []*Replica {
	return slices.SortedFunc(maps.Values(h.getReplicas()), func(a, b *Replica) int { return int(a.groupID) - int(b.groupID) })
}

func (h *Host) getOrAddReplica(groupID uint32) (*Replica, error) {
	if replica := h.GetReplica(groupID); replica != nil {
		return replica, nil
	}
	stateMachine, err := h.openStateMachine(groupID)
	if err != nil {
		return nil, fmt.Errorf("open the state machine of group %d: %w", groupID, err)
	}
	replica := newReplica(h, h.logs.OpenLog(groupID), stateMachine)
	if err := replica.member.retainReplayedFiles(); err != nil {
		return nil, err
	}
	replicas := maps.Clone(h.getReplicas())
	replicas[groupID] = replica
	h.replicas.Store(&replicas)
	return replica, nil
}

func (h *Host) removeReplica(replica *Replica) error {
	replicas := maps.Clone(h.getReplicas())
	delete(replicas, replica.groupID)
	h.replicas.Store(&replicas)
	replica.stop()
	if err := replica.applier.stateMachine.Wipe(); err != nil {
		return fmt.Errorf("wipe group %d: %w", replica.groupID, err)
	}
	h.logs.RemoveLog(replica.groupID)
	h.afterSync = append(h.afterSync, replica.member.releaseFiles)
	replica.logger.Info("removed the replica")
	return nil
}

// stopOnError stops the Host if err, which must be a storage error, is not nil.
func (h *Host) stopOnError(err error) {
	if err != nil {
		h.cancel(err)
	}
}

// Drain transfers the leadership of all groups to other nodes, before Close.
func (h *Host) Drain(ctx context.Context) {
	h.isDraining.Store(true)
	for ctx.Err() == nil {
		hasSuccessor := false
		err := h.runInLoop(ctx, func() error {
			for _, replica := range h.getReplicas() {
				hasSuccessor = replica.member.resignForDrain() || hasSuccessor
			}
			return nil
		})
		if err != nil || !hasSuccessor {
			return
		}
		time.Sleep(drainPollInterval)
	}
}

// Done is closed when the Host stops, by Close or by a storage error.
func (h *Host) Done() <-chan struct{} { return h.ctx.Done() }

// Close stops the Host, and returns the storage error that stopped it, if any.
// No state machine is called after it returns.
func (h *Host) Close() error {
	h.closeOnce.Do(func() {
		h.cancel(ErrStopped)
		h.goroutines.Wait()
		if cause := context.Cause(h.ctx); !errors.Is(cause, ErrStopped) {
			h.closeErr = cause
		}
		h.closeErr = errors.Join(h.closeErr, h.logs.Close())
	})
	return h.closeErr
}
