package metaclient

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/base/transport"
)

// leader is one belief about who leads. The address is empty while that is unknown.
type leader struct {
	address string
	term    uint64
	// replaced is closed when the belief changes.
	replaced chan struct{}
}

// leaderTracker finds the leader. Only a member's own claim makes it the leader, and the highest term wins.
type leaderTracker struct {
	node    *transport.Node
	current atomic.Pointer[leader]

	mutex sync.Mutex
	// isProbing has every known member, and says whether a long poll is open there.
	isProbing map[string]bool
	// probeError is the outcome of the last probe that ended.
	probeError error
	// timeline is the highest of any leader. Those of lower ones have a state that a recovery has discarded.
	timeline uint32
}

func newLeaderTracker(node *transport.Node) *leaderTracker {
	t := &leaderTracker{node: node, isProbing: map[string]bool{}}
	for _, address := range node.Config().MetaAddresses {
		t.isProbing[address] = false
	}
	t.current.Store(&leader{replaced: make(chan struct{})})
	return t
}

func (t *leaderTracker) get() *leader { return t.current.Load() }

func (t *leaderTracker) listMembers() []string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Sorted(maps.Keys(t.isProbing))
}

// explainTimeout wraps the error of a call that no leader answered in time.
func (t *leaderTracker) explainTimeout(cause error) error {
	err := fmt.Errorf("no answer from a meta leader among %v: %w", t.listMembers(), cause)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.probeError != nil {
		return fmt.Errorf("%w (last error: %s)", err, t.probeError.Error())
	}
	return err
}

// suspect forgets failed, unless it has been replaced already.
func (t *leaderTracker) suspect(failed *leader) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.get() == failed && failed.address != "" {
		t.replace("", 0)
	}
}

func (t *leaderTracker) replace(address string, term uint64) {
	close(t.current.Swap(&leader{address: address, term: term, replaced: make(chan struct{})}).replaced)
}

// probe opens a long poll at each member that has none. It does not block.
func (t *leaderTracker) probe() {
	var addresses []string
	t.mutex.Lock()
	for address, isProbing := range t.isProbing {
		if !isProbing {
			t.isProbing[address] = true
			addresses = append(addresses, address)
		}
	}
	t.mutex.Unlock()
	for _, address := range addresses {
		callback := func(reply []byte, err error) { t.finishProbe(address, reply, err) }
		if err := t.node.GetPeer(address, transport.ClassControl).StartCall(metapb.MethodAwaitLeadership, nil, callback); err != nil {
			callback(nil, err)
		}
	}
}

func (t *leaderTracker) finishProbe(address string, encoded []byte, err error) {
	reply := &metapb.LeaderReply{}
	if err == nil {
		err = metapb.DecodeReply(encoded, reply)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isProbing[address] = false
	t.probeError = err
	if err != nil {
		return
	}
	if timeline := replicationpb.GetTimeline(reply.Term); reply.Term > t.get().term && timeline >= t.timeline {
		t.timeline = timeline
		t.replace(address, reply.Term)
	}
	if reply.Term == 0 && reply.LeaderAddress != "" && !reply.IsLeaderSlow {
		t.node.SuggestRelay(reply.LeaderAddress, address)
	}
	if reply.Term == 0 && reply.LeaderAddress != "" {
		t.addMemberLocked(reply.LeaderAddress)
	}
}

// addMemberLocked extends the configured list, which may be partial, or may predate the replacement of a member.
func (t *leaderTracker) addMemberLocked(address string) {
	if _, known := t.isProbing[address]; !known {
		t.isProbing[address] = false
	}
}

// followHints accepts nil. A stalled leader stays in use until another member claims a higher term.
func (t *leaderTracker) followHints(hints *metapb.LeaderHints) {
	t.mutex.Lock()
	for _, address := range hints.GetMemberAddresses() {
		t.addMemberLocked(address)
	}
	t.mutex.Unlock()
	if hints.GetIsStalled() {
		t.probe()
	}
}
