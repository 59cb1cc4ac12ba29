package transaction

import (
	"cmp"
	"context"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

const (
	// woundDelay lets a younger blocker finish, as most do within it. Aborting it at once makes the
	// writers of a hot row undo each other's work.
	woundDelay = 50 * time.Millisecond
	// maxDelayedAttemptCount is the number of conflicts after which a transaction aborts younger ones
	// at once, so that it cannot starve.
	maxDelayedAttemptCount = 24
)

// isOlder defines the total order of transactions that wound-wait needs.
func isOlder(a, b *storepb.Transaction) bool {
	return cmp.Or(cmp.Compare(a.Age, b.Age), cmp.Compare(a.Id, b.Id)) < 0
}

// removeBlockers returns once the intents of at least one blocker are gone from the group. It aborts
// younger blockers, and waits for older ones to finish or be abandoned.
func (t *Transaction) removeBlockers(ctx context.Context, groupID uint32, blockers []*storepb.Transaction) error {
	blockedPrepares.Inc()
	// The poll includes this transaction, which must stop waiting if it is aborted.
	var younger, polled []*metapb.TransactionRef
	for _, blocker := range blockers {
		if polled = append(polled, getReference(blocker)); isOlder(t.identity, blocker) {
			younger = append(younger, getReference(blocker))
		}
	}
	polled = append(polled, getReference(t.identity))
	woundTime := monotonic.Now()
	if t.conflictCount < maxDelayedAttemptCount {
		woundTime += woundDelay
	}
	for delays := route.NewBackoff(); ; {
		statuses, err := t.client.abortTransactions(ctx, polled, true)
		if err != nil {
			return err
		}
		if err := convertOwnDecision(statuses[len(polled)-1].Decision); err != nil {
			return err
		}
		resolutions := buildResolutions(polled, statuses)
		if len(resolutions) == 0 && len(younger) > 0 && monotonic.Now() >= woundTime {
			if statuses, err = t.client.abortTransactions(ctx, younger, false); err != nil {
				return err
			}
			resolutions = buildResolutions(younger, statuses)
		}
		if len(resolutions) > 0 {
			return t.client.applyResolutions(ctx, groupID, resolutions)
		}
		if err := delays.Sleep(ctx); err != nil {
			return err
		}
	}
}

// resolveDecided removes from a group the intents of those transactions that are no longer pending.
func (c *Client) resolveDecided(ctx context.Context, groupID uint32, transactions []*storepb.Transaction) error {
	var references []*metapb.TransactionRef
	for _, transaction := range transactions {
		references = append(references, getReference(transaction))
	}
	statuses, err := c.abortTransactions(ctx, references, true)
	if resolutions := buildResolutions(references, statuses); err == nil && len(resolutions) > 0 {
		return c.applyResolutions(ctx, groupID, resolutions)
	}
	return err
}

func (c *Client) applyResolutions(ctx context.Context, groupID uint32, resolutions []*storepb.Resolution) error {
	resolving := c.newResolveCall(groupID, resolutions)
	resolving.Flush()
	return resolving.finish(ctx)
}

func (c *Client) abortTransactions(ctx context.Context, references []*metapb.TransactionRef, onlyAbandoned bool) ([]*metapb.TransactionStatus, error) {
	callContext, cancel := context.WithTimeout(ctx, c.UnavailableTimeout)
	defer cancel()
	reply, err := c.Meta.Abort(callContext, references, onlyAbandoned)
	return reply.GetStatuses(), route.ConvertMetaError(ctx, err)
}

// buildResolutions returns a resolution for each decided transaction.
func buildResolutions(references []*metapb.TransactionRef, statuses []*metapb.TransactionStatus) (resolutions []*storepb.Resolution) {
	for i, status := range statuses {
		if status.Decision != metapb.Decision_DECISION_PENDING {
			resolutions = append(resolutions, &storepb.Resolution{TransactionId: references[i].Id, CommitTimestamp: status.CommitTimestamp})
		}
	}
	return resolutions
}
