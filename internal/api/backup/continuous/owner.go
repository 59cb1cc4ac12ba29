package continuous

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

const ownerName = "owner"

// ReadOwner returns an empty Owner if the file is missing or damaged.
func (a *Archive) ReadOwner(ctx context.Context) (*Owner, error) {
	owner := &Owner{}
	if err := a.readFile(ctx, ownerName, owner); err != nil && !IsDamage(err) {
		return nil, err
	}
	return owner, nil
}

// IsOtherThan reports whether a cluster other than clusterID has started to archive, and has not stopped.
func (o *Owner) IsOtherThan(clusterID uint64) bool {
	return o.ClusterId != 0 && o.ClusterId != clusterID && !o.IsReleased
}

// NewOwnerError refuses to archive to a location that another cluster has not released.
func (a *Archive) NewOwnerError() error {
	return sqlerror.Newf(pgerrcode.ObjectInUse, "another cluster is archiving to %s, or has not stopped doing so", a.address).
		WithHint(fmt.Sprintf("Run ordex backup stop there, or choose another location. If that cluster is gone for good, delete %s.", a.GetLocation(ownerName)))
}

// TakeOwnership replaces previous, which it fences unless that is released or the same cluster.
func (a *Archive) TakeOwnership(ctx context.Context, previous *Owner, clusterID, streamID uint64) error {
	if slices.Contains(previous.FencedClusterIds, clusterID) {
		return sqlerror.Newf(pgerrcode.ObjectInUse, "another cluster has taken over %s from this one", a.address).WithHint("Choose another location.")
	}
	owner := &Owner{ClusterId: clusterID, StreamId: streamID, FencedClusterIds: previous.FencedClusterIds}
	if previous.IsOtherThan(clusterID) {
		owner.FencedClusterIds = append(owner.FencedClusterIds, previous.ClusterId)
	}
	_, err := a.writeFile(ctx, a.files.Write, ownerName, owner)
	return err
}

// CreateOwner does nothing if the archive has an Owner. One that was started at cluster version 4 has none.
func (a *Archive) CreateOwner(ctx context.Context, clusterID, streamID uint64) error {
	_, err := a.writeFile(ctx, a.files.Create, ownerName, &Owner{ClusterId: clusterID, StreamId: streamID})
	return err
}

// ReleaseOwnership opens the location to other clusters, if clusterID owns it.
func (a *Archive) ReleaseOwnership(ctx context.Context, clusterID uint64) error {
	owner, err := a.ReadOwner(ctx)
	if err == nil && owner.ClusterId == clusterID {
		owner.IsReleased = true
		_, err = a.writeFile(ctx, a.files.Write, ownerName, owner)
	}
	return err
}
