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
