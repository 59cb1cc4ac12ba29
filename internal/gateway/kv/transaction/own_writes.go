package transaction

import (
	"cmp"
	"context"

	"ordex.invalid/ordex.git/internal/api/metaclient"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/gateway/kv/read"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

// GetVisibleSequence implements read.Transaction.
func (t *Transaction) GetVisibleSequence() (transactionID uint64, sequence uint32) {
	return t.identity.Id, t.visibleSequence
}

// HasVisibleWrites implements read.Transaction.
func (t *Transaction) HasVisibleWrites(indexID uint32, prefixHash uint64) bool {
	return t.visibleSequence > 0 && t.footprint.MayContain(indexID, prefixHash)
}

// mayHaveIntent is HasVisibleWrites for one key.
func (t *Transaction) mayHaveIntent(key []byte) bool {
	return t.HasVisibleWrites(encoding.GetIndexID(key), encoding.HashPrefix(key))
}

// CheckStillPending returns nil if every intent of the transaction existed at the time of the call:
// nobody had aborted it, and no group that holds its writes had been re-formed.
func (t *Transaction) CheckStillPending() error {
	client := t.client
	ctx, cancel := context.WithTimeout(client.Context(), client.UnavailableTimeout)
	defer cancel()
	references := []*metapb.TransactionRef{metapb.NewTransactionRef(t.identity)}
	snapshot := client.Mirror.RequestSnapshot()
	defer snapshot.Release()
	reply, err := client.Meta.ConfirmStatuses(ctx, references)
	view, viewError := snapshot.Wait(ctx)
	if err := cmp.Or(err, viewError); err != nil {
		return route.ConvertMetaError(client.Context(), err)
	}
	if err := convertOwnDecision(reply.Statuses[0].Decision); err != nil {
		return err
	}
	for _, position := range t.groups.listPositions() {
		if position.GetEpoch() < view.Topology.Groups[position.GroupId].Epoch {
			return errEpochChanged
		}
	}
	return nil
}

// convertOwnDecision returns the error of a running transaction that meta has decided.
func convertOwnDecision(decision metapb.Decision) error {
	switch decision {
	case metapb.Decision_DECISION_PENDING:
		return nil
	case metapb.Decision_DECISION_EXPIRED:
		return route.ErrSnapshotTooOld
	default:
		return errAborted
	}
}

// GetPosition implements read.Transaction.
func (t *Transaction) GetPosition(group *metaclient.Group) (*metapb.Position, error) {
	position := t.groups.get(group.Id).position
	if position != nil && position.GetEpoch() < group.Epoch {
		return nil, errEpochChanged
	}
	return position, nil
}

// MoveTo makes next the reader of the later statements. The previous reader goes on seeing only the
// statements that have finished so far, and must end before the transaction does. It sees no deferred write.
func (t *Transaction) MoveTo(next *read.Reader) {
	t.reader.SetTransaction(earlierWrites{t, t.visibleSequence})
	next.SetTransaction(t)
	t.reader = next
}

// GetEarlierWrites returns the transaction as the current statement reads it, also after EndStatement.
// LogDeferredWrites must precede that.
func (t *Transaction) GetEarlierWrites() read.Transaction {
	return earlierWrites{t, t.statement.start.sequence}
}

// earlierWrites is a transaction as of a sequence.
type earlierWrites struct {
	*Transaction
	sequence uint32
}

func (w earlierWrites) GetVisibleSequence() (transactionID uint64, sequence uint32) {
	return w.identity.Id, w.sequence
}

func (w earlierWrites) HasVisibleWrites(indexID uint32, prefixHash uint64) bool {
	return w.sequence > 0 && w.Transaction.HasVisibleWrites(indexID, prefixHash)
}

func (w earlierWrites) FindDeferredWrite(_, _ []byte) (storepb.Write, bool) {
	return storepb.Write{}, false
}

func (w earlierWrites) LogDeferredWrites(context.Context) error { return nil }
func (w earlierWrites) HasDeferredUpdate(_, _ []byte) bool      { return false }
func (w earlierWrites) IsRowLockPending() bool                  { return false }
func (w earlierWrites) TryUseUnconfirmedWrite() bool            { return false }
func (w earlierWrites) Rollback()                               {}
