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
