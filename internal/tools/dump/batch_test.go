package dump

import (
	"bufio"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBatchDoesNotStartWithByteOrderMark(t *testing.T) {
	r := &restorer{input: bufio.NewReader(strings.NewReader("\ufeffa\n\ufeffb\n" + endOfDataLine))}
	batch, _, err := r.readBatch()
	require.NoError(t, err)
	require.Equal(t, "\\\ufeffa\n\ufeffb\n", string(batch))
}
