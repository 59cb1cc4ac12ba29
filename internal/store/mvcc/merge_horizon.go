package mvcc

import "ordex.invalid/ordex.git/internal/store/intents"

// MergeHorizons gives each key interval of a group its horizon: the highest timestamp at which no version can be added
// any more, and below which no read can start. So merges can follow a long resolution, and need not wait for its end.
type MergeHorizons struct {
	maxHorizon uint64
	// resolutions lower the horizons of only some keys.
	resolutions []intents.PendingWrites
}

// GetMergeHorizons returns the present horizons.
func (g *Group) GetMergeHorizons() MergeHorizons {
	horizons := MergeHorizons{maxHorizon: g.GetGCWatermark()}
	for _, pending := range g.intents.ListPendingWrites() {
		if pending.IsBounded() {
			horizons.resolutions = append(horizons.resolutions, pending)
		} else {
			horizons.maxHorizon = min(horizons.maxHorizon, pending.Snapshot)
		}
	}
	return horizons
}

// GetHorizon returns the horizon of [start, end).
func (h MergeHorizons) GetHorizon(start, end []byte) uint64 {
	horizon := h.maxHorizon
	for _, pending := range h.resolutions {
		if pending.MayOverlap(start, end) {
			horizon = min(horizon, pending.Snapshot)
		}
	}
	return horizon
}

// AwaitsResolution reports whether a resolution lowers the horizon of [start, end).
func (h MergeHorizons) AwaitsResolution(start, end []byte) bool {
	return h.GetHorizon(start, end) < h.maxHorizon
}
