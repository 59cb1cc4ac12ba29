package meta

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/commitclock"
	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/meta/state"
)

const (
	// truncationInterval is long, since each truncation costs every written group a log entry and a range deletion.
	truncationInterval = 10 * time.Second
	// The change log may take this part of a store's disk, and no more than is still available.
	changeLogDiskDivisor = 10
	// sampleFlushDelay is the idle time after which samples get an entry of their own.
	sampleFlushDelay = 10 * time.Millisecond
)

func (s *server) registerChangeLogHandlers() {
	s.handleBlocking(metapb.MethodListSlots, newLeaderHandler(s, (*leader).listSlots))
	s.handleBlocking(metapb.MethodReadChangeInterval, newLeaderHandler(s, (*leader).readChangeInterval))
	s.handleBlocking(metapb.MethodGetPastState, limitConcurrency(newLeaderHandler(s, (*leader).getPastState)))
	s.handleBlocking(metapb.MethodReportClock, newLeaderHandler(s, (*leader).reportClock))
}

// readWallTime returns microseconds since 1970.
func (s *server) readWallTime() int64 { return s.config.ReadWallClock().UnixMicro() }

func (l *leader) listSlots(ctx context.Context, _ *metapb.Empty) (*metapb.SlotList, error) {
	if err := l.confirmLeadership(ctx); err != nil {
		return nil, err
	}
	slots, recovery := l.machine.ListSlots(), l.machine.GetRecovery()
	return &metapb.SlotList{Slots: slots, RecoveryTimestamp: new(recovery.GetTimestamp()), LastSurvey: recovery.GetLastSurvey()}, nil
}

// confirmPresent returns a time of this call, with the timestamp that was the latest then.
// It logs a sample unless the clock has one after readTime, so that a later leader whose clock is behind does not pass that time unnoticed.
func (l *leader) confirmPresent(ctx context.Context, readTime int64) (commitclock.Sample, error) {
	present, term, hasStep := l.machine.ObservePresent()
	if hasStep || readTime <= present.Time && readTime > l.machine.GetLastSampleTime() {
		if err := l.propose(ctx, metapb.MethodCollectGarbage, &metapb.CollectGarbageCommand{SamplesClock: true, MaxRecordCount: 1}, nil); err != nil {
			return present, metapb.ErrRetry
		}
		present, term, _ = l.machine.ObservePresent()
	}
	if position, err := l.replica.ReadIndex(ctx); err != nil || position.Term != term {
		return present, metapb.ErrRetry
	}
	return present, nil
}

// reportClock answers once the log has what the report reveals, since its sender then forgets that.
func (l *leader) reportClock(ctx context.Context, report *metapb.ReportClockRequest) (*metapb.ReportClockReply, error) {
	if !l.history.isConfirmed.Load() {
		// ErrRetry would make a store search for another leader, and delay its heartbeats.
		return nil, errors.New("too few stores have confirmed the leader's history")
	}
	readingGapCount := l.machine.RecordClockReport(report)
	present, term, hasStep := l.machine.ObservePresent()
	if hasStep {
		// The entry after the commit carries its samples.
		if _, err := l.confirmPresent(ctx, math.MinInt64); err != nil || l.proposeEmptyEntry(ctx) != nil {
			return nil, metapb.ErrRetry
		}
	} else if report.HasForwardStep && l.logIdleTime(ctx, time.Now()) != nil {
		return nil, metapb.ErrRetry
	}
	return &metapb.ReportClockReply{Term: term, Time: present.Time, ReadingGapCount: readingGapCount}, nil
}

// keepsIdleTime reports whether an idle leader logs its time.
func (s *server) keepsIdleTime() bool {
	isHistoryUsed := s.config.HistoryRetention > 0 || s.machine.GetOldestCursor() != math.MaxUint64
	return isHistoryUsed && s.machine.GetClusterVersion() >= version.Correctness
}

// waitForPredecessorClock precedes the first commit of a leader.
func (s *server) waitForPredecessorClock(ctx context.Context) error {
	if !s.keepsIdleTime() {
		return nil
	}
	return wait.Sleep(ctx, s.machine.GetTakeoverDelay())
}

// logIdleTime runs twice per state.IdleEntryInterval.
func (l *leader) logIdleTime(ctx context.Context, _ time.Time) error {
	idleDuration := time.Duration(l.readWallTime()-l.machine.GetLastEntryTime()) * time.Microsecond
	if !l.keepsIdleTime() || idleDuration.Abs() < state.IdleEntryInterval/2 {
		return nil
	}
	return l.proposeEmptyEntry(ctx)
}

