package replication

import (
	"context"
	"sync"

	"go.etcd.io/raft/v3/raftpb"
)

// Beyond these limits the inbox drops messages, which their senders repeat.
const (
	maxInboxBytes        = 128 << 20
	maxInboxTasks        = 4096
	inboundOverheadBytes = 256
)

type inboundMessage struct {
	replica *Replica
	source  link
	message *raftpb.Message
}

// work is what the loop takes from the inbox in one iteration.
type work struct {
	tasks     []func()
	messages  []inboundMessage
	proposals []proposal
}

func (w *work) reset() {
	clear(w.tasks)
	clear(w.messages)
	clear(w.proposals)
	w.tasks = w.tasks[:0]
	w.messages = w.messages[:0]
	w.proposals = w.proposals[:0]
}

// inbox is the only way into the loop.
type inbox struct {
	wakeUp chan struct{}

	mutex        sync.Mutex
	queued       work
	messageBytes int
	isClosed     bool
	// While burstCount calls of RunBurst are in progress, the next to end wakes the loop for new proposals.
	burstCount  int
	isWakeUpDue bool
}

func signal(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

func (b *inbox) wakeLoop() { signal(b.wakeUp) }

func (b *inbox) getMessageBytes() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.messageBytes
}

// addMessage does not wake the loop, so that a burst needs one wake-up.
func (b *inbox) addMessage(message inboundMessage, encodedBytes int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.isClosed && b.messageBytes < maxInboxBytes {
		b.messageBytes += encodedBytes + inboundOverheadBytes
		b.queued.messages = append(b.queued.messages, message)
	}
}

// addProposal returns false after close. Each replica bounds its own proposals.
func (b *inbox) addProposal(p proposal) bool {
	b.mutex.Lock()
	isOpen := !b.isClosed
	if isOpen {
		b.queued.proposals = append(b.queued.proposals, p)
	}
	isInBurst := b.burstCount > 0
	b.isWakeUpDue = b.isWakeUpDue || isInBurst && !p.isLazy
	b.mutex.Unlock()
	if !isInBurst && !p.isLazy {
		b.wakeLoop()
	}
	return isOpen
}

// RunBurst calls propose, which must not block, and lets the proposals that it makes share a round.
func (h *Host) RunBurst(propose func()) {
	b := &h.inbox
	b.mutex.Lock()
	b.burstCount++
	b.mutex.Unlock()
	propose()
	b.mutex.Lock()
	isWakeUpDue := b.isWakeUpDue
	b.burstCount, b.isWakeUpDue = b.burstCount-1, false
	b.mutex.Unlock()
	if isWakeUpDue {
		b.wakeLoop()
	}
}

// addTask queues a task whose caller bounds the number of its tasks.
func (b *inbox) addTask(task func()) {
	b.mutex.Lock()
	if !b.isClosed {
		b.queued.tasks = append(b.queued.tasks, task)
	}
	b.mutex.Unlock()
	b.wakeLoop()
}

// offerTask queues a task that may be dropped.
func (b *inbox) offerTask(task func()) {
	b.mutex.Lock()
	hasSpace := len(b.queued.tasks) < maxInboxTasks
	b.mutex.Unlock()
	if hasSpace {
		b.addTask(task)
	}
}

// swap exchanges the queued work for an empty one.
func (b *inbox) swap(empty work) work {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	taken := b.queued
	b.queued, b.messageBytes = empty, 0
	return taken
}

func (b *inbox) close() work {
	b.mutex.Lock()
	b.isClosed = true
	b.mutex.Unlock()
	return b.swap(work{})
}

// runInLoop runs task on the loop, and returns its error once its changes to the
// log are durable. After a context error, task may still run.
func (h *Host) runInLoop(ctx context.Context, task func() error) error {
	result := make(chan error, 1)
	h.inbox.addTask(func() {
		err := task()
		h.afterSync = append(h.afterSync, func() { result <- err })
	})
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	case <-h.ctx.Done():
		return ErrStopped
	}
}
