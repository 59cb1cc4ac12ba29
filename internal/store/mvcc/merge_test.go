package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/store/intents"
)

var settledKey = buildKey(1, 1)

// get returns the value of key at timestamp, or "absent".
func (s *testStore) get(groupID uint32, timestamp uint64, key []byte) string {
	snapshot, unresolved, err := s.getGroup(groupID).OpenSnapshotAt(s.t.Context(), &storepb.SnapshotRef{Timestamp: timestamp, RouteVersion: timestamp})
	require.NoError(s.t, err)
	require.Empty(s.t, unresolved)
	defer snapshot.Close()
	result := "absent"
	require.NoError(s.t, snapshot.Scan(key, append(key, 0xff), func(_, value []byte) bool {
		result = string(value)
		return true
	}))
	return result
}

func newDelete(key []byte) storepb.Write { return storepb.Write{Kind: storepb.Delete, Key: key} }

// newSettledStore has settledKey = "old" in a file of group 1, at watermark 2.
func newSettledStore(t *testing.T) *testStore {
	s := newTestStore(t, intents.DefaultLimits)
	s.commit(1, 2, newPut(settledKey, "old"))
	s.settle(1, 2)
	require.Zero(t, s.countVersions(1))
	return s
}

func TestMergeStopsAtTheLoggedWatermark(t *testing.T) {
	s := newSettledStore(t)
	s.commit(1, 4, newPut(settledKey, "new"))
	s.commit(1, 6, newDelete(settledKey))
	s.settle(1, 3)
	for timestamp, expected := range map[uint64]string{3: "old", 5: "new", 6: "absent"} {
		require.Equal(t, expected, s.get(1, timestamp, settledKey))
	}
	s.settle(1, 6)
	require.Equal(t, "absent", s.get(1, 6, settledKey))
	require.Zero(t, s.countVersions(1))
	require.Equal(t, storepb.Code_CODE_SNAPSHOT_TOO_OLD, s.prepare(1, 9, 5, newPut(settledKey, "late")).Code)
}
