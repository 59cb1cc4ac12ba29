package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"ordex.invalid/ordex.git/internal/replication/logstore"
)

// loop is the part of a Host that belongs to whichever goroutine holds turn.
// "On the loop" means while holding it.
type loop struct {
	// turn is a lock. The goroutine that receives Raft messages or the end of a sync takes it
	// if it is free, which saves waking the loop's own goroutine.
	turn    chan struct{}
	logs    *logstore.Store
	current work
	// dirty lists the members that may have something to write, send or apply.
	dirty, processing []*member
	// afterSync runs once the log changes of this iteration are durable.
	afterSync          []func()
	unflushedLinks     []Flusher
	encodeBuffer       []byte
	deferral           syncDeferral
	spacing            roundSpacing
	sync               logSync
	iterationStartTime time.Time

	// recentAppendBytes counts large appends, and decreases at each tick.
	recentAppendBytes     uint64
	isTruncating          bool
	outgoingSnapshotCount int
	incomingSnapshotCount int
}

// storageFailure is the panic value that carries a read error through the Raft
// library, which cannot return it.
type storageFailure struct{ err error }

func (h *Host) runLoop() {
	for {
		select {
		case <-h.inbox.wakeUp:
		case <-h.ctx.Done():
		}
		h.turn <- struct{}{}
		for h.runIteration() {
		}
		if h.ctx.Err() != nil {
			break // The turn is kept, so that nothing runs after Close.
		}
		<-h.turn
	}
	failProposals(h.inbox.close().proposals, ErrStopped)
	for _, replica := range h.getReplicas() {
		replica.stop()
	}
}

// runInline processes the inbox on the calling goroutine if the loop is idle.
func (h *Host) runInline() {
	select {
	case h.turn <- struct{}{}:
		hasMoreWork := h.runIteration()
		<-h.turn
		if !hasMoreWork {
			return
		}
	default:
	}
	h.inbox.wakeLoop()
}

func (h *Host) runIteration() (hasMoreWork bool) {
	if h.ctx.Err() != nil {
		return false
	}
	defer func() {
		switch value := recover().(type) {
		case nil:
		case storageFailure:
			h.stopOnError(value.err)
		default:
			panic(value)
		}
	}()
	if err := h.finishSync(); err != nil {
		h.stopOnError(err)
		return false
	}
	h.iterationStartTime = time.Now()
	h.current = h.inbox.swap(h.current)
	h.dispatchWork(h.current)
	h.current.reset()
	h.stopOnError(h.processDirtyMembers())
	h.sync.iterationDuration = time.Since(h.iterationStartTime)
	return len(h.dirty) > 0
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
		if h.admitAppendBytes(inbound.replica, inbound.message) {
			inbound.replica.member.receiveMessage(inbound.source, inbound.message)
		}
	}
	if tick := h.tick.Load(); h.loopTick.Swap(tick) != tick {
		h.stallTickCount.Store(0)
		for _, replica := range h.getReplicas() {
			replica.member.handleTick()
		}
		h.recentAppendBytes -= min(h.recentAppendBytes, h.headroomBytes.Load()/appendTickShare)
		h.startTruncation()
	}
}

// processDirtyMembers sends appends before the sync starts, and applies committed
// entries while it runs. Only acknowledgments wait for it.
func (h *Host) processDirtyMembers() error {
	h.shareRounds()
	h.processing, h.dirty = h.dirty, h.processing[:0]
	h.processing = slices.DeleteFunc(h.processing, func(m *member) bool { return m.isStopped })
	for _, m := range h.processing {
		m.isDirty = false
		m.beginReady()
	}
	h.flushLinks()
	h.delayNextRound()
	if err := h.startDueSync(); err != nil {
		return err
	}
	for _, m := range h.processing {
		m.applyCommitted()
	}
	for _, m := range h.processing {
		m.finishReady()
	}
	h.flushLinks()
	if len(h.afterSync) == 0 {
		return nil
	}
	if err := h.syncLogs(); err != nil {
		return err
	}
	for _, callback := range h.afterSync {
		callback()
	}
	h.afterSync = nil
	return nil
}

// appendRaftMessage buffers a message. If needsFlush is set, flushLinks sends it.
func (h *Host) appendRaftMessage(destination link, groupID uint32, message *raftpb.Message, needsFlush bool) error {
	if needsFlush {
		h.scheduleFlush(destination)
	}
	var lastData []byte
	h.encodeBuffer, lastData = encodeRaftMessage(h.encodeBuffer[:0], groupID, message)
	if !h.canBuffer(len(h.encodeBuffer)+len(lastData), destination.GetBufferedBytes) {
		return ErrOverloaded
	}
	err := destination.Append(methodRaft, h.encodeBuffer, lastData)
	if cap(h.encodeBuffer) > 2*maxAppendBytes {
		h.encodeBuffer = nil
	}
	return err
}

func (h *Host) scheduleFlush(destination Flusher) {
	if !slices.Contains(h.unflushedLinks, destination) {
		h.unflushedLinks = append(h.unflushedLinks, destination)
	}
}

func (h *Host) flushLinks() {
	for _, destination := range h.unflushedLinks {
		destination.Flush()
	}
	clear(h.unflushedLinks)
	h.unflushedLinks = h.unflushedLinks[:0]
}
