package dump

import (
	"testing"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

// A legacy lower leaves U+A7CB (42955) as it is, and a revised one gives U+0264 (612).

func TestDefaultsOfSameColumnNameKeepTheirMarks(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	client.MustRun(`CREATE TABLE users (token text DEFAULT lower(U&'\A7CB')); SET ordex.legacy_definitions = '*';
		CREATE TABLE invitations (token text DEFAULT lower(U&'\A7CB')); RESET ordex.legacy_definitions`)
	dumpAndRestore(t, dsn, "DROP TABLE users, invitations")
	client.MustRun("INSERT INTO users DEFAULT VALUES; INSERT INTO invitations DEFAULT VALUES")
	client.Expect("SELECT ascii(u.token), ascii(i.token) FROM users u, invitations i", "612|42955")
}

func TestOnlyNewLegacyIndexRefusesHostZone(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	client.MustRun(`CREATE TABLE visits (name text, zone text, at timestamptz); CREATE TABLE events (zone text, at timestamptz);
		CREATE TABLE alarms (zone text, at timestamptz); SET ordex.legacy_definitions = '*';
		CREATE INDEX ON visits (date_trunc('day', at, zone)); RESET ordex.legacy_definitions;
		CREATE INDEX ON events (date_trunc('day', at, zone)); CREATE INDEX ON alarms (lower(zone), (at AT TIME ZONE zone))`)
	checkIndexes := func() {
		client.Expect("INSERT INTO visits VALUES ('a', 'localtime', now())", "INSERT 0 1")
		for _, table := range []string{"events", "alarms"} {
			client.Expect("INSERT INTO "+table+" VALUES ('UTC', now())", "INSERT 0 1")
			client.Expect("INSERT INTO "+table+" VALUES ('localtime', now())", "ERROR 22023")
		}
		client.Expect(`SELECT ascii(lower(U&'\A7CB'))`, "42955")
	}
	checkIndexes()
	client.MustRun("ALTER TABLE events ALTER zone TYPE varchar(20)")
	checkIndexes()
	dumpAndRestore(t, dsn, "DROP TABLE visits, events, alarms")
	checkIndexes()
}
