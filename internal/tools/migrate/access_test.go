package migrate

import (
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

// listFindings returns the severity and the object of each finding.
func (f *fixture) listFindings() (descriptions []string) {
	findings, err := Check(f.ctx, f.options)
	require.NoError(f.t, err)
	for _, finding := range findings {
		descriptions = append(descriptions, fmt.Sprintf("%s: %s", finding.Severity, finding.Object))
	}
	return descriptions
}

func (f *fixture) connectToTarget(roleName string) *sqltest.Client {
	address, err := url.Parse(f.options.TargetDSNs[0])
	require.NoError(f.t, err)
	address.User = url.UserPassword(roleName, "secret")
	return sqltest.Connect(f.t, address.String())
}

func TestSettingsOfSourceRolesStayText(t *testing.T) {
	f := newFixture(t, smallSchema+`; CREATE ROLE app LOGIN PASSWORD 'secret'; CREATE ROLE shop LOGIN PASSWORD 'secret'; CREATE ROLE admin SUPERUSER;
		SELECT set_config('search_path', replace('public;ALTER ROLE app SUPERUSER;COMMIT;BEGIN;SAVEPOINT probe', ' ', '/**/'), false);
		ALTER ROLE app SET search_path FROM CURRENT; ALTER ROLE app SET role = admin; ALTER ROLE app SET session_authorization = admin;
		SELECT set_config('search_path', '$user,Public', false); ALTER ROLE shop SET search_path FROM CURRENT; RESET search_path`)
	f.listFindings()
	f.target.Expect("SELECT count(*) FROM pg_roles WHERE rolname = 'app'", "0")
	f.startFollowing()
	f.connectToTarget("app").Expect("CREATE ROLE other", "ERROR 42501")
	f.connectToTarget("shop").Expect("SELECT current_setting('search_path')", `"$user", public`)
}

func TestRolesGainNoPrivileges(t *testing.T) {
	f := newFixture(t, smallSchema+`; CREATE ROLE admin SUPERUSER; CREATE ROLE readers; GRANT SELECT ON orders TO readers;
		CREATE ROLE app LOGIN CONNECTION LIMIT 5; CREATE ROLE other_app LOGIN; CREATE ROLE locked_out LOGIN CONNECTION LIMIT 0; CREATE ROLE earlier;
		REVOKE CONNECT ON DATABASE postgres FROM PUBLIC; GRANT CONNECT ON DATABASE postgres TO app, locked_out;
		REVOKE ALL ON SCHEMA public FROM PUBLIC; GRANT USAGE ON SCHEMA public TO app;
		CREATE TABLE events (id int GENERATED ALWAYS AS IDENTITY); ALTER TABLE events OWNER TO readers; REVOKE DELETE ON events FROM readers;
		ALTER DATABASE postgres OWNER TO app; CREATE VIEW report AS TABLE orders; ALTER VIEW report OWNER TO pg_database_owner`)
	f.target.MustRun(`CREATE ROLE earlier; GRANT CREATE ON SCHEMA public TO earlier;
		ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO earlier, PUBLIC; ALTER DEFAULT PRIVILEGES GRANT ALL ON SEQUENCES TO earlier`)
	expectedFindings := []string{"note: role other_app",
		"note: role locked_out", "note: connection limit of app", "unsupported: privileges of readers on public.events"}
	if f.hasSourceVersion(16) {
		f.source.MustRun("GRANT admin TO app WITH SET FALSE; GRANT readers TO app WITH INHERIT FALSE")
		expectedFindings = append(expectedFindings, "unsupported: membership of app in admin", "note: membership of app in readers")
	} else {
		f.source.MustRun("ALTER ROLE other_app NOINHERIT; GRANT readers TO other_app")
		expectedFindings = append(expectedFindings, "note: membership of other_app in readers")
	}
	assert.Subset(t, f.listFindings(), expectedFindings)
	f.startFollowing()
	f.target.Expect("SELECT rolname FROM pg_roles WHERE rolcanlogin AND NOT rolsuper", "app")
	f.target.Expect("SELECT pg_has_role('app', 'admin', 'MEMBER'), pg_has_role('app', 'readers', 'MEMBER'), viewowner FROM pg_views WHERE viewname = 'report'", "f|f|app")
	f.assertEqualResults(`SELECT name, has_schema_privilege(name, 'public', 'USAGE'), has_schema_privilege(name, 'public', 'CREATE'),
		has_table_privilege(name, 'orders', 'SELECT'), has_table_privilege(name, 'report', 'SELECT'), has_sequence_privilege(name, 'orders_id_seq', 'UPDATE'),
		has_sequence_privilege(name, 'events_id_seq', 'UPDATE') FROM unnest(ARRAY['app', 'other_app', 'readers', 'earlier']) AS roles (name)`)
}

func TestNamesThatConferPrivilegesInTargetAreRefused(t *testing.T) {
	f := newFixture(t, smallSchema+`; CREATE ROLE staff; CREATE ROLE app LOGIN IN ROLE staff; CREATE ROLE former_user; CREATE SCHEMA ordex_migration AUTHORIZATION app;
		CREATE VIEW report AS TABLE orders; ALTER VIEW report OWNER TO pg_monitor`)
	f.target.MustRun("CREATE ROLE staff SUPERUSER; CREATE ROLE former_user LOGIN")
	assert.Subset(t, f.listFindings(), []string{"error: role staff", "unsupported: role former_user", "error: schema ordex_migration", "error: owner of view public.report"})
}

func TestAccessThatIsLostDuringMigrationIsRevoked(t *testing.T) {
	f := newFixture(t, smallSchema+`; CREATE ROLE staff; CREATE ROLE app LOGIN PASSWORD 'leaked' IN ROLE staff; CREATE ROLE former_admin SUPERUSER LOGIN;
		CREATE ROLE former_user LOGIN; CREATE ROLE clerk IN ROLE staff`)
	f.startFollowing()
	f.source.MustRun("REVOKE staff FROM app; ALTER ROLE app PASSWORD 'secret'; ALTER ROLE former_admin NOSUPERUSER; DROP ROLE former_user")
	require.NoError(t, Cutover(f.ctx, f.options, 0, ""))
	f.target.Expect("SELECT rolname, rolcanlogin, rolsuper, pg_has_role(rolname, 'staff', 'MEMBER') FROM pg_roles WHERE rolname ~ '^(app|clerk|former)' ORDER BY 1",
		"app|t|f|f\nclerk|f|f|t\nformer_admin|t|f|f\nformer_user|f|f|f")
	f.connectToTarget("app").Expect("SELECT 1", "1")
}

func TestSettingsOfServerAreReported(t *testing.T) {
	t.Parallel()
	server := clustertest.StartPostgres(t, slices.Concat(sourceServerSettings, []string{"timezone=Asia/Tokyo", "search_path=sales", "lock_timeout=5s"})...)
	findings := newFixtureWithSource(t, server.DSN, "ALTER DATABASE postgres SET lock_timeout = '1s'").listFindings()
	assert.ElementsMatch(t, []string{"note: setting TimeZone", "note: setting search_path"},
		slices.DeleteFunc(findings, func(finding string) bool { return !strings.Contains(finding, "setting") }))
}

func TestChecksWithSideEffectsAreNotEvaluated(t *testing.T) {
	f := newFixture(t, `CREATE TABLE notes (id int CHECK (set_config('search_path', 'public', false) <> '')); INSERT INTO notes VALUES (1), (2)`)
	f.startFollowing()
	require.NoError(t, Cutover(f.ctx, f.options, 0, ""))
	f.target.Expect("SELECT convalidated FROM pg_constraint WHERE contype = 'c'", "f")
}

func TestDefaultPrivilegesDoNotReachMigratedViews(t *testing.T) {
	f := newFixture(t, smallSchema+`; CREATE ROLE dashboard; CREATE VIEW second AS TABLE orders; CREATE VIEW first AS TABLE second`)
	f.source.MustRun(`DO $$ BEGIN CREATE ROLE ordex SUPERUSER LOGIN; EXCEPTION WHEN duplicate_object THEN END $$;
		ALTER DEFAULT PRIVILEGES FOR ROLE ordex GRANT SELECT ON TABLES TO dashboard`)
	f.startFollowing()
	f.target.MustRun("CREATE TABLE later (id int)")
	f.target.Expect("SELECT has_table_privilege('dashboard', 'first', 'SELECT'), has_table_privilege('dashboard', 'later', 'SELECT')", "f|t")
}

func TestCutoverRevokesExpiredLoginsButIgnoresLimitOfDatabase(t *testing.T) {
	f := newFixture(t, smallSchema+"; CREATE ROLE app LOGIN; CREATE ROLE contractor LOGIN; CREATE ROLE intern LOGIN")
	f.startFollowing()
	f.source.MustRun("ALTER ROLE contractor VALID UNTIL '2001-01-01'; ALTER ROLE intern VALID UNTIL 'infinity'; ALTER DATABASE postgres CONNECTION LIMIT 0")
	isReported := false
	options := withHook(f.options, "Repeating a change of the source's roles: ALTER ROLE contractor NOLOGIN", func() { isReported = true })
	require.NoError(t, Cutover(f.ctx, options, 0, ""))
	f.target.Expect("SELECT rolname FROM pg_roles WHERE rolcanlogin AND NOT rolsuper ORDER BY 1", "app\nintern")
	assert.True(t, isReported)
}

func TestMigrationAfterCancelHasCurrentAccess(t *testing.T) {
	f := newFixture(t, smallSchema+`; CREATE ROLE staff; CREATE ROLE "the app" LOGIN PASSWORD 'leaked' IN ROLE staff; CREATE ROLE author PASSWORD 'secret';
		CREATE ROLE clerk LOGIN IN ROLE author; CREATE SCHEMA shop AUTHORIZATION "the app"; GRANT USAGE ON SCHEMA shop TO staff; GRANT SELECT ON orders TO staff;
		GRANT CREATE ON DATABASE postgres TO "the app"; ALTER TABLE orders OWNER TO "the app";
		ALTER DEFAULT PRIVILEGES FOR ROLE "the app" IN SCHEMA shop GRANT SELECT, INSERT ON TABLES TO staff`)
	f.target.MustRun("CREATE TABLE orders (id int PRIMARY KEY, status text, total int)")
	f.copyAndStop()
	f.target.MustRun("ALTER ROLE clerk PASSWORD 'secret'; CREATE TABLE drafts (id int); ALTER TABLE drafts OWNER TO author")
	require.NoError(t, Cancel(f.ctx, f.options))
	f.target.Expect("SELECT rolname FROM pg_roles WHERE NOT rolsuper AND rolname !~ '^pg_' ORDER BY 1", "author\nclerk")

	f.source.MustRun(`REVOKE staff FROM "the app"; ALTER ROLE "the app" PASSWORD 'secret'; REVOKE author FROM clerk`)
	assert.Subset(t, f.listFindings(), []string{"unsupported: membership of clerk in author", "note: role author"})
	f.startFollowing()
	f.connectToTarget("the app").Expect("SELECT pg_has_role('staff', 'MEMBER')", "f")
	f.connectToTarget("clerk").Expect("SELECT 1", "1")
}

func TestKeptRoleLosesPasswordOfCanceledMigration(t *testing.T) {
	for name, startMigration := range map[string]func(*fixture){"current": (*fixture).copyAndStop, "version4": (*fixture).copyWithVersion4} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, smallSchema+`; CREATE ROLE "the app" SUPERUSER LOGIN PASSWORD 'former'; CREATE ROLE former_user LOGIN PASSWORD 'former';
				CREATE ROLE analyst LOGIN PASSWORD 'former'`)
			f.target.MustRun("CREATE ROLE analyst LOGIN PASSWORD 'secret'")
			startMigration(f)
			f.target.MustRun(`CREATE SCHEMA drafts AUTHORIZATION "the app"; CREATE SCHEMA notes AUTHORIZATION former_user`)
			require.NoError(t, Cancel(f.ctx, f.options))
			f.source.MustRun(`ALTER ROLE "the app" NOSUPERUSER PASSWORD 'secret'; DROP ROLE former_user`)
			assert.NotContains(t, f.listFindings(), `unsupported: role "the app"`)
			f.copyAndStop()
			f.connectToTarget("the app").Expect("SELECT rolname, rolsuper FROM pg_roles WHERE rolcanlogin AND rolname <> 'ordex' AND rolname <> 'postgres' ORDER BY 1", "analyst|f\nthe app|f")
			f.connectToTarget("analyst").Expect("SELECT 1", "1")
		})
	}
}

