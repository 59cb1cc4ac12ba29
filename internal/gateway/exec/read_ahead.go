package exec

// rebalanceIntervalDivisor gives the part of the budget that flows through the lookups between two divisions
// of the read-ahead. A page never reaches it.
const rebalanceIntervalDivisor = 4

// updateReadAhead divides three quarters of the memory that sorts and tables leave among the lookups.
//
// Rows pass every stage at the same rate, and each stage must hold them for a round trip. So the rate is
// highest when each has memory in proportion to the bytes that flow through it, which joins make very uneven.
// An eighth is divided evenly, so that a stage whose flow rises is not starved.
func (b *budget) updateReadAhead() {
	lookupCount, weightSum := 0, 0
	for _, m := range b.stages {
		if m.isLookup && m.capacityBytes > 0 {
			lookupCount++
			weightSum += m.weight
		}
	}
	totalBytes := b.unbufferedBytes - b.unbufferedBytes/4
	if weightSum > 0 && b.unbufferedBytes > b.limitBytes-b.limitBytes/16 {
		// Much has flowed and no buffer has grown, so the query streams.
		totalBytes = b.unbufferedBytes - b.unbufferedBytes/8
	}
	evenBytes := totalBytes / max(lookupCount, 1)
	for _, m := range b.stages {
		m.readAheadBytes = evenBytes
		if weightSum > 0 {
			m.readAheadBytes = evenBytes/8 + int(0.875*float64(totalBytes)*float64(m.weight)/float64(weightSum))
		}
	}
}

// recordFlow counts bytes that a lookup has held for a round trip and has now released.
func (m *stageMemory) recordFlow(byteCount int) {
	b := m.budget
	m.flowBytes += byteCount
	b.flowBytes += byteCount
	if b.flowBytes < b.limitBytes/rebalanceIntervalDivisor {
		return
	}
	b.flowBytes = 0
	for _, other := range b.stages {
		other.weight = other.weight*3/4 + other.flowBytes
		other.flowBytes = 0
	}
	b.updateReadAhead()
	b.releaseUnusedCapacity()
}
