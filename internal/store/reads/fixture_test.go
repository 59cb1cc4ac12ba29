package reads

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/pushdown"
	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/files"
	"ordex.invalid/ordex.git/internal/store/intents"
	"ordex.invalid/ordex.git/internal/store/layout"
)

// rowsPerParent consecutive rows share the first column of their keys.
const rowsPerParent = 100

var (
	deltaSpace = disk.Space{GroupID: 1, Kind: 'v'}
	testLayout = &encoding.IndexLayout{
		IndexID:       1,
		KeyColumns:    []encoding.KeyColumn{{Column: 0, Type: types.Int8}, {Column: 1, Type: types.Int8}},
		StoredColumns: []encoding.StoredColumn{{Column: 2, Type: types.Int8}, {Column: 3, Type: types.Text}},
	}
)

func buildKey(id int) []byte {
	key, _ := testLayout.AppendKey(nil, []types.Datum{types.NewInt(int64(id / rowsPerParent)), types.NewInt(int64(id))})
	return key
}

func buildValue(id int, text string) []byte {
	return testLayout.AppendValue(nil, []types.Datum{2: types.NewInt(int64(id * 7919 % 1000)), 3: types.NewText(text)})
}

func getShortText(id int) string { return fmt.Sprintf("%x Street", uint64(id)*0x9e3779b97f4a7c15) }

func buildPoint(id int) readwire.Item { return readwire.Item{Start: buildKey(id)} }

func buildSpan(firstID, endID int) readwire.Item {
	return readwire.Item{Start: buildKey(firstID), End: buildKey(endID)}
}

// buildPrefixSpan returns the span of all rows with the parent of id.
func buildPrefixSpan(id, rowLimit int) readwire.Item {
	key := buildKey(id)
	prefix := key[:encoding.GetPrefixLength(key)]
	return readwire.Item{Start: prefix, End: encoding.AppendKeyEnd(bytes.Clone(prefix)), RowLimit: rowLimit}
}

// buildProgram keeps the integer field of the rows whose text matches one of patterns.
func buildProgram(t testing.TB, patterns ...string) []byte {
	var terms []expr.Expr
	for _, pattern := range patterns {
		terms = append(terms, &expr.Like{Operand: expr.NewColumn(0, "", types.Text), Pattern: expr.NewConstant(types.NewText(pattern), types.Text), IgnoreCase: true})
	}
	filter, err := expr.NewOr(terms...)
	require.NoError(t, err)
	return buildFilterProgram(t, 3, filter)
}

// buildFilterProgram keeps the integer field of the rows that pass filter, whose slot 0 has column.
func buildFilterProgram(t testing.TB, column int, filter expr.Expr) []byte {
	return compileProgram(t, []encoding.ColumnSlot{{Column: column}}, filter, 2)
}

// buildProjectionProgram keeps one column of all rows.
func buildProjectionProgram(t testing.TB, column int) []byte {
	return compileProgram(t, nil, nil, column)
}

func compileProgram(t testing.TB, slots []encoding.ColumnSlot, filter expr.Expr, outputColumn int) []byte {
	template, err := pushdown.NewTemplate(testLayout, slots, filter, []int{outputColumn}, nil)
	require.NoError(t, err)
	program, err := template.AppendProgram(nil, &expr.Context{})
	require.NoError(t, err)
	return program
}

// testGroup is a Source with one group, its View, and a Waiter.
type testGroup struct {
	list         atomic.Pointer[layout.List]
	intents      intents.Table
	appliedIndex atomic.Uint64
	// receivedIndex is the highest index that waiting can apply.
	receivedIndex atomic.Uint64
	viewCount     atomic.Int64
	recordReads   func(key []byte, keyCount uint64)
}

func (g *testGroup) AcquireReadView(groupID uint32) View {
	if groupID != deltaSpace.GroupID {
		return nil
	}
	g.viewCount.Add(1)
	return g
}

func (g *testGroup) CheckRead(_ *readwire.Header, group *readwire.Group) (readwire.Code, bool) {
	if group.RequiredIndex > g.appliedIndex.Load() {
		return readwire.Unavailable, true
	}
	return readwire.Complete, false
}

func (g *testGroup) WaitApplied(ctx context.Context, group readwire.Group) error {
	if group.RequiredIndex > g.receivedIndex.Load() {
		<-ctx.Done()
		return ctx.Err()
	}
	g.appliedIndex.Store(g.receivedIndex.Load())
	return nil
}

func (g *testGroup) RecordReads(_ uint32, key []byte, keyCount uint64) {
	if g.recordReads != nil {
		g.recordReads(key, keyCount)
	}
}

