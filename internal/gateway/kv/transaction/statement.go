package transaction

import (
	"context"
	"errors"
	"math"
	"time"
)

// Statement says how the writes of a statement treat other transactions. With the zero value it waits
// for locks without a limit, and fails with SQLSTATE 40001 if a key has changed since the snapshot.
type Statement struct {
	// IsRestartable permits ErrRestartStatement. A statement that has consumed input or sent a row is not.
	IsRestartable bool
	// MayChangeSnapshot reports that a restart takes a new snapshot, and so overcomes a conflict.
	MayChangeSnapshot bool
	// IsPlainInsert reports that the writes are new rows, which do not depend on whether their keys exist.
	IsPlainInsert bool
	// IsLastOfSnapshot reports that no later statement reads at the same snapshot.
	IsLastOfSnapshot bool
	// LockTimeout, unless 0, bounds the wait for each key.
	LockTimeout time.Duration

	// A version above readTimestamp is a conflict.
	readTimestamp uint64
	start         Savepoint
	// visibleSequence is that of the transaction before the statement.
	visibleSequence uint32
	// isNoWait is set in the copy of a flush that must not wait.
	isNoWait bool
}

func (s *Statement) restartsOnConflict() bool { return s.IsRestartable && s.MayChangeSnapshot }

// RestartsOnConflict reports whether a version above its snapshot restarts the current statement.
func (t *Transaction) RestartsOnConflict() bool { return t.statement.restartsOnConflict() }

// HasConflict reports whether the attempt has met a version above its snapshot, and so has locked its keys for the next.
func (t *Transaction) HasConflict() bool { return t.hasConflict.Load() }

// BeginStatement precedes each attempt of a statement, once the reader has its snapshot.
func (t *Transaction) BeginStatement(statement Statement) {
	// A restart of this statement would discard those writes without repeating them.
	if t.buffers.getSizeBytes() > 0 {
		_ = t.Fail(errors.New("kv: a statement began while the previous one had unprepared writes"))
	}
	statement.start, statement.readTimestamp = t.GetSavepoint(), t.reader.Snapshot().Timestamp
	statement.visibleSequence = t.visibleSequence
	if statement.IsPlainInsert && statement.IsLastOfSnapshot {
		statement.readTimestamp = math.MaxUint64
	}
	t.statement = statement
}

// EndStatement prepares the buffer and makes the statement visible to the reader.
func (t *Transaction) EndStatement(ctx context.Context) error {
	if t.flushAll(ctx) != nil {
		return t.err
	}
	if t.hasConflict.Load() {
		return t.Fail(ErrRestartStatement)
	}
	t.visibleSequence, t.buffers = t.sequence, bufferSet{}
	t.waiter.statementWaits, t.restartCount = statementWaits{}, 0
	if t.waiter.grantedKey != nil {
		t.leaveQueues(ctx)
	}
	return nil
}

// RestartStatement undoes the writes of a statement that has failed with ErrRestartStatement. The caller
// then takes a new snapshot, if it may, and runs the statement again.
func (t *Transaction) RestartStatement(ctx context.Context) error {
	statementRestarts.Inc()
	t.restartCount++
	if t.waiter.deadlocked == nil {
		t.startUndo(t.statement.start, true)
		return nil
	}
	t.startUndo(t.statement.start, false)
	if err := t.waitForTasks(ctx, 0); err != nil {
		return err
	}
	// Otherwise the statement could take its locks again before the others of the cycle do.
	reply, err := t.waitForBlockers(ctx, &t.statement, t.waiter.deadlocked)
	t.waiter.deadlocked, t.waiter.resolutions = nil, reply.GetResolutions()
	t.waiter.deadlockRestartCount++
	return t.Fail(err)
}
