package store

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/api/metaclient"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/meta"
	"ordex.invalid/ordex.git/internal/testing/clustertest"
)

const (
	testTimeout  = 30 * time.Second
	pollInterval = 20 * time.Millisecond
)

var (
	testKey   = []byte("\x00\x00\x00\x01\x19")
	testSpans = []*storepb.Span{{Start: []byte("\x00\x00\x00\x01"), End: []byte("\x00\x00\x00\x02")}}
)

// testCluster is one meta member and three stores in this process, and a client that plays a gateway.
type testCluster struct {
	t       *testing.T
	stores  []Config
	node    *transport.Node
	meta    *metaclient.Client
	mirror  *metaclient.Mirror
	groupID uint32
	replies chan []byte
}

func parseFlags(t *testing.T, register func(*pflag.FlagSet), arguments ...string) {
	flags := pflag.NewFlagSet("test", pflag.ContinueOnError)
	register(flags)
	require.NoError(t, flags.Parse(append(arguments, "--data-dir", t.TempDir())))
}

func startTestCluster(t *testing.T) *testCluster {
	c := &testCluster{t: t, replies: make(chan []byte, 16)}
	var metaConfig meta.Config
	metaAddress := clustertest.ReserveAddress(t)
	parseFlags(t, metaConfig.RegisterFlags, "--listen", metaAddress, "--meta", metaAddress, "--initial-stores=3")
	for _, zone := range []string{"a", "b", "c"} {
		var config Config
		parseFlags(t, config.RegisterFlags, "--listen", clustertest.ReserveAddress(t), "--meta", metaAddress, "--zone", zone, "--cache-size=4MiB")
		c.stores = append(c.stores, config)
	}
	var processes sync.WaitGroup
	t.Cleanup(processes.Wait)
	start := func(run func() error) {
		processes.Go(func() {
			if err := run(); err != nil {
				t.Error(err)
			}
		})
	}
	start(func() error { return meta.Run(t.Context(), metaConfig) })
	for _, config := range c.stores {
		start(func() error { return Run(t.Context(), config) })
	}

	var err error
	c.node, err = transport.NewNode(transport.Config{MetaAddresses: []string{metaAddress}})
	require.NoError(t, err)
	t.Cleanup(c.node.Close)
	c.node.HandleMessages(readwire.MethodReply, func(*transport.Conn) transport.MessageHandler { return c })
	c.meta = metaclient.New(c.node)
	t.Cleanup(c.meta.Close)
	c.mirror, err = c.meta.OpenMirror(t.Context(), nil)
	require.NoError(t, err)
	t.Cleanup(c.mirror.Close)
	for _, group := range c.mirror.GetLatestView().Topology.Groups {
		if group != nil {
			c.groupID = group.Id
		}
	}
	return c
}

func (c *testCluster) HandleMessage(payload []byte) error {
	c.replies <- append([]byte(nil), payload...)
	return nil
}
func (c *testCluster) EndBurst() {}
func (c *testCluster) Close()    {}

