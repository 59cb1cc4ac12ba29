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

var programHashSeed = maphash.MakeSeed()

// getCache returns the cache that the batch may use, or nil.
func (b *Batch) getCache() *cache.Cache {
	if b.options.Bulk || b.ownWrites != nil || b.reader.client.config.DisableHotCache {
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
	var key cache.Key
	for index := range b.items {
		if index%cache.PrefetchCount == 0 {
			b.prefetchEntries(hotCache, b.items[index:min(index+cache.PrefetchCount, len(b.items))])
		}
		it := &b.items[index]
		if it.prefixHash == 0 {
			continue
		}
		b.setCacheKey(&key, index)
		if value := hotCache.Get(&key, b.timestamp); value == nil {
			it.isHot = hotCache.RecordMiss(&key)
		} else if b.dataBytes+len(value) <= b.options.MaxBytes {
			b.settleFromCache(it, b.inbox.Retain(value))
		}
	}
	b.reader.cacheHitCount += b.stats.CacheHits
	b.reader.cacheMissCount += b.unsettledCount
}

func (b *Batch) prefetchEntries(hotCache *cache.Cache, items []item) {
	var hashes [cache.PrefetchCount]cache.Hash
	for i := range items {
		hashes[i] = b.getCacheHash(&items[i])
	}
	hotCache.Prefetch(hashes[:len(items)])
}

func (b *Batch) getCacheHash(it *item) cache.Hash {
	return cache.Hash{PrefixHash: it.prefixHash, Variant: b.programHash + uint64(it.rowLimit)}
}

func (b *Batch) setCacheKey(key *cache.Key, index int) {
	key.Start, key.End = b.GetItem(index)
	key.Hash, key.IndexID = b.getCacheHash(&b.items[index]), encoding.GetIndexID(key.Start)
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
	b.setCacheKey(&key, index)
	b.getCache().Put(&key, b.timestamp, header[:], result.ResumeKey, result.Data)
}