func TestNamesOfOtherObjectsInTargetAreRefused(t *testing.T) {
	const users = "CREATE TABLE users (id int GENERATED ALWAYS AS IDENTITY, email text UNIQUE); CREATE UNIQUE INDEX ON users (id);"
	f := newFixture(t, users+"CREATE TABLE orders (id int PRIMARY KEY); CREATE VIEW report AS TABLE users; CREATE TYPE state AS ENUM (); CREATE SEQUENCE numbers")
	f.target.MustRun(users + `CREATE TABLE orders (id int PRIMARY KEY); CREATE VIEW report AS TABLE users; CREATE TYPE state AS ENUM (); CREATE SEQUENCE numbers`)
	assert.NotContains(t, strings.Join(f.listFindings(), "\n"), "error")
	f.target.MustRun(`ALTER TABLE users RENAME TO users_old; ALTER TABLE orders RENAME TO orders_old; DROP VIEW report; DROP TYPE state; DROP SEQUENCE numbers;
		CREATE TABLE report (id int); CREATE TABLE state (id int); CREATE TABLE numbers (id int)`)
	assert.Subset(t, f.listFindings(), []string{"error: constraint users_email_key ON public.users", "error: index public.users_id_idx",
		"error: table public.orders", "error: view public.report", "error: type public.state", "error: sequence public.numbers"})
}

