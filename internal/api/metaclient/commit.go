package metaclient

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

const (
	maxQueuedBatchCount = 4
	// maxCommitBatchBytes is the size at which a batch takes no further commit.
	maxCommitBatchBytes = 1 << 20
	// maxCommitBytes leaves room in a request for the rest of a batch.
	maxCommitBytes = 46 << 20
	// A batch of largeBatchCommitCount has paid for its round, so the next may follow after largeBatchSpacing.
	largeBatchCommitCount, largeBatchSpacing = 32, 1500 * time.Microsecond
	// commitTimeout ends the attempts of a batch, so that callers without a deadline get an answer.
	commitTimeout = 30 * time.Second
)

// ErrOutcomeUnknown means that a commit was sent and its outcome could not be learned (I6).
var ErrOutcomeUnknown = errors.New("the outcome of the commit is unknown")

// commitBatch is one call to meta.
type commitBatch struct {
	// request is a CommitRequest with commitCount commits. Concatenated messages are a merged message.
	request     []byte
	commitCount int
	// The remaining fields are set before done is closed.
	done    chan struct{}
	results []*metapb.CommitResult
	err     error
	// mayHaveApplied reports an attempt without a verdict.
	mayHaveApplied bool
}

// commitQueue holds the batches that are not sent yet. Only the last takes further commits.
type commitQueue struct {
	mutex   sync.Mutex
	batches []*commitBatch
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
	batch, index, err := c.queueCommit(ctx, encoded)
	if err != nil {
		return nil, err
	}
	schedule()
	select {
	case <-batch.done:
		return batch.getResult(index)
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: %w", ErrOutcomeUnknown, c.getStopCause(ctx))
	}
}

// queueCommit adds an encoded commit to a batch, and returns its index there. It waits while the queue is full.
func (c *Client) queueCommit(ctx context.Context, encoded []byte) (*commitBatch, int, error) {
	q := &c.commits
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for c.getStopCause(ctx) == nil {
		switch count := len(q.batches); {
		case count > 0 && len(q.batches[count-1].request) < maxCommitBatchBytes:
			batch := q.batches[count-1]
			batch.request = append(batch.request, encoded...)
			batch.commitCount++
			return batch, batch.commitCount - 1, nil
		case count < maxQueuedBatchCount:
			q.batches = append(q.batches, &commitBatch{done: make(chan struct{})})
		default:
			oldest := q.batches[0]
			q.mutex.Unlock()
			select {
			case <-oldest.done:
			case <-ctx.Done():
			}
			q.mutex.Lock()
		}
	}
	return nil, 0, c.getStopCause(ctx)
}

func (b *commitBatch) getResult(index int) (*metapb.CommitResult, error) {
	switch {
	case b.err != nil && b.mayHaveApplied:
		return nil, fmt.Errorf("%w: %w", ErrOutcomeUnknown, b.err)
	case b.err != nil:
		return nil, b.err
	case b.mayHaveApplied && (b.results[index].Outcome == metapb.Outcome_OUTCOME_TOO_OLD || b.results[index].Outcome == metapb.Outcome_OUTCOME_TOO_LATE):
		// An earlier attempt may have committed, and meta may have dropped the record since (I5).
		return nil, fmt.Errorf("%w: a watermark passed the commit during a retry", ErrOutcomeUnknown)
	}
	return b.results[index], nil
}

// SendCommits makes the queued commits due. It does not block.
func (c *Client) SendCommits() {
	select {
	case c.commitsDue <- struct{}{}:
	default:
	}
}

// takeBatch removes the oldest batch, or returns nil. Any later ones stay due.
func (c *Client) takeBatch() (batch *commitBatch) {
	q := &c.commits
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.batches) > 1 {
		c.SendCommits()
	} else if len(c.commitsDue) > 0 {
		// The signal of a commit in this batch must not make the next one due.
		<-c.commitsDue
	}
	if len(q.batches) > 0 {
		batch = q.batches[0]
		q.batches = slices.Delete(q.batches, 0, 1)
	}
	return batch
}

// sendCommits normally keeps one batch in flight. The next batch is whatever has queued in the meantime, and
// becomes one log entry.
func (c *Client) sendCommits() {
	var overlapping errgroup.Group
	overlapping.SetLimit(maxOverlappingCalls)
	defer func() { _ = overlapping.Wait() }()
	for {
		select {
		case <-c.ctx.Done():
			for batch := c.takeBatch(); batch != nil; batch = c.takeBatch() {
				batch.err = ErrClosed
				close(batch.done)
			}
			return
		case <-c.commitsDue:
		}
		// The sessions that one round of prepares has woken join the same batch.
		runtime.Gosched()
		batch := c.takeBatch()
		if batch == nil {
			continue
		}
		spacing := c.distance.getCallSpacing()
		if batch.commitCount >= largeBatchCommitCount {
			spacing = largeBatchSpacing
		}
		if spacing > 0 {
			overlapping.Go(func() error {
				c.sendBatch(batch)
				return nil
			})
			time.Sleep(spacing)
		} else {
			c.sendBatch(batch)
		}
	}
}

func (c *Client) sendBatch(batch *commitBatch) {
	ctx, cancel := context.WithTimeout(c.ctx, commitTimeout)
	defer cancel()
	call := &leaderCall{method: metapb.MethodCommit, request: batch.request, probeDelay: queryProbeDelay}
	payload, err := c.callLeader(ctx, call)
	reply := &metapb.CommitReply{}
	if err == nil && (proto.Unmarshal(payload, reply) != nil || len(reply.Results) != batch.commitCount) {
		err, call.mayHaveApplied = errors.New("malformed commit reply"), true
	}
	batch.results, batch.err, batch.mayHaveApplied = reply.Results, err, call.mayHaveApplied
	close(batch.done)
}
