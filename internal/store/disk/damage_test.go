package disk

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/store/device"
)

const damageRecordCount = 300

var intactSpace = Space{GroupID: 2, Kind: 'v'}

func getRecordName(index int) []byte { return fmt.Appendf(nil, "%04d", index) }

// damageFixture is a closed database on the real file system, with one table in the last level for each of two groups.
type damageFixture struct {
	t         *testing.T
	config    Config
	tablePath string
	snapshot  bytes.Buffer
}

func newDamageFixture(t *testing.T) *damageFixture {
	f := &damageFixture{t: t, config: Config{Directory: t.TempDir(), CacheBytes: 1 << 20}}
	db, random := f.open(), rand.NewChaCha8([32]byte{})
	batch, value := db.NewBatch(), make([]byte, 100)
	for index := range damageRecordCount {
		_, _ = random.Read(value)
		batch.PutRecord(testSpace, getRecordName(index), value)
	}
	batch.PutRecord(intactSpace, nil, []byte("intact"))
	require.NoError(t, batch.Commit())
	require.NoError(t, db.Flush())
	require.NoError(t, compactAll(t, db))
	snapshot, err := db.OpenSnapshot(testSpace.GroupID)
	require.NoError(t, err)
	require.NoError(t, snapshot.Write(&f.snapshot))
	require.NoError(t, snapshot.Close())
	f.tablePath = filepath.Join(f.config.Directory, db.listTables()[0].fileName)
	require.NoError(t, db.Close())
	return f
}

func compactAll(t *testing.T, db *DB) error {
	return db.compact(t.Context(), getGroupSpan(0).Start, getGroupSpan(3).End)
}

func (f *damageFixture) open() *DB {
	db, err := Open(f.config)
	require.NoError(f.t, err)
	return db
}

func (f *damageFixture) flipBit(findOffset func(content []byte) int) {
	content, err := os.ReadFile(f.tablePath)
	require.NoError(f.t, err)
	content[findOffset(content)] ^= 1
	require.NoError(f.t, os.WriteFile(f.tablePath, content, 0o600))
}

func countRecords(db *DB, space Space) (count int, err error) {
	var cursor Cursor
	cursor.Open(db, ReadView)
	cursor.ScanRecords(space, nil, nil, func(_, _ []byte) bool { count++; return true })
	cursor.Close()
	return count, cursor.Err()
}

// requireRepair waits until only the first group is listed as damaged, replaces it, and closes db.
func (f *damageFixture) requireRepair(db *DB) {
	require.Eventually(f.t, func() bool {
		return db.LocateDamage(func(int) error { return nil }) != nil || db.Err() != nil || len(db.ListDamage()) > 0
	}, time.Minute, time.Millisecond)
	require.NoError(f.t, db.Err())
	require.Error(f.t, db.ListDamage()[testSpace.GroupID])
	require.Len(f.t, db.ListDamage(), 1)
	replacement, err := db.ReceiveGroup(testSpace.GroupID, &f.snapshot)
	require.NoError(f.t, err)
	require.NoError(f.t, replacement.Install())
	require.Empty(f.t, db.ListDamage())
	for space, expectedCount := range map[Space]int{testSpace: damageRecordCount, intactSpace: 1} {
		count, err := countRecords(db, space)
		require.NoError(f.t, err)
		require.Equal(f.t, expectedCount, count)
	}
	require.NoError(f.t, db.Close())
	require.NoError(f.t, f.open().Close())
}

func TestCompactionOfDeletionsSurvivesDamagedBlock(t *testing.T) {
	f := newDamageFixture(t)
	f.flipBit(func(content []byte) int { return len(content) / 2 })
	db := f.open()
	batch := db.NewBatch()
	for index := range damageRecordCount {
		batch.DeleteRecord(testSpace, getRecordName(index))
	}
	require.NoError(t, batch.Commit())
	require.NoError(t, db.Flush())
	require.Error(t, compactAll(t, db))
	f.requireRepair(db)
}

func TestDamageThatTableStatisticsMeetIsRepaired(t *testing.T) {
	f := newDamageFixture(t)
	db := f.open()
	// The statistics of a range deletion read the index block of the table beneath it.
	properties, err := db.pebble.SSTables(pebble.WithProperties())
	require.NoError(t, err)
	table := properties[lastLevel][0].Properties
	require.NoError(t, db.Close())
	f.flipBit(func([]byte) int { return int(table.DataSize + table.IndexSize/4) })
	db = f.open()
	batch := db.NewBatch()
	batch.DeleteRecords(testSpace, getRecordName(10), getRecordName(20))
	require.NoError(t, batch.Commit())
	require.NoError(t, db.Flush())
	f.requireRepair(db)
}

