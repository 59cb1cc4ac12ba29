package state

import (
	"fmt"
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/commitclock"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/version"
)

// maxHistoryBytes bounds the history. Above it, the older half of its timestamps is dropped.
const maxHistoryBytes = 128 << 20

// history relates the timestamps from oldestTimestamp on to their wall times and catalogs. It is empty below cluster version 4.
type history struct {
	oldestTimestamp uint64
	// An erasure has ended the reads of times before erasedTimestamp. An open transaction can still share such a snapshot.
	erasedTimestamp uint64
	clock           commitclock.Clock
	// proposedSamples continue clock. They are those of the entries whose measured samples have not been applied.
	proposedSamples []commitclock.Sample
	// lastEntryTime is the wall time of the last entry, from cluster version 5 on.
	lastEntryTime int64
	// revisions ascend, and are immutable.
	revisions     []*metapb.CatalogRevision
	revisionBytes int
}

func decodeHistory(encoded *metapb.History) history {
	h := history{oldestTimestamp: encoded.GetOldestTimestamp(), erasedTimestamp: encoded.GetErasedTimestamp(), clock: commitclock.New(encoded.GetClock())}
	h.lastEntryTime = encoded.GetLastEntryTime()
	for _, sample := range encoded.GetProposedSamples() {
		h.proposedSamples = append(h.proposedSamples, commitclock.Sample{Time: sample.Time, Timestamp: sample.Timestamp})
	}
	for _, revision := range encoded.GetRevisions() {
		h.addRevision(revision)
	}
	return h
}

func (h *history) encode() *metapb.History {
	encoded := &metapb.History{OldestTimestamp: h.oldestTimestamp, ErasedTimestamp: h.erasedTimestamp, Clock: h.clock.ListChunks(), Revisions: slices.Clone(h.revisions)}
	encoded.LastEntryTime = h.lastEntryTime
	for _, sample := range h.proposedSamples {
		encoded.ProposedSamples = append(encoded.ProposedSamples, &metapb.ClockSample{Time: sample.Time, Timestamp: sample.Timestamp})
	}
	return encoded
}

func (h *history) addRevision(revision *metapb.CatalogRevision) {
	h.revisions = append(h.revisions, revision)
	h.revisionBytes += proto.Size(revision)
}

// listRevisionsAfter returns a suffix of revisions.
func listRevisionsAfter(revisions []*metapb.CatalogRevision, timestamp uint64) []*metapb.CatalogRevision {
	return revisions[sort.Search(len(revisions), func(index int) bool { return revisions[index].Edit.Version > timestamp }):]
}

func (h *history) dropBelow(timestamp uint64) {
	h.oldestTimestamp = max(h.oldestTimestamp, timestamp)
	h.clock.DropBelow(timestamp)
	count := len(h.revisions) - len(listRevisionsAfter(h.revisions, timestamp))
	for _, revision := range h.revisions[:count] {
		h.revisionBytes -= proto.Size(revision)
	}
	h.revisions = slices.Delete(h.revisions, 0, count)
}

func (s *state) keepsHistory() bool { return version.Cluster(s.clusterVersion) >= version.Sale }

// recordCatalogUpdate precedes the application of an update of the catalog.
func (s *state) recordCatalogUpdate(update *metapb.Update) {
	edit := &metapb.CatalogEdit{Version: update.CatalogVersion, Tables: update.Tables, DroppedTableIds: update.DroppedTableIds, Settings: update.Settings}
	s.history.addRevision(&metapb.CatalogRevision{Edit: edit, Inverse: s.view.Catalog.Invert(edit)})
}

// getOldestNeededTimestamp returns the oldest timestamp that a read or a slot can use.
func (s *state) getOldestNeededTimestamp() uint64 {
	return min(s.view.GCWatermark, s.getOldestCursor())
}

// trimHistory follows a rise of the GC watermark.
func (s *state) trimHistory() {
	if !s.keepsHistory() {
		return
	}
	h := &s.history
	h.dropBelow(s.getOldestNeededTimestamp())
	if h.revisionBytes+h.clock.GetSizeBytes() > maxHistoryBytes {
		h.dropBelow((h.oldestTimestamp + s.view.Timestamp + 1) / 2)
		s.invalidateSlots(h.oldestTimestamp, fmt.Sprintf("meta keeps at most %d MiB of schema changes and commit times", maxHistoryBytes>>20))
	}
}

// GetHistoryStart returns the oldest timestamp that a read of a time can get.
func (m *Machine) GetHistoryStart() uint64 {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return max(m.state.history.oldestTimestamp, m.state.history.erasedTimestamp)
}

// GetPastState answers request. present is from ObservePresent, before the applied state was confirmed to be the latest.
func (m *Machine) GetPastState(request *metapb.PastStateRequest, present commitclock.Sample) *metapb.PastStateReply {
	m.mutex.RLock()
	view, past, clock := m.state.view, m.state.history.encode(), m.getClockLocked(0)
	m.mutex.RUnlock()
	timestamp, currentTime := request.Timestamp, present.Time
	if timestamp == 0 {
		chunks := clock.ListChunks()
		// A commit since present has a later sample.
		end := commitclock.Sample{Time: currentTime, Timestamp: view.Timestamp}
		if view.Timestamp > present.Timestamp {
			end.Time = max(end.Time, clock.GetLastTime())
		}
		var runs commitclock.Runs
		runs.AddChunks(chunks, 0)
		runs.Add(end.Time, 0)
		if overlap := runs.FindOverlap(request.Time); overlap != nil {
			return &metapb.PastStateReply{CurrentTime: currentTime, Overlap: overlap}
		}
		search := commitclock.NewSearch(request.Time)
		search.AddChunks(chunks, 0)
		search.Add(end)
		if _, isInGap := search.FindGap(); !isInGap && search.GetTimestamp() >= past.ErasedTimestamp {
			timestamp = search.GetTimestamp()
		}
	}
	if timestamp < max(past.OldestTimestamp, 1) || timestamp > view.Timestamp {
		return &metapb.PastStateReply{CurrentTime: currentTime}
	}
	catalog := view.Catalog
	for _, revision := range slices.Backward(listRevisionsAfter(past.Revisions, timestamp)) {
		catalog = catalog.Edit(revision.Inverse)
	}
	reply := &metapb.PastStateReply{Timestamp: timestamp, Catalog: catalog.Encode(), CurrentTime: currentTime}
	if catalog.Version == request.KnownCatalogVersion {
		reply.Catalog.Tables = nil
	}
	return reply
}
