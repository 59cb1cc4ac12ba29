package job

import (
	"context"
	"math"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// IsLossOfRuns reports whether err means that a store is unreachable, or lacks entries that it had.
func IsLossOfRuns(err error) bool { return sqlerror.HasCode(err, pgerrcode.SerializationFailure) }

func (r Record) getLostStoreNumber(storeIndex uint32) uint64 {
	return uint64(r.Round)<<32 | uint64(storeIndex)
}

// ListLostStores returns the indexes, in the plan, of the stores to which this round sends nothing more.
func (r Record) ListLostStores(ctx context.Context) (storeIndexes []uint32, err error) {
	reply, err := r.GetItems(ctx, itemLostStore, r.getLostStoreNumber(0), r.getLostStoreNumber(math.MaxUint32))
	for _, item := range reply.GetItems() {
		storeIndexes = append(storeIndexes, uint32(item.Number))
	}
	return storeIndexes, err
}

func (r Record) addLostStore(ctx context.Context, storeIndex uint32) error {
	_, err := r.Update(ctx, &metapb.UpdateJobRequest{AddedItems: []*metapb.JobItem{{Kind: itemLostStore, Number: r.getLostStoreNumber(storeIndex)}}})
	return err
}
