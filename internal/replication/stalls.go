package replication

import (
	"slices"
	"sort"
	"time"
)

// A node under a CPU quota, or with a disk that blocks now and then, is fast in most samples. So its stalls are counted
// (journal/decisions/intermittent-slowness.md).
const (
	stallWindow = 30 * time.Second
	// shortStallWindow finds frequent stalls before they outnumber the ordinary ones of stallWindow.
	shortStallWindow = stallWindow / 4
	// Stalls recur if a window has minStallCount more than stallCountFactor times the usual number.
	minStallCount    = 6
	stallCountFactor = 3
)

type stall struct {
	endTime  time.Time
	duration time.Duration
}

// stallHistory holds the stalls that ended within stallWindow, oldest first.
type stallHistory []stall

// record adds a stall that has just ended. Those that overlap are one, since a long pause delays several samples.
func (h *stallHistory) record(duration time.Duration) {
	h.expire()
	if last := len(*h) - 1; last >= 0 && time.Since((*h)[last].endTime) < duration {
		duration, *h = max(duration, (*h)[last].duration), (*h)[:last]
	}
	*h = append(*h, stall{time.Now(), duration})
}

func (h *stallHistory) expire() { *h = h.listWithin(stallWindow) }

func (h stallHistory) listWithin(window time.Duration) stallHistory {
	return h[sort.Search(len(h), func(i int) bool { return time.Since(h[i].endTime) <= window }):]
}

func (h stallHistory) getCount() int { return len(h) }

func (h stallHistory) sumDurations() (total time.Duration) {
	for _, s := range h {
		total += s.duration
	}
	return total
}

// getRecurringDuration returns the upper quartile of the stalls if they still recur, beside usualCount in other histories, and otherwise 0.
func (h stallHistory) getRecurringDuration(usualCount int) time.Duration {
	if len(h) < minStallCount+stallCountFactor*usualCount || time.Since(h[len(h)-1].endTime) > recoveryDelay {
		return 0
	}
	durations := make([]time.Duration, len(h))
	for i := range h {
		durations[i] = h[i].duration
	}
	slices.Sort(durations)
	return durations[len(durations)*3/4]
}
