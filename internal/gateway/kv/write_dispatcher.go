package kv

import (
	"time"

	"ordex.invalid/ordex.git/internal/base/transport"
)

// commitWriteCount is what a batch of commits costs the cluster, in writes: to the leader and a quorum.
const commitWriteCount = 3

// writePacing has longer intervals than readPacing, because each write starts a Raft round with
// several fsyncs.
var writePacing = pacingPolicy{intervalUnit: 150 * time.Microsecond, maxInterval: 10 * time.Millisecond, isAligned: true}

// writeDispatcher releases the prepares, resolutions and commits of concurrent transactions together:
// one write per leader store, and one batch for meta.
type writeDispatcher struct {
	client *Client
	pacer  *pacer
	// queued and flushing are the connections whose buffers hold calls.
	queued, flushing map[*transport.Conn]struct{}
}

func newWriteDispatcher(client *Client) *writeDispatcher {
	d := &writeDispatcher{client: client, queued: map[*transport.Conn]struct{}{}, flushing: map[*transport.Conn]struct{}{}}
	policy := writePacing
	policy.fixedInterval = client.config.WritePacingInterval
	d.pacer = newPacer(policy, d)
	return d
}

// submit schedules a flush of conns, which may include nil, and of every deferred commit.
// It counts as one session.
func (d *writeDispatcher) submit(conns ...*transport.Conn) {
	d.pacer.mutex.Lock()
	defer d.pacer.mutex.Unlock()
	for _, conn := range conns {
		if conn != nil {
			d.queued[conn] = struct{}{}
		}
	}
	d.pacer.scheduleLocked(new(uint64))
}

func (d *writeDispatcher) takeQueued() { d.queued, d.flushing = d.flushing, d.queued }

func (d *writeDispatcher) flush(bool) flushOutcome {
	for conn := range d.flushing {
		conn.Flush()
	}
	d.client.meta.SendCommits()
	writeCount := len(d.flushing) + commitWriteCount
	clear(d.flushing)
	return flushOutcome{writeCount: writeCount}
}
