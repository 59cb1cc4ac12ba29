package reads

import (
	"encoding/binary"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/store/device"
	"ordex.invalid/ordex.git/internal/store/layout"
)

// buildScatteredPoints returns keys of distinct pages.
func buildScatteredPoints(count int) (points []readwire.Item) {
	for index := range count {
		points = append(points, buildPoint(index*7%count*500))
	}
	return points
}

func TestUncachedKeyCostsOneDeviceRead(t *testing.T) {
	for _, isBulk := range []bool{false, true} {
		f := newFixture(t, fixtureOptions{rowCount: 100_000, rowsPerFile: 30_000, getText: getShortText, pageCacheBytes: 16 << 20})
		f.writeDelta(layout.Entry{Key: buildKey(500), Timestamp: 1}, layout.Entry{Key: buildKey(1000), Timestamp: 1, IsLive: true})
		getReadCount, getSubmissionCount := trackMetric(t, "device_reads_total", ""), trackMetric(t, "device_submissions_total", "")
		points := append(buildScatteredPoints(50), buildPoint(1), buildPoint(200_000))
		f.readItems(readwire.Header{Bulk: isBulk}, points...)
		require.Equal(t, 48, getReadCount(), "keys in the delta, on a shared page or outside the files need no read")
		require.LessOrEqual(t, getSubmissionCount(), 1)
		f.readItems(readwire.Header{Bulk: isBulk}, buildScatteredPoints(200)...)
		require.Equal(t, 150, getReadCount())
	}
}

func TestSpansReadAhead(t *testing.T) {
	f := newFixture(t, fixtureOptions{rowCount: 100_000, getText: getShortText})
	getReadCount, getReadBytes := trackMetric(t, "device_reads_total", ""), trackMetric(t, "device_read_bytes_total", "")
	for _, isReverse := range []bool{false, true} {
		limited := buildSpan(1000, 90_000)
		limited.RowLimit = 200
		f.readItems(readwire.Header{Reverse: isReverse}, limited)
		require.Equal(t, 1, getReadCount())
		require.Equal(t, 8<<10, getReadBytes())
	}
	for _, isReverse := range []bool{false, true} {
		f.readToEnd(readwire.Header{Reverse: isReverse, Bulk: true, Program: buildProgram(t, "none")}, buildSpan(0, 100_000))
		require.Greater(t, getReadBytes()/getReadCount(), 64<<10)
	}
}

func TestLoadSamplesCountEveryKeyOfASpan(t *testing.T) {
	const spanCount, rowLimit = 100, 700
	var upperKeyCount atomic.Uint64
	f := newFixture(t, fixtureOptions{rowCount: 10_000, getText: getShortText, configure: func(f *fixture) {
		f.group.recordReads = func(key []byte, keyCount uint64) {
			if string(key) >= string(buildKey(5000)) {
				upperKeyCount.Add(keyCount)
			}
		}
	}})
	// Each span starts at the first row, but reads only rows of the upper half.
	span := buildSpan(0, 9000)
	span.RowLimit = rowLimit
	for range spanCount {
		f.readItems(readwire.Header{Reverse: true}, span)
	}
	require.InEpsilon(t, spanCount*rowLimit, upperKeyCount.Load(), 0.2)
}

func TestDamagedPageIsUnavailableAndReported(t *testing.T) {
	f := newFixture(t, fixtureOptions{rowCount: 20_000, getText: getShortText, pageCacheBytes: 16 << 20})
	file := f.group.GetList().Find(buildKey(0)).File
	paths, _ := filepath.Glob(filepath.Join(f.directory, file.Checksum.String()+"*"))
	output, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = output.WriteAt([]byte("damage"), 100)
	require.NoError(t, err)
	require.NoError(t, output.Close())
	for _, isBulk := range []bool{false, true} {
		require.Equal(t, []string{"unavailable", string(buildValue(19_000, getShortText(19_000))), "unavailable"},
			f.readToEnd(readwire.Header{Bulk: isBulk}, buildPoint(1), buildPoint(19_000), buildSpan(0, 10)))
	}
	require.Error(t, file.GetDamage())
}

