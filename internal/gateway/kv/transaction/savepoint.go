package transaction

import (
	"context"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

var errHistoryIncomplete = sqlerror.New(pgerrcode.OutOfMemory,
	"cannot roll back to the savepoint: the writes before it were not kept").
	WithDetail("A transaction keeps its writes only if BEGIN precedes them, and only up to ordex.query_memory_budget.").
	WithHint("Roll back the whole transaction, and repeat it with a higher ordex.query_memory_budget.")

// history is a copy of the first writes of a transaction, in the order of their calls.
type history struct {
	packed   []byte
	maxBytes int
	// omittedCount writes follow those in packed.
	omittedCount int
}

func (h *history) add(kind storepb.WriteKind, key, value []byte) {
	if h.omittedCount > 0 || len(h.packed)+len(key)+len(value) > h.maxBytes {
		h.omittedCount++
	} else {
		h.packed = storepb.AppendWrite(h.packed, kind, key, value)
	}
}

// Savepoint is a point between two statements of a transaction. The zero value is its beginning.
type Savepoint struct{ historyBytes, omittedCount, tableCount int }

// KeepHistory lets RollBackTo return to the savepoints within the first maxBytes of writes.
func (t *Transaction) KeepHistory(maxBytes int) { t.history.maxBytes = maxBytes }

// GetSavepoint returns the current point. It must follow a successful EndStatement.
func (t *Transaction) GetSavepoint() Savepoint {
	return Savepoint{len(t.history.packed), t.history.omittedCount, len(t.tables)}
}

// RollBackTo undoes the writes after savepoint. It is legal after an error, and returns the
// transaction with which to continue, also with an error of its own.
//
// A failed or canceled statement leaves an unknown subset of its writes in the groups, and more may
// arrive later. So t is aborted as a whole, and a new transaction at the same snapshot repeats the
// earlier writes. Another writer that takes one of their keys in between causes a conflict
// (journal/savepoints.md).
func (t *Transaction) RollBackTo(ctx context.Context, savepoint Savepoint) (*Transaction, error) {
	if t.tables = t.tables[:savepoint.tableCount]; t.err == nil && t.GetSavepoint() == savepoint {
		return t, nil
	}
	if savepoint.omittedCount > 0 {
		return t, errHistoryIncomplete
	}
	// An abort removes the intents against which later inserts are checked, so their writes must not be repeated.
	if savepoint.historyBytes > 0 {
		if err := t.CheckStillPending(); err != nil {
			return t, t.Fail(err)
		}
	}
	t.reader.RetryAge = t.identity.Age
	next := t.client.Begin(t.reader)
	next.tables, next.history = t.tables, history{packed: t.history.packed[:savepoint.historyBytes], maxBytes: t.history.maxBytes}
	return next, next.repeatHistory(ctx)
}

func (t *Transaction) repeatHistory(ctx context.Context) error {
	for rest := t.history.packed; len(rest) > 0; {
		write, next, err := storepb.NextWrite(rest)
		if err != nil {
			return t.Fail(err)
		}
		// The inserts were checked at this snapshot, and a newer version is a conflict for a put too.
		if rest = next; write.Kind == storepb.Insert {
			write.Kind = storepb.Put
		}
		t.bufferWrite(write.Kind, write.Key, write.Value)
		if err := t.FlushIfFull(ctx); err != nil {
			return err
		}
	}
	return t.EndStatement(ctx)
}
