package mvcc

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// changeRecordBytes is the size at which a record of the change log ends.
const changeRecordBytes = 32 << 10

// pendingRecord is the record of the change log that a command is filling.
type pendingRecord struct {
	storepb.ChangeRecord
	// number counts the earlier records of the command, and lastOffset locates the last change.
	number     uint32
	lastOffset int
}

// captureWrite adds a committed write to the change log, if a slot may need it.
func (c *command) captureWrite(write storepb.Write, timestamp uint64) {
	if !c.isCaptured(timestamp) {
		return
	}
	record := &c.captured
	if record.Timestamp != timestamp || len(record.Changes) >= changeRecordBytes {
		c.flushCapturedWrites()
	}
	record.Timestamp, record.lastOffset = timestamp, len(record.Changes)
	record.Changes = storepb.AppendChange(record.Changes, write)
}

func (c *command) isCaptured(timestamp uint64) bool {
	capture := c.group.state.Capture
	return capture.GetIsEnabled() && timestamp > capture.TruncatedThrough
}

func (v committedVersions) RecordEarlierWrite(kind storepb.WriteKind, timestamp uint64) {
	if v.isCaptured(timestamp) {
		storepb.SetFirstKind(v.captured.Changes[v.captured.lastOffset:], kind)
	}
}

func (c *command) flushCapturedWrites() {
	record := &c.captured
	if len(record.Changes) == 0 {
		return
	}
	c.name = binary.BigEndian.AppendUint32(appendUint64s(c.name[:0], record.Timestamp, c.position.Term, c.position.Index), record.number)
	c.batch.PutWideRecord(c.group.getSpace(spaceChanges), c.name, nil, record.Changes)
	record.number++
	record.Changes = record.Changes[:0]
	if cap(record.Changes) > 4*changeRecordBytes {
		record.Changes = nil
	}
}

// endCapture completes the change log in the batch of a command.
func (c *command) endCapture() {
	c.flushCapturedWrites()
	c.captured.number = 0
}

func isNewerCapture(settings, stored *storepb.CaptureSettings) bool {
	return cmp.Or(cmp.Compare(settings.GetGeneration(), stored.GetGeneration()), cmp.Compare(settings.GetTruncatedThrough(), stored.GetTruncatedThrough())) > 0
}

// NeedsCaptureSettings reports whether logging settings would have an effect. An idle group logs no truncation.
func (g *Group) NeedsCaptureSettings(settings *storepb.CaptureSettings) bool {
	stored := g.view.Load().state.Capture
	if !isNewerCapture(settings, stored) {
		return false
	}
	if settings.Generation != stored.GetGeneration() {
		return settings.IsEnabled || stored.GetIsEnabled()
	}
	return g.MayHaveChanges(settings.TruncatedThrough)
}

// MayHaveChanges reports whether the change log may have a commit at or below timestamp.
func (g *Group) MayHaveChanges(timestamp uint64) bool {
	stored := g.view.Load().state.Capture
	return stored.GetIsEnabled() && stored.TruncatedThrough < min(timestamp, g.GetNewestTimestamp())
}

func (c *command) setCapture(settings *storepb.CaptureSettings) *storepb.Outcome {
	stored := c.group.state.Capture
	if !isNewerCapture(settings, stored) {
		return nil
	}
	state := c.editState()
	state.Capture, state.CaptureIndex = settings, c.position.Index
	end := uint64(math.MaxUint64)
	if settings.IsEnabled {
		end = settings.TruncatedThrough + 1
	}
	c.deleteRecords(spaceChanges, appendUint64s(nil, stored.GetTruncatedThrough()), appendUint64s(nil, end))
	return nil
}

// DescribeChangeLog returns the settings of the change log, unless they are newer than applied, and the size of its files.
func (g *Group) DescribeChangeLog(appliedIndex uint64) (settings *storepb.CaptureSettings, sizeBytes uint64) {
	state := g.view.Load().state
	if !state.Capture.GetIsEnabled() || state.CaptureIndex > appliedIndex {
		return nil, 0
	}
	return state.Capture, g.engine.db.EstimateRecordBytes(g.getSpace(spaceChanges), appendUint64s(nil, state.Capture.TruncatedThrough+1))
}

// ReadChanges returns a page of the change log. It is complete, since a snapshot has resolved all commits up to its timestamp.
func (s *Snapshot) ReadChanges(request *storepb.ReadChangesRequest) (*storepb.ReadChangesReply, error) {
	group := s.view.group
	if capture := s.view.state.Capture; !capture.GetIsEnabled() || capture.TruncatedThrough > request.After || request.Through > s.timestamp {
		return nil, sqlerror.Newf(pgerrcode.ObjectNotInPrerequisiteState,
			"the change log of group %d does not have the commits from timestamp %d to %d", group.id, request.After+1, request.Through)
	}
	const timestampBytes = 8
	start := request.ResumeKey
	if len(start) == 0 {
		start = appendUint64s(nil, request.After+1)
	}
	// A re-formed group may have resolved a commit again, in other records. One with the same log position has the same predecessors.
	isContinuous := len(start) == timestampBytes
	reply, lastTimestamp := &storepb.ReadChangesReply{}, uint64(0)
	s.delta.ScanRecords(group.getSpace(spaceChanges), start, appendUint64s(nil, request.Through+1), func(name, changes []byte) bool {
		timestamp := binary.BigEndian.Uint64(name)
		isContinuous = isContinuous || bytes.Equal(name, start)
		switch {
		case len(reply.Records) < max(int(request.MaxBytes), 1):
			reply.Records = storepb.AppendChangeRecord(reply.Records, storepb.ChangeRecord{Timestamp: timestamp, Changes: changes})
		case timestamp == lastTimestamp:
			reply.ResumeKey = bytes.Clone(name)
		default:
			reply.ResumeKey = bytes.Clone(name[:timestampBytes])
		}
		lastTimestamp = timestamp
		return reply.ResumeKey == nil
	})
	if err := s.delta.Err(); err != nil || isContinuous {
		return reply, err
	}
	return nil, sqlerror.Newf(pgerrcode.SerializationFailure, "group %d was re-formed while its change log was read", group.id)
}
