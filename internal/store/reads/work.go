package reads

import (
	"time"
)

// Work is estimated in nanoseconds, generously. The estimate decides when the clock is read.
const (
	entryCost     = 100
	pageCost      = 2000
	deltaSeekCost = 5000
	// A program is assumed to pass over the value once for every programBytesPerPass of its length.
	programBytesPerPass = 64
	// clockInterval is the work between two readings of the clock.
	clockInterval = 200_000
	// A request leaves a shared goroutine after both maxSharedWork and maxSharedTime. The clock alone
	// would demote a small request whose thread was descheduled.
	maxSharedWork = 1_000_000
	maxSharedTime = 500 * time.Microsecond
	// maxSharedEntryBytes is the size of the largest entry or page that a shared goroutine handles.
	maxSharedEntryBytes = 256 << 10
	// maxDeltaReadTime is the time for which a shared goroutine may wait for Pebble's files.
	maxDeltaReadTime = 500 * time.Microsecond
)

// dedicatedGoroutine is a goroutine that has only one request, and so may wait.
type dedicatedGoroutine interface {
	// readPages returns when the device has read the request's page set.
	readPages() error
	// yieldIfDue lets other work run, and reports whether the request should end at the next key.
	yieldIfDue() (isExpired bool, err error)
	// reserveMemory precedes the handling of a page or an entry above maxSharedEntryBytes.
	reserveMemory(size int) error
}

// scheduling is what an executor's goroutine permits.
type scheduling struct {
	// dedicated is nil if other requests wait for the goroutine.
	dedicated dedicatedGoroutine
	// admission applies only without dedicated.
	admission *deviceAdmission
	// mayBlock permits any read of the delta. isDeltaSlow reports that other executors have waited for it.
	mayBlock, isDeltaSlow bool

	// work is the estimate for the current request. The clock is read when it reaches nextCheckWork.
	work, nextCheckWork int
	lastEntryCost       int
	firstCheckAt        time.Time
	// largestValueBytes is exact only above maxSharedEntryBytes.
	largestValueBytes int
}

func (s *scheduling) startRequest() {
	s.work, s.nextCheckWork = 0, clockInterval
	s.firstCheckAt = time.Time{}
}

// chargeEntry precedes the filtering of an entry, and counts its key.
func (e *executor) chargeEntry(value []byte) error {
	r, s := e.request, &e.scheduling
	r.budget.countKeys(1)
	cost := entryCost + len(value)/4
	if programLength := len(r.header.Program); programLength > 0 {
		cost += programLength + len(value)*(1+programLength/programBytesPerPass)
	}
	s.work += cost
	s.lastEntryCost = cost
	if s.work < s.nextCheckWork && len(value) <= maxSharedEntryBytes {
		return nil
	}
	s.largestValueBytes = max(s.largestValueBytes, len(value))
	if err := s.admitSize(len(value)); err != nil {
		return err
	}
	isExpired, err := s.checkClock(cost)
	if isExpired {
		r.budget.keyCount = 0
	}
	return err
}

// chargeSkippedEntries counts entries that were rejected undecoded, and are assumed to resemble the last one.
func (e *executor) chargeSkippedEntries(count int) {
	e.request.budget.countKeys(count)
	e.scheduling.work += count * (e.scheduling.lastEntryCost - entryCost)
}

// admitSize precedes the handling of a page or an entry.
func (s *scheduling) admitSize(size int) error {
	switch {
	case size <= maxSharedEntryBytes:
		return nil
	case s.dedicated == nil:
		return errIsLong
	}
	return s.dedicated.reserveMemory(size)
}

func (s *scheduling) checkClock(nextCost int) (isExpired bool, err error) {
	s.nextCheckWork = s.work + clockInterval
	switch {
	case s.dedicated != nil:
		return s.dedicated.yieldIfDue()
	case nextCost > maxSharedWork:
		return false, errIsLong
	case s.firstCheckAt.IsZero():
		s.firstCheckAt = time.Now()
	case s.work > maxSharedWork && time.Since(s.firstCheckAt) > maxSharedTime:
		return false, errIsLong
	}
	return false, nil
}