func TestRequestWaitsForLogPosition(t *testing.T) {
	f := newFixture(t, fixtureOptions{rowCount: 1000, getText: getShortText})
	for _, isBulk := range []bool{false, true} {
		receivedIndex := f.group.receivedIndex.Add(1)
		for requiredIndex, expectedCode := range map[uint64]readwire.Code{receivedIndex: readwire.Complete, 99: readwire.Unavailable} {
			f.sendMessages(readwire.MethodRequest, f.buildRequest(readwire.Header{Bulk: isBulk}, requiredIndex, buildPoint(1)))
			_, results := f.receiveReply()
			require.Equal(t, expectedCode, results[0].Code)
		}
	}
}

// occupyCores keeps long requests from running until the returned function is called.
func (f *fixture) occupyCores() (release func()) {
	require.NoError(f.t, f.service.long.cores.Acquire(f.t.Context(), 1))
	return func() { f.service.long.cores.Release(1) }
}

func newSlowFilterFixture(t *testing.T) (*fixture, readwire.Header) {
	f := newFixture(t, fixtureOptions{
		rowCount: 300, pageCacheBytes: 16 << 20, getText: func(id int) string { return strings.Repeat(getShortText(id), 300) },
		configure: func(f *fixture) { f.service.long.page.maxRunTime = 0 },
	})
	f.readToEnd(readwire.Header{}, buildSpan(0, 300))
	return f, readwire.Header{Program: buildProgram(t, slices.Repeat([]string{"%e_t_z%"}, 50)...)}
}

func TestSlowFilterDelaysNoOtherRequest(t *testing.T) {
	f, header := newSlowFilterFixture(t)
	releaseCores := f.occupyCores()
	f.sendMessages(readwire.MethodRequest, f.buildRequest(header, 0, buildSpan(0, 300)))
	require.Equal(t, readwire.Complete, f.readItems(readwire.Header{}, buildPoint(1))[0].Code)
	releaseCores()
	id, _ := f.receiveReply()
	require.Equal(t, f.lastID-1, id)
}

func TestLongRequestEndsWithProgress(t *testing.T) {
	f, header := newSlowFilterFixture(t)
	results := f.readItems(header, buildSpan(0, 300), buildPoint(1))
	require.Equal(t, readwire.Resume, results[0].Code)
	require.Greater(t, results[0].ResumeKey, buildKey(0))
	require.Equal(t, readwire.Resume, results[1].Code)
}

func TestAbandonedRequestsAreCancelled(t *testing.T) {
	f := newFixture(t, fixtureOptions{rowCount: 1000, getText: getShortText})
	defer f.occupyCores()()
	initialCount := getMetric(t, "cancelled_reads_total", "")
	waitForCancellations := func(count int) {
		require.Eventually(t, func() bool { return getMetric(t, "cancelled_reads_total", "") == initialCount+count }, time.Minute, time.Millisecond)
	}
	var ids []byte
	for range 20 {
		f.sendMessages(readwire.MethodRequest, f.buildRequest(readwire.Header{Bulk: true}, 0, buildSpan(0, 1000)))
		ids = binary.LittleEndian.AppendUint64(ids, f.lastID*2)
	}
	f.sendMessages(readwire.MethodCancel, ids)
	waitForCancellations(10)
	conn, err := f.peer.GetConn()
	require.NoError(t, err)
	conn.Close()
	waitForCancellations(20)
	require.Empty(t, f.replies)
}

// stalledFile blocks the reads of its first 100 KiB until isReleased is closed.
type stalledFile struct {
	*device.File
	isReleased chan struct{}
}

func (f stalledFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset < 100<<10 {
		<-f.isReleased
	}
	return f.File.ReadAt(buffer, offset)
}

