package transaction

import (
	"bytes"
	"context"

	"ordex.invalid/ordex.git/internal/api/storepb"
)

// A transaction that began at cluster version 3 prepares each statement's writes, and waits in meta's queues.

// queueTurn has a key on which meta has granted the transaction its turn, until it has an intent there.
type queueTurn struct{ key []byte }

// waitForTurn returns when a blocked prepare should be repeated, with the resolutions that must precede it.
func (t *Transaction) waitForTurn(ctx context.Context, statement *Statement, refusal *storepb.Outcome) ([]*storepb.Resolution, error) {
	request := t.beginWait(statement, refusal, 0)
	defer t.endWait()
	if statement.LockTimeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadlineCause(ctx, t.waiter.keyTime.Add(statement.LockTimeout), errLockTimeout)
		defer cancel()
	}
	reply, err := t.client.waitInQueue(ctx, request)
	if err != nil {
		return nil, err
	}
	t.waiter.turn.key = refusal.Key
	return reply.Resolutions, t.waiter.recordVerdict(t.convertWaitResult(reply.Result), refusal)
}

// recordIntents ends the turn if its key is among the accepted packed writes.
func (q *queueTurn) recordIntents(packed []byte) {
	for q.key != nil && len(packed) > 0 {
		var write storepb.Write
		write, packed, _ = storepb.NextWrite(packed)
		if bytes.Equal(write.Key, q.key) {
			q.key = nil
		}
	}
}

// convertKind returns the kind that the stores of the transaction's cluster version know.
func (t *Transaction) convertKind(kind storepb.WriteKind) storepb.WriteKind {
	if kind == storepb.Reinsert && !t.usesLockTables {
		return storepb.Replace
	}
	return kind
}
