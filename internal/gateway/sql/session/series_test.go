package session_test

import (
	"testing"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

// No search of these series could end.
func TestSubqueryFindsValueInSeriesWithoutSearch(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun(`CREATE TABLE invoices (id int PRIMARY KEY, total int); INSERT INTO invoices VALUES (1, -5), (2, 7), (3, NULL), (4, 8); ANALYZE;
		SET statement_timeout = '20s'`)
	const series = "generate_series(1, 1000000000000000, 2)"
	client.Expect("SELECT id FROM invoices WHERE total IN (SELECT "+series+")", "2")
	client.Expect("SELECT count(*) FROM invoices WHERE NOT EXISTS (SELECT FROM "+series+" n WHERE n = total + 1)", "3")
}
