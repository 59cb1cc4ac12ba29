package continuous

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

func TestRunsThatAWriterHasNotExtendedAreIgnored(t *testing.T) {
	progress := &Progress{LogNumber: 1, ChainStart: 1}
	progress.RecordClock(&metapb.ChangeInterval{EndTime: 10})
	require.Len(t, progress.getCurrentRuns(), 1)
	progress.LogNumber++
	require.Empty(t, progress.getCurrentRuns())
	progress.LogNumber++
	progress.RecordClock(&metapb.ChangeInterval{EndTime: 30})
	require.EqualValues(t, 3, progress.getCurrentRuns()[0].FirstLogNumber)
}