func (g *testGroup) GetChangeCount() uint64                { return 0 }
func (g *testGroup) GetList() *layout.List                 { return g.list.Load() }
func (g *testGroup) GetIntents() *intents.Table            { return &g.intents }
func (g *testGroup) GetDeltaSpace() disk.Space             { return deltaSpace }
func (g *testGroup) GetDeletedSpans() *layout.DeletedSpans { return &layout.DeletedSpans{} }
func (g *testGroup) HasChangedSince(uint64) bool           { return false }
func (g *testGroup) IsCurrent() bool                       { return true }
func (g *testGroup) Release()                              { g.viewCount.Add(-1) }
func (g *testGroup) TryApply(readwire.Group) bool          { return false }
func (g *testGroup) FetchStatuses(context.Context, []*intents.Transaction, uint64) error {
	return nil
}

type fixtureOptions struct {
	rowCount, rowsPerFile         int
	getText                       func(id int) string
	pageCacheBytes, rowCacheBytes int64
	bufferBytes                   int64
	coreCount                     int
	// configure runs before the service has a connection.
	configure func(*fixture)
}

// fixture is a service over files in a temporary directory, and a connection to it.
type fixture struct {
	t         testing.TB
	directory string
	files     *files.Directory
	group     testGroup
	db        *disk.DB
	service   *Service
	peer      *transport.Peer
	replies   chan []byte
	lastID    uint64
}

func newFixture(t testing.TB, options fixtureOptions) *fixture {
	f := &fixture{t: t, directory: filepath.Join(t.TempDir(), "segments"), replies: make(chan []byte, 1<<16)}
	var err error
	f.db, err = disk.Open(disk.Config{Directory: "data", CacheBytes: 64 << 20, FS: vfs.NewMem()})
	require.NoError(t, err)
	directory, err := files.Open(nil, f.directory)
	require.NoError(t, err)
	caches, err := OpenCaches(options.pageCacheBytes, options.rowCacheBytes)
	require.NoError(t, err)
	intents.NewCommand(&f.group.intents, deltaSpace.GroupID, &intents.Limits{}, &intents.Memory{}, nil, nil)
	f.group.intents.Reset()
	f.files = directory
	f.group.list.Store(writeFiles(t, directory, options))
	f.service, err = NewService(Config{
		Storage: Storage{Source: &f.group, DB: f.db, Caches: caches}, Waiter: &f.group,
		BufferBytes: cmp.Or(options.bufferBytes, 256<<20), CoreCount: cmp.Or(options.coreCount, 1),
	})
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, errors.Join(f.service.Close(), caches.Close(), directory.Close(), f.db.Close()))
		require.Zero(t, f.group.viewCount.Load(), "views were not released")
		for index := range f.service.devices.shards {
			require.Zero(t, f.service.devices.shards[index].admission.deviceBytes.Load())
		}
		require.Empty(t, f.service.long.cancellations)
	})
	// With the default time limits, the length of a reply would depend on the machine's speed.
	f.service.long.page.maxRunTime, f.service.long.bulk.maxRunTime = time.Hour, time.Hour
	f.service.long.maxAdmittedTime = time.Hour
	if options.configure != nil {
		options.configure(f)
	}
	f.connect()
	return f
}

func writeFiles(t testing.TB, directory *files.Directory, options fixtureOptions) *layout.List {
	var extents []layout.Extent
	rowsPerFile := cmp.Or(options.rowsPerFile, options.rowCount)
	for firstID := 0; firstID < options.rowCount; firstID += rowsPerFile {
		output, err := directory.Create()
		require.NoError(t, err)
		writer := segment.NewWriter(output, segment.WriterOptions{})
		for id := firstID; id < min(firstID+rowsPerFile, options.rowCount); id++ {
			if err := writer.Add(buildKey(id), buildValue(id, options.getText(id))); err != nil {
				t.Fatal(err)
			}
		}
		summary, err := writer.Finish()
		require.NoError(t, err)
		file, err := output.Commit(summary.Checksum)
		require.NoError(t, err)
		extents = append(extents, layout.Extent{Start: buildKey(firstID), End: buildKey(firstID + rowsPerFile), File: file})
	}
	list := layout.NewList(extents)
	for _, extent := range list.Extents() {
		extent.Delta.MarkComplete()
	}
	return list
}

// replaceFiles lists new files for the same keys, as a merge does. The delta must be written again afterwards.
func (f *fixture) replaceFiles(options fixtureOptions, refreshesRows bool) {
	f.waitUntilIdle()
	f.group.list.Store(writeFiles(f.t, f.files, options))
	for _, file := range f.group.GetList().ListFiles() {
		if refreshesRows {
			require.NoError(f.t, f.service.config.RefreshRows(file, func(int) error { return nil }))
		}
	}
}

// waitUntilIdle returns once the executors of all answered requests have released their views.
func (f *fixture) waitUntilIdle() {
	require.Eventually(f.t, func() bool { return f.group.viewCount.Load() == 0 }, time.Minute, time.Millisecond)
}

func (f *fixture) newNode() *transport.Node {
	node, err := transport.NewNode(transport.Config{ListenAddress: "127.0.0.1:0", PeerTimeout: time.Minute})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { node.Close() })
	return node
}

