package kv

import (
	"sync"
	"sync/atomic"

	"ordex/internal/bytepool"
)

// minReplyBufferBytes holds all replies of a typical page.
const minReplyBufferBytes = 8 << 10

type eventKind uint8

const (
	eventReply eventKind = iota
	// eventFailure means that the request will get no reply.
	eventFailure
	// eventOverdue permits a hedge. A reply or a failure still follows.
	eventOverdue
	// eventValidated carries the result of Transaction.checkStillPending.
	eventValidated
)

// event is news about one request of a batch.
type event struct {
	kind         eventKind
	requestIndex int32
	reply        []byte
	err          error
}

// inbox collects the events of a batch from other goroutines.
type inbox struct {
	mutex sync.Mutex
	// generation invalidates the tickets of a batch that has finished or was released. Only the
	// owner writes it.
	generation uint32
	// awaitedCount is the number of replies until the owner is woken. Any other event wakes it at once.
	awaitedCount int
	wake         chan<- struct{}
	events       []event
	// buffers hold the replies until reset.
	buffers []*bytepool.Buffer
	isReady atomic.Bool
}

// ticket addresses one request of one use of a batch. The zero value drops every event.
type ticket struct {
	inbox        *inbox
	generation   uint32
	requestIndex int32
}

// deliver adds an event, with a copy of its reply.
func (t ticket) deliver(e event) {
	x := t.inbox
	if x == nil {
		return
	}
	x.mutex.Lock()
	if x.generation != t.generation {
		x.mutex.Unlock()
		return
	}
	if e.requestIndex = t.requestIndex; e.kind == eventReply {
		e.reply = x.copyReply(e.reply)
		x.awaitedCount--
	} else {
		x.awaitedCount = 0
	}
	x.events = append(x.events, e)
	wake, isReady := x.wake, x.awaitedCount <= 0
	if isReady {
		x.isReady.Store(true)
	}
	x.mutex.Unlock()
	if isReady {
		signal(wake)
	}
}

func (x *inbox) copyReply(reply []byte) []byte {
	if len(x.buffers) == 0 || x.buffers[len(x.buffers)-1].Available() < len(reply) {
		x.buffers = append(x.buffers, bytepool.Acquire(max(len(reply), minReplyBufferBytes)))
	}
	buffer := x.buffers[len(x.buffers)-1]
	start := len(buffer.Data)
	buffer.Data = append(buffer.Data, reply...)
	return buffer.Data[start:]
}

// expect precedes the first delivery. After replyCount replies, every event signals wake.
func (x *inbox) expect(replyCount int, wake chan<- struct{}) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.awaitedCount, x.wake = replyCount, wake
}

// takeEvents exchanges the collected events for spare, an empty slice.
func (x *inbox) takeEvents(spare []event) []event {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	events := x.events
	x.events = spare
	x.isReady.Store(false)
	return events
}

// close drops all later events.
func (x *inbox) close() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.generation++
}

// reset prepares the inbox for the next use of its batch.
func (x *inbox) reset() {
	x.close()
	for _, buffer := range x.buffers {
		buffer.Release()
	}
	clear(x.buffers)
	clear(x.events)
	x.buffers, x.events, x.wake = x.buffers[:0], x.events[:0], nil
	x.isReady.Store(false)
}
