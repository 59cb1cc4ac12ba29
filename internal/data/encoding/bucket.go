package encoding

import (
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// In a hash-bucketed index, the first key column starts with a header: tagBucket and the bucket number.
// The header is part of that column, so a key's prefix still identifies one value of it.
const (
	// tagBucket is also the version of the hash function. Another function needs another tag.
	tagBucket = 0x7a
	// BucketHeaderLength is the length of the tag and the bucket number.
	BucketHeaderLength = 2
	// MaxBucketCount is the number of buckets that the header can distinguish.
	MaxBucketCount = 256
)

// ComputeBucket returns the bucket of key, which has a whole first column and no header. It hashes the
// column's key encoding, which is the same for all values that compare equal.
func ComputeBucket(key []byte, bucketCount int) int {
	return hashColumn(key[IndexIDLength:GetPrefixLength(key)], bucketCount)
}

func hashColumn(column []byte, bucketCount int) int {
	bucket, _ := bits.Mul64(xxhash.Sum64(column), uint64(bucketCount))
	return int(bucket)
}

// InsertBucket inserts the header into the key at buffer[start:], unless bucketCount is 0.
func InsertBucket(buffer []byte, start, bucketCount int) []byte {
	if bucketCount == 0 {
		return buffer
	}
	bucket := ComputeBucket(buffer[start:], bucketCount)
	buffer = append(buffer, 0, 0)
	header := buffer[start+IndexIDLength:]
	copy(header[BucketHeaderLength:], header)
	header[0], header[1] = tagBucket, byte(bucket)
	return buffer
}

// AppendInBucket appends key, a key or bound without a header, with the header of bucket.
func AppendInBucket(buffer, key []byte, bucket int) []byte {
	return append(append(append(buffer, key[:IndexIDLength]...), tagBucket, byte(bucket)), key[IndexIDLength:]...)
}

// GetBucket returns the bucket in the header of a key or bound, if it has one.
func GetBucket(key []byte) (bucket int, found bool) {
	if skipBucketHeader(key) == IndexIDLength {
		return 0, false
	}
	return int(key[IndexIDLength+1]), true
}

// skipBucketHeader returns the offset of the first column's value in key.
func skipBucketHeader(key []byte) int {
	if len(key) >= IndexIDLength+BucketHeaderLength && key[IndexIDLength] == tagBucket {
		return IndexIDLength + BucketHeaderLength
	}
	return IndexIDLength
}
