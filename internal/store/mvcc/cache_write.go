package mvcc

import (
	"bytes"
	"slices"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/store/intents"
	"ordex.invalid/ordex.git/internal/store/layout"
	"ordex.invalid/ordex.git/internal/store/rowcache"
)

const (
	// A window that grows gets 1/windowSpareShare of its size as room for further writes.
	windowSpareShare = 8
	// A key can be in a point record and in a window.
	hashesPerKey = 2
	// expectedChildCount is the number of entries for which the window of a new prefix has room.
	expectedChildCount = 4
	// maxReleasedSpans bounds Group.releasedSpans.
	maxReleasedSpans = 4096
	// lockedKeyCount is the number of invalidations after which readers get the lock.
	lockedKeyCount = 256
)

// indexSet is a set of index IDs that may contain more than was added.
type indexSet uint64

func (s *indexSet) add(key []byte) { *s |= 1 << (encoding.GetIndexID(key) % 64) }

// cacheChanges are the effects of one command on the row cache.
type cacheChanges struct {
	updates       []cacheUpdate
	emptyPrefixes []emptyPrefix
	// invalidated are the hashes of the records to remove, after the updates.
	invalidated        []uint64
	invalidatedIndexes indexSet
	isNamespaceStale   bool
	droppedIndexIDs    []uint32
}

// cacheUpdate is a new newest version. Its slices stay valid until the command ends.
type cacheUpdate struct {
	storepb.Write
	timestamp uint64
}

// emptyPrefix is a prefix without versions, under which a prepare inserts.
type emptyPrefix struct {
	kind   rowcache.Kind
	prefix []byte
	// spareBytes is the expected size of its record after the commit.
	spareBytes int
}

// cacheEditor holds the buffers of updates. Engine.mutex guards it.
type cacheEditor struct {
	builder rowcache.WindowBuilder
	body    []byte
}

// getCacheKeys returns the names of the two records that can hold key.
func getCacheKeys(namespace uint32, key []byte) (point, span rowcache.Key) {
	prefix := getPrefix(key)
	prefixHash := rowcache.HashBytes(prefix)
	return rowcache.Key{Hash: getPointHash(key, len(prefix), prefixHash), Namespace: namespace, Kind: rowcache.KindPoint, Bytes: key},
		rowcache.Key{Hash: rowcache.GetHash(rowcache.KindSpan, prefixHash), Namespace: namespace, Kind: rowcache.KindSpan, Bytes: prefix}
}

// invalidate makes the command remove the cached records that hold key.
func (c *command) invalidate(key []byte) {
	if c.group.engine.cache != nil {
		point, span := getCacheKeys(0, key)
		c.cache.invalidated = append(c.cache.invalidated, point.Hash, span.Hash)
		c.cache.invalidatedIndexes.add(key)
	}
}

// noteEmptyPrefix makes the command cache the absence of write's prefix. The resolution then updates
// that record, so a new row is cached before it is first read.
func (c *command) noteEmptyPrefix(write storepb.Write) {
	empty := emptyPrefix{rowcache.KindPoint, bytes.Clone(getPrefix(write.Key)), 1 + len(write.Value)}
	if len(empty.prefix) < len(write.Key) {
		empty.kind, empty.spareBytes = rowcache.KindSpan, expectedChildCount*(len(write.Key)+len(write.Value))
	}
	c.cache.emptyPrefixes = append(c.cache.emptyPrefixes, empty)
}

// cacheEmptyPrefixesLocked skips the indexes of which the group has nothing cached.
func (c *command) cacheEmptyPrefixesLocked() {
	group, editor := c.group, &c.group.engine.cacheEditor
	for _, empty := range c.cache.emptyPrefixes {
		var index indexSet
		if index.add(empty.prefix); group.cachedIndexes&index == 0 {
			continue
		}
		if editor.body = editor.body[:0]; empty.kind == rowcache.KindSpan {
			editor.builder.Reset()
			editor.body = editor.builder.AppendWindow(editor.body, rowcache.IsWhole, false)
		}
		key := rowcache.BuildKey(group.cacheNamespace, empty.kind, empty.prefix)
		group.engine.cache.Put(&key, 0, editor.body, empty.spareBytes)
	}
}

