package publisher_test

import (
	"fmt"
	"math/rand/v2"
	"net/url"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

func TestScriptsEqualPostgreSQL(t *testing.T) {
	t.Parallel()
	sqltest.CompareScripts(t, sqltest.StartCluster(t).DSNs[0], "wal_level=logical", "max_wal_senders=4")
}

// subscription is a PostgreSQL server that subscribes to all tables of a cluster.
type subscription struct {
	t                     testing.TB
	publisher, subscriber *sqltest.Client
	subscriberDSN         string
}

// startSubscriber runs schema on both sides.
func startSubscriber(t testing.TB, publisherDSN, schema string, settings ...string) *subscription {
	server := clustertest.StartPostgres(t, append(settings, "wal_retrieve_retry_interval=100ms")...)
	s := &subscription{t, sqltest.Connect(t, publisherDSN), sqltest.Connect(t, server.DSN), server.DSN}
	s.publisher.MustRun(schema + "; CREATE PUBLICATION shop FOR ALL TABLES")
	s.subscriber.MustRun(schema)
	return s
}

// createSubscription lets the subscriber try each gateway in turn, and waits for the initial copy.
func (s *subscription) createSubscription(gatewayDSNs []string, options string) {
	location, err := url.Parse(gatewayDSNs[0])
	require.NoError(s.t, err)
	for _, dsn := range gatewayDSNs[1:] {
		other, err := url.Parse(dsn)
		require.NoError(s.t, err)
		location.Host += "," + other.Host
	}
	s.subscriber.MustRun(fmt.Sprintf("CREATE SUBSCRIPTION shop CONNECTION '%s' PUBLICATION shop WITH (%s)", location, options))
	s.subscriber.WaitUntil("SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel", "t")
}

func (s *subscription) waitUntilEqual(tableNames ...string) {
	s.t.Helper()
	for _, name := range tableNames {
		query := fmt.Sprintf("SELECT count(*), md5(string_agg(body, '' ORDER BY body)) FROM (SELECT md5(row_to_json(t)::text) AS body FROM %s t) bodies", name)
		s.subscriber.WaitUntil(query, s.publisher.MustRun(query))
	}
}

func TestSubscriberAppliesRandomTransactions(t *testing.T) {
	t.Parallel()
	testRandomTransactions(t, sqltest.StartCluster(t))
}

// The subscriber has the same unique indexes, and so refuses changes in an invalid order.
func testRandomTransactions(t *testing.T, started *cluster.Cluster) {
	s := startSubscriber(t, started.DSNs[1], `CREATE TYPE size AS ENUM ('small', 'large');
		CREATE TABLE by_key (id int PRIMARY KEY, code int NOT NULL, body text, size size DEFAULT 'large', UNIQUE (code) INCLUDE (body));
		CREATE TABLE by_numeric (id numeric PRIMARY KEY, code int NOT NULL UNIQUE, body text);
		CREATE TABLE by_index (id int PRIMARY KEY, code int NOT NULL UNIQUE, body text); ALTER TABLE by_index REPLICA IDENTITY USING INDEX by_index_code_key;
		CREATE TABLE by_row (id int UNIQUE, code int, body text, due time DEFAULT '9:30', words tsvector DEFAULT 'a:1B b', alert tsquery DEFAULT 'a <-> !b');
		ALTER TABLE by_row REPLICA IDENTITY FULL; CREATE INDEX ON by_row USING gin (to_tsvector('simple', body))`)
	tableNames := []string{"by_key", "by_numeric", "by_index", "by_row"}
	s.publisher.MustRun("INSERT INTO by_key VALUES (100, 100, 'copied')")
	s.createSubscription(started.DSNs, "binary = true, origin = none")
	templates := []string{
		"INSERT INTO $T VALUES ($A, $B, 'new') ON CONFLICT DO NOTHING", "INSERT INTO $T VALUES ($A, $B) ON CONFLICT (id) DO UPDATE SET body = 'upserted'",
		"DELETE FROM $T WHERE id = $A", "UPDATE $T SET body = '$B' WHERE id <= $A", "UPDATE $T SET code = $B WHERE id = $A", "UPDATE $T SET id = $B WHERE id = $A",
		"UPDATE $T SET code = -1 WHERE code = $A; UPDATE $T SET code = $A WHERE code = $B; UPDATE $T SET code = $B WHERE code = -1",
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		tableName := tableNames[random.IntN(len(tableNames))]
		s.publisher.MustRun("BEGIN")
		for range 1 + random.IntN(6) {
			text := strings.NewReplacer("$T", tableName, "$A", strconv.Itoa(random.IntN(6)), "$B", strconv.Itoa(random.IntN(6))).Replace(templates[random.IntN(len(templates))])
			if output := s.publisher.Run("SAVEPOINT s; " + text); strings.HasSuffix(output, "ERROR 23505") || random.IntN(8) == 0 {
				s.publisher.MustRun("ROLLBACK TO s")
			}
		}
		s.publisher.Expect("COMMIT", "COMMIT")
	}
	s.waitUntilEqual(tableNames...)
	// These transactions exceed the memory of the decoder, and their intents spill.
	s.publisher.MustRun("TRUNCATE by_index; INSERT INTO by_index SELECT id, id, repeat('x', 1000) FROM generate_series(1, 6000) id")
	s.publisher.MustRun("UPDATE by_index SET code = -code; UPDATE by_index SET code = 1 - code; DELETE FROM by_index WHERE id % 3 = 0")
	s.publisher.MustRun("ALTER TABLE by_key ALTER body TYPE varchar(50) USING body || ''; UPDATE by_key SET body = 'rewritten' WHERE id = 100")
	s.waitUntilEqual(tableNames...)
	s.subscriber.Expect("SELECT apply_error_count, sync_error_count, confl_update_missing, confl_delete_missing FROM pg_stat_subscription_stats", "0|0|0|0")
	s.publisher.WaitUntil("SELECT active, confirmed_flush_lsn >= '"+s.publisher.MustRun("SELECT pg_current_wal_lsn()")+"' FROM pg_replication_slots", "t|t")
	s.subscriber.MustRun("DROP SUBSCRIPTION shop")
	s.publisher.Expect("SELECT count(*) FROM pg_replication_slots", "0")
}
