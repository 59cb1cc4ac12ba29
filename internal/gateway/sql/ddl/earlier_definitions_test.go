package ddl_test

import (
	"testing"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestKeysOfEarlierReleasesAreAcceptedInDumps(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	client.MustRun(`SET ordex.dump_mode = on; CREATE TABLE "Parents" (id int PRIMARY KEY)`)
	client.MustRun("CREATE TABLE children (\n    id numeric,\n    CONSTRAINT a UNIQUE (id),\n    CONSTRAINT b UNIQUE (id)\n);")
	client.MustRun(`ALTER TABLE children ADD CONSTRAINT c FOREIGN KEY (id) REFERENCES "Parents"(id);`)
	client.MustRun(`ALTER TABLE public.children ADD CONSTRAINT d FOREIGN KEY (id) REFERENCES public."Parents"(id) ON DELETE SET NULL DEFERRABLE NOT VALID;`)
	client.Expect("SELECT conname FROM pg_constraint WHERE conrelid = 'children'::regclass ORDER BY 1", "a\nb\nc\nd")
	client.Expect("INSERT INTO children VALUES (1)", "ERROR 23503")
	client.MustRun(`RESET ALL; ALTER TABLE children ADD other_id int REFERENCES "Parents"; DROP TABLE children, "Parents"`)
}
