package replication

import (
	"bytes"

	"go.etcd.io/raft/v3/raftpb"

	"ordex.invalid/ordex.git/internal/base/varint"
	"ordex.invalid/ordex.git/internal/replication/logstore"
)

// Raft messages and heartbeats are sequences of varints. Protocol Buffers would
// allocate each of a Raft message's optional fields separately.

// messageFields holds the scalar fields of a Raft message.
type messageFields struct {
	messageType                                  raftpb.MessageType
	to, from, term, logTerm, index, commit, hint uint64
	reject                                       bool
}

// newMessage allocates a message and its scalar fields together.
func newMessage(fields messageFields) *raftpb.Message {
	holder := &struct {
		message raftpb.Message
		messageFields
	}{messageFields: fields}
	m := &holder.message
	m.Type = &holder.messageType
	m.To = &holder.to
	m.From = &holder.from
	m.Term = &holder.term
	m.LogTerm = &holder.logTerm
	m.Index = &holder.index
	m.Commit = &holder.commit
	m.RejectHint, m.Reject = &holder.hint, &holder.reject
	return m
}

func encodeBool(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}

// encodeRaftMessage appends m up to the data of its last entry, which it returns without a copy. A wide entry is alone in its message.
func encodeRaftMessage(buffer []byte, groupID uint32, m *raftpb.Message) (head, lastData []byte) {
	buffer = varint.Append(buffer, uint64(groupID), uint64(m.GetType()), m.GetTo(), m.GetFrom(), m.GetTerm(),
		m.GetLogTerm(), m.GetIndex(), m.GetCommit(), m.GetRejectHint(), encodeBool(m.GetReject()))
	buffer = varint.AppendBytes(buffer, m.GetContext())
	for _, entry := range m.GetEntries() {
		buffer = varint.Append(append(buffer, lastData...), entry.GetTerm(), uint64(entry.GetType()), uint64(len(entry.GetData())))
		lastData = entry.GetData()
	}
	return buffer, lastData
}

// decodeRaftMessage returns a message that does not refer to payload.
func decodeRaftMessage(payload []byte) (groupID uint32, m *raftpb.Message, err error) {
	reader := varint.NewReader(payload)
	groupID = reader.ReadUint32()
	m = newMessage(messageFields{
		messageType: raftpb.MessageType(reader.ReadUint32()), to: reader.ReadUint64(), from: reader.ReadUint64(),
		term: reader.ReadUint64(), logTerm: reader.ReadUint64(), index: reader.ReadUint64(),
		commit: reader.ReadUint64(), hint: reader.ReadUint64(), reject: reader.ReadUint64() != 0,
	})
	m.Context = bytes.Clone(reader.ReadBytes())
	if reader.Len() > 0 {
		reader = varint.NewReader(bytes.Clone(reader.ReadFixed(uint64(reader.Len()))))
	}
	for index := m.GetIndex() + 1; reader.Len() > 0; index++ {
		m.Entries = append(m.Entries, logstore.NewEntry(reader.ReadUint64(), index, raftpb.EntryType(reader.ReadUint32()), reader.ReadBytes()))
	}
	return groupID, m, reader.Err()
}

// heartbeat is one group's part of a heartbeat message, or of its acknowledgment.
type heartbeat struct {
	groupID              uint32
	leaderID, followerID uint64
	term                 uint64
	// round is the leader's latest ReadIndex round.
	round uint64
	// committed is a committed position, or zero.
	committed Position
	// isIdle announces that the next heartbeat comes after idleIntervalTicks.
	isIdle            bool
	latencySlackTicks int64
	// The remaining fields are set by the follower, in the acknowledgment.
	hasSlowDisk   bool
	hasSteadyDisk bool
	isCongested   bool
	diskLevel     diskLevel
	headroomBytes uint64
	memoryPercent uint32
}

func (b heartbeat) appendTo(buffer []byte) []byte {
	return varint.Append(buffer, uint64(b.groupID), b.leaderID, b.followerID, b.term, b.round, b.committed.Term, b.committed.Index,
		encodeBool(b.isIdle), encodeBool(b.hasSlowDisk)|encodeBool(b.hasSteadyDisk)<<1|encodeBool(b.isCongested)<<2,
		uint64(b.diskLevel), b.headroomBytes, uint64(b.memoryPercent), uint64(b.latencySlackTicks))
}

func readHeartbeat(reader *varint.Reader) heartbeat {
	b := heartbeat{
		groupID: reader.ReadUint32(), leaderID: reader.ReadUint64(), followerID: reader.ReadUint64(), term: reader.ReadUint64(),
		round: reader.ReadUint64(), committed: Position{Term: reader.ReadUint64(), Index: reader.ReadUint64()}, isIdle: reader.ReadUint64() != 0,
	}
	flags := reader.ReadUint64()
	b.hasSlowDisk, b.hasSteadyDisk = flags&1 != 0, flags&2 != 0
	b.isCongested = flags&4 != 0
	b.diskLevel, b.headroomBytes = reader.ReadUint32(), reader.ReadUint64()
	b.memoryPercent, b.latencySlackTicks = reader.ReadUint32(), int64(reader.ReadUint32())
	return b
}
