package rowcache

import "sync/atomic"

const (
	// A bucket is one CPU cache line.
	bucketSize = 8
	// A table doubles at maxBucketLoad entries per bucket, when 2% of the buckets overflow.
	maxBucketLoad = 4
)

// table maps the hash of a record, which is not 0, to its offset. An entry has the hash in its high half. A
// full bucket loses an entry. Entries are atomic so that Prefetch needs no lock. The length is a power of two.
type table [][bucketSize]atomic.Uint64

func (t table) getBucket(hash uint32) *[bucketSize]atomic.Uint64 { return &t[int(hash>>1)&(len(t)-1)] }

// findEntry returns the entry of hash, or nil.
func (t table) findEntry(hash uint32) *atomic.Uint64 {
	bucket := t.getBucket(hash)
	for index := range bucket {
		if uint32(bucket[index].Load()>>32) == hash {
			return &bucket[index]
		}
	}
	return nil
}

func (t table) setEntry(hash, offset uint32) {
	entry := t.findEntry(hash)
	if entry == nil {
		bucket := t.getBucket(hash)
		entry = &bucket[hash>>29]
		for index := range bucket {
			if bucket[index].Load() == 0 {
				entry = &bucket[index]
				break
			}
		}
	}
	entry.Store(uint64(hash)<<32 | uint64(offset))
}

func (t table) buildDoubled() table {
	doubled := make(table, 2*len(t))
	for index := range len(t) * bucketSize {
		if entry := t[index/bucketSize][index%bucketSize].Load(); entry != 0 {
			doubled.setEntry(uint32(entry>>32), uint32(entry))
		}
	}
	return doubled
}
