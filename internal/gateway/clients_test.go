package gateway_test

import (
	"context"
	"database/sql"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgconn/ctxwatch"
	_ "github.com/jackc/pgx/v5/stdlib"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
	"ordex.invalid/ordex.git/internal/tools/workload"
	"ordex.invalid/ordex.git/internal/tools/workload/shop"
)

const (
	jdbcDriverPath = "/usr/share/java/postgresql.jar"
	// Debian's packages install for the system's interpreter, which may not be the first on PATH.
	pythonPath = "/usr/bin/python3"

	checkoutOrderSQL = "INSERT INTO orders VALUES ($1, 0, 0, now(), 'new', 300, '1 Main Street')"
	checkoutItemsSQL = "INSERT INTO line_items VALUES ($1, 1, 1, 1, 150), ($1, 2, 1, 1, 150)"
)

// page is a query of the shop with its arguments, and the IDs of its rows, joined by commas.
type page struct {
	text        string
	arguments   []string
	expectedIDs string
}

// substitute returns text with its parameters replaced by format applied to their 0-based index.
func (p page) substitute(format func(index int) string) string {
	text := p.text
	for i := range p.arguments {
		text = strings.ReplaceAll(text, "$"+strconv.Itoa(i+1), format(i))
	}
	return text
}

func (p page) formatLiteralSQL() string {
	return p.substitute(func(i int) string { return "'" + p.arguments[i] + "'" })
}

func (p page) listValues() []any {
	values := make([]any, len(p.arguments))
	for i, argument := range p.arguments {
		values[i] = argument
	}
	return values
}

func joinFirstColumn(output string) string {
	var ids []string
	for line := range strings.Lines(output) {
		id, _, _ := strings.Cut(line, "|")
		ids = append(ids, id)
	}
	return strings.Join(ids, ",")
}

// clientRun is one client's run of the contract: it reads every page in each way that the client can,
// checks out orderID with two line items, and cancels a statement. The programs in testdata get the
// pages as arguments "text|argument|...", and print each page's IDs and then the cancellation's SQLSTATE.
type clientRun struct {
	*testing.T
	dsn     string
	pages   []page
	orderID int
}

func TestClients(t *testing.T) {
	dsn := clustertest.Start(t, cluster.Options{MetaCount: 1, TLS: true}).DSNs[0]
	_, err := workload.Load(t.Context(), workload.LoadOptions{DSNs: []string{dsn}, Parameters: shop.Parameters{Seed: 1, OrderCount: 2000}})
	require.NoError(t, err)
	client := sqltest.Connect(t, dsn)
	order := strings.Split(client.MustRun("SELECT customer_id, seller_id, status FROM orders WHERE id = 1"), "|")
	pages := []page{
		{text: workload.NewestSQL, arguments: order[:1]},
		{text: workload.NextPageSQL, arguments: []string{order[0], "2100-01-01T00:00:00Z", "0"}},
		{text: workload.HistorySQL, arguments: order[:1]},
		{text: workload.SellerPageSQL, arguments: order[1:]},
		{text: workload.ExportSQL, arguments: order[1:2]},
	}
	for i := range pages {
		pages[i].expectedIDs = joinFirstColumn(client.MustRun(pages[i].formatLiteralSQL()))
		require.NotEmpty(t, pages[i].expectedIDs)
	}
	orderID := 1_000_000
	for name, run := range map[string]func(clientRun){
		"pgx": runPgx, "database/sql": runDatabaseSQL, "psql": runPsql, "pgbench": runPgbench,
		"psycopg": runPsycopg, "node-postgres": runNodePostgres, "JDBC": runJDBC,
	} {
		orderID += 100
		t.Run(name, func(t *testing.T) {
			run(clientRun{t, dsn, pages, orderID})
			sqltest.Connect(t, dsn).Expect(fmt.Sprintf(
				"SELECT sum(l.price_cents) FROM orders o JOIN line_items l ON l.order_id = o.id WHERE o.id = %d", orderID), "300")
		})
	}
}

// requireInstalled skips the test if a client is missing, except in CI, which installs all of them.
func (r clientRun) requireInstalled(command ...string) {
	if output, err := r.newCommand(command...).CombinedOutput(); err != nil {
		require.NotEqual(r, "true", os.Getenv("CI"), "%v: %v\n%s", command, err, output)
		r.Skipf("%v: %v", command, err)
	}
}

