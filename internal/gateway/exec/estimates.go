package exec

import (
	"sync/atomic"
	"time"
)

const (
	// demandUnit is the demandFactor that asks for exactly the demand.
	demandUnit      = 1 << 16
	maxDemandFactor = 64 * demandUnit
	// demandGrowth is the share by which the first page grows after it was too small.
	demandGrowth = 0.2
	// rowReadTime is the CPU time of fetching one row, over the gateway and a store.
	rowReadTime = 2 * time.Microsecond
	// The bounds of the share of executions that need a second page, and its value when no read had to wait.
	minShortfallRate, maxShortfallRate, cachedShortfallRate = 0.005, 0.5, 0.05
)

// lookupEstimates is what the executions of one plan step learn for the following ones.
type lookupEstimates struct {
	// replyBytes is the mean reply size of a position.
	replyBytes atomic.Int64
	// demandFactor is the ratio of the first page to the demand, times demandUnit.
	demandFactor atomic.Int64
}

func (e *lookupEstimates) scaleDemand(rowCount int) int {
	return int((int64(rowCount)*e.demandFactor.Load() + demandUnit/2) / demandUnit)
}

// learnDemand adapts the first page of later executions to the rows that filters drop. The size settles
// where the rows that a larger page would waste take as long as the two round trips that it would save.
func (e *lookupEstimates) learnDemand(wasShort bool, pageRowCount int, roundTrip time.Duration) {
	factor := float64(e.demandFactor.Load())
	if wasShort {
		e.demandFactor.Store(int64(min(factor*(1+demandGrowth), maxDemandFactor)))
	} else if factor > demandUnit {
		rate := cachedShortfallRate
		if roundTrip > 0 {
			wastedTime := demandGrowth * float64(pageRowCount) * float64(rowReadTime)
			rate = min(max(wastedTime/float64(2*roundTrip), minShortfallRate), maxShortfallRate)
		}
		e.demandFactor.Store(int64(max(factor/(1+demandGrowth*rate/(1-rate)), demandUnit)))
	}
}
