package replication

import (
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/varint"
)

// receiver handles the messages of one method on one connection, on its reader goroutine.
type receiver struct {
	host   *Host
	method transport.Method
	source link

	acks []byte
	// nodeID is the node whose heartbeats or acknowledgments arrive here, or 0.
	nodeID uint32
}

// HandleMessage implements transport.MessageHandler.
func (r *receiver) HandleMessage(payload []byte) error {
	switch r.method {
	case methodRaft:
		if !r.host.canReceive(len(payload)) {
			return nil
		}
		groupID, message, err := decodeRaftMessage(payload)
		if replica := r.host.GetReplica(groupID); replica != nil && err == nil {
			r.host.inbox.addMessage(inboundMessage{replica: replica, source: r.source, message: message}, len(payload))
		}
		return err
	case methodJoin:
		request := &replicationpb.JoinRequest{}
		if err := proto.Unmarshal(payload, request); err != nil {
			return err
		}
		r.offerToMember(request.GetGroupId(), func(m *member) { m.handleJoin(r.source, request) })
		return nil
	case methodAdmission:
		admission := &replicationpb.Admission{}
		if err := proto.Unmarshal(payload, admission); err != nil {
			return err
		}
		r.offerToMember(admission.GetGroupId(), func(m *member) { m.handleAdmission(admission) })
		return nil
	case methodPing:
		_ = r.source.Append(methodPingAnswer, r.host.latency.answerPing(payload)) // Pings are repeated.
		return nil
	case methodPingAnswer:
		return r.host.latency.recordAnswer(payload)
	default:
		return r.handleHeartbeats(payload)
	}
}

func (r *receiver) offerToMember(groupID uint32, task func(*member)) {
	r.host.inbox.offerTask(func() {
		if replica := r.host.GetReplica(groupID); replica != nil {
			task(&replica.member)
		}
	})
}

func (r *receiver) handleHeartbeats(payload []byte) error {
	if r.host.IsStalled() {
		return nil
	}
	reader := varint.NewReader(payload)
	r.acks = r.acks[:0]
	for reader.Len() > 0 {
		beat := readHeartbeat(&reader)
		if reader.Err() != nil {
			return reader.Err()
		}
		switch replica := r.host.GetReplica(beat.groupID); {
		case replica == nil:
		case r.method == methodHeartbeatAcks:
			r.receiveHeartbeatAck(replica, beat)
		case r.method == methodStepDown:
			r.receiveStepDown(beat)
		default:
			r.receiveHeartbeat(replica, beat)
		}
	}
	if len(r.acks) > 0 {
		_ = r.source.Append(methodHeartbeatAcks, r.acks) // The leader repeats its heartbeats.
	}
	return nil
}

// receiveHeartbeat acknowledges without the loop. That is safe for ReadIndex
// because the loop publishes a higher term before it sends a vote in that term.
func (r *receiver) receiveHeartbeat(replica *Replica, beat heartbeat) {
	current := replica.getStatus()
	if current.replicaID != beat.followerID {
		if isDerivedID(beat.followerID, current.replicaID) {
			r.offerToMember(beat.groupID, func(m *member) { m.promiseMissedEpoch(beat.followerID, beat.term) })
		}
		return
	}
	if current.term == beat.term {
		replica.leaderContactTick.Store(r.host.tick.Load() + beat.getSlackTicks())
		r.host.latencySlackTicks.Store(beat.latencySlackTicks)
		beat.hasSlowDisk = r.host.diskSpeed.isSlowAsSuccessor() || replica.isDamaged.Load() || replica.lacksMetaContact()
		beat.hasSteadyDisk = r.host.hasSteadyDisk()
		beat.diskLevel, beat.headroomBytes = replica.getReportedDiskLevel(beat.committed.Index), r.host.headroomBytes.Load()
		beat.memoryPercent = r.host.getOwnMemoryPercent()
		beat.isCongested = r.host.reportsCongestion()
		r.acks = beat.appendTo(r.acks)
		if current.leaderID == beat.leaderID {
			r.nodeID = current.leader.ID
			if beat.committed.Index <= replica.processedIndex.Load() {
				return
			}
		}
	}
	r.offerToMember(beat.groupID, func(m *member) { m.handleHeartbeat(r.source, beat) })
}

func (r *receiver) receiveStepDown(beat heartbeat) {
	r.offerToMember(beat.groupID, func(m *member) {
		m.election.stepDownTerm = beat.term
		m.followStepDown()
	})
}

func (r *receiver) receiveHeartbeatAck(replica *Replica, ack heartbeat) {
	current := replica.getStatus()
	follower := current.configuration.getPeer(ack.followerID)
	if current.replicaID != ack.leaderID || current.term != ack.term || follower == nil {
		return
	}
	r.nodeID = follower.node.ID
	follower.contactTick.Store(r.host.tick.Load() + ack.getSlackTicks())
	follower.diskLevel.Store(ack.diskLevel)
	follower.headroomBytes.Store(ack.headroomBytes)
	follower.hasReportedDisk.Store(true)
	follower.memoryPercent.Store(ack.memoryPercent)
	follower.isCongested.Store(ack.isCongested)
	follower.hasSlowDisk.Store(ack.hasSlowDisk)
	follower.hasSteadyDisk.Store(ack.hasSteadyDisk)
	if follower.isDisconnected.Swap(false) {
		signal(r.host.reportNeeded)
	}
	replica.reads.receiveAck(follower, ack)
}

// EndBurst implements transport.MessageHandler.
func (r *receiver) EndBurst() {
	if r.method == methodRaft {
		r.host.runInline()
	}
}

// Close implements transport.MessageHandler.
func (r *receiver) Close() {
	if r.nodeID == 0 {
		return
	}
	for _, replica := range r.host.getReplicas() {
		if r.method == methodHeartbeats {
			r.offerToMember(replica.groupID, func(m *member) { m.handleLeaderDisconnect(r.nodeID) })
			// The next leader of meta would wait for a copy on this one.
			if replica.groupID != metaGroupID {
				continue
			}
		}
		for _, follower := range replica.getStatus().configuration.peers {
			if follower.node.ID == r.nodeID {
				follower.isDisconnected.Store(true)
				signal(r.host.reportNeeded)
			}
		}
	}
}
