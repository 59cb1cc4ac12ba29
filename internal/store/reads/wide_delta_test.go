package reads

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/store/layout"
)

const wideRowID = 1000

// newWideDeltaFixture has one row in the delta that is too wide for a shared goroutine.
func newWideDeltaFixture(t *testing.T) *fixture {
	f := newFixture(t, fixtureOptions{rowCount: 20_000, rowsPerFile: 10_000, getText: getShortText, pageCacheBytes: 16 << 20})
	f.db.EnableChunks()
	f.writeDelta(layout.Entry{Key: buildKey(wideRowID), Value: buildValue(wideRowID, strings.Repeat("x", maxSharedEntryBytes)), Timestamp: 1, IsLive: true})
	return f
}

func TestWideDeltaRowBesideUncachedPageIsNoDamage(t *testing.T) {
	for name, items := range map[string][]readwire.Item{"span": {buildSpan(wideRowID, wideRowID+10)}, "points": {buildPoint(1), buildPoint(wideRowID)}} {
		t.Run(name, func(t *testing.T) {
			f := newWideDeltaFixture(t)
			for _, result := range f.readItems(readwire.Header{}, items...) {
				require.Equal(t, readwire.Complete, result.Code)
			}
			require.NoError(t, f.group.GetList().Find(buildKey(0)).File.GetDamage())
		})
	}
}

func TestWideDeltaRowInterruptsNoOtherRequest(t *testing.T) {
	f, settledSpan := newWideDeltaFixture(t), buildSpan(15_000, 15_010)
	f.readItems(readwire.Header{}, settledSpan)
	defer f.occupyCores()()
	f.sendMessages(readwire.MethodRequest, f.buildRequest(readwire.Header{}, 0, buildPoint(wideRowID)), f.buildRequest(readwire.Header{}, 0, settledSpan))
	id, results := f.receiveReply()
	require.Equal(t, f.lastID, id)
	require.Equal(t, readwire.Complete, results[0].Code)
}
