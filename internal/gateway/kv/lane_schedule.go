package kv

import (
	"cmp"
	"slices"
)

const (
	// A limited flush writes to flushLaneCount lanes, or to 1/maxRotationFlushCount of them if that is more.
	flushLaneCount        = 32
	maxRotationFlushCount = 4
	// maxUrgentRequestCount is the most requests that a batch may have to go ahead of wider ones.
	maxUrgentRequestCount = 3
	// urgencyFlushCount is how many flushes it goes ahead, which bounds the wait of the others.
	urgencyFlushCount = 6
	// maxRetainedStagingBytes keeps the buffer of an unusual burst from staying allocated.
	maxRetainedStagingBytes = 64 << 10
)

// stagedRequests are the requests that wait for the next write to one lane.
type stagedRequests struct {
	// requests are views of data, or of an earlier buffer that it has outgrown.
	data     []byte
	requests [][]byte
	tickets  []ticket
	// deadline is the earliest of the requests' deadlines, as a flush number.
	deadline uint64
}

func (s *stagedRequests) reset() {
	if cap(s.data) > maxRetainedStagingBytes {
		s.data = nil
	}
	clear(s.requests)
	s.data, s.requests, s.tickets = s.data[:0], s.requests[:0], s.tickets[:0]
}

// laneSchedule chooses the lanes of each flush.
//
// A hundred writes at once queue in the gateway's network link, and every request waits for all of
// them. A loaded gateway therefore writes to a part of the lanes at a time, earliest deadline first.
// A wide batch needs most lanes anyway, and waits for one rotation. A narrow one, such as an index
// scan or a hedge, leaves with the next flush. See journal/pacing.md.
type laneSchedule struct {
	// lanes are those with staged requests.
	lanes       []*lane
	flushNumber uint64
}

// stage copies the requests of queue to their lanes.
func (s *laneSchedule) stage(queue *requestQueue) {
	for _, entry := range queue.entries {
		staged, deadline := &entry.lane.staged, s.flushNumber+urgencyFlushCount
		if entry.isUrgent {
			deadline = s.flushNumber
		}
		if len(staged.tickets) == 0 {
			s.lanes, staged.deadline = append(s.lanes, entry.lane), deadline
		}
		start := len(staged.data)
		staged.data = append(staged.data, queue.data[entry.start:entry.end]...)
		staged.requests, staged.tickets = append(staged.requests, staged.data[start:]), append(staged.tickets, entry.ticket)
		staged.deadline = min(staged.deadline, deadline)
	}
}

// takeDueLanes appends the lanes of one flush to due. The caller resets their staged requests.
func (s *laneSchedule) takeDueLanes(due []*lane, isLimited bool) []*lane {
	count := len(s.lanes)
	if limit := max(flushLaneCount, count/maxRotationFlushCount); isLimited && count > limit {
		slices.SortStableFunc(s.lanes, func(a, b *lane) int { return cmp.Compare(a.staged.deadline, b.staged.deadline) })
		count = limit
	}
	due = append(due, s.lanes[:count]...)
	s.lanes = slices.Delete(s.lanes, 0, count)
	s.flushNumber++
	return due
}
