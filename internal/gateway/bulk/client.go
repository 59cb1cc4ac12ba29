// Package bulk coordinates bulk jobs, whose steps package job describes. It knows keys, but no SQL.
//
// A coordinator keeps no state of its own. It reads each step's input from meta and records the result
// there, so any gateway can continue a job.
package bulk

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/job"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

// Client runs the jobs of a gateway. It is safe for concurrent use.
type Client struct {
	cluster *route.Cluster
	plans   job.PlanCache
}

// NewClient returns a client of cluster.
func NewClient(cluster *route.Cluster) *Client { return &Client{cluster: cluster} }

// Job is a job that this gateway works on.
type Job struct {
	job.Record
	*Client
}

// BeginJob creates a job, or returns the open one with the same key.
func (c *Client) BeginJob(ctx context.Context, definition *metapb.Job, items ...*metapb.JobItem) (Job, error) {
	record, err := job.Begin(ctx, c.cluster.Meta, definition, items...)
	return Job{record, c}, err
}

// GetJob refers to a job, which need not exist.
func (c *Client) GetJob(id uint64) Job { return Job{job.Record{Meta: c.cluster.Meta, ID: id}, c} }

// ListJobs returns the open jobs, and the latest that have ended.
func (c *Client) ListJobs(ctx context.Context) ([]*metapb.Job, error) {
	callContext, cancel := context.WithTimeout(ctx, c.cluster.UnavailableTimeout)
	defer cancel()
	jobs, err := c.cluster.Meta.ListJobs(callContext)
	return jobs, route.ConvertMetaError(ctx, err)
}

// KeepAlive keeps the job from reaching its timeout, until stop is called.
func (j Job) KeepAlive(ctx context.Context, timeout time.Duration) (stop func()) {
	const updatesPerTimeout = 6
	ctx, cancel := context.WithCancel(ctx)
	var updating sync.WaitGroup
	updating.Go(func() {
		for range wait.Tick(ctx, timeout/updatesPerTimeout) {
			// The job's next step reports a failure.
			_, _ = j.Update(ctx, &metapb.UpdateJobRequest{})
		}
	})
	return func() {
		cancel()
		updating.Wait()
	}
}

// FailUnlessTransient ends the job if repeating the step that returned err cannot help. It returns err.
func (j Job) FailUnlessTransient(ctx context.Context, err error) error {
	cause, isSQLError := errors.AsType[*sqlerror.Error](err)
	if isSQLError && (pgerrcode.IsDataException(cause.Code) || pgerrcode.IsIntegrityConstraintViolation(cause.Code) ||
		pgerrcode.IsProgramLimitExceeded(cause.Code) ||
		cause.Code == pgerrcode.SerializationFailure || cause.Code == pgerrcode.DiskFull || cause.Code == pgerrcode.IOError) {
		return j.Fail(ctx, err)
	}
	return err
}

// Commit commits change, which was derived from the pinned snapshot, if the job is open, and puts the job
// in state. If it returns false, the caller derives the change again. A job succeeds only with all its steps.
func (j Job) Commit(ctx context.Context, state metapb.JobState, snapshot uint64, change *metapb.CatalogChange) (bool, error) {
	current, err := j.Get(ctx)
	if err != nil {
		return false, err
	}
	if state == job.StateSucceeded && current.Job.FinishedStepCount < current.Job.StepCount {
		return false, newIncompleteError("%d of its %d steps are finished", current.Job.FinishedStepCount, current.Job.StepCount)
	}
	// Attachments do not invalidate the gateways' caches, so the commit counts as a write to the job's indexes.
	update := &metapb.UpdateJobRequest{State: state, Commit: &metapb.Commit{
		Transaction: &metapb.TransactionRef{Id: rand.Uint64() | 1, Snapshot: snapshot}, CatalogChange: change, WrittenIndexIds: current.Job.IndexIds,
	}}
	update.Commit.SetPreconditions(route.ListPreconditions(ctx), j.cluster.Node.GetClusterVersion())
	reply, err := j.Update(ctx, update)
	switch outcome := reply.GetCommitResult().GetOutcome(); {
	case sqlerror.HasCode(err, pgerrcode.ProgramLimitExceeded): // The request was never sent.
		return false, err
	case reply == nil && update.State == job.StateSucceeded:
		return false, sqlerror.Newf(pgerrcode.StatementCompletionUnknown, "the outcome of job %d is unknown", j.ID).
			WithDetail(err.Error() + ".").WithHint("ordex admin status shows whether it succeeded.")
	case err != nil:
		return false, err
	case outcome == metapb.Outcome_OUTCOME_NAME_TAKEN:
		return false, sqlerror.Newf(pgerrcode.DuplicateTable, `relation "%s" already exists`, reply.CommitResult.Detail)
	case outcome == metapb.Outcome_OUTCOME_ADVISORY_LOCKS_LOST:
		return false, route.ErrAdvisoryLocksLost
	case outcome == metapb.Outcome_OUTCOME_INVALID:
		return false, errors.New("meta refused the job's catalog change: " + reply.CommitResult.Detail)
	}
	return reply.Applied || reply.Job.State == job.StateSucceeded, nil
}
