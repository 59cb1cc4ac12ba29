package state

import (
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/meta/advisory"
)

func (s *state) addAdvisoryOwner(request *metapb.AdvisoryOwner) (*metapb.AdvisoryVersion, error) {
	return &metapb.AdvisoryVersion{OwnerId: s.advisoryLocks.AddOwner(request)}, nil
}

func (s *state) changeAdvisoryLocks(request *metapb.AdvisoryChange) (*metapb.AdvisoryReply, error) {
	return &metapb.AdvisoryReply{Result: s.advisoryLocks.ChangeLocks(request)}, nil
}

func (s *state) removeAdvisoryOwners(request *metapb.AdvisoryOwnerIds) (*metapb.Empty, error) {
	for _, id := range request.Ids {
		s.advisoryLocks.RemoveOwner(id)
	}
	return &metapb.Empty{}, nil
}

// ReadAdvisoryLocks calls read, which must neither change nor retain the table.
func (m *Machine) ReadAdvisoryLocks(read func(*advisory.Table)) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	read(m.state.advisoryLocks)
}