func TestKeptRoleLosesPrivilegesAndSettingsOfCanceledMigration(t *testing.T) {
	f := newFixture(t, smallSchema+"; CREATE ROLE app LOGIN PASSWORD 'secret'; GRANT CREATE ON DATABASE postgres TO app; ALTER ROLE app SET lock_timeout = '7s'")
	f.copyAndStop()
	f.target.MustRun("CREATE SCHEMA drafts AUTHORIZATION app")
	require.NoError(t, Cancel(f.ctx, f.options))
	f.source.MustRun("REVOKE CREATE ON DATABASE postgres FROM app; ALTER ROLE app RESET ALL")
	f.copyAndStop()
	client := f.connectToTarget("app")
	client.Expect("CREATE SCHEMA notes", "ERROR 42501")
	client.Expect("SELECT current_setting('lock_timeout')", "0")
}

func TestExistingRoleWithOwnPasswordIsUnsupported(t *testing.T) {
	f := newFixture(t, smallSchema+`; CREATE ROLE "the app" LOGIN PASSWORD 'secret'; CREATE ROLE author LOGIN PASSWORD 'secret';
		SET password_encryption = md5; CREATE ROLE clerk LOGIN PASSWORD 'secret'`)
	f.target.MustRun(`CREATE ROLE "the app" LOGIN PASSWORD 'former'; CREATE ROLE author; CREATE ROLE clerk LOGIN PASSWORD 'secret'`)
	require.Subset(t, f.listFindings(), []string{`unsupported: role "the app"`, "note: role author", "note: role clerk"})
	require.ErrorContains(t, Start(f.ctx, f.options, false), "unsupported objects: 1")
}

