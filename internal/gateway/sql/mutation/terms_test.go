package mutation_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/mutation"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/plannertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

// termCountingSink counts only the entries without a lock, which include those of terms.
type termCountingSink struct {
	mutation.Sink
	entryCount int
}

func (s *termCountingSink) WriteUnlocked(storepb.WriteKind, []byte, []byte) { s.entryCount++ }
func (*termCountingSink) Insert(_, _ []byte)                                {}
func (*termCountingSink) Put(_, _ []byte)                                   {}
func (*termCountingSink) Delete([]byte)                                     {}

func newTaggedTable(t *testing.T) *catalog.Table {
	table, _ := plannertest.NewCatalog(t, 1, "CREATE TABLE notes (id int PRIMARY KEY, tags int[]); CREATE INDEX ON notes (tags)").GetTable("notes")
	table.Indexes[1].IsInverted = true
	table.BuildLayouts()
	return table
}

func newTaggedRow(id int64, tagCount int) []types.Datum {
	tags := make([]types.Datum, tagCount)
	for index := range tags {
		tags[index] = types.NewInt(int64(index))
	}
	return []types.Datum{types.NewInt(id), types.NewArray(tags)}
}

// limitedHost refuses an estimate above limitBytes.
type limitedHost struct {
	exhaustedHost
	limitBytes int
}

func (h limitedHost) ReserveWrites(pendingBytes int) error {
	if pendingBytes > h.limitBytes {
		return errNoMemory
	}
	return nil
}

func TestUpdateOfFewTermsDoesNotReserveAllEntries(t *testing.T) {
	table, sink := newTaggedTable(t), &termCountingSink{}
	writer := mutation.Writer{Sink: sink}
	writer.SetHost(limitedHost{limitBytes: 2 << 20})
	require.NoError(t, writer.UpdateRow(table, newTaggedRow(1, 20_000), newTaggedRow(1, 20_001)))
	require.Equal(t, 1, sink.entryCount)
	require.ErrorIs(t, writer.UpdateRow(table, newTaggedRow(1, 20_000), newTaggedRow(2, 20_001)), errNoMemory)
	require.ErrorIs(t, writer.UpdateRow(table, newTaggedRow(1, 10), newTaggedRow(1, 40_000)), errNoMemory)
}

func TestManyTermsAreReservedBeforeTheirEntries(t *testing.T) {
	table, small, large := newTaggedTable(t), newTaggedRow(1, 10), newTaggedRow(1, 20_000)
	sink := &termCountingSink{}
	writer := mutation.Writer{Sink: sink}
	writer.SetHost(exhaustedHost{})
	require.ErrorIs(t, writer.InsertRow(table, large), errNoMemory)
	require.ErrorIs(t, writer.UpdateRow(table, small, large), errNoMemory)
	require.ErrorIs(t, writer.UpdateRow(table, large, small), errNoMemory)
	require.ErrorIs(t, writer.DeleteRow(table, large), errNoMemory)
	require.Zero(t, sink.entryCount)

	require.NoError(t, writer.DeleteRow(table, small))
	require.Equal(t, 11, sink.entryCount)
}

// The estimate of the update exceeds the pool, but few of its terms change.
func TestEstimateOfTermsDoesNotRefuseRowThatFits(t *testing.T) {
	client := sqltest.Connect(t, sqltest.StartCluster(t, "--memory-limit=128MiB").DSNs[0])
	client.MustRun("CREATE TABLE notes (id int PRIMARY KEY, tags int[]); CREATE INDEX ON notes USING gin (tags)")
	client.MustRun("INSERT INTO notes SELECT 1, array_agg(tag % 5000) FROM generate_series(1, 300000) tag")
	client.Expect("UPDATE notes SET tags = tags || ARRAY[-1]", "UPDATE 1")
	client.Expect("SELECT id FROM notes WHERE tags @> ARRAY[-1, 0, 4999]", "1")
	client.Expect("DELETE FROM notes", "DELETE 1")
}
