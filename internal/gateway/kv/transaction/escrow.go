package transaction

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/data/escrow"
)

const (
	// A transaction's updates are searched linearly, and the stores keep their rows in memory. Beyond these limits it takes ordinary locks.
	maxEscrowUpdateCount = 1024
	maxEscrowRowBytes    = 1 << 20
	// maxSettledValueBytes bounds EscrowUpdate.SettledValue.
	maxSettledValueBytes = 2 << 10
	// maxReservationRetryCount retries last about 250 ms, which covers pacedResolveDelay.
	maxReservationRetryCount = 8
)

// escrowUpdate is the total effect of the transaction's escrow statements on one row, up to one of them.
type escrowUpdate struct {
	*escrow.Update
	message *storepb.EscrowUpdate
	// published is nil for the first update of a row. Otherwise it is the total with the values that its assignments replace.
	published *escrow.Update
}

func (u *escrowUpdate) encodePublished() []byte {
	if u.published == nil {
		return u.message.Update
	}
	return u.published.Encode()
}

// escrowUpdates has the updates of the finished statements. It is only appended to, so a copy is a savepoint.
type escrowUpdates struct {
	updates []escrowUpdate
	// The updates from preparedCount on are deferred, each with a lock of kind LockEscrow.
	preparedCount       int
	sizeBytes, rowBytes int
}

func (u *escrowUpdates) isFull() bool {
	return len(u.updates) >= maxEscrowUpdateCount || u.rowBytes >= maxEscrowRowBytes
}

func (u *escrowUpdates) listDeferred() []escrowUpdate { return u.updates[u.preparedCount:] }

func findLastUpdate(updates []escrowUpdate, key []byte) *escrowUpdate {
	for index := range slices.Backward(updates) {
		if bytes.Equal(updates[index].message.Key, key) {
			return &updates[index]
		}
	}
	return nil
}

// HasDeferredUpdate implements read.Transaction.
func (t *Transaction) HasDeferredUpdate(start, end []byte) bool {
	return slices.ContainsFunc(t.escrow.listDeferred(), func(update escrowUpdate) bool {
		order := bytes.Compare(start, update.message.Key)
		return order == 0 || order < 0 && bytes.Compare(update.message.Key, end) < 0
	})
}

// reserveRow is acquireRow in mode ESCROW. The row that it sets is one that the update may find at its commit, and the
// statement has the same outcome for all of those. Without a row, the statement goes on as an ordinary one.
func (t *Transaction) reserveRow(ctx context.Context, key, program []byte) error {
	total, previous := t.statement.EscrowUpdate, findLastUpdate(t.escrow.updates, key)
	if previous != nil {
		// The leader's row lacks the previous update.
		if total, program = escrow.Combine(previous.Update, total), nil; total == nil {
			return nil
		}
		// The published rows of the previous updates need the values that the commit would find in these fields.
		if t.statement.IsEscrowUpdatePublished && t.acceptsEvents {
			total.ReadNewlyAssignedFields(previous.Update)
		}
	}
	rowRead := &storepb.RowRead{Program: program, EscrowUpdate: total.Encode()}
	if err := t.acquireRow(ctx, storepb.LockEscrow, key, rowRead); err != nil {
		return err
	}
	// Unlike other waits, this one can end while the reported holders go on, and must then be part of no deadlock.
	if t.waiter.key != nil {
		t.leaveQueues(ctx)
	}
	row := &t.lockedRow
	if row.LockedRow == nil {
		return nil
	}
	row.reservation = escrowUpdate{Update: total, message: &storepb.EscrowUpdate{Key: row.key, Update: rowRead.EscrowUpdate}}
	if row.IsSettled && len(row.Value) <= maxSettledValueBytes {
		row.reservation.message.SettledValue = row.Value
	}
	if previous == nil {
		return nil
	}
	if fields := escrow.ParseRow(row.Value); fields.HasFields(total) && fields.Apply(previous.Update) {
		row.reservation.published = fields.RecordReplacedValues(total, cmp.Or(previous.published, previous.Update))
		row.Value = fields.Encode()
	} else {
		t.ForgetLockedRow()
	}
	return nil
}

// mustRetryReservation reports that a statement is about to write a row that qualifies at its snapshot, but not at the leader. One of them
// is behind, as at each sell-out and restock of a hot row. With ordinary locks, all those checkouts would take turns and stop the others.
func (t *Transaction) mustRetryReservation() bool {
	return t.statement.isRowUnqualified && t.restartCount < maxReservationRetryCount
}

// waitForLeadersRow precedes such a retry. The first only needs a new snapshot, and later ones a decision that is on its way to the leader.
func (t *Transaction) waitForLeadersRow(ctx context.Context) {
	if t.restartCount > 0 && t.mustRetryReservation() {
		defer wait.Suspend(ctx).Resume()
		_ = wait.Sleep(ctx, time.Millisecond<<t.restartCount) // The next attempt reports a cancellation.
	}
}

// useReservation reports whether a write of key is the one that the statement has reserved.
func (t *Transaction) useReservation(key []byte) bool {
	row := &t.lockedRow
	isReserved := row.reservation.Update != nil && bytes.Equal(key, row.key)
	row.isReservationUsed = row.isReservationUsed || isReserved
	return isReserved
}

// FindEscrowUpdate returns the total of the transaction's escrow updates of key, encoded for an event, or nil. isCurrent reports that the
// statement's Put of key is one of them.
func (t *Transaction) FindEscrowUpdate(key []byte) (total []byte, isCurrent bool) {
	if row := &t.lockedRow; row.isReservationUsed && bytes.Equal(key, row.key) {
		return row.reservation.encodePublished(), true
	}
	if update := findLastUpdate(t.escrow.updates, key); update != nil {
		return update.encodePublished(), false
	}
	return nil, false
}

// releaseUnusedReservation ends a statement whose own filter has dropped the row.
func (t *Transaction) releaseUnusedReservation(ctx context.Context) error {
	if t.lockedRow.reservation.Update == nil || t.lockedRow.isReservationUsed {
		return nil
	}
	return t.release(ctx, t.statement.start.sequence, t.sequence)
}

// deferEscrowUpdate ends a statement that has used its reservation.
func (t *Transaction) deferEscrowUpdate() {
	row := &t.lockedRow
	_ = t.deferred.add(storepb.LockEscrow, row.key, nil) // The leader has accepted the key.
	t.deferred.writes[len(t.deferred.writes)-1].groupID = row.groupID
	t.escrow.updates = append(t.escrow.updates, row.reservation)
	t.escrow.sizeBytes += len(row.key) + len(row.reservation.message.Update) + len(row.reservation.message.SettledValue)
	t.escrow.rowBytes += len(row.key) + len(row.Value)
	escrowUpdateCount.Inc()
}

// listEscrowUpdates returns the updates of the flush whose keys are among the packed writes.
func (f *flush) listEscrowUpdates(writes []byte) (messages []*storepb.EscrowUpdate) {
	if len(f.escrowUpdates) == 0 {
		return nil
	}
	for write, rest, err := storepb.NextWrite(writes); err == nil; write, rest, err = storepb.NextWrite(rest) {
		if update := findLastUpdate(f.escrowUpdates, write.Key); update != nil {
			messages = append(messages, update.message)
		}
	}
	return messages
}
