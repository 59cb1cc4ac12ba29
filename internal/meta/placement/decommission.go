package placement

import (
	"fmt"
	"slices"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

// CheckDecommission fails unless enough of stores remain for a group without those of leavingIDs.
func CheckDecommission(stores []*metapb.Store, leavingIDs []uint32) error {
	remaining := slices.DeleteFunc(slices.Clone(stores), func(store *metapb.Store) bool {
		return !store.Live || store.Membership != metapb.Membership_MEMBERSHIP_ACTIVE || slices.Contains(leavingIDs, store.Id)
	})
	if len(remaining) < ReplicaCount {
		return fmt.Errorf("%d live stores would remain, but each group needs %d; add a store first", len(remaining), ReplicaCount)
	}
	return nil
}
