package transaction

import (
	"time"

	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/gateway/kv/dispatch"
)

// commitWriteCount is what a batch of commits costs the cluster, in writes: to the leader and a quorum.
const commitWriteCount = 3

// raftRoundCost is the CPU time that a write causes on the stores.
const raftRoundCost = 150 * time.Microsecond

// writePacing has longer intervals than readPacing, because each write starts a Raft round with
// several fsyncs.
var writePacing = dispatch.PacingPolicy{MaxInterval: 10 * time.Millisecond, IsAligned: true}

// writeDispatcher releases the prepares, resolutions and commits of concurrent transactions together:
// one write per leader store, and one batch for meta.
type writeDispatcher struct {
	client *Client
	pacer  *dispatch.Pacer
	// queued and flushing are the connections whose buffers hold calls.
	queued, flushing map[*transport.Conn]struct{}
}

func newWriteDispatcher(client *Client, fixedInterval time.Duration) *writeDispatcher {
	d := &writeDispatcher{client: client, queued: map[*transport.Conn]struct{}{}, flushing: map[*transport.Conn]struct{}{}}
	policy := writePacing
	policy.FixedInterval = fixedInterval
	d.pacer = dispatch.NewPacer(policy, d)
	return d
}

// submit schedules a flush of conns, which may include nil, and of every deferred commit.
// It counts as one session.
func (d *writeDispatcher) submit(conns ...*transport.Conn) {
	d.pacer.Submit(func() {
		for _, conn := range conns {
			if conn != nil {
				d.queued[conn] = struct{}{}
			}
		}
	})
}

func (d *writeDispatcher) TakeQueued() { d.queued, d.flushing = d.flushing, d.queued }

func (d *writeDispatcher) Flush(time.Duration) dispatch.FlushOutcome {
	for conn := range d.flushing {
		conn.Flush()
	}
	d.client.Meta.SendCommits()
	cost := time.Duration(len(d.flushing)+commitWriteCount) * raftRoundCost
	clear(d.flushing)
	return dispatch.FlushOutcome{Cost: cost, Spacing: cost}
}
