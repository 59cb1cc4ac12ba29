package replication

import "fmt"

// epochShift is the number of low bits of a Raft term that count the elections
// within one group epoch.
const epochShift = 32

// Position identifies one log entry of a group. The high 32 bits of Term are
// the group epoch. The zero Position precedes every entry.
type Position struct {
	Term  uint64
	Index uint64
}

// Epoch returns the group epoch in which the entry was created.
func (p Position) Epoch() uint32 { return uint32(p.Term >> epochShift) }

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
