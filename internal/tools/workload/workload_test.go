package workload

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/tools/workload/shop"
)

var testParameters = shop.Parameters{Seed: 7, OrderCount: 5000}

// loadPostgres returns the DSNs of a PostgreSQL that holds a small shop.
func loadPostgres(t *testing.T) []string {
	dsns := []string{clustertest.StartPostgres(t).DSN}
	_, err := Load(t.Context(), LoadOptions{DSNs: dsns, Parameters: testParameters, ConnectionCount: 2})
	require.NoError(t, err)
	return dsns
}

func executeTestSQL(t *testing.T, dsn, sql string) [][][]byte {
	connection, err := connect(t.Context(), dsn)
	require.NoError(t, err)
	defer connection.Close(t.Context())
	rows, err := queryRows(t.Context(), connection, sql)
	require.NoError(t, err)
	return rows
}

func TestShardedLoadResumes(t *testing.T) {
	t.Parallel()
	dsn := clustertest.StartPostgres(t).DSN
	_, err := OpenShop(t.Context(), dsn)
	require.ErrorIs(t, err, errNoShop)

	options := LoadOptions{DSNs: []string{dsn}, Parameters: testParameters, BatchSize: 300, ConnectionCount: 2, Shard: Shard{0, 2}}
	executeTestSQL(t, dsn, "CREATE TABLE orders (id bigint)")
	_, err = Load(t.Context(), options)
	require.ErrorContains(t, err, "table orders exists")
	executeTestSQL(t, dsn, "DROP TABLE orders")

	ctx, cancel := context.WithCancel(t.Context())
	interrupted := options
	interrupted.OnProgress = func(int64, int64) { cancel() }
	_, err = Load(ctx, interrupted)
	require.Error(t, err)

	_, err = Load(t.Context(), options)
	require.NoError(t, err)
	_, err = OpenShop(t.Context(), dsn)
	require.ErrorContains(t, err, "not fully loaded")

	options.Shard.Index = 1
	_, err = Load(t.Context(), options)
	require.NoError(t, err)
	require.Equal(t, "5000", string(executeTestSQL(t, dsn, "SELECT count(*) FROM orders")[0][0]))
	exported, err := Export(t.Context(), ExportOptions{DSNs: options.DSNs})
	require.NoError(t, err)
	require.EqualValues(t, 1250, exported.OrderCount)

	repeated, err := Load(t.Context(), options)
	require.NoError(t, err)
	require.Zero(t, repeated.RowCount)
	options.Seed++
	_, err = Load(t.Context(), options)
	require.ErrorContains(t, err, "differs from the requested")
}

func TestConcurrentShardsAgreeWithPostgres(t *testing.T) {
	t.Parallel()
	dsns, directory := loadPostgres(t), t.TempDir()
	startTime := time.Now().Add(time.Second)
	shards := []RunOptions{{Mix: "export", Rate: 400}, {Mix: "export", Rate: 400, Literal: true}, {Mix: "update"}}
	results, logPaths := make([]*Result, len(shards)), make([]string, len(shards))
	var group errgroup.Group
	for index, options := range shards {
		logPaths[index] = filepath.Join(directory, operationNames[index])
		options.DSNs, options.Shard, options.Seed, options.WriteLogPath = dsns, Shard{index, len(shards)}, 1, logPaths[index]
		options.StartTime, options.Duration, options.ConnectionCount, options.MaxQueueDelay = startTime, 3*time.Second, 4, time.Minute
		group.Go(func() (err error) {
			results[index], err = Run(t.Context(), options)
			return err
		})
	}
	require.NoError(t, group.Wait())
	for _, result := range results {
		require.NoError(t, result.GetWrongAnswerError())
		require.Empty(t, result.Errors)
	}
	require.Len(t, results[0].Operations, int(operationDelete)+1)
	require.InEpsilon(t, 1200, results[0].Reads.Count, 0.15)

	resultPath := filepath.Join(directory, "result.json")
	require.NoError(t, results[1].WriteFile(resultPath))
	reloaded, err := ReadResultFile(resultPath)
	require.NoError(t, err)
	merged, err := MergeResults([]*Result{results[0], reloaded})
	require.NoError(t, err)
	require.Equal(t, results[0].Reads.Count+results[1].Reads.Count, merged.Reads.Count)
	require.Equal(t, merged.Operations["newest"].Count, merged.Operations["newest"].Latency.Histogram.TotalCount())
	_, err = MergeResults(results)
	require.ErrorContains(t, err, "cannot merge")

	_, err = Export(t.Context(), ExportOptions{DSNs: dsns, Client: StalledClient, StallDuration: time.Millisecond})
	require.NoError(t, err)
	verified, err := VerifyWrites(t.Context(), dsns, logPaths)
	require.NoError(t, err)
	require.Positive(t, verified.KnownCount)

	executeTestSQL(t, dsns[0], "DELETE FROM orders WHERE id = (SELECT max(id) FROM orders)")
	_, err = VerifyWrites(t.Context(), dsns, logPaths)
	require.ErrorIs(t, err, ErrWrongAnswer)
}

