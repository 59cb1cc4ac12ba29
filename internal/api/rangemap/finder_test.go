package rangemap

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFinderAgreesWithIndex(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawKey := func() []byte {
		key := GetIndexStart(1)
		for range random.IntN(12) {
			key = append(key, []byte{0, 1, 0xff}[random.IntN(3)])
		}
		return key
	}
	for _, rangeCount := range []int{1, 10, 5 * maxChunkLength} {
		edits := []Edit{{Start: GetIndexStart(1), GroupID: 1}}
		for len(edits) < rangeCount {
			edits = append(edits, Edit{Start: drawKey(), GroupID: uint32(len(edits) + 1)})
		}
		SortEdits(edits)
		index := Map{}.Apply(edits).GetIndex(1)
		finder := index.NewFinder()
		recentCount := 0
		for range 5000 {
			keys, groupIDs := [][]byte{drawKey(), drawKey(), drawKey()}, make([]uint32, 3)
			finder.FindGroups(keys, groupIDs)
			for i, key := range keys {
				require.Equal(t, index.FindGroup(key), groupIDs[i], "key %x", key)
			}
			key := drawKey()
			if groupID, found := finder.FindRecentGroup(key); found {
				require.Equal(t, index.FindGroup(key), groupID, "key %x", key)
				recentCount++
			}
		}
		require.Positive(t, recentCount)
	}
}
