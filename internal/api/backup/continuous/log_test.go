package continuous

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
)

func TestRepeatedAttemptLeavesNoSecondCopyOfAPart(t *testing.T) {
	ctx, archive := t.Context(), openTestArchive(t)
	for _, seed := range []byte{1, 1, 1, 2} {
		writer := archive.NewLogWriter(ctx, &LogFile{Progress: &Progress{LogNumber: 1}})
		writer.records = make([]byte, 2*maxInlineBytes)
		_, _ = rand.NewChaCha8([32]byte{seed}).Read(writer.records) // It never fails.
		_, err := writer.Commit(ctx)
		require.NoError(t, err)
	}
	names, err := archive.files.List(ctx, dataDirectory+"/"+formatNumber(0))
	require.NoError(t, err)
	require.Len(t, names, 2)
}

func TestHasChangesAfterIgnoresOnlyEmptyCommits(t *testing.T) {
	ctx, archive := t.Context(), openTestArchive(t)
	// File N has the timestamps from 10 N + 1 to 10 N + 10. The second changes a row, the fourth the catalog, and the sixth starts a chain.
	for number := uint64(1); number <= 7; number++ {
		file := &LogFile{Progress: &Progress{LogNumber: number, ChainStart: 1}, Interval: &metapb.ChangeInterval{After: 10 * number, Through: 10*number + 10}}
		writer := archive.NewLogWriter(ctx, file)
		switch number {
		case 2:
			change := storepb.AppendChange(nil, storepb.Write{Key: []byte("index and key")})
			require.NoError(t, writer.AddRecord(storepb.ChangeRecord{Timestamp: 25, Changes: change}))
		case 4:
			file.Interval.CatalogEdits = []*metapb.CatalogEdit{{Version: 45}}
		case 6, 7:
			file.Progress.ChainStart = 6
		}
		_, err := writer.Commit(ctx)
		require.NoError(t, err)
	}
	for lastNumber, firstUnchangedTimestamp := range map[uint64]uint64{2: 25, 3: 25, 4: 45, 5: 45, 6: 60, 7: 60} {
		last, err := archive.ReadLog(ctx, lastNumber)
		require.NoError(t, err)
		for timestamp := uint64(10); timestamp < 90; timestamp++ {
			hasChanges, err := archive.HasChangesAfter(ctx, last, timestamp)
			require.NoError(t, err)
			require.Equal(t, timestamp < firstUnchangedTimestamp, hasChanges, "file %d, timestamp %d", lastNumber, timestamp)
		}
	}
}
