package mvcc

import (
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/intents"
	"ordex.invalid/ordex.git/internal/store/layout"
	"ordex.invalid/ordex.git/internal/store/rowcache"
)

const (
	// A window starts with minWindowKeys or the row limit, and grows by windowGrowth when it is too short
	// or the cache has unused room.
	minWindowKeys = 64
	windowGrowth  = 4
	// A scan from the other end rarely replaces a window, since both directions may be in use.
	oppositeMissesPerRefill = 257
	// prefetchKeys is the number of keys whose cache misses Prefetch overlaps.
	prefetchKeys = 128
	// maxStagedBytes bounds the records that a Reader has not yet added to the cache.
	maxStagedBytes = 256 << 10
)

// stagedRecord is a record that was read from disk. Its key and body lie in filler.bytes.
type stagedRecord struct {
	group *Group
	// changeCount dates the cursor that read the record.
	changeCount           uint64
	hash, timestamp       uint64
	kind                  rowcache.Kind
	keyStart, keyEnd, end int
}

// filler holds a Reader's cache fills, so that it takes the exclusive lock once per burst.
type filler struct {
	records       []stagedRecord
	bytes         []byte
	builder       rowcache.WindowBuilder
	window        []byte
	hashes        []uint64
	prefetched    uint64
	oppositeCount int
}

// getPointHash returns the hash of the point record of key, whose prefix has prefixHash.
func getPointHash(key []byte, prefixLength int, prefixHash uint64) uint64 {
	if prefixLength < len(key) {
		prefixHash = rowcache.HashBytes(key)
	}
	return rowcache.GetHash(rowcache.KindPoint, prefixHash)
}

// Prefetch prepares the processor's cache for the first requests of a burst, and returns how many.
func (r *Reader) Prefetch(messages [][]byte) (count int) {
	if r.engine.cache == nil {
		return len(messages)
	}
	hashes := r.filler.hashes[:0]
	for ; count < len(messages) && len(hashes) < prefetchKeys; count++ {
		// Execute reports malformed requests.
		_ = r.request.Reset(messages[count], &r.Header)
		for r.request.Next(&r.item) {
			if key := r.item.Start; r.item.End == nil {
				hashes = append(hashes, rowcache.GetHash(rowcache.KindPoint, rowcache.HashBytes(key)))
			} else {
				hashes = append(hashes, rowcache.GetHash(rowcache.KindSpan, intents.HashPrefix(key)))
			}
		}
	}
	r.filler.hashes, r.filler.prefetched = hashes, r.engine.cache.Prefetch(hashes)
	return count
}

// lookUp returns the cached record of key, or nil. If the item has released the lock or there is no
// cache, it also returns false: nothing may then be staged.
func (r *Reader) lookUp(group *Group, key *rowcache.Key) (record *rowcache.Record, isUsable bool) {
	if r.engine.cache == nil || !r.isLocked {
		return nil, false
	}
	key.Namespace = group.cacheNamespace
	if record = r.engine.cache.Get(key); record == nil && r.engine.cache.HasUnusedRoom() {
		r.engine.warmer.noteMiss(group, key)
	}
	return record, true
}

func (r *Reader) recordHit(record *rowcache.Record) {
	record.MarkUsed()
	r.Statistics.CacheHitCount++
}

// getEntry returns the state of the current point at the request's timestamp.
func (r *Reader) getEntry(group *Group, hash uint64) layout.Entry {
	key := rowcache.Key{Hash: hash, Kind: rowcache.KindPoint, Bytes: r.item.Start}
	record, isUsable := r.lookUp(group, &key)
	if record != nil && record.Timestamp <= r.Header.Timestamp {
		r.recordHit(record)
		return layout.DecodeVersion(disk.Version{Value: record.GetBody()})
	}
	r.useDisk(group)
	if isUsable && record == nil {
		newest := r.merged.Get(key.Bytes, disk.MaxTimestamp)
		r.stage(group, &key, newest.Timestamp, r.filler.encodePoint(newest))
		if newest.Timestamp <= r.Header.Timestamp {
			return newest
		}
	}
	return r.merged.Get(key.Bytes, r.Header.Timestamp)
}

func (f *filler) encodePoint(entry layout.Entry) []byte {
	f.window = append(append(f.window[:0], entry.GetHeader()...), entry.Value...)
	return f.window
}

// scanCached feeds the current span, which lies under prefix, to r.span from a cached or newly read
// window. It returns false, with r.span untouched, if the caller must scan the disk.
func (r *Reader) scanCached(group *Group, prefix []byte, prefixHash uint64) bool {
	key := rowcache.Key{Hash: rowcache.GetHash(rowcache.KindSpan, prefixHash), Kind: rowcache.KindSpan, Bytes: prefix}
	record, isUsable := r.lookUp(group, &key)
	if !isUsable || record != nil && record.Timestamp > r.Header.Timestamp {
		return false
	}
	keyLimit := max(minWindowKeys, r.item.RowLimit+1)
	if record == nil && r.engine.cache.HasUnusedRoom() {
		keyLimit *= windowGrowth
	}
	if record != nil {
		window := rowcache.Window(record.GetBody())
		r.filler.prefetched = window.Prefetch(r.Header.Reverse)
		if r.scanWindow(window) {
			r.recordHit(record)
			return true
		}
		switch edges := window.GetEdges(); {
		case edges&rowcache.GetNearEdge(r.Header.Reverse) == 0:
			if r.filler.oppositeCount++; r.filler.oppositeCount%oppositeMissesPerRefill != 0 {
				return false
			}
		case edges&rowcache.IsFull != 0:
			record.MarkUsed()
			return false
		default:
			keyLimit = max(keyLimit, window.Len()*windowGrowth)
		}
	}
	r.useDisk(group)
	window, timestamp := r.readWindow(group, prefix, keyLimit)
	if window == nil {
		return false
	}
	r.stage(group, &key, timestamp, window)
	return timestamp <= r.Header.Timestamp && r.scanWindow(window)
}

