package operations

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

const typedSchemaSQL = `CREATE TYPE state AS ENUM ('open', 'sent');
ALTER TYPE state ADD VALUE 'paid' BEFORE 'sent';
CREATE TABLE tickets (id int PRIMARY KEY, state state NOT NULL DEFAULT 'open', history state[], code char(6), email text,
	due time(0) DEFAULT localtime, words tsvector);
CREATE INDEX ticket_terms ON tickets USING gin (history, words, to_tsvector('english', email));
CREATE UNIQUE INDEX open_emails ON tickets (lower(email)) WHERE state = 'open';
CREATE INDEX ON tickets (code, history);
CREATE INDEX without_entries ON tickets (id) WHERE id < 0`

// checkTickets reads a copy of the imported table through each of its indexes, and writes to it.
func checkTickets(t *testing.T, c *cluster.Cluster, name string) {
	client := sqltest.Connect(t, c.DSNs[0])
	expect := func(query, expected string) { client.Expect(strings.ReplaceAll(query, "tickets", name), expected) }
	expect("SELECT state, count(*) FROM tickets GROUP BY 1 ORDER BY 1", "open|1000\npaid|1000\nsent|1000")
	expect("SELECT * FROM tickets WHERE lower(email) = 'u7' AND state = 'open'", "21|open|{open,NULL}|c21   |U7|21:30:00|'all':1 'w0':2A")
	expect("SELECT count(*) FROM tickets WHERE history @> '{paid}' AND words @@ 'all & w3'", "143")
	expect("SELECT sum(id) FROM tickets WHERE to_tsvector('english', email) @@ 'u7'", "66")
	expect("SELECT count(*) FROM tickets WHERE code = 'c1' AND history > '{open,NULL}'", "20")
	expect("INSERT INTO tickets (id, email) VALUES (-1, 'u7')", "ERROR 23505")
	require.Contains(t, client.MustRun("EXPLAIN SELECT id FROM "+name+" WHERE lower(email) = 'u7' AND state = 'open'::state"), "open_emails")
	runOrdexOn(t, c, "admin", "check")
}

func runOrdexOn(t *testing.T, c *cluster.Cluster, arguments ...string) {
	target := "--dsn=" + c.DSNs[0]
	if arguments[0] == "admin" {
		target = "--data-dir=" + c.DataDirectory
	}
	output, err := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), append(arguments, target)...).CombinedOutput()
	require.NoError(t, err, "ordex %v: %s", arguments, output)
}

func TestBulkPathsKeepTypesAndComputedIndexes(t *testing.T) {
	t.Parallel()
	source, destination := clustertest.Start(t, cluster.Options{MetaCount: 1}), clustertest.Start(t, cluster.Options{MetaCount: 1})
	directory := t.TempDir()
	inputPath, backupPath, dumpPath := filepath.Join(directory, "tickets.csv"), filepath.Join(directory, "backup"), filepath.Join(directory, "dump.sql")
	var input bytes.Buffer
	for id := range 3000 {
		fmt.Fprintf(&input, "%d,%s,\"{%[2]s,NULL}\",c%d,U%d,%d:30,all:1 w%d:2A\n", id, []string{"open", "paid", "sent"}[id%3], id%100, id/3, id%24, id%7)
	}
	require.NoError(t, os.WriteFile(inputPath, input.Bytes(), 0o600))
	sourceClient, destinationClient := sqltest.Connect(t, source.DSNs[0]), sqltest.Connect(t, destination.DSNs[0])
	sourceClient.MustRun(typedSchemaSQL)
	runOrdexOn(t, source, "import", "--table", "tickets", inputPath)
	checkTickets(t, source, "tickets")
	runOrdexOn(t, source, "backup", "--to", backupPath)
	runOrdexOn(t, source, "dump", "--file", dumpPath)

	sourceClient.MustRun("ALTER TYPE state ADD VALUE 'draft' BEFORE 'open'")
	runOrdexOn(t, source, "restore", "--from", backupPath, "--table", "tickets", "--as", "copied")
	checkTickets(t, source, "copied")
	sourceClient.Expect("UPDATE copied SET state = 'draft' WHERE id = 1 RETURNING state", "draft\nUPDATE 1")

	runOrdexOn(t, destination, "restore", "--file", dumpPath)
	checkTickets(t, destination, "tickets")
	// The type that the dump created has the same labels, but stores them differently.
	destinationClient.Expect(fmt.Sprintf("CALL ordex_restore('%s', '', 'tickets', 'copied')", backupPath), "ERROR 42804")
	destinationClient.MustRun("DROP TABLE tickets; DROP TYPE state")
	runOrdexOn(t, destination, "restore", "--from", backupPath)
	checkTickets(t, destination, "tickets")
}
