package disk

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
)

func TestBoundedLookupSkipsTombstonesOfOtherKeys(t *testing.T) {
	const keyCount = 1000
	buildKey := func(id int) []byte {
		column := encoding.KeyColumn{Type: types.Int8}
		return column.Append(column.Append(encoding.AppendIndexID(nil, 1), types.NewInt(1)), types.NewInt(int64(id)))
	}
	db := openTestDB(t, vfs.NewMem())
	defer db.Close()
	batch := db.NewBatch()
	for id := range keyCount {
		batch.DeleteVersion(testSpace, buildKey(id), 2, 1)
	}
	batch.PutVersion(testSpace, buildKey(1), 0, nil, []byte("oldest"))
	batch.PutVersion(testSpace, buildKey(1), 3, nil, []byte("newest"))
	require.NoError(t, batch.Commit())

	var cursor Cursor
	cursor.Open(db, CheckView)
	defer cursor.Close()
	var values []string
	for id := range keyCount {
		cursor.ScanKeyVersions(testSpace, buildKey(id), MaxTimestamp, func(version Version) { values = append(values, string(version.Value)) })
	}
	require.Equal(t, []string{"newest", "oldest"}, values)
	require.Nil(t, cursor.GetBoundedVersion(testSpace, buildKey(2), MaxTimestamp).Value)
	require.Less(t, cursor.iterator.Stats().InternalStats.PointCount, uint64(2*keyCount))

	cursor.Open(db, CheckView)
	values = nil
	for id := range keyCount {
		cursor.ScanBounded(testSpace, buildKey(id), buildKey(id+1), MaxTimestamp, false, func(version Version) bool {
			values = append(values, string(version.Value))
			return true
		})
	}
	require.Equal(t, []string{"newest"}, values)
	require.Less(t, cursor.iterator.Stats().InternalStats.PointCount, uint64(2*keyCount))
}
