package admin

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/replication"
)

// Status describes a cluster. Its JSON form is the output of `ordex admin status --json`.
type Status struct {
	ClusterID                 string `json:"cluster_id"`
	MetaLeader                string `json:"meta_leader"`
	Timestamp                 uint64 `json:"timestamp"`
	GCWatermark               uint64 `json:"gc_watermark"`
	GatewayCount              uint64 `json:"gateway_count"`
	StoreCount                int    `json:"store_count"`
	LiveStoreCount            int    `json:"live_store_count"`
	GroupCount                int    `json:"group_count"`
	UnderReplicatedGroupCount int    `json:"under_replicated_group_count"`
	UnavailableGroupCount     int    `json:"unavailable_group_count"`
	// SingleZoneGroupCount counts the groups that the loss of one zone would stop.
	SingleZoneGroupCount int `json:"single_zone_group_count"`
	// RangeCount excludes dropped indexes.
	RangeCount uint64 `json:"range_count"`
	// NonEmptyRangeCount excludes the UnmeasuredRangeCount ranges whose size meta's leader has yet to learn.
	NonEmptyRangeCount   uint64 `json:"non_empty_range_count"`
	UnmeasuredRangeCount uint64 `json:"unmeasured_range_count"`
	// IsBalanced is true once all groups are healthy, and no replica or range is about to move.
	IsBalanced bool `json:"balanced"`
	// Balancing is nil while no data is to be copied.
	Balancing       *BalancingStatus `json:"balancing,omitempty"`
	ActiveMoveCount uint64           `json:"active_move_count"`
	// CompletedMoveCount counts the moves that changed an owner. One move may carry several ranges.
	CompletedMoveCount     uint64 `json:"completed_move_count"`
	TransactionRecordCount uint64 `json:"transaction_record_count"`
	// DroppedIndexCount counts the dropped indexes that wait for the GC watermark.
	DroppedIndexCount uint64 `json:"dropped_index_count"`

	MetaMembers []MemberStatus `json:"meta_members"`
	Stores      []StoreStatus  `json:"stores"`
	Groups      []GroupStatus  `json:"groups"`
	Tables      []TableStatus  `json:"tables"`
	// Jobs has the open bulk jobs, and the latest that have ended.
	Jobs        []JobStatus  `json:"jobs"`
	Slots       []SlotStatus `json:"slots"`
	BrokenLinks []BrokenLink `json:"broken_links"`
	// Warnings describes each condition that needs an operator's attention.
	Warnings []string `json:"warnings"`
}

// BalancingStatus is the progress of the moves of ranges and replicas since they began, or since meta's last election.
// It counts logical bytes, once for each receiving store.
type BalancingStatus struct {
	CopiedBytes    uint64 `json:"copied_bytes"`
	RemainingBytes uint64 `json:"remaining_bytes"`
	// RemainingSeconds extrapolates the rate so far, and is 0 until something is copied.
	RemainingSeconds float64 `json:"remaining_seconds,omitempty"`
}

func newBalancingStatus(progress *metapb.BalancingProgress) *BalancingStatus {
	if progress == nil {
		return nil
	}
	status := &BalancingStatus{CopiedBytes: progress.CopiedBytes, RemainingBytes: progress.RemainingBytes}
	if progress.CopiedBytes > 0 {
		status.RemainingSeconds = math.Ceil(time.Duration(progress.ElapsedNanoseconds).Seconds() * float64(progress.RemainingBytes) / float64(progress.CopiedBytes))
	}
	return status
}

// BrokenLink names two running nodes, of which the first cannot connect to the second.
type BrokenLink struct {
	From string `json:"from"`
	To   string `json:"to"`
}

// MemberStatus describes a meta member.
type MemberStatus struct {
	Address string `json:"address"`
	// State is leader, follower, joining or silent.
	State string `json:"state"`
}

