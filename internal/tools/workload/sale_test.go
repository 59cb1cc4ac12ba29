package workload

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
	"ordex.invalid/ordex.git/internal/tools/workload/shop"
)

// runSale drives two shards of the sale beside one of peak, and verifies their write logs.
func runSale(t *testing.T, dsns []string) {
	shards := []RunOptions{{Mix: "sale"}, {Mix: "sale", Literal: true}, {Mix: "peak"}}
	results, logPaths := make([]*Result, len(shards)), make([]string, len(shards))
	var group errgroup.Group
	for index, options := range shards {
		logPaths[index] = filepath.Join(t.TempDir(), "writes")
		options.DSNs, options.Shard, options.Seed, options.WriteLogPath = dsns, Shard{index, len(shards)}, 1, logPaths[index]
		options.Rate, options.WriteRate, options.Duration, options.ConnectionCount = 100, 60, 3*time.Second, 4
		options.Timeout, options.MaxQueueDelay = 5*time.Minute, 5*time.Minute
		group.Go(func() (err error) {
			results[index], err = Run(t.Context(), options)
			return err
		})
	}
	require.NoError(t, group.Wait())
	counts := map[string]int64{}
	for _, result := range results {
		require.NoError(t, result.GetWrongAnswerError())
		require.Empty(t, result.Errors)
		for name, operation := range result.Operations {
			counts[name] += operation.Count
		}
	}
	require.Len(t, counts, int(operationCount))
	require.Positive(t, results[0].AuditedOrderCount)
	_, err := VerifyWrites(t.Context(), dsns, logPaths)
	require.NoError(t, err)

	var expectedOrderCount int64
	for _, result := range results[:2] {
		expectedOrderCount += result.Operations["checkout"].Count - result.Operations["delete"].Count
	}
	orderCount, err := AuditSale(t.Context(), dsns)
	require.NoError(t, err)
	require.Equal(t, expectedOrderCount, orderCount)
}

func TestSaleOnOrdex(t *testing.T) {
	t.Parallel()
	dsns := clustertest.Start(t, cluster.Options{GatewayCount: 2}).DSNs
	var group errgroup.Group
	for index := range 2 {
		group.Go(func() error {
			_, err := Load(t.Context(), LoadOptions{DSNs: dsns, Parameters: testParameters, HasSale: true, BucketCount: 4, Shard: Shard{index, 2}, ConnectionCount: 2})
			return err
		})
	}
	require.NoError(t, group.Wait())
	runSale(t, dsns)
}

func TestSaleAuditDetectsDamage(t *testing.T) {
	t.Parallel()
	dsns := loadPostgres(t)
	_, err := Run(t.Context(), RunOptions{DSNs: dsns, Mix: "sale"})
	require.ErrorContains(t, err, "--sale")
	for range 2 {
		_, err = Load(t.Context(), LoadOptions{DSNs: dsns, Parameters: testParameters, HasSale: true, ConnectionCount: 2})
		require.NoError(t, err)
	}
	runSale(t, dsns)

	// Each case damages a copy of one table, which shadows the original on the search path.
	for _, test := range []struct{ table, damage, message string }{
		{"stock", "UPDATE stock SET quantity = quantity + 1 WHERE product_id = 1", "stock of product 1 "},
		{"stock", "DELETE FROM stock WHERE product_id = 7", "number of stock rows"},
		{"restocks", "DELETE FROM restocks", "stock of product 1 "},
		{"seller_balances", "UPDATE seller_balances SET cents = cents - 1 WHERE seller_id = 2", "balance of seller 2 "},
		{"orders", "DELETE FROM orders WHERE id = (SELECT max(id) FROM orders)", "number of line items"},
		{"line_items", fmt.Sprintf("UPDATE line_items SET product_id = 1 WHERE order_id > %d", shop.SaleIDOffset), "checksum"},
	} {
		executeTestSQL(t, dsns[0], fmt.Sprintf(
			"DROP SCHEMA IF EXISTS postgres CASCADE; CREATE SCHEMA postgres; CREATE TABLE postgres.%[1]s AS TABLE public.%[1]s; %[2]s", test.table, test.damage))
		_, err := AuditSale(t.Context(), dsns)
		require.ErrorIs(t, err, ErrWrongAnswer, test.damage)
		require.ErrorContains(t, err, test.message)
	}
}
