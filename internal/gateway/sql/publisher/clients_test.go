package publisher_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/postgres"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/admin"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

const jdbcDriverPath = "/usr/share/java/postgresql.jar"

// requireInstalled skips the test after the failed search for a client, except in CI, which installs all of them.
func requireInstalled(t *testing.T, searchError error) {
	if searchError != nil {
		require.NotEqual(t, "true", os.Getenv("CI"), searchError)
		t.Skip(searchError)
	}
}

func runClient(t *testing.T, path string, arguments ...string) string {
	ctx, cancel := context.WithTimeout(t.Context(), sqltest.Timeout)
	defer cancel()
	var errorOutput strings.Builder
	command := exec.CommandContext(ctx, path, arguments...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	require.NoError(t, err, errorOutput.String())
	return string(output)
}

func testRecvlogical(t *testing.T, started *cluster.Cluster, client *sqltest.Client, _ consumer) {
	directory, err := postgres.FindBinaryDirectory()
	requireInstalled(t, err)
	runRecvlogical := func(arguments ...string) string {
		return runClient(t, filepath.Join(directory, "pg_recvlogical"), append(arguments, "--dbname", started.DSNs[1], "--slot=received", "--no-loop")...)
	}
	runRecvlogical("--create-slot", "--plugin=pgoutput")
	for id, body := range []string{"first body", "second body"} {
		client.MustRun(fmt.Sprintf("INSERT INTO items VALUES (%d, NULL, '%s')", id, body))
		output := runRecvlogical("--start", "--file=-", "-o", "proto_version=1", "-o", "publication_names=shop", "--endpos", client.MustRun("SELECT pg_current_wal_lsn()"))
		require.Equal(t, []string{body}, regexp.MustCompile("(?:first|second) body").FindAllString(output, -1))
		client.WaitUntil("SELECT bool_or(active) FROM pg_replication_slots", "f")
	}
	runRecvlogical("--drop-slot")
}

func testJDBC(t *testing.T, started *cluster.Cluster, _ *sqltest.Client, _ consumer) {
	requireInstalled(t, exec.CommandContext(t.Context(), "javap", "-cp", jdbcDriverPath, "org.postgresql.Driver").Run())
	config, err := pgconn.ParseConfig(started.DSNs[0])
	require.NoError(t, err)
	location := fmt.Sprintf("jdbc:postgresql://%s/ordex?user=%s&password=%s", net.JoinHostPort(config.Host, strconv.Itoa(int(config.Port))), config.User, config.Password)
	require.Equal(t, "copied 1\nBRUC\n", runClient(t, "java", "-cp", jdbcDriverPath, "testdata/Connector.java", location))
}

func TestDumpsAndBackupsKeepPublications(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	client.MustRun(`CREATE USER connector REPLICATION; CREATE SCHEMA sales; CREATE TABLE sales.visits (page text); ALTER TABLE sales.visits REPLICA IDENTITY FULL;
		CREATE TABLE items (id int PRIMARY KEY, "Code" int NOT NULL, body text); CREATE UNIQUE INDEX by_code ON items ("Code");
		ALTER TABLE items REPLICA IDENTITY USING INDEX by_code; INSERT INTO items VALUES (1, 2); CREATE PUBLICATION shop FOR ALL TABLES;
		CREATE PUBLICATION "Some items" FOR TABLE items (id, "Code") WHERE ("Code" > 0) WITH (publish = 'insert'); ALTER PUBLICATION "Some items" OWNER TO connector;
		CREATE PUBLICATION sales FOR TABLES IN SCHEMA sales, public; COMMENT ON PUBLICATION sales IS 'text'`)
	const query = `SELECT * FROM pg_publication_tables ORDER BY 1, 2, 3; SELECT rolreplication FROM pg_roles WHERE rolname = 'connector';
		SELECT pubname, puballtables, pubupdate, pg_get_userbyid(pubowner) = 'connector', obj_description(oid, 'pg_publication') FROM pg_publication ORDER BY 1;
		SELECT relreplident, pg_get_replica_identity_index(oid) FROM pg_class WHERE relname IN ('items', 'visits') ORDER BY relname`
	expected := client.MustRun(query)
	dumpPath, backupPath := filepath.Join(t.TempDir(), "dump.sql"), t.TempDir()
	runOrdex(t, dsn, "dump", "--file", dumpPath)
	runOrdex(t, dsn, "backup", "--to", backupPath)
	for _, source := range []string{"--file=" + dumpPath, "--from=" + backupPath} {
		client.MustRun(`DROP PUBLICATION shop, sales, "Some items"; DROP SCHEMA sales CASCADE; DROP TABLE items; DROP USER connector`)
		runOrdex(t, dsn, "restore", source)
		client.Expect(query, expected)
	}

	c := connectConsumer(t, dsn)
	c.MustRun("CREATE_REPLICATION_SLOT main LOGICAL pgoutput")
	runOrdex(t, dsn, "restore", "--from", backupPath, "--table=items", "--as=restored")
	require.NoError(t, c.startReplication("main", 0))
	c.expectTransaction("I1")

	reference := clustertest.StartPostgres(t)
	runOrdex(t, reference.DSN, "restore", "--file", dumpPath)
	sqltest.Connect(t, reference.DSN).Expect(query, expected)
}

// The key of a numeric does not restore it, so a deletion needs an old row, even under a descriptor of cluster version 3.
func TestTableOfEarlierReleasePublishesDeletions(t *testing.T) {
	t.Parallel()
	options := cluster.Options{Binary: clustertest.BuildRelease(t, clustertest.Version3Commit), DataDirectory: t.TempDir(), MetaCount: 1}
	previous := clustertest.Start(t, options)
	sqltest.Connect(t, previous.DSNs[0]).MustRun("CREATE TABLE prices (amount numeric PRIMARY KEY); INSERT INTO prices VALUES (1.50)")
	previous.Stop()
	options.Binary = ""
	started := clustertest.Start(t, options)
	client := sqltest.Connect(t, started.DSNs[0])
	const setup = "CREATE PUBLICATION shop FOR ALL TABLES"
	client.Expect(setup, "ERROR 55000")
	operator, err := admin.Open(started.ClientConfig)
	require.NoError(t, err)
	defer operator.Close()
	require.Eventually(t, func() bool {
		_, err := operator.UpgradeCluster(t.Context())
		return err == nil && client.Run(setup) == "CREATE PUBLICATION"
	}, sqltest.Timeout, 100*time.Millisecond)
	client.MustRun("SELECT pg_create_logical_replication_slot('main', 'pgoutput')")
	client.MustRun("DELETE FROM prices")
	c := connectConsumer(t, started.DSNs[0])
	require.NoError(t, c.startReplication("main", 0))
	c.expectTransaction("D1.50")
}
