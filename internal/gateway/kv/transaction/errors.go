package transaction

import (
	"errors"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// KeyExistsError reports an Insert of a key that exists. Value is that of the Insert.
type KeyExistsError struct{ Key, Value []byte }

func (e *KeyExistsError) Error() string { return "key already exists" }

// LockUnavailableError reports a key of LockWithoutWaiting that another transaction holds.
type LockUnavailableError struct{ Key []byte }

func (e *LockUnavailableError) Error() string { return "key is locked" }

// ErrRestartStatement asks for RestartStatement, after a conflict or to end a deadlock.
var ErrRestartStatement = errors.New("kv: the statement must be restarted")

var (
	errDeadlock = sqlerror.New(pgerrcode.DeadlockDetected, "deadlock detected").
			WithDetail("This transaction is the youngest in a cycle of transactions that wait for each other's row locks.")
	errLockTimeout   = sqlerror.New(pgerrcode.LockNotAvailable, "canceling statement due to lock timeout")
	errConflict      = sqlerror.New(pgerrcode.SerializationFailure, "could not serialize access due to concurrent update")
	errAborted       = errConflict.WithDetail("The transaction was aborted for a range move, or because meta had lost contact with its gateway.")
	errEpochChanged  = newRetryError("A replication group that held its writes was re-formed.")
	errTableChanged  = newRetryError("A table that it used was altered or dropped.")
	errTableWritten  = newRetryError("Another transaction wrote to a table from whose rows it has derived an index or a constraint.")
	errSequenceReset = newRetryError("A sequence that gave it values was altered and set from the rows of a table.")
	errRangeFrozen   = newRetryError("A range that it writes stayed frozen for a move.")
	errCommitUnknown = sqlerror.New(pgerrcode.StatementCompletionUnknown, "the outcome of the commit is unknown").
				WithHint("Read the data to learn whether the transaction committed.")
)

var (
	errAdvisoryDeadlock  = errDeadlock.WithDetail("The wait for an advisory lock is in a cycle of sessions that wait for each other's locks.")
	errAdvisoryTableFull = sqlerror.Newf(pgerrcode.OutOfMemory, "the cluster has reached its limit of %d advisory locks", metapb.MaxAdvisoryLockCount)
	errTableLocksLost    = newRetryError("Meta had lost contact with the gateway, and has released its table locks.")
)

func newRetryError(detail string) *sqlerror.Error {
	return sqlerror.New(pgerrcode.SerializationFailure, "the transaction must be retried").WithDetail(detail)
}
