package replication

import (
	"cmp"
	"context"
	"slices"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
)

// Survivors is what is left of a store group.
type Survivors struct {
	// Replicas lists those that answer and have entries, the most up-to-date first.
	Replicas []Response
	// Position is the best from which the group can be re-formed. It is the required one if a replica holds that, or if only
	// nodes that do not answer can have entries.
	Position Position
	// IsComplete means that every node has answered.
	IsComplete bool
}

// HasAllVoters reports whether Replicas has the last voters of the best one, so that the group cannot have continued without them.
// If its log no longer names those, voterCount replicas must follow a leader or have equal logs.
func (s Survivors) HasAllVoters(voterCount int) bool {
	best := s.Replicas[0].State
	if change := best.GetLastChange(); change != nil {
		return !slices.ContainsFunc(change.GetNodeIds(), func(nodeID uint32) bool {
			return !slices.ContainsFunc(s.Replicas, func(replica Response) bool { return replica.Node.ID == nodeID })
		})
	}
	leaderID, agreeingCount := best.GetReport().GetLeaderNodeId(), 0
	for _, replica := range s.Replicas {
		if leaderID != 0 && replica.State.GetReport().GetLeaderNodeId() == leaderID || decodePosition(replica.State.GetLast()) == decodePosition(best.GetLast()) {
			agreeingCount++
		}
	}
	return agreeingCount >= voterCount
}

// FindSurvivors inspects a group on nodes. It changes nothing.
func (c *Coordinator) FindSurvivors(ctx context.Context, groupID uint32, required Position, nodes []Node) Survivors {
	responses, _ := c.callAll(ctx, controlTimeout, nodes, &replicationpb.ControlRequest{GroupId: groupID, Required: required.encode()})
	_, isHeld := ChooseSource(responses)
	isComplete := len(responses) == len(nodes)
	found := Survivors{
		Replicas: slices.DeleteFunc(responses, func(response Response) bool { return response.State.GetLast().GetIndex() == 0 }),
		Position: required, IsComplete: isComplete,
	}
	slices.SortStableFunc(found.Replicas, func(a, b Response) int {
		first, second := a.State.GetLast(), b.State.GetLast()
		return cmp.Or(cmp.Compare(second.GetTerm(), first.GetTerm()), cmp.Compare(second.GetIndex(), first.GetIndex()))
	})
	if !isHeld && len(found.Replicas) > 0 {
		found.Position = decodePosition(found.Replicas[0].State.GetLast())
	} else if !isHeld && isComplete {
		found.Position = Position{}
	}
	return found
}
