package admin_test

import (
	"context"
	"encoding/binary"
	"hash/crc32"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/tools/admin"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

// replaceFourMetaDirectories kills meta, and leaves four members on copies that lack the table "later". It returns their latest directories.
func (f *fixture) replaceFourMetaDirectories() (latestPaths []string) {
	members, copyPaths := f.cluster.Metas[:4], []string{}
	for _, member := range members {
		copyPaths = append(copyPaths, f.copyDirectory(member))
	}
	f.waitUntil(hasFiveVoters)
	f.executeWithRetries("CREATE TABLE IF NOT EXISTS later (id int PRIMARY KEY)")
	for range 50 {
		f.executeWithRetries("UPDATE items SET owner = -1 WHERE id = 0")
	}
	require.NoError(f.t, f.Erase(f.t.Context(), nil))
	timestamp := f.getStatus().Timestamp
	f.waitForSavedLists(f.cluster.Stores, func(saved *storepb.DroppedGroups) bool { return saved.Timestamp >= timestamp })
	for _, member := range f.cluster.Metas {
		member.Kill()
	}
	for index, member := range members {
		latestPaths = append(latestPaths, f.replaceDirectory(member, copyPaths[index]))
	}
	return latestPaths
}

func (f *fixture) waitForOutdatedMembers(members []*cluster.Process) {
	for _, member := range members {
		require.Eventually(f.t, func() bool {
			output, _ := os.ReadFile(member.LogPath)
			return strings.Contains(string(output), "old copies of their directories")
		}, testTimeout, 100*time.Millisecond)
	}
}

// returnToLatestDirectories first checks that a recovery would continue from the fifth member.
func (f *fixture) returnToLatestDirectories(latestPaths []string) {
	require.EventuallyWithT(f.t, func(collector *assert.CollectT) {
		_, err := f.PlanRecovery(f.t.Context())
		require.ErrorContains(collector, err, "meta member "+f.cluster.Metas[4].Address+" has timestamp")
	}, testTimeout, 100*time.Millisecond)
	for index, member := range f.cluster.Metas[:4] {
		f.replaceDirectory(member, latestPaths[index])
		f.start(member)
	}
	f.executeWithRetries("SELECT FROM later")
}

func TestOldCopiesOfMetaDoNotOverwriteItsLatestDirectories(t *testing.T) {
	f := newMetaLossFixture(t, 3, "--disable-balancer")
	latestPaths := f.replaceFourMetaDirectories()
	f.start(f.cluster.Metas[:4]...)
	f.waitForOutdatedMembers(f.cluster.Metas[:4])
	f.start(f.cluster.Metas[4])
	f.returnToLatestDirectories(latestPaths)
}

func TestOldCopiesOfMetaOverwriteNothingBeforeAStoreAnswers(t *testing.T) {
	f := newMetaLossFixture(t, 3, "--disable-balancer")
	latestPaths := f.replaceFourMetaDirectories()
	for _, store := range f.cluster.Stores {
		store.Kill()
	}
	f.start(f.cluster.Metas[:4]...)
	f.waitUntilMetaAnswers()
	f.start(f.cluster.Metas[4])
	// The fifth member asks for admission every 200 ms.
	f.waitUntil(func(status *admin.Status) bool { return status.LiveStoreCount == 0 })
	f.start(f.cluster.Stores...)
	f.waitForOutdatedMembers(f.cluster.Metas[:4])
	f.returnToLatestDirectories(latestPaths)
}

func TestMemberThatOldCopiesNeedForTheirQuorumKeepsItsLatestDirectory(t *testing.T) {
	f := newMetaLossFixture(t, 3, "--disable-balancer")
	f.replaceFourMetaDirectories()
	for _, store := range f.cluster.Stores {
		store.Kill()
	}
	copies, latest := f.cluster.Metas[:4], f.cluster.Metas[4]
	f.start(copies...)
	f.waitUntilMetaAnswers()
	// An epoch of the copies that is not later would continue from the latest directory.
	for range 5 {
		for _, member := range copies {
			member.Pause()
		}
		for _, member := range copies {
			member.Kill()
		}
		f.start(copies...)
		f.waitUntilMetaAnswers()
	}
	f.start(latest)
	copies[0].Kill()
	copies[1].Kill()
	f.waitUntilMetaAnswers()
	f.start(f.cluster.Stores...)
	f.waitForOutdatedMembers(copies[2:])
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		_, err := f.PlanRecovery(t.Context())
		require.ErrorContains(collector, err, "meta member "+latest.Address+" has timestamp")
		require.NotContains(collector, err.Error(), latest.DataDirectory)
	}, testTimeout, 100*time.Millisecond)

	for _, member := range copies {
		f.replaceDirectory(member, "")
	}
	f.start(copies...)
	f.runRecovery(f.waitForPlan(func(plan *admin.RecoveryPlan) bool { return plan.Meta != nil && plan.CheckPreconditions() == nil }))
	f.executeWithRetries("SELECT FROM later")
}

