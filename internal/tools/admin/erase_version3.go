package admin

import (
	"context"
	"errors"
)

// eraseAtVersion3 erases on the stores, and then fails: meta's members may lack the methods of an erasure.
func (e *storeErasure) eraseAtVersion3(ctx context.Context) error {
	if err := e.repeatUntilPlacementIsStable(ctx, func() error { return e.eraseOnce(ctx) }); err != nil {
		return err
	}
	return errors.New("deleted rows are erased, but range bounds and statistics may still hold their values, " +
		"since cluster version 3 cannot erase those: run 'ordex admin upgrade', then erase again")
}
