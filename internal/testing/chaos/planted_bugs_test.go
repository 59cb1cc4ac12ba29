package chaos

import (
	"flag"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/chaos/history"
	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

var runPlantedBugs = flag.Bool("planted-bugs", false, "build a binary with each planted bug and run it under faults")

// plantedBug is a source patch that the checker must catch. The patch reaches the compiler
// through an overlay, so no product code knows of it.
type plantedBug struct {
	name     string
	path     string
	old, new string
	// newImport is a package that new uses and the file does not import.
	newImport string
	// otherPatches are in further files, and remove the other guards against the bug.
	otherPatches []sourcePatch
	faults       []string
	// storeFlags, metaFlags and storeCount fix settings on which the bug depends.
	storeFlags, metaFlags []string
	storeCount            int
	// promise is what the checker must report, in a description that contains expectedText.
	promise      history.Promise
	expectedText string
}

// frequentMerges are the store flags of the bugs that need files.
var frequentMerges = []string{"--settle-delay=1ms", "--delta-size=4KiB"}

type sourcePatch struct{ path, old, new string }

// newViewReuseBug lets a move have three transfers, of which a later one skips the view if the destination has the end of any.
func newViewReuseBug(name, fault string) plantedBug {
	const transferPath = "internal/store/transfer.go"
	return plantedBug{
		name: name, path: transferPath,
		old: "move, false, send); err != nil {", new: "move, false, send); err != nil && !errors.Is(err, errors.ErrUnsupported) {",
		otherPatches: []sourcePatch{
			{transferPath, "t.reply.CopiedBytes += uint64(len(request.Versions))", "if outcome.Message == `ignored` { return errors.ErrUnsupported }"},
			{transferPath, "t.sequence.Append(request)", ""},
			{"internal/store/mvcc/move.go", `return refuseStaleMove("an earlier transfer has begun the export")`, "return nil"},
			{"internal/store/mvcc/import_order.go", "case begun != nil &&", "case begun.GetHasWholeView(): return &storepb.Outcome{Message: `ignored`}, false\ncase begun != nil &&"},
			{"internal/meta/ranges/mover.go", "positions, err := r.transfer(ctx)", `positions, err := r.transfer(ctx)
				for i := 1; i < 3 && err != nil && wait.Sleep(ctx, minRetryDelay) == nil; i++ { positions, err = r.transfer(ctx) }`},
		},
		faults: []string{fault}, metaFlags: []string{"--disable-balancer", "--repair-delay=20s"}, storeCount: 6, promise: history.Durability,
	}
}

var plantedBugs = []plantedBug{
	newViewReuseBug("reuse_view_of_reformed_source", "reform_move_source"),
	newViewReuseBug("reuse_view_in_reformed_destination", "reform_move_destination"),
	{
		name: "seal_with_removed_parts", path: "internal/gateway/bulk/seal.go",
		old: "if items != nil {", new: "if false {",
		otherPatches: []sourcePatch{
			{"internal/gateway/bulk/rounds.go", "if !slices.EqualFunc(parts, seal.Parts,", "if false && !slices.EqualFunc(parts, seal.Parts,"},
			{"internal/gateway/bulk/completeness.go", "if attachedCount != sentCount {", "if false {"},
			{"internal/gateway/bulk/client.go", "if state == job.StateSucceeded &&", "if false &&"},
		},
		faults: []string{"overlap_import_seals"}, promise: history.Completeness,
	},
	{
		name: "keep_entry_outside_predicate", path: "internal/gateway/sql/mutation/writer.go",
		old: "		w.deleteEntry(w.oldKey, wasUnique)\n		return false, err", new: "		return false, err",
		promise: history.Snapshot,
	},
	{
		name: "find_children_at_old_snapshot", path: "internal/gateway/sql/transaction/foreign_keys.go",
		old: "if statement.NeedsNewSnapshot && h.HasSnapshot() {", new: "if false {",
		promise: history.Snapshot,
	},
	{
		name: "ignore_shared_locks", path: "internal/store/intents/holders.go",
		old: "if mode.ConflictsWith(", new: "if mode > storepb.LockMode_LOCK_MODE_SHARE && mode.ConflictsWith(",
		otherPatches: []sourcePatch{
			{"internal/store/locktable/table.go", "&& h.kind.GetLockMode().ConflictsWith(", "&& h.kind.GetLockMode() > storepb.LockMode_LOCK_MODE_SHARE && h.kind.GetLockMode().ConflictsWith("},
		},
		promise: history.Snapshot,
	},
	{
		name: "undo_only_answered_prepares", path: "internal/gateway/kv/transaction/groups.go",
		old: "group.sequence > sequence || group.unansweredCount > 0", new: "group.sequence > sequence",
		promise: history.Stability, expectedText: "23505",
	},
	{
		name: "insert_ignores_files", path: "internal/store/mvcc/lookup.go", // I19
		old: "	if c.insertCheck == nil {", new: "	if c.insertCheck = new(storepb.InsertCheck); false {",
		storeFlags: frequentMerges, promise: history.Snapshot,
	},
	{
		name: "filter_forgets_survivors", path: "internal/store/mvcc/merge_install.go", // I20
		old: "version)\n			result.Delta.Add(version)", new: "version)",
		storeFlags: frequentMerges, promise: history.Snapshot,
	},
	{
		name: "release_files_before_flush", path: "internal/store/mvcc/retention.go", // I21
		old: "u.files = append(u.files, unlisted...)", new: "files.ReleaseAll(unlisted)",
		faults: []string{"kill_all"}, storeFlags: frequentMerges, promise: history.Durability,
	},
	{
		name: "keep_unlisted_files", path: "internal/store/mvcc/retention.go",
		old: "\tfiles.ReleaseAll(unlisted)", new: "",
		faults: []string{"reset"}, promise: history.Progress,
	},
	{
		name: "append_without_files", path: "internal/replication/files.go", // I22
		old: "if !isComplete {", new: "if false && !isComplete {",
		storeFlags: frequentMerges, promise: history.Durability,
	},
	{
		name: "ignore_required_index", path: "internal/store/mvcc/read_view.go",
		old: "case !v.group.GetAppliedPosition().Covers(", new: "case false && !v.group.GetAppliedPosition().Covers(",
		promise: history.Snapshot,
	},
	{
		name: "drop_key_on_retry", path: "internal/gateway/kv/read/retry.go",
		old: "b.unsent = append(b.unsent, itemIndex)",
		new: `if itemIndex%8 == 7 { b.settle(it, nil); it.isFound, it.isFiltered = true, true; return }
			b.unsent = append(b.unsent, itemIndex)`,
		faults:  []string{"reset", "kill", "scatter", "move"},
		promise: history.Completeness,
	},
	{
		name: "deliver_hedge_twice", path: "internal/gateway/kv/read/settle.go",
		old: "if b.items[m.itemIndex].isSettled {",
		new: `if b.items[m.itemIndex].isSettled {
			if it := &b.items[m.itemIndex]; it.isSpan && len(received.Data) > 0 {
				data := append(append([]byte(nil), b.GetResult(int(m.itemIndex)).Data...), received.Data...)
				it.data, it.dataLength = &data[0], int32(len(data))
			}`,
		promise: history.Completeness,
	},
	{
		name: "release_batch_out_of_order", path: "internal/gateway/exec/window.go",
		old: "if len(w.chunks) > 0 && w.chunks[0].packed != nil {",
		new: `if len(w.chunks) > 2 { w.chunks[0], w.chunks[1] = w.chunks[1], w.chunks[0] }
			if len(w.chunks) > 0 && w.chunks[0].packed != nil {`,
		promise: history.Order,
	},
	{
		name: "skip_budget", path: "internal/gateway/exec/budget.go",
		old: "b.pool, b.limitBytes = pool, limitBytes", new: "b.pool, b.limitBytes, limitBytes = pool, 1<<40, 1<<40",
		promise: history.Memory,
	},
	{
		// In stores this bug shows as groups that stay unavailable. In meta it loses commits silently.
		name: "acknowledge_before_fsync", path: "internal/replication/log_sync.go",
		old: "h.logs.GetBufferedBytes(); bufferedBytes > 0",
		new: `h.logs.GetBufferedBytes(); bufferedBytes > 0 && (h.GetReplica(metaGroupID) == nil || time.Now().UnixMilli()%500 <= 50)`,
		// Evicting entries that are not written would stop the process before it loses a commit.
		otherPatches: []sourcePatch{{"internal/replication/sync_deferral.go", "m.evictAppliedEntries()", ""}},
		faults:       []string{"kill_all"}, promise: history.Durability,
	},
	// These show that the load reaches the caches and shortcuts.
	{
		name: "keep_stale_gateway_cache", path: "internal/gateway/kv/cache/cache.go",
		old: "c.indexWrites[indexID%indexClockCount].Store(timestamp)", new: "_ = indexID",
		promise: history.Snapshot,
	},
	{
		name: "keep_stale_store_cache", path: "internal/store/rowcache/cache.go",
		old: "if fileID != key.FileID {", new: "if fileID == 0 {",
		promise: history.Snapshot,
	},
	{
		name: "misdate_named_commit", path: "internal/gateway/kv/read/recent_commits.go",
		old: "PrepareIndex: prepare.Index, Timestamp: commit.Timestamp", new: "PrepareIndex: prepare.Index, Timestamp: commit.Timestamp + 8",
		promise: history.Snapshot,
	},
	{
		name: "cache_span_beneath_delta", path: "internal/store/reads/span.go",
		old: "e.scanSpan(usesDelta, deleted);", new: "e.scanSpan(usesDelta && !hasRecord, deleted);",
		promise: history.Completeness,
	},
	{
		name: "trust_tentative_reads", path: "internal/gateway/kv/read/footprint.go",
		old: "return !slices.ContainsFunc(f.indexIDs,", new: "return true || !slices.ContainsFunc(f.indexIDs,",
		promise: history.Snapshot,
	},
}

func (b plantedBug) isShownBy(violation history.Violation) bool {
	return violation.Promise == b.promise && strings.Contains(violation.Description, b.expectedText)
}

// build compiles a package of the module with the bug, and returns the output's path.
func (b plantedBug) build(t *testing.T, packagePath string) string {
	overlay := clustertest.NewOverlay(t)
	for _, patch := range append([]sourcePatch{{b.path, b.old, b.new}}, b.otherPatches...) {
		overlay.ReplaceText(patch.path, patch.old, patch.new)
	}
	if b.newImport != "" {
		overlay.ReplaceText(b.path, "import (", `import ("`+b.newImport+`"`)
	}
	return overlay.Compile(packagePath, "build")
}

// TestPlantedBugsCompile keeps the patches in step with the code.
func TestPlantedBugsCompile(t *testing.T) {
	t.Parallel()
	for _, bug := range plantedBugs {
		require.FileExists(t, bug.build(t, filepath.Dir(bug.path)))
		for _, patch := range bug.otherPatches {
			require.FileExists(t, bug.build(t, filepath.Dir(patch.path)))
		}
	}
}

// TestPlantedBugsAreCaught takes some minutes: go test ./internal/testing/chaos -run Planted -planted-bugs -parallel 3 -v
func TestPlantedBugsAreCaught(t *testing.T) {
	if !*runPlantedBugs {
		t.Skip("needs -planted-bugs")
	}
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			binary := bug.build(t, "cmd/ordex")
			const maxRunCount = 3
			for seed := uint64(1); seed <= maxRunCount; seed++ {
				result, err := Run(t.Context(), RunOptions{
					Seed: seed, Binary: binary, Directory: t.TempDir(), Faults: bug.faults, StoreCount: bug.storeCount, RecoveryTimeout: 30 * time.Second,
					Flags: map[cluster.Role][]string{
						cluster.RoleStore:   append([]string{"--row-cache-percent=80"}, bug.storeFlags...),
						cluster.RoleMeta:    bug.metaFlags,
						cluster.RoleGateway: {"--disable-hot-cache=false"},
					},
				})
				require.NoError(t, err)
				t.Log(result)
				if slices.ContainsFunc(result.Violations, bug.isShownBy) {
					return
				}
			}
			t.Fatalf("%d runs found no violation of %v", maxRunCount, bug.promise)
		})
	}
}