func (f *fixture) partitionStoresByFirstGroup() (members, others []*cluster.Process) {
	status := f.getStatus()
	for _, store := range status.Stores {
		process := f.cluster.Stores[slices.IndexFunc(f.cluster.Stores, func(process *cluster.Process) bool { return process.Address == store.Address })]
		if slices.Contains(status.Groups[0].StoreIDs, store.ID) {
			members = append(members, process)
		} else {
			others = append(others, process)
		}
	}
	return members, others
}

// waitForRepair returns once lostStores are the only silent stores, and all groups are fully replicated without them. The counts of
// the status do not suffice: a new store can be silent until its first heartbeat, and the leader of an idle group notices a silence after meta.
func (f *fixture) waitForRepair(lostStores []*cluster.Process) {
	isPending := func(store admin.StoreStatus) bool {
		if slices.ContainsFunc(lostStores, func(lost *cluster.Process) bool { return lost.Address == store.Address }) {
			return store.State != "silent" || store.ReplicaCount > 0
		}
		return store.State != "live"
	}
	f.waitUntil(func(status *admin.Status) bool {
		return status.UnderReplicatedGroupCount == 0 && status.UnavailableGroupCount == 0 && !slices.ContainsFunc(status.Stores, isPending)
	})
}

// replaceStores kills lostStores, and returns three new stores once the groups are repaired. Those start first, since the repair would
// otherwise choose old stores if it began before them.
func (f *fixture) replaceStores(lostStores []*cluster.Process) []*cluster.Process {
	added, err := f.cluster.AddStores(f.t.Context(), 3)
	require.NoError(f.t, err)
	for _, store := range lostStores {
		store.Kill()
	}
	f.waitForRepair(lostStores)
	f.waitForPlacement()
	return added
}

// waitForPlacement returns once new stores have their groups. A recovery would wait for a group that meta was creating when it was lost.
func (f *fixture) waitForPlacement() {
	f.waitUntil(func(status *admin.Status) bool { return status.IsBalanced })
}

func TestRecoveryNeedsAConfirmationForASingleReplicaAfterLostMoves(t *testing.T) {
	f := newMetaLossFixture(t, 6, "--disable-balancer")
	require.NoError(t, f.Split(t.Context(), "items", 12, nil))
	f.stopMetaSurvivor()
	destinations, sources := f.partitionStoresByFirstGroup()
	destinations[0].Kill()
	require.NoError(t, f.Scatter(t.Context(), "items", nil))
	for _, member := range f.cluster.Metas[1:] {
		member.Pause()
	}
	silent := slices.Concat(destinations[1:], sources)
	for _, store := range silent {
		store.Kill()
	}
	f.start(destinations[0])
	plan, _ := f.loseMetaQuorum()
	require.ErrorContains(t, f.BeginRecovery(t.Context(), plan), "has lost entries too")

	f.start(silent...)
	f.waitUntil(func(status *admin.Status) bool { return status.LiveStoreCount == 6 })
	f.runRecovery(f.waitForPlan(func(plan *admin.RecoveryPlan) bool { return len(plan.UnreachableGroupIDs) == 0 }))
	f.executeWithRetries("SELECT count(*) FROM items")
	assert.Equal(t, rowCount, f.queryInteger("SELECT count(note) FROM items"))
}

func TestConfirmationNeedsTheReportedSurvivor(t *testing.T) {
	f := newMetaLossFixture(t, 3, "--disable-balancer")
	survivor, lost := f.cluster.Stores[0], f.cluster.Stores[1:]
	survivor.Kill()
	f.executeWithRetries("UPDATE items SET note = note")
	for _, store := range lost {
		store.Kill()
	}
	f.start(survivor)
	plan := f.waitForPlan(func(plan *admin.RecoveryPlan) bool { return len(plan.Groups) > 0 && len(plan.UnreachableGroupIDs) == 0 })
	survivor.Kill()
	require.Error(t, f.BeginRecovery(t.Context(), plan))
}

func TestRecoveryWaitsForTheSuccessorsOfTwoReplacedReplicas(t *testing.T) {
	for name, restartsSources := range map[string]bool{"sources restart": true, "sources are silent": false} {
		t.Run(name, func(t *testing.T) {
			f := newMetaLossFixture(t, 6, "--disable-balancer", "--repair-delay=2s")
			require.NoError(t, f.Split(t.Context(), "items", 12, nil))
			f.stopMetaSurvivor()
			destinations, sources := f.partitionStoresByFirstGroup()
			replaced := destinations[:2]
			added := f.replaceStores(replaced)
			require.NoError(t, f.Scatter(t.Context(), "items", nil))
			for _, member := range f.cluster.Metas[1:] {
				member.Pause()
			}
			silent := slices.Concat(destinations[2:], added, sources)
			for _, store := range silent {
				store.Kill()
			}
			f.start(replaced...)
			if restartsSources {
				f.start(sources...)
				silent = silent[:len(silent)-len(sources)]
			}
			plan, _ := f.loseMetaQuorum()
			require.ErrorContains(t, f.BeginRecovery(t.Context(), plan), "has lost entries too")

			f.start(silent...)
			f.waitUntil(func(status *admin.Status) bool { return status.LiveStoreCount == 9 })
			f.confirmPlans(func(plan *admin.RecoveryPlan) bool { return len(plan.UnreachableGroupIDs) == 0 })
			f.executeWithRetries("SELECT count(*) FROM items")
			assert.Equal(t, rowCount, f.queryInteger("SELECT count(note) FROM items"))
		})
	}
}

