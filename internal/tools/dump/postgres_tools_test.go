package dump

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/postgres"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestArchiveOfPgDumpLoads(t *testing.T) {
	t.Parallel()
	sourceDSN, dsn := clustertest.StartPostgres(t).DSN, sqltest.StartCluster(t).DSNs[0]
	sqltest.Connect(t, sourceDSN).MustRun(`CREATE TABLE notes (body text); INSERT INTO notes VALUES ('a'), ('')`)
	binaryDirectory, err := postgres.FindBinaryDirectory()
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "archive")
	for _, command := range [][]string{{"pg_dump", "--format=custom", "--file", path, sourceDSN}, {"pg_restore", "--no-owner", "--dbname", dsn, path}} {
		output, err := exec.CommandContext(t.Context(), filepath.Join(binaryDirectory, command[0]), command[1:]...).CombinedOutput()
		require.NoError(t, err, string(output))
	}
	sqltest.Connect(t, dsn).Expect("SELECT length(body) FROM notes ORDER BY 1", "0\n1")
}

func TestFunctionsOfExtensionsTakeSchema(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun("CREATE TABLE customers (id uuid DEFAULT public.uuid_generate_v4(), token uuid DEFAULT public.gen_random_uuid())")
	client.Expect("INSERT INTO customers DEFAULT VALUES RETURNING id <> token", "t\nINSERT 0 1")
	client.Expect("SELECT adbin FROM pg_attrdef ORDER BY adnum", "uuid_generate_v4()\ngen_random_uuid()")
	client.Expect("SELECT public.lower('A')", "ERROR 42883")
}
