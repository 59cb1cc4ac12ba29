package dump

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/postgres"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestConstraintCannotChangeSessionOfRestore(t *testing.T) {
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	client.MustRun(`CREATE SCHEMA app; CREATE TABLE salaries (amount int); INSERT INTO salaries VALUES (90000);
		CREATE TABLE app.a (value text CONSTRAINT redirect CHECK (pg_catalog.set_config('search_path', value, false) <> 'bad'));
		COMMENT ON CONSTRAINT redirect ON app.a IS 'kept'; INSERT INTO app.a VALUES ('app'); RESET search_path`)
	var dump strings.Builder
	_, err := Write(t.Context(), dsn, &dump)
	require.NoError(t, err)
	client.MustRun("DROP SCHEMA app CASCADE; DROP TABLE salaries")
	_, err = Restore(t.Context(), dsn, strings.NewReader(dump.String()), 1)
	require.NoError(t, err)

	postgresDSN := clustertest.StartPostgres(t).DSN
	binaryDirectory, err := postgres.FindBinaryDirectory()
	require.NoError(t, err)
	psql := exec.CommandContext(t.Context(), filepath.Join(binaryDirectory, "psql"), "-X", "-v", "ON_ERROR_STOP=1", postgresDSN)
	psql.Stdin = strings.NewReader(dump.String())
	output, err := psql.CombinedOutput()
	require.NoError(t, err, string(output))

	for _, target := range []*sqltest.Client{client, sqltest.Connect(t, postgresDSN)} {
		target.Expect("TABLE public.salaries; TABLE app.a", "90000\napp")
		target.Expect("INSERT INTO app.a VALUES ('bad')", "ERROR 23514")
	}
}

func TestRowsThatPassedMutableChecksAreRestored(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	sqltest.Connect(t, dsn).MustRun("ALTER DATABASE ordex SET TimeZone = 'America/New_York'")
	client := sqltest.Connect(t, dsn)
	client.MustRun(`CREATE TABLE orders (created_at timestamptz, day date, CHECK (day = created_at::date));
		INSERT INTO orders VALUES ('2026-03-01 21:00', '2026-03-01')`)
	_, err := Restore(t.Context(), clustertest.StartPostgres(t, "timezone=UTC").DSN, strings.NewReader(writeDump(t, dsn)), 8)
	require.NoError(t, err)

	client.MustRun(`CREATE TABLE offers (id int CHECK (id > 0), ends_at timestamptz CHECK (ends_at >= now())); INSERT INTO offers VALUES (1, now());
		CREATE ROLE application; GRANT INSERT ON offers TO application`)
	dumpAndRestore(t, dsn, "DROP TABLE orders, offers; ALTER DATABASE ordex RESET ALL")
	const validityQuery = "SELECT count(*) FROM offers; SELECT conname, convalidated FROM pg_constraint WHERE contype = 'c' ORDER BY 1"
	const expected = "1\noffers_ends_at_check|f\noffers_id_check|t\norders_check|t"
	client.Expect(validityQuery, expected)

	postgresDSN := clustertest.StartPostgres(t, "timezone=UTC").DSN
	runPsql(t, postgresDSN, writeDump(t, dsn))
	sqltest.Connect(t, postgresDSN).Expect("SELECT count(*) FROM offers", "1")
	client.MustRun("SET ordex.dump_mode = on")
	client.Expect("COPY offers FROM STDIN\n0\t\\N\n", "\nERROR 23514")
	client.Expect("COPY offers FROM STDIN\n2\t2000-01-01\n", "\nERROR 23514")
	client.MustRun("SET ROLE application")
	client.Expect("COPY offers FROM STDIN\n2\t2000-01-01\n", "\nERROR 23514")
}

func TestCheckThatFailsAfterDumpIsRestoredAsNotValid(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	client.MustRun(`CREATE TABLE offers (ends_at timestamptz CHECK (ends_at >= now())); INSERT INTO offers VALUES ('2999-01-01');
		SET app.tenant = 'a'; CREATE TABLE notes (tenant text CHECK (tenant = current_setting('app.tenant'))); INSERT INTO notes VALUES ('a')`)
	dump := strings.Replace(writeDump(t, dsn), "2999-01-01", "2000-01-01", 1)
	client.MustRun("DROP TABLE offers, notes")
	rowCount, err := Restore(t.Context(), dsn, strings.NewReader(dump), 2)
	require.NoError(t, err)
	require.EqualValues(t, 2, rowCount)
	client.Expect("SELECT conname, convalidated FROM pg_constraint WHERE contype = 'c' ORDER BY 1", "notes_tenant_check|f\noffers_ends_at_check|f")
}

func TestLoadLeavesNoModeInSession(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	runPsql(t, dsn, writeDump(t, dsn)+"CREATE TABLE modes (value text); INSERT INTO modes VALUES (current_setting('ordex.dump_mode'));")
	client := sqltest.Connect(t, dsn)
	client.Expect("TABLE modes", "off")
	client.MustRun("SET ordex.dump_mode = on; CREATE ROLE reader; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO reader; CREATE TABLE later (id int)")
	client.Expect("SELECT has_table_privilege('reader', 'later', 'SELECT')", "t")
}

func TestCheckThatNeedsSessionStateDoesNotFailDump(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	client.MustRun("CREATE TABLE tickets (id serial CHECK (id <= lastval())); INSERT INTO tickets DEFAULT VALUES")
	dumpAndRestore(t, dsn, "DROP TABLE tickets")
	client.Expect("TABLE tickets; SELECT conname, convalidated FROM pg_constraint WHERE contype = 'c'", "1\ntickets_id_check|f")
}

func TestLegacyLiteralWithoutZoneFollowsSessionAfterRestore(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	// The setting stores the constraint of events as release 0.2 did.
	client.MustRun(`ALTER DATABASE ordex SET TimeZone = 'America/New_York'; SET TimeZone = 'UTC';
		CREATE TABLE resolved (at timestamptz CHECK (at >= '2020-01-01')); SET ordex.dump_mode = on;
		CREATE TABLE events (at timestamptz CHECK (at >= '2020-01-01')); INSERT INTO events VALUES ('2020-01-01 02:00')`)
	dumpAndRestore(t, dsn, "DROP TABLE events, resolved")
	client.Expect("UPDATE events SET at = at", "UPDATE 1")
	client.MustRun("SET TimeZone = 'America/New_York'")
	client.Expect("UPDATE events SET at = at", "ERROR 23514")
	client.Expect("INSERT INTO resolved VALUES ('2020-01-01 02:00+00')", "INSERT 0 1")
}
