package replication

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"golang.org/x/time/rate"

	"ordex.invalid/ordex.git/internal/base/varint"
	"ordex.invalid/ordex.git/internal/base/wait"
)

// A node that is slow to reach, or that is short of CPU, slows all writes of the groups that it leads. Each node
// pings the nodes that it shares a group with: one per round in turn, or all while one looks slow.
// Its latency is its best round trip, which is high only if the cause is on its own side.
const (
	// The interval is random, so that the pings do not keep one phase of a periodic stall.
	minPingInterval         = 150 * time.Millisecond
	maxPingInterval         = 350 * time.Millisecond
	pingTimeout             = 3 * time.Second
	relaySuggestionInterval = 2 * time.Second
	// roundTripSampleCount is the number of samples whose median is a round trip time.
	roundTripSampleCount = 7

	minSlowLatency    = 30 * time.Millisecond
	slowLatencyFactor = 4
	// minFasterCount lets the reports of the others arrive when the whole network slows down.
	minFasterCount = 5
	// recoveryDelay is how long a node that was slow gets no leadership.
	recoveryDelay = 10 * time.Second
)

// IsMuchSlower reports whether a node with latency is slow beside one with usualLatency.
func IsMuchSlower(latency, usualLatency time.Duration) bool {
	return latency > max(minSlowLatency, slowLatencyFactor*usualLatency)
}

// nodeLatency is what a Host knows of another node.
type nodeLatency struct {
	samples     [roundTripSampleCount]time.Duration
	sampleCount int
	pingedAt    time.Time
	// unansweredSince is the first ping after the last answer, or zero.
	unansweredSince time.Time
	// reportedRoundTrip is the other node's measurement of the link. A stalled process sends only while it
	// runs, so its own measurement can miss the stalls.
	reportedRoundTrip, reportedLatency time.Duration
	// fasterCount counts the consecutive updates at which the node was much faster than this one.
	fasterCount int
	slowAt      time.Time
}

func (n *nodeLatency) getRoundTrip() time.Duration {
	sorted := n.samples
	slices.Sort(sorted[:])
	return sorted[roundTripSampleCount/2]
}

func (n *nodeLatency) isSilentFor(duration time.Duration) bool {
	return !n.unansweredSince.IsZero() && time.Since(n.unansweredSince) > duration
}

func (n *nodeLatency) isCurrent() bool {
	return n.sampleCount >= roundTripSampleCount && !n.isSilentFor(pingTimeout)
}

func (n *nodeLatency) looksSlow() bool {
	return n.isCurrent() && max(slices.Max(n.samples[:]), n.reportedRoundTrip, n.reportedLatency) > minSlowLatency
}

type latencyTracker struct {
	startTime time.Time
	mutex     sync.Mutex
	nodes     map[uint32]*nodeLatency
	own       time.Duration
}

// GetLatency returns the round trip time to the nearest node that shares a group with this one, or 0.
func (h *Host) GetLatency() time.Duration {
	h.latency.mutex.Lock()
	defer h.latency.mutex.Unlock()
	return h.latency.own
}

func (h *Host) runPinger() {
	relaySuggestions := rate.Sometimes{Interval: relaySuggestionInterval}
	for wait.Sleep(h.ctx, minPingInterval+rand.N(maxPingInterval-minPingInterval)) == nil {
		links := map[uint32]link{}
		for _, replica := range h.getReplicas() {
			for _, other := range replica.getStatus().configuration.peers {
				links[other.node.ID] = other.controlLink
			}
		}
		delete(links, h.self.ID)
		h.latency.update(links)
		relaySuggestions.Do(h.suggestRelays)
		for _, nodeID := range h.latency.choosePings() {
			sendNow(links[nodeID], methodPing, varint.Append(nil, uint64(h.self.ID), uint64(nodeID), uint64(time.Since(h.latency.startTime))))
		}
	}
}

