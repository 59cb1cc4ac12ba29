package kv

import (
	"github.com/jackc/pgerrcode"

	"ordex/internal/sqlerror"
	"ordex/internal/store/readwire"
	"ordex/internal/transport"
)

// maxReplyDataBytes keeps every reply within the frame size limit.
const maxReplyDataBytes = transport.MaxPayloadBytes * 3 / 4

// advance handles the events that have arrived and sends the retries that are due.
func (b *Batch) advance() {
	if b.inbox.isReady.Load() {
		b.events = b.inbox.takeEvents(b.events[:0])
		for i := range b.events {
			if b.state != batchDone {
				b.handleEvent(&b.events[i])
			}
		}
		// Hedges go last, since the reply to an overdue request may already be here.
		for i := range b.events {
			if b.events[i].kind == eventOverdue && b.state == batchReading {
				b.hedge(b.events[i].requestIndex)
			}
		}
		clear(b.events)
	}
	if len(b.unsent) > 0 && b.state == batchReading && (b.retryTime == 0 || readClock() >= b.retryTime) {
		b.retryTime = 0
		b.sendUnsent(attemptRetry)
	}
	b.finishIfSettled()
}

func (b *Batch) finishIfSettled() {
	switch {
	case b.unsettledCount > 0 || b.state != batchReading:
	case b.ownWrites == nil:
		b.finish(nil)
	default:
		// Another writer may have aborted the transaction and removed its intents during the read.
		b.state, b.retryTime = batchValidating, 0
		t, destination := b.ownWrites, ticket{inbox: &b.inbox, generation: b.inbox.generation}
		t.client.goroutines.Go(func() { destination.deliver(event{kind: eventValidated, err: t.checkStillPending()}) })
	}
}

func (b *Batch) handleEvent(e *event) {
	switch e.kind {
	case eventValidated:
		b.finish(b.ownWrites.fail(e.err))
	case eventFailure:
		current := &b.requests[e.requestIndex]
		current.isAnswered = true
		for memberIndex := current.firstMember; memberIndex >= 0; memberIndex = b.members[memberIndex].next {
			b.retryItem(b.members[memberIndex].itemIndex)
		}
	case eventReply:
		if err := b.handleReply(&b.requests[e.requestIndex], e.reply); err != nil {
			b.finish(err)
		}
	}
}

// retryItem records that one request failed to settle an item.
func (b *Batch) retryItem(itemIndex int32) {
	it := &b.items[itemIndex]
	if it.inFlightCount--; it.inFlightCount == 0 && !it.isSettled {
		b.unsent = append(b.unsent, itemIndex)
	}
}

// hedge repeats the unsettled items of a request at replicas that they have not tried.
func (b *Batch) hedge(requestIndex int32) {
	current := &b.requests[requestIndex]
	if current.isAnswered {
		return
	}
	itemIndexes := make([]int32, 0, current.memberCount)
	for memberIndex := current.firstMember; memberIndex >= 0; memberIndex = b.members[memberIndex].next {
		itemIndexes = append(itemIndexes, b.members[memberIndex].itemIndex)
	}
	b.send(itemIndexes, attemptHedge)
}

func (b *Batch) handleReply(current *request, reply []byte) error {
	current.isAnswered = true
	var reader readwire.ReplyReader
	if err := reader.Reset(reply); err != nil {
		return err
	}
	b.stats.KeysRead += reader.KeysRead
	var received readwire.Result
	for memberIndex := current.firstMember; memberIndex >= 0; memberIndex = b.members[memberIndex].next {
		if err := reader.Next(&received); err != nil {
			return err
		}
		m := &b.members[memberIndex]
		if b.items[m.itemIndex].isSettled {
			continue
		}
		switch received.Code {
		case readwire.StaleRoute:
			// Every replica would say the same, so the item waits for a newer view.
			b.items[m.itemIndex].tried = ^replicaSet(0)
			b.retryItem(m.itemIndex)
		case readwire.Unavailable:
			current.routes.getGroup(m.groupID).replicas[m.replicaIndex].avoid()
			b.retryItem(m.itemIndex)
		case readwire.SnapshotTooOld:
			if current.timestamp == b.timestamp {
				return errSnapshotTooOld
			}
			// The request was sent at a tentative timestamp.
			b.retryItem(m.itemIndex)
		case readwire.Failed:
			return sqlerror.Newf(pgerrcode.InternalError, "group %d failed a read: %s", m.groupID, received.Data)
		default:
			b.settleMember(m, &received)
		}
	}
	return nil
}

func (b *Batch) settleMember(m *member, received *readwire.Result) {
	result := b.settle(m.itemIndex)
	// A request and its hedge have separate caps, so their winning results could exceed MaxBytes.
	if b.dataBytes+len(received.Data) > b.options.MaxBytes {
		result.Status = Resume
		return
	}
	b.dataBytes += len(received.Data)
	result.Data = received.Data
	switch {
	case received.Code == readwire.Resume:
		result.Status, result.ResumeKey, result.NeededBytes = Resume, received.ResumeKey, received.NeededBytes
	case m.boundaryIndex >= 0:
		result.Status, result.ResumeKey = Resume, b.boundaries[m.boundaryIndex]
	case !b.items[m.itemIndex].isSpan:
		result.Found, result.Filtered = received.Code != readwire.Absent, received.Code == readwire.Filtered
	}
	if b.items[m.itemIndex].isHot {
		b.fillCache(m.itemIndex)
	}
}

// settle marks an item as answered and returns its result, which is complete and empty.
func (b *Batch) settle(itemIndex int32) *Result {
	b.items[itemIndex].isSettled = true
	b.unsettledCount--
	b.backoffCount = 0
	return &b.results[itemIndex]
}
