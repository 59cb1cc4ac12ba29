package dump

import (
	"testing"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

// A legacy lower leaves U+A7CB (42955) as it is, and a current one gives U+0264 (612).

func TestDefaultsOfSameColumnNameKeepTheirMarks(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	client.MustRun(`CREATE TABLE users (token text DEFAULT lower(U&'\A7CB')); SET ordex.dump_mode = on; SET ordex.legacy_definitions = '*';
		CREATE TABLE invitations (token text DEFAULT lower(U&'\A7CB')); RESET ALL`)
	dumpAndRestore(t, dsn, "DROP TABLE users, invitations")
	client.MustRun("INSERT INTO users DEFAULT VALUES; INSERT INTO invitations DEFAULT VALUES")
	client.Expect("SELECT ascii(u.token), ascii(i.token) FROM users u, invitations i", "612|42955")
}

// The row keeps the index of visits from being rebuilt.
func TestOnlyLegacyIndexAcceptsHostZone(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	client.MustRun(`CREATE TABLE visits (zone text, at timestamptz); CREATE TABLE events (zone text, at timestamptz);
		INSERT INTO visits VALUES ('localtime', now()); SET ordex.dump_mode = on; SET ordex.legacy_definitions = '*';
		CREATE INDEX ON visits (date_trunc('day', at, zone)); RESET ALL; CREATE INDEX ON events (lower(zone), (at AT TIME ZONE zone))`)
	checkIndexes := func() {
		client.Expect("INSERT INTO visits VALUES ('localtime', now())", "INSERT 0 1")
		client.Expect("INSERT INTO events VALUES ('UTC', now())", "INSERT 0 1")
		client.Expect("INSERT INTO events VALUES ('localtime', now())", "ERROR 22023")
	}
	checkIndexes()
	client.MustRun("ALTER TABLE events ALTER zone TYPE varchar(20); ALTER TABLE visits ALTER zone TYPE varchar(20)")
	checkIndexes()
	dumpAndRestore(t, dsn, "DROP TABLE visits, events")
	checkIndexes()
}
