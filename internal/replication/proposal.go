package replication

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// MaxProposalBytes is the size limit of one command.
	MaxProposalBytes = 48 << 20
	// maxUnappliedBytes bounds the proposals of one group that have no outcome yet.
	maxUnappliedBytes     = 64 << 20
	proposalOverheadBytes = 256
)

type proposal struct {
	replica *Replica
	data    []byte
	done    func(position Position, result []byte, err error)
	// output is nil, or must be flushed after done.
	output Flusher
	isLazy bool
	// position is set once the proposal is in the log.
	position Position
}

func (p *proposal) getCost() int64 { return int64(len(p.data) + proposalOverheadBytes) }

func (p *proposal) finish(position Position, result []byte, err error) {
	p.replica.proposals.unappliedBytes.Add(-p.getCost())
	p.replica.host.proposedBytes.Add(-p.getCost())
	p.done(position, result, err)
}

// flushOutputs follows finish. Flushing an output that is already empty costs no write.
func flushOutputs(proposals []proposal) {
	for i := range proposals {
		if output := proposals[i].output; output != nil {
			output.Flush()
		}
	}
}

func failProposals(proposals []proposal, err error) {
	for i := range proposals {
		proposals[i].finish(Position{}, nil, err)
	}
	flushOutputs(proposals)
}

// proposalQueue holds the logged proposals of a replica until they are applied.
type proposalQueue struct {
	unappliedBytes atomic.Int64

	mutex sync.Mutex
	// logged is in log order.
	logged []proposal
}

// add assigns the positions of entries to proposals.
func (q *proposalQueue) add(proposals []proposal, entries []*raftpb.Entry) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for i, p := range proposals {
		p.position = getEntryPosition(entries[i])
		q.logged = append(q.logged, p)
	}
}

// claim removes the proposals of entries, sets HasProposer, and appends them to claimed.
func (q *proposalQueue) claim(entries []Entry, claimed []proposal) []proposal {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := 0
	for i := 0; i < len(entries) && count < len(q.logged); i++ {
		if entries[i].Position == q.logged[count].position {
			entries[i].HasProposer = true
			count++
		}
	}
	claimed = append(claimed, q.logged[:count]...)
	q.logged = slices.Delete(q.logged, 0, count)
	return claimed
}

func (q *proposalQueue) failAll(err error) {
	q.mutex.Lock()
	failed := q.logged
	q.logged = nil
	q.mutex.Unlock()
	failProposals(failed, err)
}

// ProposeAsync logs a non-empty command and takes ownership of data. It calls
// done exactly once, possibly before it returns; done must not block. For a
// command of valid size, the error is a *NotLeaderError, ErrOverloaded,
// ErrOutcomeUnknown or ErrStopped (after which the outcome is unknown too).
func (r *Replica) ProposeAsync(data []byte, done func(position Position, result []byte, err error)) {
	r.ProposeBuffered(data, done, nil)
}

// Flusher is a buffer of replies.
type Flusher interface{ Flush() }

// ProposeBuffered is ProposeAsync for a done that writes its reply to output. The
// output is flushed after all proposals of a batch are done, so they share a write.
func (r *Replica) ProposeBuffered(data []byte, done func(position Position, result []byte, err error), output Flusher) {
	r.submit(proposal{replica: r, data: data, done: done, output: output})
}

// ProposeLazily logs a command that can wait up to two ticks for a round, and that
// may be lost. It precedes the group's later proposals in the log.
func (r *Replica) ProposeLazily(data []byte) {
	r.submit(proposal{replica: r, data: data, done: func(Position, []byte, error) {}, isLazy: true})
}

func (r *Replica) submit(p proposal) {
	r.host.proposedBytes.Add(p.getCost())
	unappliedBytes := r.proposals.unappliedBytes.Add(p.getCost())
	var err error
	switch data := p.data; {
	case len(data) == 0 || len(data) > MaxProposalBytes:
		err = fmt.Errorf("a command has %d bytes, but must have 1 to %d", len(data), MaxProposalBytes)
	case !r.getStatus().isRaftLeader():
		err = r.newNotLeaderError()
	case r.groupID != metaGroupID && r.host.IsStalled() && r.host.ctx.Err() == nil:
		// A refusal by meta would make its clients drop the only member that can still serve snapshots.
		err = r.newNotLeaderError()
	case unappliedBytes > maxUnappliedBytes:
		err = ErrOverloaded
	case !r.host.inbox.addProposal(p):
		err = ErrStopped
	}
	if err != nil {
		failProposals([]proposal{p}, err)
	}
}

// Propose is the blocking form of ProposeAsync.
func (r *Replica) Propose(ctx context.Context, data []byte) (Position, []byte, error) {
	return WaitForOutcome(ctx, func(done func(Position, []byte, error)) { r.ProposeAsync(data, done) })
}

// WaitForOutcome calls propose, and returns what that passes to done.
func WaitForOutcome(ctx context.Context, propose func(done func(Position, []byte, error))) (Position, []byte, error) {
	outcomes := make(chan outcome, 1)
	propose(func(position Position, result []byte, err error) { outcomes <- outcome{position, result, err} })
	return waitForOutcome(ctx, outcomes)
}

type outcome struct {
	position Position
	result   []byte
	err      error
}

func waitForOutcome(ctx context.Context, outcomes <-chan outcome) (Position, []byte, error) {
	select {
	case received := <-outcomes:
		return received.position, received.result, received.err
	case <-ctx.Done():
		return Position{}, nil, ctx.Err()
	}
}
