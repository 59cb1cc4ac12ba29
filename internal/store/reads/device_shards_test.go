package reads

import (
	"math"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/store/device"
)

func TestShardsAreUsedOnlyWhileTheyRaiseTheRate(t *testing.T) {
	const coreCount, updateCount = 8, 500
	var controller shardController
	activeCount := 1
	// Rates are relative to that of one busy collector. With isContended, collectors are busy whatever their rate.
	for _, phase := range []struct {
		maxRate           float64
		isContended       bool
		expectedMeanCount float64
	}{{0.5, false, 1}, {100, false, 8}, {1.1, true, 1}, {2, false, 3}, {100, false, 8}, {0.1, false, 1}} {
		countSum := 0
		for range updateCount {
			rate := min(float64(activeCount), phase.maxRate)
			busyCount := rate
			if phase.isContended {
				busyCount = float64(activeCount)
			}
			activeCount = min(controller.computeCount(activeCount, busyCount, rate, phase.isContended || rate < phase.maxRate), coreCount)
			countSum += activeCount
		}
		require.InDelta(t, phase.expectedMeanCount, float64(countSum)/updateCount, 0.15, "%+v", phase)
	}
}

func TestBacklogAddsShardsAlthoughCollectorsArePartlyIdle(t *testing.T) {
	const coreCount, utilization = 8, 0.7
	var controller shardController
	activeCount := 1
	for range coreCount {
		activeCount = min(controller.computeCount(activeCount, utilization*float64(activeCount), float64(activeCount), true), coreCount)
	}
	require.Equal(t, coreCount, activeCount)
}

func TestRequestsAreAnsweredWhileTheShardCountChanges(t *testing.T) {
	const rowCount, coreCount, requestCount = 100_000, 4, 40
	f := newFixture(t, fixtureOptions{rowCount: rowCount, getText: getShortText, coreCount: coreCount})
	devices, random := f.service.devices, rand.New(rand.NewPCG(1, 1))
	devices.updatedAt.Store(math.MaxInt64)
	for index := range devices.shards {
		devices.openQueue(&devices.shards[index], device.NewQueue)
	}
	for range 20 {
		var burst [][]byte
		rowIDs := map[uint64][]int{}
		for range requestCount {
			var points []readwire.Item
			for range 30 {
				id := random.IntN(rowCount)
				points, rowIDs[f.lastID+1] = append(points, buildPoint(id)), append(rowIDs[f.lastID+1], id)
			}
			burst = append(burst, f.buildRequest(readwire.Header{}, 0, points...))
		}
		f.sendMessages(readwire.MethodRequest, burst...)
		for range requestCount {
			devices.setActiveCount(1 + random.IntN(coreCount))
			requestID, results := f.receiveReply()
			require.Len(t, results, len(rowIDs[requestID]))
			for index, result := range results {
				// A busy machine can exceed maxDeviceWait.
				if result.Code != readwire.Overloaded {
					id := rowIDs[requestID][index]
					require.Equal(t, buildValue(id, getShortText(id)), result.Data)
				}
			}
			delete(rowIDs, requestID)
		}
	}
}

// closedLoopClient replaces each answered request by another, until isStopped.
type closedLoopClient struct {
	conn                  *transport.Conn
	requests              [][]byte
	nextIndex, burstCount int
	replyCount            *atomic.Int64
	isStopped             *atomic.Bool
}

func (c *closedLoopClient) HandleMessage([]byte) error {
	c.burstCount++
	return nil
}

func (c *closedLoopClient) EndBurst() {
	c.replyCount.Add(int64(c.burstCount))
	for ; c.burstCount > 0 && !c.isStopped.Load(); c.burstCount-- {
		c.nextIndex = (c.nextIndex + 1) % len(c.requests)
		_ = c.conn.Append(readwire.MethodRequest, c.requests[c.nextIndex])
	}
	c.conn.Flush()
}

func (c *closedLoopClient) Close() {}

// BenchmarkDeviceScaling saturates the device path with requests of 50 random keys from four connections, whose clients
// share the cores. With TMPDIR on tmpfs (Linux 6.6 or later), the device is no limit. Vary the cores with taskset, since
// the first value of -cpu does not apply to a benchmark that uses b.Loop.
func BenchmarkDeviceScaling(b *testing.B) {
	const rowCount, connectionCount, requestsPerConnection, keyCount = 4_000_000, 4, 48, 50
	f := newFixture(b, fixtureOptions{rowCount: rowCount, rowsPerFile: 20_000, getText: getShortText, pageCacheBytes: 2 << 20, coreCount: runtime.GOMAXPROCS(0)})
	server := f.newNode()
	f.service.Register(server)
	require.NoError(b, server.Listen())
	server.Serve()
	requests, points := make([][]byte, 4000), make([]readwire.Item, keyCount)
	for index := range requests {
		for position := range points {
			points[position] = buildPoint(rand.IntN(rowCount))
		}
		requests[index] = f.buildRequest(readwire.Header{}, 0, points...)
	}
	var replyCount atomic.Int64
	var isStopped atomic.Bool
	defer isStopped.Store(true)
	for range connectionCount {
		node := f.newNode()
		node.HandleMessages(readwire.MethodReply, func(conn *transport.Conn) transport.MessageHandler {
			return &closedLoopClient{conn: conn, requests: requests, nextIndex: rand.IntN(len(requests)), replyCount: &replyCount, isStopped: &isStopped}
		})
		conn, err := node.GetPeer(server.Address(), transport.ClassRead).GetConn()
		require.NoError(b, err)
		conn.AppendAll(readwire.MethodRequest, requests[:requestsPerConnection])
		conn.Flush()
	}
	time.Sleep(500 * time.Millisecond)
	getReadCount, getRefusalCount := trackMetric(b, "device_reads_total", ""), trackMetric(b, "refused_reads_total", "")
	startCount, startCPUTime, shardCountSum := replyCount.Load(), getCPUTime(), int64(0)
	for b.Loop() {
		time.Sleep(10 * time.Millisecond)
		shardCountSum += f.service.devices.activeCount.Load()
	}
	totalKeyCount := float64(replyCount.Load()-startCount-int64(getRefusalCount())) * keyCount
	b.ReportMetric(totalKeyCount/b.Elapsed().Seconds(), "keys/s")
	b.ReportMetric(float64((getCPUTime()-startCPUTime).Microseconds())/totalKeyCount, "CPU-µs/key")
	b.ReportMetric(float64(getReadCount())/totalKeyCount, "reads/key")
	b.ReportMetric(float64(shardCountSum)/float64(b.N), "queues")
}
