package transaction

import (
	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// KeyExistsError reports an Insert of a key that exists.
type KeyExistsError struct{ Key []byte }

func (e *KeyExistsError) Error() string { return "key already exists" }

var (
	errConflict      = sqlerror.New(pgerrcode.SerializationFailure, "could not serialize access due to concurrent update")
	errAborted       = errConflict.WithDetail("An older transaction or a range move aborted this transaction.")
	errEpochChanged  = newRetryError("A replication group that held its writes was re-formed.")
	errTableChanged  = newRetryError("A table that it used was altered or dropped.")
	errRangeFrozen   = newRetryError("A range that it writes stayed frozen for a move.")
	errCommitUnknown = sqlerror.New(pgerrcode.StatementCompletionUnknown, "the outcome of the commit is unknown").
				WithHint("Read the data to learn whether the transaction committed.")
)

func newRetryError(detail string) *sqlerror.Error {
	return sqlerror.New(pgerrcode.SerializationFailure, "the transaction must be retried").WithDetail(detail)
}