// StoreStatus describes a store.
type StoreStatus struct {
	ID      uint32 `json:"id"`
	Address string `json:"address"`
	Zone    string `json:"zone"`
	// State is live, silent, replaced, decommissioning or removed.
	State              string `json:"state"`
	ReplicaCount       int    `json:"replica_count"`
	LeaderCount        int    `json:"leader_count"`
	DataBytes          uint64 `json:"data_bytes"`
	DiskCapacityBytes  uint64 `json:"disk_capacity_bytes"`
	DiskAvailableBytes uint64 `json:"disk_available_bytes"`
	DiskReserveBytes   uint64 `json:"disk_reserve_bytes"`
	// LatencySeconds is the round trip time to the nearest store that shares a group.
	LatencySeconds float64 `json:"latency_seconds"`
	IsSlow         bool    `json:"slow"`
	// CPUUtilization is a fraction of the store's cores. It and ReadKeysPerSecond are means over some seconds.
	CPUUtilization    float64 `json:"cpu_utilization"`
	ReadKeysPerSecond float64 `json:"read_keys_per_second"`
}

// GroupStatus describes a group.
type GroupStatus struct {
	ID       uint32   `json:"id"`
	Epoch    uint32   `json:"epoch"`
	StoreIDs []uint32 `json:"store_ids"`
	// TargetStoreIDs is set while a replica moves.
	TargetStoreIDs []uint32 `json:"target_store_ids,omitempty"`
	// LeaderStoreID is 0 if the group is unavailable.
	LeaderStoreID   uint32 `json:"leader_store_id"`
	UnderReplicated bool   `json:"under_replicated"`
	// IsDraining is true if the group gives its ranges away, and is then removed.
	IsDraining bool `json:"draining"`
	// IsInSingleZone is true if one zone has a majority of the replicas.
	IsInSingleZone bool   `json:"single_zone"`
	Problem        string `json:"problem,omitempty"`
	RangeCount     uint64 `json:"range_count"`
	DataBytes      uint64 `json:"data_bytes"`
}

// TableStatus describes the placement of a table with its indexes.
type TableStatus struct {
	Name       string `json:"name"`
	IndexCount uint64 `json:"index_count"`
	RangeCount uint64 `json:"range_count"`
	GroupCount uint64 `json:"group_count"`
	// LogicalBytes estimates the keys and values of all indexes, before compression and replication.
	LogicalBytes uint64 `json:"logical_bytes"`
}

func (c *Client) getClusterStatus(ctx context.Context) (*metapb.ClusterStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, metaTimeout)
	defer cancel()
	return c.meta.GetClusterStatus(ctx)
}

// explainMetaError replaces cause by an error that names the members that meta needs, if it lacks any.
func (c *Client) explainMetaError(ctx context.Context, cause error) error {
	survey, err := replication.NewCoordinator(c.node).SurveyMeta(ctx, c.node.Config().MetaAddresses)
	if err != nil {
		return cause
	}
	return cmp.Or(survey.CheckAvailability(), cause)
}

// GetStatus returns the meta leader's view of the cluster.
func (c *Client) GetStatus(ctx context.Context) (*Status, error) {
	report, err := c.getClusterStatus(ctx)
	if err != nil {
		return nil, c.explainMetaError(ctx, err)
	}
	jobs, err := c.listJobs(ctx)
	if err != nil {
		return nil, err
	}
	slots, err := c.listSlots(ctx)
	if err != nil {
		return nil, err
	}
	status := newStatus(report)
	if report.Recovery != nil {
		status.addWarning("a recovery is unfinished, with %d closed groups and %d unavailable tables: run 'ordex admin recover'",
			len(report.Recovery.Survivors), report.Recovery.UnverifiedTableCount)
	}
	status.addSlots(slots)
	status.Jobs = jobs
	return status, nil
}

