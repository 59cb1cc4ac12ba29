// Package store is the process that holds rows: it serves reads from any replica, logs writes
// through the leaders of its groups, and reports to meta.
//
// This package has the network services and the background work. Package mvcc has the replicated
// state, and package disk its layout in Pebble.
package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/api/metaclient"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/diskspace"
	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/bulk"
	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/files"
	"ordex.invalid/ordex.git/internal/store/locktable"
	"ordex.invalid/ordex.git/internal/store/mvcc"
	"ordex.invalid/ordex.git/internal/store/reads"
	"ordex.invalid/ordex.git/internal/store/rowcache"
	"ordex.invalid/ordex.git/internal/store/widerows"
)

const (
	databaseDirectory = "data"
	logDirectory      = "log"
	drainTimeout      = 3 * time.Second
)

// server holds the parts of a running store.
type server struct {
	config     Config
	memory     memoryPlan
	caches     reads.Caches
	reads      *reads.Service
	reloader   *reads.Reloader
	identity   identity
	node       *transport.Node
	meta       *metaclient.Client
	db         *disk.DB
	files      *files.Directory
	bulk       *bulk.Service
	copier     *files.Copier
	engine     *mvcc.Engine
	statuses   *statusFetcher
	host       *replication.Host
	space      *diskspace.Monitor
	limiter    diskspace.Limiter
	lockTables lockTables
	cpu        machine.CPUMeter
	// waitingWriteBytes is the size of the write requests that wait before they are logged.
	waitingWriteBytes atomic.Int64
	// bulkWindows has a *bulkWindow by bulkWindowKey.
	bulkWindows sync.Map
	// isMemoryScarce means that the process is near its limit, although the page cache has shrunk.
	isMemoryScarce, isCacheMinimal atomic.Bool
	capacity                       cacheCapacity
	// initialCapacityBytes keeps the row limit steady. The measured capacity omits preallocated space and deleted open files.
	initialCapacityBytes uint64
	// clusterRowLimits is from the last reply of meta.
	clusterRowLimits atomic.Pointer[metapb.RowLimits]
	// metaContact describes the last reply of meta, and confirmedContact the last with a timestamp.
	metaContact, confirmedContact atomic.Pointer[metaContact]
	// captureSettings is from the last reply of meta.
	captureSettings atomic.Pointer[storepb.CaptureSettings]
	// spaceTimedOutAt is when a write last waited for disk space in vain.
	spaceTimedOutAt atomic.Pointer[time.Time]
	// erasedTimestamp is the highest timestamp at which dropped columns were to be erased. Even idle groups log it as their watermark.
	erasedTimestamp atomic.Uint64
	// tasks counts the goroutines that use db and that neither node nor host waits for.
	tasks sync.WaitGroup
}

// Run runs a store until ctx ends or its storage fails.
func Run(ctx context.Context, config Config) (err error) {
	if err := config.validate(); err != nil {
		return err
	}
	s := &server{config: config, memory: planMemory(&config, machine.GetMemoryBytes())}
	s.space, err = diskspace.NewVolumeMonitor(config.DataDirectory, uint64(config.MaxDiskBytes), databaseDirectory, logDirectory, runDirectory)
	if err != nil {
		return err
	}
	if err := s.releaseBallast(); err != nil {
		return err
	}
	s.initialCapacityBytes = s.space.Get().CapacityBytes
	s.config.Merger.ScaleToDisk(s.space.Get())
	// Opening the database also locks the directory against a second process.
	s.db, err = disk.Open(disk.Config{
		Directory: filepath.Join(config.DataDirectory, databaseDirectory), CacheBytes: s.memory.blockCacheBytes,
		Space: s.space, BoundsMemtables: s.memory.limitBytes < smallLimitBytes, FS: config.FileSystem,
	})
	if err != nil {
		return err
	}
	// After a storage failure, goroutines can be blocked in Pebble for good, so nothing is awaited.
	result := make(chan error, 1)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// Simulated stores share one process, whose collections happen outside their clock.
	if config.Network == nil {
		s.memory.requestHugePages()
		go s.memory.limitHeap(ctx, &s.isCacheMinimal)
	}
	walkPacer := s.db.Pacing.NewUrgentTask()
	go s.space.Run(ctx, walkPacer.PauseIfDue)
	go s.runBallastUpdates(ctx)
	go func() { result <- s.closeDatabase(s.serve(ctx)) }()
	select {
	case err := <-result:
		return err
	case <-s.db.Failed():
		return s.db.Err()
	}
}

