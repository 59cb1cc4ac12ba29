package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/tools/admin"
)

func init() {
	faults["split_and_scatter"] = newAdminFault(func(ctx context.Context, operator *admin.Client, random *rand.Rand, table string) error {
		if err := operator.Split(ctx, table, 2+random.IntN(6), nil); err != nil {
			return err
		}
		return operator.Scatter(ctx, table, nil)
	})
	faults["merge"] = newAdminFault(func(ctx context.Context, operator *admin.Client, random *rand.Rand, table string) error {
		return operator.Merge(ctx, table, 1+random.IntN(2), nil)
	})
	faults["move"] = newAdminFault(moveRangeAndBack)
}

// newAdminFault returns a fault that runs command on a random table. Beside other faults it may fail or time out.
func newAdminFault(command func(ctx context.Context, operator *admin.Client, random *rand.Rand, table string) error) fault {
	return func(r *run, random *rand.Rand, _ time.Duration) {
		timeout := 5 * time.Second
		if requiresAvailability {
			timeout = recoveryTimeout
		}
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		defer cancel()
		operator := r.openAdmin()
		defer operator.Close()
		err := command(ctx, operator, random, drawTarget(random, r.tables...))
		tracef("the command returned %v", err)
		if err != nil && requiresAvailability {
			r.fail(progress, fmt.Sprint("an admin command failed: ", err))
		}
	}
}

// moveRangeAndBack makes an old route name the right group, which has missed writes in between.
func moveRangeAndBack(ctx context.Context, operator *admin.Client, random *rand.Rand, table string) error {
	layout, err := operator.GetLayout(ctx, table)
	if err != nil {
		return err
	}
	moved := draw(random, slices.Concat(layout.Indexes...)...)
	for _, moved.GroupID = range []uint32{draw(random, layout.GroupIDs...), moved.GroupID} {
		if err := operator.MoveRanges(ctx, []rangemap.Range{moved}, nil); err != nil {
			return err
		}
		time.Sleep(drawDuration(random, 300*time.Millisecond))
	}
	return nil
}
