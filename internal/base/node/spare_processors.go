package node

import (
	"math"
	"time"
)

const (
	processorsPerBusyCore  = 3
	spareProcessorDuration = time.Second
)

// processorFloor is the least GOMAXPROCS after machine.RequestSpareProcessors. Writes arrive in waves and wait for a processor some
// twenty times, so a count that fits their mean load leaves cores idle. See journal/decisions/checkout-throughput.md.
type processorFloor struct {
	count             int
	remainingDuration time.Duration
}

// update returns the floor for the next interval.
func (f *processorFloor) update(load processorLoad, isRequested bool) int {
	neededCount := 0
	if isRequested {
		neededCount = int(math.Ceil(processorsPerBusyCore * load.busyCoreCount))
	}
	if f.remainingDuration -= load.duration; f.remainingDuration <= 0 || neededCount >= f.count {
		f.count, f.remainingDuration = neededCount, spareProcessorDuration
	}
	return f.count
}

// bulkProcessorCount covers the bulk goroutines that run at once: one that applies a log, a flush, a compaction and a merge.
const bulkProcessorCount = 4

// bulkProcessors adds to GOMAXPROCS after machine.RequestBulkProcessors. Go lets a goroutine keep its processor for 10 ms, and
// polls no socket while all are taken. The kernel instead prefers a thread that has slept. See journal/decisions/bulk-pacing.md.
type bulkProcessors struct{ remainingDuration time.Duration }

// update returns the number of added processors for the next interval.
func (b *bulkProcessors) update(load processorLoad, isRequested bool) int {
	b.remainingDuration -= load.duration
	if isRequested {
		b.remainingDuration = spareProcessorDuration
	}
	if b.remainingDuration <= 0 {
		return 0
	}
	return bulkProcessorCount
}