func (s *server) serve(ctx context.Context) (err error) {
	s.caches, err = reads.OpenCaches(s.memory.segmentCacheBytes-s.memory.maxRowCacheBytes, s.memory.maxRowCacheBytes)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.caches.Close()) }()
	s.capacity.sizeBytes = s.memory.segmentCacheBytes
	// The identity is checked before anything changes the stored data.
	s.identity, err = loadIdentity(s.config.getFileSystem(), s.config.DataDirectory, len(s.db.ListGroups()) > 0)
	if err != nil {
		return err
	}
	s.files, err = files.Open(s.config.FileSystem, filepath.Join(s.config.DataDirectory, databaseDirectory, segmentDirectory))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.files.Close()) }()
	s.files.CountWritesIn(s.space)
	s.engine, err = mvcc.OpenEngine(s.db, s.files)
	if err != nil {
		return err
	}
	s.engine.NewestVersions, err = rowcache.New(s.memory.versionCacheBytes)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.engine.NewestVersions.Close()) }()
	s.engine.NewestVersions.SetCapacity(1)
	s.engine.RefreshCache = s.caches.RefreshRows
	s.engine.IntentMemory.MaxFilterBytes = s.memory.getIntentBytes() / 2
	// Simulated stores share one process.
	if s.config.Network == nil {
		s.engine.WideRows = widerows.NewBudget(s.memory.getMaxRowBytes(), s.freeMemoryForRow)
	}
	s.reads, err = s.newReadService()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.reads.Close()) }()
	// This follows the closing of the node, so that no request waits for it.
	isStoppedCleanly := false
	defer func() {
		if isStoppedCleanly {
			s.saveCachedKeys(context.WithoutCancel(ctx))
		}
	}()
	s.config.BufferBytes = s.memory.getNetworkBufferBytes()
	s.node, err = transport.NewNode(s.config.Config)
	if err != nil {
		return err
	}
	defer s.tasks.Wait()
	s.meta = metaclient.New(s.node)
	defer s.meta.Close()
	// The node closes first: callers repeat a call whose connection is lost, but not one that answers with metaclient.ErrClosed.
	defer s.node.Close()
	if err := s.node.Listen(); err != nil {
		return err
	}
	if err := s.register(ctx); err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	if err := s.checkStoredRows(); err != nil {
		return err
	}
	s.reloader = s.newReloader()
	s.followClusterVersion()
	s.copier, s.statuses = s.newCopier(), &statusFetcher{meta: s.meta, engine: s.engine, waitApplied: s.waitApplied}
	s.lockTables.byGroup, s.lockTables.memory.LimitBytes = map[uint32]*locktable.Table{}, s.memory.getIntentBytes()/4
	s.host, err = replication.OpenStoreHost(replication.Config{
		Directory:        filepath.Join(s.config.DataDirectory, logDirectory),
		Transport:        s.node,
		Files:            logFiles{s},
		GetDiskUsage:     s.getUsageForWrites,
		GetMemoryPercent: s.getIntentMemoryPercent,
		IsCongested:      func() bool { return s.db.Pacing.GetStatus().IsCongested },
		BufferBytes:      s.memory.getLogBufferBytes(),
		Settings:         s.config.Replication,
		PaceSnapshot:     func(ctx context.Context, byteCount int) error { return s.db.Pacing.WaitForCopy(ctx, byteCount, true) },
		GetRoundInterval: s.getRoundInterval,
		PrepareTransfer:  s.prepareTransfer,
		Self:             replication.Node{ID: s.identity.StoreID, Address: s.node.Address()},
	}, func(groupID uint32) (replication.StateMachine, error) { return s.engine.OpenGroup(groupID) })
	if err != nil {
		return err
	}
	s.reads.Register(s.node)
	s.registerWriteHandlers(ctx)
	s.registerTransferHandlers()
	s.registerRecoveryHandlers()
	s.copier.RegisterHandlers()
	defer s.serveBulkJobs(ctx)()
	s.node.Serve()
	defer registerStorageMetrics(s.db, s.engine, s.files, s.caches)()
	slog.Info("store started", "store_id", s.identity.StoreID, "address", s.node.Address(), "zone", s.config.Zone)
	if s.config.Ready != nil {
		s.config.Ready()
	}

	go s.meta.NewClockReporter(time.Now).Run(ctx)
	err = s.runHeartbeats(ctx)
	drainContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout)
	defer cancel()
	s.host.Drain(drainContext)
	isStoppedCleanly = err == nil
	return errors.Join(err, s.host.Close())
}

// register tells meta the store's address. It waits for meta.
func (s *server) register(ctx context.Context) error {
	directory := s.config.DataDirectory
	if s.identity.ClusterID != 0 {
		s.node.SetClusterID(transport.ClusterID(s.identity.ClusterID))
	}
	slog.Info("registering with meta", "meta", s.config.MetaAddresses)
	reply, err := s.meta.RegisterStore(ctx, &metapb.RegisterStoreRequest{
		DiskId: s.identity.DiskID, Address: s.node.Address(), Zone: s.config.Zone, StoreId: s.identity.StoreID, SeenTimestamp: s.readDroppedGroups().GetTimestamp(),
	})
	s.clusterRowLimits.Store(reply.GetRowLimits())
	switch {
	case err != nil:
		return fmt.Errorf("register with meta: %w", err)
	case s.identity.StoreID == 0:
		s.identity.StoreID, s.identity.ClusterID = reply.StoreId, reply.ClusterId
		s.node.SetClusterID(transport.ClusterID(reply.ClusterId))
		return s.identity.save(s.config.getFileSystem(), directory)
	case s.identity.StoreID != reply.StoreId || s.identity.ClusterID != reply.ClusterId:
		return fmt.Errorf("%s belongs to store %d of cluster %x, but meta knows it as store %d of cluster %x",
			directory, s.identity.StoreID, s.identity.ClusterID, reply.StoreId, reply.ClusterId)
	}
	return nil
}

// waitApplied returns once the store's replica of a group has applied a committed position.
func (s *server) waitApplied(ctx context.Context, groupID uint32, position replication.Position) error {
	replica := s.host.GetReplica(groupID)
	if replica == nil {
		return replication.ErrStopped
	}
	return replica.WaitApplied(ctx, position)
}