func (r clientRun) newCommand(arguments ...string) *exec.Cmd {
	config, err := pgconn.ParseConfig(r.dsn)
	require.NoError(r, err)
	moduleDirectory, err := clustertest.GetModuleDirectory()
	require.NoError(r, err)
	ctx, cancel := context.WithTimeout(r.Context(), sqltest.Timeout)
	r.Cleanup(cancel)
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), "DSN="+r.dsn, "ORDER_ID="+strconv.Itoa(r.orderID),
		"PGHOST="+config.Host, "PGPORT="+strconv.Itoa(int(config.Port)), "PGPASSWORD="+config.Password, "PGUSER=ordex", "PGDATABASE=ordex",
		"NODE_PATH="+filepath.Join(moduleDirectory, ".tools", "node", "node_modules"))
	return command
}

func (r clientRun) runCommand(arguments ...string) string {
	var stderr strings.Builder
	command := r.newCommand(arguments...)
	command.Stderr = &stderr
	output, err := command.Output()
	require.NoError(r, err, "%s\n%s", output, &stderr)
	return string(output)
}

func (r clientRun) runProgram(command ...string) {
	expected := ""
	for _, p := range r.pages {
		command, expected = append(command, p.text+"|"+strings.Join(p.arguments, "|")), expected+p.expectedIDs+"\n"
	}
	require.Equal(r, expected+"57014\n", r.runCommand(command...))
}

func runPsycopg(r clientRun) {
	r.requireInstalled(pythonPath, "-c", "import psycopg")
	r.runProgram(pythonPath, "testdata/shop.py")
}

func runNodePostgres(r clientRun) {
	r.requireInstalled("node", "-e", "require('pg-cursor')")
	r.runProgram("node", "testdata/shop.js")
}

func runJDBC(r clientRun) {
	r.requireInstalled("javap", "-cp", jdbcDriverPath, "org.postgresql.Driver")
	r.runProgram("java", "-cp", jdbcDriverPath, "testdata/Shop.java")
}

// findPostgresProgram prefers the installation that the other tests compare with.
func (r clientRun) findPostgresProgram(name string) string {
	path := filepath.Join(os.Getenv("ORDEX_POSTGRES_BIN"), name)
	r.requireInstalled(path, "--version")
	return path
}

func (r clientRun) formatCheckout(orderID string) string {
	return strings.ReplaceAll("BEGIN;\n"+checkoutOrderSQL+";\n"+checkoutItemsSQL+";\nCOMMIT;\n", "$1", orderID)
}

func runPsql(r clientRun) {
	psql := r.findPostgresProgram("psql")
	run := func(command string) string {
		return r.runCommand(psql, "-XAt", "-v", "ON_ERROR_STOP=1", "-P", "footer=on", "-c", command)
	}
	for _, p := range r.pages {
		require.Equal(r, p.expectedIDs, joinFirstColumn(run(p.formatLiteralSQL())))
	}
	run(r.formatCheckout(strconv.Itoa(r.orderID)))
	run("CREATE TABLE notes (id serial PRIMARY KEY, body varchar(20) NOT NULL DEFAULT 'none' UNIQUE CHECK (body <> ''), price numeric(8, 2))")
	path := filepath.Join(r.TempDir(), "products.csv")
	run(`\copy (SELECT id, 'product ' || id, price_cents FROM products WHERE id <= 3) TO '` + path + `' CSV HEADER`)
	require.Equal(r, "COPY 3\n", run(`\copy notes FROM '`+path+`' CSV HEADER`))
	for command, expectedParts := range map[string][]string{
		`\dt`: {"public | line_items", "| table | ordex"}, `\dt+ n*`: {"notes"}, `\di`: {"orders_by_customer", "| index | ordex | orders"},
		`\l`: {"ordex | ordex | UTF8"}, `\dn`: {"public"}, `\d orders_by_seller`: {"created_at | timestamp with time zone | yes", `for table "public.orders"`},
		`\d+ orders`: {`"orders_by_customer" btree (customer_id, created_at)`},
		`\d notes`: {
			"body | character varying(20) | | not null | 'none'", "price | numeric(8,2)", "nextval('notes_id_seq'::regclass)",
			`"notes_pkey" PRIMARY KEY, btree (id)`, `"notes_body_key" UNIQUE CONSTRAINT, btree (body)`, `"notes_body_check" CHECK (body <> '')`,
		},
	} {
		output := strings.Join(strings.Fields(r.runCommand(psql, "-X", "-v", "ON_ERROR_STOP=1", "-c", command)), " ")
		for _, part := range expectedParts {
			require.Contains(r, output, part, command)
		}
	}
}

