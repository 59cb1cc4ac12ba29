package metaclient

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/base/transport"
)

const testTimeout = 20 * time.Second

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// mockMember answers from its own beliefs, which may be stale.
type mockMember struct {
	address                    string
	replicaID, term, timestamp uint64
	gcWatermark                uint64
	isLeader                   bool
	// hasLargeView makes a gateway read the view as a stream.
	hasLargeView bool
	// isPaused accepts requests and never answers them.
	isPaused      bool
	commitOutcome metapb.Outcome
	// losesNextCommit answers one commit with ErrUnknown.
	losesNextCommit bool
}

// mockGroup has five members in term 1, of which the first leads.
type mockGroup struct {
	t       *testing.T
	mutex   sync.Mutex
	members []*mockMember
	// readIndexCount counts the snapshots that a leader had to confirm itself.
	readIndexCount int
	batchLengths   []int
	// statusResponders holds the status lookups, which no member answers by itself.
	statusResponders []transport.Responder
	client           *Client
}

func newMockGroup(t *testing.T) *mockGroup {
	g := &mockGroup{t: t}
	var config transport.Config
	for i := range 5 {
		node, err := transport.NewNode(transport.Config{ListenAddress: "127.0.0.1:0"})
		require.NoError(t, err)
		require.NoError(t, node.Listen())
		t.Cleanup(node.Close)
		member := &mockMember{address: node.Address(), replicaID: uint64(i + 1), term: 1, timestamp: 1, isLeader: i == 0, commitOutcome: metapb.Outcome_OUTCOME_COMMITTED}
		for _, method := range []transport.Method{metapb.MethodAwaitLeadership, metapb.MethodWitness, metapb.MethodSnapshot, metapb.MethodCommit, metapb.MethodReserveCounter, metapb.MethodPin} {
			node.HandleAsyncCall(method, func(request []byte, responder transport.Responder) {
				g.change(func() {
					if !member.isPaused {
						responder.Reply(g.answer(member, method, request))
					}
				})
			})
		}
		node.HandleAsyncCall(metapb.MethodGetStatuses, func(_ []byte, responder transport.Responder) {
			g.change(func() { g.statusResponders = append(g.statusResponders, responder) })
		})
		node.HandleStream(metapb.MethodStreamView, func(_ context.Context, stream *transport.Stream) error {
			var reply []byte
			g.change(func() { reply = g.answerSnapshot(member, feed.Request{}.AppendTo(nil)) })
			return stream.Send(reply[1:])
		})
		node.Serve()
		g.members, config.MetaAddresses = append(g.members, member), append(config.MetaAddresses, node.Address())
	}
	node, err := transport.NewNode(config)
	require.NoError(t, err)
	t.Cleanup(node.Close)
	g.client = New(node)
	t.Cleanup(g.client.Close)
	return g
}

func (g *mockGroup) change(change func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	change()
}

// elect makes the last member lead in term 2, at timestamp 9. The first member does not learn of it.
func (g *mockGroup) elect() {
	for _, member := range g.members[1:] {
		member.term, member.timestamp = 2, 9
	}
	g.members[4].isLeader = true
}

func (g *mockGroup) answer(member *mockMember, method transport.Method, request []byte) []byte {
	switch {
	case method == metapb.MethodWitness:
		return feed.Claim{Term: member.term, ReplicaIDs: []uint64{member.replicaID}}.AppendTo([]byte{metapb.ReplyOK})
	case !member.isLeader:
		return metapb.EncodeReply(nil, metapb.ErrRetry)
	case method == metapb.MethodAwaitLeadership:
		return metapb.EncodeReply(&metapb.LeaderReply{Term: member.term}, nil)
	case method == metapb.MethodSnapshot && member.hasLargeView:
		return metapb.EncodeReply(nil, metapb.ErrViewTooLarge)
	case method == metapb.MethodSnapshot:
		return g.answerSnapshot(member, request)
	case method == metapb.MethodCommit && member.losesNextCommit:
		member.losesNextCommit = false
		return metapb.EncodeReply(nil, metapb.ErrUnknown)
	case method == metapb.MethodCommit:
		commits, reply := &metapb.CommitRequest{}, &metapb.CommitReply{}
		err := proto.Unmarshal(request, commits)
		for _, commit := range commits.Commits {
			reply.Results = append(reply.Results, &metapb.CommitResult{Outcome: member.commitOutcome, Timestamp: commit.GetTransaction().GetId()})
		}
		g.batchLengths = append(g.batchLengths, len(commits.Commits))
		return metapb.EncodeReply(reply, err)
	default:
		return metapb.EncodeReply(&metapb.CounterReply{First: 1}, nil)
	}
}

