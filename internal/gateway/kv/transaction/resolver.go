package transaction

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/base/transport"
)

// A decision that nobody is known to wait for shares the socket write of another request, if one follows within a delay. That is
// longer for a transaction that took no lock before its commit, which has usually only inserted rows. It is longest while writes are paced:
// among hundreds of stores the next request takes tens of ms, and a message of its own costs a store as much as ten keys.
const (
	lockReleaseDelay   = 2 * time.Millisecond
	insertResolveDelay = 10 * time.Millisecond
	pacedResolveDelay  = 60 * time.Millisecond
)

type queuedResolution struct {
	groupID    uint32
	resolution *storepb.Resolution
}

// resolver sends the decisions of transactions to the leaders of their groups. Nothing acknowledges them:
// meta has every decision, and a group's sweeper or a blocked writer fetches a lost one.
type resolver struct {
	client *Client
	// queues maps a *transport.Peer to its *resolutionQueue.
	queues sync.Map
}

// resolutionQueue holds the resolutions for one store.
type resolutionQueue struct {
	peer *transport.Peer
	// hasEntries spares most requests the mutex.
	hasEntries atomic.Bool

	mutex   sync.Mutex
	entries []queuedResolution
	// timer runs until dueTime while there are entries.
	timer   *time.Timer
	dueTime monotonic.Instant
}

// findQueue returns the queue of the group's presumed leader, or nil if it has none.
func (r *resolver) findQueue(groupID uint32) *resolutionQueue {
	leader := r.client.GetLatestTable().GetGroup(groupID).GetPresumedLeader()
	if leader == nil {
		return nil
	}
	queue, isFound := r.queues.Load(leader.WritePeer)
	if !isFound {
		queue, _ = r.queues.LoadOrStore(leader.WritePeer, &resolutionQueue{peer: leader.WritePeer})
	}
	return queue.(*resolutionQueue)
}

func (r *resolver) add(entry queuedResolution, delay time.Duration) {
	q, dueTime := r.findQueue(entry.groupID), monotonic.Now()+delay
	if q == nil {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.entries = append(q.entries, entry)
	q.hasEntries.Store(true)
	if q.timer == nil {
		q.timer, q.dueTime = time.AfterFunc(delay, q.send), dueTime
	} else if len(q.entries) == 1 || dueTime < q.dueTime {
		q.dueTime = dueTime
		q.timer.Reset(delay)
	}
}

// appendQueued buffers the queued resolutions ahead of a request to a group's leader, which the caller flushes.
func (r *resolver) appendQueued(groupID uint32) {
	if queue := r.findQueue(groupID); queue != nil {
		queue.appendEntries()
	}
}

// sendQueued empties the queue of a group's leader.
func (r *resolver) sendQueued(groupID uint32) {
	if queue := r.findQueue(groupID); queue != nil {
		queue.send()
	}
}

// sendAll empties the queues.
func (r *resolver) sendAll() {
	for _, queue := range r.queues.Range {
		queue.(*resolutionQueue).send()
	}
}

func (q *resolutionQueue) send() {
	q.appendEntries()
	q.peer.Flush()
}

func (q *resolutionQueue) takeEntries() (entries []queuedResolution) {
	if !q.hasEntries.Load() {
		return nil
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.timer.Stop()
	q.hasEntries.Store(false)
	entries, q.entries = q.entries, nil
	return entries
}

// appendEntries encodes without the mutex. A request that overtakes a decision is treated as if that were lost.
func (q *resolutionQueue) appendEntries() {
	entries := q.takeEntries()
	slices.SortFunc(entries, func(a, b queuedResolution) int { return cmp.Compare(a.groupID, b.groupID) })
	resolutions := make([]*storepb.Resolution, 0, len(entries))
	for index, entry := range entries {
		resolutions = append(resolutions, entry.resolution)
		if index == len(entries)-1 || entries[index+1].groupID != entry.groupID {
			q.appendMessage(entry.groupID, resolutions)
			resolutions = resolutions[:0]
		}
	}
}

func (q *resolutionQueue) appendMessage(groupID uint32, resolutions []*storepb.Resolution) {
	// A request without strings always marshals, and the message may be lost.
	message, _ := proto.Marshal(newResolveRequest(groupID, resolutions))
	_ = q.peer.Append(storepb.MethodDecisions, message)
}

func newResolveRequest(groupID uint32, resolutions []*storepb.Resolution) *storepb.ResolveRequest {
	return &storepb.ResolveRequest{GroupId: groupID, Resolutions: resolutions, InSteps: true}
}

// applyResolutions returns once the leader has queued the resolutions ahead of all later prepares. With an awaitedKey, a large
// transaction gets one step, and then that key is resolved if it can be.
func (c *Client) applyResolutions(ctx context.Context, groupID uint32, resolutions []*storepb.Resolution, awaitedKey []byte) error {
	for isFirst := true; len(resolutions) > 0; isFirst = false {
		request := newResolveRequest(groupID, resolutions)
		if !isFirst {
			request.AwaitedKey = awaitedKey
		}
		call := c.NewLeaderCall(groupID, storepb.MethodResolve, request)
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
