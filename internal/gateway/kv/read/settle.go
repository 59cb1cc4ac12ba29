package read

import (
	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/gateway/kv/dispatch"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

const (
	// maxReplyDataBytes keeps every reply within the frame size limit.
	maxReplyDataBytes = transport.MaxPayloadBytes * 3 / 4
	// maxPrefetchBytes fits in a CPU's first-level cache.
	maxPrefetchBytes = 16 << 10
	cacheLineBytes   = 64
)

// advance handles the events that have arrived and sends the retries that are due.
func (b *Batch) advance() {
	b.joinBackgroundSend()
	hasEvents := b.inbox.IsReady()
	if hasEvents {
		b.handleEvents()
	}
	if len(b.unsent) > 0 && b.state == batchReading && (b.retryTime == 0 || monotonic.Now() >= b.retryTime) {
		b.retryUnsent()
	}
	b.finishIfSettled()
	if hasEvents && b.state == batchReading {
		b.inbox.ExpectMore(b.countRequiredReplies())
	}
}

// countRequiredReplies returns a lower bound of the replies that must still arrive.
func (b *Batch) countRequiredReplies() (count int) {
	for index := range b.requests {
		if current := &b.requests[index]; !current.isAnswered && !current.hasDuplicate {
			count++
		}
	}
	return count
}

func (b *Batch) handleEvents() {
	b.eventRuns = b.inbox.TakeEvents(b.eventRuns[:0])
	b.prefetchItems()
	var overdue []dispatch.Event
	for _, run := range b.eventRuns {
		prefetchBytes(run[:min(len(run), maxPrefetchBytes)])
		for len(run) > 0 && b.state != batchDone {
			var e dispatch.Event
			e, run = dispatch.DecodeEvent(run)
			if e.Kind == dispatch.EventOverdue || e.Kind == dispatch.EventTimedOut {
				overdue = append(overdue, e)
			} else {
				b.handleEvent(&e)
			}
		}
	}
	clear(b.eventRuns)
	// Hedges go last, since the reply to an overdue request may already be here.
	for _, e := range overdue {
		switch {
		case b.state != batchReading || b.requests[e.RequestIndex].isAnswered:
		case e.Kind == dispatch.EventTimedOut:
			b.handleTimeout(e.RequestIndex)
		default:
			b.hedge(e.RequestIndex)
		}
	}
}

// prefetchItems is prefetchBytes for the items and members, which replies visit out of order.
//
//go:noinline
func (b *Batch) prefetchItems() (checksum int32) {
	for i := range min(len(b.items), len(b.members), maxPrefetchBytes/cacheLineBytes) {
		checksum += b.items[i].rowLimit + b.members[i].next
	}
	return checksum
}

func (b *Batch) finishIfSettled() {
	switch {
	case b.unsettledCount > 0 || b.state != batchReading:
	case b.ownWrites == nil:
		b.finish(nil)
	default:
		// Another writer may have aborted the transaction and removed its intents during the read.
		b.state, b.retryTime = batchValidating, 0
		t, destination := b.ownWrites, b.inbox.NewHandle(0)
		validationError := new(error)
		b.validationError = validationError
		b.reader.client.Go(func() {
			*validationError = t.CheckStillPending()
			destination.Deliver(dispatch.EventValidated, nil)
		})
	}
}

func (b *Batch) handleEvent(e *dispatch.Event) {
	switch e.Kind {
	case dispatch.EventValidated:
		b.finish(b.ownWrites.Fail(*b.validationError))
	case dispatch.EventFailure, dispatch.EventWithdrawn:
		b.handleFailure(e.RequestIndex, e.Kind == dispatch.EventWithdrawn)
	case dispatch.EventReply:
		if !b.options.Bulk {
			b.reader.client.samplePageReply(e.Reply)
		}
		if err := b.handleReply(&b.requests[e.RequestIndex], e.Reply); err != nil {
			b.finish(err)
		}
	}
}

func (b *Batch) handleReply(current *request, reply []byte) error {
	current.isAnswered = true
	var reader readwire.ReplyReader
	if err := reader.Reset(reply); err != nil {
		return err
	}
	b.stats.KeysRead += reader.KeysRead
	if current.isPromoted {
		b.reader.client.promotions.recordServiceTime(readwire.GetServiceTime(reply))
	}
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
			b.items[m.itemIndex].tried = ^route.ReplicaSet(0)
			b.retryItem(m.itemIndex)
		case readwire.Unavailable:
			m.replica.Avoid()
			b.recordRefusal(current, m, false)
		case readwire.Overloaded:
			b.recordRefusal(current, m, true)
		case readwire.SnapshotTooOld:
			if current.timestamp == b.timestamp {
				return route.ErrSnapshotTooOld
			}
			// The request was sent at a tentative timestamp.
			b.retryItem(m.itemIndex)
		case readwire.Failed:
			return sqlerror.Newf(pgerrcode.InternalError, "group %d failed a read: %s", m.groupID, received.Data)
		default:
			if received.Code == readwire.Resume && readwire.GetServiceTime(reply) >= longScanServiceTime && b.hasHitWorkLimit(m, &received, reader.KeysRead) {
				b.reader.hasHitWorkLimit = true
			}
			b.settleMember(m, &received)
		}
	}
	return nil
}

// hasHitWorkLimit reports whether none of the batch's own limits explains a partial result.
func (b *Batch) hasHitWorkLimit(m *member, received *readwire.Result, keysRead int) bool {
	var entryCount int32
	for rest := received.Data; len(rest) > 0; entryCount++ {
		_, _, rest = readwire.NextEntry(rest)
	}
	rowLimit, keyLimit := b.items[m.itemIndex].rowLimit, b.options.SpanKeyLimit
	return received.NeededBytes == 0 && (rowLimit == 0 || entryCount < rowLimit) && (keyLimit == 0 || keysRead < keyLimit)
}

func (b *Batch) settleMember(m *member, received *readwire.Result) {
	it := &b.items[m.itemIndex]
	// A request and its hedge have separate caps, so their winning results could exceed MaxBytes.
	if b.dataBytes+len(received.Data) > b.options.MaxBytes {
		b.settle(it, nil)
		b.setResume(it, nil, 0)
		return
	}
	b.settle(it, received.Data)
	switch {
	case received.Code == readwire.Resume:
		b.setResume(it, received.ResumeKey, received.NeededBytes)
	case m.boundaryIndex >= 0:
		b.setResume(it, b.boundaries[m.boundaryIndex], 0)
	case !it.isSpan:
		it.isFound, it.isFiltered = received.Code != readwire.Absent, received.Code == readwire.Filtered
	}
	if it.isHot {
		b.fillCache(int(m.itemIndex))
	}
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
