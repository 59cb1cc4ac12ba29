// Package feed carries meta's state to the gateways.
//
// Meta and every gateway hold a View and change it with the same events, so they agree by
// construction. Meta encodes each event once, into a bounded Log. A snapshot request names the
// gateway's timestamp, and the reply is a copy of the log's tail, so its cost does not depend on the
// size of the cluster. A gateway that is behind the log gets the complete view, as a stream if
// it exceeds a frame.
//
//	request: timestamp (fixed64), has witnesses (byte)
//	claim:   term (fixed64), counted Raft IDs (fixed64); it precedes the reply
//	reply:   timestamp, GC watermark, cluster ID (fixed64 each), events
//	event:   type (byte), timestamp (uvarint), then
//	         commit: counted lists of positions, index IDs (uvarints) and prefix hashes (fixed64)
//	         update: length (uvarint), metapb.Update
package feed

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/transport"
)

const (
	eventCommit byte = iota + 1
	eventUpdate
)

const (
	// maxLogBytes is the size above which a log drops its oldest segments.
	maxLogBytes = 16 << 20
	// maxReplyBytes leaves room in a frame for the claim and the header.
	maxReplyBytes = transport.MaxPayloadBytes - 256
	// segmentBytes is the size at which a segment ends. One buffer for the whole log would be copied
	// whenever it grows, which stops all members at the same commit (journal/measurements/soak.md).
	segmentBytes = 128 << 10
)

// Log holds the encoded events of the most recent timestamps. Events are added in timestamp order,
// and every timestamp has at least one.
type Log struct {
	// closed precede current, and have closedBytes of data.
	closed      []segment
	closedBytes int
	current     segment
}

// segment holds the events of consecutive timestamps.
type segment struct {
	// base is the timestamp before the first event.
	base uint64
	// offsets[i] is the offset in data of the first event of timestamp base+i+1.
	offsets []int
	data    []byte
}

func (s *segment) getLastTimestamp() uint64 { return s.base + uint64(len(s.offsets)) }

// getEventsAfter returns those of the segment's events that follow since.
func (s *segment) getEventsAfter(since uint64) []byte {
	if skipped := max(since, s.base) - s.base; skipped < uint64(len(s.offsets)) {
		return s.data[s.offsets[skipped]:]
	}
	return nil
}

// NewLog returns an empty log whose first event will follow timestamp.
func NewLog(timestamp uint64) *Log { return &Log{current: segment{base: timestamp}} }

// AddCommit adds the event of a commit.
func (l *Log) AddCommit(timestamp uint64, commit *metapb.Commit) {
	l.beginTimestamp(timestamp)
	data := binary.AppendUvarint(append(l.current.data, eventCommit), timestamp)
	data = binary.AppendUvarint(data, uint64(len(commit.Positions)))
	for _, position := range commit.Positions {
		data = binary.AppendUvarint(data, uint64(position.GroupId))
		data = binary.AppendUvarint(data, position.Term)
		data = binary.AppendUvarint(data, position.Index)
	}
	data = binary.AppendUvarint(data, uint64(len(commit.WrittenIndexIds)))
	for _, indexID := range commit.WrittenIndexIds {
		data = binary.AppendUvarint(data, uint64(indexID))
	}
	data = binary.AppendUvarint(data, uint64(len(commit.WrittenPrefixHashes)))
	for _, hash := range commit.WrittenPrefixHashes {
		data = binary.LittleEndian.AppendUint64(data, hash)
	}
	l.current.data = data
}

// AddUpdate adds the event of an update.
func (l *Log) AddUpdate(timestamp uint64, update *metapb.Update) (err error) {
	l.beginTimestamp(timestamp)
	l.current.data, err = appendUpdate(l.current.data, timestamp, update)
	return err
}

func appendUpdate(data []byte, timestamp uint64, update *metapb.Update) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(appendUpdatePrefix(data, timestamp, update), update)
}

