package replication

import (
	"errors"
	"fmt"
	"slices"
)

const (
	// retainedSegmentCount is how much log is kept, so that a replica that was
	// down briefly catches up without a snapshot.
	retainedSegmentCount = 8
	// maxSegmentCount is how much is kept for a follower that is catching up.
	maxSegmentCount = 64
)

// startTruncation makes the state machines durable in the background, and then
// deletes the oldest log segment (I7).
func (h *Host) startTruncation() {
	segmentCount := h.logs.GetSegmentCount()
	minCount, maxCount := retainedSegmentCount, maxSegmentCount
	if h.getDiskLevel() != diskHasSpace {
		minCount, maxCount = 1, 2
	}
	if h.isTruncating || segmentCount <= minCount && !h.logs.HasExpiredSegment() {
		return
	}
	targets := map[*Replica]Position{}
	for _, replica := range h.getReplicas() {
		m := &replica.member
		lastIndex := m.log.GetLastIndexInOldestSegment()
		if firstIndex, _ := m.log.FirstIndex(); lastIndex < firstIndex {
			continue
		}
		isBeingReplaced := m.isRestoring || m.applier.isHalted()
		if segmentCount <= maxCount && (isBeingReplaced || m.hasFollowerBelow(lastIndex)) {
			return
		}
		if isBeingReplaced {
			continue
		}
		index := min(lastIndex, m.committed.Index, m.GetAppliedPosition().Index)
		if term, err := m.log.Term(index); err == nil {
			targets[replica] = Position{Term: term, Index: index}
		}
	}
	h.isTruncating = true
	h.goroutines.Go(func() { h.finishTruncation(targets) })
}

func (m *member) hasFollowerBelow(index uint64) bool {
	return m.leading != nil && slices.ContainsFunc(m.configuration.peers, func(follower *peer) bool {
		return m.host.isResponsive(follower) && !m.withholdsEntries(follower) && m.getMatchIndex(follower) < index
	})
}

func (h *Host) finishTruncation(targets map[*Replica]Position) {
	durableIndexes := map[uint32]uint64{}
	for replica, position := range targets {
		if err := replica.applier.stateMachine.MakeDurable(position); errors.Is(err, ErrHalted) {
			continue
		} else if err != nil {
			h.stopOnError(fmt.Errorf("make group %d durable up to %v: %w", replica.groupID, position, err))
			return
		}
		durableIndexes[replica.groupID] = position.Index
	}
	h.inbox.addTask(func() {
		// A replica that was wiped meanwhile has no entries in the oldest segment.
		if err := h.logs.DeleteOldestSegment(durableIndexes); err != nil {
			panic(storageFailure{err})
		}
		h.isTruncating = false
		h.startTruncation()
	})
}
