package backup

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/backup/continuous"
	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
	"ordex.invalid/ordex.git/internal/tools/sqlclient"
)

func TestContinuousBackupUndoesADeletionAndOutlivesItsCluster(t *testing.T) {
	bucketURL, _ := clustertest.StartS3(t)
	source := clustertest.Start(t, cluster.Options{MetaCount: 1, CoreCount: 2, Flags: map[cluster.Role][]string{cluster.RoleMeta: {"--history-retention=1h"}}})
	options, client := Options{DSN: source.DSNs[0], Location: bucketURL + "/shop/"}, sqltest.Connect(t, source.DSNs[0])
	client.MustRun("CREATE TABLE orders (id bigserial PRIMARY KEY); CREATE TABLE lines (id bigserial PRIMARY KEY, order_id bigint); CREATE TABLE stock (sold int); INSERT INTO stock VALUES (0)")
	_, err := StartContinuous(t.Context(), options, time.Hour)
	require.NoError(t, err)
	const checkout = "UPDATE stock SET sold = sold + 1; INSERT INTO orders DEFAULT VALUES; INSERT INTO lines (order_id) SELECT currval('orders_id_seq') FROM generate_series(1, 3)"
	const checkoutResult = "UPDATE 1\nINSERT 0 1\nINSERT 0 3"
	var checkouts sync.WaitGroup
	for range 3 {
		connection, err := sqlclient.Connect(t.Context(), options.DSN)
		require.NoError(t, err)
		checkouts.Go(func() {
			for !connection.IsClosed() && t.Context().Err() == nil {
				_ = connection.Exec(t.Context(), checkout).Close()
			}
		})
	}
	client.WaitUntil("SELECT sold > 20 FROM stock", "t")

	// The lock keeps the orders as they are at the time.
	client.MustRun("BEGIN; UPDATE stock SET sold = sold")
	expected, deletionTime := client.MustRun("SELECT * FROM orders ORDER BY id"), client.MustRun("SELECT clock_timestamp()")
	deletedCount := client.MustRun("SELECT count(*) FROM orders")
	client.MustRun("DELETE FROM orders; COMMIT")
	client.WaitUntil("SELECT count(*) > 20 FROM orders", "t")
	soldCount, soldTime := client.MustRun("SELECT sold FROM stock"), continuous.FormatTime(time.Now().UnixMicro())
	require.Eventually(t, func() bool {
		listing, err := List(t.Context(), options.Location)
		return err == nil && listing.Ranges[0].To > soldTime
	}, time.Minute, 50*time.Millisecond)
	_, err = Restore(t.Context(), options, Selection{Time: deletionTime, TableName: "orders", NewTableName: "old_orders"})
	require.NoError(t, err)
	client.Expect("SELECT * FROM old_orders ORDER BY id", expected)
	client.MustRun("SET ordex.read_time = '" + deletionTime + "'")
	client.Expect("SELECT * FROM orders ORDER BY id", expected)

	for _, process := range source.GetProcesses() {
		process.Kill()
	}
	checkouts.Wait()
	options.DSN = sqltest.StartCluster(t).DSNs[0]
	_, err = Restore(t.Context(), options, Selection{})
	require.NoError(t, err)
	target := sqltest.Connect(t, options.DSN)
	target.Expect(checkout, checkoutResult)
	target.Expect(fmt.Sprintf(`SELECT sold > %s, sold - %s = (SELECT count(*) FROM orders), sold * 3 = (SELECT count(*) FROM lines),
		sold = (SELECT count(DISTINCT order_id) FROM lines) FROM stock`, soldCount, deletedCount), "t|t|t|t")

	// The new cluster continues the archive and expires the old files. The old cluster then returns, and must write nothing.
	started, err := StartContinuous(t.Context(), options, time.Second)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		listing, err := List(t.Context(), options.Location)
		return err == nil && len(listing.Ranges) > 0 && listing.Ranges[0].From >= started.Name
	}, time.Minute, 50*time.Millisecond)
	for _, process := range source.GetProcesses() {
		require.NoError(t, process.Start())
	}
	waitForArchiveProblem(t, source, "another cluster has taken over")
	warnings, err := StopContinuous(t.Context(), options)
	require.NoError(t, err)
	require.Empty(t, warnings)
	_, err = StopContinuous(t.Context(), options)
	require.Equal(t, pgerrcode.UndefinedObject, sqltest.GetCode(err))
}

func TestContinuousBackupRefusesAServerWithoutConditionalWrites(t *testing.T) {
	bucketURL, _ := clustertest.StartS3(t)
	endpoint, err := url.Parse(os.Getenv("AWS_ENDPOINT_URL_S3"))
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(endpoint)
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.StatusCode == http.StatusPreconditionFailed {
			response.StatusCode = http.StatusOK
		}
		return nil
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	t.Setenv("AWS_ENDPOINT_URL_S3", server.URL)
	source := clustertest.Start(t, cluster.Options{MetaCount: 1, CoreCount: 2})
	_, err = StartContinuous(t.Context(), Options{DSN: source.DSNs[0], Location: bucketURL + "/shop"}, time.Hour)
	require.ErrorContains(t, err, "If-None-Match")
}
