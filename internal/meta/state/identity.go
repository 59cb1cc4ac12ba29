package state

import (
	"bytes"
	"fmt"
	"log/slog"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

// The suffixes of the checkpoints that a new epoch has replaced.
const (
	abandonedSuffix = ".abandoned-"
	previousSuffix  = ".previous"
)

// PredictClusterID implements replication.MetaStateMachine.
func (m *Machine) PredictClusterID(commands [][]byte) uint64 {
	if clusterID := m.GetClusterID(); clusterID != 0 {
		return clusterID
	}
	for _, command := range commands {
		request := &metapb.BootstrapCommand{}
		encoded, isBootstrap := bytes.CutPrefix(command, WrapCommand(metapb.MethodBootstrap, nil))
		if isBootstrap && proto.Unmarshal(encoded, request) == nil {
			return request.ClusterId
		}
	}
	return 0
}

// saveAbandonedState writes the current state to a checkpoint that is never read or deleted. A new epoch
// has discarded entries of this state, so it may be their last copy (I23).
func (m *Machine) saveAbandonedState() error {
	applied := m.GetAppliedPosition()
	path := fmt.Sprintf("%s%d-%d", m.checkpointPath+abandonedSuffix, applied.Epoch(), applied.Index)
	slog.Warn("saving a state of meta that the other members have abandoned", "path", path)
	return m.saveState(path)
}

// saveReplacedState keeps the current state if a snapshot may not continue it.
func (m *Machine) saveReplacedState(replacement *state) error {
	switch applied := m.GetAppliedPosition(); {
	case replacement.view.Timestamp < m.GetView().Timestamp:
		return m.saveAbandonedState()
	case applied.Index > 0 && applied.Epoch() != replacement.applied.Epoch():
		// No log is left that could tell. This is also how a member returns after a long absence, so one file is reused.
		return m.saveState(m.checkpointPath + previousSuffix)
	}
	return nil
}