func TestTableStatisticsPauseBetweenReadsOfADamagedTable(t *testing.T) {
	const expectedReadCount = 400
	f := newDamageFixture(t)
	var readCount atomic.Int64
	f.config.FS = errorfs.Wrap(injectReadErrors(f.tablePath), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && operation.Path == f.tablePath {
			readCount.Add(1)
		}
		return nil
	}))
	db := f.open()
	startTime, startCount := time.Now(), readCount.Load()
	require.Eventually(t, func() bool { return readCount.Load() >= startCount+expectedReadCount }, time.Minute, time.Millisecond)
	require.Greater(t, time.Since(startTime), expectedReadCount/2*statisticsRetryDelay)
	f.requireRepair(db)
}

func TestUnreadableTableIsRepaired(t *testing.T) {
	for name, damage := range map[string]func(*damageFixture) error{
		"truncated": func(f *damageFixture) error { return os.Truncate(f.tablePath, 1000) },
		"missing":   func(f *damageFixture) error { return os.Remove(f.tablePath) },
		"overwritten by another table": func(f *damageFixture) error {
			paths, _ := filepath.Glob(filepath.Join(f.config.Directory, "*.sst"))
			content, _ := os.ReadFile(paths[len(paths)-1])
			return os.WriteFile(f.tablePath, content, 0o600)
		},
		"I/O error": func(f *damageFixture) error {
			f.config.FS = injectReadErrors(f.tablePath)
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDamageFixture(t)
			require.NoError(t, damage(f))
			db := f.open()
			_, err := countRecords(db, testSpace)
			require.Error(t, err)
			require.Equal(t, []uint32{1, 2}, db.ListGroups())
			f.requireRepair(db)
		})
	}
}

func injectReadErrors(path string) vfs.FS {
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpFileReadAt || operation.Path != path {
			return nil
		}
		return syscall.EIO
	}))
}

func TestReadOfATableIsMonitored(t *testing.T) {
	f := newDamageFixture(t)
	var monitor device.ReadMonitor
	pollCount := 0
	file, err := (&damagedTables{}).openTable(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(errorfs.Op) error {
		for range 3 {
			pollCount = monitor.Poll()
		}
		return nil
	})), f.tablePath, nil)
	require.NoError(t, err)
	defer file.Close()
	require.Zero(t, pollCount)
	_, err = file.ReadAt(make([]byte, 1), 0)
	require.NoError(t, err)
	require.Equal(t, 2, pollCount)
}

func TestScrubFindsRemovedTable(t *testing.T) {
	f := newDamageFixture(t)
	db := f.open()
	require.NoError(t, os.Remove(f.tablePath))
	require.NoError(t, db.Scrub(func(int) error { return nil }))
	require.NotEmpty(t, db.ListDamage())
	f.requireRepair(db)
}

func TestCursorReadsNothingAfterDamage(t *testing.T) {
	f := newDamageFixture(t)
	f.flipBit(func([]byte) int { return 0 })
	db := f.open()
	var cursor Cursor
	cursor.Open(db, ReadView)
	require.Nil(t, cursor.GetRecord(testSpace, getRecordName(0)))
	require.Error(t, cursor.Err())
	before := cursor.iterator.Stats()
	cursor.GetRecord(testSpace, getRecordName(0))
	cursor.GetVersion(testSpace, []byte("key"), 1)
	cursor.GetNewestAscending(testSpace, []byte("key"))
	cursor.ScanRecords(testSpace, nil, nil, nil)
	cursor.ScanVersions(testSpace, nil, nil, nil)
	cursor.Scan(testSpace, nil, nil, 1, true, nil)
	require.Equal(t, before, cursor.iterator.Stats())
	cursor.Close()
	f.requireRepair(db)
}

func TestDamagedOptionsFileIsIgnored(t *testing.T) {
	f := newDamageFixture(t)
	paths, _ := filepath.Glob(filepath.Join(f.config.Directory, "OPTIONS-*"))
	require.Len(t, paths, 1)
	require.NoError(t, os.WriteFile(paths[0], make([]byte, 100), 0o600))
	require.NoError(t, f.open().Close())
}
