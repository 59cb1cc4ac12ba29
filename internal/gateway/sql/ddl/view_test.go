package ddl_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

// testViewDefinitions runs the definition of each view, after changes of its tables, on Ordex and on PostgreSQL.
func testViewDefinitions(t *testing.T, client, _ *sqltest.Client) {
	queries := []string{
		"SELECT c.id, c.name, count(*) FROM shop.customers c JOIN shop.orders o ON o.customer_id = c.id GROUP BY c.id",
		"SELECT c.*, count(*) FROM shop.customers c JOIN shop.orders USING (id) GROUP BY c.id",
		"SELECT *, count(*) FROM shop.customers GROUP BY id",
		"SELECT shop.customers.id, shop.customers.name, customers.name AS again FROM shop.customers",
		"SELECT shop.customers.*, total FROM shop.customers, shop.orders",
		"SELECT (SELECT shop.customers.name || archive.customers.name FROM archive.customers) AS names FROM shop.customers",
		"SELECT name, total FROM shop.customers NATURAL JOIN shop.orders",
		"SELECT * FROM shop.customers JOIN (SELECT id, total FROM shop.orders) AS o USING (id)",
		"SELECT * FROM shop.customers, (SELECT total FROM shop.orders)",
		"SELECT x, z FROM (shop.customers CROSS JOIN shop.orders) AS j (x, y, dropped, z)",
		"SELECT second, total FROM shop.orders AS o (dropped, second)",
		"SELECT inner_row.* FROM shop.customers c, LATERAL (SELECT c.*) AS inner_row",
		"SELECT to_json(c)::text AS document, name FROM shop.customers c",
		"SELECT *, to_jsonb(c) AS document FROM shop.customers c JOIN (SELECT id, total FROM shop.orders) AS o USING (id)",
		"SELECT *, count(*) FROM shop.customers c NATURAL JOIN (SELECT id FROM shop.orders) AS o GROUP BY c.id",
		"SELECT *, count(*) FROM shop.customers c, (SELECT total FROM shop.orders) GROUP BY c.id, total",
		"SELECT count(*) FROM (SELECT *, count(*) AS n FROM shop.customers c JOIN archive.customers a USING (id) GROUP BY c.id, a.id) AS pairs",
		"SELECT j.*, count(*) FROM (shop.customers JOIN (SELECT id FROM shop.orders) AS o USING (id)) AS j GROUP BY j.id",
		"SELECT x, y, count(*) FROM (shop.customers CROSS JOIN shop.orders) AS j (x, y) GROUP BY x",
		"SELECT upper(y), (SELECT j.total + 1) AS next FROM (shop.customers CROSS JOIN shop.orders) AS j (x, y, dropped, z) GROUP BY x, z HAVING customer_id > 0",
		"SELECT x, y, z FROM (shop.customers CROSS JOIN shop.orders) AS j (x, y, dropped, z) GROUP BY x, ROLLUP (z) ORDER BY z",
		"SELECT to_jsonb(j) AS document, j.name FROM (shop.customers JOIN (SELECT id FROM shop.orders) AS o USING (id)) AS j GROUP BY j.id",
		"TABLE shop.customers UNION ALL SELECT * FROM archive.customers",
		`SELECT currval('shop.counter') AS "'shop.counter'::regclass"`,
	}
	reference := sqltest.Connect(t, clustertest.StartPostgres(t).DSN)
	for _, c := range []*sqltest.Client{client, reference} {
		c.MustRun(`CREATE SCHEMA shop; CREATE SCHEMA archive; CREATE SEQUENCE shop.counter;
			CREATE TABLE shop.customers (id int PRIMARY KEY, name text); INSERT INTO shop.customers VALUES (1, 'current');
			CREATE TABLE archive.customers (id int PRIMARY KEY, name text); INSERT INTO archive.customers VALUES (1, 'archived');
			CREATE TABLE shop.orders (unused int, id int PRIMARY KEY, customer_id int, total int); INSERT INTO shop.orders VALUES (0, 1, 1, 50)`)
		c.MustRun("SELECT nextval('shop.counter')")
		for i, query := range queries {
			c.MustRun(fmt.Sprintf("CREATE VIEW shop.view_%d AS %s", i, query))
		}
	}
	for _, change := range []string{
		"ALTER TABLE shop.customers ADD total int DEFAULT 7",
		"ALTER TABLE shop.customers RENAME name TO title; ALTER TABLE shop.customers ADD name int",
		"ALTER TABLE shop.orders DROP unused",
		`ALTER TABLE shop.customers RENAME TO "Buyers"; ALTER SEQUENCE shop.counter RENAME TO "a"" FROM x; --'"`,
		`CREATE SCHEMA moved; ALTER TABLE shop."Buyers" SET SCHEMA moved`,
	} {
		client.MustRun(change)
		reference.MustRun(change)
		for i := range queries {
			name := fmt.Sprintf("shop.view_%d", i)
			expected, definition := reference.MustRun("TABLE "+name), client.MustRun("SELECT pg_get_viewdef('"+name+"'::regclass)")
			client.Expect("TABLE "+name, expected)
			client.Expect(definition, expected)
			require.Equal(t, expected, reference.MustRun(definition), definition)
		}
	}
}

func testLastColumnOfEnum(_ *testing.T, client, _ *sqltest.Client) {
	client.MustRun("CREATE TYPE ticket_state AS ENUM ('open')")
	client.MustRun("CREATE TABLE tickets (state ticket_state, other ticket_state, label text CHECK (label <> 'open'::ticket_state::text))")
	client.MustRun("ALTER TABLE tickets DROP other")
	client.Expect("ALTER TABLE tickets DROP state", "ERROR 0A000")
	client.Expect("ALTER TABLE tickets ALTER state TYPE text", "ERROR 0A000")
	client.Expect("INSERT INTO tickets (label) VALUES ('open')", "ERROR 23514")
}

func testChainOfDeepViews(_ *testing.T, client, _ *sqltest.Client) {
	const viewCount = 60
	client.MustRun("CREATE SCHEMA chain; CREATE VIEW chain.view_0 AS SELECT 1 AS a")
	// Each view is replaced while the one that it reads is still shallow.
	for i := range viewCount {
		client.MustRun(fmt.Sprintf("CREATE VIEW chain.view_%d AS SELECT 1 AS a; CREATE OR REPLACE VIEW chain.view_%d AS SELECT (TABLE chain.view_%[1]d)%[3]s AS a",
			i+1, i, strings.Repeat(" + 1", 900)))
	}
	client.Expect("TABLE chain.view_0", "ERROR 54001")
	client.Expect(fmt.Sprintf("TABLE chain.view_%d", viewCount-3), "2701")
}
