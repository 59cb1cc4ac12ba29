package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/storepb"
)

// buildRun returns the writes of a large prepare, with the keys first, first+stride, ...
func buildRun(first, stride int) (writes []storepb.Write) {
	for index := range 2 * maxSmallWrites {
		writes = append(writes, storepb.Write{Kind: storepb.PutNew, Key: buildKey(1, first+index*stride)})
	}
	return writes
}

func TestRunBlocksAndThenConflictsWhateverItsFilter(t *testing.T) {
	rotateFilters := func(count int) func(*testStore) {
		return func(s *testStore) {
			for recent := &s.getGroup(1).recent; count > 0; count-- {
				recent.current.keys.keyCount = generationWords * keysPerFilterWord
				recent.addKeys(newPut(buildKey(2, count), ""))
			}
		}
	}
	for name, disturb := range map[string]func(*testStore){
		"current": rotateFilters(0), "previous": rotateFilters(1), "dropped": rotateFilters(2),
		"restarted": func(s *testStore) {
			group := s.getGroup(1)
			require.NoError(s.t, group.MakeDurable(group.GetAppliedPosition()))
			s.crash()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestStore(t, defaultLimits)
			require.Equal(t, storepb.Code_CODE_OK, s.prepare(1, 1, 1, buildRun(0, 2)...).Code)
			disturb(s)
			require.Equal(t, storepb.Code_CODE_OK, s.prepare(1, 2, 1, buildRun(1001, 2)...).Code)
			requireRefusals := func(expected storepb.Code) {
				require.Equal(t, expected, s.prepare(1, 3, 1, newPut(buildKey(1, 100), "")).Code)
				require.Equal(t, expected, s.prepare(1, 4, 1, buildRun(254, 1)...).Code)
			}
			requireRefusals(storepb.Code_CODE_BLOCKED)
			s.apply(1, CommandResolve, buildResolve(1, 5))
			requireRefusals(storepb.Code_CODE_CONFLICT)
			require.Equal(t, storepb.Code_CODE_OK, s.prepare(1, 5, 1, buildRun(1, 2)...).Code)
		})
	}
}
