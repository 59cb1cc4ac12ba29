package mvcc

import (
	"bytes"
	"fmt"
	"slices"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/pushdown"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/intents"
	"ordex.invalid/ordex.git/internal/store/layout"
	"ordex.invalid/ordex.git/internal/store/rowcache"
)

// Limits bound one request, beyond the limits that it carries.
type Limits struct {
	// KeyCount is the number of keys to examine before the remaining items get readwire.Resume.
	KeyCount int
	// DataBytes caps the data of the reply, unless its first entry is larger.
	DataBytes int
}

// Obstacles lists the reasons for which items of a request were answered with readwire.Unavailable,
// and would not be after some waiting.
type Obstacles struct {
	// Lagging are the groups that have not applied their required positions.
	Lagging []readwire.Group
	// Undecided are the transactions that need a status at the request's timestamp.
	Undecided []*intents.Transaction
}

// IsEmpty reports whether waiting would not improve the reply.
func (o *Obstacles) IsEmpty() bool { return len(o.Lagging) == 0 && len(o.Undecided) == 0 }

// Statistics count the work of a Reader.
type Statistics struct {
	// CacheHitCount counts the items that the row cache served, and DiskItemCount those that used Pebble.
	ItemCount, CacheHitCount, DiskItemCount, KeyCount int
}

// Reader executes read requests without allocating or waiting. It is not safe for concurrent use.
// Consecutive requests share a cursor until EndBurst.
type Reader struct {
	// Header and Obstacles describe the last request.
	Header    readwire.Header
	Obstacles Obstacles
	// Statistics accumulate until the caller resets them.
	Statistics Statistics

	engine    *Engine
	evaluator pushdown.Evaluator
	combiner  pushdown.Combiner
	cursor    disk.Cursor
	// view is that of the current item, and merged reads it through cursor.
	view   *View
	merged layout.Cursor
	// cursorChangeCount is engine.changeCount when the cursor was opened.
	cursorChangeCount uint64
	isLocked          bool
	sampleCountdown   int

	request readwire.RequestReader
	item    readwire.Item
	budget  budget
	overlay intents.Overlay
	span    spanWriter
	filler  filler
}

// budget is what is left of the limits of a request.
type budget struct {
	keyCount int
	// hardBytes is the request's own cap. softBytes does not apply to the first entry.
	hardBytes, softBytes int
	hasData              bool
}

// reserve takes size bytes from the budget, if it has them.
func (b *budget) reserve(size int) bool {
	if size > b.hardBytes || size > b.softBytes && b.hasData {
		return false
	}
	b.hardBytes, b.softBytes, b.hasData = b.hardBytes-size, b.softBytes-size, true
	return true
}

func (b *budget) release(size int) { b.hardBytes, b.softBytes = b.hardBytes+size, b.softBytes+size }

// NewReader returns a reader of the engine's groups.
func (e *Engine) NewReader() *Reader {
	reader := &Reader{engine: e}
	reader.span.reader = reader
	reader.overlay.Viewer = intents.Viewer{Header: &reader.Header, Request: &reader.request}
	return reader
}

// Execute appends the reply to the request in message. It fails only if message is malformed.
func (r *Reader) Execute(reply, message []byte, limits Limits) ([]byte, error) {
	r.Obstacles.Lagging, r.Obstacles.Undecided = r.Obstacles.Lagging[:0], nil
	if err := r.request.Reset(message, &r.Header); err != nil {
		return reply, err
	}
	r.budget = budget{keyCount: limits.KeyCount, hardBytes: r.Header.MaxBytes, softBytes: limits.DataBytes}
	programError := r.evaluator.Load(r.Header.Program)
	start := len(reply)
	reply = readwire.AppendReplyHeader(reply, r.Header.ID)
	for r.request.Next(&r.item) {
		if programError != nil {
			reply = appendFailure(reply, programError)
		} else {
			reply = r.readItem(reply)
		}
		r.Statistics.ItemCount++
	}
	r.unlock()
	r.Obstacles.Undecided, r.overlay.Undecided = r.overlay.Undecided, nil
	keyCount := limits.KeyCount - r.budget.keyCount
	readwire.SetKeysRead(reply[start:], keyCount)
	r.Statistics.KeyCount += keyCount
	return reply, r.request.Err()
}

