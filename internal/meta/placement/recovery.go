package placement

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/replication"
)

// recovery is one attempt to give a group a leader that can commit (I11).
type recovery struct {
	config        Config
	record        *replicationpb.GroupRecord
	leaderlessFor time.Duration
	// isStalled is true if the leader has been unable to commit for stallDelay.
	isStalled bool
	// requiresLeader limits the attempt to a group whose leader answers.
	requiresLeader bool
	// promisedReplicaIDs is the result of the last attempt that formed an epoch.
	promisedReplicaIDs []uint64
	// needsReplacement is true if that epoch has not helped, and one of current is lost. Another may be too full to catch up.
	needsReplacement bool
	// current and assigned are the group's stores before and after its move.
	current, assigned, candidates []replication.Node
}

func (r recovery) execute(ctx context.Context) (promisedReplicaIDs []uint64, problem error) {
	groupID := r.record.GetId()
	coordinator := r.config.Coordinator
	directory := r.config.Directory
	responses := coordinator.Inspect(ctx, groupID, directory.GetRequiredPosition(groupID), r.candidates)
	survey := replication.SurveyGroup(responses, r.record.GetEpoch())
	hasLeader := r.requiresLeader || survey.HasLeader && !isLeadershipDenied(responses)
	if !hasLeader && 2*survey.VoterCount > ReplicaCount && r.leaderlessFor < electionDeadline {
		return nil, nil
	}
	r.needsReplacement = r.needsReplacement && !r.hasReturnedReplica(r.current, responses, survey.Epoch)
	voters, err := r.chooseVoters(responses)
	endsStall := r.isStalled && hasStalledLeader(responses, survey.Epoch) && r.hasReturnedReplica(voters, responses, survey.Epoch)
	if hasLeader && !endsStall {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	nextRecord := proto.CloneOf(r.record)
	nextRecord.Version, nextRecord.Epoch = r.record.GetVersion()+1, survey.Epoch+1
	if err := directory.PutGroups(ctx, []*replicationpb.GroupRecord{nextRecord}); err != nil {
		return nil, fmt.Errorf("record epoch %d: %w", nextRecord.GetEpoch(), err)
	}
	// Only now is the required position final.
	required := directory.GetRequiredPosition(groupID)
	promised := coordinator.RequestPromises(ctx, groupID, nextRecord.GetEpoch(), required, replication.ListResponders(responses))
	if err := coordinator.Form(ctx, groupID, nextRecord.GetEpoch(), nextRecord.GetVersion(), voters, promised); err != nil {
		return nil, fmt.Errorf("form epoch %d: %w", nextRecord.GetEpoch(), err)
	}
	if r.record.GetEpoch() > 0 {
		slog.Info("re-formed a group", "group", groupID, "epoch", nextRecord.GetEpoch(), "required", required)
	}
	for _, response := range promised {
		promisedReplicaIDs = append(promisedReplicaIDs, response.State.GetReport().GetReplicaId())
	}
	return promisedReplicaIDs, nil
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

// isStalledLeader reports whether the store that sent report is a leader without a majority of healthy voters. A leader
// lists no voters before its first commit.
func isStalledLeader(storeID uint32, report *replicationpb.ReplicaReport) bool {
	return report.GetLeaderNodeId() == storeID && 2*len(report.GetHealthyNodeIds()) <= len(report.GetVoterNodeIds())
}

func isVoterOf(report *replicationpb.ReplicaReport, epoch uint32) bool {
	return report.GetIsVoter() && report.GetEpoch() == epoch
}

// hasStalledLeader reports whether the leader of epoch answers that it cannot commit.
func hasStalledLeader(responses []replication.Response, epoch uint32) bool {
	return slices.ContainsFunc(responses, func(response replication.Response) bool {
		return response.State.GetReport().GetEpoch() == epoch && isStalledLeader(response.Node.ID, response.State.GetReport())
	})
}

// hasReturnedReplica reports whether one of voters has data, but no vote in epoch. Its admission would need a commit.
// A replica counts once, so that a new epoch which does not help is not repeated, and its copies can finish.
func (r recovery) hasReturnedReplica(voters []replication.Node, responses []replication.Response, epoch uint32) bool {
	return slices.ContainsFunc(responses, func(response replication.Response) bool {
		report := response.State.GetReport()
		return slices.Contains(voters, response.Node) && hasEntries(response.State) && !isVoterOf(report, epoch) &&
			!slices.Contains(r.promisedReplicaIDs, report.GetReplicaId())
	})
}

func hasEntries(state *replicationpb.ReplicaState) bool { return state.GetLast().GetIndex() > 0 }

// mayBeReplaced reports whether a group that the survey of a lost meta has missed lacks one of its last voters, also among its recorded stores.
func (r recovery) mayBeReplaced(responses []replication.Response) bool {
	if r.config.GetUncheckedEpoch == nil {
		return false
	}
	epoch, all := r.config.GetUncheckedEpoch(r.record.GetId()), replication.Survivors{Replicas: replication.ListReplicas(responses)}
	recorded := replication.Survivors{Replicas: slices.DeleteFunc(slices.Clone(all.Replicas), func(replica replication.Response) bool {
		return !slices.Contains(r.current, replica.Node) && !slices.Contains(r.assigned, replica.Node)
	})}
	isUnrecorded := epoch != 0 && len(recorded.Replicas) == 0 && len(all.Replicas) > 0
	return isUnrecorded || all.MayBeReplaced(epoch, ReplicaCount) || recorded.MayBeReplaced(epoch, ReplicaCount)
}

// chooseVoters returns the first of current and assigned in which a quorum holds the required position, or else has
// some data, or else answers. With needsReplacement, it returns assigned if a quorum of that answers.
func (r recovery) chooseVoters(responses []replication.Response) ([]replication.Node, error) {
	source, found := replication.ChooseSource(responses)
	if r.mayBeReplaced(responses) {
		return nil, errors.New("its replicas may have been replaced in steps that meta has lost, since not all of its last voters are known to answer")
	}
	if !found {
		return nil, fmt.Errorf("no reachable replica holds acknowledged position %v; restart the missing stores among %v with their data",
			r.config.Directory.GetRequiredPosition(r.record.GetId()), r.record.GetStoreIds())
	}
	addSource := func(voters []replication.Node) []replication.Node {
		if slices.Contains(voters, source.Node) {
			return voters
		}
		return append(slices.Clip(voters), source.Node)
	}
	current, assigned := addSource(r.current), addSource(r.assigned)
	isAny := func(*replicationpb.ReplicaState) bool { return true }
	if r.needsReplacement && hasEligibleQuorum(assigned, responses, isAny) {
		return assigned, nil
	}
	for _, isEligible := range []func(*replicationpb.ReplicaState) bool{(*replicationpb.ReplicaState).GetHoldsRequired, hasEntries, isAny} {
		for _, voters := range [][]replication.Node{current, assigned} {
			if hasEligibleQuorum(voters, responses, isEligible) {
				return voters, nil
			}
		}
	}
	return nil, fmt.Errorf("fewer than a majority of stores %v are reachable", r.record.GetStoreIds())
}

func hasEligibleQuorum(voters []replication.Node, responses []replication.Response, isEligible func(*replicationpb.ReplicaState) bool) bool {
	eligible := slices.DeleteFunc(slices.Clone(responses), func(response replication.Response) bool {
		return !slices.Contains(voters, response.Node) || !isEligible(response.State)
	})
	return 2*len(eligible) > len(voters)
}