func (g *mockGroup) answerSnapshot(member *mockMember, encoded []byte) []byte {
	request, err := feed.DecodeRequest(encoded)
	require.NoError(g.t, err)
	if !request.HasWitnesses {
		g.readIndexCount++
		if member.term < g.members[4].term {
			return metapb.EncodeReply(nil, metapb.ErrRetry)
		}
	}
	claim := feed.Claim{Term: member.term, ReplicaIDs: slices.DeleteFunc([]uint64{1, 2, 3, 4, 5}, func(id uint64) bool { return id == member.replicaID })}
	view := feed.NewView()
	view.Timestamp, view.GCWatermark = member.timestamp, member.gcWatermark
	require.NoError(g.t, view.Apply(&metapb.Update{Groups: []*replicationpb.GroupRecord{{Id: 1}}}))
	reply, err := feed.AppendCompleteReply(claim.AppendTo([]byte{metapb.ReplyOK}), &view, 0)
	require.NoError(g.t, err)
	return reply
}

func (g *mockGroup) newContext(timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(g.t.Context(), timeout)
	g.t.Cleanup(cancel)
	return ctx
}

// openMirror returns a mirror that has learned the voters, and so uses witnesses.
func (g *mockGroup) openMirror() *Mirror {
	mirror, err := g.client.OpenMirror(g.newContext(testTimeout), nil)
	require.NoError(g.t, err)
	g.t.Cleanup(mirror.Close)
	g.takeSnapshot(mirror)
	g.takeSnapshot(mirror)
	return mirror
}

func (g *mockGroup) takeSnapshot(mirror *Mirror) uint64 {
	snapshot := mirror.RequestSnapshot()
	defer snapshot.Release()
	view, err := snapshot.Wait(g.newContext(testTimeout))
	require.NoError(g.t, err)
	return view.Timestamp
}

func TestSnapshotNeverComesFromADeposedLeader(t *testing.T) {
	for name, fault := range map[string]func(*mockGroup){
		"leader is cut off from the members": func(*mockGroup) {},
		"leader is paused":                   func(g *mockGroup) { g.members[0].isPaused = true },
		"followers were rolled back": func(g *mockGroup) {
			for _, member := range g.members[1:4] {
				member.term, member.replicaID = 1, member.replicaID+100
			}
		},
		"one follower stays with the leader": func(g *mockGroup) { g.members[1].term = 1 },
	} {
		t.Run(name, func(t *testing.T) {
			g := newMockGroup(t)
			mirror := g.openMirror()
			g.change(func() { g.elect(); fault(g) })
			require.EqualValues(t, 9, g.takeSnapshot(mirror))
		})
	}
}

func TestPausedWitnessesAreReplaced(t *testing.T) {
	g := newMockGroup(t)
	mirror := g.openMirror()
	mirror.snapshots.mutex.Lock()
	witnesses := slices.Clone(mirror.snapshots.calls[0].witnesses.candidates)
	mirror.snapshots.mutex.Unlock()
	witnesses = slices.DeleteFunc(witnesses, func(address string) bool { return address == g.members[0].address })[:2]
	g.change(func() {
		for _, member := range g.members {
			member.isPaused = slices.Contains(witnesses, member.address)
		}
	})
	require.Eventually(t, func() (usedWitnesses bool) {
		g.change(func() { g.readIndexCount = 0 })
		g.takeSnapshot(mirror)
		g.change(func() { usedWitnesses = g.readIndexCount == 0 })
		return usedWitnesses
	}, testTimeout, time.Millisecond)
}

func TestOldestPinFollowsHeldSnapshots(t *testing.T) {
	g := newMockGroup(t)
	mirror := g.openMirror()
	held := mirror.RequestSnapshot()
	<-held.Done()
	g.change(func() { g.members[0].timestamp = 5 })
	for range 200 {
		g.takeSnapshot(mirror)
	}
	require.EqualValues(t, 1, mirror.snapshots.getOldestPin())
	held.Release()
	require.EqualValues(t, 5, mirror.snapshots.getOldestPin())
}

