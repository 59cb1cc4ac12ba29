package store

import (
	"bytes"
	"cmp"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/files"
	"ordex.invalid/ordex.git/internal/store/mvcc"
	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
	"ordex.invalid/ordex.git/internal/tools/workload/shop"
)

var (
	restartGigabytes = flag.Int("gigabytes", 1, "size of the store in BenchmarkRestart")
	isRestartSparse  = flag.Bool("sparse", false, "in BenchmarkRestart, write only the first page and the footer of each file")
	restartDirectory = flag.String("directory", "", "directory that keeps the store of BenchmarkRestart for the next run")
)

const restartGroupCount = 12

// BenchmarkRestart times a store without other replicas from the start of its process, after SIGKILL, to its first row.
func BenchmarkRestart(b *testing.B) {
	const settlingDuration, idleDuration = 10 * time.Second, 20 * time.Second
	directory, binary := cmp.Or(*restartDirectory, b.TempDir()), clustertest.BuildBinary(b)
	metaAddress, storeAddress := clustertest.ReserveAddress(b), clustertest.ReserveAddress(b)
	startProcess := func(role, address string, flags ...string) *cluster.Child {
		flags = append([]string{role, "--listen", address, "--meta", metaAddress, "--data-dir", filepath.Join(directory, role)}, flags...)
		child, err := cluster.StartChild(exec.Command(binary, flags...), syscall.SIGKILL)
		require.NoError(b, err)
		b.Cleanup(func() { child.Stop(syscall.SIGKILL, testTimeout) })
		return child
	}
	// The cost of the scrub is that of reading the data, so it is left out.
	startStore := func() *cluster.Child {
		return startProcess("store", storeAddress, "--memory-limit=256MiB", "--cache-size=16MiB", "--scrub-interval=100000h")
	}
	node, err := transport.NewNode(transport.Config{})
	require.NoError(b, err)
	defer func() { node.Close() }()
	replies := &testCluster{replies: make(chan []byte, 1<<16)}
	node.HandleMessages(readwire.MethodReply, func(*transport.Conn) transport.MessageHandler { return replies })
	startProcess("meta", metaAddress, "--runtime-dir", b.TempDir())
	templates := buildShopSegments(b)
	if _, err := os.Stat(filepath.Join(directory, "store")); err != nil {
		process := startStore()
		for groupID := uint32(1); groupID <= restartGroupCount; time.Sleep(pollInterval) {
			groupID += uint32(len(replication.NewCoordinator(node).RequestPromises(b.Context(), groupID, 1, replication.Position{}, []replication.Node{{ID: 1, Address: storeAddress}})))
			require.True(b, process.IsRunning())
		}
		process.Stop(syscall.SIGTERM, testTimeout)
		fillStore(b, filepath.Join(directory, "store", databaseDirectory), templates)
	}
	request := readwire.AppendGroup(readwire.AppendHeader(nil, &readwire.Header{Timestamp: 1, RouteVersion: 1, MaxBytes: 1000}), readwire.Group{ID: 1})
	request = readwire.AppendPoint(request, templates[0].index.Properties().FirstKey)

	var process *cluster.Child
	for b.Loop() {
		if b.StopTimer(); process != nil {
			process.Stop(syscall.SIGKILL, testTimeout)
		}
		b.StartTimer()
		process = startStore()
		// A connection that failed would delay the next.
		for client := node; !replication.NewCoordinator(client).IsRunning(b.Context(), replication.Node{ID: 1, Address: storeAddress}); time.Sleep(pollInterval) {
			require.True(b, process.IsRunning())
			client, err = transport.NewNode(transport.Config{})
			require.NoError(b, err)
			node.Close()
			node = client
			node.HandleMessages(readwire.MethodReply, func(*transport.Conn) transport.MessageHandler { return replies })
		}
		require.NoError(b, node.GetPeer(storeAddress, transport.ClassRead).Send(readwire.MethodRequest, request))
		var reader readwire.ReplyReader
		var result readwire.Result
		require.NoError(b, cmp.Or(reader.Reset(<-replies.replies), reader.Next(&result)))
		require.NotEmpty(b, result.Data)
	}
	usage, err := procfs.NewProc(process.PID())
	require.NoError(b, err)
	var stats [2]procfs.ProcStat
	for index, duration := range []time.Duration{settlingDuration, idleDuration} {
		time.Sleep(duration)
		stats[index], err = usage.Stat()
		require.NoError(b, err)
	}
	descriptorCount, err := usage.FileDescriptorsLen()
	require.NoError(b, err)
	b.ReportMetric(100*(stats[1].CPUTime()-stats[0].CPUTime())/idleDuration.Seconds(), "idle-CPU-%")
	b.ReportMetric(float64(stats[1].ResidentMemory())/1e6, "resident-MB")
	b.ReportMetric(float64(descriptorCount), "descriptors")
}

type segmentTemplate struct {
	content []byte
	index   *segment.Index
}

