// Package feed carries meta's state to the gateways.
//
// Meta and every gateway hold a View and change it with the same events, so they agree by
// construction. Meta encodes each event once, into a bounded Log. A snapshot request names the
// gateway's timestamp, and the reply is a copy of the log's tail, so its cost does not depend on the
// size of the cluster. A gateway that is behind the log gets the complete view.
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
	"sort"

	"google.golang.org/protobuf/proto"

	"ordex/internal/meta/metapb"
)

const (
	eventCommit byte = iota + 1
	eventUpdate
)

// maxLogBytes is the size at which a log drops its older half.
const maxLogBytes = 16 << 20

// Log holds the encoded events of the most recent timestamps. Events are added in timestamp order,
// and every timestamp has at least one.
type Log struct {
	// base is the timestamp before the first event.
	base uint64
	// offsets[i] is the offset in data of the first event of timestamp base+i+1.
	offsets []int
	data    []byte
}

// NewLog returns an empty log whose first event will follow timestamp.
func NewLog(timestamp uint64) *Log { return &Log{base: timestamp} }

// AddCommit adds the event of a commit.
func (l *Log) AddCommit(timestamp uint64, commit *metapb.Commit) {
	l.beginTimestamp(timestamp)
	data := binary.AppendUvarint(append(l.data, eventCommit), timestamp)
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
	l.data = data
}

// AddUpdate adds the event of an update.
func (l *Log) AddUpdate(timestamp uint64, update *metapb.Update) (err error) {
	l.beginTimestamp(timestamp)
	l.data, err = appendUpdate(l.data, timestamp, update)
	return err
}

func appendUpdate(data []byte, timestamp uint64, update *metapb.Update) ([]byte, error) {
	data = binary.AppendUvarint(append(data, eventUpdate), timestamp)
	data = binary.AppendUvarint(data, uint64(proto.Size(update)))
	return proto.MarshalOptions{}.MarshalAppend(data, update)
}

func (l *Log) beginTimestamp(timestamp uint64) {
	if timestamp <= l.base+uint64(len(l.offsets)) {
		return
	}
	l.offsets = append(l.offsets, len(l.data))
	if len(l.data) < maxLogBytes {
		return
	}
	droppedCount := sort.SearchInts(l.offsets, len(l.data)-maxLogBytes/2)
	droppedBytes := l.offsets[droppedCount]
	l.base += uint64(droppedCount)
	l.data = l.data[:copy(l.data, l.data[droppedBytes:])]
	l.offsets = l.offsets[:copy(l.offsets, l.offsets[droppedCount:])]
	for i := range l.offsets {
		l.offsets[i] -= droppedBytes
	}
}

// AppendReply appends the reply that brings a gateway from since to view, which is at the end of the
// log. It returns false if the log does not reach back to since, or if since is 0.
func (l *Log) AppendReply(buffer []byte, since uint64, view *View, clusterID uint64) ([]byte, bool) {
	if since == 0 || since < l.base {
		return buffer, false
	}
	buffer = appendHeader(buffer, view, clusterID)
	if skipped := since - l.base; skipped < uint64(len(l.offsets)) {
		buffer = append(buffer, l.data[l.offsets[skipped]:]...)
	}
	return buffer, true
}

// AppendCompleteReply appends the reply that brings any gateway to view.
func AppendCompleteReply(buffer []byte, view *View, clusterID uint64) ([]byte, error) {
	return appendUpdate(appendHeader(buffer, view, clusterID), view.Timestamp, view.BuildCompleteUpdate())
}

func appendHeader(buffer []byte, view *View, clusterID uint64) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, view.Timestamp)
	buffer = binary.LittleEndian.AppendUint64(buffer, view.GCWatermark)
	return binary.LittleEndian.AppendUint64(buffer, clusterID)
}
