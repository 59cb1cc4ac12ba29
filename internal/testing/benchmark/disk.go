package benchmark

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"

	"ordex.invalid/ordex.git/internal/tools/cluster"
	"ordex.invalid/ordex.git/internal/tools/workload/shop"
)

const (
	// ordexBytesPerOrder is a lower bound of one replica's size, with line items and indexes. PostgreSQL takes 589.
	ordexBytesPerOrder = 55
	dataToMemoryRatio  = 5
	diskStoreCount     = 3
	minStoreLimitBytes = 128 << 20
	// diskGatewayCacheMebibytes is about as small, beside the data, as the default cache is at full size.
	diskGatewayCacheMebibytes = 4
	// backendAllowanceBytes is left on a dedicated machine for PostgreSQL's backends and the driver.
	backendAllowanceBytes = 512 << 20
)

// diskLoadPercents are the offered rates, relative to the rate that saturates PostgreSQL.
var diskLoadPercents = []float64{20, 50, 80}

var deviceKibibytes = Metric{"KiB from the device per query", func(s Sample) float64 { return s.DeviceKibibyteRate / s.Rate }}

// bitmapPageSQL is `newest` in the form that lets PostgreSQL read its rows ahead and in file order.
const bitmapPageSQL = `SELECT * FROM (SELECT * FROM orders WHERE customer_id = $1 AND created_at >= coalesce(
	(SELECT created_at FROM orders WHERE customer_id = $1 ORDER BY created_at DESC OFFSET 49 LIMIT 1), '-infinity') OFFSET 0) o
	ORDER BY created_at + interval '0' DESC LIMIT 50`

// measureDisk compares the servers on a shop that is five times the memory of a store, each of which holds all
// of it. PostgreSQL gets the memory of the three stores together, for its caches alone.
func (s *Suite) measureDisk(ctx context.Context) error {
	s.stopShopServers()
	parameters := shop.Parameters{OrderCount: s.DiskOrderCount}
	storeLimitBytes := max(s.DiskOrderCount*ordexBytesPerOrder/dataToMemoryRatio, minStoreLimitBytes)
	postgresBytes := diskStoreCount * storeLimitBytes
	postgres, err := s.startShop(ctx, parameters, func() (*Server, error) {
		return s.StartPostgres(ctx, postgresBytes/4, "max_wal_size=2GB", "maintenance_work_mem=1GB")
	})
	if err != nil {
		return err
	}
	defer postgres.Stop()
	ordex, err := s.startShop(ctx, parameters, func() (*Server, error) {
		return s.StartOrdex(ctx, diskStoreCount, map[cluster.Role][]string{
			cluster.RoleGateway: {fmt.Sprint("--hot-cache-mib=", diskGatewayCacheMebibytes)},
			cluster.RoleStore:   {fmt.Sprint("--memory-limit=", storeLimitBytes)},
		})
	})
	if err != nil {
		return err
	}
	defer ordex.Stop()
	if s.IsMachineDedicated {
		release, err := occupyMemory(postgresBytes*3/4 + backendAllowanceBytes)
		if err != nil {
			return err
		}
		defer release()
		if err := s.compareFromDisk(ctx, "from disk", ordex, postgres); err != nil {
			return err
		}
		if err := s.compareBitmapPage(ctx, parameters, ordex, postgres); err != nil {
			return err
		}
	}
	if err := postgres.restartWithDirectReads(ctx, postgresBytes); err != nil {
		return err
	}
	if err := s.fillCaches(ctx, postgres); err != nil {
		return err
	}
	return s.compareFromDisk(ctx, "from disk, PostgreSQL with direct I/O", ordex, postgres)
}

func (s *Suite) compareFromDisk(ctx context.Context, title string, ordex, postgres *Server) error {
	var peakSeries []Series
	for _, mix := range []string{"newest", "history", "peak"} {
		mixTitle := fmt.Sprintf("`%s` %s, at saturation", mix, title)
		series, err := s.Alternate(ctx, mixTitle, s.newSaturatingTrial(ordex.Name, ordex, mix), s.newSaturatingTrial(postgres.Name, postgres, mix))
		if err != nil {
			return err
		}
		for _, metric := range []Metric{CPUPerQuery, QueryRate, deviceKibibytes} {
			s.Report.Add(mixTitle, metric, series...)
		}
		peakSeries = series
	}
	saturatingRate, _ := summarize(peakSeries[1], QueryRate)
	for _, percent := range diskLoadPercents {
		options := postgres.getOpenLoopOptions("peak", saturatingRate*percent/100)
		err := s.Compare(ctx, fmt.Sprintf("`peak` %s, %.0f reads/s", title, options.Rate), []Metric{CPUPerQuery, TailLatency},
			s.newMixTrial(ordex.Name, ordex, options), s.newMixTrial(postgres.Name, postgres, options))
		if err != nil {
			return err
		}
	}
	return s.Compare(ctx, "One export "+title, []Metric{RowRate}, newExportTrial(ordex), newExportTrial(postgres))
}

func (s *Suite) compareBitmapPage(ctx context.Context, parameters shop.Parameters, ordex, postgres *Server) error {
	generator, err := shop.New(parameters)
	if err != nil {
		return err
	}
	query := Query{SQL: bitmapPageSQL, Draw: func(random *rand.Rand) ([][]byte, func(*pgconn.ResultReader) error) {
		customerID := 1 + random.Int64N(generator.CustomerCount)
		return [][]byte{strconv.AppendInt(nil, customerID, 10)}, func(rows *pgconn.ResultReader) error { return rows.Read().Err }
	}}
	return s.Compare(ctx, "`newest` from disk, rewritten for PostgreSQL", []Metric{CPUPerQuery},
		s.newSaturatingTrial(ordex.Name, ordex, "newest"), s.NewQueryTrial(postgres.Name, postgres, query))
}
