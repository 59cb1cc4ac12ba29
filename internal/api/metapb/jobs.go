package metapb

import (
	"encoding/binary"
	"strings"

	"github.com/cespare/xxhash/v2"

	"ordex.invalid/ordex.git/internal/base/transport"
)

// Methods for bulk jobs. The leader appends the first two to its log.
const (
	MethodBeginJob  transport.Method = 160 // BeginJobRequest; JobReply
	MethodUpdateJob transport.Method = 161 // UpdateJobRequest; JobReply
	MethodGetJob    transport.Method = 162 // GetJobRequest; JobReply
	MethodListJobs  transport.Method = 163 // Empty; JobList
)

// IsOpen reports whether the job exists and has not ended.
func (j *Job) IsOpen() bool { return j != nil && j.State < JobState_JOB_STATE_SUCCEEDED }

// GetStateName returns the state as users see it, such as "loading".
func (j *Job) GetStateName() string {
	return strings.ToLower(strings.TrimPrefix(j.GetState().String(), "JOB_STATE_"))
}

// DigestItems returns a digest, which is never 0, of the numbers and values of items.
func DigestItems(items []*JobItem) uint64 {
	var encoded []byte
	for _, item := range items {
		encoded = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(encoded, item.Number), xxhash.Sum64(item.Value))
	}
	return xxhash.Sum64(encoded) | 1
}

// GetKindName returns the kind as users see it, such as "import".
func (j *Job) GetKindName() string {
	return strings.ToLower(strings.TrimPrefix(j.GetKind().String(), "JOB_KIND_"))
}
