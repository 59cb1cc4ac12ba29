package mvcc

import (
	"bytes"
	"runtime"
	"time"

	"ordex/internal/encoding"
	"ordex/internal/store/disk"
	"ordex/internal/store/rowcache"
)

const (
	// A prefix starts a chunk if its hash is a multiple of meanChunkPrefixes. All misses in a chunk
	// thus agree on its bounds, and it is read once.
	meanChunkPrefixes = 128
	// maxChunkKeys bounds each of the two scans of a chunk.
	maxChunkKeys = 1024
	// maxNeighborEntries is the size of the largest window whose neighbors are read ahead.
	maxNeighborEntries = 32
)

// getReadAheadPause returns the pause after a chunk, as a multiple of its duration. Read-ahead gets
// a tenth of a store's only core, and half of one core if there are more.
func getReadAheadPause() time.Duration {
	if runtime.NumCPU() == 1 {
		return 9
	}
	return 1
}

// readAhead caches the neighbors of the item that has just missed, as records of the same kind. A
// neighbor costs a twentieth of a miss, so a cache with unused room warms up many times faster.
func (r *Reader) readAhead(group *Group, kind rowcache.Kind) {
	f, space, key := &r.filler, group.getSpace(spaceVersions), r.item.Start
	start := time.Now()
	if start.UnixNano() < r.engine.nextReadAhead.Load() {
		return
	}
	defer func() {
		// Publishing is most of the cost, since it touches fresh memory.
		r.publishStaged()
		elapsed := time.Since(start)
		r.engine.nextReadAhead.Store(start.Add(elapsed + elapsed*r.engine.readAheadPause).UnixNano())
	}()
	isChunkStart := func(prefix []byte) bool { return rowcache.HashBytes(prefix)%meanChunkPrefixes == 0 }
	indexStart, keyCount := key[:encoding.IndexIDLength], 0
	f.prefix = append(f.prefix[:0], getPrefix(key)...)
	if !isChunkStart(f.prefix) {
		r.cursor.Scan(space, indexStart, f.prefix, disk.MaxTimestamp, true, func(version disk.Version) bool {
			f.prefix = append(f.prefix[:0], getPrefix(version.Key)...)
			keyCount++
			return keyCount < maxChunkKeys/2 && !isChunkStart(f.prefix)
		})
	}

	// The last window is staged only if the next prefix shows that it is whole.
	var timestamp uint64
	isWhole := true
	keyCount = 0
	f.builder.Reset()
	f.indexEnd = encoding.AppendKeyEnd(append(f.indexEnd[:0], indexStart...))
	r.cursor.Scan(space, f.prefix, f.indexEnd, disk.MaxTimestamp, false, func(version disk.Version) bool {
		if prefix := getPrefix(version.Key); !bytes.Equal(prefix, f.prefix) {
			if isWhole && f.builder.Len() > 0 {
				f.window = f.builder.AppendWindow(f.window[:0], rowcache.IsWhole, false)
				r.stageNeighbor(group, kind, f.prefix, timestamp, f.window)
			}
			if isChunkStart(prefix) {
				return false
			}
			f.prefix, timestamp, isWhole = append(f.prefix[:0], prefix...), 0, true
			f.builder.Reset()
		}
		timestamp = max(timestamp, version.Timestamp)
		if value, exists := getLiveValue(version.Value); exists && kind == rowcache.KindPoint {
			r.stageNeighbor(group, kind, version.Key, version.Timestamp, version.Value)
		} else if exists {
			isWhole = isWhole && f.builder.Add(version.Key, value, rowcache.MaxBodyBytes)
		}
		keyCount++
		return keyCount < maxChunkKeys
	})
}

func (r *Reader) stageNeighbor(group *Group, kind rowcache.Kind, key []byte, timestamp uint64, body []byte) {
	r.stage(group, &rowcache.Key{Hash: rowcache.GetHash(kind, rowcache.HashBytes(key)), Kind: kind, Bytes: key}, timestamp, body)
}
