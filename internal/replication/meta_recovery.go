package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/base/wait"
)

const (
	// recoveryStagger separates the attempts of different members.
	recoveryStagger = 50 * time.Millisecond
	// electionDeadline is how long voters that could elect a leader are given to do so.
	electionDeadline = 5 * time.Second
	// formingDelay leaves time for another member's attempt to finish.
	formingDelay            = time.Second
	recoveryWarningInterval = 5 * time.Second
	// Each epoch that has found no leader triples the time that the next one is given, between these.
	minEpochTimeout, maxEpochTimeout = 250 * time.Millisecond, 6 * time.Second
)

// metaRecovery bootstraps and re-forms meta's group, which has nobody above it.
// Every member runs one. The promised epochs order competing attempts.
type metaRecovery struct {
	replica     *Replica
	coordinator Coordinator
	memberCount int
	// observedEpoch is the highest epoch seen, first at observedTime.
	observedEpoch uint32
	observedTime  time.Time
	// epochTimeout is how long after observedTime no attempt starts. An attempt takes several round trips, so on slow
	// links the members would otherwise keep superseding each other's epochs.
	epochTimeout time.Duration
	// nextEpochTimeout is 0 until the first inspection of a period without a leader.
	nextEpochTimeout time.Duration
}

func (h *Host) superviseMetaGroup(replica *Replica) {
	recovery := metaRecovery{replica: replica, coordinator: Coordinator{h.network}, memberCount: len(replica.assignment.Load().GetVoters())}
	warnings := rate.Sometimes{Interval: recoveryWarningInterval}
	leaderlessSince := time.Now()
	for h.ctx.Err() == nil {
		if current := replica.getStatus(); current.leaderID != 0 {
			select {
			case <-current.replaced:
			case <-h.ctx.Done():
			}
			leaderlessSince = time.Now()
			recovery.epochTimeout, recovery.nextEpochTimeout = 0, 0
			continue
		}
		if wait.Sleep(h.ctx, time.Duration(h.self.ID)*recoveryStagger+rand.N(recoveryStagger)) != nil {
			return
		}
		err := recovery.attempt(time.Since(leaderlessSince))
		if err != nil && time.Since(leaderlessSince) > recoveryWarningInterval {
			warnings.Do(func() { replica.logger.Warn("meta has no leader", "cause", err) })
		}
	}
}

// attempt re-forms the group if it cannot elect a leader and enough members answer.
func (r *metaRecovery) attempt(leaderlessFor time.Duration) error {
	ctx, nodes := r.replica.host.ctx, r.replica.listKnownNodes()
	if slices.ContainsFunc(nodes, func(node Node) bool { return int(node.ID) > r.memberCount }) {
		return fmt.Errorf("the group has more members than the %d that this process was given", r.memberCount)
	}
	responses, foreignCount := r.coordinator.callAll(ctx, inspectTimeout, nodes, &replicationpb.ControlRequest{GroupId: metaGroupID})
	if 2*foreignCount > r.memberCount {
		r.replica.host.stopOnError(fmt.Errorf("the data directory belongs to another cluster than %d of the %d meta members; "+
			"start this member on its own directory or on a new one", foreignCount, r.memberCount))
		return nil
	}
	if _, err := chooseClusterID(responses); err != nil {
		return err
	}
	responses = keepOnePerNode(responses)
	r.coordinator.endOldTimelines(ctx, responses)
	isSelfOutdated := slices.ContainsFunc(responses, func(response Response) bool { return response.Node == r.replica.host.self && isOutdated(response) })
	responses, outdatedErr := excludeOutdated(responses)
	if isSelfOutdated {
		return outdatedErr
	}
	survey := SurveyGroup(responses, 0)
	r.observeEpoch(survey.Epoch)
	// This follows endOldTimelines, so that members of a discarded history do not elect a leader first.
	isResumed := false
	if err := r.replica.host.runInLoop(ctx, func() error {
		isResumed = r.replica.member.resumeIdentity()
		return nil
	}); err != nil || isResumed {
		return err
	}
	inspected := metaResponses{responses, nodes[:r.memberCount]}
	canElect := inspected.canElect(survey.Epoch)
	switch {
	case survey.HasLeader, canElect && min(leaderlessFor, time.Since(r.observedTime)) < electionDeadline:
		return nil
	case survey.VoterCount > 0 && time.Since(r.observedTime) < formingDelay, time.Since(r.observedTime) < r.epochTimeout:
		return nil
	}
	if err := r.formEpoch(ctx, survey.Epoch+1, nodes[:r.memberCount], responses); err != nil {
		return cmp.Or(outdatedErr, err)
	}
	return nil
}

