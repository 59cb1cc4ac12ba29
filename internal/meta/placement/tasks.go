package placement

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/replication"
)

const (
	retryDelay = 250 * time.Millisecond
	// electionDeadline is how long voters that could elect a leader are given to do so.
	electionDeadline = 5 * time.Second
	// formingDelay is how long a new epoch is given to elect a leader. It doubles
	// up to maxFormingDoublings times, in case disks or the network are slow.
	formingDelay        = 2 * time.Second
	maxFormingDoublings = 4
	// stallDelay is how long a leader is unable to commit before the group is re-formed with a store that has returned.
	stallDelay = 2 * time.Second
)

// task calls the stores of one group. It returns the replicas with which it formed an
// epoch, if it did, and why the group is unavailable.
type task func(ctx context.Context) (promisedReplicaIDs []uint64, problem error)

func (r *run) startTask(ctx context.Context, group *observedGroup, execute task) {
	group.isBusy = true
	r.taskCount++
	r.tasks.Go(func() {
		promisedReplicaIDs, problem := execute(ctx)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.taskCount--
		group.isBusy = false
		group.nextTaskTime = time.Now().Add(retryDelay)
		group.problem = ""
		if problem != nil {
			group.problem = problem.Error()
		}
		if len(promisedReplicaIDs) > 0 {
			group.promisedReplicaIDs = promisedReplicaIDs
			group.nextTaskTime = time.Now().Add(formingDelay << min(group.formCount, maxFormingDoublings))
			group.leaderlessSince = time.Now()
			group.formCount++
		}
		r.requestRound()
	})
}

// chooseTask returns what a group needs beyond changes to its record, or nil.
func (r *run) chooseTask(l *layout, group *groupState, now time.Time) task {
	record, observed := group.record, group.observed
	stores := slices.Concat(group.assigned, l.listLeaving(group))
	var strays []*storeState
	for storeID := range observed.reports {
		if store := l.storesByID[storeID]; store != nil && store.isLive && !slices.Contains(stores, store) {
			strays = append(strays, store)
		}
	}
	obsolete, maxIndex := l.findStaleStore(group), group.leader.GetCopiedIndex()
	if (group.isHealthy() || record.GetIsDropped()) && len(strays) > 0 {
		obsolete, maxIndex = strays[0], math.MaxUint64
	}
	if obsolete != nil {
		node, replicaID := obsolete.getNode(), observed.reports[obsolete.ID].GetReplicaId()
		return func(ctx context.Context) ([]uint64, error) {
			_ = r.config.Coordinator.Remove(ctx, node, record, replicaID, maxIndex) // The store reports the replica until it is gone.
			return nil, nil
		}
	}
	hasLeader := group.leader != nil || r.observations.hasLeaderContact(observed, record.GetEpoch(), now)
	isStalled := observed.stalledTerm != 0 && now.Sub(observed.stalledSince) > stallDelay
	mayEndStall := isStalled && hasNonVoterWithoutPromise(group, stores)
	if record.GetIsDropped() || hasLeader && !mayEndStall {
		return nil
	}
	// After a change of meta's leader, no group is inspected before its stores report.
	if !slices.ContainsFunc(stores, func(store *storeState) bool { return store.isLive }) {
		observed.problem = fmt.Sprintf("none of stores %v is reachable", listStoreIDs(stores))
		return nil
	}
	if !hasLeader && observed.leaderlessSince.IsZero() {
		observed.leaderlessSince = now
	}
	attempt := recovery{
		config: r.config, record: record, leaderlessFor: now.Sub(observed.leaderlessSince),
		isStalled: isStalled, requiresLeader: hasLeader, promisedReplicaIDs: observed.promisedReplicaIDs,
		needsReplacement: observed.formCount > 0 && l.countLostStores(group) > 0,
		current:          listNodes(l.getStores(record.GetStoreIds())), assigned: listNodes(group.assigned),
		// A replica that is about to be removed may be the last with the required position.
		candidates: listNodes(slices.Concat(stores, strays)),
	}
	return attempt.execute
}

// hasNonVoterWithoutPromise reports whether one of stores reports a replica that waits for a vote, and was not part of the last re-formation.
func hasNonVoterWithoutPromise(group *groupState, stores []*storeState) bool {
	return slices.ContainsFunc(stores, func(store *storeState) bool {
		report := group.observed.reports[store.ID]
		return store.isLive && report != nil && !isVoterOf(report, group.record.GetEpoch()) &&
			!slices.Contains(group.observed.promisedReplicaIDs, report.GetReplicaId())
	})
}

func listNodes(stores []*storeState) []replication.Node {
	nodes := make([]replication.Node, len(stores))
	for i, store := range stores {
		nodes[i] = store.getNode()
	}
	return nodes
}
