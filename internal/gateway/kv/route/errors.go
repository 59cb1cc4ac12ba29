package route

import (
	"context"
	"errors"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/metaclient"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/encoding"
)

// ErrSnapshotTooOld has the SQLSTATE snapshot_too_old.
var ErrSnapshotTooOld = sqlerror.New("72000", "snapshot too old")

// NewOverloadedError reports that the replicas of a group answer, but have kept refusing a read.
func NewOverloadedError(groupID uint32) *sqlerror.Error {
	return sqlerror.Newf(pgerrcode.InsufficientResources, "the stores of group %d stayed overloaded for --unavailable-timeout", groupID).WithHint("Retry after a delay.")
}

// NewUnavailableError reports that no member of a group in the given role has answered.
func NewUnavailableError(groupID uint32, role string) *sqlerror.Error {
	return sqlerror.Newf(pgerrcode.SystemError, "no %s of group %d answered within --unavailable-timeout", role, groupID)
}

// NewMissingIndexError explains why view has no range for key.
func NewMissingIndexError(view *metaclient.View, timestamp uint64, key []byte) error {
	if timestamp < view.GCWatermark {
		return ErrSnapshotTooOld
	}
	return sqlerror.Newf(pgerrcode.InternalError, "no range holds key %x", key[:min(len(key), encoding.IndexIDLength)])
}

// ConvertMetaError returns the client-facing form of err, the result of a meta call on behalf of ctx.
func ConvertMetaError(ctx context.Context, err error) error {
	if _, isConverted := errors.AsType[*sqlerror.Error](err); isConverted || err == nil {
		return err
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return sqlerror.New(pgerrcode.SystemError, "the meta service is unavailable").WithDetail(err.Error())
}