func TestRecoveryWaitsForTheSuccessorsOfAReplacedQuorum(t *testing.T) {
	for name, scenario := range map[string]struct{ replacesAll, missesSurvey bool }{
		"two replicas elect a leader": {}, "three replicas restart": {replacesAll: true}, "three replicas miss the survey": {replacesAll: true, missesSurvey: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newMetaLossFixture(t, 6, "--disable-balancer", "--repair-delay=2s")
			require.NoError(t, f.Split(t.Context(), "items", 12, nil))
			f.stopMetaSurvivor()
			destinations, sources := f.partitionStoresByFirstGroup()
			for _, store := range destinations[:2] {
				store.Pause()
			}
			added, err := f.cluster.AddStores(t.Context(), 3)
			require.NoError(t, err)
			f.waitForRepair(destinations[:2])
			silent := slices.Concat(added, sources)
			if scenario.replacesAll {
				for _, store := range destinations {
					store.Kill()
				}
				f.waitForRepair(destinations)
			} else {
				silent = append(silent, destinations[2])
			}
			f.waitForPlacement()
			require.NoError(t, f.Scatter(t.Context(), "items", nil))
			lostGroups := f.getStatus().Groups
			for _, store := range slices.Concat(f.cluster.Metas[1:], silent) {
				store.Kill()
			}
			if !scenario.replacesAll {
				destinations[0].Resume()
				destinations[1].Resume()
			} else if !scenario.missesSurvey {
				f.start(destinations...)
			}
			plan, _ := f.loseMetaQuorum()
			// It fails once the stores answer this client.
			t.Log(f.BeginRecovery(t.Context(), plan))
			if scenario.missesSurvey {
				f.start(destinations...)
			}
			f.waitForPlan(func(plan *admin.RecoveryPlan) bool { return plan.Meta == nil && len(plan.Groups) > 0 })

			f.start(silent...)
			f.waitUntil(func(status *admin.Status) bool { return status.LiveStoreCount == 9 })
			// The report must name the successors, which meta has not assigned to their groups.
			replacedIDs, err := f.FindStores(t.Context(), []string{destinations[0].Address, destinations[1].Address, destinations[2].Address})
			require.NoError(t, err)
			if !scenario.replacesAll {
				replacedIDs = replacedIDs[:2]
			}
			f.confirmPlans(func(plan *admin.RecoveryPlan) bool {
				return len(plan.UnreachableGroupIDs) == 0 && !slices.ContainsFunc(plan.Groups, func(loss admin.GroupLoss) bool {
					return slices.Contains(replacedIDs, loss.StoreID) && slices.ContainsFunc(lostGroups, func(group admin.GroupStatus) bool {
						return group.ID == loss.Survivor.GroupId && group.RangeCount > 0
					})
				})
			})
			f.executeWithRetries("SELECT count(*) FROM items")
			assert.Equal(t, rowCount, f.queryInteger("SELECT count(note) FROM items"))
		})
	}
}

func TestRecoveryOfMetaCommitsWithoutAMajorityOfAnyGroup(t *testing.T) {
	f := newMetaLossFixture(t, 3, "--disable-balancer")
	f.stopMetaSurvivor()
	f.cluster.Stores[1].Kill()
	f.cluster.Stores[2].Kill()
	plan, _ := f.loseMetaQuorum()
	require.NoError(t, f.BeginRecovery(t.Context(), plan))
	f.executeWithRetries("DROP INDEX IF EXISTS items_by_owner")
}

func TestLaterTimestampOfACopiedStoreDoesNotStopMeta(t *testing.T) {
	f := newFixtureWith(t, cluster.Options{MetaCount: 1})
	store := f.cluster.Stores[0]
	f.waitForSavedLists(f.cluster.Stores[:1], func(*storepb.DroppedGroups) bool { return true })
	copyPath := f.copyDirectory(store)
	listPath, saved := filepath.Join(copyPath, "dropped-groups-v1"), &storepb.DroppedGroups{}
	data, err := os.ReadFile(listPath)
	require.NoError(t, err)
	require.NoError(t, proto.Unmarshal(data[:len(data)-crc32.Size], saved))
	saved.Timestamp += 1 << 20
	data, err = proto.Marshal(saved)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(listPath, binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data)), 0o600))

	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	output, _ := exec.CommandContext(ctx, store.Command[0], "store", "--meta", f.cluster.Metas[0].Address, "--listen", "127.0.0.1:0",
		"--data-dir", copyPath, "--memory-limit=256MiB").CombinedOutput()
	require.Contains(t, string(output), "is already running")
	f.executeWithRetries("UPDATE items SET owner = -1 WHERE id = 0")
}
