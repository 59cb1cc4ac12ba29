package state

import (
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/meta/advisory"
)

func (s *state) addAdvisoryOwner(request *metapb.AdvisoryOwner) (*metapb.AdvisoryVersion, error) {
	return &metapb.AdvisoryVersion{OwnerId: s.advisoryLocks.AddOwner(request)}, nil
}

func (s *state) changeAdvisoryLocks(request *metapb.AdvisoryChange) (*metapb.AdvisoryReply, error) {
	if len(request.ObjectLocks) > 0 && s.advisoryLocks.IsNew(request.Version) {
		s.changeObjectLocks(request.ObjectLocks)
	}
	result := s.advisoryLocks.ChangeLocks(request)
	if len(request.ObjectLocks) > 0 && result != metapb.AdvisoryResult_ADVISORY_RESULT_OWNER_REMOVED {
		return s.describeObjectLockChange(request.ObjectLocks[0]), nil
	}
	return &metapb.AdvisoryReply{Result: result}, nil
}

func (s *state) removeAdvisoryOwners(request *metapb.AdvisoryOwnerIds) (*metapb.Empty, error) {
	for _, id := range request.Ids {
		s.advisoryLocks.RemoveOwner(id)
	}
	s.releaseObjectLocks(request.Ids)
	return &metapb.Empty{}, nil
}

// ReadAdvisoryLocks calls read, which must neither change nor retain the table.
func (m *Machine) ReadAdvisoryLocks(read func(*advisory.Table)) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	read(m.state.advisoryLocks)
}
