package transaction

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/base/transport"
)

const (
	// minResolveDelay lets the resolutions of a group share one log entry.
	minResolveDelay = 25 * time.Millisecond
	// maxResolveDelay is how long they wait to share the socket write of a prepare. Until they are applied,
	// read requests name the commits.
	maxResolveDelay = 250 * time.Millisecond
	// For contentionPeriod after a blocked prepare, its store gets resolutions after minResolveDelay, since
	// an intent costs the writers of other gateways a call to meta.
	contentionPeriod = 2 * time.Second
	// overlapSearchCount bounds the queued resolutions that a prepare is compared with.
	overlapSearchCount = 256
)

type queuedResolution struct {
	groupID    uint32
	resolution *storepb.Resolution
	// prefixHashes are some or all of those that the transaction wrote.
	prefixHashes []uint64
}

// resolver sends the decisions of transactions to the leaders of their groups. Nothing acknowledges them:
// meta has every decision, and a group's sweeper or a blocked writer fetches a lost one.
type resolver struct {
	client *Client
	mutex  sync.Mutex
	queues map[*transport.Peer]*resolutionQueue
}

// resolutionQueue holds the resolutions for one store.
type resolutionQueue struct {
	peer *transport.Peer

	mutex   sync.Mutex
	entries []queuedResolution
	// timer runs while there are entries, of which the first was added at firstTime.
	timer                        *time.Timer
	firstTime, contentionEndTime monotonic.Instant
}

// withQueue calls use with the locked queue of the group's presumed leader, if it has one.
func (r *resolver) withQueue(groupID uint32, use func(*resolutionQueue)) {
	leader := r.client.GetLatestTable().GetGroup(groupID).GetPresumedLeader()
	if leader == nil {
		return
	}
	queue := r.getOrAddQueue(leader.Store.WritePeer)
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	use(queue)
}

func (r *resolver) getOrAddQueue(peer *transport.Peer) *resolutionQueue {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.queues[peer] == nil {
		r.queues[peer] = &resolutionQueue{peer: peer, contentionEndTime: monotonic.Now()}
	}
	return r.queues[peer]
}

func (r *resolver) add(entry queuedResolution) {
	r.withQueue(entry.groupID, func(q *resolutionQueue) {
		q.entries = append(q.entries, entry)
		if len(q.entries) > 1 {
			return
		}
		q.firstTime = monotonic.Now()
		delay := maxResolveDelay
		if q.firstTime < q.contentionEndTime {
			delay = minResolveDelay
		}
		q.timer = time.AfterFunc(delay, q.send)
	})
}

func (r *resolver) recordContention(groupID uint32) {
	r.withQueue(groupID, func(q *resolutionQueue) { q.contentionEndTime = monotonic.Now() + contentionPeriod })
}

// appendDue buffers the queued resolutions ahead of a prepare of prefixHashes, which the caller flushes,
// if they have waited long enough or if one of their intents may block it.
func (r *resolver) appendDue(groupID uint32, prefixHashes []uint64) {
	mayBlock := func(entry queuedResolution) bool {
		return entry.groupID == groupID && slices.ContainsFunc(entry.prefixHashes, func(hash uint64) bool { return slices.Contains(prefixHashes, hash) })
	}
	r.withQueue(groupID, func(q *resolutionQueue) {
		if monotonic.Now()-q.firstTime >= minResolveDelay || slices.ContainsFunc(q.entries[max(len(q.entries)-overlapSearchCount, 0):], mayBlock) {
			q.appendEntriesLocked()
		}
	})
}

// appendForeign buffers the resolutions of other transactions ahead of a prepare, which the caller flushes.
func (r *resolver) appendForeign(groupID uint32, resolutions []*storepb.Resolution) {
	r.withQueue(groupID, func(q *resolutionQueue) { q.appendMessage(groupID, resolutions) })
}

// sendAll empties the queues.
func (r *resolver) sendAll() {
	r.mutex.Lock()
	queues := slices.Collect(maps.Values(r.queues))
	r.mutex.Unlock()
	for _, queue := range queues {
		queue.send()
	}
}

func (q *resolutionQueue) send() {
	q.mutex.Lock()
	q.appendEntriesLocked()
	q.mutex.Unlock()
	q.peer.Flush()
}

func (q *resolutionQueue) appendEntriesLocked() {
	if len(q.entries) == 0 {
		return
	}
	q.timer.Stop()
	slices.SortStableFunc(q.entries, func(a, b queuedResolution) int { return cmp.Compare(a.groupID, b.groupID) })
	var resolutions []*storepb.Resolution
	for index, entry := range q.entries {
		resolutions = append(resolutions, entry.resolution)
		if index == len(q.entries)-1 || q.entries[index+1].groupID != entry.groupID {
			q.appendMessage(entry.groupID, resolutions)
			resolutions = resolutions[:0]
		}
	}
	q.entries = slices.Delete(q.entries, 0, len(q.entries))
}

func (q *resolutionQueue) appendMessage(groupID uint32, resolutions []*storepb.Resolution) {
	// A request without strings always marshals, and the message may be lost.
	message, _ := proto.Marshal(newResolveRequest(groupID, resolutions))
	_ = q.peer.Append(storepb.MethodDecisions, message)
}

func newResolveRequest(groupID uint32, resolutions []*storepb.Resolution) *storepb.ResolveRequest {
	return &storepb.ResolveRequest{GroupId: groupID, Resolutions: resolutions, InSteps: true}
}

// applyResolutions returns once the leader has queued the resolutions ahead of all later prepares.
func (c *Client) applyResolutions(ctx context.Context, groupID uint32, resolutions []*storepb.Resolution) error {
	for len(resolutions) > 0 {
		call := c.NewLeaderCall(groupID, storepb.MethodResolve, newResolveRequest(groupID, resolutions))
		call.Flush()
		outcome, err := call.Wait(ctx)
		if err != nil {
			return err
		}
		if outcome.Code != storepb.Code_CODE_OK {
			return fmt.Errorf("group %d refused a resolution with %s: %s", groupID, outcome.Code, outcome.Message)
		}
		resolutions = slices.DeleteFunc(slices.Clone(resolutions), func(resolution *storepb.Resolution) bool {
			return !slices.Contains(outcome.Unfinished, resolution.TransactionId)
		})
	}
	return nil
}
