package disk

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestChunksSortDirectlyAfterTheirKey(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	drawChunk := func() (head, key []byte, number int) {
		head = testSpace.appendVersionKey(nil, drawKey(random), random.Uint64N(2))
		if random.IntN(4) == 0 {
			head = Space{GroupID: 1, Kind: 'p'}.appendRecordKey(nil, drawKey(random))
		}
		number = []int{-1, 0, 1, endChunkNumber}[random.IntN(4)]
		if number < 0 {
			return head, head, number
		}
		return head, appendChunkTrailer(bytes.Clone(head), number), number
	}
	for range 50_000 {
		headA, a, numberA := drawChunk()
		headB, b, numberB := drawChunk()
		require.Equal(t, cmp.Or(compareKeys(headA, headB), cmp.Compare(numberA, numberB)), compareKeys(a, b), "%x and %x", a, b)
		require.Equal(t, splitKey(headA), splitKey(a))
		require.True(t, isValidKey(a))
	}
}

// measureStoredValues returns the number of Pebble's keys in the test group, and the size of the largest value.
func measureStoredValues(t *testing.T, db *DB) (keyCount, maxValueBytes int) {
	snapshot, err := db.OpenSnapshot(testSpace.GroupID)
	require.NoError(t, err)
	for isValid := snapshot.iterator.First(); isValid; isValid = snapshot.iterator.Next() {
		keyCount, maxValueBytes = keyCount+1, max(maxValueBytes, len(snapshot.iterator.Value()))
	}
	require.NoError(t, snapshot.Close())
	return keyCount, maxValueBytes
}

// The first writes precede EnableChunks, as after an upgrade. Some replace a version, and so leave surplus chunks.
func TestWideVersionsMatchAModel(t *testing.T) {
	const timestampCount = 14
	random, db := rand.New(rand.NewPCG(4, 4)), openTestDB(t, vfs.NewMem())
	content := make([]byte, 3*MaxUnchunkedBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	describe := func(key []byte, timestamp uint64, value []byte) string {
		return fmt.Sprintf("%x@%d: %d bytes, CRC %x", key, timestamp, len(value), crc32.ChecksumIEEE(value))
	}
	batch, model := db.NewBatch(), map[string]*[timestampCount]string{}
	for step := range 200 {
		key, timestamp := drawKey(random), 1+random.Uint64N(timestampCount-1)
		value := content[step:][:[]int{1, MaxUnchunkedBytes, MaxUnchunkedBytes + 1, 2 * MaxUnchunkedBytes, 2*MaxUnchunkedBytes + 1}[random.IntN(5)]]
		batch.PutVersion(testSpace, key, timestamp, value[:1], value[1:])
		require.NoError(t, batch.Commit())
		model[string(key)] = cmp.Or(model[string(key)], new([timestampCount]string))
		model[string(key)][timestamp] = describe(key, timestamp, value)
		if step == 20 {
			db.EnableChunks()
		}
	}
	getExpected := func(key string, timestamp uint64) string {
		for ; timestamp > 0; timestamp-- {
			if model[key][timestamp] != "" {
				return model[key][timestamp]
			}
		}
		return describe([]byte(key), 0, nil)
	}

	var cursor Cursor
	cursor.Open(db, CheckView)
	for range 100 {
		start, end, timestamp, isReverse := drawKey(random), drawKey(random), random.Uint64N(timestampCount), random.IntN(2) == 0
		if random.IntN(2) == 0 {
			end = append(bytes.Clone(start), 0xff)
		}
		var expected, actual []string
		for _, key := range slices.Sorted(maps.Keys(model)) {
			if key >= string(start) && key < string(end) {
				expected = append(expected, getExpected(key, timestamp))
				for _, getVersion := range []func(Space, []byte, uint64) Version{cursor.GetVersion, cursor.GetBoundedVersion} {
					version := getVersion(testSpace, []byte(key), timestamp)
					require.Equal(t, getExpected(key, timestamp), describe(version.Key, version.Timestamp, version.Value))
				}
			}
		}
		cursor.Scan(testSpace, start, end, timestamp, isReverse, func(version Version) bool {
			actual = append(actual, describe(version.Key, version.Timestamp, version.Value))
			return true
		})
		if isReverse {
			slices.Reverse(actual)
		}
		require.Equal(t, expected, actual, "[%x, %x) at %d, reverse %v", start, end, timestamp, isReverse)
	}
	for _, key := range slices.Sorted(maps.Keys(model)) {
		newest := cursor.GetNewestAscending(testSpace, []byte(key))
		require.Equal(t, getExpected(key, timestampCount-1), model[key][newest.Timestamp])
		require.NotEmpty(t, newest.Value)
	}

	for key, versions := range model {
		for timestamp := range uint64(len(versions)) {
			batch.DeleteVersion(testSpace, []byte(key), timestamp, cursor.MeasureChunks(testSpace, []byte(key), timestamp))
		}
	}
	cursor.Close()
	require.NoError(t, errors.Join(cursor.Err(), batch.Commit()))
	keyCount, _ := measureStoredValues(t, db)
	require.Zero(t, keyCount)
	require.NoError(t, db.Close())
}

func TestWideRecordIsCopiedInChunksAndDeletedWhole(t *testing.T) {
	source, destination := openTestDB(t, vfs.NewMem()), openTestDB(t, vfs.NewMem())
	value := bytes.Repeat([]byte("wide"), MaxUnchunkedBytes)
	for _, expectedBytes := range []int{len("header") + len(value), chunkBytes} {
		batch := source.NewBatch()
		batch.PutWideRecord(testSpace, []byte("name"), []byte("header"), value)
		require.NoError(t, batch.Commit())
		_, maxValueBytes := measureStoredValues(t, source)
		require.Equal(t, expectedBytes, maxValueBytes)
		source.EnableChunks()
	}
	putRecord(t, source, testSpace, "other", "")

	var stream bytes.Buffer
	snapshot, err := source.OpenSnapshot(testSpace.GroupID)
	require.NoError(t, err)
	require.NoError(t, errors.Join(snapshot.Write(&stream), snapshot.Close()))
	replacement, err := destination.ReceiveGroup(testSpace.GroupID, &stream)
	require.NoError(t, err)
	require.NoError(t, replacement.Install())
	require.Equal(t, []string{"name=header" + string(value), "other="}, listRecords(destination, testSpace))

	cursor := Cursor{AdmitValue: func(int) error { return errors.ErrUnsupported }}
	cursor.Open(destination, ReadView)
	require.Nil(t, cursor.GetRecord(testSpace, []byte("name")))
	cursor.Close()
	require.ErrorIs(t, cursor.Err(), errors.ErrUnsupported)

	batch := destination.NewBatch()
	batch.DeleteWideRecord(testSpace, []byte("name"), len("header")+len(value))
	require.NoError(t, batch.Commit())
	keyCount, _ := measureStoredValues(t, destination)
	require.Equal(t, 1, keyCount)
	require.NoError(t, errors.Join(source.Close(), destination.Close()))
}