// EndBurst fills the row cache and releases the cursor. An idle Reader must not keep one, since it
// pins files and memtables.
func (r *Reader) EndBurst() {
	r.closeCursor()
	r.engine.db.NoteReads(r.Statistics.ItemCount)
	r.publishStaged()
}

func (r *Reader) closeCursor() {
	r.cursor.Close()
	if r.view != nil {
		r.view.Release()
		r.view = nil
	}
}

// refreshView makes the current view of group the reader's.
func (r *Reader) refreshView(group *Group) {
	if r.view == group.view.Load() && r.merged.Err() == nil {
		return
	}
	if r.view != nil {
		r.view.Release()
	}
	r.view = group.AcquireView()
	r.merged.Reset(r.view.List, &r.cursor, group.getSpace(spaceVersions))
}

func appendCode(reply []byte, code readwire.Code) []byte {
	return readwire.AppendResult(reply, &readwire.Result{Code: code})
}

func appendFailure(reply []byte, err error) []byte {
	return readwire.AppendResult(reply, &readwire.Result{Code: readwire.Failed, Data: []byte(err.Error())})
}

func (r *Reader) lock() {
	if !r.isLocked {
		r.engine.mutex.RLock()
		r.isLocked = true
	}
}

func (r *Reader) unlock() {
	if r.isLocked {
		r.engine.mutex.RUnlock()
		r.isLocked = false
	}
}

// refreshCursor gives the cursor a view at least as new as the published state of group.
func (r *Reader) refreshCursor(group *Group) {
	if !r.cursor.IsOpen() || group.HasChangedSince(r.cursorChangeCount) {
		r.cursorChangeCount = r.engine.GetChangeCount()
		r.cursor.Open(r.engine.db, disk.ReadView)
	}
}

// useDisk refreshes the cursor and releases the lock. The current item must not consult the group's
// state afterwards.
func (r *Reader) useDisk(group *Group) {
	if r.isLocked {
		r.Statistics.DiskItemCount++
		r.refreshCursor(group)
		r.unlock()
	}
}

// checkGroup returns the group of the current item, or nil and the reason to refuse the item (I3).
func (r *Reader) checkGroup() (*Group, readwire.Code) {
	target := &r.request.Group
	group := r.engine.GetGroup(target.ID)
	if group == nil {
		return nil, readwire.Unavailable
	}
	r.refreshView(group)
	switch {
	case !group.GetAppliedPosition().Covers(replication.Position{Term: target.RequiredTerm, Index: target.RequiredIndex}):
		if !slices.Contains(r.Obstacles.Lagging, *target) {
			r.Obstacles.Lagging = append(r.Obstacles.Lagging, *target)
		}
		return nil, readwire.Unavailable
	case r.view.IsCleared():
		return nil, readwire.Unavailable
	case r.Header.RouteVersion < r.view.MinRouteVersion:
		return nil, readwire.StaleRoute
	case r.Header.Timestamp < r.view.GCWatermark:
		return nil, readwire.SnapshotTooOld
	}
	return group, readwire.Complete
}

// readItem repeats the current item if its view was replaced meanwhile.
func (r *Reader) readItem(reply []byte) []byte {
	for budget := r.budget; ; r.budget = budget {
		extended := r.readItemOnce(reply)
		if r.view == nil || r.view.IsCurrent() {
			return extended
		}
		r.closeCursor()
	}
}

