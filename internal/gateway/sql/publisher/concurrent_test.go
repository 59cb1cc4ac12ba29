package publisher_test

import (
	"flag"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

var transactionSeed = flag.Uint64("seed", 0, "selects the transactions of TestSubscriberStandbyAndRestoreEqualSource")

// commitRandomTransactions mixes writes with the changes of tables and publications that a subscriber needs no notice of.
func commitRandomTransactions(t *testing.T, client *sqltest.Client, random *rand.Rand, commitCount int) {
	writes := []string{
		"INSERT INTO $T VALUES ($A, $B, 0) ON CONFLICT DO NOTHING", "INSERT INTO $T VALUES ($B, $A, 1) ON CONFLICT DO NOTHING", "DELETE FROM $T WHERE id = $A",
		"UPDATE $T SET amount = amount + 1 WHERE id <= $A", "UPDATE $T SET id = $B WHERE id = $A", "UPDATE $T SET code = -1 - code; UPDATE $T SET code = (id + $A) % 12",
	}
	schemaChanges := []string{
		"TRUNCATE $T; INSERT INTO $T VALUES ($A, $B, 2)", "ALTER TABLE $T ALTER amount TYPE numeric", "ALTER TABLE $T ALTER amount TYPE int",
		"ALTER TABLE $T ADD IF NOT EXISTS extra int", "ALTER TABLE $T DROP IF EXISTS extra", "ALTER TABLE $T REPLICA IDENTITY FULL",
		"ALTER TABLE by_key REPLICA IDENTITY DEFAULT", "ALTER PUBLICATION other SET TABLE $T", "ALTER PUBLICATION other SET TABLE $T WHERE (id > $A); ALTER PUBLICATION other SET TABLE by_key",
	}
	for commitCount > 0 && !t.Failed() {
		tableName, statements := []string{"by_key", "by_row"}[random.IntN(2)], []string{"BEGIN"}
		for range 1 + random.IntN(4) {
			templates := writes
			if random.IntN(6) == 0 {
				templates = schemaChanges
			}
			replacer := strings.NewReplacer("$T", tableName, "$A", strconv.Itoa(random.IntN(12)), "$B", strconv.Itoa(random.IntN(12)))
			statements = append(statements, replacer.Replace(templates[random.IntN(len(templates))]))
		}
		text := strings.Join(append(statements, "COMMIT"), "; ")
		if _, code, isFailed := strings.Cut(client.Run(text), "ERROR "); isFailed {
			assert.Contains(t, []string{"23505", "40001", "40P01"}, code, text)
			client.Run("ROLLBACK")
		} else {
			commitCount--
		}
	}
}

func TestSubscriberStandbyAndRestoreEqualSource(t *testing.T) {
	t.Parallel()
	started, location := sqltest.StartCluster(t), t.TempDir()
	s := startSubscriber(t, started.DSNs[0], `CREATE TABLE by_key (id int PRIMARY KEY, code int NOT NULL UNIQUE, amount int, extra int);
		CREATE TABLE by_row (id int UNIQUE, code int UNIQUE, amount int, extra int); ALTER TABLE by_row REPLICA IDENTITY FULL; CREATE PUBLICATION other`)
	s.createSubscription(started.DSNs, "binary = false")
	runOrdex(t, started.DSNs[0], "backup", "--to", location, "--continuous")
	standbyDSN, restoredDSN := sqltest.StartCluster(t).DSNs[0], sqltest.StartCluster(t).DSNs[0]
	runOrdex(t, standbyDSN, "restore", "--from", location, "--follow")

	var tasks sync.WaitGroup
	for seed := range uint64(3) {
		client := sqltest.Connect(t, started.DSNs[seed%2])
		tasks.Go(func() { commitRandomTransactions(t, client, rand.New(rand.NewPCG(seed, *transactionSeed)), 30) })
	}
	tasks.Wait()
	s.publisher.MustRun("INSERT INTO by_key VALUES (100, 100, 0); INSERT INTO by_row VALUES (100, 100, 0)")

	const query = "SELECT id, code, amount FROM by_key ORDER BY id; SELECT id, code, amount FROM by_row ORDER BY id"
	expected := s.publisher.MustRun(query)
	s.subscriber.WaitUntil(query, expected)
	s.subscriber.Expect("SELECT apply_error_count, confl_update_missing, confl_delete_missing FROM pg_stat_subscription_stats", "0|0|0")
	sqltest.Connect(t, standbyDSN).WaitUntil(query, expected)
	runOrdex(t, restoredDSN, "restore", "--from", location)
	sqltest.Connect(t, restoredDSN).Expect(query, expected)
}
