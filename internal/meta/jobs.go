package meta

import (
	"context"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

func (l *leader) getJob(ctx context.Context, request *metapb.GetJobRequest) (*metapb.JobReply, error) {
	if err := l.confirmLeadership(ctx); err != nil {
		return nil, err
	}
	return l.machine.GetJob(request), nil
}

func (l *leader) listJobs(ctx context.Context, _ *metapb.Empty) (*metapb.JobList, error) {
	if err := l.confirmLeadership(ctx); err != nil {
		return nil, err
	}
	return &metapb.JobList{Jobs: l.machine.ListJobs()}, nil
}