func TestCloseFailsWaitingSnapshots(t *testing.T) {
	g := newMockGroup(t)
	mirror := g.openMirror()
	g.change(func() { g.members[0].isPaused = true })
	waiting := []*Snapshot{mirror.RequestSnapshot(), mirror.DeferSnapshot()}
	mirror.Close()
	for _, snapshot := range append(waiting, mirror.RequestSnapshot()) {
		_, err := snapshot.Wait(g.newContext(testTimeout))
		require.ErrorIs(t, err, ErrClosed)
	}
}

func TestCommitsAreBatchedAcrossAFailover(t *testing.T) {
	g := newMockGroup(t)
	_, err := g.client.Commit(g.newContext(testTimeout), &metapb.Commit{})
	require.NoError(t, err)
	g.change(func() { g.members[0].isPaused = true; g.elect() })
	const commitCount = 200
	timestamps := make([]uint64, commitCount)
	var callers sync.WaitGroup
	for id := range uint64(commitCount) {
		callers.Go(func() {
			result, _ := g.client.Commit(t.Context(), &metapb.Commit{Transaction: &metapb.TransactionRef{Id: id + 1}})
			timestamps[id] = result.GetTimestamp()
		})
	}
	callers.Wait()
	for id, timestamp := range timestamps {
		require.EqualValues(t, id+1, timestamp)
	}
	g.change(func() { require.Greater(t, slices.Max(g.batchLengths), 1) })
}

// A commit that may have been applied never gets a false failure (I6).
func TestUnknownOutcomes(t *testing.T) {
	g := newMockGroup(t)
	for _, outcome := range []metapb.Outcome{metapb.Outcome_OUTCOME_TOO_OLD, metapb.Outcome_OUTCOME_TOO_LATE} {
		g.change(func() { g.members[0].commitOutcome, g.members[0].losesNextCommit = outcome, true })
		_, err := g.client.Commit(g.newContext(testTimeout), &metapb.Commit{})
		require.ErrorIs(t, err, ErrOutcomeUnknown)
		result, err := g.client.Commit(g.newContext(testTimeout), &metapb.Commit{})
		require.NoError(t, err)
		require.Equal(t, outcome, result.Outcome)
	}

	g.change(func() { g.members[0].isPaused = true })
	_, err := g.client.Commit(g.newContext(500*time.Millisecond), &metapb.Commit{})
	require.ErrorIs(t, err, ErrOutcomeUnknown)
	_, err = g.client.Commit(g.newContext(0), &metapb.Commit{})
	require.NotErrorIs(t, err, ErrOutcomeUnknown)
}

func TestLaggingMirrorReadsLargeViewAsStream(t *testing.T) {
	g := newMockGroup(t)
	mirror, err := g.client.OpenMirror(g.newContext(testTimeout), nil)
	require.NoError(t, err)
	t.Cleanup(mirror.Close)
	g.change(func() { g.members[0].hasLargeView, g.members[0].timestamp = true, 5 })
	snapshot := mirror.RequestSnapshot()
	defer snapshot.Release()
	view, err := snapshot.Wait(g.newContext(testTimeout))
	require.NoError(t, err)
	require.EqualValues(t, 5, view.Timestamp)
}

func TestOldestPinOmitsExpiredSnapshots(t *testing.T) {
	g := newMockGroup(t)
	mirror := g.openMirror()
	for _, timestamp := range []uint64{2, 5, 7} {
		g.change(func() { g.members[0].timestamp = timestamp })
		<-mirror.RequestSnapshot().Done()
	}
	g.change(func() { g.members[0].timestamp, g.members[0].gcWatermark = 9, 5 })
	g.takeSnapshot(mirror)
	require.EqualValues(t, 5, mirror.snapshots.getOldestPin())
}

func TestStatusLookupAcceptsAnOverdueReply(t *testing.T) {
	g := newMockGroup(t)
	ctx := g.newContext(testTimeout)
	var lookup errgroup.Group
	lookup.Go(func() error {
		_, err := g.client.GetStatuses(ctx, nil, 1)
		return err
	})
	require.Eventually(t, func() (hasAskedAll bool) {
		g.change(func() { hasAskedAll = len(g.statusResponders) >= len(g.members) })
		return hasAskedAll
	}, testTimeout, time.Millisecond)
	g.change(func() { g.statusResponders[0].Reply(metapb.EncodeReply(&metapb.StatusReply{}, nil)) })
	require.NoError(t, lookup.Wait())
}
