package replication

import (
	"cmp"
	"context"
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
// pings the nodes that it shares a group with: one per round in turn, or all in meta and while one looks slower than the others.
// Its latency is its best round trip, which is high only if the cause is on its own side. A node that
// stalls far more often than the others is told the duration of its stalls as its round trip.
const (
	// The interval is random, so that the pings do not keep one phase of a periodic stall.
	minPingInterval         = 150 * time.Millisecond
	maxPingInterval         = 350 * time.Millisecond
	pingTimeout             = 3 * time.Second
	relaySuggestionInterval = 2 * time.Second
	// roundTripSampleCount is the number of samples whose median is a round trip time.
	roundTripSampleCount = 7

	// minStallDuration is the excess over the fastest recent round trip from which a ping has met a stall.
	minStallDuration = 20 * time.Millisecond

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
	stalls      stallHistory
}

func (n *nodeLatency) addSample(roundTrip time.Duration) {
	if n.sampleCount >= roundTripSampleCount && roundTrip > slices.Min(n.samples[:])+minStallDuration {
		n.stalls.record(roundTrip)
	}
	n.samples[n.sampleCount%roundTripSampleCount] = roundTrip
	n.sampleCount++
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

func (n *nodeLatency) getLastSample() time.Duration {
	return n.samples[(n.sampleCount+roundTripSampleCount-1)%roundTripSampleCount]
}

type latencyTracker struct {
	startTime time.Time
	mutex     sync.Mutex
	nodes     map[uint32]*nodeLatency
	own       time.Duration
	// ownStalls has the rounds of pings that began late.
	ownStalls stallHistory
}

// GetLatency returns the round trip time to the nearest node that shares a group with this one, or 0. If the node keeps stalling, that includes a stall.
func (h *Host) GetLatency() time.Duration {
	h.latency.mutex.Lock()
	defer h.latency.mutex.Unlock()
	return h.latency.own
}

func (h *Host) runPinger() {
	relaySuggestions := rate.Sometimes{Interval: relaySuggestionInterval}
	for h.latency.waitForNextRound(h.ctx) == nil {
		links := map[uint32]link{}
		for _, replica := range h.getReplicas() {
			for _, other := range replica.getStatus().configuration.peers {
				links[other.node.ID] = other.controlLink
			}
		}
		delete(links, h.self.ID)
		h.latency.update(links)
		relaySuggestions.Do(h.suggestRelays)
		for _, nodeID := range h.latency.choosePings(h.GetReplica(metaGroupID) != nil) {
			sendNow(links[nodeID], methodPing, varint.Append(nil, uint64(h.self.ID), uint64(nodeID), uint64(time.Since(h.latency.startTime))))
		}
	}
}

func (t *latencyTracker) waitForNextRound(ctx context.Context) error {
	dueTime := time.Now().Add(minPingInterval + rand.N(maxPingInterval-minPingInterval))
	err := wait.Sleep(ctx, time.Until(dueTime))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if delay := time.Since(dueTime); delay > minStallDuration {
		t.ownStalls.record(delay)
	}
	t.ownStalls.expire()
	return err
}

// update tracks exactly the nodes of links, and derives the verdicts from their samples.
func (t *latencyTracker) update(links map[uint32]link) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	nodes := make(map[uint32]*nodeLatency, len(links))
	for nodeID := range links {
		nodes[nodeID] = cmp.Or(t.nodes[nodeID], &nodeLatency{})
		nodes[nodeID].stalls.expire()
	}
	t.nodes = nodes
	t.own = t.computeOwnLatency()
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

func (t *latencyTracker) computeOwnLatency() (latency time.Duration) {
	var roundTrips, reportedStalls []time.Duration
	for _, node := range t.nodes {
		if !node.isCurrent() {
			continue
		}
		roundTrips = append(roundTrips, max(node.getRoundTrip(), node.reportedRoundTrip))
		if IsMuchSlower(node.reportedRoundTrip, node.getRoundTrip()) {
			reportedStalls = append(reportedStalls, node.reportedRoundTrip)
		}
	}
	if len(roundTrips) > 0 {
		latency = slices.Min(roundTrips)
	}
	// Nodes notice stalls at different times. Two rule out the fault of one link.
	if slices.Sort(reportedStalls); len(reportedStalls) >= 2 {
		latency = max(latency, reportedStalls[len(reportedStalls)-2])
	}
	return latency
}

// assessRoundTrip returns the round trip that node is told.
func (t *latencyTracker) assessRoundTrip(node *nodeLatency) time.Duration {
	for _, window := range []time.Duration{shortStallWindow, stallWindow} {
		usualCount, found := measureUsualStalls(t, node, window, stallHistory.getCount)
		if duration := node.stalls.listWithin(window).getRecurringDuration(usualCount); found && duration > 0 {
			return max(node.getRoundTrip(), duration)
		}
	}
	usualCount, _ := measureUsualStalls(t, node, stallWindow, stallHistory.getCount)
	usualDuration, _ := measureUsualStalls(t, node, stallWindow, stallHistory.sumDurations)
	if len(node.stalls) > 0 && len(node.stalls) <= stallCountFactor*usualCount && node.stalls.sumDurations() <= stallCountFactor*usualDuration {
		// If all nodes stall about as often and as long, chance decides which medians are high.
		return slices.Min(node.samples[:])
	}
	return node.getRoundTrip()
}

// measureUsualStalls returns the median of measure over the nodes other than excluded, which are pinged as often. It is at least
// this node's own value, since its pings miss the stalls that coincide with its own.
func measureUsualStalls[T cmp.Ordered](t *latencyTracker, excluded *nodeLatency, window time.Duration, measure func(stallHistory) T) (usual T, found bool) {
	var values []T
	for _, other := range t.nodes {
		if other != excluded && other.isCurrent() {
			values = append(values, measure(other.stalls.listWithin(window)))
		}
	}
	if len(values) == 0 {
		return usual, false
	}
	slices.Sort(values)
	return max(values[(len(values)-1)/2], measure(t.ownStalls.listWithin(window))), true
}

// hasSuspect reports whether more samples could show that this node or another is slow. Busy nodes all stall now and
// then, and pinging all of them for that would double their messages.
func (t *latencyTracker) hasSuspect() bool {
	slowSampleCount := 0
	for _, node := range t.nodes {
		if !node.isCurrent() {
			continue
		}
		if max(node.getRoundTrip(), node.reportedRoundTrip, node.reportedLatency) > minSlowLatency || t.hasUnusualStalls(node) {
			return true
		}
		if node.getLastSample() > minSlowLatency {
			slowSampleCount++
		}
	}
	return 2*slowSampleCount > len(t.nodes)
}

// hasUnusualStalls reports whether node stalls more often than the others. A small excess counts only while a stall is among the samples.
func (t *latencyTracker) hasUnusualStalls(node *nodeLatency) bool {
	minExcessCount := minStallCount / 2
	if slices.Max(node.samples[:]) > slices.Min(node.samples[:])+minStallDuration {
		minExcessCount = 1
	}
	if len(node.stalls) < minExcessCount {
		return false
	}
	getExcessCount := func(window time.Duration) int {
		usualCount, _ := measureUsualStalls(t, node, window, stallHistory.getCount)
		return len(node.stalls.listWithin(window)) - stallCountFactor*usualCount
	}
	return getExcessCount(stallWindow) >= minExcessCount || getExcessCount(shortStallWindow) >= minStallCount/2
}

// choosePings returns the nodes of the next round, and records their pings.
func (t *latencyTracker) choosePings(isMeta bool) (chosenIDs []uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	pingsAll := isMeta || t.hasSuspect()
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
	return varint.Append(slices.Clone(ping), uint64(t.assessRoundTrip(sender)), uint64(t.own))
}

func (t *latencyTracker) recordAnswer(answer []byte) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	reader := varint.NewReader(answer)
	reader.ReadUint32()
	if node := t.nodes[reader.ReadUint32()]; node != nil {
		node.unansweredSince = time.Time{}
		node.addSample(time.Since(t.startTime) - time.Duration(reader.ReadUint64()))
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
