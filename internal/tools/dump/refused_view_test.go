package dump

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Release 0.4 accepted and refreshed such a view.
func TestViewWithSideEffectIsRestoredUnpopulated(t *testing.T) {
	client, dsn, text := dumpAndClear(t, `CREATE TABLE orders AS SELECT 1 AS id;
		CREATE MATERIALIZED VIEW report AS SELECT n FROM orders, generate_series(id, length(upper('marker'))) n`, "DROP TABLE orders CASCADE")
	require.Contains(t, text, "upper('marker'")
	text = strings.Replace(text, "upper('marker'", "set_config('search_path', 'app', false", 1)
	_, err := Restore(t.Context(), dsn, strings.NewReader(text), 1)
	require.NoError(t, err)
	client.Expect("TABLE orders; SELECT ispopulated FROM pg_matviews", "1\nf")
	client.Expect("REFRESH MATERIALIZED VIEW report", "ERROR 0A000")
	client.Expect("SET ordex.dump_mode = on; CREATE MATERIALIZED VIEW filled AS SELECT set_config('search_path', 'app', false)", "SET\nERROR 0A000")

	var output strings.Builder
	_, err = Write(t.Context(), dsn, &output)
	require.NoError(t, err)
	require.Contains(t, output.String(), "set_config('search_path', 'app'")
}
