package bulk

import (
	"context"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// IdleTracker finds abandoned jobs by counting polls of meta. Unlike a deadline, that needs no synchronized
// clocks, and does not count the time in which meta was unavailable. The zero value is ready.
type IdleTracker struct {
	observations map[uint64]observation
}

type observation struct {
	revision uint64
	idleTime time.Duration
}

// FailAbandonedJobs takes a poll's jobs, and ends those that have had no update for their timeout.
func (t *IdleTracker) FailAbandonedJobs(ctx context.Context, client *Client, jobs []*metapb.Job, pollInterval time.Duration) {
	for _, abandoned := range t.findAbandonedJobs(jobs, pollInterval) {
		_ = client.GetJob(abandoned.Id).Fail(ctx, sqlerror.Newf(pgerrcode.QueryCanceled,
			"job %d was canceled because no client worked on it for %d s", abandoned.Id, abandoned.TimeoutSeconds))
	}
}

func (t *IdleTracker) findAbandonedJobs(jobs []*metapb.Job, pollInterval time.Duration) (abandoned []*metapb.Job) {
	observations := map[uint64]observation{}
	for _, job := range jobs {
		if !job.IsOpen() {
			continue
		}
		current := observation{revision: job.Revision}
		if previous, found := t.observations[job.Id]; found && previous.revision == job.Revision {
			current.idleTime = previous.idleTime + pollInterval
		}
		observations[job.Id] = current
		if current.idleTime >= time.Duration(job.TimeoutSeconds)*time.Second {
			abandoned = append(abandoned, job)
		}
	}
	t.observations = observations
	return abandoned
}
