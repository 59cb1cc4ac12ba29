package store

import (
	"context"
	"log/slog"
	"math"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/mvcc"
)

const (
	heartbeatTimeout = 2 * metapb.HeartbeatInterval
	// minHeartbeatGap limits the early heartbeats that replication asks for.
	minHeartbeatGap = 10 * time.Millisecond
	// sizeRefreshInterval is the age at which a group's size is estimated again.
	sizeRefreshInterval = 5 * time.Second
)

// groupSize is an estimate of a group's bytes on disk.
type groupSize struct {
	bytes      uint64
	measuredAt time.Time
}

type metaContact struct {
	receivedAt      time.Time
	memberAddresses []string
	timestamp       uint64
}

func (c *metaContact) isRecent() bool {
	return c != nil && time.Since(c.receivedAt) < 2*heartbeatTimeout
}

// runHeartbeats reports to meta and follows its replies, until ctx ends or the store must stop.
func (s *server) runHeartbeats(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watermarks := make(chan *storepb.CollectGarbageRequest, 1)
	s.tasks.Go(func() { s.runMaintenance(ctx, watermarks) })
	s.tasks.Go(func() { s.runVolumeProbes(ctx) })
	replies := make(chan *metapb.HeartbeatReply, 1)
	s.tasks.Go(func() { s.recordDroppedGroups(ctx, replies) })
	sizes, bypass := map[uint32]groupSize{}, bypassTimer{lastLiveTime: time.Now()}
	for {
		isDue := time.After(wait.GetAlignedDelay(metapb.HeartbeatInterval))
		reply, err := s.sendHeartbeat(ctx, sizes)
		if err != nil {
			slog.Debug("heartbeat failed", "error", err)
		} else if err := s.checkMembership(ctx, reply); err != nil {
			return err
		} else {
			s.followClusterVersion()
			contact := &metaContact{time.Now(), reply.Hints.GetMemberAddresses(), reply.Timestamp}
			s.metaContact.Store(contact)
			if contact.timestamp != 0 {
				s.confirmedContact.Store(contact)
			}
			s.clusterRowLimits.Store(reply.RowLimits)
			s.captureSettings.Store(reply.Capture)
			s.host.FollowInstructions(reply.Instructions)
			s.host.SetBypassed(reply.IsBypassed)
			s.superviseBulkCalls(bypass.recordReply(reply.IsBypassed, s.host.IsStalled()))
			select {
			case watermarks <- &storepb.CollectGarbageRequest{GcWatermark: reply.GcWatermark, UnpublishedIndexIds: reply.UnpublishedIndexIds}:
			default:
			}
			select {
			case replies <- reply:
			default:
			}
		}
		select {
		case <-ctx.Done():
			return nil
		case <-s.host.Done():
			return nil
		case <-isDue:
		case <-s.host.ReportNeeded():
			time.Sleep(minHeartbeatGap)
		}
	}
}

func (s *server) followClusterVersion() {
	if s.node.GetClusterVersion() >= version.Sale {
		s.db.EnableChunks()
	}
}

// superviseBulkCalls keeps a job from waiting for a handler that never returns from a blocked disk. Once other stores
// can do its work, the store closes the connection, so that the caller treats it as unreachable.
func (s *server) superviseBulkCalls(isBypassed bool) {
	connections := s.listBulkConnections()
	if isBypassed {
		for _, connection := range connections {
			connection.Close()
		}
	} else if len(connections) > 0 {
		s.host.ProbeDisk()
	}
}

func (s *server) listBulkConnections() []*transport.Conn {
	return s.node.ListBusyConnections(transport.ClassBulk)
}

func (s *server) sendHeartbeat(ctx context.Context, sizes map[uint32]groupSize) (*metapb.HeartbeatReply, error) {
	usage := s.space.Get()
	request := &metapb.HeartbeatRequest{
		StoreId:            s.identity.StoreID,
		DiskId:             s.identity.DiskID,
		Load:               s.engine.TakeLoadReport(),
		Replicas:           s.host.BuildReport(),
		DiskCapacityBytes:  usage.CapacityBytes,
		DiskAvailableBytes: usage.AvailableBytes,
		LatencyNanoseconds: int64(s.host.GetLatency()),
		HasSlowDisk:        s.host.HasSlowDisk(),
		IsStalled:          s.host.IsStalled() || s.host.IsDataBlocked(),
	}
	if s.node.GetClusterVersion() >= version.Sale {
		request.RowLimits = s.measureRowLimits()
		// Simulated stores share one process.
		if s.config.Network == nil {
			request.Load.CpuUtilization = s.cpu.MeasureUtilization()
		}
	}
	pacer := s.db.Pacing.NewUrgentTask()
	for _, group := range s.listLedGroups() {
		size := sizes[group.ID()]
		if time.Since(size.measuredAt) >= sizeRefreshInterval {
			size = groupSize{s.estimateGroupBytes(group, &pacer), time.Now()}
			sizes[group.ID()] = size
		}
		if report := buildGroupReport(group); report != nil {
			report.SizeBytes = size.bytes
			request.Groups = append(request.Groups, report)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, heartbeatTimeout)
	defer cancel()
	return s.meta.SendHeartbeat(ctx, request)
}

// buildGroupReport returns nil for a group that is empty or being replaced.
func buildGroupReport(group *mvcc.Group) *metapb.GroupReport {
	applied, transactions := group.ListTransactions()
	if applied == (replication.Position{}) {
		return nil
	}
	report := &metapb.GroupReport{
		Applied:              &metapb.Position{GroupId: group.ID(), Term: applied.Term, Index: applied.Index},
		OldestIntentSnapshot: math.MaxUint64,
		GcWatermark:          group.GetGCWatermark(),
	}
	report.Capture, report.ChangeLogBytes = group.DescribeChangeLog(applied.Index)
	for _, transaction := range transactions {
		report.OldestIntentSnapshot = min(report.OldestIntentSnapshot, transaction.GetUncommittedThrough())
	}
	return report
}

// listLedGroups returns the groups whose leader is this store.
func (s *server) listLedGroups() []*mvcc.Group {
	var groups []*mvcc.Group
	for _, replica := range s.host.ListReplicas() {
		if group := s.engine.GetGroup(replica.GroupID()); group != nil && replica.IsLeader() {
			groups = append(groups, group)
		}
	}
	return groups
}
