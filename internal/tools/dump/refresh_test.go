package dump

import (
	"context"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/sqlclient"
)

// dumpAndClear returns the dump of a cluster after script, and then runs clearScript there.
func dumpAndClear(t *testing.T, script, clearScript string) (client *sqltest.Client, dsn, text string) {
	t.Parallel()
	dsn = sqltest.StartCluster(t).DSNs[0]
	client = sqltest.Connect(t, dsn)
	client.MustRun(script)
	var output strings.Builder
	_, err := Write(t.Context(), dsn, &output)
	require.NoError(t, err)
	client.MustRun(clearScript)
	return client, dsn, output.String()
}

func TestIndexMayHaveNameOfConstraint(t *testing.T) {
	client, dsn, text := dumpAndClear(t, `CREATE TABLE posts (id int PRIMARY KEY, parent_id int REFERENCES posts); CREATE INDEX posts_parent_id_fkey ON posts (parent_id);
		ALTER TABLE posts ADD CONSTRAINT is_positive CHECK (id > 0) NOT VALID; CREATE INDEX is_positive ON posts (id)`, "DROP TABLE posts")
	_, err := Restore(t.Context(), dsn, strings.NewReader(text), 1)
	require.NoError(t, err)
	client.Expect("INSERT INTO posts VALUES (1, 2)", "ERROR 23503")
	client.Expect("ALTER TABLE posts ADD CONSTRAINT posts_pkey CHECK (true)", "ERROR 42710")
	client.MustRun("ALTER TABLE posts DROP CONSTRAINT posts_parent_id_fkey, DROP CONSTRAINT is_positive")
	client.Expect("SELECT count(*) FROM pg_indexes WHERE tablename = 'posts'", "3")
}

func TestViewsAreRefreshedWithSettingsOfDatabase(t *testing.T) {
	const clearScript = "DROP TABLE products CASCADE; ALTER DATABASE ordex RESET default_text_search_config"
	client, dsn, text := dumpAndClear(t, `ALTER DATABASE ordex SET default_text_search_config = simple; CREATE TABLE products AS SELECT 'running' AS name;
		CREATE MATERIALIZED VIEW documents AS SELECT to_tsvector(name) FROM products`, clearScript)
	const sessionSetting = "\nSET default_text_search_config"
	require.Contains(t, text, sessionSetting)
	for _, text := range []string{text, strings.Replace(text, sessionSetting, "\nSET application_name", 1)} {
		_, err := Restore(t.Context(), dsn, strings.NewReader(text), 2)
		require.NoError(t, err)
		client.Expect("TABLE documents", "'running':1")
		client.MustRun(clearScript)
	}
}

func TestInterruptedRefreshFailsRestore(t *testing.T) {
	client, dsn, text := dumpAndClear(t, `CREATE TABLE orders AS SELECT 1 AS id; CREATE PUBLICATION shop FOR TABLE orders; CREATE ROLE analyst;
		GRANT CREATE ON SCHEMA public TO analyst; ALTER DATABASE ordex SET lock_timeout = '1min';
		CREATE MATERIALIZED VIEW report AS SELECT id FROM orders WHERE pg_sleep(0) IS NOT NULL`,
		"DROP PUBLICATION shop; DROP TABLE orders CASCADE; DROP OWNED BY analyst; DROP ROLE analyst; ALTER DATABASE ordex RESET lock_timeout")
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() {
		_, err := Restore(ctx, dsn, strings.NewReader(strings.Replace(text, "pg_sleep(0", "pg_sleep(3600", 1)), 2)
		result <- err
	}()
	client.WaitUntil(`SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query ~ '^\s*REFRESH'`, "1")
	cancel()
	require.ErrorIs(t, <-result, context.Canceled)
	client.Expect(`SELECT (SELECT count(*) FROM ordex_tables), (SELECT count(*) FROM pg_publication), (SELECT count(*) FROM pg_roles WHERE rolname = 'analyst')`, "0|0|0")
	sqltest.Connect(t, dsn).Expect("SELECT current_setting('lock_timeout')", "0")
	_, err := Restore(t.Context(), dsn, strings.NewReader(text), 2)
	require.NoError(t, err)
}

func TestOnlyErrorsOfQueryLeaveViewUnpopulated(t *testing.T) {
	t.Parallel()
	connection, err := sqlclient.Connect(t.Context(), sqltest.StartCluster(t).DSNs[0])
	require.NoError(t, err)
	defer connection.Close(t.Context())
	r := &restorer{connections: make(chan *pgconn.PgConn, 1)}
	r.connections <- connection
	for code, expectedCode := range map[string]string{"22012": "", "55000": "", "58000": "58000", "72000": "72000", "53100": "53100", "55P03": "55P03"} {
		err := r.refreshView(t.Context(), "DO $$ BEGIN RAISE EXCEPTION 'failed' USING ERRCODE = '"+code+"'; END $$")
		require.Equal(t, expectedCode, sqlclient.GetSQLState(err), code)
	}
}