func TestStalledDeviceBoundsQueueAndDelaysNoCachedKey(t *testing.T) {
	for _, isBulk := range []bool{false, true} {
		isReleased := make(chan struct{})
		f := newFixture(t, fixtureOptions{rowCount: 30_000, getText: getShortText, bufferBytes: 64 << 10, configure: func(f *fixture) {
			file := f.group.GetList().Find(buildKey(0)).File
			file.Device = device.WrapFile(stalledFile{file.Device, isReleased})
		}})
		f.readItems(readwire.Header{}, buildPoint(29_000))
		const requestCount = 400
		for range requestCount {
			f.sendMessages(readwire.MethodRequest, f.buildRequest(readwire.Header{Bulk: isBulk}, 0, buildScatteredPoints(10)...))
		}
		f.sendMessages(readwire.MethodRequest, f.buildRequest(readwire.Header{}, 0, buildPoint(29_000)))
		codeCounts := map[readwire.Code]int{}
		for range requestCount + 1 {
			id, results := f.receiveReply()
			codeCounts[results[0].Code]++
			if id == f.lastID {
				require.Equal(t, readwire.Complete, results[0].Code)
				close(isReleased)
			}
		}
		require.Greater(t, codeCounts[readwire.Overloaded], requestCount*3/4)
		require.Greater(t, codeCounts[readwire.Complete], 1)
		require.Len(t, codeCounts, 2)
	}
}

func TestRowsLargerThanAllBuffersAreServed(t *testing.T) {
	getText := func(id int) string {
		text := make([]byte, 3<<20)
		_, _ = rand.NewChaCha8([32]byte{byte(id)}).Read(text)
		return string(text)
	}
	f := newFixture(t, fixtureOptions{rowCount: 3, getText: getText, bufferBytes: 4 << 20, coreCount: 4})
	for index := range 12 {
		f.sendMessages(readwire.MethodRequest, f.buildRequest(readwire.Header{Bulk: index%2 == 0}, 0, buildPoint(index%3), buildPoint(0)))
	}
	for range 12 {
		id, results := f.receiveReply()
		rowID := int(id-1) % 3
		require.True(t, slices.Equal(buildValue(rowID, getText(rowID)), results[0].Data))
		require.Equal(t, readwire.Resume, results[1].Code)
	}
}

func TestEvictionDuringWaitCausesNoFurtherReads(t *testing.T) {
	f := newFixture(t, fixtureOptions{rowCount: 60_000, getText: getShortText})
	points := buildScatteredPoints(120)
	f.readItems(readwire.Header{}, points[40], points[60], points[80])
	getReadCount := trackMetric(t, "device_reads_total", "")
	f.readItems(readwire.Header{}, points...)
	require.Equal(t, len(points)-3, getReadCount())
}

func TestSortedKeysShareReadsOfAdjacentPages(t *testing.T) {
	f := newFixture(t, fixtureOptions{rowCount: 20_000, getText: getShortText})
	var points []readwire.Item
	for id := 0; id < 20_000; id += 100 {
		points = append(points, buildPoint(id))
	}
	getReadCount := trackMetric(t, "device_reads_total", "")
	for index, result := range f.readItems(readwire.Header{}, points...) {
		require.Equal(t, buildValue(100*index, getShortText(100*index)), result.Data)
	}
	require.Less(t, getReadCount(), 10)
}

func TestFullReplyReadsNoFurtherPages(t *testing.T) {
	f := newFixture(t, fixtureOptions{rowCount: 100_000, getText: getShortText})
	getReadCount := trackMetric(t, "device_reads_total", "")
	for _, result := range f.readItems(readwire.Header{MaxBytes: 1}, buildScatteredPoints(200)...) {
		require.Equal(t, readwire.Resume, result.Code)
		require.Positive(t, result.NeededBytes)
	}
	require.Equal(t, maxPageSetSize/device.Alignment, getReadCount())
}

