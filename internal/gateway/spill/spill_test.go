package spill

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

const seedCount = 60

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type fixedMemory struct {
	ctx                              context.Context
	limitBytes, usedBytes, peakBytes int
}

func (m *fixedMemory) TryReserve(byteCount int) (bool, error) {
	if m.usedBytes+byteCount > m.limitBytes {
		return false, nil
	}
	return true, m.Reserve(byteCount)
}

func (m *fixedMemory) Reserve(byteCount int) error {
	m.usedBytes += byteCount
	m.peakBytes = max(m.peakBytes, m.usedBytes)
	return nil
}

func (m *fixedMemory) Release(byteCount int)       { m.usedBytes -= byteCount }
func (m *fixedMemory) GetLimitBytes() int          { return m.limitBytes }
func (m *fixedMemory) GetContext() context.Context { return m.ctx }

// newFile checks at the end of the test that all memory and all extents have been released.
func newFile(t testing.TB, limitBytes int) (*File, *fixedMemory) {
	file := &File{Directory: &Directory{Path: t.TempDir(), LimitBytes: 4 << 30}, LimitBytes: -1}
	memory := &fixedMemory{ctx: t.Context(), limitBytes: limitBytes}
	t.Cleanup(func() {
		require.Zero(t, memory.usedBytes)
		require.Len(t, file.freeExtents, int(file.extentCount))
		file.Close()
		require.Zero(t, file.Directory.GetUsedBytes())
	})
	return file, memory
}

type record struct{ key, value []byte }

// drawRecords returns keys that often repeat or extend each other, and unique values.
func drawRecords(random *rand.Rand) []record {
	records := make([]record, random.IntN(1<<random.IntN(15)))
	commonPrefix, maxKeyBytes, maxValueBits := make([]byte, random.IntN(1<<random.IntN(8))), 2<<random.IntN(5), 1+random.IntN(14)
	for i := range records {
		key := slices.Clone(commonPrefix)
		for range random.IntN(maxKeyBytes) {
			key = append(key, []byte{0, 1, 0xff}[random.IntN(3)])
		}
		records[i] = record{key, fmt.Appendf(nil, "%*d", random.IntN(1<<random.IntN(maxValueBits)), i)}
	}
	return records
}

func runSeeds(t *testing.T, check func(t *testing.T, random *rand.Rand, file *File, memory Memory)) {
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			file, memory := newFile(t, 256<<random.IntN(14))
			check(t, random, file, memory)
		})
	}
}

func TestSorterIsStable(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand, file *File, memory Memory) {
		sorter := NewSorter(file, memory)
		for range 2 {
			records := drawRecords(random)
			sorter.MaxCount = random.IntN(2) * random.IntN(1+len(records)/8)
			for _, added := range records {
				require.NoError(t, sorter.Add(added.key, added.value))
				if random.IntN(len(records)) == 0 {
					require.NoError(t, file.EvictSorters())
				}
			}
			slices.SortStableFunc(records, func(left, right record) int { return bytes.Compare(left.key, right.key) })
			for index := 0; index <= len(records) && (sorter.MaxCount == 0 || index < sorter.MaxCount); index++ {
				key, value, hasRecord, err := sorter.Next()
				require.NoError(t, err)
				require.Equal(t, index < len(records), hasRecord)
				require.True(t, !hasRecord || bytes.Equal(key, records[index].key) && bytes.Equal(value, records[index].value), "record %d", index)
			}
			sorter.Close()
		}
	})
}

func TestListIsReadableWhileItGrows(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand, file *File, memory Memory) {
		list := NewList(file, memory)
		defer list.Close()
		for range 2 {
			records, sequential, seeking := drawRecords(random), list.NewCursor(memory), list.NewCursor(memory)
			for i, added := range records {
				require.NoError(t, list.Append(added.value))
				for cursor, index := range map[*ListCursor]int{&sequential: i, &seeking: random.IntN(i + 1)} {
					value, err := cursor.Read(index)
					require.NoError(t, err)
					require.Equal(t, records[index].value, value)
				}
			}
			sequential.Close()
			seeking.Close()
			list.Clear()
		}
	})
}

