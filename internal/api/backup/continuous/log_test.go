package continuous

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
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
