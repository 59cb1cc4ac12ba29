package logstore

import "fmt"

// pollFunc reports whether a sync has ended, and its error. With mustWait it blocks until then.
type pollFunc = func(mustWait bool) (isDone bool, err error)

// asyncFile is a vfs.File that can sync without a goroutine.
type asyncFile interface {
	// StartSyncData returns nil if it has started no sync. Otherwise notify is called once poll would not block.
	StartSyncData(notify func()) (poll pollFunc)
}

// GetBufferedBytes returns the size of the changes that the next sync writes.
func (s *Store) GetBufferedBytes() int { return len(s.frame) - frameHeaderBytes }

// GetChangedBytes returns the size of all changes since Open. They are durable once GetSyncedBytes has reached it.
func (s *Store) GetChangedBytes() uint64 { return s.writtenBytes + uint64(s.GetBufferedBytes()) }

// GetSyncedBytes returns the size of the changes since Open that are known to be durable.
func (s *Store) GetSyncedBytes() uint64 { return s.syncedBytes }

// Sync makes all changes durable, atomically. After an error the Store must be closed.
func (s *Store) Sync() error {
	if err := s.syncFrame(); err != nil {
		return err
	}
	if active := s.getActiveSegment(); active.length >= s.segmentBytes {
		return s.addSegment(active.number+1, active.length)
	}
	return nil
}

// StartSync is Sync, but the changes are durable only once PollSync has reported it. notify is called on another
// goroutine when PollSync would, and may be called at other times. Later changes belong to the next sync.
func (s *Store) StartSync(notify func()) error {
	// The location of the next entry depends on whether its segment is a new one.
	if s.GetBufferedBytes() == 0 || int(s.getActiveSegment().length)+len(s.frame) >= int(s.segmentBytes) {
		defer func() { go notify() }()
		return s.Sync()
	}
	return s.startFrame(notify)
}

// PollSync reports whether no sync is in progress. With mustWait it blocks until then.
func (s *Store) PollSync(mustWait bool) (isDone bool, err error) {
	if s.poll == nil {
		return true, s.syncError
	}
	if isDone, err = s.poll(mustWait); !isDone {
		return false, nil
	}
	s.poll = nil
	if err != nil {
		s.syncError = fmt.Errorf("sync log segment %s: %w", s.getActiveSegment().path, err)
	} else {
		s.syncedBytes = s.writtenBytes
	}
	return true, s.syncError
}

func (s *Store) syncFrame() error {
	if err := s.startFrame(func() {}); err != nil {
		return err
	}
	_, err := s.PollSync(true)
	return err
}

// startFrame writes the open frame, unless it is empty, and starts its sync. It first waits for the previous
// frame, since recovery takes a valid frame after a torn one for damage.
func (s *Store) startFrame(notify func()) error {
	if _, err := s.PollSync(true); err != nil || s.GetBufferedBytes() == 0 {
		return err
	}
	active := s.getActiveSegment()
	if err := active.writeFrame(s.frame, s.segmentBytes/growthStepsPerSegment); err != nil {
		return err
	}
	s.writtenBytes = s.GetChangedBytes()
	s.frame = s.frame[:frameHeaderBytes]
	if cap(s.frame) > maxRetainedFrameBytes {
		s.frame = make([]byte, frameHeaderBytes)
	}
	s.poll = active.startSync(notify)
	return nil
}

func (s *segment) startSync(notify func()) pollFunc {
	if file, isAsync := s.file.(asyncFile); isAsync {
		if poll := file.StartSyncData(notify); poll != nil {
			return poll
		}
	}
	result := make(chan error, 1)
	go func() {
		result <- s.file.SyncData()
		notify()
	}()
	return func(mustWait bool) (bool, error) {
		if !mustWait && len(result) == 0 {
			return false, nil
		}
		return true, <-result
	}
}
