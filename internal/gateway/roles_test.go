package gateway_test

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

func TestRolesLogInAndStayApart(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{
		MetaCount: 1, GatewayCount: 2, TLS: true, Flags: map[cluster.Role][]string{cluster.RoleGateway: {"--slow-query-threshold=1ns"}},
	})
	getDSN := func(user, password string) string {
		location, err := url.Parse(c.DSNs[1])
		require.NoError(t, err)
		location.User = url.UserPassword(user, password)
		return location.String()
	}
	requireRefusal := func(user, password string) {
		_, err := pgconn.Connect(t.Context(), getDSN(user, password))
		require.Equal(t, "28P01", sqltest.GetCode(err), user)
	}
	administrator := sqltest.Connect(t, c.DSNs[0])
	administrator.MustRun(`CREATE ROLE staff PASSWORD 'hunter1'; CREATE USER passwordless; CREATE USER dashboard PASSWORD 'hunter2';
		ALTER ROLE dashboard SET statement_timeout = '1min';
		CREATE TABLE cards (id int NOT NULL, number text); INSERT INTO cards VALUES (1, '4111'); GRANT UPDATE ON cards TO dashboard`)
	config, err := pgconn.ParseConfig(c.DSNs[0])
	require.NoError(t, err)
	for _, login := range [][2]string{{"staff", "hunter1"}, {"dashboard", "hunter1"}, {"ordex", "hunter2"}, {"passwordless", config.Password}, {"nobody", config.Password}} {
		requireRefusal(login[0], login[1])
	}
	administratorQuery := fmt.Sprint("SELECT usename, query FROM pg_stat_activity WHERE pid = ", administrator.PID())
	sqltest.Connect(t, c.DSNs[1]).Expect(administratorQuery, "ordex|CREATE ROLE staff PASSWORD ...")

	dashboard := sqltest.Connect(t, getDSN("dashboard", "hunter2"))
	dashboard.Expect("SELECT current_user, session_user, current_setting('statement_timeout'), current_setting('is_superuser')", "dashboard|dashboard|1min|off")
	dashboard.Expect(administratorQuery, "ordex|<insufficient privilege>")
	for _, text := range []string{
		fmt.Sprintf("SELECT pg_terminate_backend(%d)", administrator.PID()), "SET ROLE ordex", "SELECT set_config('role', 'staff', false)",
		"CALL ordex_backup('" + t.TempDir() + "')", "CALL ordex_cancel_import('cards')", "ALTER DATABASE ordex SET statement_timeout = 1",
	} {
		dashboard.Expect(text, "ERROR 42501")
	}
	sqltest.Connect(t, getDSN("dashboard", "hunter2")+"&role=ordex").Expect("SELECT * FROM cards", "ERROR 42501")
	dashboard.Expect(fmt.Sprintf("SELECT pg_cancel_backend(%d)", sqltest.Connect(t, getDSN("dashboard", "hunter2")).PID()), "t")
	violation, _ := errors.AsType[*pgconn.PgError](dashboard.Exec(t.Context(), "UPDATE cards SET id = NULL").Close())
	require.Equal(t, "23502", violation.Code)
	require.Empty(t, violation.Detail)
	dashboard.Expect("SELECT count(*) FROM ordex_dump_statements WHERE statement LIKE '%SCRAM%'", "0")

	administrator.MustRun("ALTER ROLE dashboard SET role = staff; GRANT CREATE ON DATABASE ordex TO staff; DROP OWNED BY staff")
	sqltest.Connect(t, getDSN("dashboard", "hunter2")).Expect("SELECT current_user", "dashboard")
	administrator.MustRun("GRANT staff TO dashboard")
	member := sqltest.Connect(t, getDSN("dashboard", "hunter2"))
	member.Expect("SELECT current_user", "staff")
	member.Expect("CREATE SCHEMA mine", "ERROR 42501")
	administrator.MustRun("ALTER ROLE dashboard RESET role")

	administrator.MustRun("DO $$ DECLARE p text := 'hunter1'; BEGIN EXECUTE format('ALTER ROLE staff PASSWORD %L', p); END $$")
	administrator.Expect("CREATE SUBSCRIPTION s CONNECTION 'password=hunter4' PUBLICATION p", "ERROR 0A000")

	// A change on one gateway applies to the next statement on another.
	administrator.MustRun("GRANT SELECT ON cards TO dashboard")
	dashboard.Expect("PREPARE numbers AS SELECT number FROM cards; EXECUTE numbers", "PREPARE\n4111")
	administrator.MustRun("REVOKE ALL ON cards FROM dashboard")
	dashboard.Expect("EXECUTE numbers", "ERROR 42501")
	dashboard.MustRun("ALTER ROLE CURRENT_USER PASSWORD 'hunter3'")
	requireRefusal("dashboard", "hunter2")
	dashboard = sqltest.Connect(t, getDSN("dashboard", "hunter3"))
	administrator.MustRun("DROP ROLE dashboard; CREATE USER dashboard SUPERUSER; GRANT SELECT ON cards TO PUBLIC")
	dashboard.Expect("SELECT * FROM cards", "ERROR 42501")
	dashboard.Expect("CREATE SCHEMA mine", "ERROR 42501")

	for _, gateway := range c.Gateways {
		log, err := os.ReadFile(gateway.LogPath)
		require.NoError(t, err)
		require.Contains(t, string(log), "PASSWORD ...")
		require.NotContains(t, string(log), "hunter")
	}
}

