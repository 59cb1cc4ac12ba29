package memorylimit

import (
	"flag"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func joinNumbered(count int, format, separator string) string {
	parts := make([]string, count)
	for i := range parts {
		parts[i] = strings.NewReplacer("@+1", fmt.Sprint(i+1), "@", fmt.Sprint(i)).Replace(format)
	}
	return strings.Join(parts, separator)
}

// Creating 5,000 tables takes a minute, so by default fewer tables have as many columns.
var tableCount = flag.Int("tables", 500, "number of tables in the catalog trigger, which have 25,000 columns in all")

var longLiteral = "'" + strings.Repeat("x", 3_000_000) + "'"

var triggers = []struct {
	name string
	run  func(fixture)
}{
	{"spilling queries", func(f fixture) {
		// Their budgets are ten times the pool. Which ones it refuses depends on timing, so those run again.
		for remainingCount := 50; remainingCount > 0; {
			succeededCount := f.runClients(remainingCount, func(client *sqltest.Client, _ int) error {
				result := client.ExecParams(f.Context(), `SELECT count(DISTINCT previous) FROM (SELECT lag(body) OVER (ORDER BY body) AS previous
					FROM (SELECT lpad(n::text, 500) AS body FROM generate_series(1, 12000) n GROUP BY 1) bodies) pairs`, nil, nil, nil, nil).Read()
				if result.Err == nil {
					assert.Equal(f, "11999", string(result.Rows[0][0]))
				}
				return result.Err
			})
			require.Positive(f, succeededCount)
			remainingCount -= succeededCount
		}
	}},
	{"catalog queries", func(f fixture) {
		columns := joinNumbered(25_000 / *tableCount, "c@ int", ", ")
		for batch := range *tableCount / 100 {
			f.reader.MustRun(joinNumbered(100, fmt.Sprintf("CREATE TABLE t%d_@ (%s, PRIMARY KEY (c0))", batch, columns), ";"))
		}
		require.Equal(f, 30, f.runText(30, "SELECT * FROM information_schema.columns"))
		f.runText(30, `SELECT relname, attname, format_type(atttypid, atttypmod) FROM pg_class c JOIN pg_attribute ON attrelid = c.oid ORDER BY 1, attnum`)
	}},
	{"aggregate states of one row", func(f fixture) {
		calls := make([]string, 150)
		for index := range calls {
			calls[index] = fmt.Sprintf("length(max(repeat(n::text, %d)))", 4_000_000+index)
		}
		require.Zero(f, f.runText(1, "SELECT "+strings.Join(calls, ", ")+" FROM generate_series(1, 2) n"))
	}},
	{"lock listings", func(f fixture) {
		require.Equal(f, 100, f.runText(100, "SELECT count(pg_advisory_lock(#, n)) FROM generate_series(1, 200) n"))
		require.Positive(f, f.runText(200, "SELECT count(*) FROM pg_locks"))
	}},
	{"distinct inserts", func(f fixture) {
		require.Positive(f, f.runText(1000, "INSERT INTO sink AS s# (a) VALUES (0)"+strings.Repeat(",(1)", 3500)))
	}},
	{"prepared statements", func(f fixture) {
		require.Equal(f, 200, f.runClients(200, func(client *sqltest.Client, index int) (err error) {
			for i := 0; i < 256 && err == nil; i++ {
				_, err = client.Prepare(f.Context(), fmt.Sprint(i), fmt.Sprintf("SELECT body AS b%d_%d FROM pages WHERE id > $1 ORDER BY id LIMIT 5", index, i), nil)
			}
			return err
		}))
	}},
	{"PREPARE", func(f fixture) {
		f.runText(20, joinNumbered(10, "PREPARE p@ AS SELECT id AS c#_@, "+joinNumbered(10, "repeat('x', 1000000)", ", ")+" FROM pages WHERE id = $1", ";"))
	}},
	{"idle sessions after a long literal", func(f fixture) {
		var turn sync.Mutex
		require.Equal(f, 100, f.runClients(100, func(client *sqltest.Client, _ int) error {
			turn.Lock()
			defer turn.Unlock()
			return client.Exec(f.Context(), "SELECT count(*) FROM pages WHERE id = 1 AND md5(body) = "+longLiteral).Close()
		}))
	}},
	{"long prepared statements and names", func(f fixture) {
		require.Positive(f, f.runClients(100, func(client *sqltest.Client, index int) error {
			time.Sleep(time.Duration(index) * 10 * time.Millisecond)
			name, text := "", "SELECT "+longLiteral
			if index%2 == 0 {
				name, text = longLiteral, "SELECT 1"
			}
			_, err := client.Prepare(f.Context(), name, text, nil)
			return err
		}))
	}},
	{"stalled readers of large rows", func(f fixture) { f.stallClients(200, "SELECT body FROM blobs") }},
	{"stalled readers of COPY", func(f fixture) { f.stallClients(200, "COPY blobs TO STDOUT") }},
	{"stalled readers after a timeout", func(f fixture) {
		f.stallClients(200, "SET statement_timeout = 300; SELECT repeat('x', 5000000 + id) FROM pages")
	}},
	{"stalled readers of wide numbers", func(f fixture) {
		f.stallClients(10, "SELECT "+joinNumbered(1000, "n", ", ")+" FROM (SELECT 1e100000 AS n OFFSET 0) wide")
	}},
	{"arguments of one call", func(f fixture) {
		f.runText(4, "SELECT concat("+joinNumbered(100, "repeat('x', 16000000)", ", ")+")")
	}},
	{"nested comparisons", func(f fixture) {
		f.runText(4, "SELECT "+strings.Repeat("repeat('x', 16000000) = (", 100)+"true"+strings.Repeat(")::text", 100))
	}},
	{"computed values of many clients", func(f fixture) {
		f.runText(100, "SELECT length(upper(repeat('x', 5000000 + id))), pg_sleep(0.2) FROM pages WHERE id = 1")
		f.reader.Expect("SELECT length(repeat('x', 16000000))", "16000000")
	}},
	{"computed values of many steps", func(f fixture) {
		f.runText(4, "SELECT "+joinNumbered(40, "length(v@)", " + ")+" FROM pages, "+
			joinNumbered(40, "LATERAL (SELECT repeat('x', 9000000 + id) AS v@ OFFSET 0) s@", ", ")+" WHERE id = 1")
	}},
	{"elements of arrays", func(f fixture) {
		f.runText(20, "SELECT count(*) FROM unnest(string_to_array(repeat(',', 4000000), ','))")
	}},
	{"array functions and padding", func(f fixture) {
		const array = "string_to_array(repeat(',', 500000), ',')"
		f.runText(20, "SELECT cardinality("+array+"::char(4000)[])")
		f.runText(20, "SELECT cardinality(array_replace("+array+", '', repeat('x', 4000)))")
		f.runText(20, "SELECT "+array+" @> "+array+", length(array_to_string("+array+", '', ''))")
		f.runText(20, "SELECT cardinality(('{' || repeat('a,', 500000) || 'a}')::char(4000)[])")
	}},
	{"regular expressions", func(f fixture) {
		f.runText(20, "SELECT 'a' ~ (repeat('a{255}', 600) || n || '#') FROM generate_series(1, 4) n")
	}},
	{"expanding WITH queries", func(f fixture) {
		f.runText(100, "WITH w0 AS NOT MATERIALIZED (SELECT "+joinNumbered(100, "length(current_user)", " + ")+" AS c#), "+
			joinNumbered(8, "w@+1 AS NOT MATERIALIZED (SELECT (TABLE w@) + (TABLE w@))", ", ")+" SELECT pg_sleep(0.5), * FROM w8")
	}},
	{"idle transactions", func(f fixture) {
		const text = "BEGIN; INSERT INTO sink SELECT n, repeat('x', 10000) FROM generate_series(1, 1500) n"
		for range 11 {
			sqltest.Connect(f, f.dsn).MustRun(text)
		}
		f.runText(20, text)
	}},
	{"idle cursors", func(f fixture) {
		f.runClients(20, func(client *sqltest.Client, _ int) error {
			err := client.Exec(f.Context(), "BEGIN").Close()
			for i := 0; err == nil; i++ {
				err = client.Exec(f.Context(), fmt.Sprintf("SAVEPOINT s; DECLARE c%d CURSOR FOR TABLE pages ORDER BY body; MOVE c%[1]d", i)).Close()
			}
			return err
		})
	}},
	{"held cursors", func(f fixture) {
		f.runClients(20, func(client *sqltest.Client, index int) (err error) {
			write := []string{"", "INSERT INTO sink VALUES (1); "}[index%2]
			for i := 0; err == nil; i++ {
				err = client.Exec(f.Context(), fmt.Sprintf("%sDECLARE c%d CURSOR WITH HOLD FOR SELECT id, repeat('x', 2000) FROM pages LIMIT 2000; MOVE c%[2]d", write, i)).Close()
			}
			return err
		})
	}},
	{"expanding views", func(f fixture) {
		f.reader.MustRun("CREATE VIEW v0 AS SELECT " + joinNumbered(100, "length(current_user)", " + ") + " AS c; " +
			joinNumbered(6, "CREATE VIEW v@+1 AS SELECT (TABLE v@) + (TABLE v@)", "; "))
		f.reader.Expect("TABLE v6", "32000")
		f.runText(100, "SELECT pg_sleep(0.5) AS c#, * FROM v6")
		f.runText(100, "BEGIN; CREATE VIEW w# AS TABLE v6; ROLLBACK")
	}},
	{"statement statistics", func(f fixture) {
		f.reader.MustRun(joinNumbered(1000, "SELECT /* "+strings.Repeat("x", 1000)+" */ 1 AS c@", ";"))
		require.Positive(f, f.runText(200, "SELECT count(*) FROM pg_stat_statements"))
	}},
	{"settings of savepoints", func(f fixture) {
		f.runClients(20, func(client *sqltest.Client, _ int) error {
			err := client.Exec(f.Context(), "BEGIN").Close()
			for i := 0; i < 30 && err == nil; i++ {
				err = client.Exec(f.Context(), "SAVEPOINT s; SELECT count(set_config('app.s' || n, repeat('x', 4000), true)) FROM generate_series(1, 200) n").Close()
			}
			return err
		})
	}},
	{"idle connections", func(f fixture) {
		var last *pgconn.PgConn
		for count := 0; ; count++ {
			connection, err := pgconn.Connect(f.Context(), f.dsn)
			if err != nil {
				require.Equal(f, "53300", sqltest.GetCode(err))
				require.Greater(f, count, 1000)
				break
			}
			f.Cleanup(func() { connection.Conn().Close() })
			require.NoError(f, connection.Exec(f.Context(), "SELECT body FROM pages WHERE id = 1").Close())
			last = connection
		}
		require.NoError(f, last.Close(f.Context()))
		f.reader.WaitUntil(fmt.Sprint("SELECT count(*) FROM pg_stat_activity WHERE pid = ", last.PID()), "0")
	}},
}
