package sequence

import (
	"cmp"
	"context"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// Reference is a sequence as one statement knows it.
type Reference struct {
	// ID is 0 for a hidden key, which no statement can name.
	ID uint32
	// Sequence is from the statement's catalog. The Cache replaces it by any newer one that is committed, since two
	// definitions that are used at once can give the same value.
	Sequence catalog.Sequence
	// MayBeUncommitted is set if the transaction has changed the sequence or its table, and so may have created it.
	MayBeUncommitted bool
	StatementTime    time.Time
	// HasOwnSnapshot is set if the statement's snapshot is not that of an earlier statement.
	HasOwnSnapshot bool
	// HasBegunOnStandby is set for GetLastValue if the transaction precedes the cluster's promotion.
	HasBegunOnStandby bool
	User              User
}

// User is the transaction that takes values of a sequence.
type User interface {
	// LockSequence waits for any transaction that alters the sequence, and makes later ones wait until this one ends.
	LockSequence(ctx context.Context, id uint32) error
}

func newChangedError() error {
	return sqlerror.New(pgerrcode.SerializationFailure, "the sequence was altered or dropped by a concurrent transaction")
}

// CompareVersions orders the definitions of one sequence: each change takes a later counter, or a later origin.
func CompareVersions(a, b *catalog.Sequence) int {
	return cmp.Or(cmp.Compare(a.CounterID, b.CounterID), cmp.Compare(a.Origin, b.Origin))
}

// refreshCatalog makes the cache follow every change that was committed before the call.
func (c *Cache) refreshCatalog(ctx context.Context) error {
	requestTime := time.Now()
	_, err := c.client.RefreshView(ctx)
	if err == nil {
		c.refreshTime.Store(&requestTime)
	}
	return err
}

// PublishChange follows the commit of a setval. It returns when no running statement hands out a reserved value of the previous
// definition any more, except on a gateway that meta does not hear from. Later statements refresh the catalog themselves.
func PublishChange(ctx context.Context, client *kv.Client) error {
	view, err := client.RefreshView(ctx)
	if err != nil {
		return err
	}
	if usesLease(client) {
		return wait.Sleep(ctx, leaseDuration)
	}
	callContext, cancel := context.WithTimeout(ctx, client.UnavailableTimeout)
	defer cancel()
	return route.ConvertMetaError(ctx, client.Meta.SyncGateways(callContext, view.Timestamp))
}

// refreshStaleCatalog makes the gateway's catalog no older than the statement of reference.
func (c *Cache) refreshStaleCatalog(ctx context.Context, reference *Reference) error {
	if reference.ID == 0 {
		return nil
	}
	catalogTime, isSinceStatement := reference.StatementTime, reference.HasOwnSnapshot
	if refreshTime := c.refreshTime.Load(); refreshTime != nil && refreshTime.After(catalogTime) {
		catalogTime, isSinceStatement = *refreshTime, true
	}
	if isSinceStatement && !isLeaseExpired(c.client, catalogTime) {
		return nil
	}
	return c.refreshCatalog(ctx)
}

// findCommitted returns the definition of a sequence in the gateway's newest catalog, or nil.
func (c *Cache) findCommitted(id uint32) (*catalog.Sequence, error) {
	schema, err := c.decodeCatalog(c.client.Mirror.GetLatestView().Catalog)
	if err != nil || schema.GetObject(id) == nil {
		return nil, err
	}
	return schema.GetObject(id).Sequence, nil
}

// updateDefinition applies any newer definition to reference. It reports whether the sequence still exists.
func (c *Cache) updateDefinition(ctx context.Context, reference *Reference, forcesRefresh bool) (exists bool, err error) {
	if reference.ID == 0 {
		return true, nil
	}
	if forcesRefresh {
		if err := c.refreshCatalog(ctx); err != nil {
			return false, err
		}
	}
	committed, err := c.findCommitted(reference.ID)
	switch {
	case err != nil:
		return false, err
	case committed == nil && !reference.MayBeUncommitted && !forcesRefresh:
		// An import has no snapshot, so its table may be newer than the gateway's catalog.
		return c.updateDefinition(ctx, reference, true)
	case committed != nil && CompareVersions(committed, &reference.Sequence) > 0:
		reference.Sequence = *committed
	}
	return committed != nil || reference.MayBeUncommitted, nil
}
