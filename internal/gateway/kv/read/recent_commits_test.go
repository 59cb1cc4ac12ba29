package read

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/base/monotonic"
)

func addTestCommit(recent *recentCommits, timestamp uint64, now monotonic.Instant, prefixHashes ...uint64) {
	prepares := []feed.Prepare{{GroupID: 1, Index: 100 + timestamp}, {GroupID: 2, Index: 200 + timestamp}}
	recent.add(&feed.Commit{Timestamp: timestamp, Prepares: prepares, WrittenPrefixHashes: prefixHashes}, now)
}

func TestRecentCommitsAreSelectedByPrefixGroupViewAndAge(t *testing.T) {
	recent := newRecentCommits()
	addTestCommit(recent, 1, 0, 7, 8)
	addTestCommit(recent, 2, 1, 8)
	listCommits := func(prefixHash uint64, groupID uint32, maxTimestamp uint64, now monotonic.Instant) (commits []readwire.Commit) {
		recent.visitLocked(prefixHash, groupID, maxTimestamp, now, func(commit readwire.Commit) { commits = append(commits, commit) })
		return commits
	}
	first, second := readwire.Commit{GroupID: 2, PrepareIndex: 201, Timestamp: 1}, readwire.Commit{GroupID: 2, PrepareIndex: 202, Timestamp: 2}
	require.Equal(t, []readwire.Commit{first, second}, listCommits(8, 2, 2, 1))
	require.Equal(t, []readwire.Commit{first}, listCommits(7, 2, 2, 1))
	require.Equal(t, []readwire.Commit{first}, listCommits(8, 2, 1, 1))
	require.Equal(t, []readwire.Commit{second}, listCommits(8, 2, 2, recentCommitAge+1))
	require.Empty(t, listCommits(8, 3, 2, 1))
}

func TestRecentCommitsAreBounded(t *testing.T) {
	recent := newRecentCommits()
	for timestamp := range uint64(2 * maxRecentPrefixCount) {
		addTestCommit(recent, timestamp, 0, timestamp, timestamp+1)
	}
	require.Len(t, recent.queue, maxRecentPrefixCount/2)
	addTestCommit(recent, 2*maxRecentPrefixCount, recentCommitAge+1, 1)
	require.Len(t, recent.queue, 1)
	require.Len(t, recent.byPrefix, 1)
}
