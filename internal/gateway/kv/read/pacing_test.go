package read

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWritersArePacedOnlyBesideManyReads(t *testing.T) {
	client := &Client{}
	writer, reader := client.NewReader(), client.NewReader()
	for _, readsPerCommit := range []int{0, 20, 4, 12, 1} {
		for range 200 {
			for range readsPerCommit {
				reader.recordRead()
			}
			writer.recordWrite()
			// This read precedes the first write of the next transaction.
			writer.recordRead()
		}
		require.Equal(t, readsPerCommit < readMostlyRatio, writer.isUrgent(), "readsPerCommit=%d", readsPerCommit)
		require.False(t, reader.isUrgent())
	}
	for range readMostlyRatio {
		writer.recordRead()
	}
	require.False(t, writer.isUrgent(), "the session has stopped writing")
}
