package replication

import (
	"errors"
	"fmt"
	"math"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/base/transport"
)

// MetaStateMachine is the StateMachine of meta's group.
type MetaStateMachine interface {
	StateMachine
	// PredictClusterID returns the cluster ID that the state would have after commands, or 0.
	PredictClusterID(commands [][]byte) uint64
}

// OpenMetaHost opens the Host of a meta member and starts its only replica. The
// group bootstraps, rejoins and re-forms by itself, and sets the cluster ID of config.Transport.
// memberAddresses is the same list on all members, and config.Self.ID is the index in it plus one.
func OpenMetaHost(config Config, memberAddresses []string, stateMachine MetaStateMachine) (*Host, *Replica, error) {
	return openMetaHost(config, newEnvironment(config, metaSegmentBytes, metaTickInterval), memberAddresses, stateMachine)
}

func openMetaHost(config Config, env environment, memberAddresses []string, stateMachine MetaStateMachine) (*Host, *Replica, error) {
	if id := int(config.Self.ID); id < 1 || id > len(memberAddresses) {
		return nil, nil, fmt.Errorf("meta member ID %d is outside the list of %d members", id, len(memberAddresses))
	}
	h, err := newHost(config, env, func(uint32) (StateMachine, error) { return stateMachine, nil })
	if err != nil {
		return nil, nil, err
	}
	replica, err := h.getOrAddReplica(metaGroupID)
	if err == nil {
		err = replica.member.loadMetaRecord(stateMachine)
	}
	if err == nil && config.InspectMetaLog != nil {
		var commands [][]byte
		commands, err = replica.member.readCommands()
		config.InspectMetaLog(commands)
	}
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("open %s: %w", config.Directory, err), h.Close())
	}
	assignment := &replicationpb.Assignment{}
	for i, address := range memberAddresses {
		assignment.Voters = append(assignment.Voters, &replicationpb.Node{Id: uint32(i + 1), Address: address})
	}
	replica.assignment.Store(assignment)
	if env.identityFile != nil {
		replica.member.loadIdentity(env.identityFile)
	} else if config.RuntimeDirectory != "" {
		replica.member.openIdentity(config)
	}
	h.start()
	h.goroutines.Go(func() { h.superviseMetaGroup(replica) })
	h.goroutines.Go(func() { h.superviseTimelines(replica) })
	return h, replica, nil
}

// openIdentity leaves the member without a recorded identity if it fails, which only makes a recovery need more members.
func (m *member) openIdentity(config Config) {
	file, err := openIdentityFile(config.RuntimeDirectory, config.Directory, config.Self.Address)
	if err != nil {
		m.logger.Warn("cannot use --runtime-dir, so after a restart this member cannot prove that its disk is current", "error", err)
		return
	}
	m.loadIdentity(file)
}

// loadMetaRecord runs before the member talks to any other, so that a directory of another cluster
// is refused in the handshake (I23).
func (m *member) loadMetaRecord(stateMachine MetaStateMachine) error {
	record := &replicationpb.MetaRecord{}
	if err := proto.Unmarshal(m.log.GetMetadata(), record); err != nil {
		return err
	}
	if record.ClusterId == 0 {
		// A log of format version 1 has the ID only in its first command.
		commands, err := m.readCommands()
		if err != nil {
			return err
		}
		record.ClusterId = stateMachine.PredictClusterID(commands)
	}
	if stateID := stateMachine.PredictClusterID(nil); stateID != 0 && stateID != record.ClusterId {
		return fmt.Errorf("the log belongs to cluster %016x, but the checkpoint to cluster %016x", record.ClusterId, stateID)
	}
	if record.ClusterId == 0 {
		// The log has no command, but its positions could pass for those of the cluster that the member joins.
		applied := m.GetAppliedPosition()
		m.log.Reset(applied.Term, applied.Index)
		m.restart()
	}
	m.saveMetaRecord(record)
	return nil
}

func (m *member) readCommands() ([][]byte, error) {
	firstIndex, _ := m.log.FirstIndex()
	entries, err := m.log.Entries(firstIndex, getLastPosition(m.log).Index+1, math.MaxUint64)
	var commands [][]byte
	for _, entry := range entries {
		if entry.GetType() == raftpb.EntryNormal {
			commands = append(commands, entry.GetData())
		}
	}
	return commands, err
}

// saveMetaRecord takes ownership of record, which is durable no later than the entries that follow.
func (m *member) saveMetaRecord(record *replicationpb.MetaRecord) {
	encoded, _ := proto.Marshal(record) // It fails only for a string.
	m.log.SetMetadata(encoded)
	m.metaRecord = record
	m.host.network.setClusterID(transport.ClusterID(record.ClusterId))
}

// adoptClusterID ties an empty directory of meta to the cluster that admits it.
func (m *member) adoptClusterID(clusterID uint64) {
	if m.groupID == metaGroupID && m.metaRecord.GetClusterId() == 0 {
		m.saveMetaRecord(&replicationpb.MetaRecord{ClusterId: clusterID})
	}
}
