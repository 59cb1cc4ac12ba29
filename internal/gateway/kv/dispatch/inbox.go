package dispatch

import (
	"encoding/binary"
	"sync"
	"sync/atomic"

	"ordex.invalid/ordex.git/internal/base/bytepool"
	"ordex.invalid/ordex.git/internal/base/wait"
)

const (
	// minInboxBufferBytes holds all replies of a typical page.
	minInboxBufferBytes = 8 << 10
	// An encoded event is its kind, its request index and reply length as uint32, and the reply.
	eventHeaderBytes = 1 + 4 + 4
)

// EventKind says what has happened to a request.
type EventKind uint8

const (
	EventReply EventKind = iota
	// EventFailure means that the request will get no reply.
	EventFailure
	// EventWithdrawn means that the request was not sent, because its store has become avoided.
	EventWithdrawn
	// EventOverdue permits a hedge, and may be repeated. A reply or a failure still follows.
	EventOverdue
	// EventTimedOut means that a store which answers others has left the request pending for too long. It is repeated.
	EventTimedOut
	// EventValidated means that the check of the batch's transaction has returned.
	EventValidated
)

// Event is news about one request of a batch.
type Event struct {
	Kind         EventKind
	RequestIndex int32
	Reply        []byte
}

// DecodeEvent splits the first event off data.
func DecodeEvent(data []byte) (e Event, rest []byte) {
	end := eventHeaderBytes + int(binary.LittleEndian.Uint32(data[5:]))
	return Event{EventKind(data[0]), int32(binary.LittleEndian.Uint32(data[1:])), data[eventHeaderBytes:end]}, data[end:]
}

// Inbox collects the events of a batch from other goroutines. They are encoded into the reply
// buffers, so a delivery touches only the inbox and the bytes that it writes.
type Inbox struct {
	mutex sync.Mutex
	// generation invalidates the handles of a batch that has finished or was released. Only the
	// owner writes it.
	generation atomic.Uint32
	// awaitedCount is the number of replies until the owner is woken. Any other event wakes it at once.
	awaitedCount int32
	isReady      atomic.Bool
	wake         chan<- struct{}
	// tail holds the newest events that were not taken, and has the free space of the last buffer as
	// capacity. fullRuns holds those in earlier buffers.
	tail     []byte
	fullRuns [][]byte
	// buffers are kept until Reset, since results point into them.
	buffers []*bytepool.Buffer
}

// ReplyHandle addresses one request of one use of a batch. The zero value drops every event.
type ReplyHandle struct {
	inbox        *Inbox
	generation   uint32
	requestIndex int32
}

// NewHandle returns the handle of a request in the current use of the inbox.
func (x *Inbox) NewHandle(requestIndex int) ReplyHandle {
	return ReplyHandle{x, x.generation.Load(), int32(requestIndex)}
}

// IsReady reports whether the owner should call TakeEvents.
func (x *Inbox) IsReady() bool { return x.isReady.Load() }

// isAbandoned reports whether the batch has ended.
func (t ReplyHandle) isAbandoned() bool {
	return t.inbox != nil && t.inbox.generation.Load() != t.generation
}

// prefetch starts loading the inbox into the CPU cache, so that the misses of a burst overlap.
func (t ReplyHandle) prefetch() {
	if t.inbox != nil {
		t.inbox.isReady.Load()
	}
}

// Deliver adds an event, with a copy of reply.
func (t ReplyHandle) Deliver(kind EventKind, reply []byte) {
	x := t.inbox
	if x == nil {
		return
	}
	x.mutex.Lock()
	if x.generation.Load() != t.generation {
		x.mutex.Unlock()
		return
	}
	x.reserve(eventHeaderBytes + len(reply))
	data := binary.LittleEndian.AppendUint32(append(x.tail, byte(kind)), uint32(t.requestIndex))
	x.tail = append(binary.LittleEndian.AppendUint32(data, uint32(len(reply))), reply...)
	x.awaitedCount--
	if kind != EventReply {
		x.awaitedCount = 0
	}
	wake, isReady := x.wake, x.awaitedCount <= 0
	if isReady {
		x.isReady.Store(true)
	}
	x.mutex.Unlock()
	if isReady {
		wait.Signal(wake)
	}
}

// reserve ensures capacity for byteCount more bytes in tail.
func (x *Inbox) reserve(byteCount int) {
	if cap(x.tail)-len(x.tail) >= byteCount {
		return
	}
	if len(x.tail) > 0 {
		x.fullRuns = append(x.fullRuns, x.tail)
	}
	buffer := bytepool.Acquire(max(byteCount, minInboxBufferBytes))
	x.buffers, x.tail = append(x.buffers, buffer), buffer.Data
}

// Retain returns a copy of data that is valid until Reset. It must precede Expect.
func (x *Inbox) Retain(data []byte) []byte {
	x.reserve(len(data))
	retained := append(x.tail, data...)
	x.tail = retained[len(retained):]
	return retained
}

// Expect precedes the first delivery. After replyCount replies, every event signals wake.
func (x *Inbox) Expect(replyCount int, wake chan<- struct{}) {
	x.awaitedCount, x.wake = int32(replyCount), wake
}

// TakeEvents appends the runs of encoded events that have arrived to runs.
func (x *Inbox) TakeEvents(runs [][]byte) [][]byte {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	runs = append(append(runs, x.fullRuns...), x.tail)
	clear(x.fullRuns)
	x.fullRuns, x.tail = x.fullRuns[:0], x.tail[len(x.tail):]
	x.awaitedCount = 0
	x.isReady.Store(false)
	return runs
}

// ExpectMore follows TakeEvents. Of the replies since then, only those from number replyCount on signal wake.
func (x *Inbox) ExpectMore(replyCount int) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.awaitedCount += int32(replyCount)
}

// Close drops all later events.
func (x *Inbox) Close() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.generation.Add(1)
}

// Reset prepares a closed inbox for the next use of its batch.
func (x *Inbox) Reset() {
	for _, buffer := range x.buffers {
		buffer.Release()
	}
	clear(x.buffers)
	clear(x.fullRuns)
	x.buffers, x.fullRuns = x.buffers[:0], x.fullRuns[:0]
	x.tail = nil
	x.wake = nil
	x.isReady.Store(false)
}
