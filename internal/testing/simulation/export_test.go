package simulation

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	exportStoreCount = flag.Int("export-stores", 54, "stores in the export's cluster")
	exportOrderCount = flag.Int("export-orders", 16000, "orders that the export reads")
)

const exportSchema = `
CREATE TABLE products (id bigint PRIMARY KEY, name text NOT NULL, category text NOT NULL);
CREATE TABLE orders (id bigint PRIMARY KEY, seller_id bigint NOT NULL, created_at bigint NOT NULL, total_cents bigint NOT NULL, address text NOT NULL);
CREATE INDEX ON orders (seller_id, created_at);
CREATE TABLE line_items (order_id bigint, line_number int, product_id bigint NOT NULL, quantity int NOT NULL, PRIMARY KEY (order_id, line_number))`

const exportSQL = `SELECT o.created_at, o.id, o.total_cents, l.line_number, p.name
FROM orders o JOIN line_items l ON l.order_id = o.id JOIN products p ON p.id = l.product_id
WHERE o.seller_id = 1 ORDER BY o.created_at`

// shop is a session on a cluster whose tables are scattered over all stores.
type shop struct {
	*cluster
	t       *testing.T
	session *sqlSession
}

func (s *shop) execute(format string, arguments ...any) []row {
	reply, err := s.session.send(simpleQuery, fmt.Sprintf(format, arguments...))
	require.NoError(s.t, err)
	return reply.rows
}

// insertRows adds product i, and order i with 1 + i % 5 line items, for each i that meets condition.
func (s *shop) insertRows(condition string) {
	series := fmt.Sprintf("FROM (SELECT i FROM generate_series(1::bigint, %d) i WHERE %s) s", *exportOrderCount, condition)
	s.execute("INSERT INTO products SELECT i, 'Stainless kettle ' || i, 'kitchen' %s", series)
	s.execute("INSERT INTO orders SELECT 1e10::bigint + i, 1, 1e15::bigint + i * i * 7919 %% 1000003, i, repeat('a', 60) %s", series)
	s.execute(`INSERT INTO line_items SELECT 1e10::bigint + i, n, 1 + (i * i * 31 + n * 104729) %% 1000003 %% %d, 1
		%s, generate_series(1, 5) n WHERE n <= 1 + i %% 5`, *exportOrderCount, series)
}

func startShop(t *testing.T) *shop {
	s := &shop{t: t, cluster: startCluster(t, clusterSettings{
		metaCount: 5, storeCount: *exportStoreCount, gatewayCount: 1,
		metaFlags:    []string{"--gc-delay=1s", "--log-segment-size=1MiB"},
		storeFlags:   []string{"--cache-size=16MiB", "--row-cache-percent=50", "--log-segment-size=1MiB"},
		gatewayFlags: []string{"--hot-cache-mib=1"},
	}, rand.New(rand.NewPCG(1, 0)))}
	var err error
	s.session, err = openSession(s.gateways[0], nil)
	require.NoError(t, err)
	t.Cleanup(s.session.close)
	s.execute(exportSchema)
	// Ranges move fastest while they are nearly empty.
	s.insertRows("i % 16 = 0")
	for _, table := range []string{"products", "orders", "line_items"} {
		require.NoError(t, s.admin.Split(t.Context(), table, *exportStoreCount, nil))
		require.NoError(t, s.admin.Scatter(t.Context(), table, nil))
	}
	s.insertRows("i % 16 <> 0")
	return s
}

// runExport checks the order and the number of the rows. Simulated time passes only in the network and in timers.
func (s *shop) runExport() {
	startTime, startWriteCount := time.Now(), getCounter(s.t, "ordex_kv_read_writes_total")
	var rowCount, lastCreatedAt int
	for _, values := range s.execute(exportSQL) {
		require.GreaterOrEqual(s.t, values[0], lastCreatedAt)
		require.Equal(s.t, 1e10+values[2], values[1])
		lastCreatedAt = values[0]
		rowCount++
	}
	require.EqualValues(s.t, 3**exportOrderCount, rowCount)
	rowsPerSecond := float64(rowCount) / time.Since(startTime).Seconds()
	rowsPerWrite := float64(rowCount) / (getCounter(s.t, "ordex_kv_read_writes_total") - startWriteCount)
	s.t.Logf("%.0f rows per simulated second, %.0f per socket write", rowsPerSecond, rowsPerWrite)
}

func TestExportOnWideCluster(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		s := startShop(t)
		s.network.SetDelays(Delays{Min: 4 * time.Millisecond, MeanJitter: 2 * time.Millisecond, OutlierFactor: 2})
		s.runExport()
		s.runExport()
		for index := 0; index < len(s.stores); index += 20 {
			s.network.SlowDown(s.stores[index].address, 50*time.Millisecond)
		}
		startCount := getCounter(t, "ordex_kv_promoted_requests_total")
		// Whether an export promotes a request depends on the scheduling, so further ones run until one does.
		const minExportCount, maxExportCount = 2, 10
		for count := 0; count < minExportCount || count < maxExportCount && getCounter(t, "ordex_kv_promoted_requests_total") == startCount; count++ {
			s.runExport()
		}
		require.Greater(t, getCounter(t, "ordex_kv_promoted_requests_total"), startCount)
	})
}
