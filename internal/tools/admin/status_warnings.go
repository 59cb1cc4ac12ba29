package admin

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/diskspace"
	"ordex.invalid/ordex.git/internal/meta/placement"
	"ordex.invalid/ordex.git/internal/replication"
)

// maxListedNames bounds the nodes or groups that one warning names.
const maxListedNames = 8

func (s *Status) addWarning(format string, arguments ...any) {
	s.Warnings = append(s.Warnings, fmt.Sprintf(format, arguments...))
}

func formatNames(names []string) string {
	if len(names) > maxListedNames {
		return fmt.Sprintf("%s and %d more", formatNames(names[:maxListedNames]), len(names)-maxListedNames)
	}
	return strings.Join(names, ", ")
}

func getMedianLatency(reports []*metapb.StoreStatus) time.Duration {
	latencies := []int64{0}
	for _, report := range reports {
		if report.Store.Live && report.LatencyNanoseconds > 0 {
			latencies = append(latencies, report.LatencyNanoseconds)
		}
	}
	slices.Sort(latencies)
	return time.Duration(latencies[len(latencies)/2])
}

func (s *Status) checkStores(reports []*metapb.StoreStatus) {
	medianLatency := getMedianLatency(reports)
	var full, nearlyFull []string
	for _, report := range reports {
		store, latency := s.getStore(report.Store.Id), time.Duration(report.LatencyNanoseconds)
		disk := diskspace.Usage{CapacityBytes: report.DiskCapacityBytes, AvailableBytes: report.DiskAvailableBytes}
		store.DiskReserveBytes, store.LatencySeconds = disk.GetReserveBytes(), latency.Seconds()
		if !report.Store.Live {
			continue
		}
		if replication.IsMuchSlower(latency, medianLatency) {
			store.IsSlow = true
			s.addWarning("store %d is slow: it answers in %s, and most stores in %s", store.ID, latency.Round(time.Millisecond), medianLatency.Round(10*time.Microsecond))
		}
		if report.HasSlowDisk {
			store.IsSlow = true
			s.addWarning("store %d has a slow disk", store.ID)
		}
		name := fmt.Sprintf("store %d (%s free)", store.ID, humanize.IBytes(disk.AvailableBytes))
		if disk.IsAtReserve() {
			full = append(full, name)
		} else if disk.IsNearReserve() {
			nearlyFull = append(nearlyFull, name)
		}
	}
	if len(full) > 0 {
		s.addWarning("disks at their reserve, which can refuse writes: %s", formatNames(full))
	}
	if len(nearlyFull) > 0 {
		s.addWarning("disks near their reserve, which take no replicas or ranges: %s", formatNames(nearlyFull))
	}
}

func (s *Status) checkZones() {
	var groupIDs []string
	for i := range s.Groups {
		group, replicaCounts := &s.Groups[i], map[string]int{}
		for _, storeID := range group.StoreIDs {
			replicaCounts[s.getStore(storeID).Zone]++
		}
		if len(replicaCounts) < len(group.StoreIDs) {
			group.IsInSingleZone = true
			groupIDs = append(groupIDs, fmt.Sprint(group.ID))
		}
	}
	s.SingleZoneGroupCount = len(groupIDs)
	if len(groupIDs) > 0 {
		s.addWarning("groups without zone redundancy, which stop if one zone fails: %s", formatNames(groupIDs))
	}
	storeCounts := map[string]int{}
	for _, store := range s.Stores {
		if store.State == "live" || store.State == "silent" {
			storeCounts[store.Zone]++
		}
	}
	// A mistyped name counts as one more zone, so two replicas can share a real one.
	for _, store := range s.Stores {
		if store.State == "live" && storeCounts[store.Zone] == 1 && len(storeCounts) > placement.ReplicaCount && len(storeCounts) < s.StoreCount {
			s.addWarning("store %d is alone in zone %q, one of %d zones; check its --zone", store.ID, store.Zone, len(storeCounts))
		}
	}
}

func (s *Status) addBrokenLinks(links []*metapb.BrokenLink) {
	var names []string
	for _, link := range links {
		s.BrokenLinks = append(s.BrokenLinks, BrokenLink{From: link.From, To: link.To})
		names = append(names, link.From+" to "+link.To)
	}
	if len(names) > 0 {
		s.addWarning("broken links: %s", formatNames(names))
	}
}
