package mvcc

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/store/intents"
)

// A queue loses rows near its head, and some return. Scans at recent and older timestamps must not notice the cache.
func TestScansPastDeletedSpansMatchTheHistory(t *testing.T) {
	const keyCount = 3000
	for seed := range uint64(4) {
		random, s := rand.New(rand.NewPCG(seed, 0)), newTestStore(t, intents.DefaultLimits)
		// history has the live keys at each timestamp.
		history, watermark, maxSpanCount := [][]bool{nil, make([]bool, keyCount)}, 2, 0
		change := func(first, end int, isLive bool) {
			state := slices.Clone(history[len(history)-1])
			var writes []storepb.Write
			for id := first; id < min(end, keyCount); id++ {
				if state[id] = isLive; isLive {
					writes = append(writes, newPut(buildKey(1, int(seed%2)*id, id), "job"))
				} else {
					writes = append(writes, storepb.Write{Kind: storepb.Delete, Key: buildKey(1, int(seed%2)*id, id)})
				}
			}
			s.commit(1, uint64(len(history)), writes...)
			history = append(history, state)
		}
		change(0, keyCount, true)
		s.settle(1, 2)
		for head := 1; head < keyCount; head += 10 {
			switch first := random.IntN(head); random.IntN(40) {
			case 0:
				watermark += random.IntN(len(history) - watermark)
				s.settle(1, uint64(watermark))
			case 1, 2, 3, 4:
				change(first, first+1+random.IntN(2), true)
			case 5:
				change(0, head, false)
			default:
				change(max(head-random.IntN(60), 0), head+10, false)
			}
			for range 4 {
				timestamp, first := max(len(history)-1-random.IntN(3)*random.IntN(10), watermark), random.IntN(2)*random.IntN(head)
				var expected []string
				for id := first; id < keyCount && len(expected) < 30; id++ {
					if history[timestamp][id] {
						expected = append(expected, formatEntry(buildKey(1, int(seed%2)*id, id), []byte("job")))
					}
				}
				item := readwire.Item{Start: buildKey(1, int(seed%2)*first, first), End: buildKey(1, int(seed%2)*keyCount, keyCount), RowLimit: 30}
				require.Equal(t, expected, formatEntries(s.read(1, uint64(timestamp), item).Data), fmt.Sprint("seed ", seed, ", timestamp ", timestamp))
			}
			maxSpanCount = max(maxSpanCount, len(s.getGroup(1).deletedSpans.ListOverlapping(buildKey(1), buildKey(2))))
		}
		require.Greater(t, maxSpanCount, 5)
	}
}
