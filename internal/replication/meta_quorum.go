package replication

import (
	"fmt"
	"slices"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
)

// metaResponses holds the answers of meta's members to one call. Package protocolmodel checks its rules.
type metaResponses struct {
	responses []Response
	// members is in order of ID.
	members []Node
}

// getVoters returns nodeIDs, or all members for a log that records no change.
func (r metaResponses) getVoters(nodeIDs []uint32) []uint32 {
	if len(nodeIDs) >= min(minMetaVoterCount, len(r.members)) {
		return nodeIDs
	}
	allIDs := make([]uint32, len(r.members))
	for i := range allIDs {
		allIDs[i] = uint32(i + 1)
	}
	return allIDs
}

func (r metaResponses) selectNodes(nodeIDs []uint32) []Response {
	return slices.DeleteFunc(slices.Clone(r.responses), func(response Response) bool { return !slices.Contains(nodeIDs, response.Node.ID) })
}

// listAddressesExcept returns the addresses of those of nodeIDs that are not among excluded.
func (r metaResponses) listAddressesExcept(nodeIDs []uint32, excluded []Response) (addresses []string) {
	for _, node := range r.members {
		if slices.Contains(nodeIDs, node.ID) && !slices.ContainsFunc(excluded, func(response Response) bool { return response.Node.ID == node.ID }) {
			addresses = append(addresses, node.Address)
		}
	}
	return addresses
}

func (r metaResponses) findNewestChange() (newest *replicationpb.VoterChange) {
	for _, response := range r.responses {
		if change := response.State.GetLastChange(); isOlderChange(newest, change) {
			newest = change
		}
	}
	return newest
}

// canElect reports whether a majority of the newest voters are running in epoch.
func (r metaResponses) canElect(epoch uint32) bool {
	newest := r.findNewestChange()
	voterIDs := r.getVoters(newest.GetNodeIds())
	voters := r.selectNodes(voterIDs)
	// A member can have resumed a Raft ID that has been replaced.
	if len(newest.GetReplicaIds()) > 0 && decodePosition(newest.GetPosition()).Epoch() == epoch {
		voters = slices.DeleteFunc(voters, func(voter Response) bool {
			return !slices.Contains(newest.GetReplicaIds(), voter.State.GetReport().GetReplicaId())
		})
	}
	return 2*SurveyGroup(voters, epoch).VoterCount > len(voterIDs)
}

// checkQuorum returns nil if the source that the responders offer must hold every committed entry.
func (r metaResponses) checkQuorum() error {
	if err := r.checkTimeline(); err != nil {
		return err
	}
	if !slices.ContainsFunc(r.responses, func(response Response) bool { return response.State.GetLast().GetIndex() > 0 }) {
		if len(r.responses) < len(r.members) {
			return fmt.Errorf("a new cluster needs all members, but %v do not answer", r.listAddressesExcept(r.getVoters(nil), r.responses))
		}
		return nil
	}
	newest := r.findNewestChange()
	isCommitted := slices.ContainsFunc(r.responses, func(response Response) bool {
		return !isOlderChange(response.State.GetMetaRecord().GetCommittedChange(), newest)
	})
	if err := r.checkVoters(r.getVoters(newest.GetNodeIds())); err != nil || isCommitted {
		return err
	}
	return r.checkVoters(r.getVoters(newest.GetPreviousNodeIds()))
}

// checkVoters requires one more than a majority of voterIDs. An entry is on a majority of their disks, so
// the responders include two of those, of which one may have been rolled back.
func (r metaResponses) checkVoters(voterIDs []uint32) error {
	responses, majority := r.selectNodes(voterIDs), len(voterIDs)/2+1
	nonEmpty := slices.DeleteFunc(slices.Clone(responses), func(response Response) bool {
		// The first epoch of a timeline is promised without a quorum (endOldTimelines), so that promise proves nothing.
		return response.State.GetLast().GetIndex() == 0 && response.State.GetPromisedEpoch()%replicationpb.EpochsPerTimeline == 0
	})
	missingCount, missingDataCount := min(majority+1, len(voterIDs))-len(responses), len(voterIDs)-majority+1-len(nonEmpty)
	if missingCount > 0 && missingCount >= missingDataCount {
		return fmt.Errorf("it needs %d more of the members %v", missingCount, r.listAddressesExcept(voterIDs, responses))
	}
	if missingDataCount > 0 {
		return fmt.Errorf("it needs the data of %d more of the members %v", missingDataCount, r.listAddressesExcept(voterIDs, nonEmpty))
	}
	return nil
}

// chooseSource returns the most up-to-date responder that is a voter after its last change, or was one before
// it. The latter can have the only copy of a commit.
func (r metaResponses) chooseSource() (Response, bool) {
	return ChooseSource(slices.DeleteFunc(slices.Clone(r.responses), func(response Response) bool {
		change := response.State.GetLastChange()
		return !slices.Contains(slices.Concat(r.getVoters(change.GetNodeIds()), change.GetPreviousNodeIds()), response.Node.ID)
	}))
}
