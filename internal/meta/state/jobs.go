package state

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/data/encoding"
)

// maxJobCount bounds the job records, which most commands on ranges search.
const maxJobCount = 4096

func (s *state) newJobReply(job *jobRecord) *metapb.JobReply {
	reply := &metapb.JobReply{Timestamp: s.view.Timestamp}
	if job != nil {
		reply.Job = proto.CloneOf(job.Job)
	}
	return reply
}

func (s *state) getNextJobID() uint64 {
	nextID := uint64(1)
	if len(s.jobs) > 0 {
		nextID += s.jobs[len(s.jobs)-1].Id
	}
	return max(nextID, s.recovery.MinJobId)
}

func (s *state) beginJob(request *metapb.BeginJobRequest) (*metapb.JobReply, error) {
	if !request.Job.IsOpen() {
		return nil, errors.New("the request has no open job")
	}
	if job := s.jobs.find(func(job *jobRecord) bool { return job.IsOpen() && job.Key == request.Job.Key }); job != nil {
		return s.newJobReply(job), nil
	}
	for _, indexID := range request.Job.IndexIds {
		if indexID == math.MaxUint32 || s.view.Ranges.GetIndex(indexID) != nil || s.jobs.ownsIndex(indexID) || s.moves.isDeleting(indexID) {
			return nil, fmt.Errorf("index ID %d is not available", indexID)
		}
	}
	job := newJobRecord(request.Job)
	job.Id = s.getNextJobID()
	jobs := append(slices.Clone(s.jobs), job).withoutOldJobs(s.view.GCWatermark)
	if len(jobs) > maxJobCount && version.Cluster(s.clusterVersion) >= version.Correctness {
		jobs = jobs.withoutOldestEndedJob()
	}
	if len(jobs) > maxJobCount {
		return nil, fmt.Errorf("the cluster has reached its limit of %d open or just ended jobs", maxJobCount)
	}
	s.jobs = jobs
	job.addItems(request.Items)
	return s.newJobReply(job), nil
}

func (s *state) updateJob(request *metapb.UpdateJobRequest) (*metapb.JobReply, error) {
	job := s.jobs.findByID(request.JobId)
	if job == nil || !job.IsOpen() || !job.hasExpectedState(request) || !job.hasExpectedParts(request) ||
		slices.ContainsFunc(request.Positions, func(position *metapb.Position) bool { return !s.isCurrentEpoch(position) }) {
		return s.newJobReply(job), nil
	}
	if job.State == metapb.JobState_JOB_STATE_SAMPLING {
		if err := s.createJobRanges(job, request); err != nil {
			return nil, err
		}
	}
	if request.Commit != nil {
		decided, detail := s.decideCommit(request.Commit)
		if decided.outcome != metapb.Outcome_OUTCOME_COMMITTED {
			reply := s.newJobReply(job)
			reply.CommitResult = &metapb.CommitResult{Outcome: decided.outcome, Detail: detail}
			return reply, nil
		}
		if request.State == metapb.JobState_JOB_STATE_SUCCEEDED {
			s.recordPublication(job.IndexIds, job.Kind == metapb.JobKind_JOB_KIND_INDEX)
		}
	}
	if len(request.Positions) > 0 {
		s.publish(&metapb.Update{Required: request.Positions})
	}
	job.removeItems(request.RemovedItems)
	job.addItems(request.AddedItems)
	job.Revision++
	job.ClaimCount += request.AddedClaimCount
	job.StepCount = max(job.StepCount, request.StepCount)
	if request.StartsRound {
		job.Round++
		job.State, job.ClaimCount = metapb.JobState_JOB_STATE_LOADING, 0
	}
	job.State = max(job.State, request.State)
	if !job.IsOpen() {
		s.endJob(job, request.Failure)
	}
	reply := s.newJobReply(job)
	reply.Applied = true
	return reply, nil
}

// createJobRanges creates the ranges of a sampling job's indexes, if request ends the sampling.
func (s *state) createJobRanges(job *jobRecord, request *metapb.UpdateJobRequest) error {
	switch {
	case request.Commit != nil:
		return fmt.Errorf("job %d cannot commit before it has ranges", job.Id)
	case request.State <= job.State || request.State == metapb.JobState_JOB_STATE_FAILED:
		return nil
	case len(s.groupProgress) == 0:
		return errors.New("the cluster has no group yet")
	case len(s.listGroupsForNewRanges()) == 0:
		return errNoOpenGroup
	}
	starts := request.SplitKeys
	for _, key := range starts {
		if len(key) < encoding.IndexIDLength || !slices.Contains(job.IndexIds, encoding.GetIndexID(key)) {
			return fmt.Errorf("split key %x is not in an index of job %d", key, job.Id)
		}
	}
	for _, indexID := range job.IndexIds {
		starts = append(starts, rangemap.GetIndexStart(indexID))
	}
	starts = sortKeys(starts)
	for _, start := range starts {
		s.rangeFloors[encoding.GetIndexID(start)]++
	}
	s.publish(&metapb.Update{RangeEdits: rangemap.AppendEdits(nil, s.placeNewRanges(starts))})
	return nil
}

// endJob gives the end a timestamp above all those at which the job was open.
func (s *state) endJob(job *jobRecord, failure *metapb.JobFailure) {
	s.publish(&metapb.Update{})
	job.EndTimestamp, job.Failure = s.view.Timestamp, failure
	clear(job.items)
	dropTimestamp := s.view.Timestamp
	if s.findStandbySlot() != nil {
		// A standby's job ends before the next commit, so no snapshot has an index of it that the catalog lacks. The retry needs their IDs.
		dropTimestamp = 0
	}
	catalogIndexIDs := collectIndexIDs(s.view.Catalog)
	for _, indexID := range job.IndexIds {
		if _, isInCatalog := slices.BinarySearch(catalogIndexIDs, indexID); !isInCatalog && s.view.Ranges.GetIndex(indexID) != nil {
			s.droppedIndexes[indexID] = dropTimestamp
		}
	}
}

// GetJob returns the applied state of a job.
func (m *Machine) GetJob(request *metapb.GetJobRequest) *metapb.JobReply {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	job := m.state.jobs.findByID(request.JobId)
	reply := m.state.newJobReply(job)
	if job != nil {
		reply.Items = job.listItems(request)
	}
	if request.OmitsValues {
		for i, item := range reply.Items {
			reply.Items[i] = &metapb.JobItem{Number: item.Number}
		}
	}
	return reply
}

// ListJobs returns copies of all job records.
func (m *Machine) ListJobs() (jobs []*metapb.Job) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	for _, job := range m.state.jobs {
		jobs = append(jobs, proto.CloneOf(job.Job))
	}
	return jobs
}

// GetUnpublishedIndexes returns the GC watermark, and the indexes whose job had not ended at that timestamp.
// A group at that watermark still accepts their attachments, so it must keep their deletions.
func (m *Machine) GetUnpublishedIndexes() (gcWatermark uint64, indexIDs []uint32) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	gcWatermark = m.state.view.GCWatermark
	for _, job := range m.state.jobs {
		if job.IsOpen() || job.EndTimestamp > gcWatermark {
			indexIDs = append(indexIDs, job.IndexIds...)
		}
	}
	return gcWatermark, indexIDs
}