// readWindow reads the newest entries at the near edge of prefix, and their highest timestamp. It
// returns nil if it finds none within the limits.
func (r *Reader) readWindow(group *Group, prefix []byte, keyLimit int) (window rowcache.Window, timestamp uint64) {
	f, reverse, edges := &r.filler, r.Header.Reverse, rowcache.IsWhole
	// Deleted keys count too, so that the work is bounded.
	stepsLeft := 2 * min(keyLimit, rowcache.MaxBodyBytes/encoding.IndexIDLength)
	f.builder.Reset()
	r.merged.Scan(prefix, getPrefixEnd(prefix), disk.MaxTimestamp, reverse, func(version layout.Entry) bool {
		value, exists := version.Value, version.IsLive
		switch stepsLeft--; {
		case stepsLeft < 0 || f.builder.Len() == keyLimit:
			edges = rowcache.GetNearEdge(reverse)
		case exists && !f.builder.Add(version.Key, value, rowcache.MaxBodyBytes):
			edges = rowcache.GetNearEdge(reverse) | rowcache.IsFull
		default:
			timestamp = max(timestamp, version.Timestamp)
		}
		return edges == rowcache.IsWhole
	})
	if f.builder.Len() == 0 && edges != rowcache.IsWhole {
		return nil, 0
	}
	f.window = f.builder.AppendWindow(f.window[:0], edges, reverse)
	return f.window, timestamp
}

// scanWindow feeds the current span to r.span. If window ends too early, it undoes that and returns false.
func (r *Reader) scanWindow(window rowcache.Window) bool {
	edges, count := window.GetEdges(), window.Len()
	low, high := window.Search(r.overlay.Start), window.Search(r.overlay.End)
	isNearKnown, isFarKnown := low > 0 || edges&rowcache.HasStart != 0, high < count || edges&rowcache.HasEnd != 0
	index, step := low, 1
	if r.Header.Reverse {
		isNearKnown, isFarKnown, index, step = isFarKnown, isNearKnown, high-1, -1
	}
	if !isNearKnown {
		return false
	}
	budget := r.budget
	for ; index >= low && index < high; index += step {
		if key, value := window.GetEntry(index); !r.span.merge(key, value, true) {
			return true
		}
	}
	if !isFarKnown {
		r.budget = budget
		r.span.reset()
	}
	return isFarKnown
}

// stage keeps a record that the cursor has read, for publishStaged.
func (r *Reader) stage(group *Group, key *rowcache.Key, timestamp uint64, body []byte) {
	f := &r.filler
	if r.merged.Err() != nil || !r.view.IsCurrent() || r.view.IsCleared() || len(key.Bytes) > rowcache.MaxKeyBytes || len(body) > rowcache.MaxBodyBytes {
		return
	}
	start := len(f.bytes)
	f.bytes = append(append(f.bytes, key.Bytes...), body...)
	f.records = append(f.records, stagedRecord{
		group: group, changeCount: r.cursorChangeCount, hash: key.Hash, timestamp: timestamp, kind: key.Kind,
		keyStart: start, keyEnd: start + len(key.Bytes), end: len(f.bytes),
	})
	if len(f.bytes) >= maxStagedBytes {
		r.publishStaged()
	}
}

// publishStaged adds the staged records whose groups have not changed since they were read. A change
// that is committed but not yet published will find the record and update it. It reports
// whether all were added.
func (r *Reader) publishStaged() (isComplete bool) {
	f, engine := &r.filler, r.engine
	if len(f.records) == 0 {
		return true
	}
	f.hashes = f.hashes[:0]
	for _, staged := range f.records {
		f.hashes = append(f.hashes, staged.hash)
	}
	f.prefetched, isComplete = engine.cache.Prefetch(f.hashes), true
	engine.mutex.Lock()
	defer engine.mutex.Unlock()
	for _, staged := range f.records {
		if !staged.group.HasChangedSince(staged.changeCount) {
			key := rowcache.Key{Hash: staged.hash, Namespace: staged.group.cacheNamespace, Kind: staged.kind, Bytes: f.bytes[staged.keyStart:staged.keyEnd]}
			staged.group.cachedIndexes.add(key.Bytes)
			engine.cache.Put(&key, staged.timestamp, f.bytes[staged.keyEnd:staged.end], 0)
		} else {
			isComplete = false
		}
	}
	f.records, f.bytes = f.records[:0], f.bytes[:0]
	return isComplete
}
