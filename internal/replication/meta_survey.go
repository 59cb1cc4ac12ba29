package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
)

// anyNodeID addresses an inspection to whichever member of meta has the address. The answer lists the members.
const anyNodeID = 0

// MetaSurvey is the state of meta's group, as seen from outside.
type MetaSurvey struct {
	metaResponses
}

// SurveyMeta inspects all members of meta. addresses may be any of theirs, in any order.
func (c *Coordinator) SurveyMeta(ctx context.Context, addresses []string) (MetaSurvey, error) {
	var nodes []Node
	for _, address := range addresses {
		nodes = append(nodes, Node{ID: anyNodeID, Address: address})
	}
	responses := c.Inspect(ctx, metaGroupID, Position{}, nodes)
	if len(responses) == 0 || len(responses[0].State.GetMembers()) == 0 {
		return MetaSurvey{}, fmt.Errorf("no meta member answers at %v", addresses)
	}
	var members []Node
	for _, node := range responses[0].State.GetMembers() {
		members = append(members, decodeNode(node))
	}
	responses = c.Inspect(ctx, metaGroupID, Position{}, members)
	_, err := chooseClusterID(responses)
	return MetaSurvey{metaResponses{responses, members}}, err
}

// ErrNoMetaQuorum is the cause of an error of MetaSurvey.CheckAvailability.
var ErrNoMetaQuorum = errors.New("meta has no leader, and cannot prove that its running members hold every commit")

// CheckAvailability returns nil if meta has a leader or gets one by itself. Otherwise it names the members that meta needs.
func (s MetaSurvey) CheckAvailability() error {
	var outdatedErr error
	s.responses, outdatedErr = excludeOutdated(s.responses)
	group := SurveyGroup(s.responses, 0)
	if group.HasLeader || s.canElect(group.Epoch) {
		return nil
	}
	if err := s.checkQuorum(); err != nil {
		return fmt.Errorf("%w: %w", ErrNoMetaQuorum, cmp.Or(outdatedErr, err))
	}
	return nil
}
