package mvcc

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/store/intents"
	"ordex.invalid/ordex.git/internal/store/rowcache"
)

func TestMissesWarmTheirIndex(t *testing.T) {
	const prefixCount, largePrefix = 400, 100
	s := newTestStore(t, intents.DefaultLimits)
	var writes []storepb.Write
	for number := range 2 * prefixCount {
		writes = append(writes, newPut(buildKey(1, number/2, number%2), fmt.Sprint(number)))
	}
	writes[2*largePrefix+1].Value = make([]byte, rowcache.MaxBodyBytes)
	s.commit(1, 2, writes...)
	for prefix := prefixCount - 1; prefix >= 0; prefix-- {
		require.Len(t, formatEntries(s.read(1, 2, buildPrefixSpan(prefix)).Data), 2)
		require.Equal(t, fmt.Sprint(2*prefix), string(s.read(1, 2, readwire.Item{Start: buildKey(1, prefix, 0)}).Data))
		s.engine.warmer.passes.Wait()
	}
	require.Greater(t, s.reader.Statistics.CacheHitCount, 2*(prefixCount-s.engine.warmer.missCount)-10)
}

func TestLoadedDataIsCachedWithoutReads(t *testing.T) {
	s := newTestStore(t, intents.DefaultLimits)
	var rows, entries []storepb.Write
	for number := range 600 {
		rows, entries = append(rows, newPut(buildKey(1, number), "row")), append(entries, newPut(buildKey(5, number/3, number), ""))
	}
	s.commit(1, 2, append(rows, entries...)...)
	s.engine.warmer.mutex.Lock()
	s.engine.warmer.timer.Reset(0)
	s.engine.warmer.mutex.Unlock()
	require.Eventually(t, func() bool { return s.engine.GetCachedBytes() > 0 }, time.Minute, time.Millisecond)
	s.engine.warmer.passes.Wait()
	require.Equal(t, "row", string(s.read(1, 2, readwire.Item{Start: buildKey(1, 599)}).Data))
	require.Len(t, formatEntries(s.read(1, 2, readwire.Item{Start: buildKey(5, 199), End: encoding.AppendKeyEnd(buildKey(5, 199))}).Data), 3)
	require.Equal(t, 2, s.reader.Statistics.CacheHitCount)

	newInsert := func(key []byte) storepb.Write {
		return storepb.Write{Kind: storepb.Insert, Key: key, Value: []byte("new")}
	}
	s.commit(1, 3, newInsert(buildKey(1, 700)), newInsert(buildKey(5, 199, 700)), newInsert(buildKey(5, 700, 1)), newInsert(buildKey(5, 700, 2)))
	require.Equal(t, "new", string(s.read(1, 3, readwire.Item{Start: buildKey(1, 700)}).Data))
	for prefix, entryCount := range map[int]int{199: 4, 700: 2} {
		item := readwire.Item{Start: buildKey(5, prefix), End: encoding.AppendKeyEnd(buildKey(5, prefix))}
		require.Len(t, formatEntries(s.read(1, 3, item).Data), entryCount)
	}
	require.Equal(t, 5, s.reader.Statistics.CacheHitCount, "new rows are cached too")
	requireCode(t, storepb.Code_CODE_DUPLICATE_KEY, s.prepare(1, 9, 3, newInsert(buildKey(5, 700, 2))))

	cachedBytes := s.engine.GetCachedBytes()
	s.apply(1, CommandFinishMove, &storepb.FinishMoveRequest{Move: &storepb.Move{Id: 1, SourceGroupId: 1, Spans: wholeIndex}, SwitchTimestamp: 4})
	s.engine.warmer.purgeStale()
	require.True(t, 0 < s.engine.GetCachedBytes() && s.engine.GetCachedBytes() < cachedBytes, "only the dropped index is purged")
	require.NoError(t, s.getGroup(1).Wipe())
	s.engine.warmer.purgeStale()
	require.Zero(t, s.engine.GetCachedBytes())
}

func TestCachedRowsSurviveAMoveOutButNotAMoveBack(t *testing.T) {
	s := newTestStore(t, intents.DefaultLimits)
	moved, kept := readwire.Item{Start: buildKey(1, 1)}, readwire.Item{Start: buildKey(2, 1)}
	s.commit(1, 2, newPut(moved.Start, "deleted elsewhere"), newPut(kept.Start, "kept"))
	s.read(1, 2, moved)
	s.read(1, 2, kept)
	s.apply(1, CommandFinishMove, &storepb.FinishMoveRequest{Move: &storepb.Move{Id: 1, SourceGroupId: 1, DestinationGroupId: 2, Spans: wholeIndex}, SwitchTimestamp: 3})
	require.Equal(t, "kept", string(s.read(1, 3, kept).Data))
	require.Equal(t, 1, s.reader.Statistics.CacheHitCount)

	back := &storepb.Move{Id: 2, SourceGroupId: 2, DestinationGroupId: 1, Spans: []*storepb.Span{{Start: moved.Start, End: buildKey(1, 2)}}}
	s.apply(1, CommandImport, &storepb.ImportRequest{Move: back})
	s.apply(1, CommandFinishMove, &storepb.FinishMoveRequest{Move: back, SwitchTimestamp: 9})
	require.Equal(t, readwire.Absent, s.read(1, 9, moved).Code)
}

func TestRowsCachedWhileAGroupIsReplacedAreDropped(t *testing.T) {
	s, point := newTestStore(t, intents.DefaultLimits), readwire.Item{Start: buildKey(1, 1)}
	s.commit(1, 2, newPut(point.Start, "old"))
	group := s.getGroup(1)
	require.NoError(t, group.replaceState(func() error {
		s.engine.warmer.runPass(warmTarget{group, 1, rowcache.KindPoint})
		return s.db.DeleteGroup(1)
	}))
	require.Equal(t, readwire.Absent, s.read(1, 2, point).Code)
}

func TestWarmerSeesAnInsertAtTheStartOfItsNextPrefix(t *testing.T) {
	s := newTestStore(t, intents.DefaultLimits)
	var writes []storepb.Write
	for prefix := range warmStepKeys + 1 {
		writes = append(writes, newPut(buildKey(1, prefix, 5), "old"))
	}
	s.commit(1, 2, writes...)
	target := warmTarget{s.getGroup(1), 1, rowcache.KindSpan}
	next := s.reader.stageIndex(target, buildKey(1), warmStepKeys)
	s.reader.EndBurst()
	s.commit(1, 3, newPut(buildKey(1, warmStepKeys, 4), "new"))
	require.Nil(t, s.reader.stageIndex(target, next, warmStepKeys))
	s.reader.EndBurst()
	require.Len(t, formatEntries(s.read(1, 3, buildPrefixSpan(warmStepKeys)).Data), 2)
	require.Equal(t, 1, s.reader.Statistics.CacheHitCount)
}

// runWarmerStep interleaves a pass of tiny steps with the model's writes, moves and reads. A later
// read publishes what the step has staged.
func (m *model) runWarmerStep() {
	if m.warmStart == nil {
		m.warmTarget = warmTarget{m.leader.getGroup(1 + m.random.Uint32N(2)), modelIndexID, rowcache.Kind(m.random.IntN(2))}
		m.warmStart = buildKey(modelIndexID)
	}
	m.warmStart = m.leader.reader.stageIndex(m.warmTarget, m.warmStart, 1+m.random.IntN(20))
}
