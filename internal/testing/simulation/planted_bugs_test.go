package simulation

import (
	"flag"
	"fmt"
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/invariant"
	"ordex.invalid/ordex.git/internal/testing/clustertest"
)

var runsPlantedBugs = flag.Bool("planted-bugs", false, "build the simulation with the planted bugs, and require that it finds each")

// plantedBug breaks one rule of a protocol. All are in one build, in which PLANTED is true for the bug that the environment names.
type plantedBug struct {
	name, path, oldText, newText string
	// workloadNames and faultNames are those that can reveal the bug, so that few seeds suffice.
	workloadNames, faultNames string
	// A client must find this promise violated. With assertions, this invariant may fail first.
	promise       promise
	invariantName string
}

var plantedBugs = []plantedBug{
	{
		name: "acknowledge_before_sync", path: "internal/replication/log_sync.go",
		oldText:       "h.logs.GetBufferedBytes(); bufferedBytes > 0",
		newText:       "h.logs.GetBufferedBytes(); bufferedBytes > 0 && !(PLANTED && h.GetReplica(0) != nil && bufferedBytes < 4096)",
		workloadNames: "registers,transfers", faultNames: "power_loss_all", promise: durability, invariantName: "P5",
	},
	{
		name: "snapshot_from_deposed_leader", path: "internal/api/metaclient/witnesses.go",
		oldText: "return len(p.asked) == 0 ||", newText: "return PLANTED || len(p.asked) == 0 ||",
		workloadNames: "registers", faultNames: "partition_leader", promise: snapshot, invariantName: "I1",
	},
	{
		name: "read_from_lagging_replica", path: "internal/store/mvcc/read_view.go",
		oldText: "case !v.group.GetAppliedPosition().Covers(", newText: "case !PLANTED && !v.group.GetAppliedPosition().Covers(",
		workloadNames: "registers", faultNames: "one_way,partition_leader", promise: snapshot, invariantName: "I3",
	},
	{
		name: "refuse_repeated_commit", path: "internal/meta/state/transactions.go",
		oldText: "\tcase found:\n\t\treturn decided, \"\"", newText: `case found:
			if PLANTED { decided.outcome = metapb.Outcome_OUTCOME_ABORTED }
			return decided, ""`,
		workloadNames: "transfers", faultNames: "lost_replies", promise: snapshot,
	},
	{
		name: "commit_after_lost_locks", path: "internal/meta/state/transactions.go",
		oldText: "case !found && ", newText: "case PLANTED && decided.outcome == metapb.Outcome_OUTCOME_ABORTED:\ncase !found && ",
		workloadNames: "locks", faultNames: "isolate_gateway", promise: exclusion, invariantName: "I6",
	},
	{
		name: "accept_late_prepare", path: "internal/store/intents/fence.go",
		oldText: "return request.Sequence <=", newText: "return !PLANTED && request.Sequence <=",
		workloadNames: "savepoints", faultNames: "late_requests", promise: snapshot,
	},
	{
		name: "overwrite_newer_version", path: "internal/store/locktable/acquire.go",
		oldText: "case result.state.OwnWrite != 0 ||", newText: "case PLANTED || result.state.OwnWrite != 0 ||",
		workloadNames: "checkouts", faultNames: "slow_network", promise: snapshot,
	},
	{
		name: "accept_lost_grant", path: "internal/store/locktable/table.go",
		oldText: "return grant == nil ||", newText: "return PLANTED || grant == nil ||",
		workloadNames: "checkouts,transfers", faultNames: "kill_leader", promise: snapshot,
	},
	{
		name: "fold_out_of_commit_order", path: "internal/store/intents/escrow_fold.go",
		oldText: "if !isDelayed {", newText: "if PLANTED || !isDelayed {",
		workloadNames: "escrow", faultNames: "slow_network", promise: snapshot,
	},
	{
		name: "escrow_update_outlives_its_lock", path: "internal/store/intents/escrow.go",
		oldText: "return hasUpdate &&", newText: "return !PLANTED && hasUpdate &&",
		workloadNames: "escrow", faultNames: "slow_network", promise: snapshot, invariantName: "I28",
	},
	{
		name: "move_without_concurrent_writes", path: "internal/store/mvcc/command.go",
		oldText: "move != nil && move.Move.SourceGroupId == group.id {", newText: "!PLANTED && move != nil && move.Move.SourceGroupId == group.id {",
		workloadNames: "transfers", faultNames: "move", promise: completeness,
	},
}

func plantBugs(t *testing.T) *clustertest.Overlay {
	overlay := clustertest.NewOverlay(t)
	for _, bug := range plantedBugs {
		directory := path.Dir(bug.path)
		overlay.WriteFile(directory+"/planted.go", fmt.Sprintf(`package %s; import "os"; var plantedBug = os.Getenv("PLANTED_BUG")`, path.Base(directory)))
		overlay.ReplaceText(bug.path, bug.oldText, strings.ReplaceAll(bug.newText, "PLANTED", fmt.Sprintf("(plantedBug == %q)", bug.name)))
	}
	return overlay
}

func TestPlantedBugsAreCaught(t *testing.T) {
	// A seed does not fix the order of goroutines, and only about one in ten shows the rarest bug.
	const maxSeedCount = 150
	// Even without the flag, each patch must still apply.
	overlay := plantBugs(t)
	if !*runsPlantedBugs {
		t.Skip("needs -planted-bugs")
	}
	arguments := []string{"test", "-c", "-vet=off"}
	if invariant.Enabled {
		arguments = append(arguments, "-tags=invariants")
	}
	binary := overlay.Compile("internal/testing/simulation", arguments...)
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			for seed := *firstSeed; seed < *firstSeed+maxSeedCount; seed++ {
				trace, _ := runSeedProcess(t, binary, seed, bug.workloadNames, bug.faultNames, "PLANTED_BUG="+bug.name)
				failure := failurePattern.FindString(trace)
				t.Logf("%.300s", failure)
				if strings.Contains(failure, string(bug.promise)) || strings.Contains(failure, "invariant "+bug.invariantName+" is") {
					return
				}
			}
			require.Failf(t, "the bug was missed", "%d seeds found no violation of %s", maxSeedCount, bug.promise)
		})
	}
}
