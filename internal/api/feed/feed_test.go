package feed

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/replicationpb"
)

type recordingObserver struct{ commits, gaps []uint64 }

func (o *recordingObserver) ObserveCommit(commit *Commit) {
	if slices.Equal(commit.WrittenIndexIDs, []uint32{7}) && commit.WrittenPrefixHashes[0] == commit.Timestamp && len(commit.Prepares) == 1 {
		o.commits = append(o.commits, commit.Timestamp)
	}
}

func (o *recordingObserver) ObserveGap(timestamp uint64) { o.gaps = append(o.gaps, timestamp) }

// source is the sending side, with one group.
type source struct {
	view View
	log  *Log
}

func newSource(t testing.TB) *source {
	s := &source{view: NewView(), log: NewLog(1)}
	s.view.Timestamp = 1
	require.NoError(t, s.view.Apply(&metapb.Update{Groups: []*replicationpb.GroupRecord{{Id: 1}}}))
	return s
}

func (s *source) commit(hashCount int) {
	s.view.Timestamp++
	s.view.Topology.RaiseRequired(1, 1, s.view.Timestamp)
	s.log.AddCommit(s.view.Timestamp, &metapb.Commit{
		Positions:           []*metapb.Position{{GroupId: 1, Term: 1, Index: s.view.Timestamp}},
		WrittenIndexIds:     []uint32{7},
		WrittenPrefixHashes: slices.Repeat([]uint64{s.view.Timestamp}, hashCount),
	})
}

func (s *source) buildReply(t testing.TB, since uint64) []byte {
	reply, isIncremental := s.log.AppendReply(nil, since, &s.view, 9)
	if !isIncremental {
		var err error
		reply, err = AppendCompleteReply(nil, &s.view, 9)
		require.NoError(t, err)
	}
	return reply
}

func TestOverlappingRepliesDeliverEachCommitOnce(t *testing.T) {
	s, observer := newSource(t), &recordingObserver{}
	follower := NewFollower(observer)
	require.NoError(t, follower.ApplyReply(s.buildReply(t, 0)))
	s.commit(1)
	older := s.buildReply(t, 1)
	s.commit(1)
	for _, reply := range [][]byte{older, s.buildReply(t, 1), older} {
		require.NoError(t, follower.ApplyReply(reply))
	}
	require.Equal(t, &recordingObserver{commits: []uint64{2, 3}, gaps: []uint64{1}}, observer)
	require.EqualValues(t, 3, follower.GetView().Timestamp)
}

func TestLogIsBoundedAndLaggingFollowersSeeAGap(t *testing.T) {
	s, current, lagging := newSource(t), &recordingObserver{}, &recordingObserver{}
	followers := []*Follower{NewFollower(current), NewFollower(lagging)}
	require.NoError(t, followers[1].ApplyReply(s.buildReply(t, 0)))
	const commitCount, hashCount = 500, 10_000
	for range commitCount {
		require.NoError(t, followers[0].ApplyReply(s.buildReply(t, followers[0].GetView().Timestamp)))
		s.commit(hashCount)
		byteCount := len(s.log.current.data)
		for _, closed := range s.log.closed {
			byteCount += len(closed.data)
		}
		require.Less(t, byteCount, maxLogBytes+9*hashCount)
	}
	group := followers[1].GetView().Topology.GetGroup(1)
	for _, follower := range followers {
		require.NoError(t, follower.ApplyReply(s.buildReply(t, follower.GetView().Timestamp)))
	}
	require.Len(t, current.commits, commitCount)
	require.Equal(t, &recordingObserver{gaps: []uint64{1, commitCount + 1}}, lagging)
	_, index := group.GetRequired()
	require.EqualValues(t, commitCount+1, index, "a group from an earlier view must see the new required position")
}

func TestRepliesSpanSegments(t *testing.T) {
	const commitCount, hashCount = 20, segmentBytes / 8 / 3
	s := newSource(t)
	var followers []*Follower
	var observers []*recordingObserver
	var timestamps []uint64
	for range commitCount {
		observer := &recordingObserver{}
		follower := NewFollower(observer)
		require.NoError(t, follower.ApplyReply(s.buildReply(t, 0)))
		s.commit(hashCount)
		followers, observers, timestamps = append(followers, follower), append(observers, observer), append(timestamps, s.view.Timestamp)
	}
	require.Greater(t, len(s.log.closed), 2)
	for index, follower := range followers {
		since := timestamps[index] - 1
		require.NoError(t, follower.ApplyReply(s.buildReply(t, since)))
		require.Equal(t, &recordingObserver{commits: timestamps[index:], gaps: []uint64{since}}, observers[index])
	}
}

func FuzzApplyReply(f *testing.F) {
	s := newSource(f)
	s.commit(2)
	f.Add(s.buildReply(f, 1))
	f.Add(s.buildReply(f, 1)[:30])
	f.Fuzz(func(t *testing.T, reply []byte) {
		follower := NewFollower(nil)
		if before := follower.GetView(); follower.ApplyReply(reply) != nil {
			require.Same(t, before, follower.GetView())
		}
	})
}

func TestCompleteViewRetiresTheGroupsAndStoresThatItLacks(t *testing.T) {
	discarded, recovered, follower := newSource(t), newSource(t), NewFollower(nil)
	require.NoError(t, discarded.view.Apply(&metapb.Update{
		Groups: []*replicationpb.GroupRecord{{Id: 2, StoreIds: []uint32{4}}}, Stores: []*metapb.Store{{Id: 4, Live: true}},
	}))
	require.NoError(t, follower.ApplyReply(discarded.buildReply(t, 0)))
	recovered.commit(1)
	require.NoError(t, follower.ApplyReply(recovered.buildReply(t, 0)))
	topology := follower.GetView().Topology
	require.Equal(t, []*Group{topology.GetGroup(1)}, topology.ListGroups())
	require.True(t, topology.GetGroup(2).IsDropped)
	require.False(t, topology.GetStore(4).Live)
}
