package replication

import (
	"context"
	"fmt"
	"math/rand/v2"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/replication/logstore"
)

// maxSkippedTermCount leaves most terms of an epoch for its elections.
const maxSkippedTermCount = 1 << 24

// handleControl serves a Coordinator. It answers once the effect is durable.
func (h *Host) handleControl(ctx context.Context, request *replicationpb.ControlRequest) (*replicationpb.ReplicaState, error) {
	listsMembers := request.GetNodeId() == anyNodeID && request.GetAction() == replicationpb.ControlRequest_ACTION_INSPECT
	if request.GetNodeId() != h.self.ID && !listsMembers {
		return nil, fmt.Errorf("%s is node %d, not node %d", h.self.Address, h.self.ID, request.GetNodeId())
	}
	var state *replicationpb.ReplicaState
	err := h.runInLoop(ctx, func() error {
		if err := h.executeControl(request); err != nil {
			return err
		}
		required := decodePosition(request.GetRequired())
		state = &replicationpb.ReplicaState{HoldsRequired: required == Position{}}
		if replica := h.GetReplica(request.GetGroupId()); replica != nil {
			state = replica.member.describeState(required)
			if listsMembers {
				state.Members = replica.assignment.Load().GetVoters()
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return state, nil
}

func (h *Host) executeControl(request *replicationpb.ControlRequest) error {
	replica := h.GetReplica(request.GetGroupId())
	if replica != nil && replica.member.isRestoring {
		return errRestoring
	}
	isAddressee := replica != nil && replica.member.replicaID == request.GetReplicaId()
	switch request.GetAction() {
	case replicationpb.ControlRequest_ACTION_INSPECT:
		return nil
	case replicationpb.ControlRequest_ACTION_PROMISE:
		replica, err := h.getOrAddReplica(request.GetGroupId())
		h.stopOnError(err)
		if err != nil {
			return err
		}
		return replica.member.promiseEpoch(request.GetEpoch())
	case replicationpb.ControlRequest_ACTION_FORM:
		if isAddressee {
			return replica.member.form(request.GetMembership(), request.GetCommand())
		}
	case replicationpb.ControlRequest_ACTION_REMOVE:
		if isAddressee && getLastPosition(replica.log).Index <= request.GetMaxIndex() &&
			replica.member.getMinEpoch() <= request.GetEpoch() && replica.assignment.Load().GetRecordVersion() <= request.GetRecordVersion() {
			err := h.removeReplica(replica)
			h.stopOnError(err)
			return err
		}
	}
	return fmt.Errorf("%v does not apply to the replica of group %d on node %d", request.GetAction(), request.GetGroupId(), h.self.ID)
}

// promiseEpoch accepts each epoch once, so that two coordinators cannot both form it.
func (m *member) promiseEpoch(epoch uint32) error {
	if epoch <= m.log.GetPromisedEpoch() || epoch < m.getMinEpoch() {
		return fmt.Errorf("group %d cannot promise epoch %d, since it has reached epoch %d", m.groupID, epoch, m.getMinEpoch())
	}
	m.log.PromiseEpoch(epoch)
	m.restart()
	return nil
}

// form makes this replica the source of the epoch that it promised.
func (m *member) form(membership *replicationpb.Membership, command []byte) error {
	epoch := membership.GetEpoch()
	if m.configuration.isAdmitted() || epoch != m.getMinEpoch() || findMember(membership, m.replicaID) == nil {
		return fmt.Errorf("group %d is no longer promised to epoch %d", m.groupID, epoch)
	}
	m.applier.mutex.Lock()
	defer m.applier.unlock()
	// Any entry of the epoch lets a replica lead it, so none may precede command.
	if len(command) > 0 {
		m.log.Append([]*raftpb.Entry{logstore.NewEntry(getFirstTerm(epoch), getLastPosition(m.log).Index+1, raftpb.EntryNormal, command)})
	}
	membership.Index = getLastPosition(m.log).Index + 1
	entry, err := m.newFirstEntry(membership)
	if err != nil {
		return err
	}
	m.log.Append([]*raftpb.Entry{entry})
	if m.groupID == metaGroupID {
		// Old copies can form an epoch again. With other terms, their entries do not pass for those of the latest directories.
		m.node, m.term, m.vote = nil, entry.GetTerm()+rand.Uint64N(maxSkippedTermCount), raft.None
	}
	m.enterEpoch(membership)
	// Raft takes the log for durable, so the campaign follows the fsync.
	m.host.afterSync = append(m.host.afterSync, m.campaign)
	return nil
}

func (m *member) describeState(required Position) *replicationpb.ReplicaState {
	firstIndex, _ := m.log.FirstIndex()
	return &replicationpb.ReplicaState{
		Report: m.buildReport(), PromisedEpoch: m.log.GetPromisedEpoch(), Last: getLastPosition(m.log).encode(),
		HoldsRequired: !m.applier.isHalted() && (m.log.Holds(required.Term, required.Index) || m.GetAppliedPosition().Covers(required)),
		MetaRecord:    m.metaRecord, LastChange: m.findLastChange(), FirstIndex: firstIndex,
	}
}
