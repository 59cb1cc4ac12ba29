package session_test

import (
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func testRestartedCursor(t *testing.T, client, writer *sqltest.Client) {
	writer.MustRun("CREATE TABLE lockers (id int PRIMARY KEY, state text); INSERT INTO lockers VALUES (1, 'old')")
	writer.MustRun("BEGIN; UPDATE lockers SET state = 'new'")
	client.MustRun("BEGIN ISOLATION LEVEL READ COMMITTED")
	results := make(chan *pgconn.Result)
	go func() {
		results <- client.ExecParams(t.Context(), "DECLARE c CURSOR FOR SELECT state FROM lockers WHERE id = $1 FOR UPDATE", [][]byte{[]byte("1")}, nil, nil, nil).Read()
	}()
	writer.WaitUntil("SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'", "1")
	writer.MustRun("COMMIT")
	require.NoError(t, (<-results).Err)
	client.Expect("FETCH c; COMMIT", "new\nFETCH 1\nCOMMIT")
}

func testPreparedFetch(t *testing.T, client, _ *sqltest.Client) {
	_, err := client.Prepare(t.Context(), "fetch", "FETCH 1 FROM batch", nil)
	require.NoError(t, err)
	for columns, expected := range map[string][][]byte{"1": {[]byte("1")}, "'a', 2": {[]byte("a"), []byte("2")}} {
		client.MustRun("BEGIN; DECLARE batch CURSOR FOR SELECT " + columns)
		result := client.ExecPrepared(t.Context(), "fetch", nil, nil, make([]int16, len(expected))).Read()
		require.NoError(t, result.Err)
		require.Len(t, result.FieldDescriptions, len(expected))
		require.Equal(t, [][][]byte{expected}, result.Rows)
		client.MustRun("COMMIT")
	}
}
