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
// If its log does not name those, voterCount replicas must follow a leader, or have its epoch and all that has left its log.
func (s Survivors) HasAllVoters(voterCount int) bool {
	best := s.Replicas[0].State
	bestLast := decodePosition(best.GetLast())
	// A new epoch can have other voters without a change in the log.
	if change := best.GetLastChange(); change != nil && decodePosition(change.GetPosition()).Epoch() == bestLast.Epoch() {
		return !slices.ContainsFunc(change.GetNodeIds(), func(nodeID uint32) bool {
			return !slices.ContainsFunc(s.Replicas, func(replica Response) bool { return replica.Node.ID == nodeID })
		})
	}
	leaderID, agreeingCount := best.GetReport().GetLeaderNodeId(), 0
	for _, replica := range s.Replicas {
		last := decodePosition(replica.State.GetLast())
		missesNoChange := last.Epoch() == bestLast.Epoch() && last.Index+1 >= cmp.Or(best.GetFirstIndex(), bestLast.Index+1)
		if leaderID != 0 && replica.State.GetReport().GetLeaderNodeId() == leaderID || missesNoChange {
			agreeingCount++
		}
	}
	return agreeingCount >= voterCount
}

// MayBeReplaced reports whether the group can have continued on other nodes, before epoch. It is false for epoch 0.
func (s Survivors) MayBeReplaced(epoch uint32, voterCount int) bool {
	return len(s.Replicas) > 0 && s.GetLastPosition().Epoch() < epoch && !s.HasAllVoters(voterCount)
}

// GetLastPosition returns that of the best replica, which must exist.
func (s Survivors) GetLastPosition() Position { return decodePosition(s.Replicas[0].State.GetLast()) }

// ListReplicas returns those of responses that have entries, the most up-to-date first.
func ListReplicas(responses []Response) []Response {
	replicas := slices.DeleteFunc(slices.Clone(responses), func(response Response) bool { return response.State.GetLast().GetIndex() == 0 })
	slices.SortStableFunc(replicas, func(a, b Response) int {
		first, second := a.State.GetLast(), b.State.GetLast()
		return cmp.Or(cmp.Compare(second.GetTerm(), first.GetTerm()), cmp.Compare(second.GetIndex(), first.GetIndex()))
	})
	return replicas
}

// FindSurvivors inspects a group on nodes. It changes nothing.
func (c *Coordinator) FindSurvivors(ctx context.Context, groupID uint32, required Position, nodes []Node) Survivors {
	responses, _ := c.callAll(ctx, controlTimeout, nodes, &replicationpb.ControlRequest{GroupId: groupID, Required: required.encode()})
	_, isHeld := ChooseSource(responses)
	found := Survivors{Replicas: ListReplicas(responses), Position: required, IsComplete: len(responses) == len(nodes)}
	if !isHeld && len(found.Replicas) > 0 {
		found.Position = found.GetLastPosition()
	} else if !isHeld && found.IsComplete {
		found.Position = Position{}
	}
	return found
}
