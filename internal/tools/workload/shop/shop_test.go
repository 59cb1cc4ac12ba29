package shop

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func newTestShop(t testing.TB, parameters Parameters) *Shop {
	s, err := New(parameters)
	require.NoError(t, err)
	return s
}

func TestListsPartitionTheOrdersInTimeOrder(t *testing.T) {
	for _, parameters := range []Parameters{
		{Seed: 1, OrderCount: 2000},
		{Seed: 2, OrderCount: 20_003},
		{Seed: 3, OrderCount: 4097, CustomerCount: 1024, LargestSellerOrderCount: 4033},
		{Seed: 4, OrderCount: 8192, CustomerCount: 16, LargestSellerOrderCount: 1},
	} {
		s := newTestShop(t, parameters)
		checkLists := func(ownerCount int64, list func(int64) OrderList, locate func(Order) [2]int64) {
			var total int64
			for owner := int64(1); owner <= ownerCount; owner++ {
				orders, previousTime := list(owner), int64(0)
				require.Positive(t, orders.Count)
				for rank := range orders.Count {
					order := s.GetOrder(orders.GetOrderID(rank))
					require.Equal(t, [2]int64{owner, rank}, locate(order))
					require.Greater(t, order.CreatedAt, previousTime)
					previousTime = order.CreatedAt
				}
				require.Less(t, previousTime, int64(FirstWriteTime))
				total += orders.Count
			}
			require.Equal(t, s.OrderCount, total)
		}
		checkLists(s.CustomerCount, s.ListCustomerOrders, func(o Order) [2]int64 { return [2]int64{o.CustomerID, o.CustomerRank} })
		checkLists(s.SellerCount, s.ListSellerOrders, func(o Order) [2]int64 { return [2]int64{o.SellerID, o.SellerRank} })
	}
}

func TestBothDirectionsAgreeAtFullSize(t *testing.T) {
	s := newTestShop(t, Parameters{Seed: 1, OrderCount: 20_000_000_000})
	require.Equal(t, []int64{40_000_000, 10_000_000, 3_000_000}, []int64{s.CustomerCount, s.ProductCount, s.LargestSellerOrderCount})
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		order := s.GetOrder(1 + random.Int64N(s.OrderCount))
		byCustomer, bySeller := s.ListCustomerOrders(order.CustomerID), s.ListSellerOrders(order.SellerID)
		require.Equal(t, order.ID, byCustomer.GetOrderID(order.CustomerRank))
		require.Equal(t, order.ID, bySeller.GetOrderID(order.SellerRank))
	}
}

func TestDistributions(t *testing.T) {
	s := newTestShop(t, Parameters{Seed: 1, OrderCount: 2_000_000})
	const sampleCount = 100_000
	var lineCount, addressBytes, paidCount float64
	for id := int64(1); id <= sampleCount; id++ {
		order := s.GetOrder(id)
		lineCount += float64(order.LineCount)
		addressBytes += float64(len(order.AppendShippingAddress(nil)))
		if order.Status == 1 {
			paidCount++
		}
	}
	require.InDelta(t, 3, lineCount/sampleCount, 0.03)
	require.InDelta(t, 60, addressBytes/sampleCount, 2)
	require.InDelta(t, 0.2, paidCount/sampleCount, 0.01)

	// 50 uniform keys fall into 39.5 of 100 equal ranges on average.
	var rangeCount int
	var sizes []int64
	for customerID := int64(1); customerID <= 1000; customerID++ {
		orders, ranges := s.ListCustomerOrders(customerID), map[int64]bool{}
		for rank := orders.Count - 50; rank < orders.Count; rank++ {
			ranges[(orders.GetOrderID(rank)-1)*100/s.OrderCount] = true
		}
		rangeCount += len(ranges)
		sizes = append(sizes, orders.Count)
	}
	require.InDelta(t, 39.5, float64(rangeCount)/1000, 0.5)
	require.GreaterOrEqual(t, slices.Min(sizes), int64(50))
	require.Greater(t, slices.Max(sizes), int64(2000))
}

func TestPopularityFollowsZipfAndRotates(t *testing.T) {
	for exponent, value := range map[zipfExponent]float64{zipfExponent08: 0.8, zipfExponent10: 1.0} {
		const idCount, drawCount = 1000, 400_000
		p := newPopularity(idCount, exponent, 1)
		counts := make([]float64, idCount)
		for index := range uint64(drawCount) {
			counts[p.draw(mix(index), 0)-1]++
		}
		slices.Sort(counts)
		slices.Reverse(counts)
		require.InEpsilon(t, math.Pow(10, value), counts[1]/counts[19], 0.1)
		require.Equal(t, p.draw(0, 0), p.draw(0, hotSetMicroseconds-1))
		require.NotEqual(t, p.draw(0, 0), p.draw(0, hotSetMicroseconds))
	}
}

func TestInvalidParameters(t *testing.T) {
	for message, parameters := range map[string]Parameters{
		"order count is 10":      {OrderCount: 10},
		"customer count is 9000": {OrderCount: 10_000, CustomerCount: 9000},
		"largest seller":         {OrderCount: 10_000, LargestSellerOrderCount: 10_000},
	} {
		_, err := New(parameters)
		require.ErrorContains(t, err, message)
	}
}

func BenchmarkGetOrder(b *testing.B) {
	s := newTestShop(b, Parameters{Seed: 1, OrderCount: 250_000_000})
	var address []byte
	for id := int64(1); b.Loop(); id++ {
		order := s.GetOrder(id%s.OrderCount + 1)
		address = order.AppendShippingAddress(address[:0])
	}
}