// buildShopSegments returns a file of orders, of their line items and of two indexes, as in a shop of 20 billion orders. They average 4 MB.
func buildShopSegments(b *testing.B) (templates []segmentTemplate) {
	const firstOrderID, orderCount = 15_000_000_000, 240_000
	data, err := shop.New(shop.Parameters{Seed: 1, OrderCount: 20_000_000_000})
	require.NoError(b, err)
	var contents [4]bytes.Buffer
	var writers [4]*segment.Writer
	addRow := func(fileIndex, keyLength int, integers []int64, texts ...string) {
		layout, row := &encoding.IndexLayout{IndexID: 1}, []types.Datum{}
		for position, value := range integers {
			if row = append(row, types.NewInt(value)); position < keyLength {
				layout.KeyColumns = append(layout.KeyColumns, encoding.KeyColumn{Column: position, Type: types.Int8})
			} else {
				layout.StoredColumns = append(layout.StoredColumns, encoding.StoredColumn{Column: position, Type: types.Int8})
			}
		}
		for _, text := range texts {
			layout.StoredColumns = append(layout.StoredColumns, encoding.StoredColumn{Column: len(row), Type: types.Text})
			row = append(row, types.NewText(text))
		}
		if writers[fileIndex] == nil {
			writers[fileIndex] = segment.NewWriter(&contents[fileIndex], segment.WriterOptions{})
		}
		key, _ := layout.AppendKey(nil, row)
		require.NoError(b, writers[fileIndex].Add(key, layout.AppendValue(nil, row)))
	}
	for id := int64(firstOrderID); id < firstOrderID+orderCount; id++ {
		order := data.GetOrder(id)
		addRow(0, 1, []int64{id, order.CustomerID, order.SellerID, order.CreatedAt, order.TotalCents}, shop.StatusNames[order.Status], string(order.AppendShippingAddress(nil)))
		for line := range order.LineCount {
			item := data.GetLineItem(id, line+1)
			addRow(1, 2, []int64{id, int64(line + 1), item.ProductID, int64(item.Quantity), item.PriceCents})
		}
	}
	for index, listOrders := range []func(int64) shop.OrderList{data.ListCustomerOrders, data.ListSellerOrders} {
		for ownerID, entryCount := data.SellerCount/2, int64(0); entryCount < orderCount; ownerID++ {
			orders := listOrders(ownerID)
			for rank := range orders.Count {
				addRow(2+index, 3, []int64{ownerID, data.GetOrder(orders.GetOrderID(rank)).CreatedAt, orders.GetOrderID(rank)})
			}
			entryCount += orders.Count
		}
	}
	for fileIndex, writer := range writers {
		_, err := writer.Finish()
		require.NoError(b, err)
		content := contents[fileIndex].Bytes()
		index, err := segment.ReadIndex(bytes.NewReader(content), int64(len(content)))
		require.NoError(b, err)
		templates = append(templates, segmentTemplate{content, index})
	}
	return templates
}

// fillStore attaches copies of templates, each as an index of its own, to the groups in the database directory of a stopped store.
func fillStore(b *testing.B, directory string, templates []segmentTemplate) {
	requests := make([]storepb.AttachRequest, restartGroupCount)
	buffers := sync.Pool{New: func() any { return new([]byte) }}
	var copies errgroup.Group
	copies.SetLimit(runtime.GOMAXPROCS(0))
	for fileIndex, totalBytes := 0, 0; totalBytes < *restartGigabytes*1e9; fileIndex++ {
		template, indexID := templates[fileIndex%len(templates)], uint32(fileIndex+1)
		extent, request := &storepb.Extent{Start: rangemap.GetIndexStart(indexID), End: rangemap.GetIndexStart(indexID + 1)}, &requests[fileIndex/len(templates)%restartGroupCount]
		request.Extents, totalBytes = append(request.Extents, extent), totalBytes+len(template.content)
		copies.Go(func() (err error) {
			buffer := buffers.Get().(*[]byte)
			defer buffers.Put(buffer)
			extent.Checksum, err = template.writeCopy(directory, indexID, buffer)
			return err
		})
	}
	require.NoError(b, copies.Wait())
	db, err := disk.Open(disk.Config{Directory: directory, CacheBytes: 64 << 20})
	require.NoError(b, err)
	segments, err := files.Open(nil, filepath.Join(directory, segmentDirectory))
	require.NoError(b, err)
	engine, err := mvcc.OpenEngine(db, segments)
	require.NoError(b, err)
	for index := range requests {
		group, err := engine.OpenGroup(uint32(index + 1))
		require.NoError(b, err)
		entry := replication.Entry{Position: replication.Position{Term: 1, Index: 1}, Data: mvcc.EncodeCommand(mvcc.CommandAttach, &requests[index])}
		require.NoError(b, group.Apply([]replication.Entry{entry}))
	}
	require.NoError(b, errors.Join(db.Flush(), segments.Close(), db.Close()))
}

// writeCopy writes the file and its marker, and returns its checksum.
func (t segmentTemplate) writeCopy(directory string, indexID uint32, buffer *[]byte) ([]byte, error) {
	content, checksum, _ := segment.ReplaceIndexID(*buffer, t.content, t.index, indexID, func() {})
	*buffer = content
	index, err := segment.ReadIndex(bytes.NewReader(content), int64(len(content)))
	if err != nil {
		return nil, err
	}
	file, err := os.Create(filepath.Join(directory, segmentDirectory, checksum.String()+".seg"))
	if err != nil {
		return nil, err
	}
	var offset int64
	if *isRestartSparse {
		_, err = file.Write(content[:index.PageSize(0)])
		offset = index.PageOffset(index.PageCount())
	}
	_, writeError := file.WriteAt(content[offset:], offset)
	markerPath := filepath.Join(directory, "verified", fmt.Sprintf("%v-%s", checksum, index.GetFingerprint()))
	return checksum[:], errors.Join(err, writeError, file.Sync(), file.Close(), os.WriteFile(markerPath, nil, 0o600))
}
