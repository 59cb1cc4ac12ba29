package admin

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
)

// WriteText writes the status as tables. Healthy groups are listed only if showAllGroups is set.
func (s *Status) WriteText(output io.Writer, showAllGroups bool) error {
	w := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "Cluster\t%s\n", s.ClusterID)
	fmt.Fprintf(w, "Stores\t%d live of %d\n", s.LiveStoreCount, s.StoreCount)
	fmt.Fprintf(w, "Gateways\t%d\n", s.GatewayCount)
	fmt.Fprintf(w, "Groups\t%d (%d under-replicated, %d unavailable)\n", s.GroupCount, s.UnderReplicatedGroupCount, s.UnavailableGroupCount)
	fmt.Fprintf(w, "Ranges\t%d (%d moves active, %d completed)\n", s.RangeCount, s.ActiveMoveCount, s.CompletedMoveCount)
	fmt.Fprintf(w, "Non-empty\t%d ranges (%d not yet measured)\n", s.NonEmptyRangeCount, s.UnmeasuredRangeCount)
	fmt.Fprintf(w, "Balancing\t%s\n", s.describeBalancing())
	if s.Balancing != nil {
		fmt.Fprintf(w, "Copied\t%s\n", s.Balancing)
	}
	fmt.Fprintf(w, "Timestamp\t%d (GC watermark %d, %d transaction records)\n", s.Timestamp, s.GCWatermark, s.TransactionRecordCount)
	for _, warning := range s.Warnings {
		fmt.Fprintf(w, "Warning\t%s\n", warning)
	}

	fmt.Fprint(w, "\nMETA MEMBER\tSTATE\n")
	for _, member := range s.MetaMembers {
		fmt.Fprintf(w, "%s\t%s\n", member.Address, member.State)
	}
	fmt.Fprint(w, "\nSTORE\tADDRESS\tZONE\tSTATE\tREPLICAS\tLEADERS\tDATA\tDISK FREE\tCPU\tKEYS READ/S\n")
	for _, store := range s.Stores {
		fmt.Fprintf(w, "%d\t%s\t%s\t%s\t%d\t%d\t%s\t%s\t%.0f%%\t%.0f\n", store.ID, store.Address, store.Zone, store.State,
			store.ReplicaCount, store.LeaderCount, humanize.IBytes(store.DataBytes), humanize.IBytes(store.DiskAvailableBytes),
			100*store.CPUUtilization, store.ReadKeysPerSecond)
	}
	groups := slices.DeleteFunc(slices.Clone(s.Groups), func(group GroupStatus) bool {
		return !showAllGroups && !group.UnderReplicated && !group.IsDraining && len(group.TargetStoreIDs) == 0
	})
	if len(groups) > 0 {
		fmt.Fprint(w, "\nGROUP\tEPOCH\tSTORES\tLEADER\tRANGES\tDATA\tSTATE\n")
	}
	for _, group := range groups {
		fmt.Fprintf(w, "%d\t%d\t%v\t%d\t%d\t%s\t%s\n", group.ID, group.Epoch, group.StoreIDs, group.LeaderStoreID,
			group.RangeCount, humanize.IBytes(group.DataBytes), group.describeState())
	}
	if len(s.Tables) > 0 {
		fmt.Fprint(w, "\nTABLE\tINDEXES\tRANGES\tGROUPS\tLOGICAL SIZE\n")
	}
	for _, table := range s.Tables {
		fmt.Fprintf(w, "%s\t%d\t%d\t%d\t%s\n", table.Name, table.IndexCount, table.RangeCount, table.GroupCount, humanize.IBytes(table.LogicalBytes))
	}
	s.writeJobs(w)
	s.writeSlots(w)
	return w.Flush()
}

func (g GroupStatus) describeState() string {
	switch {
	case g.LeaderStoreID == 0:
		return "unavailable: " + cmp.Or(g.Problem, "no leader has reported")
	case len(g.TargetStoreIDs) > 0:
		return fmt.Sprintf("moving to %v", g.TargetStoreIDs)
	case g.UnderReplicated && g.Problem != "":
		return "under-replicated: " + g.Problem
	case g.UnderReplicated:
		return "under-replicated"
	case g.IsDraining:
		return "draining"
	case g.IsInSingleZone:
		return "no zone redundancy"
	default:
		return "healthy"
	}
}

func (s *Status) describeBalancing() string {
	switch {
	case s.IsBalanced:
		return "finished"
	case s.UnderReplicatedGroupCount > 0:
		return "waits for under-replicated groups"
	default:
		return "in progress"
	}
}

func (b *BalancingStatus) String() string {
	text := fmt.Sprintf("%s of %s", humanize.IBytes(b.CopiedBytes), humanize.IBytes(b.CopiedBytes+b.RemainingBytes))
	if b.RemainingSeconds == 0 {
		return text
	}
	return fmt.Sprintf("%s, about %s left", text, time.Duration(b.RemainingSeconds)*time.Second)
}
