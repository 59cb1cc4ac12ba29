// Package bulk is a store's part of bulk jobs, whose steps package job describes. It keeps the sorted
// runs of the store's partitions, and turns them into attached segments.
//
// It has no durable state. Meta says which jobs are open and how many entries each partition has, so
// runs that a crash or an old disk has shortened are noticed before anything is attached.
package bulk

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/api/job"
	"ordex.invalid/ordex.git/internal/api/metaclient"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/store/files"
	"ordex.invalid/ordex.git/internal/store/mvcc"
	"ordex.invalid/ordex.git/internal/store/widerows"
)

const (
	cleanupInterval = time.Second
	// maxOpenRunFileCount is the number of file descriptors that one job keeps open.
	maxOpenRunFileCount = 1024
)

// Store is what the service uses of its store.
type Store struct {
	// RunDirectory has a subdirectory for each job.
	RunDirectory string
	Node         *transport.Node
	Meta         *metaclient.Client
	Files        *files.Directory
	OpenSnapshot func(context.Context, *storepb.SnapshotRef) (*mvcc.Snapshot, error)
	// SortMemoryBytes bounds the memory of all sorts, and that of all restores. It is free while no job runs.
	SortMemoryBytes int
	// Pause lets queries run if background work has used its share of the CPU.
	Pause func()
	// IsServing reports whether queries read at a sustained rate.
	IsServing func() bool
	// CheckSpace fails with syscall.ENOSPC unless byteCount more bytes leave the disk's reserve intact.
	CheckSpace func(byteCount int64) error
	// CheckRowSize fails if a row of valueBytes is too wide for some store.
	CheckRowSize func(valueBytes int) error
	WideRows     *widerows.Budget
}

// Service serves the methods of package bulkpb.
type Service struct {
	Store
	workers *workerPool
	// restoreSlots has an element for each step of a restore that holds files in memory.
	restoreSlots chan struct{}
	// idleWriters has segment writers, whose buffers take megabytes.
	idleWriters sync.Pool

	mutex sync.Mutex
	jobs  map[uint64]*jobRuns
}

// jobRuns is what the store holds for one job.
type jobRuns struct {
	directory string
	// seal is nil until it is needed.
	seal  atomic.Pointer[seal]
	plans job.PlanCache

	mutex      sync.Mutex
	partitions map[uint32]*partition
}

type partition struct {
	runs runFile
	// buildMutex makes a repeated request wait for the first.
	buildMutex wait.Mutex
}

// NewService returns a service whose handlers are registered.
func NewService(store Store) *Service {
	s := &Service{Store: store, workers: newWorkerPool(&store), jobs: map[uint64]*jobRuns{}}
	s.restoreSlots = make(chan struct{}, max(store.SortMemoryBytes/restoreMemoryBytes, 1))
	transport.HandleProto(s.Node, bulkpb.MethodAppendRuns, s.appendRuns)
	transport.HandleProto(s.Node, bulkpb.MethodCountRuns, s.countRuns)
	transport.HandleProto(s.Node, bulkpb.MethodBuild, s.buildPartition)
	transport.HandleProto(s.Node, bulkpb.MethodSample, s.sampleEntries)
	transport.HandleProto(s.Node, bulkpb.MethodDerive, s.deriveEntries)
	transport.HandleProto(s.Node, bulkpb.MethodDigest, s.digestEntries)
	transport.HandleProto(s.Node, bulkpb.MethodDigestLayout, s.digestLayout)
	transport.HandleProto(s.Node, bulkpb.MethodExport, s.exportSpans)
	transport.HandleProto(s.Node, bulkpb.MethodRestore, s.restoreExtents)
	s.Node.HandleStream(bulkpb.MethodReadRuns, s.serveRuns)
	return s
}

func (s *Service) getJobRuns(jobID uint64) *jobRuns {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.jobs[jobID] == nil {
		s.jobs[jobID] = &jobRuns{directory: filepath.Join(s.RunDirectory, strconv.FormatUint(jobID, 10)), partitions: map[uint32]*partition{}}
	}
	return s.jobs[jobID]
}

func (j *jobRuns) getPartition(number uint32) *partition {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.partitions[number] == nil {
		path := filepath.Join(j.directory, strconv.FormatUint(uint64(number), 10)+".run")
		j.partitions[number] = &partition{runs: runFile{path: path, keepsOpen: len(j.partitions) < maxOpenRunFileCount}}
	}
	return j.partitions[number]
}

