package replication

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
)

const (
	// recoveryStagger separates the attempts of different members.
	recoveryStagger = 50 * time.Millisecond
	// electionDeadline is how long voters that could elect a leader are given to do so.
	electionDeadline = 5 * time.Second
	// formingDelay leaves time for another member's attempt to finish.
	formingDelay            = time.Second
	recoveryWarningInterval = 5 * time.Second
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
			continue
		}
		select {
		case <-time.After(time.Duration(h.self.ID)*recoveryStagger + rand.N(recoveryStagger)):
		case <-h.ctx.Done():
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
	survey := SurveyGroup(responses, 0)
	if survey.Epoch != r.observedEpoch {
		r.observedEpoch, r.observedTime = survey.Epoch, time.Now()
	}
	canElect := 2*survey.VoterCount > r.memberCount
	switch {
	case survey.HasLeader, canElect && min(leaderlessFor, time.Since(r.observedTime)) < electionDeadline:
		return nil
	case survey.VoterCount > 0 && time.Since(r.observedTime) < formingDelay:
		return nil
	}
	if err := checkMetaQuorum(responses, r.memberCount); err != nil {
		return err
	}
	voters, responders := nodes[:r.memberCount], ListResponders(responses)
	for _, node := range responders {
		voters[node.ID-1] = node
	}
	epoch := survey.Epoch + 1
	fenced := r.coordinator.Fence(ctx, metaGroupID, epoch, Position{}, responders)
	// Fencing gives every member a promise, so the members are judged by their
	// state before it, and their logs after it.
	stillPresent := slices.DeleteFunc(responses, func(before Response) bool {
		return !slices.Contains(ListResponders(fenced), before.Node)
	})
	if err := checkMetaQuorum(stillPresent, r.memberCount); err != nil {
		return err
	}
	clusterID, err := chooseClusterID(fenced)
	if err != nil {
		return err
	}
	source, _ := ChooseSource(fenced)
	r.replica.logger.Info("forming meta's group", "epoch", epoch, "member_count", len(fenced))
	return r.coordinator.formFrom(ctx, metaGroupID, source, &replicationpb.Membership{Epoch: epoch, ClusterId: clusterID}, voters, fenced)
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

// checkMetaQuorum returns nil if the most up-to-date of the responders must hold
// every committed entry. An entry is on a majority of disks, so one member more
// than a majority includes two of them, of which one may have been rolled back.
func checkMetaQuorum(responses []Response, memberCount int) error {
	majority := memberCount/2 + 1
	hasEntries, nonEmptyCount := false, 0
	for _, response := range responses {
		isLogEmpty := response.State.GetLast().GetIndex() == 0
		hasEntries = hasEntries || !isLogEmpty
		if !isLogEmpty || response.State.GetPromisedEpoch() > 0 {
			nonEmptyCount++
		}
	}
	switch needed := min(majority+1, memberCount); {
	case !hasEntries && len(responses) < memberCount:
		return fmt.Errorf("a new cluster needs all %d members, but %d answer", memberCount, len(responses))
	case len(responses) < needed:
		return fmt.Errorf("recovery needs %d of the %d members, but %d answer", needed, memberCount, len(responses))
	case hasEntries && nonEmptyCount < memberCount-majority+1:
		return fmt.Errorf("only %d of the %d members have their data, so acknowledged commits may be missing", nonEmptyCount, memberCount)
	}
	return nil
}