func TestDamagedDataIsDetected(t *testing.T) {
	t.Parallel()
	dsns := loadPostgres(t)
	// Each case damages a copy of the tables, which shadows the original on the search path.
	const copyTables = `DROP SCHEMA IF EXISTS postgres CASCADE; CREATE SCHEMA postgres;
CREATE TABLE postgres.orders AS TABLE public.orders; CREATE TABLE postgres.line_items AS TABLE public.line_items;
CREATE TABLE postgres.products AS TABLE public.products; CREATE TABLE postgres.customers AS TABLE public.customers;`
	for _, test := range []struct{ mix, damage, message string }{
		{"newest", "DELETE FROM orders WHERE id % 10 = 0", "is missing"},
		{"newest", "DELETE FROM orders", "is missing"},
		{"newest", "INSERT INTO orders SELECT * FROM orders", "repeated or out of order"},
		{"newest", "UPDATE orders SET shipping_address = ''", "should have customer"},
		{"newest", "UPDATE orders SET customer_id = customer_id + 1", "belongs to|is missing"},
		{"next_page", "UPDATE orders SET created_at = created_at + interval '1 microsecond'", "has created_at"},
		{"history", "DELETE FROM line_items WHERE line_number = 3", "lines"},
		{"history", "UPDATE products SET name = 'x'", "should be"},
		{"seller_page", "UPDATE orders SET status = 'paid'", "with status|is missing"},
		{"seller_page", "UPDATE customers SET name = 'x'", "customer name"},
		{"", "DELETE FROM orders WHERE created_at > '2023-12-01'", "is missing"},
		{"", "DELETE FROM line_items WHERE line_number = 5", "4 of its 5 lines"},
		{"", "INSERT INTO line_items SELECT * FROM line_items", "repeated"},
	} {
		executeTestSQL(t, dsns[0], copyTables+test.damage+"; ANALYZE")
		var err error
		if test.mix == "" {
			_, err = Export(t.Context(), ExportOptions{DSNs: dsns})
		} else {
			var result *Result
			result, err = Run(t.Context(), RunOptions{
				DSNs: dsns, Mix: test.mix, ConnectionCount: 4, Rate: 100, Duration: 200 * time.Millisecond, MaxQueueDelay: time.Minute, Seed: 1,
			})
			require.NoError(t, err)
			err = result.GetWrongAnswerError()
		}
		require.ErrorIs(t, err, ErrWrongAnswer, test.damage)
		require.Regexp(t, test.message, err.Error(), test.damage)
	}
}

func TestLostWritesAreDetected(t *testing.T) {
	t.Parallel()
	dsns := loadPostgres(t)
	// The server acknowledges every update and keeps the old row.
	executeTestSQL(t, dsns[0], `CREATE FUNCTION keep_old() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN OLD; END';
CREATE TRIGGER keep_old BEFORE UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION keep_old()`)
	result, err := Run(t.Context(), RunOptions{DSNs: dsns, Mix: "update", ConnectionCount: 4, Duration: 2 * time.Second, Seed: 1})
	require.NoError(t, err)
	require.Regexp(t, "acknowledged write|known state", result.GetWrongAnswerError())
}

func TestDegradedSeconds(t *testing.T) {
	options := RunOptions{DSNs: []string{""}, Rate: 100, Warmup: time.Second}
	require.NoError(t, options.normalize())
	r := newRecorder(&options)
	for second, missCount := range []int{100, 1, 2, 0} { // the first is the warmup
		for index := range 100 {
			latency := 50 * time.Millisecond
			if index < missCount {
				latency++
			}
			r.record(operationHistory, time.Duration(second)*time.Second, latency, nil)
		}
	}
	r.record(operationNewest, 4*time.Second, time.Millisecond, errDropped)
	r.record(operationCheckout, time.Second, 50*time.Millisecond, nil)
	r.record(operationCheckout, 3*time.Second, 51*time.Millisecond, nil)
	result := r.finish(time.Now(), 4*time.Second)
	require.Equal(t, 2, result.DegradedSecondCount)
	require.Equal(t, 3, result.DegradedWithWritesCount)
	require.Equal(t, Counts{Count: 301, ErrorCount: 1, SlowCount: 3}, result.Reads)
	require.InDelta(t, 297.0/4, result.Goodput, 1e-9)
	require.False(t, result.IsWithinLimits)
	require.InEpsilon(t, 10_000, result.Operations["newest"].Latency.P50, 0.01)
}

func TestRangeCountIsExactAtFleetSize(t *testing.T) {
	s, err := shop.New(shop.Parameters{OrderCount: 250_000_000})
	require.NoError(t, err)
	for _, bucketCount := range []int64{0, 16} {
		var total int64
		for _, r := range listRelations(s, 400_000, bucketCount) {
			require.LessOrEqual(t, 2*r.rangeCount, r.keyCount)
			total += r.rangeCount
		}
		require.EqualValues(t, 400_000, total)
	}
}
