package read

import (
	"slices"
	"sync"

	"ordex.invalid/ordex.git/internal/api/metaclient"
	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/gateway/kv/dispatch"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

// request is the part of a batch that one attempt sends to one store.
type request struct {
	// firstMember and lastMember delimit a linked list in Batch.members, in the order of the reply.
	firstMember, lastMember           int32
	memberCount                       int32
	store                             *route.Store
	timestamp                         uint64
	isAnswered, isRefused, wasOverdue bool
	hasTimedOut                       bool
	// isPromoted marks bulk work that is sent as a page request.
	isPromoted bool
	// hasDuplicate reports that the request is a hedge or was hedged.
	hasDuplicate bool
}

// member is one item within one request.
type member struct {
	itemIndex, next int32
	groupID         uint32
	// boundaryIndex, unless -1, selects the range boundary at which this request cuts the span.
	boundaryIndex int32
	replica       *route.Replica
}

type attemptKind uint8

const (
	attemptFirst attemptKind = iota
	attemptRetry
	attemptHedge
)

// requestBuilder groups the items of one attempt by store and encodes the requests.
type requestBuilder struct {
	batch  *Batch
	view   *metaclient.View
	routes *route.Table
	// index caches the ranges of indexID, since the items of a batch nearly always share an index.
	index   *rangemap.Index
	indexID uint32
	// requestNumbers maps route.Store.index to 1 + the index of the store's request, or 0.
	requestNumbers []int32
	// located holds the items of the attempt with their groups.
	located  []member
	searches [32]rangemap.Search
	commits  []addressedCommit
	output   dispatch.RequestQueue
}

var requestBuilderPool = sync.Pool{New: newRequestBuilder}

//nolint:forbidigo // sync.Pool's signature requires the empty interface.
func newRequestBuilder() any { return &requestBuilder{} }

// send routes items with the latest view (I2) and submits one request per store. It returns the
// items that have no untried replica, in the memory of itemIndexes, and the group of one of them.
func (b *Batch) send(itemIndexes []int32, kind attemptKind) (unroutable []int32, failedGroupID uint32) {
	client := b.reader.client
	builder := requestBuilderPool.Get().(*requestBuilder)
	builder.batch, builder.view = b, client.Mirror.GetLatestView()
	builder.routes = client.GetTable(builder.view)
	builder.requestNumbers = slices.Grow(builder.requestNumbers[:0], len(builder.routes.Stores))[:len(builder.routes.Stores)]

	firstRequest, firstMember := len(b.requests), len(b.members)
	unroutable, failedGroupID = builder.routeItems(itemIndexes)
	if kind == attemptFirst && b.options.Bulk {
		b.promoteIfScattered()
	}
	builder.collectCommits(b.members[firstMember:])
	for index := firstRequest; index < len(b.requests); index++ {
		builder.requestNumbers[b.requests[index].store.Index] = 0
		b.requests[index].hasDuplicate = kind == attemptHedge
		builder.encodeRequest(index, b.getByteCap(int(b.requests[index].memberCount), len(b.requests)-firstRequest))
	}
	if requestCount := len(b.requests) - firstRequest; b.state == batchReading {
		b.countRequests(firstRequest, kind)
		if kind == attemptFirst {
			b.inbox.Expect(requestCount, b.reader.wake)
		}
		if requestCount > 0 && b.options.Bulk {
			client.dispatcher.SubmitBulkRequests(&builder.output)
		} else if requestCount > 0 && b.reader.isUrgent() {
			client.dispatcher.SubmitUrgentRequests(&b.reader.lastPageRound, &builder.output)
		} else if requestCount > 0 {
			client.dispatcher.SubmitPageRequests(&b.reader.lastPageRound, &builder.output)
		}
	}
	builder.output.Reset()
	builder.commits = builder.commits[:0]
	builder.batch, builder.view = nil, nil
	builder.routes, builder.index = nil, nil
	requestBuilderPool.Put(builder)
	return unroutable, failedGroupID
}

func (b *Batch) countRequests(firstRequest int, kind attemptKind) {
	requestCount := len(b.requests) - firstRequest
	b.stats.Requests += requestCount
	switch kind {
	case attemptFirst:
		b.reader.client.dispatcher.RecordFirstAttempts(requestCount, b.options.Bulk)
		b.stats.StoresTouched += requestCount
		return
	case attemptRetry:
		b.stats.Retries += requestCount
		readRetries.Add(float64(requestCount))
	case attemptHedge:
		b.stats.Hedges += requestCount
		readHedges.Add(float64(requestCount))
	}
	for _, added := range b.requests[firstRequest:] {
		if !slices.ContainsFunc(b.requests[:firstRequest], func(earlier request) bool { return earlier.store == added.store }) {
			b.stats.StoresTouched++
		}
	}
}

// getByteCap returns the share of the remaining bytes for one of requestCount requests. In a large batch each
// counts one more item, since the sizes of few items vary the most, and one that is left out costs a round trip.
func (b *Batch) getByteCap(itemCount, requestCount int) int {
	remainingBytes := min(b.options.MaxBytes-b.dataBytes, maxReplyDataBytes)
	if b.unsettledCount < 4*requestCount {
		return remainingBytes * itemCount / b.unsettledCount
	}
	return remainingBytes * (itemCount + 1) / (b.unsettledCount + requestCount)
}

// encodeRequest appends a request to the output.
func (r *requestBuilder) encodeRequest(requestIndex, maxBytes int) {
	b := r.batch
	current := &b.requests[requestIndex]
	header := readwire.Header{
		Timestamp: b.timestamp, RouteVersion: r.view.Timestamp,
		MaxBytes: maxBytes,
		Reverse:  b.options.Reverse, Bulk: b.options.Bulk, Program: b.options.Program, SpanKeyLimit: b.options.SpanKeyLimit,
	}
	if b.ownWrites != nil {
		header.TransactionID, header.Sequence = b.transactionID, b.sequence
	}
	data := readwire.AppendHeader(r.output.GetData(), &header)
	for _, commit := range r.commits {
		if commit.store == current.store {
			data = readwire.AppendCommit(data, commit.Commit)
		}
	}
	var groupID uint32
	for memberIndex := current.firstMember; memberIndex >= 0; memberIndex = b.members[memberIndex].next {
		m := &b.members[memberIndex]
		if m.groupID != groupID {
			groupID = m.groupID
			data = readwire.AppendGroup(data, r.getRequiredPosition(groupID))
		}
		start, end := b.GetItem(int(m.itemIndex))
		if end == nil {
			data = readwire.AppendPoint(data, start)
			continue
		}
		if m.boundaryIndex >= 0 && b.options.Reverse {
			start = b.boundaries[m.boundaryIndex]
		} else if m.boundaryIndex >= 0 {
			end = b.boundaries[m.boundaryIndex]
		}
		data = readwire.AppendSpan(data, start, end, int(b.items[m.itemIndex].rowLimit))
	}
	destination := b.reader.client.dispatcher.GetConnection(current.store, b.options.Bulk)
	r.output.Add(data, destination, b.inbox.NewHandle(requestIndex))
}

// getRequiredPosition returns what a replica must have applied: the group's required position (I2)
// and the transaction's own prepares (I6).
func (r *requestBuilder) getRequiredPosition(groupID uint32) readwire.Group {
	group := r.routes.GetGroup(groupID).Descriptor
	required := readwire.Group{ID: groupID}
	required.RequiredTerm, required.RequiredIndex = group.GetRequired()
	if t := r.batch.ownWrites; t != nil {
		position, err := t.GetPosition(group)
		if err != nil {
			r.batch.finish(t.Fail(err))
		}
		if position != nil {
			required.RequiredTerm = max(required.RequiredTerm, position.Term)
			required.RequiredIndex = max(required.RequiredIndex, position.Index)
		}
	}
	return required
}
