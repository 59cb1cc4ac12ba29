package reads

import (
	"context"
	"errors"
	"time"

	"ordex.invalid/ordex.git/internal/base/bytepool"
	"ordex.invalid/ordex.git/internal/store/widerows"
)

const (
	// A large entry is in memory up to largeEntryCopyCount times: read, decoded, in a span, in the reply, and unsent.
	largeEntryCopyCount = 5
)

// longRequest is the dedicatedGoroutine of one request.
type longRequest struct {
	service  *Service
	request  *request
	ctx      context.Context
	class    *requestClass
	hasPages chan struct{}

	admittedAt time.Time
	// sliceStartedAt is zero while the request has no core.
	sliceStartedAt time.Time
	runTime        time.Duration
	// checked is the request's time at the last isExpired, and setup the part of that which was setup.
	checked, setup requestTime
	// reservedBytes of longScheduler.largeEntryMemory are less than neededBytes after errNeedsMemory.
	reservedBytes, neededBytes int64
	// wideRow is reserved for wideRowBytes, by waitForMemory.
	wideRow      widerows.Reservation
	wideRowBytes int
}

// requestTime is the time that a request has had a core, and that it has been admitted.
type requestTime struct{ running, admitted time.Duration }

// tryStartLongRequest continues r on a goroutine of its own, unless too many requests wait.
func (s *Service) tryStartLongRequest(r *request) bool {
	key := requestKey{r.conn, r.header.ID}
	l := &longRequest{service: s, request: r, ctx: s.long.registerRequest(key), class: &s.long.page, hasPages: make(chan struct{}, 1)}
	if r.header.Bulk {
		l.class = &s.long.bulk
	}
	r.path = max(r.path, pathLong)
	isStarted := s.tryDefer(func() { l.run(key) }, r)
	if !isStarted {
		s.long.cancelRequest(key)
	}
	return isStarted
}

func (l *longRequest) run(key requestKey) {
	r := l.request
	defer r.release()
	isAnswered, err := l.tryAnswer(key)
	for err == nil && !isAnswered {
		l.service.waitAndRestart(l.ctx, r)
		isAnswered, err = l.tryAnswer(key)
	}
	if err == nil {
		return
	}
	l.service.long.cancelRequest(key)
	if errors.Is(err, errCancelled) {
		cancelledReads.Inc()
	} else {
		r.closeConnection(err)
	}
}

// tryAnswer executes the request, and sends its reply unless that could improve by waiting.
func (l *longRequest) tryAnswer(key requestKey) (isAnswered bool, err error) {
	s, r := l.service, l.request
	if err := l.waitForAdmission(); err != nil {
		return false, err
	}
	defer l.releaseAdmission()
	buffer := bytepool.Acquire(min(r.header.MaxBytes, r.limits.DataBytes) + len(r.message))
	defer buffer.Release()
	r.reply = append(buffer.Data, r.reply...)
	defer r.releaseBuffers()
	if err := l.acquireCore(); err != nil {
		return false, err
	}
	if err := l.advance(); err != nil || r.shouldWait() {
		return false, err
	}
	// The gateway may reuse the ID as soon as it has the reply.
	s.long.cancelRequest(key)
	r.appendReply()
	r.conn.Flush()
	return true, nil
}

// advance waits for memory without an executor, whose cursor pins blocks of the delta that no budget covers.
func (l *longRequest) advance() error {
	for {
		e := l.service.acquireExecutor(scheduling{dedicated: l, mayBlock: true})
		err := e.advance(l.request)
		l.service.releaseExecutor(e)
		if !errors.Is(err, errNeedsMemory) {
			return err
		}
		if err := l.waitForMemory(); err != nil {
			return err
		}
	}
}

