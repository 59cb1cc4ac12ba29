package route

import (
	"context"
	"math"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// ErrAdvisoryLocksLost reports that meta has removed a session's advisory owner.
var ErrAdvisoryLocksLost = sqlerror.New(pgerrcode.ObjectNotInPrerequisiteState, "the session's advisory locks were released").
	WithDetail("Meta had lost contact with the gateway.").WithHint("Roll back and unlock them, or reconnect.")

type advisoryVersionKey struct{}

// WithAdvisoryOwner makes every commit under the returned context fail once meta has removed the owner.
func WithAdvisoryOwner(ctx context.Context, ownerID uint64) context.Context {
	return context.WithValue(ctx, advisoryVersionKey{}, &metapb.AdvisoryVersion{OwnerId: ownerID, Sequence: math.MaxUint64})
}

// GetAdvisoryVersion returns the AdvisoryVersion of a commit under ctx, or nil.
func GetAdvisoryVersion(ctx context.Context) *metapb.AdvisoryVersion {
	version, _ := ctx.Value(advisoryVersionKey{}).(*metapb.AdvisoryVersion)
	return version
}
