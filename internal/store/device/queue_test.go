package device

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	model "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func createFile(t testing.TB, size int) (file *File, contents []byte) {
	contents = make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(contents)
	output, err := os.Create(filepath.Join(t.TempDir(), "file"))
	require.NoError(t, err)
	_, err = output.Write(contents)
	require.NoError(t, err)
	require.NoError(t, output.Sync())
	require.NoError(t, output.Close())
	file, err = OpenFile(output.Name())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	return file, contents
}

// newTestQueue reports a batch on the channel that is its owner.
func newTestQueue(t testing.TB) *Queue {
	queue := NewQueue(func(completed []*Batch) {
		for _, batch := range completed {
			batch.Owner.(chan struct{}) <- struct{}{}
		}
	})
	t.Cleanup(func() { require.NoError(t, queue.Close()) })
	return queue
}

func newBatch(reads ...Read) *Batch { return &Batch{Reads: reads, Owner: make(chan struct{}, 1)} }

func waitForBatch(batch *Batch) { <-batch.Owner.(chan struct{}) }

func getCount(counter prometheus.Counter) float64 {
	var metric model.Metric
	_ = counter.Write(&metric)
	return metric.GetCounter().GetValue()
}

func TestReadAtAcceptsAnyAlignment(t *testing.T) {
	for _, size := range []int{1 << 20, 1<<20 + 100} {
		file, contents := createFile(t, size)
		random := rand.New(rand.NewPCG(1, 1))
		for range 200 {
			offset := int64(size + 5000 - random.IntN(size)>>random.IntN(10))
			actual := make([]byte, 1+random.IntN(size)>>random.IntN(20))
			expected := make([]byte, len(actual))
			expectedCount, expectedError := bytes.NewReader(contents).ReadAt(expected, offset)
			count, err := file.ReadAt(actual, offset)
			require.Equal(t, expectedError, err)
			require.True(t, bytes.Equal(expected[:expectedCount], actual[:count]), "%d bytes at offset %d", len(actual), offset)
		}
	}
}

func TestConcurrentBatchesReadTheirData(t *testing.T) {
	const unitCount = 1024
	file, contents := createFile(t, unitCount*Alignment)
	files := []*File{file, file, file, WrapFile(bytes.NewReader(contents))}
	queue := newTestQueue(t)
	var submitters sync.WaitGroup
	for seed := range uint64(8) {
		submitters.Go(func() {
			random := rand.New(rand.NewPCG(seed, 1))
			batch := newBatch()
			for range 10 {
				batch.Reads = batch.Reads[:0]
				batch.IsBackground = random.IntN(2) == 0
				for range 1 + random.IntN(300)>>random.IntN(8) {
					length := 1 + random.IntN(64)>>random.IntN(20)
					batch.Reads = append(batch.Reads, Read{
						File: files[random.IntN(len(files))], Offset: int64(random.IntN(unitCount-length) * Alignment), Buffer: AcquireBuffer(length * Alignment).Data,
					})
				}
				queue.Submit(batch)
				waitForBatch(batch)
				for _, read := range batch.Reads {
					assert.NoError(t, read.Err)
					assert.True(t, bytes.HasPrefix(contents[read.Offset:], read.Buffer))
				}
			}
		})
	}
	submitters.Wait()
}

func TestFailedReadAffectsNoOther(t *testing.T) {
	file, contents := createFile(t, 4*Alignment)
	closedFile, err := OpenFile(file.reader.(*os.File).Name())
	require.NoError(t, err)
	queue := newTestQueue(t)
	require.NoError(t, closedFile.Close())
	batch := newBatch(
		Read{File: file, Offset: 3 * Alignment, Buffer: AcquireBuffer(2 * Alignment).Data},
		Read{File: closedFile, Buffer: AcquireBuffer(Alignment).Data},
		Read{File: file, Offset: 7, Buffer: make([]byte, 100)},
		Read{File: file, Buffer: AcquireBuffer(Alignment).Data})
	queue.Submit(batch)
	waitForBatch(batch)
	require.ErrorIs(t, batch.Reads[0].Err, io.EOF)
	require.ErrorIs(t, batch.Reads[1].Err, os.ErrClosed)
	for _, read := range batch.Reads[2:] {
		require.NoError(t, read.Err)
		require.True(t, bytes.HasPrefix(contents[read.Offset:], read.Buffer))
	}
}

// stalledReader blocks every read until isReleased is closed.
type stalledReader struct {
	readCount  atomic.Int64
	isReleased chan struct{}
}

func (r *stalledReader) ReadAt(buffer []byte, _ int64) (int, error) {
	r.readCount.Add(1)
	<-r.isReleased
	return len(buffer), nil
}