func (s *Service) appendRuns(_ context.Context, request *bulkpb.AppendRunsRequest) (*bulkpb.AppendRunsReply, error) {
	runs := s.getJobRuns(request.JobId)
	if err := s.CheckSpace(0); err != nil {
		return nil, s.convertDiskError(err)
	}
	buffer := frameBuffers.Get().(*[]byte)
	defer frameBuffers.Put(buffer)
	for _, block := range request.Blocks {
		if err := runs.getPartition(block.PartitionNumber).runs.appendBlock(request.UploadId, block, buffer); err != nil {
			return nil, s.convertDiskError(err)
		}
	}
	return &bulkpb.AppendRunsReply{}, nil
}

func (s *Service) countRuns(_ context.Context, request *bulkpb.CountRunsRequest) (*bulkpb.CountRunsReply, error) {
	reply := &bulkpb.CountRunsReply{
		PartitionEntryCounts: make([]uint64, len(request.PartitionNumbers)), UploadEntryCounts: make([]uint64, len(request.UploadIds)),
		WorkerCount: uint32(cap(s.workers.idle)),
	}
	for partitionIndex, number := range request.PartitionNumbers {
		runs := &s.getJobRuns(request.JobId).getPartition(number).runs
		err := runs.use(func() error {
			for uploadIndex, uploadID := range request.UploadIds {
				entryCount := runs.uploads[uploadID].entryCount
				reply.PartitionEntryCounts[partitionIndex] += entryCount
				reply.UploadEntryCounts[uploadIndex] += entryCount
			}
			return nil
		})
		if err != nil {
			return nil, s.convertDiskError(err)
		}
	}
	return reply, nil
}

// convertDiskError gives an error of the file system its SQLSTATE and the store's address.
func (s *Service) convertDiskError(err error) error {
	if errors.Is(err, syscall.ENOSPC) {
		return sqlerror.Newf(pgerrcode.DiskFull, "the store at %s has no disk space for the job", s.Node.Address())
	}
	if _, isDiskError := errors.AsType[*fs.PathError](err); isDiskError {
		return sqlerror.Newf(pgerrcode.IOError, "the store at %s failed: %v", s.Node.Address(), err)
	}
	return err
}

// RunCleanup deletes the runs of jobs that have ended, until ctx ends.
func (s *Service) RunCleanup(ctx context.Context) {
	for range wait.Tick(ctx, cleanupInterval) {
		s.workers.releaseIdleMemory()
		if err := s.RemoveEndedJobs(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("cannot delete the sorted runs of ended jobs", "error", err)
		}
	}
}

// listJobIDs returns the jobs that have a directory or a jobRuns.
func (s *Service) listJobIDs() (jobIDs []uint64) {
	// The directory is missing until the first job.
	entries, _ := os.ReadDir(s.RunDirectory)
	for _, entry := range entries {
		if jobID, err := strconv.ParseUint(entry.Name(), 10, 64); err == nil {
			s.getJobRuns(jobID)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.jobs))
}

// RemoveEndedJobs deletes the runs of the jobs that meta does not list as open.
func (s *Service) RemoveEndedJobs(ctx context.Context) error {
	// Each of these jobs began before meta's list is taken.
	jobIDs := s.listJobIDs()
	if len(jobIDs) == 0 {
		return nil
	}
	jobs, err := s.Meta.ListJobs(ctx)
	if err != nil {
		return err
	}
	for _, jobID := range jobIDs {
		if !slices.ContainsFunc(jobs, func(job *metapb.Job) bool { return job.Id == jobID && job.IsOpen() }) {
			err = errors.Join(err, s.removeJob(jobID))
		}
	}
	return err
}

func (s *Service) removeJob(jobID uint64) error {
	runs := s.getJobRuns(jobID)
	s.mutex.Lock()
	delete(s.jobs, jobID)
	s.mutex.Unlock()
	runs.mutex.Lock()
	defer runs.mutex.Unlock()
	var err error
	for _, removed := range runs.partitions {
		err = errors.Join(err, removed.runs.remove())
	}
	return errors.Join(err, os.RemoveAll(runs.directory))
}
