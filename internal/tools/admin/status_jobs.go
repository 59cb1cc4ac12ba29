package admin

import (
	"context"
	"fmt"
	"io"

	"github.com/dustin/go-humanize"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

// shownEndedJobCount is the number of the latest jobs that the text lists even if they have ended.
const shownEndedJobCount = 5

// JobStatus describes an import, an index build, a backup or a restore.
type JobStatus struct {
	ID   uint64 `json:"id"`
	Kind string `json:"kind"`
	// Target is a table, an index or a location.
	Target string `json:"target"`
	// State is sampling, planning, loading, building, succeeded or failed.
	State  string `json:"state"`
	IsOpen bool   `json:"open"`
	// RowCount counts the rows that have been loaded, and DataBytes the files that have been written, without replicas.
	RowCount          uint64 `json:"row_count"`
	DataBytes         uint64 `json:"data_bytes"`
	FinishedStepCount uint64 `json:"finished_step_count"`
	StepCount         uint64 `json:"step_count"`
	Error             string `json:"error,omitempty"`
}

func (c *Client) listJobRecords(ctx context.Context) ([]*metapb.Job, error) {
	ctx, cancel := context.WithTimeout(ctx, metaTimeout)
	defer cancel()
	return c.meta.ListJobs(ctx)
}

func (c *Client) listJobs(ctx context.Context) ([]JobStatus, error) {
	jobs, err := c.listJobRecords(ctx)
	statuses := []JobStatus{}
	for _, job := range jobs {
		statuses = append(statuses, JobStatus{
			ID: job.Id, Kind: job.GetKindName(), Target: job.Description, State: job.GetStateName(), IsOpen: job.IsOpen(),
			RowCount: job.RowCount, DataBytes: job.ByteCount, Error: job.Failure.GetMessage(),
			FinishedStepCount: job.FinishedStepCount, StepCount: max(job.StepCount, job.FinishedStepCount),
		})
	}
	return statuses, err
}

func (s *Status) writeJobs(output io.Writer) {
	if len(s.Jobs) > 0 {
		fmt.Fprint(output, "\nJOB\tKIND\tTARGET\tROWS\tSTEPS\tDATA\tSTATE\n")
	}
	for index, job := range s.Jobs {
		if job.Error != "" {
			job.State += ": " + job.Error
		}
		if job.IsOpen || index >= len(s.Jobs)-shownEndedJobCount {
			fmt.Fprintf(output, "%d\t%s\t%s\t%d\t%d of %d\t%s\t%s\n",
				job.ID, job.Kind, job.Target, job.RowCount, job.FinishedStepCount, job.StepCount, humanize.IBytes(job.DataBytes), job.State)
		}
	}
}
