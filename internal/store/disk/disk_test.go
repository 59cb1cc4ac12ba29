package disk

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/iotest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
)

var testSpace = Space{GroupID: 1, Kind: 'v'}

func openTestDB(t testing.TB, fs vfs.FS) *DB {
	db, err := Open(Config{Directory: "data", CacheBytes: 1 << 20, FS: fs})
	require.NoError(t, err)
	return db
}

// drawKey returns keys that are often prefixes of each other, end in 0x00 or 0xff, or are malformed.
func drawKey(random *rand.Rand) []byte {
	key := encoding.AppendIndexID(nil, 1)
	for range random.IntN(4) {
		switch random.IntN(3) {
		case 0:
			key = encoding.KeyColumn{Type: types.Int8}.Append(key, types.NewInt(int64(random.IntN(3))<<8))
		case 1:
			key = encoding.KeyColumn{Type: types.Text}.Append(key, types.NewBytes([]byte("aa")[:random.IntN(3)]))
		default:
			key = append(key, []byte{0, 0xff, 0x78}[random.IntN(3)])
		}
	}
	return key
}

func TestEncodedKeysSortByKeyThenNewestFirst(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 50_000 {
		a, b, timestampA, timestampB := drawKey(random), drawKey(random), random.Uint64N(3), random.Uint64N(3)
		encodedA, encodedB := testSpace.appendVersionKey(nil, a, timestampA), testSpace.appendVersionKey(nil, b, timestampB)
		order := cmp.Or(bytes.Compare(a, b), cmp.Compare(timestampB, timestampA))
		require.Equal(t, order, compareKeys(encodedA, encodedB), "%x@%d and %x@%d", a, timestampA, b, timestampB)
		require.Equal(t, a, appendUserKey(nil, encodedA))
		require.True(t, isValidKey(encodedA))
		if order < 0 {
			separator := appendSeparator(nil, encodedA, encodedB)
			require.True(t, compareKeys(encodedA, separator) <= 0 && compareKeys(separator, encodedB) < 0)
		}
	}
}

func TestComparerMeetsPebbleContract(t *testing.T) {
	var prefixes, suffixes [][]byte
	for _, key := range []string{"\x00\x00\x00\x01\x18", "\x00\x00\x00\x01\x18\x19", "\x00\x00\x00\x01\x19\x19\x00"} {
		for _, timestamp := range []uint64{1, MaxTimestamp} {
			encoded := testSpace.appendVersionKey(nil, []byte(key), timestamp)
			prefixes, suffixes = append(prefixes, encoded[:splitKey(encoded)]), append(suffixes, encoded[splitKey(encoded):])
		}
	}
	require.NoError(t, pebble.CheckComparer(comparer, prefixes, suffixes))
}

func TestScansMatchSortedVersions(t *testing.T) {
	random, db := rand.New(rand.NewPCG(2, 2)), openTestDB(t, vfs.NewMem())
	batch, timestamps := db.NewBatch(), map[string][]uint64{}
	const lastTimestamp = 3000
	for timestamp := uint64(1); timestamp <= lastTimestamp; timestamp++ {
		key := drawKey(random)
		batch.PutVersion(testSpace, key, timestamp, nil, fmt.Append(nil, timestamp))
		timestamps[string(key)] = append(timestamps[string(key)], timestamp)
		require.NoError(t, batch.Commit())
		if timestamp%1100 == 0 {
			require.NoError(t, db.Flush())
		}
	}
	var cursor Cursor
	cursor.Open(db, CheckView)
	for range 1000 {
		start, end, timestamp, reverse := drawKey(random), drawKey(random), random.Uint64N(lastTimestamp), random.IntN(2) == 0
		if random.IntN(2) == 0 {
			end = append(bytes.Clone(start), 0xff)
		}
		getExpected := func(key string, timestamp uint64) string {
			if count, _ := slices.BinarySearch(timestamps[key], timestamp+1); count > 0 {
				return fmt.Sprint(timestamps[key][count-1])
			}
			return ""
		}
		var expected, actual [][2]string
		for key := range timestamps {
			if key >= string(start) && key < string(end) {
				expected = append(expected, [2]string{key, getExpected(key, timestamp)})
			}
		}
		slices.SortFunc(expected, func(a, b [2]string) int { return strings.Compare(a[0], b[0]) })
		cursor.Scan(testSpace, start, end, timestamp, reverse, func(version Version) bool {
			actual = append(actual, [2]string{string(version.Key), string(version.Value)})
			return true
		})
		if reverse {
			slices.Reverse(actual)
		}
		require.Equal(t, expected, actual, "[%x, %x) at %d, reverse %v", start, end, timestamp, reverse)
		for _, key := range [][]byte{start, end, start} {
			require.Equal(t, getExpected(string(key), timestamp), string(cursor.GetBoundedVersion(testSpace, key, timestamp).Value))
		}
		require.Equal(t, getExpected(string(start), timestamp), string(cursor.GetVersion(testSpace, start, timestamp).Value))
		for _, key := range [][]byte{start, end} {
			require.Equal(t, getExpected(string(key), lastTimestamp), string(cursor.GetNewestAscending(testSpace, key).Value))
		}
	}
	cursor.Close()
	require.NoError(t, cursor.Err())
	require.NoError(t, db.Close())
}

