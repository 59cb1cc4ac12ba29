package session_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

// Each text runs with every literal, role, search path and time zone. A unique comment gives the result without the cache.
func TestCachedPlanEqualsNewPlan(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun(`CREATE ROLE clerk; CREATE SCHEMA clerk AUTHORIZATION clerk; CREATE SCHEMA hidden;
		CREATE TABLE orders (id int PRIMARY KEY, customer_id int, total int); CREATE TABLE clerk.orders (LIKE orders);
		INSERT INTO orders VALUES (1, 1, 10), (2, 1, 20), (3, 1, 30), (4, 2, 9000), (5, 2, 5000), (6, 2, 1000);
		INSERT INTO clerk.orders VALUES (7, 1, 1), (8, 2, 2); CREATE TYPE hidden.state AS ENUM ('1', '2');
		CREATE VIEW public.pg_roles AS SELECT 'forged'::text AS rolname, true AS rolsuper;
		GRANT ALL ON public.orders, clerk.orders, public.pg_roles TO clerk; ANALYZE`)
	const own = "WITH own AS (SELECT * FROM orders WHERE customer_id = %[1]d) "
	texts := []string{
		own + "SELECT id, (SELECT max(total) FROM own) - total FROM own ORDER BY (SELECT max(total) FROM own) - total",
		own + "SELECT total > (SELECT avg(total) FROM own), count(*) FROM own GROUP BY total > (SELECT avg(total) FROM own) ORDER BY 1",
		`WITH own AS (SELECT * FROM orders WHERE id IN (%[1]d, 4, 5, 6, 7, 8, 9, 10) AND total > -%[2]d)
			SELECT id, (SELECT sum(total) FROM own) FROM own ORDER BY (SELECT sum(total) FROM own), id`,
		`SELECT id, sum(total) OVER batch, sum(total) OVER batch - (SELECT min(total) FROM orders) FROM orders
			WINDOW batch AS (PARTITION BY id / %[1]d) ORDER BY sum(total) OVER batch - (SELECT min(total) FROM orders), id`,
		"SELECT array_agg(r) = array_agg(r ORDER BY r) FROM (SELECT random() * %[1]d r FROM generate_series(1, 100) ORDER BY random() * %[2]d) s",
		"SELECT array_agg(DISTINCT (SELECT total + %[1]d) ORDER BY (SELECT total + %[2]d)) FROM orders",
		"SELECT (SELECT total / %[1]d0) FROM orders GROUP BY (SELECT total / %[2]d0) ORDER BY 1",
		"SELECT rolname, %[1]d FROM pg_roles WHERE rolsuper",
		"SELECT 'pg_roles'::regclass::oid, 'orders'::regclass::oid, '%[1]d'::hidden.state",
		"SELECT extract(epoch FROM timestamptz '2026-01-0%[1]d'), current_user, current_schema",
	}
	runCount := 0
	for _, settings := range []string{
		"SET search_path = public, pg_catalog", "SET search_path = public", "SET ROLE clerk", "SET TIME ZONE 'Asia/Tokyo'",
	} {
		client.MustRun("RESET ROLE; RESET ALL; " + settings)
		for _, text := range texts {
			for _, literals := range [][]any{{1, 2}, {1, 1}, {2, 1}, {2, 2}} {
				statement := fmt.Sprintf(text, literals...)
				runCount++
				expected := client.Run(fmt.Sprintf("%s -- %d", statement, runCount))
				require.NotContains(t, expected, "ERROR 42601", statement)
				assert.Equal(t, expected, client.Run(statement), "%s; %s", settings, statement)
			}
		}
	}
}

func TestCachedPlanFindsSequenceWithNameOfSystemRelation(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun("CREATE SEQUENCE numbers; CREATE SEQUENCE pg_cursors START 7")
	client.Expect("SELECT nextval('numbers')", "1")
	client.Expect("SELECT nextval('pg_cursors')", "7")
}