func TestExistingRoleWithoutOtherPasswordIsAccepted(t *testing.T) {
	f := newFixture(t, smallSchema+`; CREATE ROLE "the app" LOGIN PASSWORD 'secret'; CREATE ROLE author LOGIN PASSWORD 'secret'; CREATE ROLE "json" LOGIN PASSWORD 'secret'`)
	f.target.MustRun(`CREATE ROLE "the app" LOGIN; CREATE ROLE author LOGIN; CREATE ROLE "json" LOGIN PASSWORD 'former'`)
	require.Contains(t, strings.ReplaceAll(fmt.Sprint(f.listFindings()), `"`, ""), "unsupported: role json")
	for _, name := range []string{"the app", "json"} {
		verifier := f.source.MustRun("SELECT rolpassword FROM pg_authid WHERE rolname = '" + name + "'")
		f.target.MustRun(`ALTER ROLE "` + name + `" PASSWORD '` + verifier + "'")
	}
	findings, err := Check(f.ctx, f.options)
	require.NoError(t, err)
	require.NoError(t, CheckFindings(findings, false), findings)
	require.Subset(t, f.listFindings(), []string{`note: role "the app"`, "note: role author"})
}

func TestNotNullOfOnlyAPartitionIsUnsupported(t *testing.T) {
	f := newFixture(t, `CREATE TABLE events (id int PRIMARY KEY, author text, title text CHECK (title IS NOT NULL), body text NOT NULL) PARTITION BY RANGE (id);
		CREATE TABLE old_events PARTITION OF events FOR VALUES FROM (0) TO (10);
		CREATE TABLE new_events PARTITION OF events DEFAULT PARTITION BY RANGE (id); CREATE TABLE last_events PARTITION OF new_events DEFAULT;
		ALTER TABLE last_events ALTER author SET NOT NULL, ALTER title SET NOT NULL`)
	findings := slices.DeleteFunc(f.listFindings(), func(finding string) bool { return !strings.HasPrefix(finding, "unsupported") })
	require.Equal(t, []string{"unsupported: column public.events.author"}, findings)
}

