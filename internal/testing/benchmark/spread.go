package benchmark

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/tools/cluster"
	"ordex.invalid/ordex.git/internal/tools/workload"
)

const (
	// Each query of the hot-range scenario reads hotQueryRowCount orders, from a random one of hotOrderCount on.
	hotQueryRate, hotQueryRowCount = 600, 500
	firstHotOrderID, hotOrderCount = 100_000, 20_000
	hotConnectionCount             = 8
	// A range counts as spread once no store reads more than maxSpreadRatio times the mean of its zone.
	maxSpreadRatio = 1.5
	spreadTimeout  = 10 * time.Minute
)

var errSpread = errors.New("the hot range is spread")

// measureHotRange times how long the balancer takes to spread the reads of adjacent orders over the stores.
func (s *Suite) measureHotRange(ctx context.Context) error {
	newTrial := func(name, source string) Trial {
		return Trial{Name: name, Run: func(ctx context.Context) (sample Sample, err error) {
			flags := map[cluster.Role][]string{cluster.RoleGateway: {"--disable-hot-cache"}}
			err = s.runWithShop(ctx, workload.LoadOptions{RangeCount: 100}, flags, func(shop administeredShop) (err error) {
				sample.Seconds, err = shop.readUntilSpread(ctx, "SELECT count(shipping_address) FROM "+source)
				return err
			})
			return sample, err
		}}
	}
	// The stride keeps the gateway from combining the points into a span.
	return s.Compare(ctx, "Spreading a hot range", []Metric{elapsedSeconds},
		newTrial("points", fmt.Sprintf("generate_series(0, %d) step JOIN orders ON id = $1::bigint + 100 * step", hotQueryRowCount-1)),
		newTrial("spans", fmt.Sprintf("orders WHERE id BETWEEN $1 AND $1::bigint + %d", hotQueryRowCount-1)))
}

func (a administeredShop) readUntilSpread(ctx context.Context, sql string) (seconds float64, err error) {
	group, ctx := errgroup.WithContext(ctx)
	limiter, startTime := rate.NewLimiter(hotQueryRate, hotConnectionCount), time.Now()
	query := Query{SQL: sql, Draw: func(random *rand.Rand) ([][]byte, func(*pgconn.ResultReader) error) {
		_ = limiter.Wait(ctx) // The query fails too if ctx has ended.
		return [][]byte{fmt.Append(nil, firstHotOrderID+random.IntN(hotOrderCount))}, func(rows *pgconn.ResultReader) error {
			if !rows.NextRow() || binary.BigEndian.Uint64(rows.Values()[0]) != hotQueryRowCount {
				return fmt.Errorf("%w: the count is not %d", workload.ErrWrongAnswer, hotQueryRowCount)
			}
			return nil
		}
	}}
	for range hotConnectionCount {
		group.Go(func() error {
			return prepareFunc(query.prepare).repeat(ctx, a.DSNs[0], startTime.Add(spreadTimeout), ctx.Done(), func(_, _ time.Time) {})
		})
	}
	group.Go(func() error { return cmp.Or(a.waitUntilSpread(ctx), errSpread) })
	if err := group.Wait(); !errors.Is(err, errSpread) {
		return 0, err
	}
	return time.Since(startTime).Seconds(), nil
}

// waitUntilSpread compares the stores in the zone of the first gateway every second.
func (a administeredShop) waitUntilSpread(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, spreadTimeout)
	defer cancel()
	stores := slices.DeleteFunc(slices.Clone(a.cluster.Stores), func(store *cluster.Process) bool { return store.Zone != a.cluster.Gateways[0].Zone })
	previousCounts := make([]float64, len(stores))
	// One even second can be that of a scan for the planner's statistics.
	for evenSecondCount := 0; evenSecondCount < 2; evenSecondCount++ {
		if err := wait.Sleep(ctx, time.Second); err != nil {
			return err
		}
		var total, highest float64
		for index, store := range stores {
			metrics, err := a.cluster.FetchMetrics(ctx, store)
			if err != nil {
				return err
			}
			keyCount := metrics["ordex_store_read_keys_total"] - previousCounts[index]
			previousCounts[index] += keyCount
			total, highest = total+keyCount, max(highest, keyCount)
		}
		if highest >= maxSpreadRatio*total/float64(len(stores)) {
			evenSecondCount = -1
		}
	}
	return nil
}

// measureScatter times `admin scatter` of line_items, split into ScatterRangeCount ranges.
func (s *Suite) measureScatter(ctx context.Context) error {
	return s.Compare(ctx, "Scatter", []Metric{elapsedSeconds}, Trial{Name: fmt.Sprint(s.ScatterRangeCount, " ranges"), Run: func(ctx context.Context) (sample Sample, err error) {
		err = s.runWithShop(ctx, workload.LoadOptions{RangeCount: 20 * int64(s.StoreCount)}, nil, func(shop administeredShop) error {
			if err := shop.admin.Split(ctx, "line_items", s.ScatterRangeCount, nil); err != nil {
				return err
			}
			fmt.Fprintf(s.Progress, "split line_items into %d ranges\n", s.ScatterRangeCount)
			startTime := time.Now()
			if err := shop.admin.Scatter(ctx, "line_items", nil); err != nil {
				return err
			}
			sample.Seconds = time.Since(startTime).Seconds()
			// The driver verifies the moved rows.
			_, err := s.runMix(ctx, shop.Server, workload.RunOptions{Mix: "history"})
			return err
		})
		return sample, err
	}})
}