func runPgbench(r clientRun) {
	pgbench, script, variables := r.findPostgresProgram("pgbench"), "\\startpipeline\n", []string(nil)
	for pageIndex, p := range r.pages {
		script += p.substitute(func(i int) string {
			name := fmt.Sprintf("v%d_%d", pageIndex, i)
			variables = append(variables, "-D", name+"="+p.arguments[i])
			return ":" + name
		}) + ";\n"
	}
	for i, mode := range []string{"prepared", "extended", "simple"} {
		reads := script + "\\endpipeline\n"
		if mode == "simple" {
			reads = r.pages[0].formatLiteralSQL() + ";\n"
		}
		path := filepath.Join(r.TempDir(), "shop.sql")
		checkout := fmt.Sprintf("\\set id %d + :client_id\n%s", r.orderID+10*i, r.formatCheckout(":id"))
		require.NoError(r, os.WriteFile(path, []byte(reads+checkout), 0o600))
		output := r.runCommand(append([]string{pgbench, "-n", "-M", mode, "-c", "3", "-t", "1", "-f", path}, variables...)...)
		require.Contains(r, output, "actually processed: 3/3")
	}
}

func runPgx(r clientRun) {
	ctx := r.Context()
	config, err := pgx.ParseConfig(r.dsn)
	require.NoError(r, err)
	config.BuildContextWatcherHandler = func(connection *pgconn.PgConn) ctxwatch.Handler {
		return &pgconn.CancelRequestContextWatcherHandler{Conn: connection, DeadlineDelay: sqltest.Timeout}
	}
	connection, err := pgx.ConnectConfig(ctx, config)
	require.NoError(r, err)
	defer connection.Close(ctx)
	for _, p := range r.pages {
		for mode := pgx.QueryExecModeCacheStatement; mode <= pgx.QueryExecModeSimpleProtocol; mode++ {
			rows, _ := connection.Query(ctx, p.text, append([]any{mode}, p.listValues()...)...)
			ids, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (string, error) {
				values, err := row.Values()
				return fmt.Sprint(values[0]), err
			})
			require.NoError(r, err)
			require.Equal(r, p.expectedIDs, strings.Join(ids, ","), mode)
		}
	}
	var checkout pgx.Batch
	checkout.Queue(checkoutOrderSQL, r.orderID)
	checkout.Queue(checkoutItemsSQL, r.orderID)
	require.NoError(r, connection.SendBatch(ctx, &checkout).Close())

	sleepContext, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		sqltest.Connect(r, r.dsn).WaitUntil(fmt.Sprintf("SELECT query FROM pg_stat_activity WHERE pid = %d", connection.PgConn().PID()), "SELECT pg_sleep(600)")
	}()
	_, err = connection.Exec(sleepContext, "SELECT pg_sleep(600)")
	require.Equal(r, "57014", sqltest.GetCode(err))
}

func runDatabaseSQL(r clientRun) {
	database, err := sql.Open("pgx", r.dsn)
	require.NoError(r, err)
	defer database.Close()
	require.NoError(r, database.PingContext(r.Context()))
	transaction, err := database.BeginTx(r.Context(), &sql.TxOptions{Isolation: sql.LevelRepeatableRead})
	require.NoError(r, err)
	for _, p := range r.pages {
		var ids []string
		rows, err := transaction.Query("SELECT id FROM ("+p.text+") page", p.listValues()...)
		require.NoError(r, err)
		for rows.Next() {
			ids = append(ids, "")
			require.NoError(r, rows.Scan(&ids[len(ids)-1]))
		}
		require.NoError(r, rows.Err())
		require.ElementsMatch(r, strings.Split(p.expectedIDs, ","), ids)
	}
	for _, text := range []string{checkoutOrderSQL, checkoutItemsSQL} {
		_, err := transaction.Exec(text, r.orderID)
		require.NoError(r, err)
	}
	require.NoError(r, transaction.Commit())
}
