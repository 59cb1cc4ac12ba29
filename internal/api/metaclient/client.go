// Package metaclient is the client of the meta service.
//
// A Client sends calls to the member that it believes to lead, and repeats them until their context
// ends; every call is safe to repeat. While a call is overdue, the client keeps a long poll open at
// each member, which the next leader answers at once. So failover takes as long as the election, also
// if the old leader is paused or cut off, and a leader that is merely slow is never abandoned.
//
// A Mirror adds a local copy of the routing state, which each snapshot call brings up to date.
package metaclient

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/transport"
)

const (
	// queryProbeDelay is how long a call that delays queries waits before it looks for another leader.
	queryProbeDelay = 100 * time.Millisecond
	// backgroundProbeDelay is the same for other calls. It keeps 1,000 stores from probing at every hiccup.
	backgroundProbeDelay = 500 * time.Millisecond
	// retryDelay separates repeated failures.
	retryDelay = 10 * time.Millisecond
	// maxRequestBytes is below the size limit of a log command. Meta's refusal of a larger one is no verdict, and would be repeated.
	maxRequestBytes = 48<<20 - 1<<10
)

// ErrClosed is returned by the calls of a closed client.
var ErrClosed = errors.New("meta client is closed")

// Client calls the meta members in the node's configuration. It is safe for concurrent use.
type Client struct {
	node    *transport.Node
	leaders *leaderTracker
	commits commitQueue
	// commitsDue wakes sendCommits.
	commitsDue chan struct{}
	distance   distance
	// statusAddress is the member that served the last status lookup.
	statusAddress atomic.Pointer[string]

	ctx     context.Context
	cancel  context.CancelCauseFunc
	workers sync.WaitGroup
}

// New returns a client. It does not wait for a connection.
func New(node *transport.Node) *Client {
	c := &Client{node: node, leaders: newLeaderTracker(node)}
	c.commitsDue = make(chan struct{}, 1)
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	c.workers.Go(c.sendCommits)
	return c
}

// Close fails the calls in progress.
func (c *Client) Close() {
	c.cancel(ErrClosed)
	c.workers.Wait()
}

// leaderCall is one request to the leader, through all its attempts.
type leaderCall struct {
	method     transport.Method
	request    []byte
	probeDelay time.Duration
	// mayHaveApplied is set once an attempt has ended without a verdict.
	mayHaveApplied bool
}

func (c *Client) callProto(ctx context.Context, method transport.Method, probeDelay time.Duration, request, reply proto.Message) error {
	encoded, err := proto.Marshal(request)
	if err != nil {
		return err
	}
	payload, err := c.callLeader(ctx, &leaderCall{method: method, request: encoded, probeDelay: probeDelay})
	if err != nil {
		return err
	}
	return proto.Unmarshal(payload, reply)
}

func (c *Client) callLeader(ctx context.Context, call *leaderCall) ([]byte, error) {
	if err := checkRequestSize(call.request, maxRequestBytes); err != nil {
		return nil, err
	}
	for attempt := 0; ; attempt++ {
		leader := c.leaders.get()
		payload, err := c.attemptCall(ctx, leader, call)
		if errors.Is(err, metapb.ErrViewTooLarge) {
			payload, err = c.streamView(ctx, leader, func() {})
		}
		if _, refused := errors.AsType[*metapb.RefusedError](err); refused || err == nil {
			return payload, err
		}
		if cause := c.getStopCause(ctx); errors.Is(cause, context.DeadlineExceeded) {
			return nil, c.leaders.explainTimeout(cause)
		} else if cause != nil {
			return nil, cause
		}
		if !errors.Is(err, errLeaderChanged) {
			c.leaders.suspect(leader)
			if attempt > 0 {
				time.Sleep(retryDelay)
			}
		}
	}
}

func checkRequestSize(request []byte, maxBytes int) error {
	if len(request) > maxBytes {
		return sqlerror.Newf(pgerrcode.ProgramLimitExceeded, "a change of the cluster's metadata has %d bytes, but can have at most %d", len(request), maxBytes)
	}
	return nil
}

func (c *Client) getStopCause(ctx context.Context) error {
	if c.ctx.Err() != nil {
		return ErrClosed
	}
	return context.Cause(ctx)
}

var errLeaderChanged = errors.New("the meta leader changed")

// attemptCall sends call to leader, if it is known, and waits for the reply or for another leader.
func (c *Client) attemptCall(ctx context.Context, leader *leader, call *leaderCall) ([]byte, error) {
	type result struct {
		payload []byte
		err     error
	}
	results := make(chan result, 1)
	isSent := leader.address != ""
	if isSent {
		err := c.node.GetPeer(leader.address, transport.ClassControl).StartCall(call.method, call.request, func(reply []byte, err error) {
			if err == nil {
				reply, err = metapb.OpenReply(reply)
			}
			results <- result{bytes.Clone(reply), err}
		})
		if err != nil {
			return nil, err
		}
	} else {
		c.leaders.probe()
	}
	ticker := time.NewTicker(call.probeDelay)
	defer ticker.Stop()
	for {
		select {
		case received := <-results:
			if received.err != nil && !errors.Is(received.err, metapb.ErrRetry) && !errors.Is(received.err, transport.ErrUnavailable) {
				call.mayHaveApplied = true
			}
			return received.payload, received.err
		case <-ticker.C:
			c.leaders.probe()
			continue
		case <-leader.replaced:
		case <-ctx.Done():
		case <-c.ctx.Done():
		}
		call.mayHaveApplied = call.mayHaveApplied || isSent
		return nil, errLeaderChanged
	}
}
