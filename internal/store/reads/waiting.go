package reads

import (
	"context"
	"time"

	"ordex.invalid/ordex.git/internal/api/readwire"
)

const (
	// lagTimeout is how long a request waits for a log position, and WaitTimeout how long for all its
	// conditions, before the gateway is told to try another replica.
	lagTimeout  = 50 * time.Millisecond
	WaitTimeout = time.Second
	// goroutineBytes is charged for the stack of a waiting goroutine.
	goroutineBytes = 8 << 10
)

// tryDefer calls run, which takes requests over, on a new goroutine, unless too many requests wait.
func (s *Service) tryDefer(run func(), requests ...*request) bool {
	size := int64(goroutineBytes)
	for _, r := range requests {
		size += r.getMemorySize()
	}
	size = min(size, s.config.BufferBytes/8)
	if !s.waitingMemory.TryAcquire(size) {
		return false
	}
	s.tasks.Go(func() {
		defer s.waitingMemory.Release(size)
		run()
	})
	return true
}

// runBlocking continues requests that may wait for the delta.
func (s *Service) runBlocking(requests []*request) {
	for _, r := range requests {
		r.path = max(r.path, pathDelta)
	}
	slotCount := s.blockingSlots.acquire()
	defer s.blockingSlots.release(slotCount)
	s.runRound(requests, true)
}

// runAfterConditions repeats requests after waiting for all their conditions.
func (s *Service) runAfterConditions(requests []*request) {
	s.waitAndRestart(s.ctx, requests...)
	s.runRound(requests, false)
}

// shouldWait reports whether the reply of r could improve, and r has time left for that.
func (r *request) shouldWait() bool {
	return !r.conditions.IsEmpty() && (r.waitDeadline.IsZero() || time.Now().Before(r.waitDeadline))
}

// waitAndRestart waits for the conditions of requests. After a failure, their next replies are final.
func (s *Service) waitAndRestart(ctx context.Context, requests ...*request) {
	var conditions WaitConditions
	var timestamp uint64
	deadline := time.Now().Add(WaitTimeout)
	for _, r := range requests {
		conditions.Lagging = append(conditions.Lagging, r.conditions.Lagging...)
		conditions.Undecided = append(conditions.Undecided, r.conditions.Undecided...)
		timestamp = max(timestamp, r.header.Timestamp)
		if !r.waitDeadline.IsZero() && r.waitDeadline.Before(deadline) {
			deadline = r.waitDeadline
		}
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if s.waitForConditions(ctx, conditions, timestamp) != nil {
		deadline = time.Now()
	}
	for _, r := range requests {
		r.path = max(r.path, pathWait)
		r.waitDeadline = deadline
		r.restart()
	}
}

func (s *Service) waitForConditions(ctx context.Context, conditions WaitConditions, timestamp uint64) error {
	if err := s.waitForPositions(ctx, conditions.Lagging); err != nil || len(conditions.Undecided) == 0 {
		return err
	}
	defer observeSince(intentStatusSeconds, time.Now())
	return s.config.Waiter.FetchStatuses(ctx, conditions.Undecided, timestamp)
}

func (s *Service) waitForPositions(ctx context.Context, lagging []readwire.Group) error {
	if len(lagging) == 0 {
		return nil
	}
	defer observeSince(logPositionSeconds, time.Now())
	ctx, cancel := context.WithTimeout(ctx, lagTimeout)
	defer cancel()
	for _, group := range lagging {
		if err := s.config.Waiter.WaitApplied(ctx, group); err != nil {
			return err
		}
	}
	return nil
}

// tryApply applies the required positions, if that needs no waiting.
func (s *Service) tryApply(lagging []readwire.Group) bool {
	for _, group := range lagging {
		if !s.config.Waiter.TryApply(group) {
			return false
		}
	}
	return true
}