func TestGrantOnIdentityReachesNoOtherSequence(t *testing.T) {
	const tables = `CREATE TABLE orders (id int GENERATED ALWAYS AS IDENTITY); CREATE TABLE items (id int GENERATED ALWAYS AS IDENTITY);
		CREATE TABLE events (id int GENERATED ALWAYS AS IDENTITY);`
	f := newFixture(t, tables+`CREATE ROLE app; GRANT UPDATE ON SEQUENCE orders_id_seq, events_id_seq TO app;
		ALTER TABLE orders RENAME TO swapped; ALTER TABLE items RENAME TO orders; ALTER TABLE swapped RENAME TO items`)
	f.target.MustRun(tables)
	findings := f.listFindings()
	assert.Contains(t, findings, "unsupported: privileges of app on sequence public.orders_id_seq")
	assert.NotContains(t, findings, "unsupported: privileges of app on sequence public.events_id_seq")
	f.startFollowing()
	f.target.Expect("SELECT has_sequence_privilege('app', 'orders_id_seq', 'UPDATE'), has_sequence_privilege('app', 'events_id_seq', 'UPDATE')", "f|t")
}

func TestGrantOnSerialReachesNoOtherSequence(t *testing.T) {
	const tables = "CREATE TABLE orders (id %[1]s); CREATE TABLE items (id %[1]s); CREATE TABLE events (id %[1]s);"
	f := newFixture(t, fmt.Sprintf(tables, "serial")+`CREATE ROLE app; GRANT UPDATE ON SEQUENCE orders_id_seq, events_id_seq TO app;
		ALTER TABLE orders RENAME TO swapped; ALTER TABLE items RENAME TO orders; ALTER TABLE swapped RENAME TO items`)
	f.target.MustRun(fmt.Sprintf(tables, "int GENERATED BY DEFAULT AS IDENTITY"))
	findings := f.listFindings()
	assert.Contains(t, findings, "unsupported: privileges of app on sequence public.orders_id_seq")
	assert.NotContains(t, findings, "unsupported: privileges of app on sequence public.events_id_seq")
	f.startFollowing()
	f.target.Expect("SELECT has_sequence_privilege('app', 'orders_id_seq', 'UPDATE'), has_sequence_privilege('app', 'events_id_seq', 'UPDATE')", "f|t")
}
