package replication

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
)

// Members on old copies of their directories can begin a later epoch than that of the latest directories, and would then overwrite
// those. So they promise the last epoch of their timeline, which is never formed. They count as down until their directories are
// replaced, or a later timeline begins.
const outdatedEpochOffset = replicationpb.EpochsPerTimeline - 1

// mayLoseCommits reports whether the admission of a member whose log ends at last would replace entries that this leader may
// lack only because it runs on an old copy.
func (m *member) mayLoseCommits(last Position) bool {
	isConfirmed := m.host.isMetaHistoryConfirmed
	return isConfirmed != nil && last.Index > 0 && m.lacksEntry(last) && !isConfirmed()
}

// preserveDirectory precedes an admission to epoch that may lose commits. The caller holds the applier's mutex.
func (m *member) preserveDirectory(epoch uint32) error {
	if m.host.preserveMetaDirectory == nil {
		return nil
	}
	entries, err := m.readLogAfter(m.GetAppliedPosition().Index, math.MaxUint64)
	if err := cmp.Or(err, m.host.syncLogs()); err != nil {
		return err
	}
	return m.host.preserveMetaDirectory(epoch, entries)
}

// IsOutdated reports whether MarkOutdated has reached this member of meta.
func (r *Replica) IsOutdated(ctx context.Context) bool {
	epochs := make(chan uint32, 1)
	return r.host.runInLoop(ctx, func() error {
		epochs <- r.log.GetPromisedEpoch()
		return nil
	}) == nil && isOutdatedEpoch(<-epochs)
}

// MarkOutdated ends the epoch of replica, which leads meta and lacks commits. It leaves out the voters that have other entries.
func (c *Coordinator) MarkOutdated(ctx context.Context, replica *Replica) {
	term, members := replica.AppendMembers(nil)
	var nodes []Node
	for _, member := range members {
		if member.IsResponsive && member.IsVoter {
			nodes = append(nodes, member.Node)
		}
	}
	responses := c.Inspect(ctx, metaGroupID, Position{}, nodes)
	if replica.host.runInLoop(ctx, func() error {
		responses = slices.DeleteFunc(responses, func(response Response) bool {
			last := decodePosition(response.State.GetLast())
			// The latest directories can have formed the same epoch, with other Raft IDs.
			isMember := findMember(replica.member.configuration.membership, response.State.GetReport().GetReplicaId()) != nil
			return (last.Epoch() < getEpoch(term) || !isMember) && replica.member.mayLoseCommits(last)
		})
		return nil
	}) == nil {
		epoch := replicationpb.GetTimeline(term)*replicationpb.EpochsPerTimeline + outdatedEpochOffset
		c.RequestPromises(ctx, metaGroupID, epoch, Position{}, ListResponders(responses))
	}
}

func isOutdatedEpoch(epoch uint32) bool {
	return epoch%replicationpb.EpochsPerTimeline == outdatedEpochOffset
}

func isOutdated(response Response) bool { return isOutdatedEpoch(response.State.GetPromisedEpoch()) }

// excludeOutdated returns the other responses, and an error that names the outdated members if there are any.
func excludeOutdated(responses []Response) (current []Response, _ error) {
	var addresses []string
	for _, response := range responses {
		if isOutdated(response) {
			addresses = append(addresses, response.Node.Address)
		} else {
			current = append(current, response)
		}
	}
	if len(addresses) == 0 {
		return current, nil
	}
	return current, fmt.Errorf("the members %v have a discarded state or old copies of their directories; start them on their latest directories, "+
		"or on empty ones if meta has a leader, or else run 'ordex admin recover'", addresses)
}

// ListRunningMembers returns the members that have answered.
func (s MetaSurvey) ListRunningMembers() []Node { return ListResponders(s.responses) }

// ListAlternativeSurvivors returns the other members if some are outdated. They can have a later state in an earlier epoch.
func (s MetaSurvey) ListAlternativeSurvivors() []Node {
	if current, err := excludeOutdated(s.responses); err != nil {
		return ListResponders(current)
	}
	return nil
}
