// Package importtest runs import jobs for the tests of other packages.
package importtest

import (
	"context"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/tools/cluster"
	"ordex.invalid/ordex.git/internal/tools/importer"
)

// Import runs an import job whose input is text, in the text format of COPY.
func Import(t *testing.T, c *cluster.Cluster, tableName, text string) error {
	input := importer.Input{GetSample: func() []byte { return nil }, Parts: []importer.Part{{Open: func(context.Context) (io.ReadCloser, error) {
		return io.NopCloser(strings.NewReader(text)), nil
	}}}}
	_, err := importer.Run(t.Context(), importer.Options{DSNs: c.DSNs, Table: tableName, ConnectionCount: 1}, input)
	return err
}

// MustImport is Import for input that is valid.
func MustImport(t *testing.T, c *cluster.Cluster, tableName, text string) {
	require.NoError(t, Import(t, c, tableName, text))
}
