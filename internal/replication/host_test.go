package replication

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/transport"
)

// counterMachine counts the bytes of its commands. Its snapshot has that many bytes.
type counterMachine struct {
	applied   Position
	byteCount atomic.Int64
}

type counterSnapshot int64

func (m *counterMachine) GetAppliedPosition() Position { return m.applied }

func (*counterMachine) PredictClusterID([][]byte) uint64 { return 0 }

func (m *counterMachine) Apply(entries []Entry) error {
	for _, entry := range entries {
		m.applied = entry.Position
		m.byteCount.Add(int64(len(entry.Data)))
	}
	return nil
}

func (m *counterMachine) MakeDurable(Position) error { return nil }

func (m *counterMachine) OpenSnapshot() (Snapshot, error) {
	return counterSnapshot(m.byteCount.Load()), nil
}

func (s counterSnapshot) Write(writer io.Writer) error {
	_, err := writer.Write(make([]byte, s))
	return err
}

func (counterSnapshot) Close() error { return nil }

func (m *counterMachine) RestoreSnapshot(position Position, reader io.Reader) error {
	byteCount, err := io.Copy(io.Discard, reader)
	if err == nil {
		m.applied = position
		m.byteCount.Store(byteCount)
	}
	return err
}

func (m *counterMachine) Wipe() error { return m.RestoreSnapshot(Position{}, &bytes.Buffer{}) }

// loopbackMember is a meta member on real sockets and files.
type loopbackMember struct {
	node    *transport.Node
	host    *Host
	replica *Replica
	machine counterMachine
}

func listenOn(tb testing.TB, address string) *loopbackMember {
	node, err := transport.NewNode(transport.Config{ListenAddress: address})
	require.NoError(tb, err)
	require.NoError(tb, node.Listen())
	return &loopbackMember{node: node}
}

func (m *loopbackMember) start(tb testing.TB, index int, addresses []string, segmentBytes uint32) {
	config := Config{Directory: tb.TempDir(), Transport: m.node, Self: Node{ID: uint32(index + 1), Address: addresses[index]}}
	var err error
	m.host, m.replica, err = openMetaHost(config, newEnvironment(config, segmentBytes, metaTickInterval), addresses, &m.machine)
	require.NoError(tb, err)
	m.node.Serve()
	tb.Cleanup(func() { m.stop(tb) })
}

func (m *loopbackMember) stop(tb testing.TB) {
	require.NoError(tb, m.host.Close())
	m.node.Close()
}

func startLoopbackGroup(tb testing.TB, memberCount int, segmentBytes uint32) (members []*loopbackMember, addresses []string) {
	for i := range memberCount {
		members = append(members, listenOn(tb, "127.0.0.1:0"))
		addresses = append(addresses, members[i].node.Address())
	}
	for i, member := range members {
		member.start(tb, i, addresses, segmentBytes)
	}
	return members, addresses
}

func waitForLeader(tb testing.TB, members []*loopbackMember) (leader *Replica) {
	require.Eventually(tb, func() bool {
		for _, member := range members {
			if len(member.replica.buildReport().GetHealthyNodeIds()) == len(members) {
				leader = member.replica
			}
		}
		return leader != nil
	}, time.Minute, 10*time.Millisecond)
	return leader
}

func TestEmptyMemberReceivesASnapshotOverTheTransport(t *testing.T) {
	const segmentBytes = 64 << 10
	members, addresses := startLoopbackGroup(t, 3, segmentBytes)
	leader := waitForLeader(t, members)
	var position Position
	for range 2 * retainedSegmentCount {
		var err error
		position, _, err = leader.Propose(t.Context(), make([]byte, segmentBytes))
		require.NoError(t, err)
	}
	require.Eventually(t, func() bool { return !leader.log.Holds(0, 0) }, time.Minute, 10*time.Millisecond)

	index := int(leader.host.self.ID) % len(members)
	members[index].stop(t)
	replacement := listenOn(t, "127.0.0.1:0")
	addresses[index] = replacement.node.Address()
	replacement.start(t, index, addresses, segmentBytes)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, replacement.replica.WaitApplied(ctx, position))
	require.EqualValues(t, 2*retainedSegmentCount*segmentBytes, replacement.machine.byteCount.Load())
}

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// runClients reports the CPU time of all replicas and the mean latency per operation.
func runClients(b *testing.B, clientCount int, operate func() error) {
	var started, latencySum atomic.Int64
	var clients sync.WaitGroup
	errs := make([]error, clientCount)
	cpuBefore := getProcessCPUTime(b)
	b.ReportAllocs()
	b.ResetTimer()
	for i := range clientCount {
		clients.Go(func() {
			for errs[i] == nil && started.Add(1) <= int64(b.N) {
				start := time.Now()
				errs[i] = operate()
				latencySum.Add(int64(time.Since(start)))
			}
		})
	}
	clients.Wait()
	b.StopTimer()
	require.NoError(b, errors.Join(errs...))
	b.ReportMetric(float64((getProcessCPUTime(b)-cpuBefore).Microseconds())/float64(b.N), "cpu-µs/op")
	b.ReportMetric(float64(latencySum.Load())/1e3/float64(b.N), "latency-µs")
}

func BenchmarkPropose(b *testing.B) {
	for _, clientCount := range []int{1, 4, 64} {
		members, _ := startLoopbackGroup(b, 3, storeSegmentBytes)
		leader, command := waitForLeader(b, members), make([]byte, 300)
		b.Run(fmt.Sprint("clients=", clientCount), func(b *testing.B) {
			runClients(b, clientCount, func() error {
				_, _, err := leader.Propose(context.Background(), command)
				return err
			})
		})
	}
}

func BenchmarkReadIndex(b *testing.B) {
	members, _ := startLoopbackGroup(b, 5, metaSegmentBytes)
	leader := waitForLeader(b, members)
	for _, clientCount := range []int{1, 4} {
		b.Run(fmt.Sprint("clients=", clientCount), func(b *testing.B) {
			runClients(b, clientCount, func() error {
				_, err := leader.ReadIndex(context.Background())
				return err
			})
		})
	}
}
