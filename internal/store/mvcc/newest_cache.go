package mvcc

import (
	"encoding/binary"
	"sync"
	"sync/atomic"

	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/layout"
	"ordex.invalid/ordex.git/internal/store/rowcache"
)

// maxCachedValueBytes keeps a few wide rows from displacing many others.
const maxCachedValueBytes = 1 << 10

// newestCache is a group's access to Engine.NewestVersions, which spares a leader the seek in the delta for a key that it
// has locked before. A record is a timestamp, a header and a value, or empty if that value is too wide.
//
// Readers add the records, and commands keep them current. A record is valid only for views with its
// cacheGeneration, which changes whenever rows change other than by a new version.
type newestCache struct {
	// changeCount is odd while a command changes the delta. It becomes odd under mutex.
	changeCount atomic.Uint64
	mutex       sync.RWMutex
	// isUsed spares followers the search for records.
	isUsed atomic.Bool
	// buffer belongs to the holder of applyMutex.
	buffer []byte
}

func (v *View) newCacheKey(key []byte) *rowcache.Key {
	return &rowcache.Key{Bytes: key, Hash: rowcache.Hash(key), FileID: v.cacheGeneration}
}

func appendCacheRecord(record []byte, version layout.Entry) []byte {
	if len(version.Value) > maxCachedValueBytes {
		return record
	}
	return append(append(binary.BigEndian.AppendUint64(record, version.Timestamp), version.GetHeader()...), version.Value...)
}

// findCachedVersion returns the newest version that the delta has had for key, with timestamp 0 if there is none.
func (v *View) findCachedVersion(key []byte) (version layout.Entry, isFound bool) {
	records := v.group.engine.NewestVersions
	if records == nil {
		return version, false
	}
	record, outcome := records.AppendValue(nil, v.newCacheKey(key), true)
	if outcome != rowcache.Hit || len(record) == 0 {
		return version, false
	}
	return layout.DecodeVersion(disk.Version{Key: key, Timestamp: binary.BigEndian.Uint64(record), Value: record[8:]}), true
}

// beginRead must precede the opening of a cursor whose result goes to cacheVersion.
func (c *newestCache) beginRead() (changeCount uint64) {
	if !c.isUsed.Load() {
		c.isUsed.Store(true)
	}
	return c.changeCount.Load()
}

// cacheVersion adds a record, unless a command may have written a version that its reader has missed.
func (v *View) cacheVersion(version layout.Entry, changeCount uint64) {
	c, records := &v.group.newestCache, v.group.engine.NewestVersions
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if records != nil && changeCount%2 == 0 && changeCount == c.changeCount.Load() {
		records.Put(v.newCacheKey(version.Key), appendCacheRecord(make([]byte, 0, 128), version))
	}
}

// beginChange precedes a command's first change of the delta or the list. endChange follows the commit of its batch.
func (c *newestCache) beginChange() {
	if c.changeCount.Load()%2 == 0 {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.changeCount.Add(1)
	}
}

func (c *newestCache) endChange() {
	if c.changeCount.Load()%2 == 1 {
		c.changeCount.Add(1)
	}
}

// updateCachedVersion replaces the record of an older version of the same key. The caller holds applyMutex.
func (g *Group) updateCachedVersion(version layout.Entry) {
	c, records := &g.newestCache, g.engine.NewestVersions
	c.beginChange()
	if records == nil || !c.isUsed.Load() {
		return
	}
	key := g.view.Load().newCacheKey(version.Key)
	record, outcome := records.AppendValue(c.buffer[:0], key, false)
	if outcome == rowcache.Hit && len(record) > 0 && binary.BigEndian.Uint64(record) <= version.Timestamp {
		record = appendCacheRecord(record[:0], version)
		records.Put(key, record)
	}
	c.buffer = record
}

// invalidateCachedVersions takes effect with the next view. The caller holds applyMutex.
func (g *Group) invalidateCachedVersions() {
	g.cacheGeneration, g.deletedSpans = g.engine.lastCacheGeneration.Add(1), &layout.DeletedSpans{}
	g.deletedSpans.BeginChange()
}
