package state

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/commitclock"
	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/version"
)

// An interval ends after this many chunks of the commit clock, or once its catalog edits have maxIntervalEditBytes.
const (
	maxIntervalChunkCount = 10
	maxIntervalEditBytes  = 1 << 20
)

// updateCapture enables the capture exactly while a valid slot exists. A slot becomes active once every group captures: a
// later commit is then resolved after the required positions.
func (s *state) updateCapture() {
	log := s.changeLog
	if isNeeded := s.getOldestCursor() != math.MaxUint64; isNeeded != log.Capture.IsEnabled {
		log.Capture = &storepb.CaptureSettings{Generation: log.Capture.Generation + 1, IsEnabled: isNeeded, TruncatedThrough: s.view.Timestamp}
		log.CapturingGroupIds, log.Publications = nil, nil
	}
	for _, slot := range log.Slots {
		if slot.State == metapb.SlotStarting && len(s.listUncapturedGroups()) == 0 {
			slot.State, slot.Cursor = metapb.SlotActive, s.view.Timestamp
		}
	}
}

// canOwnRanges is false for a group whose commits the change log would miss, or that a recovery has closed.
func (s *state) canOwnRanges(groupID uint32) bool {
	if s.isClosed(groupID) {
		return false
	}
	return !s.changeLog.Capture.IsEnabled || s.changeLog.CapturingGroupIds[groupID] ||
		!slices.ContainsFunc(s.changeLog.Slots, func(slot *metapb.Slot) bool { return slot.State == metapb.SlotActive })
}

func (s *state) listUncapturedGroups() []*feed.Group {
	return slices.DeleteFunc(s.view.Topology.ListGroups(), func(group *feed.Group) bool { return s.changeLog.CapturingGroupIds[group.Id] })
}

// isChangeLogNeeded reports whether a slot has yet to read commits of the group.
func (s *state) isChangeLogNeeded(groupID uint32) bool {
	progress := s.groupProgress[groupID]
	return progress != nil && progress.lastCommit > s.getOldestCursor()
}

// releaseChangeLog precedes the drop of a group.
func (s *state) releaseChangeLog(groupID uint32) {
	reason := fmt.Sprintf("group %d was lost with its change log", groupID)
	delete(s.changeLog.CapturingGroupIds, groupID)
	if len(s.changeLog.CapturingGroupIds) == 0 {
		// Otherwise no group could take a new range.
		s.invalidateSlots(s.view.Timestamp+1, reason)
	} else if s.isChangeLogNeeded(groupID) {
		s.invalidateSlots(s.groupProgress[groupID].lastCommit, reason)
	}
}

func (s *state) confirmCapture(request *metapb.ConfirmCaptureCommand) (*metapb.Empty, error) {
	log := s.changeLog
	positions := slices.DeleteFunc(request.Positions, func(position *metapb.Position) bool { return !s.isCurrentEpoch(position) })
	if request.Generation != log.Capture.Generation || len(positions) == 0 {
		return &metapb.Empty{}, nil
	}
	s.publish(&metapb.Update{Required: positions})
	if log.CapturingGroupIds == nil {
		log.CapturingGroupIds = map[uint32]bool{}
	}
	for _, position := range positions {
		log.CapturingGroupIds[position.GroupId] = true
	}
	s.updateCapture()
	return &metapb.Empty{}, nil
}

func (s *state) truncateChangeLog(request *metapb.TruncateChangeLogRequest) (*metapb.Empty, error) {
	minCursor := min(request.MinCursor, s.view.Timestamp)
	s.invalidateSlots(minCursor, request.Reason)
	if stalled := request.StalledSlot; stalled != nil {
		s.invalidateSelectedSlots(0, request.Reason, func(slot *metapb.Slot) bool {
			return slot.Name == stalled.Name && slot.State == metapb.SlotActive && slot.Cursor == stalled.Cursor
		})
	}
	if version.Cluster(s.clusterVersion) < version.Correctness {
		s.history.dropBelow(minCursor)
	} else if !request.KeepsHistory {
		// The GC watermark then passes the history, once no transaction needs it.
		s.history.erasedTimestamp = max(s.history.erasedTimestamp, minCursor)
	}
	if capture := s.changeLog.Capture; capture.IsEnabled {
		capture.TruncatedThrough = s.getOldestCursor()
	}
	return &metapb.Empty{}, nil
}

// recordPublication notes that the latest commit has made attached entries of the indexes readable.
func (s *state) recordPublication(indexIDs []uint32, isIndexBuild bool) {
	if log := s.changeLog; log.Capture.IsEnabled && len(indexIDs) > 0 {
		log.Publications = append(log.Publications, &metapb.Publication{Timestamp: s.view.Timestamp, IndexIds: slices.Clone(indexIDs), IsIndexBuild: isIndexBuild})
	}
}

