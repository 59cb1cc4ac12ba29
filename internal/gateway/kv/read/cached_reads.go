package read

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"

	"github.com/cespare/xxhash/v2"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/gateway/kv/cache"
)

// A cached value is a flag byte, the length of the resume key as a uint16, the resume key and the data.
const cachedHeaderBytes = 3

const (
	cachedResume = 1 << iota
	cachedFound
	cachedFiltered
)

// cacheRunLength is the number of entries whose loads from memory overlap.
const cacheRunLength = 64

var programHashSeed = maphash.MakeSeed()

// getCache returns the cache that the batch may use, or nil.
func (b *Batch) getCache() *cache.Cache {
	if b.options.Bulk || b.ownWrites != nil || b.reader.snapshot.PresentCatalog != nil || b.reader.client.config.DisableHotCache {
		return nil
	}
	return b.reader.client.cache
}

func (b *Batch) hashPrefixes() {
	for index := range b.items {
		start, end := b.GetItem(index)
		if prefix := findOnlyPrefix(start, end); prefix != nil {
			b.items[index].prefixHash = xxhash.Sum64(prefix)
		}
	}
}

// findOnlyPrefix returns the key prefix that covers a point or a span, or nil.
func findOnlyPrefix(start, end []byte) []byte {
	prefix := start[:encoding.GetPrefixLength(start)]
	if len(start) > encoding.IndexIDLength && (end == nil || encoding.HasWholePrefix(start) && bytes.HasPrefix(end, prefix)) {
		return prefix
	}
	return nil
}

// readCache settles the items that the cache holds, and marks the hot ones among the others.
func (b *Batch) readCache(hotCache *cache.Cache) {
	b.programHash = maphash.Bytes(programHashSeed, b.options.Program)
	if b.options.Reverse {
		b.programHash = ^b.programHash
	}
	for first := 0; first < len(b.items); first += cacheRunLength {
		b.readCachedRun(hotCache, b.items[first:min(first+cacheRunLength, len(b.items))])
	}
	b.reader.cacheHitCount += b.stats.CacheHits
	b.reader.cacheMissCount += b.unsettledCount
}

func (b *Batch) readCachedRun(hotCache *cache.Cache, items []item) {
	var prefixHashes [cacheRunLength]uint64
	for i := range items {
		prefixHashes[i] = items[i].prefixHash
	}
	hotCache.LoadBuckets(prefixHashes[:len(items)])
	var candidates [cacheRunLength]cache.Candidate
	for i := range items {
		candidates[i] = hotCache.Locate(b.getCacheHash(&items[i]))
	}
	var key cache.Key
	for i := range items {
		it := &items[i]
		if it.prefixHash == 0 || it.isSettled {
			continue
		}
		b.setCacheKey(&key, it)
		if value := hotCache.Get(candidates[i], &key, b.timestamp); value == nil {
			it.isHot = hotCache.RecordMiss(&key)
		} else if b.dataBytes+len(value) <= b.options.MaxBytes {
			b.settleFromCache(it, b.inbox.Retain(value))
		}
	}
}

func (b *Batch) getCacheHash(it *item) cache.Hash {
	return cache.Hash{PrefixHash: it.prefixHash, Variant: b.programHash + uint64(it.rowLimit)}
}

func (b *Batch) setCacheKey(key *cache.Key, it *item) {
	key.Start, key.End = b.getBounds(it)
	key.Hash, key.IndexID = b.getCacheHash(it), encoding.GetIndexID(key.Start)
}

func (b *Batch) settleFromCache(it *item, value []byte) {
	flags, dataOffset := value[0], cachedHeaderBytes+int(binary.LittleEndian.Uint16(value[1:]))
	b.settle(it, value[dataOffset:])
	if flags&cachedResume != 0 {
		b.setResume(it, value[cachedHeaderBytes:dataOffset:dataOffset], 0)
	}
	it.isFound, it.isFiltered = flags&cachedFound != 0, flags&cachedFiltered != 0
	b.stats.CacheHits++
}

// fillCache stores the result of a hot item, unless this batch's byte cap shaped it.
func (b *Batch) fillCache(index int) {
	result := b.GetResult(index)
	var header [cachedHeaderBytes]byte
	if result.Status == Resume {
		if len(result.ResumeKey) == 0 || result.NeededBytes > 0 {
			return
		}
		header[0] |= cachedResume
	}
	if result.Found {
		header[0] |= cachedFound
	}
	if result.Filtered {
		header[0] |= cachedFiltered
	}
	binary.LittleEndian.PutUint16(header[1:], uint16(len(result.ResumeKey)))
	var key cache.Key
	b.setCacheKey(&key, &b.items[index])
	b.getCache().Put(&key, b.timestamp, header[:], result.ResumeKey, result.Data)
}
