package reads

import (
	"sync"
	"time"
	"unsafe"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/base/prefetch"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/store/intents"
)

// maxPooledRequestBytes is the buffer capacity above which a request is not reused.
const maxPooledRequestBytes = 64 << 10

// Limits bound one request, beyond the limits that it carries.
type Limits struct {
	// KeyCount is the number of keys to examine before the remaining items get readwire.Resume.
	KeyCount int
	// DataBytes caps the data of the reply, unless its first entry is larger.
	DataBytes int
}

// WaitConditions lists the reasons for which items of a request were answered with readwire.Unavailable,
// and would not be after some waiting.
type WaitConditions struct {
	// Lagging are the groups that have not applied their required positions.
	Lagging []readwire.Group
	// Undecided are the transactions that need a status at the request's timestamp.
	Undecided []*intents.Transaction
}

// IsEmpty reports whether waiting would not improve the reply.
func (c *WaitConditions) IsEmpty() bool { return len(c.Lagging) == 0 && len(c.Undecided) == 0 }

// budget is what is left of the limits of a request.
type budget struct {
	keyCount, examinedKeyCount int
	// hardBytes is the request's own cap. softBytes does not apply to the first entry.
	hardBytes, softBytes int
	hasData              bool
	// refusedBytes is the size of the last entry that did not fit, or 0.
	refusedBytes int
}

func (b *budget) countKeys(count int) {
	b.keyCount -= count
	b.examinedKeyCount += count
}

func (b *budget) hasBytes(size int) bool {
	return size <= b.hardBytes && (size <= b.softBytes || !b.hasData)
}

// reserveBytes takes size bytes from the budget, if it has them.
func (b *budget) reserveBytes(size int) bool {
	if !b.hasBytes(size) {
		b.refusedBytes = size
		return false
	}
	b.releaseBytes(-size)
	b.hasData = true
	return true
}

func (b *budget) releaseBytes(size int) {
	b.hardBytes += size
	b.softBytes += size
}

// request is the state of a read request between two items. One goroutine has it at a time.
type request struct {
	message []byte
	header  readwire.Header
	limits  Limits
	// start is positioned before the first item, and items before the next.
	start, items readwire.RequestReader
	budget       budget
	// reply has the results of the items before the next.
	reply      []byte
	conditions WaitConditions
	pages      pageSet
	// suspensionCount is the number of times that the next item has waited for the device.
	suspensionCount int
	// cacheMissCount is for readwire.SetCacheMissCount.
	cacheMissCount int

	conn *transport.Conn
	// queuedAt is when the request entered the deviceAdmission, and isAdmitted is set once it has left that.
	arrivedAt, queuedAt time.Time
	isAdmitted          bool
	// waitDeadline is zero until the request first waits for its conditions.
	waitDeadline time.Time
	path         path
}

var requestPool = sync.Pool{New: func() any { return new(request) }}

// acquireRequests fills requests from the pool. They have left the CPU's caches since the last burst, so it overlaps their misses.
func acquireRequests(requests []*request) {
	for index := range requests {
		requests[index] = requestPool.Get().(*request)
		prefetch.Value(requests[index])
	}
	for _, r := range requests {
		prefetch.Slice(r.message[:min(cap(r.message), maxPrefetchedMessageBytes)])
		prefetch.Slice(r.reply[:min(cap(r.reply), maxPrefetchedMessageBytes)])
	}
}

// setMessage copies message into a request from the pool. The caller sets the limits and calls restart.
func (r *request) setMessage(message []byte) error {
	r.message = append(r.message[:0], message...)
	r.waitDeadline = time.Time{}
	r.path = pathMemory
	r.isAdmitted, r.cacheMissCount = false, 0
	return r.start.Reset(r.message, &r.header)
}

// restart discards the results.
func (r *request) restart() {
	r.items = r.start
	r.budget = budget{keyCount: r.limits.KeyCount, hardBytes: r.header.MaxBytes, softBytes: r.limits.DataBytes}
	r.reply = readwire.AppendReplyHeader(r.reply[:0], r.header.ID)
	r.conditions = WaitConditions{}
	r.suspensionCount = 0
}

// finishWith gives the remaining items a code without data.
func (r *request) finishWith(code readwire.Code) {
	for item := (readwire.Item{}); r.items.Next(&item); {
		r.appendCode(code)
	}
	readwire.SetKeysRead(r.reply, r.budget.examinedKeyCount)
}

func (r *request) appendCode(code readwire.Code) {
	r.reply = readwire.AppendResult(r.reply, &readwire.Result{Code: code})
}

func (r *request) appendFailure(err error) {
	r.reply = readwire.AppendResult(r.reply, &readwire.Result{Code: readwire.Failed, Data: []byte(err.Error())})
}

func (r *request) getMemorySize() int64 {
	return int64(cap(r.message) + cap(r.reply) + r.pages.size + int(unsafe.Sizeof(*r)))
}

// releaseBuffers makes a request that will restart as small as possible.
func (r *request) releaseBuffers() {
	r.pages.clearPages()
	r.reply = nil
}

func (r *request) release() {
	r.pages.clearPages()
	r.conn = nil
	if cap(r.message)+cap(r.reply) <= maxPooledRequestBytes {
		requestPool.Put(r)
	}
}
