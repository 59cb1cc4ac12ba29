package session_test

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func testDoLimits(t *testing.T, client, _ *sqltest.Client) {
	for _, body := range []string{
		"BEGIN CREATE TABLE typed_rows (id int); DECLARE r typed_rows; BEGIN END; END",
		"BEGIN COMMIT; END", "DECLARE c CURSOR FOR SELECT 1; BEGIN END", "DECLARE r pg_class%ROWTYPE; BEGIN END", "BEGIN CASE WHEN true THEN END CASE; END",
		"DECLARE a int[]; BEGIN a[1] := 1; END", "DECLARE r record; BEGIN SELECT 1 INTO r; RAISE NOTICE '%', r; END", "BEGIN EXECUTE 'CLOSE ALL'; END",
	} {
		client.Expect("DO $$ "+body+" $$", "ERROR 0A000")
	}
	client.Expect("DO $$"+strings.Repeat(" BEGIN", 2000)+strings.Repeat(" END;", 2000)+" $$", "ERROR 54001")
	const recursive = "DO $$ BEGIN EXECUTE current_setting('test.block'); END $$"
	client.Expect("SET test.block = $x$"+recursive+"$x$; "+recursive, "SET\nERROR 54001")
	client.Expect("SET ordex.query_memory_budget = '64kB'; DO $$ DECLARE a text := 'x'; BEGIN LOOP a := a || a; END LOOP; END $$", "SET\nERROR 53200")
	require.Equal(t, "WARNING 0A000\nDO\nstatus I", client.DescribeOutcome("DO $$ BEGIN LISTEN news; EXCEPTION WHEN OTHERS THEN END $$"))

	var cause *pgconn.PgError
	require.ErrorAs(t, client.Exec(t.Context(), "DO $$ BEGIN\nRAISE '%%%: %', 5, NULL USING HINT = 'h';\nEND $$").Close(), &cause)
	require.Equal(t, []string{"%5: <NULL>", "h", "PL/pgSQL function inline_code_block line 2"}, []string{cause.Message, cause.Hint, cause.Where})
}

func testDoMemory(_ *testing.T, client, _ *sqltest.Client) {
	const count = 30
	client.MustRun("SET ordex.query_memory_budget = '256kB'")
	runBlock := func(body, expected string) {
		client.Expect("DO $$ DECLARE v text := repeat('x', 100000); n int; BEGIN "+body+" END $$", expected)
	}
	for start, end := range map[string]string{
		"BEGIN RAISE 'failed' USING DETAIL = v; EXCEPTION WHEN OTHERS THEN ": "END;",
		"BEGIN RAISE 'failed' USING TABLE = v; EXCEPTION WHEN OTHERS THEN ":  "END;",
		"FOR n IN SELECT length(v) LOOP v := v || 'x'; ":                     "END LOOP;",
		"FOR n IN EXECUTE 'SELECT length($1)' USING v || 'x' LOOP ":          "END LOOP;",
	} {
		runBlock(strings.Repeat(start+end, count), "DO")
		runBlock(strings.Repeat(start, count)+strings.Repeat(end, count), "ERROR 53200")
	}
	runBlock("EXECUTE 'SELECT 1' USING v"+strings.Repeat(", v || 'x'", count)+";", "ERROR 53200")
}

func testDoUndoneLabel(_ *testing.T, client, _ *sqltest.Client) {
	client.MustRun("CREATE TYPE phase AS ENUM ('open'); CREATE TABLE phases (state phase)")
	const start = `DO $$ DECLARE item record; one phase; several phase[]; BEGIN
		BEGIN ALTER TYPE phase ADD VALUE 'held'; one := 'held'; several := ARRAY[one]; SELECT one AS state INTO item; RAISE 'undo';
		EXCEPTION WHEN raise_exception THEN END; `
	for _, change := range []string{"", "ALTER TYPE phase ADD VALUE 'refunded'; "} {
		for _, use := range []string{"VALUES (one)", "VALUES (item.state)", "SELECT unnest(several)"} {
			client.Expect(start+change+"INSERT INTO phases "+use+"; END $$", "ERROR 22P03")
		}
		client.Expect(start+change+"EXECUTE 'INSERT INTO phases VALUES ($1)' USING one; END $$", "ERROR 22P03")
	}
	client.Expect(start+"one := 'held'; END $$", "ERROR 22P02")
	client.Expect(start+"one := 'open'; INSERT INTO phases VALUES (one); END $$; TABLE phases", "DO\nopen")
}
