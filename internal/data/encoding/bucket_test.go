package encoding

import (
	"encoding/hex"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/typestest"
)

func encodeBucketedKey(column KeyColumn, bucketCount int, value types.Datum) []byte {
	return column.InsertBucket(column.Append(AppendIndexID(nil, 7), value), 0, bucketCount)
}

// TestStoredBuckets fails if the hash changes, which would hide existing rows from lookups.
func TestStoredBuckets(t *testing.T) {
	for _, test := range []struct {
		dataType    types.Type
		equalValues []string
		expected    string
	}{
		{types.Int8, []string{"1234567"}, "7a4f7212d687"},
		{types.Int4, []string{"1234567"}, "7a4f7212d687"},
		{types.Float8, []string{"0", "-0"}, "7a5d18"},
		{types.Numeric, []string{"1.5", "1.500"}, "7a4d78040301010102330100"},
		{types.Interval, []string{"1 day", "24 hours"}, "7af07980000000000000010000000000000000"},
		{types.Text, []string{"ab"}, "7a1078616200"},
	} {
		for _, text := range test.equalValues {
			key := encodeBucketedKey(KeyColumn{Type: test.dataType}, MaxBucketCount, typestest.MustParse(test.dataType, text))
			require.Equal(t, test.expected, hex.EncodeToString(key[IndexIDLength:]), text)
		}
	}
}

func TestPrefixCoversBucketAndFirstColumn(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		column := drawKeyColumn(t, 0, typestest.DrawType(t))
		value := typestest.DrawNullable(t, column.Type)
		key := encodeBucketedKey(column, rapid.IntRange(2, MaxBucketCount).Draw(t, "buckets"), value)
		require.Equal(t, len(key), GetPrefixLength(column.Append(slices.Clone(key), value)))
		for length := range len(key) + 1 {
			require.Equal(t, length == len(key), HasWholePrefix(key[:length]))
		}
	})
}

func TestAscendingKeysFillBucketsEvenly(t *testing.T) {
	for _, stride := range []int64{1, 12, 1_000_000} {
		counts := make([]int, 12)
		for i := range int64(12_000) {
			bucket, _ := GetBucket(encodeBucketedKey(KeyColumn{Type: types.Int8}, len(counts), types.NewInt(i*stride)))
			counts[bucket]++
		}
		require.Less(t, slices.Max(counts)-slices.Min(counts), 200, "stride %d", stride)
	}
}