func (r *Reader) readItemOnce(reply []byte) []byte {
	item := &r.item
	if len(item.Start) < encoding.IndexIDLength || max(len(item.Start), len(item.End)) > disk.MaxKeyBytes {
		return appendFailure(reply, fmt.Errorf("key of %d or %d bytes is outside the limits of %d to %d",
			len(item.Start), len(item.End), encoding.IndexIDLength, disk.MaxKeyBytes))
	}
	if r.budget.keyCount <= 0 {
		return appendCode(reply, readwire.Resume)
	}
	r.lock()
	group, code := r.checkGroup()
	if group == nil {
		return appendCode(reply, code)
	}
	if r.sampleCountdown--; r.sampleCountdown < 0 {
		r.sampleCountdown = readSampleInterval - 1
		r.engine.load.recordRead(group.id, item.Start)
	}
	switch {
	case item.End == nil:
		return r.readPoint(reply, group)
	case bytes.Compare(item.Start, item.End) >= 0:
		return readwire.AppendComplete(reply, nil)
	}
	return r.readSpan(reply, group)
}

// collectIntents fills the overlay of the current item, and returns Complete or a refusal.
func (r *Reader) collectIntents(group *Group) readwire.Code {
	r.overlay.Reset(&r.item)
	if group.intents.HasSpilled() {
		r.refreshCursor(group)
	}
	if r.overlay.CollectFromMemory(&group.intents, r.budget.keyCount) {
		r.useDisk(group)
		r.overlay.CollectFromDisk(&group.intents, &r.cursor, group.getSpace(spaceVersions))
	}
	return r.overlay.Code
}

func (r *Reader) readPoint(reply []byte, group *Group) []byte {
	key := r.item.Start
	r.budget.keyCount--
	prefixLength := encoding.GetPrefixLength(key)
	prefixHash := rowcache.HashBytes(key[:prefixLength])
	if group.intents.MayHavePrefix(prefixHash) {
		if code := r.collectIntents(group); code != readwire.Complete {
			return appendCode(reply, code)
		}
		if writes := r.overlay.Writes; len(writes) > 0 {
			return r.appendPoint(reply, writes[0].Value, hasValue(writes[0].Write))
		}
	}
	entry := r.getEntry(group, getPointHash(key, prefixLength, prefixHash))
	if r.merged.Err() != nil {
		return appendCode(reply, readwire.Unavailable)
	}
	return r.appendPoint(reply, entry.Value, entry.IsLive)
}

func (r *Reader) appendPoint(reply, value []byte, exists bool) []byte {
	if !exists {
		return appendCode(reply, readwire.Absent)
	}
	if len(r.Header.Program) > 0 {
		projected, isMatch, err := r.evaluator.Apply(r.item.Start, value)
		if err != nil {
			return appendFailure(reply, err)
		}
		if !isMatch {
			return appendCode(reply, readwire.Filtered)
		}
		value = projected
	}
	if !r.budget.reserve(len(value)) {
		return readwire.AppendResult(reply, &readwire.Result{Code: readwire.Resume, NeededBytes: len(value)})
	}
	return readwire.AppendComplete(reply, value)
}

func (r *Reader) readSpan(reply []byte, group *Group) []byte {
	r.overlay.Reset(&r.item)
	prefix := disk.GetSharedPrefix(r.item.Start, r.item.End)
	prefixHash := rowcache.HashBytes(prefix)
	if prefix == nil || group.intents.MayHavePrefix(prefixHash) {
		if code := r.collectIntents(group); code != readwire.Complete {
			return appendCode(reply, code)
		}
	}
	r.span.reset()
	if prefix == nil || !r.scanCached(group, prefix, prefixHash) {
		r.useDisk(group)
		r.merged.Scan(r.overlay.Start, r.overlay.End, r.Header.Timestamp, r.Header.Reverse,
			func(entry layout.Entry) bool { return r.span.merge(entry.Key, entry.Value, entry.IsLive) })
	}
	if r.merged.Err() != nil {
		return appendCode(reply, readwire.Unavailable)
	}
	return r.span.finish(reply)
}
