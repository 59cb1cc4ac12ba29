package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/meta/state/statetest"
)

func TestOneCollectionExaminesBoundedRecords(t *testing.T) {
	d := statetest.NewDriver(t, statetest.ListAddresses(1)...)
	// The group never resolves the first 25 commits, so their records stay.
	for range 25 {
		d.Commit(&metapb.Commit{Positions: []*metapb.Position{{GroupId: 1, Term: statetest.Term, Index: 1}}})
	}
	for range 21 {
		d.Commit(&metapb.Commit{})
	}
	var recordCounts []int
	for next := (&metapb.RecordCursor{}); recordCounts == nil || next.Timestamp != 0; {
		d.Run(metapb.MethodCollectGarbage, &metapb.CollectGarbageCommand{GcWatermark: d.GetView().Timestamp, MaxRecordCount: 10, Start: next}, next)
		recordCounts = append(recordCounts, d.GetCounts().TransactionRecords)
	}
	require.Equal(t, []int{46, 46, 41, 31, 25}, recordCounts)
}