func (f *fixture) connect() {
	server, client := f.newNode(), f.newNode()
	f.service.Register(server)
	require.NoError(f.t, server.Listen())
	server.Serve()
	client.HandleMessages(readwire.MethodReply, func(*transport.Conn) transport.MessageHandler { return f })
	f.peer = client.GetPeer(server.Address(), transport.ClassRead)
}

func (f *fixture) HandleMessage(reply []byte) error {
	f.replies <- bytes.Clone(reply)
	return nil
}

func (f *fixture) EndBurst() {}
func (f *fixture) Close()    {}

// writeDelta stores versions, which must not happen during a request.
func (f *fixture) writeDelta(versions ...layout.Entry) {
	batch := f.db.NewBatch()
	for _, version := range versions {
		batch.PutVersion(deltaSpace, version.Key, version.Timestamp, version.GetHeader(), version.Value)
		f.group.GetList().Find(version.Key).Delta.Add(version)
	}
	require.NoError(f.t, batch.Commit())
}

// buildRequest gives header a new ID, and defaults for the timestamp and the byte cap.
func (f *fixture) buildRequest(header readwire.Header, requiredIndex uint64, items ...readwire.Item) []byte {
	f.lastID++
	header.ID = f.lastID
	header.Timestamp, header.MaxBytes = cmp.Or(header.Timestamp, 100), cmp.Or(header.MaxBytes, 64<<20)
	request := readwire.AppendGroup(readwire.AppendHeader(nil, &header), readwire.Group{ID: deltaSpace.GroupID, RequiredIndex: requiredIndex})
	for _, item := range items {
		if item.End == nil {
			request = readwire.AppendPoint(request, item.Start)
		} else {
			request = readwire.AppendSpan(request, item.Start, item.End, item.RowLimit)
		}
	}
	return request
}

// sendMessages sends one burst.
func (f *fixture) sendMessages(method transport.Method, messages ...[]byte) {
	conn, err := f.peer.GetConn()
	require.NoError(f.t, err)
	require.Equal(f.t, len(messages), conn.AppendAll(method, messages))
	conn.Flush()
}

func (f *fixture) receiveReply() (id uint64, results []readwire.Result) {
	var reader readwire.ReplyReader
	select {
	case reply := <-f.replies:
		require.NoError(f.t, reader.Reset(reply))
	case <-time.After(time.Minute):
		f.t.Fatal("no reply arrived")
	}
	for result := (readwire.Result{}); reader.Next(&result) == nil; {
		results = append(results, result)
	}
	return reader.ID, results
}

// readItems sends one request and returns its results.
func (f *fixture) readItems(header readwire.Header, items ...readwire.Item) []readwire.Result {
	f.sendMessages(readwire.MethodRequest, f.buildRequest(header, 0, items...))
	id, results := f.receiveReply()
	require.Equal(f.t, f.lastID, id)
	require.Len(f.t, results, len(items))
	return results
}

// readToEnd continues items as a gateway does, and returns the concatenated data of each, or its code if it has none.
func (f *fixture) readToEnd(header readwire.Header, items ...readwire.Item) []string {
	answers := make([]string, len(items))
	var unfinished []readwire.Item
	var indexes []int
	for index, result := range f.readItems(header, items...) {
		answers[index] = string(result.Data)
		switch item := items[index]; result.Code {
		case readwire.Complete:
		case readwire.Resume:
			require.True(f.t, index > 0 || len(result.ResumeKey) > 0, "the first item made no progress")
			if len(result.ResumeKey) > 0 && header.Reverse {
				item.End = result.ResumeKey
			} else if len(result.ResumeKey) > 0 {
				item.Start = result.ResumeKey
			}
			unfinished, indexes = append(unfinished, item), append(indexes, index)
		default:
			answers[index] = result.Code.String()
		}
	}
	if len(unfinished) > 0 {
		for position, answer := range f.readToEnd(header, unfinished...) {
			answers[indexes[position]] += answer
		}
	}
	return answers
}

// getMetric returns the sum of the counters or sample counts of a metric, with labelValue if that is not empty.
func getMetric(t testing.TB, name, labelValue string) (sum int) {
	families, err := prometheus.DefaultGatherer.Gather()
	require.NoError(t, err)
	for _, family := range families {
		for _, metric := range family.Metric {
			if family.GetName() == "ordex_store_"+name && (labelValue == "" || metric.Label[0].GetValue() == labelValue) {
				sum += int(metric.GetCounter().GetValue()) + int(metric.GetHistogram().GetSampleCount())
			}
		}
	}
	return sum
}

// trackMetric returns a function that returns the increase of getMetric since its last call.
func trackMetric(t testing.TB, name, labelValue string) func() int {
	previous := getMetric(t, name, labelValue)
	return func() int {
		increase := getMetric(t, name, labelValue) - previous
		previous += increase
		return increase
	}
}
