package encoding

import (
	"bytes"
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

// FindBucket returns the only bucket of the keys from start up to end, which is nil for a point. Neither has a header, and c
// is their first column. It hashes the column's key encoding, which is the same for all values that compare equal.
func (c *KeyColumn) FindBucket(start, end []byte, bucketCount int) (bucket int, isFound bool) {
	length := findTypedColumnEnd(start, IndexIDLength, c.getRawLength())
	if length < 0 || end != nil && !bytes.HasPrefix(end, start[:length]) {
		return 0, false
	}
	return hashColumn(start[IndexIDLength:length], bucketCount), true
}

func hashColumn(column []byte, bucketCount int) int {
	bucket, _ := bits.Mul64(xxhash.Sum64(column), uint64(bucketCount))
	return int(bucket)
}

// InsertBucket inserts the header into the key at buffer[start:], whose first column is c, unless bucketCount is 0.
func (c *KeyColumn) InsertBucket(buffer []byte, start, bucketCount int) []byte {
	if bucketCount == 0 {
		return buffer
	}
	bucket, _ := c.FindBucket(buffer[start:], nil, bucketCount)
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