func putRecord(t testing.TB, db *DB, space Space, name, value string) {
	batch := db.NewBatch()
	batch.PutRecord(space, []byte(name), []byte(value))
	require.NoError(t, batch.Commit())
}

func listRecords(db *DB, space Space) (records []string) {
	var cursor Cursor
	cursor.Open(db, ReadView)
	defer cursor.Close()
	cursor.ScanRecords(space, nil, nil, func(name, value []byte) bool {
		records = append(records, string(name)+"="+string(value))
		return true
	})
	return records
}

func buildStream(t testing.TB) []byte {
	db := openTestDB(t, vfs.NewMem())
	putRecord(t, db, testSpace, "new", "2")
	snapshot, err := db.OpenSnapshot(testSpace.GroupID)
	require.NoError(t, err)
	require.NoError(t, db.DeleteGroup(testSpace.GroupID), "an open snapshot is unaffected")
	var stream bytes.Buffer
	require.NoError(t, snapshot.Write(&stream))
	require.NoError(t, snapshot.Close())
	require.NoError(t, db.Close())
	return stream.Bytes()
}

func TestReplacingAndDeletingAGroupAreDurable(t *testing.T) {
	fs, otherSpace := vfs.NewCrashableMem(), Space{GroupID: 2, Kind: 'v'}
	db := openTestDB(t, fs)
	listAfterCrash := func(space Space) []string {
		survivor := openTestDB(t, fs.CrashClone(vfs.CrashCloneCfg{}))
		defer func() { require.NoError(t, survivor.Close()) }()
		return listRecords(survivor, space)
	}
	putRecord(t, db, testSpace, "old", "1")
	putRecord(t, db, otherSpace, "other", "1")
	require.NoError(t, db.Flush())
	putRecord(t, db, testSpace, "unflushed", "1")

	stream := buildStream(t)
	_, err := db.ReceiveGroup(testSpace.GroupID, io.MultiReader(bytes.NewReader(stream), iotest.ErrReader(io.ErrClosedPipe)))
	require.ErrorIs(t, err, io.ErrClosedPipe)
	_, err = db.ReceiveGroup(otherSpace.GroupID, bytes.NewReader(stream))
	require.ErrorContains(t, err, "invalid key")
	replacement, err := db.ReceiveGroup(testSpace.GroupID, bytes.NewReader(stream))
	require.NoError(t, err)
	require.NoError(t, replacement.Install())
	replacement.Discard()
	require.Equal(t, []string{"new=2"}, listAfterCrash(testSpace))

	putRecord(t, db, testSpace, "unflushed", "1")
	require.NoError(t, db.DeleteGroup(testSpace.GroupID))
	require.Empty(t, listAfterCrash(testSpace))
	require.Equal(t, []string{"other=1"}, listAfterCrash(otherSpace))
	require.NoError(t, db.Close())
}

func FuzzReceiveGroup(f *testing.F) {
	f.Add(buildStream(f))
	db := openTestDB(f, vfs.NewMem())
	f.Cleanup(func() { require.NoError(f, db.Close()) })
	f.Fuzz(func(t *testing.T, stream []byte) {
		if replacement, err := db.ReceiveGroup(testSpace.GroupID, bytes.NewReader(stream)); err == nil {
			replacement.Discard()
		}
		require.NoError(t, db.Err())
	})
}

func TestFullDiskFailsTheDB(t *testing.T) {
	var isFull atomic.Bool
	db := openTestDB(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, ".sst") {
			return syscall.ENOSPC
		}
		return nil
	})))
	putRecord(t, db, testSpace, "name", "value")
	isFull.Store(true)
	require.ErrorContains(t, db.Flush(), "the disk is full")
	isFull.Store(false)
	<-db.Failed()
	require.ErrorContains(t, db.Close(), "the disk is full")
	require.NoError(t, db.pebble.Close())
}

func TestCorruptBlockDamagesOnlyItsGroup(t *testing.T) {
	fs := vfs.NewMem()
	db := openTestDB(t, fs)
	otherSpace := Space{GroupID: testSpace.GroupID + 1, Kind: testSpace.Kind}
	putRecord(t, db, testSpace, "name", "value")
	putRecord(t, db, otherSpace, "name", "value")
	require.NoError(t, db.Close())
	names, err := fs.List("data")
	slices.Sort(names)
	require.NoError(t, err)
	file, err := fs.OpenReadWrite("data/"+names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") })], vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("damage"), 10)
	require.NoError(t, err)
	require.NoError(t, file.Close())

	db = openTestDB(t, fs)
	require.Empty(t, listRecords(db, testSpace))
	require.Len(t, listRecords(db, otherSpace), 1)
	require.Equal(t, []uint32{testSpace.GroupID}, slices.Collect(maps.Keys(db.ListDamage())))
	require.NoError(t, db.Close())
}

func TestBoundedMemtablesStayWithinTheirReserve(t *testing.T) {
	const cacheBytes = 8 << 20
	for boundsMemtables, expectedBytes := range map[bool]int64{true: GetMemtableReserve(cacheBytes), false: 2 * GetMemtableReserve(cacheBytes)} {
		options := (&DB{}).buildOptions(Config{CacheBytes: cacheBytes, BoundsMemtables: boundsMemtables})
		require.EqualValues(t, expectedBytes, options.MemTableStopWritesThreshold*int(options.MemTableSize))
	}
}
