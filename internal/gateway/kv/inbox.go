package kv

import (
	"encoding/binary"
	"sync"
	"sync/atomic"

	"ordex.invalid/ordex.git/internal/base/bytepool"
)

const (
	// minInboxBufferBytes holds all replies of a typical page.
	minInboxBufferBytes = 8 << 10
	// An encoded event is its kind, its request index and reply length as uint32, and the reply.
	eventHeaderBytes = 1 + 4 + 4
	cacheLineBytes   = 64
)

type eventKind uint8

const (
	eventReply eventKind = iota
	// eventFailure means that the request will get no reply.
	eventFailure
	// eventOverdue permits a hedge. A reply or a failure still follows.
	eventOverdue
	// eventValidated means that Transaction.checkStillPending has returned.
	eventValidated
)

// event is news about one request of a batch.
type event struct {
	kind         eventKind
	requestIndex int32
	reply        []byte
}

// decodeEvent splits the first event off data.
func decodeEvent(data []byte) (e event, rest []byte) {
	end := eventHeaderBytes + int(binary.LittleEndian.Uint32(data[5:]))
	return event{eventKind(data[0]), int32(binary.LittleEndian.Uint32(data[1:])), data[eventHeaderBytes:end]}, data[end:]
}

// inbox collects the events of a batch from other goroutines. They are encoded into the reply
// buffers, so a delivery touches only the inbox and the bytes that it writes.
type inbox struct {
	mutex sync.Mutex
	// generation invalidates the tickets of a batch that has finished or was released. Only the
	// owner writes it.
	generation uint32
	// awaitedCount is the number of replies until the owner is woken. Any other event wakes it at once.
	awaitedCount int32
	isReady      atomic.Bool
	wake         chan<- struct{}
	// tail holds the newest events that were not taken, and has the free space of the last buffer as
	// capacity. fullRuns holds those in earlier buffers.
	tail     []byte
	fullRuns [][]byte
	// buffers are kept until reset, since results point into them.
	buffers []*bytepool.Buffer
}

// ticket addresses one request of one use of a batch. The zero value drops every event.
type ticket struct {
	inbox        *inbox
	generation   uint32
	requestIndex int32
}

// prefetch starts loading the inbox into the CPU cache, so that the misses of a burst overlap.
func (t ticket) prefetch() {
	if t.inbox != nil {
		t.inbox.isReady.Load()
	}
}

// deliver adds an event, with a copy of reply.
func (t ticket) deliver(kind eventKind, reply []byte) {
	x := t.inbox
	if x == nil {
		return
	}
	x.mutex.Lock()
	if x.generation != t.generation {
		x.mutex.Unlock()
		return
	}
	x.reserve(eventHeaderBytes + len(reply))
	data := binary.LittleEndian.AppendUint32(append(x.tail, byte(kind)), uint32(t.requestIndex))
	x.tail = append(binary.LittleEndian.AppendUint32(data, uint32(len(reply))), reply...)
	if x.awaitedCount--; kind != eventReply {
		x.awaitedCount = 0
	}
	wake, isReady := x.wake, x.awaitedCount <= 0
	if isReady {
		x.isReady.Store(true)
	}
	x.mutex.Unlock()
	if isReady {
		signal(wake)
	}
}

// reserve makes room for byteCount more bytes in tail.
func (x *inbox) reserve(byteCount int) {
	if cap(x.tail)-len(x.tail) >= byteCount {
		return
	}
	if len(x.tail) > 0 {
		x.fullRuns = append(x.fullRuns, x.tail)
	}
	buffer := bytepool.Acquire(max(byteCount, minInboxBufferBytes))
	x.buffers, x.tail = append(x.buffers, buffer), buffer.Data
}

// retain returns a copy of data that is valid until reset. It must precede expect.
func (x *inbox) retain(data []byte) []byte {
	x.reserve(len(data))
	retained := append(x.tail, data...)
	x.tail = retained[len(retained):]
	return retained
}

// expect precedes the first delivery. After replyCount replies, every event signals wake.
func (x *inbox) expect(replyCount int, wake chan<- struct{}) {
	x.awaitedCount, x.wake = int32(replyCount), wake
}

// takeEvents appends the runs of encoded events that have arrived to runs.
func (x *inbox) takeEvents(runs [][]byte) [][]byte {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	runs = append(append(runs, x.fullRuns...), x.tail)
	clear(x.fullRuns)
	x.fullRuns, x.tail = x.fullRuns[:0], x.tail[len(x.tail):]
	x.isReady.Store(false)
	return runs
}

// close drops all later events.
func (x *inbox) close() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.generation++
}

// reset prepares a closed inbox for the next use of its batch.
func (x *inbox) reset() {
	for _, buffer := range x.buffers {
		buffer.Release()
	}
	clear(x.buffers)
	clear(x.fullRuns)
	x.buffers, x.fullRuns, x.tail, x.wake = x.buffers[:0], x.fullRuns[:0], nil, nil
	x.isReady.Store(false)
}

// prefetchBytes loads data into the CPU cache. Another core wrote it, and decoding would miss on
// one line after the other, while these independent loads overlap. The result keeps them from being removed.
//
//go:noinline
func prefetchBytes(data []byte) (checksum byte) {
	for offset := 0; offset < len(data); offset += cacheLineBytes {
		checksum += data[offset]
	}
	return checksum
}
