package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestImportBackupAndRestoreCommands(t *testing.T) {
	t.Parallel()
	c, directory := sqltest.StartCluster(t), t.TempDir()
	dsn, path := "--dsn="+c.DSNs[0], filepath.Join(directory, "users.tsv")
	client := sqltest.Connect(t, c.DSNs[0])
	client.MustRun("CREATE TABLE users (id int PRIMARY KEY, name text)")
	require.NoError(t, os.WriteFile(path, []byte("name\tid\nfirst\t1\n\"\"\t2\n"), 0o600))

	_, errorOutput, err := runOrdex(t, "import", dsn, "--table=users", path)
	require.Error(t, err)
	require.Contains(t, errorOutput, "users.tsv, line 1")
	require.Contains(t, errorOutput, "another delimiter")
	output := requireOrdex(t, "import", dsn, "--table=public.users", "--header", `--delimiter=\t`, "--columns=name,id", "--force-null=name", path)
	require.Contains(t, output, "Imported 2 rows")

	client.MustRun("TRUNCATE users")
	requireOrdex(t, "import", dsn, "--table=users", "--header", "--force-null=name", path)

	requireOrdex(t, "backup", dsn, "--to", directory)
	requireOrdex(t, "restore", dsn, "--from", directory, "--table=users", "--as=restored")
	client.Expect("SELECT * FROM restored ORDER BY id", "1|first\n2|NULL")
	require.Regexp(t, `import +users +2 .* succeeded`, requireOrdex(t, "admin", "status", "--data-dir", c.DataDirectory))
}
