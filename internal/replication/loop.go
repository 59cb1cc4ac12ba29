package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"ordex/internal/replication/logstore"
	"ordex/internal/transport"
)

// loop is the part of a Host that only the loop's goroutine uses.
type loop struct {
	logs *logstore.Store
	// dirty lists the members that may have something to write, send or apply.
	dirty, processing []*member
	// afterSync runs once the log changes of this iteration are durable.
	afterSync      []func()
	unflushedLinks []link
	encodeBuffer   []byte

	isTruncating          bool
	outgoingSnapshotCount int
	incomingSnapshotCount int
}

// storageFailure is the panic value that carries a read error through the Raft
// library, which cannot return it.
type storageFailure struct{ err error }

func (h *Host) runLoop() {
	var current work
	defer func() {
		switch value := recover().(type) {
		case nil:
		case storageFailure:
			h.stopOnError(value.err)
		default:
			panic(value)
		}
		failProposals(h.inbox.close().proposals, ErrStopped)
		for _, replica := range h.getReplicas() {
			replica.stop()
		}
	}()
	for h.ctx.Err() == nil {
		if len(h.dirty) == 0 {
			select {
			case <-h.inbox.wakeUp:
			case <-h.ctx.Done():
				return
			}
		}
		current = h.inbox.swap(current)
		h.dispatchWork(current)
		current.reset()
		h.stopOnError(h.processDirtyMembers())
	}
}

func (h *Host) dispatchWork(current work) {
	for _, p := range current.proposals {
		p.replica.member.queueProposal(p)
	}
	// Tasks precede messages because they read the log, which equals Raft's view
	// of it only until an append is stepped.
	for _, task := range current.tasks {
		task()
	}
	for _, inbound := range current.messages {
		inbound.replica.member.receiveMessage(inbound.source, inbound.message)
	}
	if tick := h.tick.Load(); h.loopTick.Swap(tick) != tick {
		for _, replica := range h.getReplicas() {
			replica.member.handleTick()
		}
		h.startTruncation()
	}
}

// processDirtyMembers sends appends and applies committed entries before the
// fsync, since neither depends on it. Only acknowledgments wait for it.
func (h *Host) processDirtyMembers() error {
	h.processing, h.dirty = h.dirty, h.processing[:0]
	h.processing = slices.DeleteFunc(h.processing, func(m *member) bool { return m.isStopped })
	for _, m := range h.processing {
		m.isDirty = false
		m.beginReady()
	}
	h.flushLinks()
	for _, m := range h.processing {
		m.applyCommitted()
	}
	if err := h.syncLogs(); err != nil {
		return err
	}
	for _, m := range h.processing {
		m.finishReady()
	}
	h.flushLinks()
	for _, callback := range h.afterSync {
		callback()
	}
	h.afterSync = nil
	return nil
}

func (h *Host) syncLogs() error {
	unsyncedBytes := h.logs.GetUnsyncedBytes()
	if unsyncedBytes == 0 {
		return nil
	}
	start := time.Now()
	err := h.logs.Sync()
	syncSeconds.Observe(time.Since(start).Seconds())
	loggedBytes.Add(float64(unsyncedBytes))
	return err
}

// appendToLink buffers a message until flushLinks.
func (h *Host) appendToLink(destination link, method transport.Method, payload []byte) error {
	if !slices.Contains(h.unflushedLinks, destination) {
		h.unflushedLinks = append(h.unflushedLinks, destination)
	}
	return destination.Append(method, payload)
}

func (h *Host) appendRaftMessage(destination link, groupID uint32, message *raftpb.Message) error {
	h.encodeBuffer = encodeRaftMessage(h.encodeBuffer[:0], groupID, message)
	err := h.appendToLink(destination, methodRaft, h.encodeBuffer)
	if cap(h.encodeBuffer) > 2*maxAppendBytes {
		h.encodeBuffer = nil
	}
	return err
}

func (h *Host) flushLinks() {
	for _, destination := range h.unflushedLinks {
		destination.Flush()
	}
	clear(h.unflushedLinks)
	h.unflushedLinks = h.unflushedLinks[:0]
}
