package kv

import (
	"context"
	"errors"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/metaclient"
	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// codeSnapshotTooOld is the SQLSTATE snapshot_too_old.
const codeSnapshotTooOld = "72000"

// KeyExistsError reports an Insert of a key that exists.
type KeyExistsError struct{ Key []byte }

func (e *KeyExistsError) Error() string { return "key already exists" }

var (
	errSnapshotTooOld = sqlerror.New(codeSnapshotTooOld, "snapshot too old")
	errConflict       = sqlerror.New(pgerrcode.SerializationFailure, "could not serialize access due to concurrent update")
	errAborted        = errConflict.WithDetail("An older transaction or a range move aborted this transaction.")
	errEpochChanged   = newRetryError("A replication group that held its writes was re-formed.")
	errTableChanged   = newRetryError("A table that it used was altered or dropped.")
	errRangeFrozen    = newRetryError("A range that it writes stayed frozen for a move.")
	errCommitUnknown  = sqlerror.New(pgerrcode.StatementCompletionUnknown, "the outcome of the commit is unknown").
				WithHint("Read the data to learn whether the transaction committed.")
)

func newRetryError(detail string) *sqlerror.Error {
	return sqlerror.New(pgerrcode.SerializationFailure, "the transaction must be retried").WithDetail(detail)
}

func newUnavailableError(groupID uint32, role string) *sqlerror.Error {
	return sqlerror.Newf(pgerrcode.SystemError, "no %s of group %d answered within --unavailable-timeout", role, groupID)
}

// newMissingIndexError explains why view has no range for key.
func newMissingIndexError(view *metaclient.View, timestamp uint64, key []byte) error {
	if timestamp < view.GCWatermark {
		return errSnapshotTooOld
	}
	return sqlerror.Newf(pgerrcode.InternalError, "no range holds key %x", key[:min(len(key), rangemap.IndexIDLength)])
}

// convertMetaError returns the client-facing form of err, the result of a meta call on behalf of ctx.
func convertMetaError(ctx context.Context, err error) error {
	if _, isConverted := errors.AsType[*sqlerror.Error](err); isConverted || err == nil {
		return err
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return sqlerror.New(pgerrcode.SystemError, "the meta service is unavailable").WithDetail(err.Error())
}
