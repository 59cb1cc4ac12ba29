package dump

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestRestoreOfUnqualifiedSystemRelationName(t *testing.T) {
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	client.MustRun(`CREATE TABLE pg_config (id serial PRIMARY KEY, "é" int REFERENCES public.pg_config); CREATE INDEX ON public.pg_config ("é");
		INSERT INTO public.pg_config DEFAULT VALUES; CREATE SEQUENCE pg_cursors; SELECT setval('public.pg_cursors', 5000);
		CREATE TABLE tickets (id int DEFAULT nextval('public.pg_cursors'))`)
	var dump strings.Builder
	_, err := Write(t.Context(), dsn, &dump)
	require.NoError(t, err)
	client.MustRun("DROP TABLE public.pg_config, tickets; DROP SEQUENCE public.pg_cursors")
	unqualified := strings.NewReplacer("public.pg_config", "pg_config", "val('public.", "val('").Replace(dump.String())
	checkLoad := func() {
		client.Expect("INSERT INTO public.pg_config DEFAULT VALUES; SELECT count(*) FROM public.pg_config", "INSERT 0 1\n2")
		client.Expect("INSERT INTO tickets DEFAULT VALUES; SELECT id > 5000 FROM tickets", "INSERT 0 1\nt")
		client.Expect("INSERT INTO public.pg_config VALUES (-1, -2)", "ERROR 23503")
	}
	_, err = Restore(t.Context(), dsn, strings.NewReader(unqualified), 1)
	require.NoError(t, err)
	checkLoad()
	client.MustRun("DROP TABLE public.pg_config, tickets; DROP SEQUENCE public.pg_cursors")
	runPsql(t, dsn, strings.ReplaceAll(unqualified, "sequence('pg_config'", "sequence('public.pg_config'"))
	checkLoad()
}
