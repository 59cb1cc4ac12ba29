package dispatch

import (
	"cmp"
	"slices"

	"ordex.invalid/ordex.git/internal/base/monotonic"
)

const (
	// maxNarrowRequestCount is the most requests that a batch may have to go ahead of wider ones.
	maxNarrowRequestCount = 3
	// priorityFlushCount is how many flushes it goes ahead, which bounds the wait of the others.
	priorityFlushCount = 6
	// maxRetainedStagingBytes keeps the buffer of an unusual burst from staying allocated.
	maxRetainedStagingBytes = 64 << 10
)

// stagedRequests are the requests that wait for the next write to one connection.
type stagedRequests struct {
	// requests are views of data, or of an earlier buffer that it has outgrown.
	data     []byte
	requests [][]byte
	handles  []ReplyHandle
	// deadline is the earliest of the requests' deadlines, as a flush number.
	deadline uint64
	// queueTime is when the oldest request was submitted.
	queueTime monotonic.Instant
}

func (s *stagedRequests) reset() {
	if cap(s.data) > maxRetainedStagingBytes {
		s.data = nil
	}
	clear(s.requests)
	*s = stagedRequests{data: s.data[:0], requests: s.requests[:0], handles: s.handles[:0]}
}

// connectionSchedule chooses the connections of each flush.
//
// A hundred writes at once queue in the gateway's network link, and every request waits for all of
// them. A loaded gateway therefore writes to a part of the connections at a time, earliest deadline first.
// A wide batch needs most connections anyway, and waits for one rotation. A narrow one, such as an index
// scan or a hedge, leaves with the next flush. See journal/pacing.md.
type connectionSchedule struct {
	// connections are those with staged requests.
	connections []*StoreConnection
	flushNumber uint64
}

// stage copies the requests of queue to their connections.
func (s *connectionSchedule) stage(queue *RequestQueue) {
	for _, entry := range queue.entries {
		staged, deadline := &entry.connection.staged, s.flushNumber+priorityFlushCount
		if entry.isNarrow {
			deadline = s.flushNumber
		}
		if len(staged.handles) == 0 {
			s.connections = append(s.connections, entry.connection)
			staged.deadline, staged.queueTime = deadline, entry.queueTime
		}
		start := len(staged.data)
		staged.data = append(staged.data, queue.data[entry.start:entry.end]...)
		staged.requests, staged.handles = append(staged.requests, staged.data[start:]), append(staged.handles, entry.handle)
		staged.deadline = min(staged.deadline, deadline)
	}
}

// takeDueConnections appends the connections of one flush to due. The caller resets their staged requests.
func (s *connectionSchedule) takeDueConnections(due []*StoreConnection, limit int) []*StoreConnection {
	count := len(s.connections)
	if count > limit {
		slices.SortStableFunc(s.connections, func(a, b *StoreConnection) int { return cmp.Compare(a.staged.deadline, b.staged.deadline) })
		count = limit
	}
	due = append(due, s.connections[:count]...)
	s.connections = slices.Delete(s.connections, 0, count)
	s.flushNumber++
	return due
}
