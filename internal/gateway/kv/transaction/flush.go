package transaction

import (
	"cmp"
	"context"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/metaclient"
	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/api/storepb"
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

// flush sends one buffer of a transaction to the groups that own its keys.
type flush struct {
	transaction  *Transaction
	statement    Statement
	kind         flushKind
	buffer       writeBuffer
	sequence     uint32
	sizeBytes    int
	prefixHashes []uint64
	waitCount    int
}

func (t *Transaction) newFlush(kind flushKind) *flush {
	t.sequence++
	buffer := &t.buffers[kind]
	f := &flush{
		transaction: t, statement: t.statement, kind: kind, buffer: *buffer, sequence: t.sequence, sizeBytes: buffer.getSizeBytes(),
		prefixHashes: t.footprint.getSample(),
	}
	f.statement.isNoWait = kind == flushNoWaitLocks
	*buffer = writeBuffer{}
	return f
}

// startFlush starts a flush of each buffer that is not empty.
func (t *Transaction) startFlush() {
	for kind := range flushKindCount {
		buffer := &t.buffers[kind]
		if len(buffer.writes) == 0 {
			continue
		}
		f, previous := t.newFlush(kind), t.getLastTask()
		if f.sizeBytes >= flushThresholdBytes {
			// The next buffer will probably be as large.
			buffer.data = make([]byte, 0, min(len(f.buffer.data), flushThresholdBytes)*9/8)
			buffer.writes = make([]bufferedWrite, 0, len(f.buffer.writes)*9/8)
		}
		t.startTask(f.sizeBytes, func(ctx context.Context) error { return f.run(ctx, previous) })
	}
}

// flushAll returns once every buffered write is prepared.
func (t *Transaction) flushAll(ctx context.Context) error {
	if t.err == nil && len(t.tasks) > 0 {
		t.startFlush()
		return t.waitForTasks(ctx, 0)
	}
	for kind := range flushKindCount {
		if t.err == nil && len(t.buffers[kind].writes) > 0 {
			_ = t.Fail(t.newFlush(kind).run(ctx, nil))
		}
	}
	return t.err
}

func (f *flush) run(ctx context.Context, previous *task) error {
	client := f.transaction.client
	requests, err := f.buildRequests(client.Mirror.GetLatestView())
	if previous != nil {
		<-previous.done
		err = cmp.Or(previous.err, err)
	}
	delays := route.NewBackoff()
	var deadline time.Time
	for err == nil {
		previousWaitCount := f.waitCount
		requests, err = f.prepareAll(ctx, requests)
		if err != nil {
			return err
		}
		if len(requests) == 0 {
			// This undoes nothing. It fences the unanswered attempts, if there were any.
			return f.transaction.undo(ctx, f.sequence, f.sequence, false)
		}
		// A wait for a lock is not time for which the range was frozen.
		if deadline.IsZero() || f.waitCount > previousWaitCount {
			deadline = time.Now().Add(frozenTimeoutFactor * client.UnavailableTimeout)
		} else if time.Now().After(deadline) {
			return errRangeFrozen
		}
		err = delays.Sleep(ctx)
		if err == nil {
			requests, err = f.reroute(ctx, requests)
		}
	}
	return err
}

// prepareAll returns the requests that have to be rerouted, once each other is accepted or the statement has to restart anyway.
func (f *flush) prepareAll(ctx context.Context, pending []*writeRequest) (misrouted []*writeRequest, err error) {
	if err := f.sendRequests(ctx, pending); err != nil {
		return nil, err
	}
	var duplicates []*writeRequest
	for len(pending) > 0 {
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
		if len(pending) == 0 && slices.ContainsFunc(duplicates, f.isOutdated) {
			pending, duplicates = duplicates, nil
		}
	}
	if len(duplicates) > 0 {
		return misrouted, f.convertOutcome(f.findFirstDuplicate(duplicates[0], duplicates))
	}
	return misrouted, nil
}

// reroute groups the writes of refused requests again, with fresh routes.
func (f *flush) reroute(ctx context.Context, refused []*writeRequest) ([]*writeRequest, error) {
	view, err := f.transaction.client.RefreshView(ctx)
	if err != nil {
		return nil, err
	}
	for _, request := range refused {
		for rest := request.writes; len(rest) > 0; {
			var write storepb.Write
			write, rest, err = storepb.NextWrite(rest)
			if err == nil {
				err = f.buffer.add(write.Kind, write.Key, write.Value)
			}
			if err != nil {
				return nil, err
			}
		}
	}
	return f.buildRequests(view)
}

// buildRequests empties the buffer into requests.
func (f *flush) buildRequests(view *metaclient.View) ([]*writeRequest, error) {
	buffer := f.buffer
	f.buffer = writeBuffer{}
	if err := buffer.sortAndCollapse(); err != nil {
		return nil, err
	}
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
			current = &writeRequest{groupID: owner.GroupID, routeVersion: view.Timestamp}
			openRequests[owner.GroupID], requests = current, append(requests, current)
		}
		current.writes = storepb.AppendWrite(current.writes, write.kind, key, buffer.getValue(write))
		current.addedCount++
	}
	return requests, nil
}
