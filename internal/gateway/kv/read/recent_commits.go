package read

import (
	"slices"
	"sync"
	"time"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/gateway/kv/cache"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

const (
	// recentCommitAge covers the time until all replicas have resolved a commit: the resolver's pacedResolveDelay, two
	// ticks until a leader logs the resolution, and one until its followers apply it.
	recentCommitAge = 700 * time.Millisecond
	// maxRecentPrefixCount bounds the prefixes of all recent commits, and maxCommitsPerPrefix one lookup.
	maxRecentPrefixCount = 1 << 15
	maxCommitsPerPrefix  = 16
)

// commitObserver passes meta's commit order to the parts of a client that follow it.
type commitObserver struct {
	*cache.Cache
	recent *recentCommits
}

func (o commitObserver) ObserveCommit(commit *feed.Commit) {
	o.Cache.ObserveCommit(commit.Timestamp, commit.WrittenIndexIDs, commit.WrittenPrefixHashes)
	o.recent.add(commit, monotonic.Now())
}

type recentCommit struct {
	feed.Commit
	expiryTime monotonic.Instant
}

// recentCommits lists, by key prefix, the commits whose intents may be unresolved. A read request names
// those of its items, which spares the store a call to meta (I4). A missing commit only costs that call.
type recentCommits struct {
	mutex sync.RWMutex
	// queue and the lists of byPrefix are in commit order.
	queue       []*recentCommit
	byPrefix    map[uint64][]*recentCommit
	prefixCount int
}

func newRecentCommits() *recentCommits { return &recentCommits{byPrefix: map[uint64][]*recentCommit{}} }

func (r *recentCommits) add(commit *feed.Commit, now monotonic.Instant) {
	if len(commit.WrittenPrefixHashes) == 0 {
		return
	}
	added := &recentCommit{expiryTime: now + recentCommitAge, Commit: feed.Commit{
		Timestamp: commit.Timestamp, Prepares: slices.Clone(commit.Prepares), WrittenPrefixHashes: slices.Clone(commit.WrittenPrefixHashes),
	}}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.queue, r.prefixCount = append(r.queue, added), r.prefixCount+len(added.WrittenPrefixHashes)
	for _, hash := range added.WrittenPrefixHashes {
		r.byPrefix[hash] = append(r.byPrefix[hash], added)
	}
	for r.prefixCount > maxRecentPrefixCount || len(r.queue) > 0 && r.queue[0].expiryTime < now {
		r.removeOldestLocked()
	}
}

func (r *recentCommits) removeOldestLocked() {
	hashes := r.queue[0].WrittenPrefixHashes
	r.queue, r.prefixCount = r.queue[1:], r.prefixCount-len(hashes)
	for _, hash := range hashes {
		if rest := r.byPrefix[hash][1:]; len(rest) > 0 {
			r.byPrefix[hash] = rest
		} else {
			delete(r.byPrefix, hash)
		}
	}
}

// visitLocked visits the recent commits up to maxTimestamp that wrote a prefix and prepared in a group.
func (r *recentCommits) visitLocked(prefixHash uint64, groupID uint32, maxTimestamp uint64, now monotonic.Instant, visit func(readwire.Commit)) {
	commits := r.byPrefix[prefixHash]
	for _, commit := range commits[max(len(commits)-maxCommitsPerPrefix, 0):] {
		for _, prepare := range commit.Prepares {
			if prepare.GroupID == groupID && commit.Timestamp <= maxTimestamp && commit.expiryTime >= now {
				visit(readwire.Commit{GroupID: groupID, PrepareIndex: prepare.Index, Timestamp: commit.Timestamp})
			}
		}
	}
}

// addressedCommit is a commit that the request to store will name.
type addressedCommit struct {
	store *route.Store
	readwire.Commit
}

// collectCommits finds the recent commits of members. It omits those after the view, whose prepares the
// request does not require: a replica of an earlier epoch may have another entry at such an index.
func (r *requestBuilder) collectCommits(members []member) {
	if r.batch.options.Bulk {
		// Its items have no prefix hashes.
		return
	}
	recent, now := r.batch.reader.client.recentCommits, monotonic.Now()
	recent.mutex.RLock()
	defer recent.mutex.RUnlock()
	if len(recent.queue) == 0 {
		return
	}
	hotCache, priorTimestamp := r.batch.reader.client.cache, recent.queue[0].Timestamp-1
	for _, m := range members {
		prefixHash := r.batch.items[m.itemIndex].prefixHash
		// The lookup in the hot cache has just loaded what this reads, unlike the map.
		if hotCache.IsUnchanged(r.indexID, prefixHash, priorTimestamp) {
			continue
		}
		recent.visitLocked(prefixHash, m.groupID, r.view.Timestamp, now, func(commit readwire.Commit) {
			r.commits = append(r.commits, addressedCommit{m.replica.Store, commit})
		})
	}
}
