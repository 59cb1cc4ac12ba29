// Package upgrade checks that the data, backups and dumps of all releases open whole, and that the last release upgrades without a stop.
package upgrade

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

const (
	writerCount = 4
	// minTransferCount is how many commits of each writer precede the kill.
	minTransferCount = 50
)

var setupStatements = []string{
	"CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL CHECK (balance > -1000000))",
	"INSERT INTO accounts SELECT n, 0 FROM generate_series(0, 9) n",
	"CREATE TABLE transfers (writer int, number int, note text, PRIMARY KEY (writer, number)) WITH (hash_buckets = 4)",
	"CREATE INDEX ON transfers (number)",
	`CREATE TABLE items (id bigserial PRIMARY KEY, code text UNIQUE, price numeric(10, 2), weight float8, token uuid,
		added_at timestamptz, shelf_life interval, image bytea)`,
	`INSERT INTO items (code, price, weight, token, added_at, shelf_life, image) SELECT 'item ' || n, n / 7.0, nullif(n % 5, 0),
		md5(n::text)::uuid, timestamptz '2020-01-01 00:00+00' + n * interval '1 hour', n * interval '1 day', repeat('x', n % 300)::bytea
		FROM generate_series(1, 20000) n`,
	"CREATE INDEX ON items (added_at DESC) INCLUDE (price)",
	"ALTER TABLE items ADD is_listed bool DEFAULT true",
	"UPDATE items SET is_listed = false WHERE id % 10 = 0",
	"DELETE FROM items WHERE id % 13 = 0",
	"CREATE TABLE documents (id int PRIMARY KEY, body text)",
	"CREATE TABLE dropped (id int); INSERT INTO dropped VALUES (1)",
	"DROP TABLE dropped",
}

// Each of these inserts exceeds the memory for intents, so the kill finds some on disk.
const documentInsert = "INSERT INTO documents SELECT n, repeat(md5(n::text), 300) FROM generate_series(%d, %[1]d + 1999) n"

func runCommand(t *testing.T, directory string, arguments ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%v: %s", arguments[1:], output)
}

// runTransfers commits until the connection fails, and counts the acknowledged commits.
func runTransfers(client *sqltest.Client, writer int, acknowledgedCount *atomic.Int64) {
	for !client.IsClosed() {
		number := int(acknowledgedCount.Load())
		outcome := client.Run(fmt.Sprintf(`BEGIN; UPDATE accounts SET balance = balance - 1 WHERE id = %d;
			UPDATE accounts SET balance = balance + 1 WHERE id = %d; INSERT INTO transfers VALUES (%[1]d, %[3]d, 'paid'); COMMIT`,
			writer, writerCount+number%3, number))
		if outcome == "BEGIN\nUPDATE 1\nUPDATE 1\nINSERT 0 1\nCOMMIT" {
			acknowledgedCount.Add(1)
		} else {
			client.Run("ROLLBACK")
		}
	}
}

func TestDataAndDumpOfVersion1OpenAfterKill(t *testing.T) {
	t.Parallel()
	releasedBinary, currentBinary := clustertest.BuildRelease(t, clustertest.Version1Commit), clustertest.BuildBinary(t)
	directory, dumpPath := t.TempDir(), filepath.Join(t.TempDir(), "dump")
	released, err := cluster.StartExternal(t.Context(), []string{releasedBinary}, directory)
	require.NoError(t, err)
	defer released.Kill()
	dsn := released.Gateways[0]
	client := sqltest.Connect(t, dsn)
	for _, statement := range setupStatements {
		client.MustRun(statement)
	}
	expectedItems := client.MustRun("SELECT * FROM items ORDER BY added_at DESC")
	runCommand(t, directory, releasedBinary, "dump", "--dsn", dsn, "--file", dumpPath)

	var acknowledgedCounts [writerCount]atomic.Int64
	var writers sync.WaitGroup
	for writer := range writerCount {
		connection := sqltest.Connect(t, dsn)
		writers.Go(func() { runTransfers(connection, writer, &acknowledgedCounts[writer]) })
	}
	sqltest.Connect(t, dsn).MustRun("BEGIN; SELECT FROM accounts WHERE id = 9 FOR UPDATE; " + fmt.Sprintf(documentInsert, 10000))
	for writer := range writerCount {
		require.Eventually(t, func() bool { return acknowledgedCounts[writer].Load() >= minTransferCount }, sqltest.Timeout, time.Millisecond)
	}
	client.MustRun(fmt.Sprintf(documentInsert, 0))
	released.Kill()
	writers.Wait()

	upgraded := clustertest.Start(t, cluster.Options{DataDirectory: directory})
	// The second pass opens what the upgrade has written.
	for range 2 {
		client = sqltest.Connect(t, upgraded.DSNs[0])
		client.Expect("SELECT * FROM items ORDER BY added_at DESC", expectedItems)
		client.Expect("SELECT count(*), max(id), bool_and(body = repeat(md5(id::text), 300)) FROM documents", "2000|1999|t")
		client.Expect("SELECT sum(balance) FROM accounts", "0")
		for writer := range writerCount {
			count := acknowledgedCounts[writer].Load()
			client.Expect(fmt.Sprintf("SELECT count(*) FROM transfers WHERE writer = %d AND number < %d", writer, count), fmt.Sprint(count))
			client.Expect(fmt.Sprintf("SELECT balance + (SELECT count(*) FROM transfers WHERE writer = id) FROM accounts WHERE id = %d", writer), "0")
		}
		client.Expect("SHOW default_transaction_isolation", "repeatable read\nSHOW")
		client.Expect("UPDATE accounts SET balance = balance", "UPDATE 10")
		client.Expect("UPDATE accounts SET balance = -1000000", "ERROR 23514")
		checkItemConstraints(client)
		runCommand(t, directory, currentBinary, "admin", "check", "--data-dir", directory)
		upgraded.KillProcesses()
		require.NoError(t, upgraded.StartProcesses(t.Context()))
	}
	upgraded.Kill()

	restored := sqltest.StartCluster(t)
	runCommand(t, directory, currentBinary, "restore", "--dsn", restored.DSNs[0], "--file", dumpPath)
	client = sqltest.Connect(t, restored.DSNs[0])
	client.Expect("SELECT * FROM items ORDER BY added_at DESC", expectedItems)
	checkItemConstraints(client)
}