func TestOnlySuperusersTurnForeignKeysOff(t *testing.T) {
	t.Parallel()
	dsns := sqltest.StartCluster(t).DSNs
	location, err := url.Parse(dsns[1])
	require.NoError(t, err)
	location.User = url.UserPassword("loader", "secret")
	administrator := sqltest.Connect(t, dsns[0])
	administrator.MustRun(`CREATE USER loader SUPERUSER PASSWORD 'secret'; CREATE TABLE parents (id int PRIMARY KEY);
		CREATE TABLE children (parent_id int REFERENCES parents); GRANT INSERT ON children TO loader`)
	const setReplica, insertOrphan = "SET session_replication_role = replica", "INSERT INTO children VALUES (1)"
	for _, text := range []string{
		setReplica, "BEGIN; SET LOCAL SESSION_REPLICATION_ROLE = 'REPLICA'", "SELECT set_config('session_replication_role', 'replica', false)",
		"DO $$ BEGIN " + setReplica + "; END $$", "ALTER ROLE loader " + setReplica, "ALTER ROLE ALL " + setReplica,
	} {
		administrator.MustRun("ALTER ROLE loader SUPERUSER")
		demoted := sqltest.Connect(t, location.String())
		administrator.MustRun("ALTER ROLE loader NOSUPERUSER")
		require.Contains(t, demoted.Run(text), "ERROR 42501", text)
		demoted.Expect("ROLLBACK; "+insertOrphan, "ROLLBACK\nERROR 23503")
	}
	_, err = pgconn.Connect(t.Context(), location.String()+"&session_replication_role=replica")
	require.Equal(t, "42501", sqltest.GetCode(err))
	promoted := sqltest.Connect(t, location.String())
	administrator.MustRun("ALTER ROLE loader SUPERUSER")
	promoted.Expect(setReplica, "SET")
	administrator.MustRun("ALTER ROLE loader NOSUPERUSER")

	for _, target := range []string{"ROLE loader", "DATABASE ordex"} {
		administrator.MustRun("ALTER " + target + " " + setReplica)
		sqltest.Connect(t, location.String()).MustRun("ALTER ROLE loader SET statement_timeout = '1h'")
		sqltest.Connect(t, location.String()).Expect("RESET ALL; "+insertOrphan, "RESET\nINSERT 0 1")
		administrator.MustRun("ALTER " + target + " RESET ALL")
		sqltest.Connect(t, location.String()).Expect(insertOrphan, "ERROR 23503")
	}
}

func TestSetRoleKeepsItsRoleThroughRenames(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	administrator, session := sqltest.Connect(t, dsn), sqltest.Connect(t, dsn)
	administrator.MustRun("CREATE ROLE first; CREATE ROLE second")
	session.MustRun("SET ROLE first")
	withDefault := sqltest.Connect(t, dsn+"&role=first")
	administrator.MustRun("ALTER ROLE first RENAME TO former; ALTER ROLE second RENAME TO first")
	for _, text := range []string{"SET jit = on", "RESET ALL", "BEGIN; SET LOCAL ROLE first; RESET ALL; COMMIT", "BEGIN; SET ROLE first; ROLLBACK"} {
		session.MustRun(text)
		session.Expect("SELECT current_user", "former")
	}
	for _, text := range []string{"SET jit = on", "SET ROLE first; RESET ROLE", "DISCARD ALL"} {
		withDefault.MustRun(text)
		withDefault.Expect("SELECT current_user", "former")
	}
	session.Expect("SET ROLE first; SELECT current_user", "SET\nfirst")
	administrator.MustRun("DROP ROLE first; CREATE ROLE first; CREATE TABLE cards (id int); GRANT SELECT ON cards TO first")
	session.Expect("TABLE cards", "ERROR 42501")
}
