package pgcatalog_test

import (
	"testing"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestSystemQueries(t *testing.T) {
	dsn := sqltest.StartCluster(t).DSNs[0]
	sqltest.Connect(t, dsn).Expect("SELECT proname FROM pg_catalog.pg_proc", "ERROR 0A000")
	sqltest.Connect(t, dsn).Expect("SELECT c.tableoid FROM pg_catalog.pg_constraint c", "ERROR 0A000")
	sqltest.CompareScripts(t, dsn)
}