func TestDataAndBackupsOfVersion2OpenAfterKill(t *testing.T) {
	c := startLoadedCluster(t, clustertest.Version2Commit)
	// This logs version 2, which meta's state otherwise lacks.
	runCommand(t, c.DataDirectory, c.oldBinary, "admin", "upgrade", "--data-dir", ".")
	c.checkDataAndBackupsAfterKill(version.Supported.Newest)
}

func TestDataAndBackupsOfVersion3OpenAfterKill(t *testing.T) {
	startLoadedCluster(t, clustertest.Version3Commit).checkDataAndBackupsAfterKill(version.Integrity)
}

func TestDataAndBackupsOfVersion4OpenAfterKill(t *testing.T) {
	startLoadedCluster(t, clustertest.Version4Commit).checkDataAndBackupsAfterKill(version.Sale)
}

func (c *loadedCluster) checkDataAndBackupsAfterKill(expectedVersion version.Cluster) {
	t := c.t
	const itemsQuery = "SELECT * FROM items ORDER BY added_at DESC"
	expectedItems := sqltest.Connect(t, c.DSNs[0]).MustRun(itemsQuery)
	c.verify(c.oldBinary)
	directory := t.TempDir()
	runCommand(t, directory, c.oldBinary, "backup", "--dsn", c.DSNs[0], "--to", "backup")
	runCommand(t, directory, c.oldBinary, "dump", "--dsn", c.DSNs[0], "--file", "dump")
	sqltest.Connect(t, c.DSNs[0]).MustRun("BEGIN; " + fmt.Sprintf(documentInsert, 10000))
	sqltest.Connect(t, c.DSNs[0]).MustRun(fmt.Sprintf(documentInsert, 0))
	c.restartWithNewBinary()
	c.requireClusterVersion(expectedVersion)
	c.verifyWrites(sqltest.Connect(t, c.DSNs[0]))
	runCommand(t, c.DataDirectory, c.newBinary, "admin", "upgrade", "--data-dir", ".")
	c.verify(c.newBinary)
	client := sqltest.Connect(t, c.DSNs[0])
	client.Expect(itemsQuery, expectedItems)
	client.Expect("SELECT count(*), max(id) FROM documents", "2000|1999")

	for _, source := range [][]string{{"--from", "backup"}, {"--file", "dump"}} {
		dsn := sqltest.StartCluster(t).DSNs[0]
		runCommand(t, directory, c.newBinary, "restore", "--dsn", dsn, source[0], source[1])
		client := sqltest.Connect(t, dsn)
		client.Expect(itemsQuery, expectedItems)
		client.Expect("SELECT sum(balance), (SELECT count(*) FROM round_2_view) FROM accounts", "0|3")
		checkItemConstraints(client)
	}
}

func checkItemConstraints(client *sqltest.Client) {
	client.Expect("INSERT INTO items (code) VALUES ('item 7')", "ERROR 23505")
	client.Expect("BEGIN; INSERT INTO items (code) VALUES ('new') RETURNING id > 20000; ROLLBACK", "BEGIN\nt\nINSERT 0 1\nROLLBACK")
}