func (c *testCluster) waitUntil(description string, isDone func() bool) {
	for deadline := time.Now().Add(testTimeout); !isDone(); time.Sleep(pollInterval) {
		require.True(c.t, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}

func (c *testCluster) call(storeIndex int, method transport.Method, request, reply proto.Message) error {
	return c.node.GetPeer(c.stores[storeIndex].ListenAddress, transport.ClassControl).CallProto(c.t.Context(), method, request, reply)
}

func (c *testCluster) callLeader(method transport.Method, request proto.Message) *storepb.Outcome {
	outcome, attempt := &storepb.Outcome{}, 0
	c.waitUntil("the group has a leader", func() bool {
		attempt++
		return c.call(attempt%len(c.stores), method, request, outcome) == nil && outcome.Code != storepb.Code_CODE_NOT_LEADER
	})
	return outcome
}

// beginTransaction pins a snapshot until the test ends.
func (c *testCluster) beginTransaction() *storepb.Transaction {
	snapshot := c.mirror.RequestSnapshot()
	c.t.Cleanup(snapshot.Release)
	view, err := snapshot.Wait(c.t.Context())
	require.NoError(c.t, err)
	return &storepb.Transaction{Id: c.mirror.NewTransactionID(), GatewayId: c.mirror.GatewayID(), Snapshot: view.Timestamp}
}

func (c *testCluster) prepare(transaction *storepb.Transaction, value string) *storepb.Outcome {
	return c.callLeader(storepb.MethodPrepare, &storepb.PrepareRequest{
		GroupId: c.groupID, RouteVersion: transaction.Snapshot, Transaction: transaction, Sequence: 1,
		Writes: storepb.AppendWrite(nil, storepb.Put, testKey, []byte(value)),
	})
}

func (c *testCluster) buildRead(timestamp uint64, required *storepb.Outcome, isBulk bool) []byte {
	request := readwire.AppendHeader(nil, &readwire.Header{Timestamp: timestamp, RouteVersion: timestamp, MaxBytes: 100, Bulk: isBulk})
	request = readwire.AppendGroup(request, readwire.Group{ID: c.groupID, RequiredTerm: required.Term, RequiredIndex: required.Index})
	return readwire.AppendPoint(request, testKey)
}

func (c *testCluster) read(storeIndex int, request []byte) (result readwire.Result) {
	peer := c.node.GetPeer(c.stores[storeIndex].ListenAddress, transport.ClassRead)
	c.waitUntil("the store accepts a request", func() bool { return peer.Send(readwire.MethodRequest, request) == nil })
	select {
	case reply := <-c.replies:
		var reader readwire.ReplyReader
		require.NoError(c.t, reader.Reset(reply))
		require.NoError(c.t, reader.Next(&result))
	case <-time.After(testTimeout):
		c.t.Fatal("timed out waiting for a read reply")
	}
	return result
}

func (c *testCluster) readWhenAvailable(storeIndex int, request []byte) (result readwire.Result) {
	c.waitUntil("the replica answers", func() bool {
		result = c.read(storeIndex, request)
		return result.Code != readwire.Unavailable
	})
	return result
}

func TestIntentsThatNoGatewayResolves(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	first := c.beginTransaction()
	prepared := c.prepare(first, "first")
	require.Equal(t, storepb.Code_CODE_OK, prepared.Code)
	result, err := c.meta.Commit(t.Context(), &metapb.Commit{
		Transaction: metapb.NewTransactionRef(first), Positions: []*metapb.Position{{GroupId: c.groupID, Term: prepared.Term, Index: prepared.Index}},
	})
	require.NoError(t, err)
	require.NotZero(t, result.Timestamp)

	var checksums []uint64
	for storeIndex := range c.stores {
		require.Equal(t, "first", string(c.readWhenAvailable(storeIndex, c.buildRead(result.Timestamp, prepared, storeIndex == 0)).Data))
		require.Equal(t, readwire.Absent, c.readWhenAvailable(storeIndex, c.buildRead(first.Snapshot, prepared, false)).Code)
		reply := &bulkpb.DigestReply{}
		reference := &storepb.SnapshotRef{GroupId: c.groupID, Timestamp: result.Timestamp, RouteVersion: result.Timestamp, RequiredIndex: prepared.Index}
		require.NoError(t, c.call(storeIndex, bulkpb.MethodDigest, &bulkpb.DigestRequest{Source: &bulkpb.Source{Snapshot: reference, Spans: testSpans}}, reply))
		require.EqualValues(t, 1, reply.Stored.EntryCount)
		checksums = append(checksums, reply.Stored.HashSum)
	}
	require.Equal(t, []uint64{checksums[0], checksums[0], checksums[0]}, checksums)

	second, third := c.beginTransaction(), c.beginTransaction()
	c.waitUntil("the committed intent is swept", func() bool { return c.prepare(second, "second").Code == storepb.Code_CODE_OK })
	require.Equal(t, storepb.Code_CODE_BLOCKED, c.prepare(third, "third").Code)
	_, err = c.meta.Abort(t.Context(), []*metapb.TransactionRef{metapb.NewTransactionRef(second)}, false)
	require.NoError(t, err)
	c.waitUntil("the aborted intent is swept", func() bool { return c.prepare(third, "third").Code == storepb.Code_CODE_OK })
	require.Equal(t, "first", string(c.readWhenAvailable(0, c.buildRead(third.Snapshot, prepared, false)).Data))
}

func TestBadRequestsLeaveTheStoreRunning(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	transaction := c.beginTransaction()
	outcome := c.callLeader(storepb.MethodPrepare, &storepb.PrepareRequest{GroupId: c.groupID, Transaction: transaction, Sequence: 1, Writes: []byte{9}})
	require.Equal(t, storepb.Code_CODE_INVALID, outcome.Code)
	_, err := c.node.GetPeer(c.stores[0].ListenAddress, transport.ClassControl).Call(t.Context(), storepb.MethodPrepare, []byte{0xff})
	require.Error(t, err)
	require.Error(t, c.call(0, storepb.MethodMeasure, &storepb.MeasureRequest{GroupId: 999, Spans: testSpans}, &storepb.MeasureReply{}))
	require.Error(t, c.call(0, storepb.MethodTransfer, &storepb.TransferRequest{}, &storepb.TransferReply{}))

	require.Equal(t, readwire.Absent, c.readWhenAvailable(0, c.buildRead(transaction.Snapshot, outcome, false)).Code)
	unreached := &storepb.Outcome{Term: outcome.Term, Index: outcome.Index + 1000}
	require.Equal(t, readwire.Unavailable, c.read(0, c.buildRead(transaction.Snapshot, unreached, false)).Code)

	duplicate := c.stores[0]
	duplicate.ListenAddress = clustertest.ReserveAddress(t)
	require.ErrorContains(t, Run(context.Background(), duplicate), "lock")
}

func TestAnswersToProbesHaveTheTerm(t *testing.T) {
	c := startTestCluster(t)
	for storeIndex := range c.stores {
		c.waitUntil("a store answers with the term of its epoch", func() bool {
			outcome := &storepb.Outcome{}
			err := c.call(storeIndex, storepb.MethodResolve, &storepb.ResolveRequest{GroupId: c.groupID}, outcome)
			return err == nil && (&metapb.Position{Term: outcome.Term}).GetEpoch() > 0
		})
	}
}