// waitForAdmission also waits until the connection can take a reply, so that a stalled gateway holds no admission.
func (l *longRequest) waitForAdmission() error {
	defer observeSince(admissionSeconds, time.Now())
	for l.class.admissions.Acquire(l.ctx, 1) == nil {
		if l.request.conn.CanBuffer(maxUnsentBytes) {
			l.admittedAt = time.Now()
			l.runTime, l.checked, l.setup = 0, requestTime{}, requestTime{}
			return nil
		}
		l.class.admissions.Release(1)
		if l.request.conn.WaitUntilCanBuffer(l.ctx, maxUnsentBytes) != nil {
			break
		}
	}
	return errCancelled
}

func (l *longRequest) releaseAdmission() {
	l.releaseCore()
	l.releaseMemory()
	l.wideRowBytes = 0
	l.class.admissions.Release(1)
}

func (l *longRequest) acquireCore() error {
	scheduler := l.service.long
	if l.request.header.Bulk && l.service.config.DB.Pacing.Wait(l.ctx, 0) != nil || scheduler.cores.Acquire(l.ctx, 1) != nil {
		return errCancelled
	}
	if scheduler.yielder != nil {
		scheduler.yielder.yield()
	}
	l.sliceStartedAt = time.Now()
	return nil
}

func (l *longRequest) releaseCore() {
	if !l.sliceStartedAt.IsZero() {
		sliceTime := time.Since(l.sliceStartedAt)
		if l.request.header.Bulk {
			l.service.config.DB.Pacing.Charge(sliceTime)
		}
		l.runTime += sliceTime
		l.sliceStartedAt = time.Time{}
		l.service.long.cores.Release(1)
	}
}

func (l *longRequest) yieldIfDue() error {
	if time.Since(l.sliceStartedAt) < l.service.long.timeSlice {
		return nil
	}
	l.releaseCore()
	return l.acquireCore()
}

// isExpired extends the limits by twice the setup, so that a scan spends at most half of its time on that.
func (l *longRequest) isExpired(wasSetup bool) bool {
	previous, elapsed := l.checked, requestTime{l.runTime, l.sliceStartedAt.Sub(l.admittedAt)}
	l.checked = elapsed
	if wasSetup {
		l.setup.running += elapsed.running - previous.running
		l.setup.admitted += elapsed.admitted - previous.admitted
		return false
	}
	return elapsed.running >= l.class.maxRunTime+2*l.setup.running || elapsed.admitted >= l.service.long.maxAdmittedTime+2*l.setup.admitted
}

func (l *longRequest) readPages() error {
	batch := &l.request.pages.batch
	batch.Owner = l
	l.service.devices.submitBatch(batch)
	l.releaseCore()
	// The device cannot cancel a read, so the buffers are in use until it has finished.
	<-l.hasPages
	return l.acquireCore()
}

func (l *longRequest) reserveMemory(size int) error {
	scheduler := l.service.long
	l.neededBytes = min(largeEntryCopyCount*int64(size), scheduler.largeEntryBytes)
	// A page is a little larger than its row, and that difference is not worth a second wait.
	if size >= widerows.MinBytes && size > l.wideRowBytes+l.wideRowBytes/4 {
		l.wideRowBytes = size
		return errNeedsMemory
	}
	if l.neededBytes <= l.reservedBytes {
		return nil
	}
	if !scheduler.largeEntryMemory.TryAcquire(l.neededBytes - l.reservedBytes) {
		return errNeedsMemory
	}
	l.reservedBytes = l.neededBytes
	return nil
}

func (l *longRequest) waitForMemory() error {
	// A request that waited while it held memory or a core could deadlock with another.
	l.releaseCore()
	l.releaseMemory()
	if l.service.long.largeEntryMemory.Acquire(l.ctx, l.neededBytes) != nil {
		return errCancelled
	}
	l.reservedBytes = l.neededBytes
	if l.wideRowBytes > 0 && l.service.node.WaitForBacklogSpace(l.ctx) != nil {
		return errCancelled
	}
	l.wideRow = l.service.config.WideRows.Reserve(l.wideRowBytes)
	return l.acquireCore()
}

func (l *longRequest) releaseMemory() {
	l.service.long.largeEntryMemory.Release(l.reservedBytes)
	l.reservedBytes = 0
	l.wideRow.Release()
}
