package reads

import (
	"sync"
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/data/segment"
)

const (
	// maxDeviceBytes of page sets keep the device busy, and few enough buffers in use to stay in the CPU's caches.
	maxDeviceBytes = 3 << 19
	// maxDeviceWait is the age of the oldest queued request above which further ones are refused (I18).
	maxDeviceWait = 250 * time.Millisecond
	// typicalItemBytes converts the length of a message into an item count.
	typicalItemBytes = 16
)

// deviceAdmission bounds the page sets of the requests on shared goroutines. The other requests that need
// the device queue in order of arrival, without buffers.
type deviceAdmission struct {
	maxQueuedBytes atomic.Int64
	// deviceBytes is the size of the submitted page sets, and queuedBytes the memory of queue.
	deviceBytes, queuedBytes atomic.Int64

	mutex sync.Mutex
	queue []*request
}

// hasCapacity reports whether a request may submit reads without queueing.
func (a *deviceAdmission) hasCapacity() bool {
	return a.queuedBytes.Load() == 0 && a.deviceBytes.Load() < maxDeviceBytes
}

// tryEnqueue takes r over, unless the store is overloaded. The caller must call appendAdmitted afterwards.
func (a *deviceAdmission) tryEnqueue(r *request) bool {
	r.queuedAt = time.Now()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.queue) > 0 && (a.queuedBytes.Load() > a.maxQueuedBytes.Load() || r.queuedAt.Sub(a.queue[0].queuedAt) > maxDeviceWait) {
		return false
	}
	a.queuedBytes.Add(r.getMemorySize())
	a.queue = append(a.queue, r)
	return true
}

// appendAdmitted removes the queued requests for which the device has capacity.
func (a *deviceAdmission) appendAdmitted(requests []*request) []*request {
	if a.queuedBytes.Load() == 0 {
		return requests
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for size := a.deviceBytes.Load(); size < maxDeviceBytes && len(a.queue) > 0; a.queue = a.queue[1:] {
		r := a.queue[0]
		size += int64(min((len(r.message)/typicalItemBytes+1)*segment.UnitSize, maxPageSetSize))
		a.queuedBytes.Add(-r.getMemorySize())
		r.isAdmitted = true
		requests = append(requests, r)
	}
	return requests
}
