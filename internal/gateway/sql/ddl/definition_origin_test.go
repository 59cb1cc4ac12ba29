package ddl_test

import (
	"testing"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestLayoutOfOldDumpHasNoMeaning(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun("SET application_name = psql; CREATE TABLE parents (id int PRIMARY KEY)")
	client.MustRun("CREATE TABLE events (\n    id numeric,\n    created_at timestamp with time zone DEFAULT ('now'),\n" +
		"    CONSTRAINT a UNIQUE (id),\n    CONSTRAINT b UNIQUE (id)\n);")
	client.Expect("INSERT INTO events DEFAULT VALUES RETURNING created_at < now()", "t\nINSERT 0 1")
	client.Expect("SELECT conname FROM pg_constraint WHERE conrelid = 'events'::regclass", "a")
	client.Expect("ALTER TABLE events ADD CONSTRAINT c FOREIGN KEY (id) REFERENCES parents(id);", "ERROR 42804")
	client.Expect("CREATE TABLE boxes (\n    xmin integer\n);", "ERROR 42701")
	client.MustRun("CREATE VIEW public.report (body) AS SELECT JSON_OBJECT('a': '1'::jsonb);")
	client.Expect("TABLE report", `{"a": 1}`)
}

func TestHandwrittenStatementIsNotTakenForUnmarkedDump(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun("SET application_name = psql")
	for _, statement := range []string{
		"CREATE VIEW report AS SELECT o.j, (1 + 1) AS total, JSON_OBJECT('a': j) FROM (SELECT '1'::jsonb j) o;",
		"CREATE VIEW report AS WITH o AS (SELECT 1.5), p (j) AS (SELECT '1'::jsonb) SELECT JSON_OBJECT('a': j) FROM p;",
		"CREATE VIEW public.report (\"json_object\") AS select json_object('a': '1'::jsonb);",
	} {
		client.MustRun(statement)
		client.Expect("SELECT report.json_object FROM report", `{"a": 1}`)
		client.MustRun("DROP VIEW report")
	}
	for _, element := range []string{
		"id integer primary key", "id integer not null", "id int", "id serial NOT NULL", "at timestamp(3)", "price numeric(5, 2)", "id    integer",
		"id integer GENERATED ALWAYS AS IDENTITY", "CONSTRAINT positive check (true)",
	} {
		client.MustRun("CREATE TABLE events (\n    " + element + ",\n    created_at timestamp with time zone DEFAULT ('now')\n);")
		client.Expect("SELECT count(*) FROM pg_attrdef WHERE pg_get_expr(adbin, adrelid) LIKE '%now%'", "0")
		client.MustRun("DROP TABLE events")
	}
}
