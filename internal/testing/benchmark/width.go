package benchmark

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"

	"ordex.invalid/ordex.git/internal/tools/workload"
	"ordex.invalid/ordex.git/internal/tools/workload/shop"
)

const (
	wideStoreCount    = 96
	narrowStoreCount  = 3
	scatteredKeyCount = 1000
)

// measureWidth compares a wide cluster with a narrow one that holds the same data.
func (s *Suite) measureWidth(ctx context.Context) error {
	s.stopShopServers()
	var servers []*Server
	for _, storeCount := range []int{wideStoreCount, narrowStoreCount} {
		server, err := s.startOrdexShop(ctx, storeCount, nil)
		if err != nil {
			return err
		}
		defer server.Stop()
		server.Name, servers = fmt.Sprint(storeCount, " stores"), append(servers, server)
	}
	wide, narrow := servers[0], servers[1]
	for _, mix := range pageMixes {
		err := s.Compare(ctx, "`"+mix+"`", []Metric{CPUPerQuery}, s.newSaturatingTrial(wide.Name, wide, mix), s.newSaturatingTrial(narrow.Name, narrow, mix))
		if err != nil {
			return err
		}
	}
	data, err := workload.OpenShop(ctx, wide.DSNs[0])
	if err != nil {
		return err
	}
	query := newScatteredKeyQuery(data)
	rowsPerCore := Metric{"rows/s per core", func(s Sample) float64 { return scatteredKeyCount * s.Rate / s.BusyCores }}
	return s.Compare(ctx, "1,000 scattered keys", []Metric{rowsPerCore},
		s.NewQueryTrial(wide.Name, wide, query), s.NewQueryTrial(narrow.Name, narrow, query))
}

func newScatteredKeyQuery(data *shop.Shop) Query {
	draw := func(random *rand.Rand) ([][]byte, func(*pgconn.ResultReader) error) {
		ids := make([]int64, scatteredKeyCount)
		array := []byte{'{'}
		for i := range ids {
			ids[i] = 1 + random.Int64N(data.OrderCount)
			array = append(strconv.AppendInt(array, ids[i], 10), ',')
		}
		array[len(array)-1] = '}'
		slices.Sort(ids)
		return [][]byte{array}, func(rows *pgconn.ResultReader) error { return checkOrders(data, slices.Compact(ids), rows) }
	}
	return Query{SQL: "SELECT id, total_cents, shipping_address FROM orders WHERE id = ANY($1::bigint[]) ORDER BY id", Draw: draw}
}

func checkOrders(data *shop.Shop, ids []int64, rows *pgconn.ResultReader) error {
	var address []byte
	for _, id := range ids {
		if !rows.NextRow() {
			return fmt.Errorf("%w: order %d is missing", workload.ErrWrongAnswer, id)
		}
		order, values := data.GetOrder(id), rows.Values()
		address = order.AppendShippingAddress(address[:0])
		if int64(binary.BigEndian.Uint64(values[0])) != id || int64(binary.BigEndian.Uint64(values[1])) != order.TotalCents || !slices.Equal(values[2], address) {
			return fmt.Errorf("%w: expected order %d, got %q", workload.ErrWrongAnswer, id, values)
		}
	}
	if rows.NextRow() {
		return fmt.Errorf("%w: unexpected row %q", workload.ErrWrongAnswer, rows.Values())
	}
	return nil
}
