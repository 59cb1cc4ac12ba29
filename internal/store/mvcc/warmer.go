package mvcc

import (
	"bytes"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/layout"
	"ordex.invalid/ordex.git/internal/store/rowcache"
)

const (
	// defaultWarmDelay is how long after the last bulk change all indexes are considered for a pass.
	defaultWarmDelay = 400 * time.Millisecond
	// defaultWarmMissCount is the number of misses after which their index is considered.
	defaultWarmMissCount = 256
	// A pass is repeated only for a number of uncached keys that is this fraction of the previous
	// pass, so that passes cost a bounded multiple of the writes.
	quietRepeatShare, missRepeatShare = 4, 32
	// allKeysCold outweighs any pass.
	allKeysCold    = 1 << 40
	maxWarmWorkers = 4
	// A step reads warmStepKeys through one cursor. If a write overtakes it, it is repeated.
	warmStepKeys     = 512
	maxWarmAttempts  = 3
	loadPollInterval = 100 * time.Millisecond
)

// warmer fills the unused room of the row cache in the background, after a restart or a bulk
// load, and with the indexes that queries miss. A scan costs a twentieth of a miss per key, and delays no query.
type warmer struct {
	engine    *Engine
	missCount int
	delay     time.Duration
	slots     *semaphore.Weighted
	ctx       context.Context
	cancel    context.CancelFunc
	passes    sync.WaitGroup

	mutex  sync.Mutex
	states map[warmTarget]*warmState
	timer  *time.Timer
}

// warmTarget is the part of an index in one group, as records of one kind.
type warmTarget struct {
	group   *Group
	indexID uint32
	kind    rowcache.Kind
}

type warmState struct {
	missCount int
	isRunning bool
	// coldKeyCount is the group's when the last pass began, and keyCount what that pass read.
	coldKeyCount, keyCount uint64
}

func newWarmer(engine *Engine) *warmer {
	coreCount := machine.GetCoreCount()
	w := &warmer{
		engine: engine, missCount: defaultWarmMissCount, delay: defaultWarmDelay, states: map[warmTarget]*warmState{},
		slots: semaphore.NewWeighted(int64(min(max(coreCount-1, 1), maxWarmWorkers))),
	}
	w.ctx, w.cancel = context.WithCancel(context.Background())
	return w
}

// noteCold records that keyCount keys of group are no longer cached, or are new and not cached.
func (w *warmer) noteCold(group *Group, keyCount uint64) {
	if w.engine.cache == nil {
		return
	}
	group.coldKeyCount.Add(keyCount)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.timer != nil {
		w.timer.Reset(w.delay)
		return
	}
	w.timer = time.AfterFunc(w.delay, func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if w.ctx.Err() == nil {
			w.passes.Go(func() {
				w.purgeStale()
				w.considerAllIndexes()
			})
		}
	})
}

// purgeStale removes unreachable records, which would otherwise hide the cache's unused room.
func (w *warmer) purgeStale() {
	engine := w.engine
	engine.mutex.Lock()
	namespaces, indexIDs := engine.staleNamespaces, engine.droppedIndexIDs
	engine.staleNamespaces, engine.droppedIndexIDs = nil, nil
	engine.mutex.Unlock()
	slices.Sort(indexIDs)
	indexIDs = slices.Compact(indexIDs)
	isDropped := func(indexID uint32) bool {
		_, isFound := slices.BinarySearch(indexIDs, indexID)
		return isFound
	}
	w.mutex.Lock()
	maps.DeleteFunc(w.states, func(target warmTarget, _ *warmState) bool { return isDropped(target.indexID) })
	w.mutex.Unlock()
	isStale := func(namespace uint32, key []byte) bool {
		return isDropped(encoding.GetIndexID(key)) || slices.Contains(namespaces, namespace)
	}
	pacer := engine.db.NewTaskPacer()
	for next, isDone := 0, len(namespaces)+len(indexIDs) == 0; !isDone; isDone = next == 0 || w.ctx.Err() != nil {
		engine.mutex.Lock()
		next = engine.cache.Purge(next, isStale)
		engine.mutex.Unlock()
		pacer.PauseIfDue()
	}
}

// considerAllIndexes guesses from the first key of each index how queries will read it: by whole
// keys if it has one column, and otherwise by prefix.
func (w *warmer) considerAllIndexes() {
	var cursor disk.Cursor
	cursor.Open(w.engine.db, disk.ReadView)
	defer cursor.Close()
	for _, group := range w.engine.ListGroups() {
		for start := []byte{}; start != nil; {
			from := start
			start = nil
			cursor.ScanVersions(group.getSpace(spaceVersions), from, nil, func(first disk.Version) bool {
				target := warmTarget{group, encoding.GetIndexID(first.Key), rowcache.KindSpan}
				if len(getPrefix(first.Key)) == len(first.Key) {
					target.kind = rowcache.KindPoint
				}
				w.consider(target, 0, quietRepeatShare)
				if target.indexID < math.MaxUint32 {
					start = encoding.AppendIndexID(nil, target.indexID+1)
				}
				return false
			})
		}
	}
}

