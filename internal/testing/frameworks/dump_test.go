package frameworks

import (
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/postgres"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/backup"
	"ordex.invalid/ordex.git/internal/tools/dump"
)

var shopQueries = []string{
	"TABLE customers ORDER BY id", "TABLE products ORDER BY id", "TABLE orders ORDER BY id", "TABLE line_items ORDER BY 1, 2",
	`TABLE "Back Office".events ORDER BY 1`, "TABLE paid_orders ORDER BY id", `TABLE "Back Office".revenue ORDER BY id`,
	"SELECT indexname FROM pg_indexes WHERE schemaname = 'public' ORDER BY 1",
	"SELECT tablename FROM pg_tables WHERE tableowner = 'service'",
	"SELECT obj_description('orders'::regclass), col_description('orders'::regclass, 4), pg_get_serial_sequence('customers', 'id')",
	"SELECT has_sequence_privilege('service', 'products_id_seq', 'USAGE')",
	"INSERT INTO customers (id, email) VALUES (0, 'USER1@example.com')",
	"INSERT INTO customers (id, email, tier) VALUES (0, 'a@b', 'lead')",
	"INSERT INTO line_items VALUES (0, 100, 1)",
	"BEGIN; INSERT INTO orders (id, customer_id, invoice) VALUES (0, 0, 0) RETURNING status; COMMIT",
	`BEGIN; SET LOCAL ROLE service; CREATE TABLE "Back Office".notes (id int); SET LOCAL ROLE dashboard; TABLE "Back Office".notes; ROLLBACK`,
	"DROP TYPE order_status", `DROP SEQUENCE "Back Office".invoice_numbers`, "DROP VIEW paid_orders",
}

const nextIDsQuery = `INSERT INTO customers (email) VALUES ('a@b') RETURNING id; INSERT INTO products (name) VALUES ('new') RETURNING id;
	INSERT INTO orders (customer_id) VALUES (1) RETURNING id, invoice; SELECT nextval('unused')`

func runPostgresProgram(t *testing.T, input, name string, arguments ...string) string {
	binaryDirectory, err := postgres.FindBinaryDirectory()
	require.NoError(t, err)
	var standardError strings.Builder
	command := exec.CommandContext(t.Context(), filepath.Join(binaryDirectory, name), arguments...)
	command.Stdin, command.Stderr = strings.NewReader(input), &standardError
	output, err := command.Output()
	require.NoError(t, err, "%s: %s", name, &standardError)
	return string(output)
}

func TestShopSurvivesDumpsAndBackups(t *testing.T) {
	t.Parallel()
	script, err := os.ReadFile("testdata/shop.sql")
	require.NoError(t, err)
	runScript := func(t *testing.T, dsn, text string) {
		runPostgresProgram(t, text, "psql", "-X", "-v", "ON_ERROR_STOP=1", dsn)
	}
	postgresDSN, sourceDSN := clustertest.StartPostgres(t, "timezone=UTC").DSN, sqltest.StartCluster(t).DSNs[0]
	runScript(t, postgresDSN, string(script))
	runScript(t, sourceDSN, string(script))
	reference := sqltest.Connect(t, postgresDSN)
	var expectedOutputs []string
	for _, query := range shopQueries {
		expectedOutputs = append(expectedOutputs, reference.Run(query))
	}

	verifyShop := func(t *testing.T, dsn string) *sqltest.Client {
		client := sqltest.Connect(t, dsn)
		for i, query := range shopQueries {
			client.Expect(query, expectedOutputs[i])
		}
		location, err := url.Parse(dsn)
		require.NoError(t, err)
		location.User = url.UserPassword("dashboard", "dashboard password")
		sqltest.Connect(t, location.String()).Expect("SELECT count(*) FROM revenue; TABLE orders", "20\nERROR 42501")
		return client
	}
	// The source's gateway has reserved more values than it used.
	verifyLaterIDs := func(client *sqltest.Client) {
		client.MustRun(nextIDsQuery)
		client.Expect("SELECT max(id) > 300, max(invoice) > 3990, max(invoice) % 10, currval('unused') FROM orders", "t|t|0|-1")
	}

	t.Run("pg_dump", func(t *testing.T) {
		t.Parallel()
		dsn := sqltest.StartCluster(t).DSNs[0]
		runScript(t, dsn, runPostgresProgram(t, "", "pg_dumpall", "--roles-only", "--dbname", postgresDSN))
		runScript(t, dsn, runPostgresProgram(t, "", "pg_dump", postgresDSN))
		verifyShop(t, dsn).Expect(nextIDsQuery, sqltest.Connect(t, postgresDSN).MustRun(nextIDsQuery))
	})
	t.Run("ordex dump", func(t *testing.T) {
		t.Parallel()
		var text strings.Builder
		_, err := dump.Write(t.Context(), sourceDSN, &text)
		require.NoError(t, err)
		for _, dsn := range []string{sqltest.StartCluster(t).DSNs[0], clustertest.StartPostgres(t, "timezone=UTC").DSN} {
			_, err = dump.Restore(t.Context(), dsn, strings.NewReader(text.String()[:text.Len()-1]), 2)
			require.ErrorContains(t, err, "truncated")
			_, err = dump.Restore(t.Context(), dsn, strings.NewReader(text.String()), 2)
			require.NoError(t, err)
			verifyLaterIDs(verifyShop(t, dsn))
		}
	})
	t.Run("ordex backup", func(t *testing.T) {
		t.Parallel()
		options := backup.Options{DSN: sourceDSN, Location: t.TempDir()}
		_, err := backup.Write(t.Context(), options)
		require.NoError(t, err)
		options.DSN = sqltest.StartCluster(t).DSNs[0]
		client := sqltest.Connect(t, options.DSN)
		_, err = backup.Restore(t.Context(), options, backup.Selection{TableName: "orders"})
		require.NoError(t, err)
		client.Expect("INSERT INTO orders (customer_id) VALUES (0) RETURNING status, id > 300, invoice > 3990", "new|t|t\nINSERT 0 1")
		client.MustRun(`DROP TABLE orders; DROP TYPE order_status; DROP SCHEMA "Back Office" CASCADE; DROP ROLE service, readers`)
		_, err = backup.Restore(t.Context(), options, backup.Selection{})
		require.NoError(t, err)
		verifyLaterIDs(verifyShop(t, options.DSN))
	})
}