// flushSamples replicates the samples that no other entry carries, since the times after a lost one are refused.
func (l *leader) flushSamples(ctx context.Context) {
	for ctx.Err() == nil {
		if !l.machine.HasUnsentSamples() {
			select {
			case <-l.machine.SamplesAdded():
			case <-ctx.Done():
			}
		}
		lastEntryTime := l.machine.GetLastEntryTime()
		if wait.Sleep(ctx, sampleFlushDelay) == nil && l.machine.HasUnsentSamples() && l.machine.GetLastEntryTime() == lastEntryTime {
			// After a failure, the next leader finds the samples missing.
			_ = l.proposeEmptyEntry(ctx)
		}
	}
}

// proposeEmptyEntry logs the leader's time and samples. The entry commits nothing, so it needs no sample itself.
func (l *leader) proposeEmptyEntry(ctx context.Context) error {
	return l.propose(ctx, metapb.MethodAbort, &metapb.AbortRequest{}, nil)
}

func (l *leader) readChangeInterval(ctx context.Context, request *metapb.ChangeIntervalRequest) (*metapb.ChangeIntervalReply, error) {
	present, err := l.confirmPresent(ctx, math.MinInt64)
	if err != nil {
		return nil, err
	}
	return l.machine.ReadChangeInterval(request, present), nil
}

func (l *leader) getPastState(ctx context.Context, request *metapb.PastStateRequest) (*metapb.PastStateReply, error) {
	// The reports of other nodes may show that the predecessor's clock has passed the time too.
	if request.Timestamp == 0 && request.Time > l.machine.GetTermStartTime() {
		if err := l.gateways.waitForHeartbeats(ctx); err != nil {
			return nil, err
		}
	}
	if err := wait.Sleep(ctx, commitclock.GetSettlingDelay(request.Time, l.readWallTime())); err != nil {
		return nil, err
	}
	present, err := l.confirmPresent(ctx, request.Time)
	if err != nil {
		return nil, err
	}
	return l.machine.GetPastState(request, present), nil
}

// confirmCapture requires the positions at which groups have reported that they capture.
func (l *leader) confirmCapture(ctx context.Context, _ time.Time) error {
	capture := l.machine.GetCaptureSettings()
	if !capture.GetIsEnabled() {
		return nil
	}
	command := &metapb.ConfirmCaptureCommand{Generation: capture.Generation}
	for _, group := range l.machine.ListUncapturedGroups() {
		if report := l.stores.getGroupReport(group.Id); report.GetCapture().GetGeneration() == capture.Generation {
			command.Positions = append(command.Positions, report.Applied)
		}
	}
	if len(command.Positions) == 0 {
		return nil
	}
	return l.propose(ctx, metapb.MethodConfirmCapture, command, nil)
}

// truncateChangeLog releases what all slots have read, and gives up the slowest if the log is too large for a store.
func (l *leader) truncateChangeLog(ctx context.Context, _ time.Time) error {
	capture, oldestCursor := l.machine.GetCaptureSettings(), l.machine.GetOldestCursor()
	if oldestCursor == math.MaxUint64 {
		return nil
	}
	request := &metapb.TruncateChangeLogRequest{KeepsHistory: l.machine.GetClusterVersion() >= version.Correctness}
	view := l.machine.GetView()
	if storeID := l.stores.findOversizedChangeLog(view.Topology, capture, nil); storeID != 0 && isMostlyUnread(capture, oldestCursor, view.Timestamp) {
		request.MinCursor, request.Reason = (oldestCursor+view.Timestamp+1)/2, fmt.Sprintf("the unread changes became too large for the disk of store %d", storeID)
		slog.Warn("invalidating the slowest consumers of the change log", "reason", request.Reason)
	} else if oldestCursor == capture.GetTruncatedThrough() {
		return nil
	}
	return l.propose(ctx, metapb.MethodTruncateChangeLog, request, nil)
}

// isMostlyUnread reports whether a truncation at oldestCursor would keep more than half of the commits in the log.
func isMostlyUnread(capture *storepb.CaptureSettings, oldestCursor, latestTimestamp uint64) bool {
	return oldestCursor < (capture.GetTruncatedThrough()+latestTimestamp+1)/2
}

// findOversizedChangeLog returns a store whose change log exceeds its limit, or 0. It counts the logs of only the groups that have
// applied capture, and adds pinnedBytes, by group ID.
func (t *storeTracker) findOversizedChangeLog(topology *feed.Topology, capture *storepb.CaptureSettings, pinnedBytes map[uint32]uint64) uint32 {
	logBytes := map[uint32]uint64{}
	for _, group := range topology.ListGroups() {
		groupBytes := pinnedBytes[group.Id]
		if report := t.getGroupReport(group.Id); proto.Equal(report.GetCapture(), capture) {
			groupBytes += report.GetChangeLogBytes()
		}
		for _, storeID := range group.StoreIds {
			logBytes[storeID] += groupBytes
			if usage := t.getDiskUsage(storeID); usage.CapacityBytes > 0 && logBytes[storeID] > min(usage.CapacityBytes/changeLogDiskDivisor, usage.AvailableBytes) {
				return storeID
			}
		}
	}
	return 0
}
