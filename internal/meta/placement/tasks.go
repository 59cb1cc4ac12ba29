package placement

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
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
)

// task calls the stores of one group. It returns whether it formed an epoch, and
// why the group is unavailable.
type task func(ctx context.Context) (hasFormed bool, problem error)

func (r *run) startTask(ctx context.Context, group *observedGroup, execute task) {
	group.isBusy = true
	r.taskCount++
	r.tasks.Go(func() {
		hasFormed, problem := execute(ctx)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.taskCount--
		group.isBusy = false
		group.nextTaskTime = time.Now().Add(retryDelay)
		group.problem = ""
		if problem != nil {
			group.problem = problem.Error()
		}
		if hasFormed {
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
		return func(ctx context.Context) (bool, error) {
			_ = r.config.Coordinator.Remove(ctx, node, record, replicaID, maxIndex) // The store reports the replica until it is gone.
			return false, nil
		}
	}
	if record.GetIsDropped() || group.leader != nil || r.observations.hasLeaderContact(observed, record.GetEpoch(), now) {
		return nil
	}
	// After a change of meta's leader, no group is inspected before its stores report.
	if !slices.ContainsFunc(stores, func(store *storeState) bool { return store.isLive }) {
		observed.problem = fmt.Sprintf("none of stores %v is reachable", listStoreIDs(stores))
		return nil
	}
	if observed.leaderlessSince.IsZero() {
		observed.leaderlessSince = now
	}
	attempt := recovery{
		config: r.config, record: record, leaderlessFor: now.Sub(observed.leaderlessSince),
		current: listNodes(l.getStores(record.GetStoreIds())), assigned: listNodes(group.assigned),
		// A replica that is about to be removed may be the last with the required position.
		candidates: listNodes(slices.Concat(stores, strays)),
	}
	return attempt.execute
}

func listNodes(stores []*storeState) []replication.Node {
	nodes := make([]replication.Node, len(stores))
	for i, store := range stores {
		nodes[i] = store.getNode()
	}
	return nodes
}

// recovery is one attempt to give a group a leader (I11).
type recovery struct {
	config        Config
	record        *replicationpb.GroupRecord
	leaderlessFor time.Duration
	// current and assigned are the group's stores before and after its move.
	current, assigned, candidates []replication.Node
}

func (r recovery) execute(ctx context.Context) (hasFormed bool, problem error) {
	groupID := r.record.GetId()
	coordinator := r.config.Coordinator
	directory := r.config.Directory
	responses := coordinator.Inspect(ctx, groupID, directory.GetRequiredPosition(groupID), r.candidates)
	survey := replication.SurveyGroup(responses, r.record.GetEpoch())
	if survey.HasLeader && !isLeadershipDenied(responses) || 2*survey.VoterCount > ReplicaCount && r.leaderlessFor < electionDeadline {
		return false, nil
	}
	voters, err := r.chooseVoters(responses)
	if err != nil {
		return false, err
	}
	fencedRecord := proto.CloneOf(r.record)
	fencedRecord.Version, fencedRecord.Epoch = r.record.GetVersion()+1, survey.Epoch+1
	if err := directory.PutGroups(ctx, []*replicationpb.GroupRecord{fencedRecord}); err != nil {
		return false, fmt.Errorf("record epoch %d: %w", fencedRecord.GetEpoch(), err)
	}
	// Only now is the required position final.
	required := directory.GetRequiredPosition(groupID)
	fenced := coordinator.Fence(ctx, groupID, fencedRecord.GetEpoch(), required, replication.ListResponders(responses))
	if err := coordinator.Form(ctx, groupID, fencedRecord.GetEpoch(), fencedRecord.GetVersion(), voters, fenced); err != nil {
		return false, fmt.Errorf("form epoch %d: %w", fencedRecord.GetEpoch(), err)
	}
	if r.record.GetEpoch() > 0 {
		slog.Info("re-formed a group", "group", groupID, "epoch", fencedRecord.GetEpoch(), "required", required)
	}
	return true, nil
}

// isLeadershipDenied reports whether each node that a response names as the leader has answered that it knows none.
func isLeadershipDenied(responses []replication.Response) bool {
	knowsNoLeader := map[uint32]bool{0: true}
	for _, response := range responses {
		knowsNoLeader[response.Node.ID] = response.State.GetReport().GetLeaderNodeId() == 0
	}
	return !slices.ContainsFunc(responses, func(response replication.Response) bool {
		return !knowsNoLeader[response.State.GetReport().GetLeaderNodeId()]
	})
}

// chooseVoters returns the first of current and assigned in which a quorum answers.
func (r recovery) chooseVoters(responses []replication.Response) ([]replication.Node, error) {
	source, found := replication.ChooseSource(responses)
	if !found {
		return nil, fmt.Errorf("no reachable replica holds acknowledged position %v; restart the missing stores among %v with their data",
			r.config.Directory.GetRequiredPosition(r.record.GetId()), r.record.GetStoreIds())
	}
	responders := replication.ListResponders(responses)
	for _, voters := range [][]replication.Node{r.current, r.assigned} {
		if !slices.Contains(voters, source.Node) {
			voters = append(slices.Clip(voters), source.Node)
		}
		absent := slices.DeleteFunc(slices.Clone(voters), func(node replication.Node) bool { return slices.Contains(responders, node) })
		if 2*len(absent) < len(voters) {
			return voters, nil
		}
	}
	return nil, fmt.Errorf("fewer than a majority of stores %v are reachable", r.record.GetStoreIds())
}
