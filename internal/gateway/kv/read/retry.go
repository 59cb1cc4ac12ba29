package read

import (
	"time"

	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

const (
	// minBackoffCount keeps a batch whose client was stalled from timing out on its first retry.
	minBackoffCount = 3
	// minPushbackDelay is the least wait of a refused request that the budget does not cover.
	minPushbackDelay = 10 * time.Millisecond
)

// sendUnsent sends the unsent items. Those without an untried replica stay and wait for a backoff.
func (b *Batch) sendUnsent(kind attemptKind) {
	var failedGroupID uint32
	b.unsent, failedGroupID = b.send(b.unsent, kind)
	if len(b.unsent) > 0 && b.state == batchReading {
		b.scheduleRetry(failedGroupID)
	}
}

func (b *Batch) scheduleRetry(failedGroupID uint32) {
	client, now := b.reader.client, monotonic.Now()
	b.backoffCount++
	if b.backoffCount == 1 {
		b.firstFailureTime, b.backoff = now, route.NewBackoff()
	} else if b.backoffCount > minBackoffCount && now-b.firstFailureTime > client.UnavailableTimeout {
		err := route.NewUnavailableError(failedGroupID, "replica")
		if b.isOverloaded {
			err = route.NewOverloadedError(failedGroupID)
		}
		b.finish(err)
		return
	}
	for _, index := range b.unsent {
		b.items[index].tried = 0
	}
	b.retryTime = now + b.backoff.NextBackOff()
	client.StartRefresh()
}

// retryUnsent repeats the failed items, at once unless a store has refused them and the budget is empty (I18).
func (b *Batch) retryUnsent() {
	isDelayed := b.retryTime != 0
	for ; b.refusedCount > 0 && !isDelayed; b.refusedCount-- {
		if !b.reader.client.dispatcher.TryChargeRetry(b.options.Bulk) {
			b.scheduleRetry(b.refusingGroupID)
			b.retryTime += minPushbackDelay
			return
		}
	}
	b.refusedCount = 0
	b.retryTime = 0
	b.sendUnsent(attemptRetry)
}

// recordRefusal is retryItem for a store that has answered.
func (b *Batch) recordRefusal(current *request, m *member, isOverloaded bool) {
	if !current.isRefused {
		current.isRefused = true
		b.refusedCount++
	}
	b.refusingGroupID = m.groupID
	b.isOverloaded = b.isOverloaded || isOverloaded
	b.retryItem(m.itemIndex)
}

// retryItem records that one request failed to settle an item.
func (b *Batch) retryItem(itemIndex int32) {
	it := &b.items[itemIndex]
	it.inFlightCount--
	if it.inFlightCount == 0 && !it.isSettled {
		b.unsent = append(b.unsent, itemIndex)
	}
}

// handleFailure retries the items of a request that will get no reply. If a hedge has failed, its items
// would be left to a store that is overdue, so they are hedged again.
func (b *Batch) handleFailure(requestIndex int32, isWithdrawn bool) {
	current := &b.requests[requestIndex]
	current.isAnswered = true
	for memberIndex := current.firstMember; memberIndex >= 0; memberIndex = b.members[memberIndex].next {
		m := &b.members[memberIndex]
		if isWithdrawn {
			// A stalled store may still be the best of the replicas.
			b.items[m.itemIndex].tried &^= m.replica.Mask
		}
		b.retryItem(m.itemIndex)
	}
	if current.hasDuplicate && b.state == batchReading {
		b.hedge(requestIndex)
	}
}

// handleTimeout gives the unsettled items of a request one more timeout if another replica can be asked, and
// otherwise fails the batch.
func (b *Batch) handleTimeout(requestIndex int32) {
	memberIndex := b.requests[requestIndex].firstMember
	for memberIndex >= 0 && b.items[b.members[memberIndex].itemIndex].isSettled {
		memberIndex = b.members[memberIndex].next
	}
	if memberIndex < 0 {
		return
	}
	requestCount := len(b.requests)
	if current := &b.requests[requestIndex]; !current.hasTimedOut {
		current.hasTimedOut, current.wasOverdue = true, false
		b.hedge(requestIndex)
	}
	if len(b.requests) == requestCount && b.state == batchReading {
		b.finish(route.NewUnavailableError(b.members[memberIndex].groupID, "replica"))
	}
}

// hedge repeats the unsettled items of a request that are still in flight, at better replicas that they have not tried.
func (b *Batch) hedge(requestIndex int32) {
	current := &b.requests[requestIndex]
	current.hasDuplicate = true
	health, routes := current.store.Health.Load(), b.reader.client.GetLatestTable()
	itemIndexes := make([]int32, 0, current.memberCount)
	for memberIndex := current.firstMember; memberIndex >= 0; memberIndex = b.members[memberIndex].next {
		m := &b.members[memberIndex]
		it := &b.items[m.itemIndex]
		// A repeated offer is for the items whose hedge was not possible or has failed.
		needsHedge := it.inFlightCount == 1 || it.inFlightCount > 1 && !current.wasOverdue
		if needsHedge && routes.GetGroup(m.groupID).HasHedgeTarget(it.tried, health) {
			itemIndexes = append(itemIndexes, m.itemIndex)
		}
	}
	current.wasOverdue = true
	b.send(itemIndexes, attemptHedge)
}
