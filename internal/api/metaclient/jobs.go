package metaclient

import (
	"context"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

// BeginJob returns a new job, or the open job with the same key.
func (c *Client) BeginJob(ctx context.Context, request *metapb.BeginJobRequest) (*metapb.JobReply, error) {
	reply := &metapb.JobReply{}
	return reply, c.callProto(ctx, metapb.MethodBeginJob, backgroundProbeDelay, request, reply)
}

// UpdateJob returns the job after the update. An update that changes the state is reported as not
// applied if a lost attempt of this call has applied it.
func (c *Client) UpdateJob(ctx context.Context, request *metapb.UpdateJobRequest) (*metapb.JobReply, error) {
	reply := &metapb.JobReply{}
	return reply, c.callProto(ctx, metapb.MethodUpdateJob, backgroundProbeDelay, request, reply)
}

// GetJob returns a job with every update that was acknowledged before the call.
func (c *Client) GetJob(ctx context.Context, request *metapb.GetJobRequest) (*metapb.JobReply, error) {
	reply := &metapb.JobReply{}
	return reply, c.callProto(ctx, metapb.MethodGetJob, backgroundProbeDelay, request, reply)
}

// ListJobs returns the open jobs and the latest that have ended, in the order of their IDs.
func (c *Client) ListJobs(ctx context.Context) ([]*metapb.Job, error) {
	reply := &metapb.JobList{}
	err := c.callProto(ctx, metapb.MethodListJobs, backgroundProbeDelay, &metapb.Empty{}, reply)
	return reply.Jobs, err
}
