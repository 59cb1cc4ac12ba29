package upgrade

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/dump"
)

func TestDefinitionsWithNegativeScaleAreDumped(t *testing.T) {
	c := startLoadedCluster(t, clustertest.Version2Commit)
	sqltest.Connect(t, c.DSNs[0]).MustRun(`CREATE TABLE prices (amount numeric, note text);
		CREATE UNIQUE INDEX ON prices ((amount::numeric(5, -2))) WHERE amount::numeric(6, -1) > 0 AND note <> 'numeric(6, )';
		INSERT INTO prices VALUES (110, '');
		CREATE TABLE fees (amount numeric CHECK (amount::numeric(5, -1) > 0)); CREATE INDEX fees_sum ON fees ((amount::numeric(5, -1) + amount::numeric(5, -2)))`)
	c.restartWithNewBinary()
	var script strings.Builder
	_, err := dump.Write(t.Context(), c.DSNs[0], &script)
	require.NoError(t, err)
	dsn := sqltest.StartCluster(t).DSNs[0]
	_, err = dump.Restore(t.Context(), dsn, strings.NewReader(script.String()), 2)
	require.NoError(t, err)
	target := sqltest.Connect(t, dsn)
	require.Contains(t, target.MustRun("SELECT pg_get_indexdef('fees_sum'::regclass)"), "amount::numeric(5, -1) + amount::numeric(5, -2)")
	// The constraint has lost its scale, and so has never accepted a row.
	target.Expect("INSERT INTO fees VALUES (50)", "ERROR 22P02")
	target.MustRun("ALTER TABLE fees DROP CONSTRAINT fees_amount_check; INSERT INTO fees VALUES (50)")
	target.Expect("INSERT INTO prices VALUES (140, '')", "ERROR 23505")
	target.Expect("INSERT INTO prices VALUES (160, ''), (140, 'numeric(6, )'), (4, ''), (4, '')", "INSERT 0 4")
}
