package reads

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"ordex.invalid/ordex.git/internal/base/transport"
)

const (
	// longRequestBytes is the memory of a long request without large entries: its page set, and its data in a span and in the reply.
	longRequestBytes = 2*maxPageSetSize + 2*maxDataBytes
	// Up to admittedPerCore requests of a class are admitted for each core, so that some can wait for the device.
	admittedPerCore = 4
	// A long request keeps a core for timeSlice, and the only core for singleCoreTimeSlice.
	timeSlice           = time.Millisecond
	singleCoreTimeSlice = 250 * time.Microsecond
)

// requestClass admits the long requests of one kind in order of arrival.
type requestClass struct {
	admissions *semaphore.Weighted
	// A request ends after it has run for maxRunTime.
	maxRunTime time.Duration
}

type requestKey struct {
	conn *transport.Conn
	id   uint64
}

// longScheduler divides cores and memory among long requests.
type longScheduler struct {
	// The classes are separate so that a large page does not queue behind scans.
	page, bulk requestClass
	cores      *semaphore.Weighted
	timeSlice  time.Duration
	// maxAdmittedTime ends a request that mostly waits for the device or for a core.
	maxAdmittedTime time.Duration
	// yielder is nil if other cores poll the network.
	yielder *yielder
	// largeEntryMemory has largeEntryBytes.
	largeEntryMemory *semaphore.Weighted
	largeEntryBytes  int64

	mutex         sync.Mutex
	cancellations map[requestKey]context.CancelFunc
}

func newLongScheduler(coreCount int, memoryBytes int64) (s *longScheduler, err error) {
	usedCoreCount := int64(max(coreCount*3/4, 1))
	admittedCount := max(min(memoryBytes/4/longRequestBytes, admittedPerCore*usedCoreCount), 2)
	s = &longScheduler{
		page:             requestClass{semaphore.NewWeighted(admittedCount), 10 * time.Millisecond},
		bulk:             requestClass{semaphore.NewWeighted(admittedCount), 50 * time.Millisecond},
		cores:            semaphore.NewWeighted(usedCoreCount),
		timeSlice:        timeSlice,
		maxAdmittedTime:  500 * time.Millisecond,
		largeEntryMemory: semaphore.NewWeighted(memoryBytes / 2),
		largeEntryBytes:  memoryBytes / 2,
		cancellations:    map[requestKey]context.CancelFunc{},
	}
	if coreCount == 1 {
		s.timeSlice = singleCoreTimeSlice
		s.yielder, err = newYielder()
	}
	return s, err
}

func (s *longScheduler) close() error {
	if s.yielder == nil {
		return nil
	}
	return s.yielder.close()
}

// registerRequest returns a context that ends with the connection, or with cancelRequest.
func (s *longScheduler) registerRequest(key requestKey) context.Context {
	ctx, cancel := context.WithCancel(key.conn.Context())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cancellations[key] = cancel
	return ctx
}

func (s *longScheduler) cancelRequest(key requestKey) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if cancel := s.cancellations[key]; cancel != nil {
		cancel()
		delete(s.cancellations, key)
	}
}
