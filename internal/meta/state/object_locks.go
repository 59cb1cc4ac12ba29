package state

import (
	"slices"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/meta/objectlock"
)

func (s *state) changeObjectLocks(requests []*metapb.ObjectLock) {
	timestamp := s.view.Timestamp + 1
	if announced := s.objectLocks.Change(requests, timestamp); len(announced) > 0 {
		s.publish(&metapb.Update{AnnouncementVersion: timestamp, Announcements: announced})
	}
}

// describeObjectLockChange returns the reply to a change of one request, also if that was a repetition.
func (s *state) describeObjectLockChange(request *metapb.ObjectLock) *metapb.AdvisoryReply {
	reply := &metapb.AdvisoryReply{Timestamp: s.view.Timestamp}
	if s.objectLocks.FindLock(request.OwnerId, request.Number).GetState() == metapb.LockGranted {
		reply.Result = metapb.AdvisoryResult_ADVISORY_RESULT_APPLIED
	}
	return reply
}

func (s *state) releaseObjectLocks(ownerIDs []uint64) {
	var releases []*metapb.ObjectLock
	for _, lock := range s.objectLocks.ListLocks() {
		if slices.Contains(ownerIDs, lock.OwnerId) {
			releases = append(releases, lock.WithState(metapb.LockReleased))
		}
	}
	s.changeObjectLocks(releases)
}

func (s *state) promoteObjectLocks(request *metapb.AdvisoryOwnerIds) (*metapb.Empty, error) {
	s.objectLocks.Promote(request.Ids)
	return &metapb.Empty{}, nil
}

// ReadObjectLocks calls read, which must neither change nor retain the table.
func (m *Machine) ReadObjectLocks(read func(*objectlock.Table)) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	read(m.state.objectLocks)
}