func appendUpdatePrefix(data []byte, timestamp uint64, update *metapb.Update) []byte {
	data = binary.AppendUvarint(append(data, eventUpdate), timestamp)
	return binary.AppendUvarint(data, uint64(proto.Size(update)))
}

func (l *Log) beginTimestamp(timestamp uint64) {
	if timestamp <= l.current.getLastTimestamp() {
		return
	}
	if len(l.current.data) >= segmentBytes {
		l.closeSegment()
	}
	l.current.offsets = append(l.current.offsets, len(l.current.data))
}

func (l *Log) closeSegment() {
	l.closed, l.closedBytes = append(l.closed, l.current), l.closedBytes+len(l.current.data)
	for l.closedBytes > maxLogBytes-segmentBytes {
		l.closedBytes -= len(l.closed[0].data)
		l.closed = slices.Delete(l.closed, 0, 1)
	}
	// The last event usually fits in the extra capacity.
	l.current = segment{base: l.current.getLastTimestamp(), data: make([]byte, 0, segmentBytes+segmentBytes/16)}
}

// AppendReply appends the reply that brings a gateway from since to view, which is at the end of the
// log. It returns false if the log does not reach back to since, if since is 0, or if the reply exceeds a frame.
func (l *Log) AppendReply(buffer []byte, since uint64, view *View, clusterID uint64) ([]byte, bool) {
	base, firstIndex := l.current.base, len(l.closed)
	replyBytes := len(l.current.getEventsAfter(since))
	for since < base && firstIndex > 0 {
		firstIndex--
		base = l.closed[firstIndex].base
		replyBytes += len(l.closed[firstIndex].getEventsAfter(since))
	}
	if since == 0 || since < base || replyBytes > maxReplyBytes {
		return buffer, false
	}
	buffer = appendHeader(buffer, view, clusterID)
	for _, closed := range l.closed[firstIndex:] {
		buffer = append(buffer, closed.getEventsAfter(since)...)
	}
	return append(buffer, l.current.getEventsAfter(since)...), true
}

// AppendCompleteReply appends the reply that brings any gateway to view, or fails with metapb.ErrViewTooLarge.
func AppendCompleteReply(buffer []byte, view *View, clusterID uint64) ([]byte, error) {
	update := view.BuildCompleteUpdate()
	if proto.Size(update) > maxReplyBytes {
		return nil, metapb.ErrViewTooLarge
	}
	return appendUpdate(appendHeader(buffer, view, clusterID), view.Timestamp, update)
}

// SendCompleteReply is AppendCompleteReply for a view of any size. It passes buffer and the reply to send in
// chunks, and encodes one table at a time, so that many gateways can load a large catalog at once.
func SendCompleteReply(buffer []byte, view *View, clusterID uint64, send func(chunk []byte) error) (err error) {
	const chunkBytes = 1 << 20
	update := view.BuildCompleteUpdate()
	buffer = appendUpdatePrefix(appendHeader(buffer, view, clusterID), view.Timestamp, update)
	// Concatenated messages are a merged message.
	parts := []*metapb.Update{update}
	for table := range slices.Chunk(update.Tables, 1) {
		parts = append(parts, &metapb.Update{Tables: table})
	}
	update.Tables = nil
	for i, part := range parts {
		buffer, err = proto.MarshalOptions{}.MarshalAppend(buffer, part)
		if err != nil {
			return err
		}
		if len(buffer) < chunkBytes && i < len(parts)-1 {
			continue
		}
		for chunk := range slices.Chunk(buffer, chunkBytes) {
			if err := send(chunk); err != nil {
				return err
			}
		}
		buffer = buffer[:0]
	}
	return nil
}

func appendHeader(buffer []byte, view *View, clusterID uint64) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, view.Timestamp)
	buffer = binary.LittleEndian.AppendUint64(buffer, view.GCWatermark)
	return binary.LittleEndian.AppendUint64(buffer, clusterID)
}
