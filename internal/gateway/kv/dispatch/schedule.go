package dispatch

import (
	"cmp"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

const (
	// maxNarrowRequestCount is the most requests that a batch may have to go ahead of wider ones.
	maxNarrowRequestCount = 3
	// narrowPriority is how far it goes ahead, which bounds the wait of the others.
	narrowPriority = 12 * time.Millisecond
	// maxRetainedStagingBytes keeps the buffer of an unusual burst from staying allocated.
	maxRetainedStagingBytes = 64 << 10
)

// stagedRequests are the requests that wait for the next write to one connection.
type stagedRequests struct {
	// requests are views of data, or of an earlier buffer that it has outgrown.
	data     []byte
	requests [][]byte
	handles  []ReplyHandle
	// queueTime and deadline are the earliest of the requests'.
	queueTime, deadline monotonic.Instant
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
// scan or a hedge, leaves with the next flush. See journal/decisions/pacing.md.
type connectionSchedule struct {
	// connections are those with staged requests.
	connections []*StoreConnection
	due         []*StoreConnection
}

// stage copies the requests of queue to their connections.
func (s *connectionSchedule) stage(queue *RequestQueue) {
	for _, entry := range queue.entries {
		staged, deadline := &entry.connection.staged, entry.queueTime+narrowPriority
		if entry.isNarrow {
			deadline = entry.queueTime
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

// rerouteStaged returns the requests that wait for an avoided store to their batches. No work is repeated.
func (s *connectionSchedule) rerouteStaged() {
	s.connections = slices.DeleteFunc(s.connections, func(connection *StoreConnection) bool {
		if !connection.needsRerouting.Load() {
			return false
		}
		connection.needsRerouting.Store(false)
		if connection.store.Health.Load() == route.Healthy {
			return false
		}
		reroutedRequests.Add(float64(len(connection.staged.handles)))
		for _, handle := range connection.staged.handles {
			handle.Deliver(EventWithdrawn, nil)
		}
		connection.staged.reset()
		return true
	})
}

// takeDueConnections returns the connections of a flush with budget, the argument of pacedQueue.flush.
// The caller resets their staged requests.
func (s *connectionSchedule) takeDueConnections(all []connectionPair, now monotonic.Instant, budget, spacing time.Duration) ([]*StoreConnection, flushOutcome) {
	s.rerouteStaged()
	stagedCount, isPaced := len(s.connections), budget != unlimitedBudget
	limit := stagedCount
	if isPaced && stagedCount > minWriteLimit {
		limit = getWriteLimit(all, now, int(budget/spacing))
	}
	if stagedCount > limit {
		slices.SortStableFunc(s.connections, func(a, b *StoreConnection) int { return cmp.Compare(a.staged.deadline, b.staged.deadline) })
	}
	s.due = s.due[:0]
	s.connections = slices.DeleteFunc(s.connections, func(connection *StoreConnection) bool {
		if len(s.due) == limit || isPaced && connection.window.isLate(storeWindow, now) {
			return false
		}
		s.due = append(s.due, connection)
		return true
	})
	writeCount, hasRemainder := time.Duration(len(s.due)), len(s.connections) > 0
	return s.due, flushOutcome{
		cost: writeCount * writeCost, spacing: writeCount * spacing, hasRemainder: hasRemainder,
		isRotating: hasRemainder && time.Duration(stagedCount)*spacing > maxPacingInterval,
	}
}
