// Package metapb defines meta's records, calls and log entries.
package metapb

import "time"

// HeartbeatInterval is the period of store and gateway heartbeats.
const HeartbeatInterval = time.Second

// GetEpoch returns the group epoch of the position.
func (p *Position) GetEpoch() uint32 { return uint32(p.GetTerm() >> 32) }

// Covers reports whether a replica that has applied p has also applied other.
func (p *Position) Covers(other *Position) bool {
	return p.GetTerm() >= other.GetTerm() && p.GetIndex() >= other.GetIndex()
}
