package reads

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/store/layout"
)

func TestProjectionsShareRecords(t *testing.T) {
	getWideText := func(id int) string { return strings.Repeat(getShortText(id), 100) }
	for name, test := range map[string]struct {
		getText           func(int) string
		expectedHitCounts []int
	}{
		"narrow rows have all fields":           {getShortText, []int{0, 1, 2, 3}},
		"wide rows have the fields read so far": {getWideText, []int{0, 0, 1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, fixtureOptions{rowCount: 1000, getText: test.getText, rowCacheBytes: 1 << 20})
			reader := NewReader(f.service.config.Storage)
			defer reader.ReleaseViews()
			for index, expected := range test.expectedHitCounts {
				request := f.buildRequest(readwire.Header{Program: buildProjectionProgram(t, 2+index%2)}, 0, buildPoint(500))
				_, err := reader.Execute(nil, request, Limits{KeyCount: 1, DataBytes: 1 << 20})
				require.NoError(t, err)
				require.Equal(t, expected, reader.executor.statistics.rowCacheHitCount, "after request %d", index)
			}
		})
	}
}

func TestSpanRecordServesOtherLimitsProgramsTheDeltaAndNewFiles(t *testing.T) {
	options := fixtureOptions{rowCount: 1000, getText: getShortText, rowCacheBytes: 1 << 20}
	f := newFixture(t, options)
	requireHitCount := func(expected, rowLimit int, program []byte) {
		t.Helper()
		request, limits := f.buildRequest(readwire.Header{Reverse: true, Program: program}, 0, buildPrefixSpan(500, rowLimit)), Limits{KeyCount: 1000, DataBytes: 1 << 20}
		storage := f.service.config.Storage
		cachedReader := NewReader(storage)
		defer cachedReader.ReleaseViews()
		storage.Caches = Caches{PageCache: storage.PageCache}
		uncachedReader := NewReader(storage)
		defer uncachedReader.ReleaseViews()
		reply, err := cachedReader.Execute(nil, request, limits)
		require.NoError(t, err)
		expectedReply, err := uncachedReader.Execute(nil, request, limits)
		require.NoError(t, err)
		require.Equal(t, expectedReply, reply)
		require.Equal(t, expected, cachedReader.executor.statistics.rowCacheHitCount)
	}
	requireHitCount(0, 20, nil)
	requireHitCount(0, 50, nil)
	requireHitCount(1, 50, nil)
	requireHitCount(1, 20, buildProjectionProgram(t, 3))
	f.writeDelta(layout.Entry{Key: buildKey(590), Timestamp: 1}, layout.Entry{Key: buildKey(580), Value: buildValue(0, "changed"), Timestamp: 1, IsLive: true})
	requireHitCount(1, 50, nil)
	options.getText = func(id int) string { return getShortText(id + 1) }
	f.replaceFiles(options, true)
	requireHitCount(1, 50, nil)
}

func TestRefreshedRowsOfNewFileNeedNoDeviceRead(t *testing.T) {
	options := fixtureOptions{rowCount: 100_000, getText: getShortText, rowCacheBytes: 1 << 20}
	f := newFixture(t, options)
	var points []readwire.Item
	for id := 0; id < options.rowCount; id += 499 {
		points = append(points, buildPoint(id))
	}
	f.readItems(readwire.Header{}, points...)
	options.rowsPerFile, options.getText = 30_000, func(id int) string { return getShortText(id + id%2) }
	f.replaceFiles(options, true)

	getReadCount := trackMetric(t, "device_reads_total", "")
	for index, result := range f.readItems(readwire.Header{}, points...) {
		require.Equal(t, buildValue(499*index, options.getText(499*index)), result.Data)
	}
	require.Less(t, getReadCount(), 3)
}

func TestSpansOfEitherDirectionAreRefreshed(t *testing.T) {
	for _, isReverse := range []bool{false, true} {
		options := fixtureOptions{rowCount: 20_000, getText: getShortText, rowCacheBytes: 1 << 20}
		f, header, span := newFixture(t, options), readwire.Header{Reverse: isReverse}, buildPrefixSpan(1000, 5)
		f.readItems(header, span)
		options.getText = func(id int) string { return getShortText(id + 1) }
		f.replaceFiles(options, true)
		expectedHitCount := getMetric(t, "row_cache_hits_total", "") + 1
		f.readItems(header, span)
		// An executor publishes its counts after the reply has left.
		require.Eventually(t, func() bool {
			return getMetric(t, "row_cache_hits_total", "") == expectedHitCount
		}, time.Minute, time.Millisecond, "isReverse=%v", isReverse)
	}
}

func TestMemoryMovesToTheCacheWithMoreHits(t *testing.T) {
	const rowCount, rowCacheBytes = 400_000, 2 << 20
	f := newFixture(t, fixtureOptions{rowCount: rowCount, getText: getShortText, pageCacheBytes: rowCacheBytes / 8, rowCacheBytes: rowCacheBytes})
	caches, random := f.service.config.Caches, rand.New(rand.NewPCG(1, 1))
	// The IDs are multiples of stride below endID.
	readUntilCached := func(endID, stride int) {
		getReadCount := trackMetric(t, "device_reads_total", "")
		points := make([]readwire.Item, 500)
		for range 2000 {
			for index := range points {
				points[index] = buildPoint(random.IntN(endID/stride) * stride)
			}
			// A larger request would have more pages than the ghost cache of this small store.
			for request := range slices.Chunk(points, 10) {
				f.readItems(readwire.Header{}, request...)
			}
			if getReadCount() < len(points)/10 {
				caches.balancer.mutex.Lock()
				defer caches.balancer.mutex.Unlock()
				require.LessOrEqual(t, caches.RowCache.GetUsedBytes()+caches.PageCache.GetUsedBytes(), int64(rowCacheBytes+rowCacheBytes/8))
				return
			}
		}
		t.Fatalf("rows with stride %d still need the device; the row cache has %d bytes", stride, caches.RowCache.GetUsedBytes())
	}
	// These rows fit only as records, and the next ones only as pages.
	readUntilCached(rowCount, 16)
	sparseRowBytes := caches.RowCache.GetUsedBytes()
	require.Greater(t, sparseRowBytes, int64(rowCacheBytes/3))
	fileBytes := int(f.group.GetList().ListFiles()[0].Size())
	readUntilCached(rowCount*(rowCacheBytes*15/16)/fileBytes, 1)
	require.Less(t, caches.RowCache.GetUsedBytes(), sparseRowBytes)
}
