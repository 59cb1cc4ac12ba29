package ddl_test

import (
	"context"
	"io"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/gateway/exec"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
	"ordex.invalid/ordex.git/internal/testing/kvtest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/importer"
)

func TestJoinWithASnapshotFromBeforeThePublicationLeavesNoJob(t *testing.T) {
	t.Parallel()
	c := kvtest.StartCluster(t, 3)
	sqltest.Connect(t, c.DSNs[0]).MustRun("CREATE TABLE orders (id int PRIMARY KEY)")
	client := kvtest.OpenClient(t, c, nil, kv.Config{})
	manager, reader := ddl.NewManager(client, exec.NewMemoryPool(64<<20)), kvtest.BeginReader(t, client)
	schema, err := manager.LoadCatalog(reader.Snapshot())
	require.NoError(t, err)
	table, found := schema.GetTable("orders")
	require.True(t, found)

	input := importer.Input{GetSample: func() []byte { return nil }, Parts: []importer.Part{{Open: func(context.Context) (io.ReadCloser, error) {
		return io.NopCloser(strings.NewReader("1\n")), nil
	}}}}
	_, err = importer.Run(t.Context(), importer.Options{DSNs: c.DSNs, Table: "orders", ConnectionCount: 1}, input)
	require.NoError(t, err)

	_, err = manager.JoinImport(t.Context(), reader, table, 0, 1, &bulkpb.Shard{PartCount: 1})
	kvtest.RequireCode(t, pgerrcode.SerializationFailure, err)
	jobs, err := manager.ListJobs(t.Context())
	require.NoError(t, err)
	for _, job := range jobs {
		require.False(t, job.IsOpen())
	}
}
