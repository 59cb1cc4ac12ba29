package meta

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

func TestOnlyFailuresStallAnArchiverEarly(t *testing.T) {
	for isReading, expectedChangeCount := range map[bool]int{false: stalledCheckCount, true: readerCheckCount} {
		var stall slotStall
		slot := &metapb.Slot{Kind: metapb.SlotKind_SLOT_KIND_ARCHIVE, Cursor: 7, OwnerId: 1, IsReading: isReading}
		for range 100 {
			require.False(t, stall.recordCheck(slot), "an archiver that keeps its claim is stalled")
		}
		for changeCount := 1; changeCount <= expectedChangeCount; changeCount++ {
			slot.OwnerId++
			require.Equal(t, changeCount == expectedChangeCount, stall.recordCheck(slot), "change %d of the owner, with IsReading %t", changeCount, isReading)
		}
	}
}