func (w *warmer) noteMiss(group *Group, key *rowcache.Key) {
	w.consider(warmTarget{group, encoding.GetIndexID(key.Bytes), key.Kind}, w.missCount, missRepeatShare)
}

// consider starts a pass over target if that is worthwhile, and has been for minMissCount calls.
func (w *warmer) consider(target warmTarget, minMissCount int, repeatShare uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	state, coldKeyCount := w.states[target], target.group.coldKeyCount.Load()
	if state == nil {
		state = &warmState{}
		w.states[target] = state
	}
	if state.isRunning || coldKeyCount-state.coldKeyCount <= state.keyCount/repeatShare || w.ctx.Err() != nil {
		return
	}
	if state.missCount++; state.missCount < minMissCount {
		return
	}
	*state = warmState{isRunning: true, coldKeyCount: coldKeyCount}
	w.passes.Go(func() {
		keyCount := w.runPass(target)
		w.mutex.Lock()
		defer w.mutex.Unlock()
		state.isRunning, state.keyCount = false, keyCount
	})
}

// runPass returns the number of keys that it read.
func (w *warmer) runPass(target warmTarget) uint64 {
	if w.slots.Acquire(w.ctx, 1) != nil {
		return 0
	}
	defer w.slots.Release(1)
	reader := w.engine.NewReader()
	start, pacer := encoding.AppendIndexID(nil, target.indexID), w.engine.db.NewTaskPacer()
	for attempt := 1; start != nil && w.ctx.Err() == nil; attempt++ {
		// A load would invalidate what the pass caches.
		for w.engine.db.IsOnlyLoading() && w.ctx.Err() == nil {
			time.Sleep(loadPollInterval)
		}
		w.engine.cache.Populate()
		next := reader.stageIndex(target, start, warmStepKeys)
		reader.closeCursor()
		if reader.publishStaged() || attempt == maxWarmAttempts {
			start, attempt = next, 0
		}
		pacer.PauseIfDue()
	}
	return uint64(reader.Statistics.KeyCount)
}

// stageIndex stages about keyLimit keys of target from start, which is not inside a window. It returns
// the next start, or nil at the end of the index or of the unused room.
func (r *Reader) stageIndex(target warmTarget, start []byte, keyLimit int) (next []byte) {
	r.lock()
	r.refreshView(target.group)
	hasRoom := r.engine.cache.HasUnusedRoom()
	if r.useDisk(target.group); !hasRoom {
		return nil
	}
	f, keyCount := &r.filler, 0
	stage := func(key []byte, timestamp uint64, body []byte) {
		name := rowcache.BuildKey(0, target.kind, key)
		r.stage(target.group, &name, timestamp, body)
	}
	var prefix []byte
	var timestamp uint64
	finishWindow := func() {
		if f.builder.Len() > 0 {
			f.window = f.builder.AppendWindow(f.window[:0], rowcache.IsWhole, false)
			stage(prefix, timestamp, f.window)
		}
		f.builder.Reset()
	}
	f.builder.Reset()
	end := encoding.AppendKeyEnd(encoding.AppendIndexID(nil, target.indexID))
	r.merged.Scan(start, end, disk.MaxTimestamp, false, func(version layout.Entry) bool {
		keyCount++
		if target.kind == rowcache.KindPoint || !bytes.Equal(getPrefix(version.Key), prefix) {
			if finishWindow(); keyCount > keyLimit {
				// A window must be read from the start of its prefix: a smaller key may be added meanwhile.
				if next = bytes.Clone(version.Key); target.kind == rowcache.KindSpan {
					next = getPrefix(next)
				}
				return false
			}
			prefix, timestamp = append(prefix[:0], getPrefix(version.Key)...), 0
		}
		timestamp = max(timestamp, version.Timestamp)
		switch value, exists := version.Value, version.IsLive; {
		case !exists:
		case target.kind == rowcache.KindPoint:
			stage(version.Key, version.Timestamp, f.encodePoint(version))
		case !f.builder.Add(version.Key, value, rowcache.MaxBodyBytes):
			// Only a query can tell which end of a large prefix to cache.
			f.builder.Reset()
			next = encoding.AppendKeyEnd(prefix)
			return false
		}
		return true
	})
	finishWindow()
	r.Statistics.KeyCount += keyCount
	return next
}

// Close stops the engine's background work. No Reader may be in use.
func (e *Engine) Close() {
	e.warmer.mutex.Lock()
	e.warmer.cancel()
	e.warmer.mutex.Unlock()
	e.warmer.passes.Wait()
}
