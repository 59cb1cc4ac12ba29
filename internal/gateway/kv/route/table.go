package route

import (
	"slices"
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/api/metaclient"
	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/base/transport"
)

// replicaAvoidanceTime is how long reads prefer other replicas after one has refused a request.
const replicaAvoidanceTime = time.Second

// Health orders stores from the best choice to the worst.
type Health = int32

const (
	Healthy Health = iota
	// Stalled has only just fallen silent, and will probably answer soon.
	Stalled
	Slow
	Unreachable
)

// Store is what the client knows about one store address. It outlives topology changes.
type Store struct {
	// Index is dense, so that per-store scratch space can be a slice.
	Index  int
	Health atomic.Int32
	// withheldShareCount is MaxShareCount minus the shares that the store serves.
	withheldShareCount atomic.Int32
	// ReadPeer carries page reads.
	ReadPeer *transport.Peer
	// WritePeer carries prepares and resolutions, and BulkPeer the large ones and bulk reads.
	WritePeer, BulkPeer *transport.Peer
}

// MaxShareCount is the number of shares into which the replicas of a store are divided.
const MaxShareCount = 8

// GetShareCount returns the number of shares for which the store is a first choice.
func (s *Store) GetShareCount() int32 { return MaxShareCount - s.withheldShareCount.Load() }

// SetShareCount makes the replicas of all but count shares second choices.
func (s *Store) SetShareCount(count int32) { s.withheldShareCount.Store(MaxShareCount - count) }

// Replica is one copy of a group.
type Replica struct {
	Store *Store
	// Mask is the set of this replica alone.
	Mask       ReplicaSet
	shareIndex int32
	// avoidUntil is the instant until which the replica is a second choice, or 0.
	avoidUntil atomic.Int64
}

// Avoid makes reads prefer other replicas for replicaAvoidanceTime.
func (r *Replica) Avoid() { r.avoidUntil.Store(int64(monotonic.Now() + replicaAvoidanceTime)) }

// getPenalty returns 0 for a replica with no known problem, and more for a worse one.
func (r *Replica) getPenalty() int {
	penalty := 2 * int(r.Store.Health.Load())
	if r.shareIndex >= r.Store.GetShareCount() {
		penalty++
	}
	if until := r.avoidUntil.Load(); until != 0 {
		if monotonic.Now() < monotonic.Instant(until) {
			return penalty + 3
		}
		r.avoidUntil.CompareAndSwap(until, 0)
	}
	return penalty
}

// Group lists the replicas of a group in the order in which reads prefer them.
type Group struct {
	Descriptor *metaclient.Group
	Replicas   []Replica
	// spreadOrder has the indexes into Replicas in an order that is the same for all gateways.
	spreadOrder [maxReplicaCount]uint8
	// candidateIDs has the stores that may lead: those of Replicas, and those that a move is adding.
	candidateIDs []uint32
	// storesByID has all stores, since a replica may name a leader that this topology does not list for the group.
	storesByID []*Store
	// leaderStoreID is a hint.
	leaderStoreID       atomic.Uint32
	lastLeaderCheckTime atomic.Int64
}

// ReplicaSet is a set of indexes into Group.Replicas.
type ReplicaSet uint8

const maxReplicaCount = 8

// ChooseReplica returns the index of the best replica outside excluded, or -1.
func (g *Group) ChooseReplica(excluded ReplicaSet) int {
	best, bestPenalty := -1, 0
	for i := range g.Replicas {
		if excluded&(1<<i) != 0 {
			continue
		}
		penalty := g.Replicas[i].getPenalty()
		if penalty == 0 {
			return i
		}
		if best < 0 || penalty < bestPenalty {
			best, bestPenalty = i, penalty
		}
	}
	return best
}

// HasHedgeTarget reports whether a replica outside excluded is worth a hedge, given the health of the overdue store.
// If all are busy, a hedge would add to the queues that delay it (I18).
func (g *Group) HasHedgeTarget(excluded ReplicaSet, overdue Health) bool {
	index := g.ChooseReplica(excluded)
	return index >= 0 && (g.Replicas[index].getPenalty() == 0 || g.Replicas[index].Store.Health.Load() < overdue)
}

// ChooseLatestStore returns the ID of the store that should apply an entry first: the presumed leader, unless that has a known problem.
func (g *Group) ChooseLatestStore() uint32 {
	leaderID := g.leaderStoreID.Load()
	if len(g.Replicas) == 0 {
		return leaderID
	}
	for i := range g.Replicas {
		if replica := &g.Replicas[i]; replica.Store == g.getStore(leaderID) && replica.getPenalty() == 0 {
			return leaderID
		}
	}
	return uint32(slices.Index(g.storesByID, g.Replicas[g.ChooseReplica(0)].Store))
}

// ChooseSpreadReplica is ChooseReplica for a read that would saturate the nearest stores. keyHash picks
// the replica, in any zone, so that the caches of the replicas do not all hold the same rows.
func (g *Group) ChooseSpreadReplica(keyHash uint64, excluded ReplicaSet) int {
	if excluded == 0 && len(g.Replicas) > 0 {
		if index := int(g.spreadOrder[keyHash%uint64(len(g.Replicas))]); g.Replicas[index].getPenalty() == 0 {
			return index
		}
	}
	return g.ChooseReplica(excluded)
}

// getStore returns nil for an unknown ID.
func (g *Group) getStore(storeID uint32) *Store {
	if int(storeID) >= len(g.storesByID) {
		return nil
	}
	return g.storesByID[storeID]
}

// Table is the immutable routing form of one topology.
type Table struct {
	topology *metaclient.Topology
	// timestamp is that of the first view seen with this topology.
	timestamp uint64
	// groups is indexed by group ID, and the others by Store.index.
	groups        []*Group
	GroupsByStore [][]*metaclient.Group
	Stores        []*Store
	// StoreCount counts the stores of the topology. Stores also has former ones.
	StoreCount int
}

// emptyRoute stands for a group that the topology does not list.
var emptyRoute = &Group{}

func (t *Table) GetGroup(groupID uint32) *Group {
	if int(groupID) < len(t.groups) && t.groups[groupID] != nil {
		return t.groups[groupID]
	}
	return emptyRoute
}
