package transaction

import (
	"errors"
	"fmt"
	"strconv"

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

// ReadConflictError reports that meta has refused a SERIALIZABLE commit. Read is nil if the reply was a repetition.
type ReadConflictError struct {
	Read                  *metapb.IndexAccess
	ConcurrentCommitCount uint64
}

func newReadConflictError(access *metapb.SerializableAccess, result *metapb.CommitResult) *ReadConflictError {
	conflict := &ReadConflictError{ConcurrentCommitCount: result.Timestamp - access.ReadTimestamp}
	if index, err := strconv.Atoi(result.Detail); err == nil {
		conflict.Read = access.Reads[index]
	}
	return conflict
}

func (e *ReadConflictError) Error() string { return errReadConflict.Error() }
func (e *ReadConflictError) Unwrap() error { return errReadConflict }

var errReadConflict = sqlerror.New(pgerrcode.SerializationFailure, "could not serialize access due to read/write dependencies among transactions").
	WithDetail("A concurrent transaction has changed rows that it may have read.").WithHint("The transaction might succeed if retried.")

// ErrRestartStatement asks for RestartStatement, after a conflict or to end a deadlock.
var ErrRestartStatement = errors.New("kv: the statement must be restarted")

var errLockTablesFull = errors.New("kv: the store has no memory for unlogged locks")

// errUnusedClaims asks for a restart that releases the locks of the statement, which include rows that it has not returned.
var errUnusedClaims = fmt.Errorf("%w to release the rows of its earlier attempts", ErrRestartStatement)

// errDeadlockVictim asks for a restart that releases the locks of the statement.
var errDeadlockVictim = fmt.Errorf("%w to end a deadlock", ErrRestartStatement)

var (
	errDeadlock = sqlerror.New(pgerrcode.DeadlockDetected, "deadlock detected").
			WithDetail("This transaction is the youngest in a cycle of transactions that wait for each other's row locks.")
	errLockTimeout   = sqlerror.New(pgerrcode.LockNotAvailable, "canceling statement due to lock timeout")
	errConflict      = sqlerror.New(pgerrcode.SerializationFailure, "could not serialize access due to concurrent update")
	errAborted       = errConflict.WithDetail("The transaction was aborted for a range move, or because meta had lost contact with its gateway.")
	errEpochChanged  = newRetryError("A replication group that held its writes was re-formed.")
	errLocksLost     = newRetryError("A store that held its row locks has failed.")
	errTableChanged  = newRetryError("A table that it used was altered or dropped.")
	errTableWritten  = newRetryError("Another transaction wrote to a table from whose rows it has derived an index or a constraint.")
	errSequenceReset = newRetryError("A sequence that gave it values was altered and set from the rows of a table.")
	errRangeFrozen   = newRetryError("A range that it writes stayed frozen for a move.")
	errCommitUnknown = sqlerror.New(pgerrcode.StatementCompletionUnknown, "the outcome of the commit is unknown").
				WithHint("Read the data to learn whether the transaction committed.")
)

var (
	errAdvisoryDeadlock  = errDeadlock.WithDetail("The wait for an advisory lock is in a cycle of sessions that wait for each other's locks.")
	errObjectDeadlock    = errDeadlock.WithDetail("The wait for a table or a sequence is in a cycle of sessions that wait for each other's locks.")
	errAdvisoryTableFull = sqlerror.Newf(pgerrcode.OutOfMemory, "the cluster has reached its limit of %d advisory locks", metapb.MaxAdvisoryLockCount)
	errTableLocksLost    = newRetryError("Meta had lost contact with the gateway, and has released its locks of tables and sequences.")
)

func newRetryError(detail string) *sqlerror.Error {
	return sqlerror.New(pgerrcode.SerializationFailure, "the transaction must be retried").WithDetail(detail)
}

func isLockLoss(err error) bool {
	return errors.Is(err, errAborted) || errors.Is(err, errEpochChanged) || errors.Is(err, errLocksLost)
}
