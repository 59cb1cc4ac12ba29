package metaclient

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/api/commitclock"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/base/wait"
)

const maxIgnoredStepMicroseconds = int64(commitclock.MaxIgnoredStep / time.Microsecond)

// ClockReporter tells meta's leader about steps of the clock that meta can have missed (docs/internals/change-log.md#history).
// Times are in microseconds, and an offset is the wall time less the monotonic time. It is safe for concurrent use.
type ClockReporter struct {
	client        *Client
	readWallClock func() time.Time
	// attemptedOffset is the offset at the last report, whether or not that succeeded.
	attemptedOffset atomic.Int64

	mutex wait.Mutex
	// reportedOffset is the offset at the last successful report, and maxOffset the highest since, which was seen from stepTime to maxOffsetTime.
	reportedOffset, maxOffset, stepTime, maxOffsetTime int64
	// repeatedPeriod has the times of the forward steps that were undone before a leader learned of them, or is nil. Each lasted at least stepDuration.
	repeatedPeriod *metapb.ClockRun
	stepDuration   int64
	// leaderClock is the last accepted reply, which arrived at leaderClockInstant.
	leaderClock        *metapb.ReportClockReply
	leaderClockInstant monotonic.Instant
}

// NewClockReporter returns a reporter of readWallClock. The caller must call Run.
func (c *Client) NewClockReporter(readWallClock func() time.Time) *ClockReporter {
	r := &ClockReporter{client: c, readWallClock: readWallClock}
	_, r.reportedOffset = r.readMaxOffset()
	r.maxOffset = r.reportedOffset
	r.attemptedOffset.Store(r.reportedOffset)
	return r
}

// Run reports periodically until ctx ends.
func (r *ClockReporter) Run(ctx context.Context) {
	for range wait.Tick(ctx, metapb.HeartbeatInterval) {
		r.mutex.Lock()
		now, offset := r.readMinOffset()
		r.reportLocked(ctx, now, offset)
		r.mutex.Unlock()
	}
}

// ReadTime returns the wall time. After a forward step it first has the leader log its own time, since a client may later read at the result.
// If meta does not answer, that takes up to two heartbeat intervals.
func (r *ClockReporter) ReadTime() time.Time {
	now, offset := r.readMinOffset()
	if offset > r.attemptedOffset.Load()+maxIgnoredStepMicroseconds {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if offset > r.attemptedOffset.Load()+maxIgnoredStepMicroseconds {
			r.reportLocked(r.client.ctx, now, offset)
		}
	}
	return now
}

// readMinOffset returns the wall time with a lower bound of the offset. A delay between the two readings is thus not taken for a step.
func (r *ClockReporter) readMinOffset() (now time.Time, offset int64) {
	now = r.readWallClock()
	return now, now.UnixMicro() - monotonic.Now().Microseconds()
}

// readMaxOffset returns the wall time with an upper bound of the offset.
func (r *ClockReporter) readMaxOffset() (wallTime, offset int64) {
	instant := monotonic.Now()
	wallTime = r.readWallClock().UnixMicro()
	return wallTime, wallTime - instant.Microseconds()
}

// reportLocked takes a result of readMinOffset. After a failure, the next call reports the same steps.
func (r *ClockReporter) reportLocked(ctx context.Context, seenTime time.Time, seenOffset int64) {
	if seenOffset > r.maxOffset+maxIgnoredStepMicroseconds {
		r.stepTime = seenTime.UnixMicro()
	}
	if seenOffset >= r.maxOffset-maxIgnoredStepMicroseconds {
		r.maxOffset, r.maxOffsetTime = max(r.maxOffset, seenOffset), seenTime.UnixMicro()
	}
	wallTime, offset := r.readMaxOffset()
	defer r.attemptedOffset.Store(offset)
	hasForwardStep := r.maxOffset > r.reportedOffset+maxIgnoredStepMicroseconds
	if step := r.maxOffset - offset; hasForwardStep && step > maxIgnoredStepMicroseconds {
		if duration := r.maxOffsetTime - r.stepTime; r.repeatedPeriod == nil || duration < r.stepDuration {
			r.stepDuration = duration
		}
		startTime := r.maxOffsetTime - step
		r.repeatedPeriod = &metapb.ClockRun{
			StartTime: min(startTime, cmp.Or(r.repeatedPeriod.GetStartTime(), startTime)), EndTime: max(wallTime+step, r.repeatedPeriod.GetEndTime()),
		}
		r.maxOffset, r.stepTime, r.maxOffsetTime, r.reportedOffset = offset, wallTime, wallTime, min(r.reportedOffset, offset)
	}
	if r.sendReport(ctx, hasForwardStep) != nil {
		return
	}
	r.repeatedPeriod = nil
	// The leader may have read its clock only after a step back during the call, so a forward step then stays unreported.
	if _, replyOffset := r.readMaxOffset(); replyOffset >= offset-maxIgnoredStepMicroseconds {
		r.reportedOffset, r.maxOffset = offset, offset
	} else if r.leaderClock != nil {
		// No leader has this count, so none assumes that it has seen a step from before its reply.
		r.leaderClock.ReadingGapCount = 0
	}
}

func (r *ClockReporter) sendReport(ctx context.Context, hasForwardStep bool) error {
	if r.client.node.GetClusterVersion() < version.Correctness {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, metapb.HeartbeatInterval)
	defer cancel()
	// A request that has waited for an election has an outdated estimate, so a new leader gets a second one.
	for expectedTerm := r.leaderClock.GetTerm(); ; {
		request, reply := &metapb.ReportClockRequest{
			HasForwardStep: hasForwardStep, RepeatedPeriod: r.repeatedPeriod, StepDuration: r.stepDuration, ReadingGapCount: r.leaderClock.GetReadingGapCount(),
		}, &metapb.ReportClockReply{}
		if r.leaderClock != nil {
			elapsedTime := (monotonic.Now() - r.leaderClockInstant).Microseconds()
			request.LeaderTerm, request.LeaderTimeAge = r.leaderClock.Term, elapsedTime
			request.LeaderTime = r.leaderClock.Time + elapsedTime - elapsedTime/commitclock.DriftDivisor
		}
		if err := r.client.callProto(ctx, metapb.MethodReportClock, backgroundProbeDelay, request, reply); err != nil {
			return err
		}
		if reply.Term == expectedTerm || r.leaderClock == nil {
			r.leaderClock, r.leaderClockInstant = reply, monotonic.Now()
			return nil
		}
		expectedTerm = reply.Term
	}
}
