package sequence

import (
	"cmp"
	"context"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// maxCatalogAge bounds the time for which a long statement misses a change of a sequence.
const maxCatalogAge = 100 * time.Millisecond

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
	Waiter         LockWaiter
}

func newChangedError() error {
	return sqlerror.New(pgerrcode.SerializationFailure, "the sequence was altered or dropped by a concurrent transaction")
}

// CompareVersions orders the definitions of one sequence: each change takes a later counter, or a later origin.
func CompareVersions(a, b *catalog.Sequence) int {
	return cmp.Or(cmp.Compare(a.CounterID, b.CounterID), cmp.Compare(a.Origin, b.Origin))
}

// RefreshCatalog makes the cache follow every change that was committed before the call.
func (c *Cache) RefreshCatalog(ctx context.Context) error {
	requestTime := time.Now()
	_, err := c.client.RefreshView(ctx)
	if err == nil {
		c.refreshTime.Store(&requestTime)
	}
	return err
}

// PublishChange calls change, which may commit a new origin of the sequence with the ID. It returns when no gateway
// hands out a value of the previous definition any more.
func (c *Cache) PublishChange(ctx context.Context, id uint32, change func() error) error {
	previous, err := c.findCommitted(id)
	if err != nil {
		return err
	}
	if err := change(); err != nil {
		return err
	}
	if err := c.RefreshCatalog(ctx); err != nil || previous == nil {
		return err
	}
	return WaitUntilReservationsExpire(ctx, c.client, previous)
}

// WaitUntilReservationsExpire follows a change of the catalog. It returns when every gateway that may have reserved values under
// previous knows the change.
func WaitUntilReservationsExpire(ctx context.Context, client *kv.Client, previous *catalog.Sequence) error {
	// A change takes one counter value, and a block of one value leaves none reserved.
	const maxUnreservedCount = 2
	unused, err := readCounter(ctx, client, previous)
	if err != nil || unused <= previous.Origin+1+maxUnreservedCount {
		return err
	}
	return wait.Sleep(ctx, maxCatalogAge)
}

// WaitUntilChangeIsKnown returns when no statement hands out a value without knowing the catalog change that was committed before commitTime.
func WaitUntilChangeIsKnown(ctx context.Context, commitTime time.Time) error {
	return wait.Sleep(ctx, maxCatalogAge-time.Since(commitTime))
}

// refreshStaleCatalog makes the gateway's catalog no older than the statement of reference, or maxCatalogAge.
func (c *Cache) refreshStaleCatalog(ctx context.Context, reference *Reference) error {
	if reference.ID == 0 {
		return nil
	}
	catalogTime, isSinceStatement := reference.StatementTime, reference.HasOwnSnapshot
	if refreshTime := c.refreshTime.Load(); refreshTime != nil && refreshTime.After(catalogTime) {
		catalogTime, isSinceStatement = *refreshTime, true
	}
	if isSinceStatement && time.Since(catalogTime) < maxCatalogAge {
		return nil
	}
	return c.RefreshCatalog(ctx)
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
		if err := c.RefreshCatalog(ctx); err != nil {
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
