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

type advisoryOwnerKey struct{}

// WithAdvisoryOwner makes every commit under the returned context fail once meta has removed the owner.
func WithAdvisoryOwner(ctx context.Context, ownerID uint64) context.Context {
	precondition := &metapb.Precondition{Kind: metapb.PreconditionKind_PRECONDITION_KIND_ADVISORY_OWNER, Id: ownerID, Version: math.MaxUint64}
	return context.WithValue(ctx, advisoryOwnerKey{}, []*metapb.Precondition{precondition})
}

// ListPreconditions returns the preconditions of every commit under ctx.
func ListPreconditions(ctx context.Context) []*metapb.Precondition {
	preconditions, _ := ctx.Value(advisoryOwnerKey{}).([]*metapb.Precondition)
	return preconditions
}
