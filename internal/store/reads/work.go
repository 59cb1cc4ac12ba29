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
	// maxBlockWork bounds the estimate for a block, which is that of its rows.
	maxBlockWork = 4 * clockInterval
	// A request leaves a shared goroutine after both maxSharedWork and maxSharedTime. The clock alone
	// would demote a small request whose thread was descheduled.
	maxSharedWork = 1_000_000
	maxSharedTime = 500 * time.Microsecond
	// maxSharedEntryBytes is the size of the largest entry or page that a shared goroutine handles.
	maxSharedEntryBytes = 256 << 10
	// The setup of a program above maxSmallProgramBytes can take a large part of a request's time.
	maxSmallProgramBytes = 4 << 10
	// maxDeltaReadTime is the time for which a shared goroutine may wait for Pebble's files.
	maxDeltaReadTime = 500 * time.Microsecond
)

// dedicatedGoroutine is a goroutine that has only one request, and so may wait.
type dedicatedGoroutine interface {
	// readPages returns when the device has read the request's page set.
	readPages() error
	// yieldIfDue lets other work run.
	yieldIfDue() error
	// isExpired reports whether the request should end at the next key. wasSetup means that the
	// request that continues it would repeat the work since the last call.
	isExpired(wasSetup bool) bool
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
	// setupStepCount is the evaluator's at the last reading of the clock, or -1.
	setupStepCount int
	// largestValueBytes is exact only above maxSharedEntryBytes.
	largestValueBytes int
}

func (s *scheduling) startRequest() {
	s.work, s.nextCheckWork = 0, clockInterval
	s.firstCheckAt = time.Time{}
	s.setupStepCount = -1
}

// CheckInterrupt runs within a long evaluation of a filter. A request expires only between keys, so that it makes progress.
func (s *scheduling) CheckInterrupt() error {
	if s.dedicated == nil {
		return errIsLong
	}
	s.nextCheckWork = 0
	return s.dedicated.yieldIfDue()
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
	if err := s.admitSize(len(value)); err != nil {
		return err
	}
	s.nextCheckWork = s.work + clockInterval
	if s.dedicated == nil {
		return s.checkSharedTime(cost)
	}
	if err := s.dedicated.yieldIfDue(); err != nil {
		return err
	}
	previousCount := s.setupStepCount
	s.setupStepCount = e.evaluator.CountSetupSteps()
	if s.dedicated.isExpired(s.setupStepCount != previousCount && len(r.header.Program) > maxSmallProgramBytes) {
		r.budget.keyCount = 0
	}
	return nil
}

// chargeConsumedRows counts the rows of a block, which are assumed to resemble the last entry.
func (e *executor) chargeConsumedRows(count int) {
	e.statistics.blockKeyCount += count
	e.request.budget.countKeys(count)
	e.scheduling.work += count * (e.scheduling.lastEntryCost - entryCost)
}

// admitSize precedes the handling of a page or an entry.
func (s *scheduling) admitSize(size int) error {
	if size <= maxSharedEntryBytes {
		return nil
	}
	s.largestValueBytes = max(s.largestValueBytes, size)
	if s.dedicated == nil {
		return errIsLong
	}
	return s.dedicated.reserveMemory(size)
}

// checkSharedTime returns errIsLong if the request must leave its shared goroutine.
func (s *scheduling) checkSharedTime(nextCost int) error {
	switch {
	case nextCost > maxSharedWork:
		return errIsLong
	case s.firstCheckAt.IsZero():
		s.firstCheckAt = time.Now()
	case s.work > maxSharedWork && time.Since(s.firstCheckAt) > maxSharedTime:
		return errIsLong
	}
	return nil
}