// expirePublications follows a rise of the GC watermark.
func (s *state) expirePublications() {
	for log := s.changeLog; len(log.Publications) > 0 && log.Publications[0].Timestamp < s.view.GCWatermark; {
		expired := log.Publications[0]
		log.Publications = log.Publications[1:]
		s.invalidateSelectedSlots(expired.Timestamp, "the snapshot of an import, a restore or an index build expired before it was read",
			func(slot *metapb.Slot) bool { return slot.NeedsSnapshot(expired) })
	}
}

// GetPublicationPin returns the timestamp of the oldest publication that a slot needs, or math.MaxUint64.
// A slot that waits for one of lostGroups, whose tables have all been dropped, pins nothing: that group goes only once the watermark passes the drop.
func (m *Machine) GetPublicationPin(lostGroups ...*feed.Group) uint64 {
	abandoned := m.selectUnusedGroups(lostGroups, math.MaxUint64)
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	var lastLostCommit uint64
	for _, group := range abandoned {
		if progress := m.state.groupProgress[group.Id]; progress != nil {
			lastLostCommit = max(lastLostCommit, progress.lastCommit)
		}
	}
	for _, publication := range m.state.changeLog.Publications {
		if slices.ContainsFunc(m.state.changeLog.Slots, func(slot *metapb.Slot) bool { return slot.Cursor >= lastLostCommit && slot.NeedsSnapshot(publication) }) {
			return publication.Timestamp
		}
	}
	return math.MaxUint64
}

// GetSlotPin returns the timestamp of the oldest publication that slot needs, or math.MaxUint64.
func (m *Machine) GetSlotPin(slot *metapb.Slot) uint64 {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	if index := slices.IndexFunc(m.state.changeLog.Publications, slot.NeedsSnapshot); index >= 0 {
		return m.state.changeLog.Publications[index].Timestamp
	}
	return math.MaxUint64
}

// ListDroppedIndexes returns the indexes that were dropped in (after, through], and whose deletion has not begun.
func (m *Machine) ListDroppedIndexes(after, through uint64) (indexIDs []uint32) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	for indexID, timestamp := range m.state.droppedIndexes {
		if after < timestamp && timestamp <= through {
			indexIDs = append(indexIDs, indexID)
		}
	}
	return indexIDs
}

// GetCaptureSettings returns what the groups should log, or nil if the cluster has never had a slot.
func (m *Machine) GetCaptureSettings() *storepb.CaptureSettings {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	if capture := m.state.changeLog.Capture; capture.Generation > 0 {
		return proto.CloneOf(capture)
	}
	return nil
}

// ListUncapturedGroups returns the groups that are not known to capture their commits.
func (m *Machine) ListUncapturedGroups() []*feed.Group {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.state.listUncapturedGroups()
}

// CanOwnRanges is false for a new group until it captures the commits that the slots need.
func (m *Machine) CanOwnRanges(groupID uint32) bool {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.state.canOwnRanges(groupID)
}

// GetOldestCursor returns the lowest cursor of a valid slot, or math.MaxUint64.
func (m *Machine) GetOldestCursor() uint64 {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.state.getOldestCursor()
}

// ReadChangeInterval answers request. present is from ObservePresent, before the applied state was confirmed to be the latest.
func (m *Machine) ReadChangeInterval(request *metapb.ChangeIntervalRequest, present commitclock.Sample) *metapb.ChangeIntervalReply {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	reply := &metapb.ChangeIntervalReply{Slot: proto.CloneOf(m.state.findSlot(request.SlotName))}
	// A slot that has become active since present has no interval yet.
	if reply.Slot.GetState() == metapb.SlotActive && reply.Slot.Cursor <= present.Timestamp {
		after := min(max(request.After, reply.Slot.Cursor), present.Timestamp)
		reply.Interval = m.state.buildInterval(after, present, m.getClockLocked(after))
	}
	return reply
}

func (s *state) buildInterval(after uint64, present commitclock.Sample, clock *commitclock.Clock) *metapb.ChangeInterval {
	interval := &metapb.ChangeInterval{After: after, Counters: maps.Clone(s.counters)}
	revisions := listRevisionsAfter(s.history.revisions, after)
	maxTimestamp, editBytes := present.Timestamp, 0
	for _, revision := range revisions {
		if editBytes += proto.Size(revision.Edit); editBytes >= maxIntervalEditBytes {
			maxTimestamp = min(maxTimestamp, revision.Edit.Version)
			break
		}
	}
	var end commitclock.Sample
	interval.Clock, end = clock.Cut(after, maxTimestamp, maxIntervalChunkCount)
	end = cmp.Or(end, present)
	interval.Through, interval.EndTime = end.Timestamp, end.Time
	for _, revision := range revisions[:len(revisions)-len(listRevisionsAfter(revisions, interval.Through))] {
		interval.CatalogEdits = append(interval.CatalogEdits, revision.Edit)
	}
	for _, publication := range s.changeLog.Publications {
		if after < publication.Timestamp && publication.Timestamp <= interval.Through {
			interval.Publications = append(interval.Publications, publication)
		}
	}
	for _, group := range s.view.Topology.ListGroups() {
		if s.groupProgress[group.Id].lastCommit > after {
			interval.GroupIds = append(interval.GroupIds, group.Id)
		}
	}
	return interval
}