// update tracks exactly the nodes of links, and derives the verdicts from their samples.
func (t *latencyTracker) update(links map[uint32]link) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	nodes := make(map[uint32]*nodeLatency, len(links))
	var roundTrips []time.Duration
	for nodeID := range links {
		node := cmp.Or(t.nodes[nodeID], &nodeLatency{})
		nodes[nodeID] = node
		if node.isCurrent() {
			roundTrips = append(roundTrips, max(node.getRoundTrip(), node.reportedRoundTrip))
		}
	}
	t.nodes, t.own = nodes, 0
	if len(roundTrips) > 0 {
		t.own = slices.Min(roundTrips)
	}
	for _, node := range nodes {
		node.fasterCount++
		if !node.isCurrent() || !IsMuchSlower(min(t.own, node.reportedRoundTrip), node.reportedLatency) {
			node.fasterCount = 0
		}
		if IsMuchSlower(node.reportedLatency, t.own) {
			node.slowAt = time.Now()
		}
	}
}

// choosePings returns the nodes of the next round, and records their pings.
func (t *latencyTracker) choosePings() (chosenIDs []uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	pingsAll := slices.ContainsFunc(slices.Collect(maps.Values(t.nodes)), (*nodeLatency).looksSlow)
	comparePingTimes := func(a, b uint32) int { return t.nodes[a].pingedAt.Compare(t.nodes[b].pingedAt) }
	for rank, nodeID := range slices.SortedFunc(maps.Keys(t.nodes), comparePingTimes) {
		if node := t.nodes[nodeID]; rank == 0 || pingsAll || !node.isCurrent() || node.isSilentFor(minSlowLatency) {
			node.pingedAt = time.Now()
			node.unansweredSince = cmp.Or(node.unansweredSince, node.pingedAt)
			chosenIDs = append(chosenIDs, nodeID)
		}
	}
	return chosenIDs
}

// answerPing returns the ping, followed by this node's measurement of the link and its latency.
func (t *latencyTracker) answerPing(ping []byte) []byte {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	reader := varint.NewReader(ping)
	sender := cmp.Or(t.nodes[reader.ReadUint32()], &nodeLatency{})
	return varint.Append(slices.Clone(ping), uint64(sender.getRoundTrip()), uint64(t.own))
}

func (t *latencyTracker) recordAnswer(answer []byte) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	reader := varint.NewReader(answer)
	reader.ReadUint32()
	if node := t.nodes[reader.ReadUint32()]; node != nil {
		node.unansweredSince = time.Time{}
		node.samples[node.sampleCount%roundTripSampleCount] = time.Since(t.startTime) - time.Duration(reader.ReadUint64())
		node.sampleCount++
		node.reportedRoundTrip = time.Duration(reader.ReadUint64())
		node.reportedLatency = time.Duration(reader.ReadUint64())
	}
	return reader.Err()
}

// isMuchFaster reports whether this node is slow beside the one with nodeID.
func (t *latencyTracker) isMuchFaster(nodeID uint32) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	node := t.nodes[nodeID]
	return node != nil && node.fasterCount >= minFasterCount
}

func (t *latencyTracker) wasRecentlySlow(nodeID uint32) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	node := t.nodes[nodeID]
	return node != nil && time.Since(node.slowAt) < recoveryDelay
}

func (t *latencyTracker) isSilent(other *peer) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	node := t.nodes[other.node.ID]
	return node == nil || node.isSilentFor(time.Second)
}

// suggestRelays lets a group replicate across a broken link, through a member that answers.
func (h *Host) suggestRelays() {
	for _, replica := range h.getReplicas() {
		current := replica.getStatus()
		if current.leaderID == raft.None {
			h.suggestRandomRelays(replica.ListOtherAddresses())
		}
		peers := current.configuration.peers
		answering := slices.DeleteFunc(slices.Clone(peers), h.latency.isSilent)
		for _, other := range peers {
			if len(answering) > 0 && other.node.ID != h.self.ID && !slices.Contains(answering, other) {
				h.network.suggestRelay(other.node.Address, answering[rand.N(len(answering))].node.Address)
			}
		}
	}
}

// suggestRandomRelays suggests another of addresses for each. A replica that is not admitted has no peers to ping, and the
// transport uses a relay only if the direct path is silent.
func (h *Host) suggestRandomRelays(addresses []string) {
	if len(addresses) < 2 {
		return
	}
	offset := 1 + rand.N(len(addresses)-1)
	for index, address := range addresses {
		h.network.suggestRelay(address, addresses[(index+offset)%len(addresses)])
	}
}
