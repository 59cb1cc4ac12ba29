package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/testing/chaos/history"
	"ordex.invalid/ordex.git/internal/tools/admin"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

// A run ends by re-forming a group during a move or an import. Under the load, a re-formation discards next to
// nothing, since every commit raises the position that the group must keep.

// reformationTimeout ends the wait for a new epoch. None begins if the survivor lacks a required position.
const reformationTimeout = 15 * time.Second

type reformationKind struct {
	name string
	run  func(*reformation, context.Context) error
}

var reformationKinds = []reformationKind{
	{"reform_move_source", (*reformation).reformMoveSource},
	{"reform_move_destination", (*reformation).reformMoveDestination},
	{"reform_import", (*reformation).reformImport},
	{"overlap_import_seals", (*reformation).overlapImportSeals},
}

// reformation is one group that is re-formed from survivor, while its leader is stopped and its third store is empty.
type reformation struct {
	*testbed
	load   *load
	random *rand.Rand
	// otherGroup shares as few stores with group as possible.
	group, otherGroup                      admin.GroupStatus
	leader, survivor, emptied, otherLeader *cluster.Process
	isReformed                             bool
}

func (r *run) checkReformation(ctx context.Context, random *rand.Rand) error {
	kinds := slices.DeleteFunc(slices.Clone(reformationKinds), func(kind reformationKind) bool { return !r.options.hasFault(kind.name) })
	if len(kinds) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, r.options.RecoveryTimeout)
	defer cancel()
	kind, scenario := kinds[random.IntN(len(kinds))], &reformation{testbed: r.testbed, load: r.load, random: random}
	// Another disk may be lost only once every group has all its replicas.
	status, err := r.testbed.waitForReplicas(ctx)
	if err != nil {
		return err
	}
	scenario.chooseGroups(status)
	event := &history.Event{Client: "reformation", Action: kind.name, Start: r.load.history.GetTime(), Outcome: history.Failed}
	defer r.load.history.Add(event)
	event.Detail = fmt.Sprintf("group %d on %v, beside group %d", scenario.group.ID, listNames(scenario.leader, scenario.survivor, scenario.emptied), scenario.otherGroup.ID)
	err = kind.run(scenario, ctx)
	if scenario.isReformed {
		event.Outcome, r.result.ReformationFault = history.Succeeded, kind.name
	}
	return err
}

func (r *reformation) chooseGroups(status *admin.Status) {
	r.group = status.Groups[r.random.IntN(len(status.Groups))]
	countSharedStores := func(other admin.GroupStatus) int {
		return len(slices.DeleteFunc(slices.Clone(other.StoreIDs), func(id uint32) bool { return !slices.Contains(r.group.StoreIDs, id) }))
	}
	r.otherGroup = slices.MinFunc(slices.DeleteFunc(slices.Clone(status.Groups), func(other admin.GroupStatus) bool { return other.ID == r.group.ID }),
		func(a, b admin.GroupStatus) int { return cmp.Compare(countSharedStores(a), countSharedStores(b)) })
	findProcess := func(storeID uint32) *cluster.Process {
		address := status.Stores[slices.IndexFunc(status.Stores, func(store admin.StoreStatus) bool { return store.ID == storeID })].Address
		return r.cluster.Stores[slices.IndexFunc(r.cluster.Stores, func(store *cluster.Process) bool { return store.Address == address })]
	}
	followerIDs := slices.DeleteFunc(slices.Clone(r.group.StoreIDs), func(id uint32) bool { return id == r.group.LeaderStoreID })
	r.leader, r.otherLeader = findProcess(r.group.LeaderStoreID), findProcess(r.otherGroup.LeaderStoreID)
	r.survivor, r.emptied = findProcess(followerIDs[0]), findProcess(followerIDs[1])
}

// stopSurvivor makes the re-formation discard what the group logs from now on.
func (r *reformation) stopSurvivor() error {
	return r.runExclusively(func() error {
		r.survivor.Kill()
		return nil
	})
}

func (r *reformation) pauseLeader() (fault, error) {
	r.leader.Pause()
	return fault{end: func() error {
		r.leader.Resume()
		return nil
	}}, nil
}

// killLeaderSilently lets the calls of meta time out, while the stores, which would wait for its files, fail at once.
func (r *reformation) killLeaderSilently() (fault, error) {
	cut, cutErr := r.cutLinks(listNames(r.leader), listNames(r.cluster.Metas...))
	killed, err := killProcesses(r.leader)
	return fault{end: func() error { return errors.Join(cut.end(), killed.end()) }}, errors.Join(cutErr, err)
}

// reformGroup returns once the group has had a leader in a new epoch for duration, or at reformationTimeout.
func (r *reformation) reformGroup(ctx context.Context, stopLeader func() (fault, error), duration time.Duration) error {
	var stopped fault
	err := r.runExclusively(func() (err error) {
		stopped, err = stopLeader()
		r.emptied.Kill()
		r.survivor.Kill()
		return errors.Join(err, os.RemoveAll(r.emptied.DataDirectory), r.emptied.Start(), r.survivor.Start())
	})
	if err != nil {
		return err
	}
	waitContext, cancel := context.WithTimeout(ctx, reformationTimeout)
	defer cancel()
	r.isReformed = nil == r.waitForStatus(waitContext, "the group is re-formed", func(status *admin.Status) bool {
		return slices.ContainsFunc(status.Groups, func(group admin.GroupStatus) bool {
			return group.ID == r.group.ID && group.Epoch > r.group.Epoch && group.LeaderStoreID != 0
		})
	})
	_ = wait.Sleep(ctx, duration) // The next wait reports the end of ctx.
	return r.runExclusively(stopped.end)
}

func (r *reformation) reformImport(ctx context.Context) error {
	importer := r.load.newClient("reformation-importer", 0)
	defer importer.disconnect()
	var importing sync.WaitGroup
	// The history has the outcome, and any missing row.
	importing.Go(func() { _ = importer.perform(ctx, importAction) })
	sleepRandomly(ctx, r.random, 1200*time.Millisecond)
	err := r.reformGroup(ctx, r.pauseLeader, 0)
	importing.Wait()
	if err == nil {
		_, err = r.waitForReplicas(ctx)
	}
	return err
}
