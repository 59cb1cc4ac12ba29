package read

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
)

func TestOnlyScatteredBatchesArePromoted(t *testing.T) {
	makeKey := func(value int64) []byte {
		return encoding.KeyColumn{Type: types.Int8}.Append([]byte{0, 0, 0, 1}, types.NewInt(value))
	}
	for name, test := range map[string]struct {
		storeCount, itemsPerStore, itemBytes int
		end                                  []byte
		hasHitWorkLimit, isPromoted          bool
	}{
		"points":             {storeCount: 100, itemsPerStore: 20, itemBytes: 50, isPromoted: true},
		"spans of a prefix":  {storeCount: 100, itemsPerStore: 20, itemBytes: 50, end: append(makeKey(1), 0xff), isPromoted: true},
		"parts of a scan":    {storeCount: 100, itemsPerStore: 2, itemBytes: 50, end: makeKey(9000)},
		"few stores":         {storeCount: 4, itemsPerStore: 20, itemBytes: 50},
		"large requests":     {storeCount: 16, itemsPerStore: 500, itemBytes: 10},
		"large replies":      {storeCount: 100, itemsPerStore: 2, itemBytes: 100_000},
		"expensive programs": {storeCount: 100, itemsPerStore: 20, itemBytes: 50, hasHitWorkLimit: true},
	} {
		reader := &Reader{client: &Client{promotions: newPromotionLimiter()}}
		b := reader.NewBatch(1)
		b.isExpensive = test.hasHitWorkLimit
		if test.end == nil {
			b.AddPoint(makeKey(1))
		} else {
			b.AddSpan(makeKey(1), test.end, 0)
		}
		for range test.storeCount {
			b.requests = append(b.requests, request{memberCount: int32(test.itemsPerStore)})
		}
		b.members = make([]member, test.storeCount*test.itemsPerStore)
		b.options = Options{Bulk: true, MaxBytes: len(b.members) * test.itemBytes}
		b.promoteIfScattered()
		require.Equal(t, test.isPromoted, !b.options.Bulk, name)
		require.Equal(t, test.isPromoted, b.requests[0].isPromoted, name)
	}
}

func TestPromotionsAreRateLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, itemCount := newPromotionLimiter(), 0
		for range 1000 {
			time.Sleep(time.Millisecond)
			for limiter.tryCharge(20) {
				itemCount += 20
			}
		}
		require.InDelta(t, scatteredItemRate+scatteredItemBurst, itemCount, 40)
	})
}

func TestPromotionsStopWhileMostStoresAreBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newPromotionLimiter()
		recordReplies := func(busyPercent int) {
			for index := range 1000 {
				serviceTime := time.Millisecond
				if index%100 < busyPercent {
					serviceTime = busyServiceTime
				}
				limiter.recordServiceTime(serviceTime)
			}
		}
		recordReplies(30)
		require.True(t, limiter.tryCharge(1))
		recordReplies(70)
		require.False(t, limiter.tryCharge(1))
		time.Sleep(2 * busyPeriod)
		require.True(t, limiter.tryCharge(1))
	})
}
