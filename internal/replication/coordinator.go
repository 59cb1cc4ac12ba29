package replication

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/base/transport"
)

const (
	inspectTimeout = time.Second
	controlTimeout = 5 * time.Second
)

// Coordinator inspects, re-forms and removes the replicas of other processes.
type Coordinator struct{ network network }

// NewCoordinator returns a Coordinator that calls through node.
func NewCoordinator(node *transport.Node) *Coordinator {
	return &Coordinator{network: transportNetwork{node}}
}

// Response is the state of a group's replica on a node that answered.
type Response struct {
	Node  Node
	State *replicationpb.ReplicaState
}

// ListResponders returns the nodes of responses.
func ListResponders(responses []Response) []Node {
	nodes := make([]Node, len(responses))
	for i, response := range responses {
		nodes[i] = response.Node
	}
	return nodes
}

// callAll returns the responses of the nodes that succeed, in the order of nodes, and the number of
// nodes that belong to another cluster.
func (c *Coordinator) callAll(ctx context.Context, timeout time.Duration, nodes []Node, request *replicationpb.ControlRequest) ([]Response, int) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	responses := make([]Response, len(nodes))
	var foreignCount atomic.Int64
	var calls sync.WaitGroup
	for i, node := range nodes {
		calls.Go(func() {
			state, err := c.call(ctx, node, proto.CloneOf(request))
			responses[i] = Response{Node: node, State: state}
			if errors.Is(err, transport.ErrClusterMismatch) {
				foreignCount.Add(1)
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(responses, func(response Response) bool { return response.State == nil }), int(foreignCount.Load())
}

func (c *Coordinator) call(ctx context.Context, node Node, request *replicationpb.ControlRequest) (*replicationpb.ReplicaState, error) {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	request.NodeId = node.ID
	return c.network.callControl(ctx, node.Address, request)
}

// Inspect returns the state of a group on those of nodes that answer. It changes nothing.
func (c *Coordinator) Inspect(ctx context.Context, groupID uint32, required Position, nodes []Node) []Response {
	responses, _ := c.callAll(ctx, inspectTimeout, nodes, &replicationpb.ControlRequest{GroupId: groupID, Required: required.encode()})
	return responses
}

// IsRunning reports whether a process with the ID of node answers at its address.
func (c *Coordinator) IsRunning(ctx context.Context, node Node) bool {
	return len(c.Inspect(ctx, metaGroupID, Position{}, []Node{node})) > 0
}

// RequestPromises makes nodes leave the epochs below epoch, and returns the state of those that did.
func (c *Coordinator) RequestPromises(ctx context.Context, groupID, epoch uint32, required Position, nodes []Node) []Response {
	responses, _ := c.callAll(ctx, controlTimeout, nodes, &replicationpb.ControlRequest{
		Action: replicationpb.ControlRequest_ACTION_PROMISE, GroupId: groupID, Epoch: epoch, Required: required.encode(),
	})
	return responses
}

// ChooseSource returns the first of the most up-to-date replicas that hold the
// required position.
func ChooseSource(responses []Response) (source Response, found bool) {
	for _, response := range responses {
		if response.State.GetHoldsRequired() && (!found || decodePosition(source.State.GetLast()).Less(decodePosition(response.State.GetLast()))) {
			source, found = response, true
		}
	}
	return source, found
}

// chooseCompatibleSource is ChooseSource, except that entries of an epoch that nobody has applied do not outrank a
// longer log of an earlier epoch. The replicas with that log would otherwise need snapshots.
func (c *Coordinator) chooseCompatibleSource(ctx context.Context, groupID uint32, promised []Response) (source Response, found bool) {
	isHeld := func(position Position, nodes ...Node) bool {
		_, isHeld := ChooseSource(c.Inspect(ctx, groupID, position, nodes))
		return isHeld
	}
	// Position 1 of a term is covered by every applied entry of that term or a later one.
	hasApplied := func(term uint64, nodes ...Node) bool { return isHeld(Position{Term: term, Index: 1}, nodes...) }
	source, found = ChooseSource(promised)
	epoch := getEpoch(source.State.GetLast().GetTerm())
	remaining := slices.DeleteFunc(slices.Clone(promised), func(other Response) bool { return getEpoch(other.State.GetLast().GetTerm()) >= epoch })
	for {
		candidate, hasCandidate := ChooseSource(remaining)
		if !hasCandidate {
			return source, found
		}
		last := decodePosition(candidate.State.GetLast())
		if !isHeld(last, source.Node) && hasApplied(getFirstTerm(last.Epoch()), candidate.Node) && !hasApplied(last.Term+1, ListResponders(promised)...) {
			return candidate, true
		}
		remaining = slices.DeleteFunc(remaining, func(other Response) bool { return other.Node == candidate.Node })
	}
}

// Form starts epoch from the best of the replicas that promised it. A source that is not
// among voters is a voter too, until the group has replaced it.
func (c *Coordinator) Form(ctx context.Context, groupID, epoch uint32, recordVersion uint64, voters []Node, promised []Response) error {
	source, found := c.chooseCompatibleSource(ctx, groupID, promised)
	if !found {
		return errors.New("no replica that promised the epoch holds the required position")
	}
	if !slices.Contains(voters, source.Node) {
		voters = append(slices.Clip(voters), source.Node)
	}
	return c.formFrom(ctx, source, &replicationpb.ControlRequest{GroupId: groupID, Membership: &replicationpb.Membership{Epoch: epoch, RecordVersion: recordVersion}}, voters, nil, promised)
}

// formFrom adds voters to the membership of request, and starts its epoch from source.
func (c *Coordinator) formFrom(
	ctx context.Context, source Response, request *replicationpb.ControlRequest, voters []Node,
	lastVoters []*replicationpb.Member, promised []Response,
) error {
	promisedVoterCount := 0
	for _, node := range voters {
		// An absent node gets a voter too, so the quorum keeps its size.
		voter := newAbsentVoter(node, lastVoters)
		if i := slices.IndexFunc(promised, func(response Response) bool { return response.Node == node }); i >= 0 {
			voter = &replicationpb.Member{ReplicaId: promised[i].State.GetReport().GetReplicaId(), Node: node.encode()}
			promisedVoterCount++
		}
		request.Membership.Members = append(request.Membership.Members, voter)
	}
	if 2*promisedVoterCount <= len(voters) {
		return fmt.Errorf("only %d of %d voters promised the epoch", promisedVoterCount, len(voters))
	}
	request.Action, request.ReplicaId = replicationpb.ControlRequest_ACTION_FORM, source.State.GetReport().GetReplicaId()
	_, err := c.call(ctx, source.Node, request)
	return err
}

// Remove deletes a replica, unless it knows of a later record or has an entry above maxIndex.
func (c *Coordinator) Remove(ctx context.Context, node Node, record *replicationpb.GroupRecord, replicaID, maxIndex uint64) error {
	_, err := c.call(ctx, node, &replicationpb.ControlRequest{
		Action: replicationpb.ControlRequest_ACTION_REMOVE, GroupId: record.GetId(), ReplicaId: replicaID,
		Epoch: record.GetEpoch(), RecordVersion: record.GetVersion(), MaxIndex: maxIndex,
	})
	return err
}

// Survey summarizes the responses to Inspect.
type Survey struct {
	// Epoch is the highest epoch that is recorded or promised.
	Epoch uint32
	// HasLeader is true if a replica of that epoch follows or is a leader.
	HasLeader bool
	// VoterCount counts the voters of that epoch.
	VoterCount int
}

// SurveyGroup summarizes responses, for a group whose epoch is at least minEpoch.
func SurveyGroup(responses []Response, minEpoch uint32) Survey {
	survey := Survey{Epoch: minEpoch}
	for _, response := range responses {
		survey.Epoch = max(survey.Epoch, response.State.GetPromisedEpoch(), getEpoch(response.State.GetLast().GetTerm()))
	}
	for _, response := range responses {
		if report := response.State.GetReport(); report.GetEpoch() == survey.Epoch {
			survey.HasLeader = survey.HasLeader || report.GetLeaderNodeId() != 0
			if report.GetIsVoter() {
				survey.VoterCount++
			}
		}
	}
	return survey
}