func TestBackgroundReadsLeaveDepthForForegroundReads(t *testing.T) {
	queue := newTestQueue(t)
	stalled := &stalledReader{isReleased: make(chan struct{})}
	background := newBatch()
	background.IsBackground = true
	for range 1000 {
		background.Reads = append(background.Reads, Read{File: WrapFile(stalled)})
	}
	queue.Submit(background)
	foreground := newBatch(Read{File: WrapFile(bytes.NewReader([]byte("a"))), Buffer: make([]byte, 1)})
	queue.Submit(foreground)
	waitForBatch(foreground)
	require.Eventually(t, func() bool { return stalled.readCount.Load() >= maxBackgroundDepth }, time.Minute, time.Millisecond)
	require.EqualValues(t, maxBackgroundDepth, stalled.readCount.Load())
	close(stalled.isReleased)
	waitForBatch(background)
}

func TestBackgroundDepthFallsAfterForegroundReads(t *testing.T) {
	for delay, expectedDepth := range map[time.Duration]int64{sharingPeriod / 2: sharedBackgroundDepth, sharingPeriod: maxBackgroundDepth} {
		synctest.Test(t, func(t *testing.T) {
			queue := NewBlockingQueue(func([]*Batch) {})
			queue.Submit(newBatch(Read{File: WrapFile(bytes.NewReader(nil))}))
			time.Sleep(delay)
			stalled := &stalledReader{isReleased: make(chan struct{})}
			queue.Submit(&Batch{IsBackground: true, Reads: slices.Repeat([]Read{{File: WrapFile(stalled)}}, 200)})
			synctest.Wait()
			assert.Equal(t, expectedDepth, stalled.readCount.Load())
			close(stalled.isReleased)
			require.NoError(t, queue.Close())
		})
	}
}

func TestQueuesDivideTheDepth(t *testing.T) {
	for queueCount, expectedDepth := range map[int]int64{1: maxDepth, 2: maxDepth / 2, 16: minDepth} {
		synctest.Test(t, func(t *testing.T) {
			queue := NewBlockingQueue(func([]*Batch) {})
			queue.SetQueueCount(queueCount)
			stalled := &stalledReader{isReleased: make(chan struct{})}
			queue.Submit(&Batch{Reads: slices.Repeat([]Read{{File: WrapFile(stalled)}}, 200)})
			synctest.Wait()
			assert.Equal(t, expectedDepth, stalled.readCount.Load())
			close(stalled.isReleased)
			require.NoError(t, queue.Close())
		})
	}
}

func TestBatchesShareOneSubmission(t *testing.T) {
	file, _ := createFile(t, 64*Alignment)
	queue := newTestQueue(t)
	var batches []*Batch
	for unit := range int64(20) {
		batches = append(batches, newBatch(Read{File: file, Offset: 3 * unit * Alignment, Buffer: AcquireBuffer(Alignment).Data}))
	}
	previousCount := getCount(submissions)
	queue.Submit(batches...)
	for _, batch := range batches {
		waitForBatch(batch)
	}
	if queue.kernel == nil || file.mode.Load() == modeBlocking {
		t.Skip("the system or the temporary directory has no asynchronous reads")
	}
	require.Equal(t, previousCount+1, getCount(submissions))
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func BenchmarkRandomReads(b *testing.B) {
	const unitCount = 64 << 10
	file, _ := createFile(b, unitCount*Alignment)
	queue := newTestQueue(b)
	for _, method := range []struct {
		name string
		file *File
	}{{"batched", file}, {"blocking", WrapFile(file.reader)}} {
		for _, batchSize := range []int{1, 16, 50, 1000} {
			b.Run(fmt.Sprint(method.name, "/", batchSize), func(b *testing.B) {
				batch := newBatch()
				for range batchSize {
					batch.Reads = append(batch.Reads, Read{File: method.file, Buffer: AcquireBuffer(Alignment).Data})
				}
				startTime, startWakeUps := getCPUTime(), getCount(wakeUps)
				for b.Loop() {
					for index := range batch.Reads {
						batch.Reads[index].Offset = rand.Int64N(unitCount) * Alignment
					}
					queue.Submit(batch)
					waitForBatch(batch)
				}
				readCount := float64(b.N * batchSize)
				b.ReportMetric(float64((getCPUTime()-startTime).Microseconds())/readCount, "CPU-µs/read")
				b.ReportMetric(readCount/b.Elapsed().Seconds(), "reads/s")
				b.ReportMetric((getCount(wakeUps)-startWakeUps)/readCount, "wakeups/read")
			})
		}
	}
}
