package mvcc

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/files"
	"ordex.invalid/ordex.git/internal/store/reads"
)

const (
	benchmarkRowCount    = 2_000_000
	rowsPerCommit        = 5000
	rowsPerOwner         = 100
	rowIndexID           = 1
	ownerIndexID         = 2
	benchmarkGroupID     = 1
	lastLoadTimestamp    = 1 + benchmarkRowCount/rowsPerCommit
	benchmarkOwnerCount  = benchmarkRowCount / rowsPerOwner
	benchmarkMicrosecond = 1_700_000_000_000_000
)

// benchmarkStore holds a table of 100-byte rows, and an index by a scattered owner and a time.
type benchmarkStore struct {
	testStore
	directory string
	random    *rand.Rand
}

func newBenchmarkStore(b *testing.B) *benchmarkStore {
	s := &benchmarkStore{testStore: testStore{t: b}, directory: b.TempDir(), random: rand.New(rand.NewPCG(1, 2))}
	s.openOnDisk()
	b.Cleanup(s.close)
	return s
}

func (s *benchmarkStore) openOnDisk() {
	var err error
	s.db, err = disk.Open(disk.Config{Directory: s.directory, CacheBytes: 400 << 20})
	require.NoError(s.t, err)
	s.caches, err = reads.OpenCaches(1, 0)
	require.NoError(s.t, err)
	s.files, err = files.Open(nil, filepath.Join(s.directory, "segments"))
	require.NoError(s.t, err)
	s.engine, err = OpenEngine(s.db, s.files)
	require.NoError(s.t, err)
	s.reader = s.newReader()
	s.getGroup(benchmarkGroupID)
}

func (s *benchmarkStore) buildRows(firstID, count int) []storepb.Write {
	var writes []storepb.Write
	for id := firstID; id < firstID+count; id++ {
		value := fmt.Appendf(nil, "%d Long Street, Apartment %d, Town %d, %x shipped", s.random.IntN(1e4), s.random.IntN(1e3), s.random.IntN(1e4), s.random.Uint64())
		for len(value) < 100 {
			value = append(value, byte(s.random.IntN(256)))
		}
		writes = append(writes, storepb.Write{Kind: storepb.Insert, Key: buildKey(rowIndexID, id), Value: value},
			storepb.Write{Kind: storepb.PutNew, Key: buildKey(ownerIndexID, s.random.IntN(benchmarkOwnerCount), benchmarkMicrosecond+id*1000, id)})
	}
	slices.SortFunc(writes, func(a, b storepb.Write) int { return bytes.Compare(a.Key, b.Key) })
	return writes
}

func (s *benchmarkStore) buildLoad() (commits [][]storepb.Write) {
	for id := 0; id < benchmarkRowCount; id += rowsPerCommit {
		commits = append(commits, s.buildRows(id, rowsPerCommit))
	}
	return commits
}

// load commits the rows and waits for the compactions that they cause.
func (s *benchmarkStore) load(commits [][]storepb.Write) {
	for index, writes := range commits {
		s.commit(benchmarkGroupID, uint64(2+index), writes...)
	}
	require.NoError(s.t, s.db.Flush())
	for time.Sleep(200 * time.Millisecond); s.db.GetMetrics().Compact.NumInProgress > 0; {
		time.Sleep(100 * time.Millisecond)
	}
}

// measureCPU reports the CPU time of the whole process during run, per unit.
func measureCPU(b *testing.B, unit string, run func() (unitCount int)) {
	getNanoseconds := func() int64 {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	start := getNanoseconds()
	unitCount := run()
	b.ReportMetric(float64(getNanoseconds()-start)/float64(unitCount), "cpu-ns/"+unit)
}

func BenchmarkBulkLoad(b *testing.B) {
	for b.Loop() {
		s := newBenchmarkStore(b)
		commits := s.buildLoad()
		measureCPU(b, "entry", func() int {
			s.load(commits)
			return 2 * benchmarkRowCount
		})
		size := s.db.EstimateGroupBytes(benchmarkGroupID)
		b.ReportMetric(float64(size)/benchmarkRowCount, "disk-B/row")
	}
}

// BenchmarkSmallTransaction prepares and resolves one row with its index entry.
func BenchmarkSmallTransaction(b *testing.B) {
	s := newBenchmarkStore(b)
	s.load(s.buildLoad())
	measureCPU(b, "transaction", func() (count int) {
		for ; b.Loop(); count++ {
			s.commit(benchmarkGroupID, uint64(lastLoadTimestamp+1+count), s.buildRows(benchmarkRowCount+count, 1)...)
		}
		return count
	})
}
