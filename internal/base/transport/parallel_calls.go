package transport

import (
	"cmp"
	"slices"
	"sync"

	"ordex.invalid/ordex.git/internal/base/machine"
)

const (
	// minParallelCallCount keeps the wake-up of a thread and the write of its replies small beside its work.
	minParallelCallCount = 32
	// maxUnflushedCallCount bounds the replies that wait for the rest of a worker's backlog.
	maxUnflushedCallCount = 64
	// maxQueuedCallBytes applies to a connection, whose reader then waits for the workers and serves the calls itself.
	maxQueuedCallBytes = 1 << 20
	partitionCount     = 64
)

// HandleParallelCall is HandleAsyncCall, but under load the calls of each partition run on a worker. Those of one connection and
// partition run in order. Those of different connections take turns, so that they do not contend for their partition's locks.
func (n *Node) HandleParallelCall(method Method, getPartition func(request []byte) uint32, call func(request []byte, responder Responder)) {
	n.handlers[method].Store(&handler{asyncCall: call, getPartition: getPartition})
}

// HandleParallelMessages is HandleParallelCall for messages.
func (n *Node) HandleParallelMessages(method Method, getPartition func(payload []byte) uint32, handle func(payload []byte)) {
	n.HandleMessages(method, func(c *Conn) MessageHandler {
		return parallelMessageHandler{c, handler{asyncCall: func(payload []byte, _ Responder) { handle(payload) }, getPartition: getPartition}}
	})
}

// WrapParallelCalls makes wrap run each series of parallel calls and messages. It must precede Serve.
func (n *Node) WrapParallelCalls(wrap func(serve func())) { n.wrapParallelCalls = wrap }

type parallelMessageHandler struct {
	conn *Conn
	handler
}

func (h parallelMessageHandler) HandleMessage(payload []byte) error {
	h.conn.addParallelCall(h.handler, payload, Responder{conn: h.conn})
	return nil
}

func (parallelMessageHandler) EndBurst() {}
func (parallelMessageHandler) Close()    {}

type parallelCall struct {
	handle         func(request []byte, responder Responder)
	request        []byte
	responder      Responder
	partitionIndex uint32
}

// partition queues the calls that arrive while a reader or a worker serves it.
type partition struct {
	mutex  sync.Mutex
	isBusy bool
	queued []parallelCall
}

func (c *Conn) addParallelCall(h handler, request []byte, responder Responder) {
	c.parallelCalls = append(c.parallelCalls, parallelCall{h.asyncCall, request, responder, h.getPartition(request) % partitionCount})
}

// serveParallelCalls runs on the reader, before it reuses its buffer.
func (c *Conn) serveParallelCalls() {
	calls := c.parallelCalls
	usesWorkers := len(calls) >= minParallelCallCount && machine.HasCoresForWorkers()
	if usesWorkers {
		machine.RequestSpareProcessors()
	}
	slices.SortStableFunc(calls, func(a, b parallelCall) int { return cmp.Compare(a.partitionIndex, b.partitionIndex) })
	start := 0
	for index := range calls {
		if index == len(calls)-1 || calls[index+1].partitionIndex != calls[index].partitionIndex {
			c.servePartition(calls[start:index+1], usesWorkers)
			start = index + 1
		}
	}
	clear(calls)
	c.parallelCalls = calls[:0]
}

func (c *Conn) servePartition(calls []parallelCall, usesWorker bool) {
	sizeBytes := 0
	for _, call := range calls {
		sizeBytes += len(call.request)
	}
	if c.queuedCallBytes.Load()+int64(sizeBytes) > maxQueuedCallBytes {
		c.queuedCalls.Wait()
		serveInOrder(calls)
		return
	}
	p := &c.node.partitions[calls[0].partitionIndex]
	p.mutex.Lock()
	wasBusy := p.isBusy
	p.isBusy = true
	if wasBusy || usesWorker {
		c.queuedCalls.Add(len(calls))
		c.queuedCallBytes.Add(int64(sizeBytes))
		p.appendCopies(calls, sizeBytes)
	}
	p.mutex.Unlock()
	if wasBusy {
		return
	}
	if !usesWorker {
		serveInOrder(calls)
	}
	if queued := p.takeQueued(nil); len(queued) > 0 {
		go p.runWorker(c.node, queued)
	}
}

func serveInOrder(calls []parallelCall) {
	for _, call := range calls {
		call.handle(call.request, call.responder)
	}
}

func (p *partition) appendCopies(calls []parallelCall, sizeBytes int) {
	buffer := make([]byte, sizeBytes)
	for _, call := range calls {
		length := copy(buffer, call.request)
		call.request, buffer = buffer[:length:length], buffer[length:]
		p.queued = append(p.queued, call)
	}
}

// takeQueued replaces the queued calls by the empty slice spare. If there are none, it marks the partition as idle.
func (p *partition) takeQueued(spare []parallelCall) (calls []parallelCall) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isBusy = len(p.queued) > 0; p.isBusy {
		calls, p.queued = p.queued, spare
	}
	return calls
}

func (p *partition) runWorker(node *Node, calls []parallelCall) {
	for ; len(calls) > 0; calls = p.takeQueued(slices.Delete(calls, 0, len(calls))) {
		for part := range slices.Chunk(calls, maxUnflushedCallCount) {
			node.wrapParallelCalls(func() { serveInOrder(part) })
			for index, call := range part {
				c := call.responder.conn
				if index == 0 || part[index-1].responder.conn != c {
					c.Flush()
				}
				c.queuedCallBytes.Add(-int64(len(call.request)))
				c.queuedCalls.Done()
			}
		}
	}
}
