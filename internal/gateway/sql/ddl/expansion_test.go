package ddl_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func testExpansionsAreBounded(_ *testing.T, client, _ *sqltest.Client) {
	client.MustRun("CREATE TABLE expanded (a text, b text)")
	// The unknown column shows that binding has stopped at the limit.
	client.Expect("SELECT "+strings.Repeat("*, ", 1000)+"absent FROM expanded", "ERROR 54011")
	operand := "('" + strings.Repeat("x", 1<<20) + "' || a)"
	client.Expect("CREATE INDEX ON expanded (("+operand+" IN (b"+strings.Repeat(", b", 20)+")))", "ERROR 54001")
	key := "(" + operand + " IN (b, b, b, b, b))"
	client.Expect("CREATE INDEX ON expanded ("+key+strings.Repeat(", "+key, 2)+")", "ERROR 54001")
	client.Expect("CREATE VIEW repeated AS SELECT 1 FROM expanded WHERE "+operand+" IN (b"+strings.Repeat(", b", 200)+")", "ERROR 54001")
	client.Expect("CREATE VIEW repeated AS SELECT 1 FROM expanded WHERE ("+operand+", b) IN ((a, b)"+strings.Repeat(", (a, b)", 200)+")", "ERROR 54001")
	client.Expect("SELECT FROM expanded WHERE "+strings.Repeat("true BETWEEN SYMMETRIC false AND (", 22)+"a = b"+strings.Repeat(")", 22), "ERROR 54001")
	client.Expect("SELECT count(*) FROM expanded WHERE "+operand+" IN ('y'"+strings.Repeat(", 'y'", 200)+")", "0")
}

func testCopiesOfEnumAreBounded(_ *testing.T, client, _ *sqltest.Client) {
	labels, columns := make([]string, 1000), make([]string, 1000)
	for i := range labels {
		labels[i], columns[i] = fmt.Sprintf("'%060d'", i), fmt.Sprintf("column_%d large_enum", i)
	}
	client.MustRun("CREATE TYPE large_enum AS ENUM (" + strings.Join(labels, ", ") + "); CREATE TABLE one_enum (a large_enum)")
	client.Expect("CREATE TABLE many_enums ("+strings.Join(columns, ", ")+")", "ERROR 54000")
	client.Expect("CREATE INDEX ON one_enum (a) WHERE a = "+strings.Join(labels, " OR a = "), "ERROR 54000")
}

func testMissingSystemRelationIsNotShadowed(_ *testing.T, client, _ *sqltest.Client) {
	client.MustRun("CREATE VIEW pg_stat_database AS SELECT 1; CREATE VIEW pg_own AS SELECT 2")
	client.Expect("TABLE pg_stat_database", "ERROR 42P01")
	client.Expect("TABLE public.pg_stat_database; TABLE pg_own", "1\n2")
}

func testTimeoutEndsPlanning(_ *testing.T, client, _ *sqltest.Client) {
	keys := make([]string, 20_000)
	for i := range keys {
		keys[i] = "id + " + strconv.Itoa(i)
	}
	client.MustRun("SET statement_timeout = '1s'")
	client.Expect("SELECT FROM (SELECT 1 AS id) AS one ORDER BY "+strings.Join(keys, ", "), "ERROR 57014")
	client.Expect("CREATE TABLE many_checks (a int"+strings.Repeat(", CHECK (a > 0)", 20_000)+")", "ERROR 57014")
}
