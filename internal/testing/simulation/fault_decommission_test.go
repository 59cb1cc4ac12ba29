package simulation

import (
	"context"
	"math/rand/v2"
	"time"
)

func init() { faults["decommission"] = decommissionTemporarily }

// decommissionTemporarily moves replicas off a store and back. If it is removed meanwhile, its node joins as a new store.
func decommissionTemporarily(r *run, random *rand.Rand, duration time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), duration+5*time.Second)
	defer cancel()
	operator := r.openAdmin()
	defer operator.Close()
	storeIDs, err := operator.FindStores(ctx, []string{drawTarget(random, r.stores...).address})
	if err == nil {
		tracef("the start returned %v", operator.StartDecommission(ctx, storeIDs))
		time.Sleep(duration)
		err = operator.CancelDecommission(ctx, storeIDs)
	}
	tracef("the command returned %v", err)
}
