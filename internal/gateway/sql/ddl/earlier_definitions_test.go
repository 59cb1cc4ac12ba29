package ddl_test

import (
	"testing"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

// Neither the dumps of earlier releases nor the restore of one table set ordex.dump_mode.
func TestKeysOfEarlierReleasesAreAccepted(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun("CREATE TABLE parents (id int PRIMARY KEY)")
	client.MustRun("CREATE TABLE children (id numeric, CONSTRAINT a UNIQUE (id), CONSTRAINT b UNIQUE (id)); ALTER TABLE children ADD FOREIGN KEY (id) REFERENCES parents")
	client.Expect("SELECT conname FROM pg_constraint WHERE conrelid = 'children'::regclass ORDER BY 1", "a\nb\nchildren_id_fkey")
	client.Expect("INSERT INTO children VALUES (1)", "ERROR 23503")
}
