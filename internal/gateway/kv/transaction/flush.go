package transaction

import (
	"cmp"
	"context"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/metaclient"
	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

const (
	// maxFlushCount flushes of a transaction may exist at once: one being sent and one being sorted.
	maxFlushCount = 2
	// targetRequestBytes is the size at which a group's writes are split into another request.
	targetRequestBytes = 256 << 10
	// frozenTimeoutFactor times Config.UnavailableTimeout ends the wait for a range move.
	frozenTimeoutFactor = 4
)

// flushKind says how a flush treats the keys that other transactions hold. The kinds are sent in this order.
type flushKind int

const (
	flushNoWaitLocks flushKind = iota
	flushDeletionChecks
	flushWrites
	flushKindCount
)

// bufferSet has a buffer for each kind of flush.
type bufferSet [flushKindCount]writeBuffer

func (s *bufferSet) getSizeBytes() (sizeBytes int) {
	for kind := range s {
		sizeBytes += s[kind].getSizeBytes()
	}
	return sizeBytes
}

func (s *bufferSet) countWrites() (count int) {
	for kind := range s {
		count += len(s[kind].writes)
	}
	return count
}

// flush sends one buffer of a transaction to the groups that own its keys.
type flush struct {
	transaction *Transaction
	statement   Statement
	kind        flushKind
	buffer      writeBuffer
	sequence    uint32
	sizeBytes   int
	// escrowUpdates go to the groups of their locks in buffer.
	escrowUpdates []escrowUpdate
	// isUnlogged makes the flush only lock its keys, in the memory of their leaders. rowRead may then be set.
	isUnlogged bool
	rowRead    *storepb.RowRead
	// hasReleasedReferences reports that acquire has got only some of its referenced keys, and has given them up.
	hasReleasedReferences bool
	// lockOrder has the writes that acquire locks, for as long as reorderLocks may change their order.
	lockOrder    []*bufferedWrite
	reorderCount int
	// isUnordered reports that the flush sends all its keys at once without holding their locks, and so must not wait for one.
	isUnordered bool
	waitCount   int
	// blockerID has blocked the last blockedCount+1 attempts.
	blockerID    uint64
	blockedCount int
	rows         rowFlush
	// hasUnansweredAttempt reports that a request was sent more often than it was answered.
	hasUnansweredAttempt bool
	// A range must be routable again by routeDeadline, which was set when waitCount was routeWaitCount.
	routeDelays    wait.Backoff
	routeDeadline  time.Time
	routeWaitCount int
}

func (t *Transaction) takeSequence() uint32 {
	t.sequence++
	return t.sequence
}

// newFlush returns a flush that prepares buffer.
func (t *Transaction) newFlush(statement Statement, kind flushKind, buffer writeBuffer) *flush {
	for index := range buffer.writes {
		if write := &buffer.writes[index]; !write.kind.IsLock() {
			t.footprint.AddKey(buffer.getKey(write))
			t.access.AddWrite(buffer.getKey(write))
		}
	}
	return &flush{transaction: t, statement: statement, kind: kind, buffer: buffer, sizeBytes: buffer.getSizeBytes()}
}

// takeFlush moves one of the statement's buffers into a flush.
func (t *Transaction) takeFlush(kind flushKind) *flush {
	f := t.newFlush(t.statement, kind, t.buffers[kind])
	t.buffers[kind] = writeBuffer{}
	t.statement.flushedKeyCount += len(f.buffer.writes)
	t.reuse.assignRows(f)
	f.isUnordered = t.usesLockTables && kind == flushWrites
	return f
}

// beginFlushes must succeed before the statement prepares a write.
func (t *Transaction) beginFlushes(ctx context.Context) error {
	if t.err == nil && t.Fail(t.confirmSnapshot(ctx)) == nil {
		return t.LogDeferredWrites(ctx)
	}
	return t.err
}

// startFlush starts a flush of each buffer that is not empty.
func (t *Transaction) startFlush() {
	for kind := range flushKindCount {
		buffer := &t.buffers[kind]
		if len(buffer.writes) == 0 {
			continue
		}
		f, previous := t.takeFlush(kind), t.getLastTask()
		if f.sizeBytes >= flushThresholdBytes {
			*buffer = f.buffer.newSuccessor()
		}
		t.startTask(f.sizeBytes, func(ctx context.Context) error { return f.run(ctx, previous) })
	}
}

// flushAll returns once every buffered write is prepared.
func (t *Transaction) flushAll(ctx context.Context) error {
	if t.beginFlushes(ctx) == nil && len(t.tasks) > 0 {
		t.startFlush()
		return t.waitForTasks(ctx, 0)
	}
	for kind := range flushKindCount {
		if t.err == nil && len(t.buffers[kind].writes) > 0 {
			_ = t.Fail(t.takeFlush(kind).run(ctx, nil))
		}
	}
	return t.err
}

func (f *flush) run(ctx context.Context, previous *task) error {
	prepare := f.prepareBuffer
	if f.rows.prepared != nil {
		prepare = f.prepareRows
	}
	if err := prepare(ctx, previous); err != nil {
		return err
	}
	// This undoes nothing. It fences the unanswered attempts, if there were any.
	return f.transaction.undo(ctx, f.sequence, f.sequence, false)
}

// prepareBuffer empties the buffer into requests, and sends them once previous, which may be nil, has ended.
func (f *flush) prepareBuffer(ctx context.Context, previous *task) error {
	client := f.transaction.client
	duplicate := f.buffer.sortAndCollapse()
	requests, err := f.buildRequests(client.Mirror.GetLatestView())
	if duplicate != nil && f.statement.IsPlainInsert {
		err = duplicate
	}
	if previous != nil {
		<-previous.done
		err = cmp.Or(previous.err, err)
	}
	if err != nil {
		return err
	}
	if f.sequence == 0 {
		f.sequence = f.transaction.takeSequence()
	}
	return f.transaction.rankOwnDuplicate(f.prepareRequests(ctx, requests), duplicate)
}

// prepareRequests sends requests, and reroutes those that a move refuses.
func (f *flush) prepareRequests(ctx context.Context, requests []*writeRequest) error {
	var accepted []*writeRequest
	for {
		if err := f.sendRequests(ctx, requests); err != nil {
			return err
		}
		if f.isUnordered && slices.ContainsFunc(requests, (*writeRequest).isBlocked) {
			return f.prepareInOrder(ctx, append(accepted, requests...))
		}
		misrouted, err := f.prepareAll(ctx, requests)
		if err != nil || len(misrouted) == 0 {
			return err
		}
		accepted = append(accepted, slices.DeleteFunc(requests, (*writeRequest).needsRerouting)...)
		if requests, err = f.reroute(ctx, misrouted); err != nil {
			return err
		}
	}
}

// waitForRoutes sleeps after a refusal for a range move, and returns a fresh view.
func (f *flush) waitForRoutes(ctx context.Context) (*metaclient.View, error) {
	client := f.transaction.client
	// A wait for a lock is not time for which the range was frozen.
	if f.routeDeadline.IsZero() || f.waitCount > f.routeWaitCount {
		f.routeDelays, f.routeWaitCount = route.NewBackoff(), f.waitCount
		f.routeDeadline = time.Now().Add(frozenTimeoutFactor * client.UnavailableTimeout)
	} else if time.Now().After(f.routeDeadline) {
		return nil, errRangeFrozen
	}
	if err := f.routeDelays.Sleep(ctx); err != nil {
		return nil, err
	}
	return client.RefreshView(ctx)
}

// prepareAll follows the first outcomes of requests. It returns those that have to be rerouted, once each other is accepted or the
// statement has to restart anyway.
func (f *flush) prepareAll(ctx context.Context, requests []*writeRequest) (misrouted []*writeRequest, err error) {
	pending := slices.Clone(requests)
	var duplicates []*writeRequest
	for hasRechecked := false; len(pending) > 0; {
		request := pending[0]
		parts, err := f.repeatWhileBlocked(ctx, request)
		if err != nil {
			return nil, err
		}
		pending = slices.Insert(pending[1:], 0, parts...)
		if request.needsRerouting() {
			misrouted = append(misrouted, request)
		} else if request.outcome.Code == storepb.Code_CODE_DUPLICATE_KEY && f.statement.IsPlainInsert {
			if err := f.convertOutcome(f.findFirstDuplicate(request, pending)); err != nil {
				return nil, err
			}
		} else if request.outcome.Code == storepb.Code_CODE_DUPLICATE_KEY {
			// A conflict on another key would show that the duplicate was derived from an outdated row.
			duplicates = append(duplicates, request)
		} else if err := f.convertOutcome(request); err != nil {
			return nil, err
		}
		// Each check of a locked duplicate counts as a wait, so two of them would outdate each other without end.
		if len(pending) == 0 && !hasRechecked && slices.ContainsFunc(duplicates, f.isOutdated) {
			pending, duplicates, hasRechecked = duplicates, nil, true
		}
	}
	if len(duplicates) > 0 {
		return misrouted, f.convertOutcome(f.findFirstDuplicate(duplicates[0], duplicates))
	}
	return misrouted, nil
}

// reroute groups the writes of refused requests again, with fresh routes.
func (f *flush) reroute(ctx context.Context, refused []*writeRequest) ([]*writeRequest, error) {
	view, err := f.waitForRoutes(ctx)
	if err != nil {
		return nil, err
	}
	if err := f.restoreBuffer(refused); err != nil {
		return nil, err
	}
	return f.buildRequests(view)
}

// restoreBuffer fills the empty buffer with the writes of requests.
func (f *flush) restoreBuffer(requests []*writeRequest) error {
	for _, request := range requests {
		for index, rest := 0, request.writes; len(rest) > 0; index++ {
			var write storepb.Write
			var err error
			if write, rest, err = storepb.NextWrite(rest); err == nil {
				err = f.buffer.add(write.Kind, write.Key, write.Value)
			}
			if err != nil {
				return err
			}
			if f.isUnordered {
				f.buffer.writes[len(f.buffer.writes)-1].rank = request.ranks[index]
			}
		}
	}
	return nil
}

// buildRequests empties the buffer, which has one write per key, into requests.
func (f *flush) buildRequests(view *metaclient.View) ([]*writeRequest, error) {
	buffer := f.buffer
	f.buffer = writeBuffer{}
	buffer.sortWrites(buffer.writes, nil)
	// One request is atomic, which spares deadlocks. If there are several anyway, short ones delay other writers less.
	maxKeyCount := len(buffer.writes)
	if len(buffer.data) > 2*targetRequestBytes {
		maxKeyCount = storepb.TargetPrepareKeyCount
	}
	var requests []*writeRequest
	openRequests := map[uint32]*writeRequest{}
	var owner rangemap.Range
	var current *writeRequest
	for i := range buffer.writes {
		write := &buffer.writes[i]
		key := buffer.getKey(write)
		if !owner.Contains(key) {
			var isFound bool
			owner, isFound = view.Ranges.Find(key)
			if !isFound {
				return nil, route.NewMissingIndexError(view, f.transaction.identity.Snapshot, key)
			}
			current = openRequests[owner.GroupID]
		}
		if current == nil || len(current.writes) >= targetRequestBytes || current.addedCount >= maxKeyCount {
			var expectedBytes int
			if current != nil && len(current.writes) < 2*targetRequestBytes {
				// Growing each request by appending would leave several times the buffer's size as garbage.
				expectedBytes = len(current.writes)
			}
			current = &writeRequest{groupID: owner.GroupID, routeVersion: view.Timestamp, writes: slices.Grow([]byte(nil), expectedBytes)}
			openRequests[owner.GroupID], requests = current, append(requests, current)
		}
		current.writes = storepb.AppendWrite(current.writes, f.transaction.convertKind(write.kind), key, buffer.getValue(write))
		current.addedCount++
		if f.isUnordered {
			current.ranks = append(current.ranks, write.rank)
		}
	}
	return requests, nil
}