// stalledReceiver is a gateway that stops reading at its first reply, until isReleased is closed.
type stalledReceiver struct {
	*fixture
	replyCount *atomic.Int64
	isReleased chan struct{}
}

func (r stalledReceiver) HandleMessage([]byte) error {
	r.replyCount.Add(1)
	<-r.isReleased
	return nil
}

func TestStalledGatewayHoldsNoAdmissionAndFewReplies(t *testing.T) {
	const requestCount = 100
	f := newFixture(t, fixtureOptions{rowCount: 1, getText: func(int) string { return strings.Repeat("x", 1<<20) }})
	stalled := stalledReceiver{f, new(atomic.Int64), make(chan struct{})}
	node := f.newNode()
	node.HandleMessages(readwire.MethodReply, func(*transport.Conn) transport.MessageHandler { return stalled })
	getItemCount := trackMetric(t, "read_items_total", "")
	header := readwire.Header{Bulk: true}
	for range requestCount {
		require.NoError(t, node.GetPeer(f.peer.Address(), transport.ClassRead).Send(readwire.MethodRequest, f.buildRequest(header, 0, buildPoint(0))))
	}
	require.Eventually(t, func() bool { return stalled.replyCount.Load() == 1 }, time.Minute, time.Millisecond)
	results := f.readItems(header, buildPoint(0))
	itemCount := getItemCount()
	close(stalled.isReleased)
	require.Equal(t, readwire.Complete, results[0].Code)
	require.Less(t, itemCount, requestCount*2/3)
	require.Eventually(t, func() bool { return stalled.replyCount.Load() == requestCount }, time.Minute, time.Millisecond)
}

func TestMalformedRequestClosesConnection(t *testing.T) {
	for _, isBulk := range []bool{false, true} {
		f := newFixture(t, fixtureOptions{rowCount: 10, getText: getShortText})
		require.Equal(t, []string{"failed"}, f.readToEnd(readwire.Header{Bulk: isBulk}, readwire.Item{Start: []byte{1}}))
		conn, err := f.peer.GetConn()
		require.NoError(t, err)
		f.sendMessages(readwire.MethodRequest, append(f.buildRequest(readwire.Header{Bulk: isBulk}, 0, buildPoint(1)), 0xff))
		<-conn.Context().Done()
	}
}

func TestRepeatedRowsAreCachedAlthoughTheirPagesDoNotFit(t *testing.T) {
	f := newFixture(t, fixtureOptions{rowCount: 100_000, getText: getShortText, rowCacheBytes: 1})
	for range 30 {
		f.readItems(readwire.Header{}, buildScatteredPoints(200)...)
	}
	getReadCount := trackMetric(t, "device_reads_total", "")
	f.readItems(readwire.Header{}, buildScatteredPoints(200)...)
	require.Less(t, getReadCount(), 20)
}

func TestReplyCountsMissesOfFullCachesFromVersion4On(t *testing.T) {
	const rowCount, pointCount = 50_000, 100
	for _, test := range []struct {
		clusterVersion version.Cluster
		pageCacheBytes int64
		expectsMisses  bool
	}{{version.Sale - 1, 0, false}, {version.Sale, 64 << 20, false}, {version.Sale, 0, true}} {
		f := newFixture(t, fixtureOptions{rowCount: rowCount, getText: getShortText, pageCacheBytes: test.pageCacheBytes})
		f.service.node.RaiseClusterVersion(test.clusterVersion)
		var reply readwire.ReplyReader
		for _, firstID := range []int{0, rowCount / 2} {
			points := make([]readwire.Item, pointCount)
			for index := range points {
				points[index] = buildPoint(firstID + index*rowCount/2/pointCount)
			}
			f.sendMessages(readwire.MethodRequest, f.buildRequest(readwire.Header{}, 0, points...))
			require.NoError(t, reply.Reset(<-f.replies))
			require.Equal(t, pointCount, reply.KeysRead)
		}
		require.Equal(t, test.expectsMisses, reply.CacheMissCount > 0, "%+v", test)
	}
}