func TestTableReturnsTheValuesOfAKeyInOrder(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand, file *File, memory Memory) {
		table, cursor := NewTable(file, memory, memory), NewTableCursor(memory)
		defer table.Close()
		defer cursor.Close()
		expected := map[string][][]byte{"absent": nil}
		for _, added := range drawRecords(random) {
			require.NoError(t, table.Add(added.key, added.value))
			expected[string(added.key)] = append(expected[string(added.key)], added.value)
		}
		require.NoError(t, table.Finish())
		for key, values := range expected {
			require.NoError(t, cursor.Find(table, []byte(key)))
			for index := range len(values) + 1 {
				value, hasValue, err := cursor.Next()
				require.NoError(t, err)
				require.Equal(t, index < len(values), hasValue)
				require.True(t, !hasValue || bytes.Equal(value, values[index]), "value %d of key %x", index, key)
			}
		}
	})
}

func addNumbers(sorter *Sorter, count int) error {
	var key [8]byte
	for i := range uint64(count) {
		binary.BigEndian.PutUint64(key[:], i*0x9e3779b97f4a7c15)
		if err := sorter.Add(key[:], key[:]); err != nil {
			return err
		}
	}
	return nil
}

func readAllRecords(sorter *Sorter) error {
	for {
		if _, _, hasRecord, err := sorter.Next(); !hasRecord {
			return err
		}
	}
}

func sortNumbers(file *File, memory Memory, count int) error {
	sorter := NewSorter(file, memory)
	defer sorter.Close()
	if err := addNumbers(&sorter, count); err != nil {
		return err
	}
	return readAllRecords(&sorter)
}

func TestSorterKeepsItsMemoryLimit(t *testing.T) {
	for _, limitBytes := range []int{16 << 10, 1 << 20} {
		file, memory := newFile(t, limitBytes)
		require.NoError(t, sortNumbers(file, memory, 200_000))
		require.LessOrEqual(t, memory.peakBytes, limitBytes)
	}
}

func TestFileIsPrivateAndHasNoName(t *testing.T) {
	file, memory := newFile(t, 64<<10)
	require.NoError(t, sortNumbers(file, memory, 10_000))
	info, err := file.handle.Stat()
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
	entries, err := os.ReadDir(file.Directory.Path)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestFailuresOfTheFileAreSQLErrors(t *testing.T) {
	for code, restrict := range map[string]func(*File){
		pgerrcode.ConfigurationLimitExceeded: func(file *File) { file.LimitBytes = 1 << 20 },
		pgerrcode.DiskFull:                   func(file *File) { file.Directory.LimitBytes = 1 << 20 },
		pgerrcode.IOError:                    func(file *File) { file.Directory.Path += "/absent" },
	} {
		file, memory := newFile(t, 1<<20)
		restrict(file)
		err := sortNumbers(file, memory, 200_000)
		require.True(t, sqlerror.HasCode(err, code), "expected %s, got %v", code, err)
	}
	require.True(t, sqlerror.HasCode(convertFileError(&os.PathError{Err: syscall.ENOSPC}), pgerrcode.DiskFull))
}

func TestDamagedPageIsAnError(t *testing.T) {
	file, memory := newFile(t, 1<<20)
	sorter := NewSorter(file, memory)
	defer sorter.Close()
	require.NoError(t, errors.Join(addNumbers(&sorter, 1000), file.EvictSorters()))
	_, err := file.handle.WriteAt([]byte("damage"), 3*pageBytes+100)
	require.NoError(t, err)
	require.True(t, sqlerror.HasCode(readAllRecords(&sorter), pgerrcode.DataCorrupted))
}

func TestCancellationEndsASort(t *testing.T) {
	file, memory := newFile(t, 64<<10)
	ctx, cancel := context.WithCancel(t.Context())
	memory.ctx = ctx
	sorter := NewSorter(file, memory)
	defer sorter.Close()
	require.NoError(t, addNumbers(&sorter, 100_000))
	cancel()
	require.ErrorIs(t, readAllRecords(&sorter), context.Canceled)
}

func BenchmarkSorter(b *testing.B) {
	const recordCount = 10_000_000
	file, memory := newFile(b, 8<<20)
	for b.Loop() {
		require.NoError(b, sortNumbers(file, memory, recordCount))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*recordCount), "ns/record")
}
