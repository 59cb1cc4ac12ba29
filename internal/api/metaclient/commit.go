package metaclient

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

const (
	maxQueuedCommits = 4096
	// maxCommitBatchBytes is the size at which a batch takes no further commit.
	maxCommitBatchBytes = 1 << 20
	// maxCommitBytes leaves room in a request for the rest of a batch.
	maxCommitBytes = 46 << 20
	// commitTimeout ends the attempts of a batch, so that callers without a deadline get an answer.
	commitTimeout = 30 * time.Second
)

// ErrOutcomeUnknown means that a commit was sent and its outcome could not be learned (I6).
var ErrOutcomeUnknown = errors.New("the outcome of the commit is unknown")

type pendingCommit struct {
	// encoded is a CommitRequest with one commit. Concatenated messages are a merged message.
	encoded []byte
	done    chan struct{}
	result  *metapb.CommitResult
	err     error
}

// Commit submits commit, batched with concurrent ones. A refusal is a result, not an error. The error
// wraps ErrOutcomeUnknown unless the commit was never sent. A catalog change, or a record that only
// raises required positions, is a Commit too.
func (c *Client) Commit(ctx context.Context, commit *metapb.Commit) (*metapb.CommitResult, error) {
	return c.CommitPaced(ctx, commit, c.SendCommits)
}

// CommitPaced is Commit, but commit stays queued until SendCommits, which schedule must bring about.
func (c *Client) CommitPaced(ctx context.Context, commit *metapb.Commit, schedule func()) (*metapb.CommitResult, error) {
	encoded, err := proto.Marshal(&metapb.CommitRequest{Commits: []*metapb.Commit{commit}})
	if err != nil {
		return nil, err
	}
	// It must not fail the batch that it would join.
	if err := checkRequestSize(encoded, maxCommitBytes); err != nil {
		return nil, err
	}
	if err := c.getStopCause(ctx); err != nil {
		return nil, err
	}
	pending := &pendingCommit{encoded: encoded, done: make(chan struct{})}
	select {
	case c.commits <- pending:
		schedule()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case <-c.ctx.Done():
		return nil, ErrClosed
	}
	select {
	case <-pending.done:
		return pending.result, pending.err
	case <-ctx.Done():
	case <-c.ctx.Done():
	}
	return nil, fmt.Errorf("%w: %w", ErrOutcomeUnknown, c.getStopCause(ctx))
}

// SendCommits makes the queued commits due. It does not block.
func (c *Client) SendCommits() {
	if len(c.commits) == 0 {
		return
	}
	select {
	case c.commitsDue <- struct{}{}:
	default:
	}
}

// sendCommits keeps one batch in flight. The next batch is whatever has queued in the meantime, and
// becomes one log entry.
func (c *Client) sendCommits() {
	for {
		select {
		case <-c.ctx.Done():
			return
		case <-c.commitsDue:
		}
		var batch []*pendingCommit
		var request []byte
		for len(c.commits) > 0 && len(request) < maxCommitBatchBytes {
			next := <-c.commits
			batch, request = append(batch, next), append(request, next.encoded...)
		}
		if len(request) >= maxCommitBatchBytes {
			c.SendCommits()
		}
		if len(batch) > 0 {
			c.sendBatch(batch, request)
		}
	}
}

func (c *Client) sendBatch(batch []*pendingCommit, request []byte) {
	ctx, cancel := context.WithTimeout(c.ctx, commitTimeout)
	defer cancel()
	call := &leaderCall{method: metapb.MethodCommit, request: request, probeDelay: queryProbeDelay}
	payload, err := c.callLeader(ctx, call)
	reply := &metapb.CommitReply{}
	if err == nil && (proto.Unmarshal(payload, reply) != nil || len(reply.Results) != len(batch)) {
		err, call.mayHaveApplied = errors.New("malformed commit reply"), true
	}
	for i, pending := range batch {
		switch {
		case err != nil && call.mayHaveApplied:
			pending.err = fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
		case err != nil:
			pending.err = err
		case reply.Results[i].Outcome == metapb.Outcome_OUTCOME_TOO_OLD && call.mayHaveApplied:
			// An earlier attempt may have committed, and meta may have dropped the record since (I5).
			pending.err = fmt.Errorf("%w: the GC watermark passed the snapshot during a retry", ErrOutcomeUnknown)
		default:
			pending.result = reply.Results[i]
		}
		close(pending.done)
	}
}
