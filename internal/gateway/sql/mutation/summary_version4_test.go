package mutation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

func newInsertOnlyDefinition(tableID uint32) catalog.PublishedDefinition {
	table := &catalog.Table{}
	table.ID = tableID
	return catalog.PublishedDefinition{Table: table, Memberships: []catalog.Membership{{Operations: []catalog.Operation{catalog.PublishInsert}}}}
}

func TestSummariesShareTheLimitOfKeyHashes(t *testing.T) {
	var summaries Summaries
	for tableID := range uint32(2) {
		index := summaries.BeginStatement(newInsertOnlyDefinition(tableID))
		for range maxKeyHashCount - 1 {
			summaries.addKey(&summaries.List[index], catalog.PublishInsert, nil)
		}
	}
	require.Empty(t, summaries.List[0].UnrecordedOperations)
	require.Equal(t, []catalog.Operation{catalog.PublishInsert}, summaries.List[1].UnrecordedOperations)
	require.Len(t, summaries.List[1].RowChanges, 1)
	for range 10 {
		summaries.addKey(&summaries.List[1], catalog.PublishDelete, nil)
		summaries.addKey(&summaries.List[1], catalog.PublishInsert, nil)
	}
	expected := []catalog.Operation{catalog.PublishInsert, catalog.PublishDelete, catalog.PublishDelete, catalog.PublishInsert}
	require.Equal(t, expected, summaries.List[1].UnrecordedOperations)
}

func TestStatementsShareTheSummaryOfTheirTable(t *testing.T) {
	var summaries, savepoint Summaries
	definitions := []catalog.PublishedDefinition{newInsertOnlyDefinition(1), newInsertOnlyDefinition(2)}
	for statement := range 100 {
		savepoint = summaries
		index := summaries.BeginStatement(definitions[statement%2])
		summaries.addKey(&summaries.List[index], catalog.PublishInsert, nil)
	}
	require.Len(t, summaries.List, 2)
	require.Len(t, summaries.List[1].RowChanges, 50)
	require.Len(t, savepoint.List[1].RowChanges, 49)
	summaries.AddTruncation(definitions[0])
	require.Equal(t, 3, summaries.BeginStatement(definitions[0]))
}
