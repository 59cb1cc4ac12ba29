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

func TestRecordWatermarkRefusesWhatItForgets(t *testing.T) {
	d := statetest.NewDriver(t, statetest.ListAddresses(1)...)
	longReader, victim, rolledBack := d.Begin(), d.Begin(), d.Begin()
	sent, undated := &metapb.Commit{SentAt: d.GetView().Timestamp}, &metapb.Commit{}
	d.Commit(sent)
	undatedTimestamp := d.Commit(undated).Timestamp
	d.Run(metapb.MethodAbort, &metapb.AbortRequest{Transactions: []*metapb.TransactionRef{victim}}, nil)
	d.Run(metapb.MethodAbort, &metapb.AbortRequest{Transactions: []*metapb.TransactionRef{rolledBack}, IsByOwner: true}, nil)
	for range 2 {
		d.Run(metapb.MethodCollectGarbage, &metapb.CollectGarbageCommand{RecordWatermark: d.GetView().Timestamp}, nil)
	}
	require.Equal(t, 2, d.GetCounts().TransactionRecords)
	require.Equal(t, metapb.Outcome_OUTCOME_TOO_LATE, d.Commit(sent).Outcome)
	// A delayed lock waiter aborts the forgotten commit.
	d.Run(metapb.MethodAbort, &metapb.AbortRequest{Transactions: []*metapb.TransactionRef{sent.Transaction}}, nil)
	require.Equal(t, metapb.Outcome_OUTCOME_TOO_LATE, d.Commit(sent).Outcome)
	require.Equal(t, undatedTimestamp, d.Commit(undated).Timestamp)
	require.Equal(t, metapb.Outcome_OUTCOME_ABORTED, d.Commit(&metapb.Commit{Transaction: victim, SentAt: d.GetView().Timestamp}).Outcome)
	require.Equal(t, metapb.Outcome_OUTCOME_COMMITTED, d.Commit(&metapb.Commit{Transaction: longReader, SentAt: d.GetView().Timestamp}).Outcome)
}