// noteReleased leaves the cached records of deleted spans alone, since no read is routed to them.
func (c *command) noteReleased(spans []*storepb.Span) {
	group := c.group
	if group.releasedSpans = append(group.releasedSpans, spans...); len(group.releasedSpans) > maxReleasedSpans {
		group.releasedSpans, c.cache.isNamespaceStale = nil, true
	}
}

// noteDropped lets the warmer purge the records of dropped indexes.
func (c *command) noteDropped(spans []*storepb.Span) {
	for _, span := range spans {
		if c.group.engine.cache != nil && len(span.Start) >= encoding.IndexIDLength {
			c.cache.droppedIndexIDs = append(c.cache.droppedIndexIDs, encoding.GetIndexID(span.Start))
		}
	}
}

// noteReturned drops all of the group's cached records if reads may again be routed to stale ones.
// spans are sorted and disjoint.
func (c *command) noteReturned(spans []*storepb.Span) {
	if slices.ContainsFunc(c.group.releasedSpans, func(released *storepb.Span) bool {
		return overlaps(spans, released.Start, released.End)
	}) {
		c.group.releasedSpans, c.cache.isNamespaceStale = nil, true
	}
}

// publishToCache makes the cache exact again after the command's batch. Readers run between its
// steps: for them the resolved intents still hide the records that are not yet updated.
func (c *command) publishToCache() {
	group, engine := c.group, c.group.engine
	// runLocked first rejects the fills that were read before the batch. Later ones include the batch.
	isMarked := false
	runLocked := func(edit func()) {
		engine.mutex.Lock()
		defer engine.mutex.Unlock()
		if !isMarked {
			group.markChangedLocked()
		}
		isMarked = true
		edit()
	}
	for updates := range slices.Chunk(c.cache.updates, intents.MaxSmallWrites) {
		runLocked(func() {
			for _, update := range updates {
				engine.updateCacheLocked(group.cacheNamespace, update)
			}
		})
	}
	for hashes := range slices.Chunk(c.cache.invalidated, lockedKeyCount) {
		runLocked(func() {
			// This spares the load of a table that nobody reads.
			if group.cachedIndexes&c.cache.invalidatedIndexes == 0 {
				return
			}
			for _, hash := range hashes {
				engine.cache.Invalidate(hash)
			}
		})
	}
}

func (e *Engine) updateCacheLocked(namespace uint32, update cacheUpdate) {
	editor := &e.cacheEditor
	point, span := getCacheKeys(namespace, update.Key)
	if e.cache.Get(&point) != nil {
		editor.body = append(append(editor.body[:0], layout.Entry{IsLive: hasValue(update.Write)}.GetHeader()...), update.Value...)
		e.cache.Put(&point, update.timestamp, editor.body, 0)
	}
	record := e.cache.Get(&span)
	if record == nil {
		return
	}
	window := rowcache.Window(record.GetBody())
	if !window.Covers(update.Key) {
		return
	}
	// A partial window slides instead of growing.
	maxBytes := record.GetCapacity()
	if window.GetEdges()&rowcache.IsWhole == rowcache.IsWhole {
		maxBytes = rowcache.MaxBodyBytes
	}
	editor.body = window.AppendChanged(editor.body[:0], update.Key, update.Value, hasValue(update.Write), maxBytes)
	if len(editor.body) == 0 {
		e.cache.Invalidate(span.Hash)
		return
	}
	e.cache.Put(&span, max(record.Timestamp, update.timestamp), editor.body, len(editor.body)/windowSpareShare)
}
