package replication

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/replication/logstore"
)

// epochShift is the number of low bits of a Raft term that count the elections
// within one group epoch.
const epochShift = 32

// Position identifies one log entry of a group. The high 32 bits of Term are
// the group epoch. The zero Position precedes every entry.
type Position struct {
	Term  uint64
	Index uint64
}

// FirstPosition is that of the first entry of a new group.
var FirstPosition = Position{Term: 1 << epochShift, Index: 1}

// Epoch returns the group epoch in which the entry was created.
func (p Position) Epoch() uint32 { return getEpoch(p.Term) }

// Covers reports whether a replica that has applied p has applied required.
func (p Position) Covers(required Position) bool {
	return p.Term >= required.Term && p.Index >= required.Index
}

// Less orders positions by term and then by index, as Raft orders logs.
func (p Position) Less(other Position) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

// String formats the position as epoch.election/index.
func (p Position) String() string {
	return fmt.Sprintf("%d.%d/%d", p.Epoch(), uint32(p.Term), p.Index)
}

func getEpoch(term uint64) uint32 { return uint32(term >> epochShift) }

func getFirstTerm(epoch uint32) uint64 { return uint64(epoch) << epochShift }

func (p Position) encode() *replicationpb.LogPosition {
	return &replicationpb.LogPosition{Term: p.Term, Index: p.Index}
}

func decodePosition(position *replicationpb.LogPosition) Position {
	return Position{Term: position.GetTerm(), Index: position.GetIndex()}
}

func getLastPosition(log *logstore.Log) Position {
	term, index := log.GetLast()
	return Position{Term: term, Index: index}
}

func getEntryPosition(entry *raftpb.Entry) Position {
	return Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
}
