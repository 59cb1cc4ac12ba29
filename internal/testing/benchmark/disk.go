package benchmark

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"

	"ordex.invalid/ordex.git/internal/tools/workload/shop"
)

// diskLoadPercents are the offered rates, relative to the rate that saturates PostgreSQL.
var diskLoadPercents = []float64{20, 50, 80}

var deviceKibibytes = Metric{"KiB from the device per query", func(s Sample) float64 { return s.DeviceKibibyteRate / s.Rate }}

// bitmapPageSQL is `newest` in the form that lets PostgreSQL read its rows ahead and in file order.
const bitmapPageSQL = `SELECT * FROM (SELECT * FROM orders WHERE customer_id = $1 AND created_at >= coalesce(
	(SELECT created_at FROM orders WHERE customer_id = $1 ORDER BY created_at DESC OFFSET 49 LIMIT 1), '-infinity') OFFSET 0) o
	ORDER BY created_at + interval '0' DESC LIMIT 50`

func (s *Suite) measureDisk(ctx context.Context) error {
	return s.runOnDiskServers(ctx, true, s.compareFromDisk)
}

func (s *Suite) measureOverloadFromDisk(ctx context.Context) error {
	return s.runOnDiskServers(ctx, false, func(ctx context.Context, _ *regexp.Regexp) error { return s.measureOverload(ctx) })
}

func (s *Suite) measureHotRowFromDisk(ctx context.Context) error {
	return s.runOnDiskServers(ctx, false, func(ctx context.Context, _ *regexp.Regexp) error { return s.measureHotRow(ctx) })
}

func (s *Suite) compareFromDisk(ctx context.Context, filter *regexp.Regexp) (err error) {
	c := diskComparison{Suite: s, filter: filter}
	if s.IsMachineDedicated {
		release, err := occupyMemory(s.getDiskPostgresBytes()*3/4 + backendAllowanceBytes)
		if err != nil {
			return err
		}
		defer release()
		c.title = "from disk"
		if err := c.compareAll(ctx); err != nil {
			return err
		}
	}
	c.title = "from disk, PostgreSQL with direct I/O"
	c.postgresSettings = getDirectReadSettings(s.getDiskPostgresBytes())
	if !s.IsMachineDedicated {
		return c.compareAll(ctx)
	}
	if filter.MatchString(c.title) {
		_, err = c.compareAtSaturation(ctx)
	}
	return err
}

// diskComparison uses the servers of its Suite.
type diskComparison struct {
	*Suite
	// filter selects the comparisons besides `peak` at saturation.
	filter *regexp.Regexp
	// title and postgresSettings belong to the current series.
	title            string
	postgresSettings []string
}

func (c *diskComparison) compareAll(ctx context.Context) error {
	saturatingRate, err := c.compareAtSaturation(ctx)
	if err == nil {
		err = c.compareAtRates(ctx, saturatingRate)
	}
	if title := "One export " + c.title; err == nil && c.filter.MatchString(title) {
		err = c.Compare(ctx, title, []Metric{RowRate}, newExportTrial(c.ordex), newExportTrial(c.postgres))
	}
	if err == nil {
		err = c.compareBitmapPage(ctx)
	}
	return err
}

// selectIOMethod leaves PostgreSQL running with the io_method with which trial costs the least CPU.
func (c *diskComparison) selectIOMethod(ctx context.Context, title string, trial Trial) error {
	restart := func(method string) error {
		return c.postgres.postgres.Restart(ctx, append([]string{"io_method=" + method}, c.postgresSettings...)...)
	}
	var bestMethod string
	leastCost := math.Inf(1)
	for _, method := range []string{"worker", "sync", "io_uring"} {
		if err := restart(method); err != nil {
			// A build or a kernel may lack io_uring.
			fmt.Fprintf(c.Progress, "PostgreSQL does not start with io_method=%s: %v\n", method, err)
			continue
		}
		sample, err := trial.Run(ctx)
		if err != nil {
			return err
		}
		fmt.Fprintf(c.Progress, "%s, io_method=%s: %s\n", title, method, sample)
		if cost := cpuWithKernel.Get(sample); cost < leastCost {
			bestMethod, leastCost = method, cost
		}
	}
	if err := restart(bestMethod); err != nil {
		return err
	}
	// This run refills shared_buffers.
	_, err := trial.Run(ctx)
	return err
}

// compareAtSaturation returns PostgreSQL's rate for `peak`.
func (c *diskComparison) compareAtSaturation(ctx context.Context) (rate float64, err error) {
	if err := c.selectIOMethod(ctx, "`peak` "+c.title, c.newSaturatingTrial(c.postgres.Name, c.postgres, "peak")); err != nil {
		return 0, err
	}
	// Selecting has warmed PostgreSQL with this mix.
	if _, err := c.runMix(ctx, c.ordex, c.ordex.getSaturatingOptions("peak")); err != nil {
		return 0, err
	}
	for _, mix := range []string{"newest", "history", "peak"} {
		title := fmt.Sprintf("`%s` %s, at saturation", mix, c.title)
		if mix != "peak" && !c.filter.MatchString(title) {
			continue
		}
		series, err := c.Alternate(ctx, title, c.newSaturatingTrial(c.ordex.Name, c.ordex, mix), c.newSaturatingTrial(c.postgres.Name, c.postgres, mix))
		if err != nil {
			return 0, err
		}
		for _, metric := range []Metric{cpuWithKernel, CPUPerQuery, QueryRate, deviceKibibytes} {
			c.Report.Add(title, metric, series...)
		}
		rate, _ = summarize(series[1], QueryRate)
	}
	return rate, nil
}

func (c *diskComparison) compareAtRates(ctx context.Context, saturatingRate float64) error {
	for _, percent := range diskLoadPercents {
		options := c.postgres.getOpenLoopOptions("peak", saturatingRate*percent/100)
		title := fmt.Sprintf("`peak` %s, %.0f reads/s", c.title, options.Rate)
		if !c.filter.MatchString(title) {
			continue
		}
		err := c.Compare(ctx, title, []Metric{cpuWithKernel, CPUPerQuery, TailLatency},
			c.newMixTrial(c.ordex.Name, c.ordex, options), c.newMixTrial(c.postgres.Name, c.postgres, options))
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *diskComparison) compareBitmapPage(ctx context.Context) error {
	title := "`newest` " + c.title + ", rewritten for PostgreSQL"
	generator, err := shop.New(shop.Parameters{OrderCount: c.DiskOrderCount})
	if err != nil || !c.filter.MatchString(title) {
		return err
	}
	query := Query{SQL: bitmapPageSQL, Draw: func(random *rand.Rand) ([][]byte, func(*pgconn.ResultReader) error) {
		customerID := 1 + random.Int64N(generator.CustomerCount)
		return [][]byte{strconv.AppendInt(nil, customerID, 10)}, func(rows *pgconn.ResultReader) error { return rows.Read().Err }
	}}
	trial := c.NewQueryTrial(c.postgres.Name, c.postgres, query)
	if err := c.selectIOMethod(ctx, title, trial); err != nil {
		return err
	}
	return c.Compare(ctx, title, []Metric{cpuWithKernel, CPUPerQuery}, c.newSaturatingTrial(c.ordex.Name, c.ordex, "newest"), trial)
}
