package importer

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestLargeRowFitsSmallGateway(t *testing.T) {
	t.Parallel()
	f := newFixture(t, sqltest.StartCluster(t, "--memory-limit=128MiB"), "CREATE TABLE @ (id int PRIMARY KEY, content bytea)")
	input, err := f.scanContents(`1,\x` + strings.Repeat("ab", 4_000_000) + "\n")
	require.NoError(t, err)
	_, err = Run(t.Context(), f.options, input)
	require.NoError(t, err)
	f.expect("SELECT length(content) FROM @", "4000000")
}
