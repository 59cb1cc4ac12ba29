package metapb

import "ordex.invalid/ordex.git/internal/base/transport"

// Methods for bulk jobs. The leader appends the first two to its log.
const (
	MethodBeginJob  transport.Method = 160 // BeginJobRequest; JobReply
	MethodUpdateJob transport.Method = 161 // UpdateJobRequest; JobReply
	MethodGetJob    transport.Method = 162 // GetJobRequest; JobReply
	MethodListJobs  transport.Method = 163 // Empty; JobList
)

// IsOpen reports whether the job exists and has not ended.
func (j *Job) IsOpen() bool { return j != nil && j.State < JobState_JOB_STATE_SUCCEEDED }
