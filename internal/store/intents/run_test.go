package intents

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/storepb"
)

// buildRun returns the writes of a large prepare, with the keys first, first+stride, ...
func buildRun(first, stride int) (writes []storepb.Write) {
	for index := range 2 * MaxSmallWrites {
		writes = append(writes, storepb.Write{Kind: storepb.PutNew, Key: buildKey(1, first+index*stride)})
	}
	return writes
}

func TestRunBlocksAndThenConflictsWhateverItsFilter(t *testing.T) {
	rotateFilters := func(count int) func(*testGroup) {
		return func(s *testGroup) {
			for recent := &s.table.recent; count > 0; count-- {
				recent.current.keys.keyCount = generationWords * keysPerFilterWord
				recent.addKeys(newPut(buildKey(2, count), ""))
			}
		}
	}
	for name, disturb := range map[string]func(*testGroup){
		"current": rotateFilters(0), "previous": rotateFilters(1), "dropped": rotateFilters(2),
		"restarted": (*testGroup).crash,
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestGroup(t, DefaultLimits)
			require.Equal(t, storepb.Code_CODE_OK, s.applyPrepare(buildPrepare(1, 1, buildRun(0, 2)...)).GetCode())
			disturb(s)
			require.Equal(t, storepb.Code_CODE_OK, s.applyPrepare(buildPrepare(2, 1, buildRun(1001, 2)...)).GetCode())
			requireRefusals := func(expected storepb.Code) {
				require.Equal(t, expected, s.applyPrepare(buildPrepare(3, 1, newPut(buildKey(1, 100), ""))).GetCode())
				require.Equal(t, expected, s.applyPrepare(buildPrepare(4, 1, buildRun(254, 1)...)).GetCode())
			}
			requireRefusals(storepb.Code_CODE_BLOCKED)
			s.resolveFully(1, 5)
			requireRefusals(storepb.Code_CODE_CONFLICT)
			require.Equal(t, storepb.Code_CODE_OK, s.applyPrepare(buildPrepare(5, 1, buildRun(1, 2)...)).GetCode())
		})
	}
}

func TestRecentWritesNeverHideANewerVersion(t *testing.T) {
	const generationKeys = generationWords * keysPerFilterWord
	const keyCount = 3 * generationKeys
	var recent recentWrites
	getKey := func(number uint64) []byte { return binary.BigEndian.AppendUint64(nil, number) }
	for timestamp := uint64(1); timestamp <= keyCount; timestamp++ {
		recent.addCommit(recent.addKeys(storepb.Write{Key: getKey(timestamp)}), timestamp)
	}
	falsePositiveCount := 0
	for timestamp := uint64(1); timestamp <= keyCount; timestamp += 97 {
		require.True(t, recent.mayHaveNewer(getKey(timestamp), timestamp-1))
		if recent.mayHaveNewer(getKey(keyCount+timestamp), generationKeys) {
			falsePositiveCount++
		}
	}
	require.Less(t, falsePositiveCount, keyCount/97/50)
	recent.releaseFilters()
	require.True(t, recent.mayHaveNewer(getKey(keyCount), keyCount-1))
}
