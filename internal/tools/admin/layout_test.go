package admin_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metaclient"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/testing/kvtest"
)

func TestLayoutOmitsAnIndexThatIsBeingBuilt(t *testing.T) {
	const tableID, builtIndexID = 1 << 20, 1<<20 + 1
	f, ctx := newFixture(t), t.Context()
	client := metaclient.New(f.newNode())
	defer client.Close()
	reply, err := client.BeginJob(ctx, &metapb.BeginJobRequest{Job: &metapb.Job{
		Kind: metapb.JobKind_JOB_KIND_INDEX, Key: "build", State: metapb.JobState_JOB_STATE_SAMPLING, IndexIds: []uint32{builtIndexID}, TimeoutSeconds: 3600,
	}})
	require.NoError(t, err)
	_, err = client.UpdateJob(ctx, &metapb.UpdateJobRequest{
		JobId: reply.Job.Id, State: metapb.JobState_JOB_STATE_LOADING, SplitKeys: [][]byte{append(rangemap.GetIndexStart(builtIndexID), 1)},
	})
	require.NoError(t, err)
	table := &metapb.Table{Id: tableID, Name: "indexed", Version: 1, Indexes: []*metapb.Index{{Id: tableID}, {Id: builtIndexID}}}
	require.NoError(t, kvtest.CommitWrites(ctx, kvtest.OpenClient(t, f.cluster, nil, kv.Config{}), func(writes *kv.Transaction) {
		writes.SetCatalogChange(&metapb.CatalogChange{Tables: []*metapb.TableChange{{TableId: tableID, Table: table}}})
	}))
	layout, err := f.GetLayout(ctx, "indexed")
	require.NoError(t, err)
	require.Len(t, layout.Indexes, 1)
	require.NoError(t, f.Scatter(ctx, "indexed", nil))
}
