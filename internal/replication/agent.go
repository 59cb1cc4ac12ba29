package replication

import (
	"ordex.invalid/ordex.git/internal/api/replicationpb"
)

// BuildReport returns the state of all replicas, for a store's heartbeat to meta.
func (h *Host) BuildReport() *replicationpb.StoreReport {
	report := &replicationpb.StoreReport{}
	for _, replica := range h.ListReplicas() {
		report.Replicas = append(report.Replicas, replica.buildReport())
	}
	return report
}

func (r *Replica) buildReport() *replicationpb.ReplicaReport {
	current := r.getStatus()
	report := &replicationpb.ReplicaReport{
		GroupId: r.groupID, ReplicaId: current.replicaID, Epoch: current.configuration.getEpoch(), Term: current.term,
		RecordVersion: r.assignment.Load().GetRecordVersion(), IsVoter: current.configuration.isVoter, LeaderNodeId: current.leader.ID,
	}
	if r.needsNewEpoch.Load() || r.host.IsStalled() {
		report.LeaderNodeId = 0
		return report
	}
	if stale := r.stale.Load(); stale != nil {
		report.StaleReplicaId, report.CopiedIndex = stale.replicaID, stale.copiedIndex
	}
	term, members := r.AppendMembers(nil)
	for _, voter := range members {
		if voter.IsVoter && term == current.term {
			report.VoterNodeIds = append(report.VoterNodeIds, voter.Node.ID)
			if voter.IsResponsive && voter.HasLog {
				report.HealthyNodeIds = append(report.HealthyNodeIds, voter.Node.ID)
			}
		}
	}
	return report
}

// ReportNeeded signals that a heartbeat should be sent before the next interval.
func (h *Host) ReportNeeded() <-chan struct{} { return h.reportNeeded }

// FollowInstructions acts on meta's reply to a heartbeat. It accepts nil.
func (h *Host) FollowInstructions(instructions *replicationpb.StoreInstructions) {
	h.instructionTick.Store(h.tick.Load())
	for _, assignment := range instructions.GetAssignments() {
		h.inbox.offerTask(func() {
			if !isNamed(assignment, h.self.ID) && h.GetReplica(assignment.GetGroupId()) == nil {
				return
			}
			replica, err := h.getOrAddReplica(assignment.GetGroupId())
			h.stopOnError(err)
			if err == nil {
				replica.member.followAssignment(assignment)
			}
		})
	}
}

func isNamed(assignment *replicationpb.Assignment, nodeID uint32) bool {
	return containsNode(assignment.GetVoters(), nodeID) || containsNode(assignment.GetLeaving(), nodeID)
}

func (m *member) followAssignment(assignment *replicationpb.Assignment) {
	if assignment.GetRecordVersion() < m.assignment.Load().GetRecordVersion() {
		return
	}
	if m.assignment.Swap(assignment).GetRecordVersion() != assignment.GetRecordVersion() && m.leading != nil {
		m.leading.needsReconciliation = true
		m.markDirty()
		signal(m.host.reportNeeded)
	}
	switch {
	case m.isRestoring:
	case !m.configuration.isAdmitted():
		m.election.nextJoinTick = 0
		m.broadcastJoin()
	case m.configuration.getEpoch() < assignment.GetEpoch():
		// Meta refuses the positions of this epoch.
		m.restart()
	}
}
