package upgrade

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/dump"
)

func TestIndexWithNegativeScaleIsDumped(t *testing.T) {
	c := startLoadedCluster(t)
	sqltest.Connect(t, c.DSNs[0]).MustRun(`CREATE TABLE prices (amount numeric, note text);
		CREATE UNIQUE INDEX ON prices ((amount::numeric(5, -2))) WHERE amount::numeric(6, -1) > 0 AND note <> 'numeric(6, )';
		INSERT INTO prices VALUES (110, '')`)
	c.restartInTurn(c.newBinary, c.Gateways[0])
	var script strings.Builder
	_, err := dump.Write(t.Context(), c.DSNs[0], &script)
	require.NoError(t, err)
	dsn := sqltest.StartCluster(t).DSNs[0]
	_, err = dump.Restore(t.Context(), dsn, strings.NewReader(script.String()), 2)
	require.NoError(t, err)
	target := sqltest.Connect(t, dsn)
	target.Expect("INSERT INTO prices VALUES (140, '')", "ERROR 23505")
	target.Expect("INSERT INTO prices VALUES (160, ''), (140, 'numeric(6, )'), (4, ''), (4, '')", "INSERT 0 4")
}