func newStatus(report *metapb.ClusterStatus) *Status {
	status := &Status{
		ClusterID: fmt.Sprintf("%016x", report.ClusterId), MetaLeader: report.LeaderAddress,
		Timestamp: report.Timestamp, GCWatermark: report.GcWatermark, GatewayCount: report.GatewayCount,
		ActiveMoveCount: report.ActiveMoveCount, CompletedMoveCount: report.CompletedMoveCount,
		TransactionRecordCount: report.TransactionRecordCount, DroppedIndexCount: report.DroppedIndexCount,
		Stores: []StoreStatus{}, Groups: []GroupStatus{}, Tables: []TableStatus{},
		BrokenLinks: []BrokenLink{}, Warnings: []string{}, IsBalanced: report.IsBalanced, Balancing: newBalancingStatus(report.Balancing),
	}
	for _, member := range report.Members {
		status.MetaMembers = append(status.MetaMembers, MemberStatus{Address: member.Address, State: member.State})
	}
	for _, store := range report.Stores {
		status.addStore(store)
	}
	for _, group := range report.Groups {
		status.addGroup(group)
	}
	for _, table := range report.Tables {
		status.Tables = append(status.Tables, TableStatus{table.Name, table.IndexCount, table.RangeCount, table.GroupCount, table.LogicalBytes})
		status.NonEmptyRangeCount += table.NonEmptyRangeCount
		status.UnmeasuredRangeCount += table.UnmeasuredRangeCount
	}
	status.checkStores(report.Stores)
	status.checkZones()
	status.addBrokenLinks(report.BrokenLinks)
	return status
}

// WaitUntilHealthy returns once groups exist and each has three responding replicas.
func (c *Client) WaitUntilHealthy(ctx context.Context) error {
	for {
		status, err := c.GetStatus(ctx)
		if err != nil || status.GroupCount > 0 && status.UnderReplicatedGroupCount == 0 {
			return err
		}
		if err := wait.Sleep(ctx, pollInterval); err != nil {
			return fmt.Errorf("%d of %d groups are under-replicated: %w", status.UnderReplicatedGroupCount, status.GroupCount, err)
		}
	}
}

func (s *Status) addStore(report *metapb.StoreStatus) {
	store, state := report.Store, "silent"
	switch {
	case store.Membership == metapb.Membership_MEMBERSHIP_REMOVED:
		state = "removed"
	case store.Replaced:
		state = "replaced"
	case store.Membership == metapb.Membership_MEMBERSHIP_DECOMMISSIONING:
		state = "decommissioning"
	case store.Live:
		state = "live"
	}
	if state != "removed" && state != "replaced" {
		s.StoreCount++
		if store.Live {
			s.LiveStoreCount++
		}
	}
	s.Stores = append(s.Stores, StoreStatus{
		ID: store.Id, Address: store.Address, Zone: store.Zone, State: state,
		DiskCapacityBytes: report.DiskCapacityBytes, DiskAvailableBytes: report.DiskAvailableBytes,
		CPUUtilization: report.CpuUtilization, ReadKeysPerSecond: report.ReadKeysPerSecond,
	})
}

// addGroup follows the last addStore.
func (s *Status) addGroup(report *metapb.GroupStatus) {
	record := report.Record
	s.Groups = append(s.Groups, GroupStatus{
		ID: record.Id, Epoch: record.Epoch, StoreIDs: record.StoreIds, TargetStoreIDs: record.TargetStoreIds,
		LeaderStoreID: report.LeaderStoreId, UnderReplicated: report.UnderReplicated, Problem: report.Problem,
		RangeCount: report.RangeCount, DataBytes: report.SizeBytes, IsDraining: record.IsDraining,
	})
	s.GroupCount++
	s.RangeCount += report.RangeCount
	if report.UnderReplicated {
		s.UnderReplicatedGroupCount++
	}
	if report.LeaderStoreId == 0 {
		s.UnavailableGroupCount++
	}
	for _, storeID := range record.StoreIds {
		store := s.getStore(storeID)
		store.ReplicaCount++
		store.DataBytes += report.SizeBytes
		if storeID == report.LeaderStoreId {
			store.LeaderCount++
		}
	}
}

// getStore searches, since a recovery of meta leaves gaps in the store IDs.
func (s *Status) getStore(storeID uint32) *StoreStatus {
	return &s.Stores[slices.IndexFunc(s.Stores, func(store StoreStatus) bool { return store.ID == storeID })]
}
