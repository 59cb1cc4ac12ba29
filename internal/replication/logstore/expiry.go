package logstore

// ExpireSegments syncs, starts a new segment, and marks all others for deletion.
func (s *Store) ExpireSegments() error {
	if err := s.syncFrame(); err != nil {
		return err
	}
	active := s.getActiveSegment()
	s.lastExpiredNumber = active.number
	return s.addSegment(active.number+1, active.length)
}

// HasExpiredSegment reports whether ExpireSegments has marked the oldest segment.
func (s *Store) HasExpiredSegment() bool { return s.segments[0].number <= s.lastExpiredNumber }