func (r *metaRecovery) observeEpoch(epoch uint32) {
	if epoch != r.observedEpoch {
		r.observedEpoch, r.observedTime = epoch, time.Now()
		r.epochTimeout = r.nextEpochTimeout + rand.N(r.nextEpochTimeout+1)
		r.nextEpochTimeout = min(3*r.nextEpochTimeout, maxEpochTimeout)
	}
	r.nextEpochTimeout = max(r.nextEpochTimeout, minEpochTimeout)
}

// formEpoch requests promises from the members that gave responses, and starts epoch with the voters of its source.
func (r *metaRecovery) formEpoch(ctx context.Context, epoch uint32, members []Node, responses []Response) error {
	inspected := metaResponses{responses, members}
	if err := inspected.checkQuorum(); err != nil {
		return err
	}
	promised := metaResponses{r.coordinator.RequestPromises(ctx, metaGroupID, epoch, Position{}, ListResponders(responses)), members}
	// Every member now has a promise, so only the earlier responses show which directories were empty.
	promisedNodes := ListResponders(promised.responses)
	inspected.responses = slices.DeleteFunc(responses, func(before Response) bool { return !slices.Contains(promisedNodes, before.Node) })
	clusterID, err := chooseClusterID(promised.responses)
	if err := cmp.Or(err, inspected.checkQuorum(), promised.checkQuorum()); err != nil {
		return err
	}
	source, found := promised.chooseSource()
	if !found {
		return errors.New("no member that promised the epoch is a voter")
	}
	membership := &replicationpb.Membership{Epoch: epoch, ClusterId: clusterID}
	voterIDs := promised.getVoters(source.State.GetLastChange().GetNodeIds())
	if !slices.Contains(voterIDs, source.Node.ID) {
		// Only a voter can lead, so the first entry of the epoch is a change that adds the source again.
		membership.PreviousVoterNodeIds = voterIDs
	}
	for _, node := range promisedNodes {
		members[node.ID-1] = node
	}
	lastVoters := deriveVoters(source.State.GetMetaRecord().GetLastVoters(), members)
	voters := slices.DeleteFunc(members, func(node Node) bool { return node != source.Node && !slices.Contains(voterIDs, node.ID) })
	r.replica.logger.Info("forming meta's group", "epoch", epoch, "member_count", len(promisedNodes), "voter_count", len(voters))
	membership.RemovedVoters = slices.DeleteFunc(slices.Clone(lastVoters), func(voter *replicationpb.Member) bool {
		return slices.ContainsFunc(voters, func(node Node) bool { return node.ID == voter.GetNode().GetId() })
	})
	return r.coordinator.formFrom(ctx, source, &replicationpb.ControlRequest{GroupId: metaGroupID, Membership: membership}, voters, lastVoters, promised.responses)
}

// chooseClusterID returns the responders' cluster ID, or a new one if none has any. Only a member with an
// empty directory can hear from two clusters, and it leaves the recovery to the others.
func chooseClusterID(responses []Response) (uint64, error) {
	var chosenID uint64
	for _, response := range responses {
		clusterID := response.State.GetMetaRecord().GetClusterId()
		chosenID = cmp.Or(chosenID, clusterID)
		if clusterID != 0 && clusterID != chosenID {
			return 0, fmt.Errorf("%s belongs to cluster %016x, but another member to cluster %016x", response.Node.Address, clusterID, chosenID)
		}
	}
	return cmp.Or(chosenID, rand.Uint64()|1), nil
}

// keepOnePerNode prefers the more up-to-date log if a member and its replacement both answer.
func keepOnePerNode(responses []Response) []Response {
	var kept []Response
	for _, response := range responses {
		i := slices.IndexFunc(kept, func(other Response) bool { return other.Node.ID == response.Node.ID })
		if i < 0 {
			kept = append(kept, response)
		} else {
			kept[i], _ = ChooseSource([]Response{kept[i], response})
		}
	}
	return kept
}
