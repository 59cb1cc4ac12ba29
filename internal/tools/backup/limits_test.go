package backup

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestBackupIgnoresDefaultsOfDatabase(t *testing.T) {
	t.Parallel()
	options := Options{DSN: sqltest.StartCluster(t).DSNs[0], Location: t.TempDir()}
	sqltest.Connect(t, options.DSN).MustRun(`CREATE TABLE orders (id int); INSERT INTO orders SELECT generate_series(1, 50000);
		ALTER DATABASE ordex SET statement_timeout = 1; ALTER DATABASE ordex SET default_transaction_read_only = on`)
	_, err := Write(t.Context(), options)
	require.NoError(t, err)
}

func TestBackupRefusesDefinitionsThatNoRestoreCouldCommit(t *testing.T) {
	t.Parallel()
	options := Options{DSN: sqltest.StartCluster(t).DSNs[0], Location: t.TempDir()}
	client := sqltest.Connect(t, options.DSN)
	// A descriptor has six bytes for each of these characters.
	query := "SELECT '" + strings.Repeat("<", 200_000) + "' AS text"
	for i := range 41 {
		client.MustRun(fmt.Sprintf("CREATE VIEW large_%d AS %s", i, query))
	}
	_, err := Write(t.Context(), options)
	require.Equal(t, "54000", sqltest.GetCode(err))
}

func TestBackupIgnoresDefaultRoleOfSuperuser(t *testing.T) {
	t.Parallel()
	options := Options{DSN: sqltest.StartCluster(t).DSNs[0], Location: t.TempDir()}
	sqltest.Connect(t, options.DSN).MustRun("CREATE TABLE orders (id int); CREATE ROLE application; ALTER DATABASE ordex SET role = application")
	_, err := Write(t.Context(), options)
	require.NoError(t, err)
}
