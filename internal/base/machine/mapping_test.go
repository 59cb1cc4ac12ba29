package machine

import (
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func TestPopulatingHugePagesKeepsContents(t *testing.T) {
	memory, err := MapSparseMemory(3 * HugePageBytes)
	require.NoError(t, err)
	defer func() { require.NoError(t, UnmapMemory(memory)) }()
	require.Empty(t, ListHugePages(memory[1:HugePageBytes]))
	pages := ListHugePages(memory[1:])
	require.Len(t, pages, 2)
	for _, page := range pages {
		require.Zero(t, uintptr(unsafe.Pointer(&page[0]))%HugePageBytes)
		page[100_000] = 7
		PopulateHugePage(page)
		require.Equal(t, []byte{0, 7, 0}, page[99_999:100_002])
	}
}
