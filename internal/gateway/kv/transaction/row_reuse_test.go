package transaction_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/testing/kvtest"
)

func (f writeFixture) testRestartSendsOnlyChangedRows(t *testing.T) {
	const rowCount, changedID = 3000, 1234
	rows, entries := kvtest.CreateIndex(t, f.client), kvtest.CreateIndex(t, f.client)
	writes := f.client.BeginTransaction(kvtest.BeginReader(t, f.client))
	// runAttempt returns the number of rows that it has buffered.
	runAttempt := func(expected error, omittedID int) (bufferedCount int) {
		writes.BeginStatement(kv.Statement{IsRestartable: true, MayChangeSnapshot: true, RowIndexID: uint32(rows), MaxRowDigestBytes: 1 << 20})
		for id := range rowCount {
			sizeBytes := writes.GetSizeBytes()
			if id != omittedID {
				writes.Put(rows.MakeKey(id), make([]byte, 2000))
				writes.WriteUnlocked(storepb.PutNew, entries.MakeKey(id), []byte("entry"))
				writes.EndRow()
			}
			if writes.GetSizeBytes() > sizeBytes {
				bufferedCount++
			}
			require.NoError(t, writes.FlushIfFull(t.Context()))
		}
		require.ErrorIs(t, writes.EndStatement(t.Context()), expected)
		if expected != nil {
			require.NoError(t, writes.RestartStatement(t.Context()))
			writes.MoveTo(kvtest.BeginReader(t, f.client))
		}
		return bufferedCount
	}
	require.NoError(t, kvtest.CommitWrites(t.Context(), f.client, func(w *kv.Transaction) {
		w.Put(rows.MakeKey(changedID), []byte("changed"))
		w.Put(rows.MakeKey(rowCount-1), []byte("changed"))
	}))
	require.Equal(t, rowCount, runAttempt(kv.ErrRestartStatement, -1))
	require.Equal(t, 1, runAttempt(nil, changedID))
	require.NoError(t, writes.Commit(t.Context()))
	kvtest.RequireValues(t, kvtest.BeginReader(t, f.client), []string{"changed", "", "entry", "entry"},
		rows.MakeKey(changedID), entries.MakeKey(changedID), entries.MakeKey(changedID+1), entries.MakeKey(rowCount-1))
}
