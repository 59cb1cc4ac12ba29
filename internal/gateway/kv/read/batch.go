package read

import (
	"math/bits"
	"sync"
	"time"
	"unsafe"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/invariant"
	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/kv/dispatch"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

const (
	// Batches are pooled by the bit length of their item count, so that a small batch never holds the
	// slices of a large one, which its query's budget would not count.
	batchClassCount = 15
	// maxPooledKeyBytes is the key capacity per item above which a batch is not pooled.
	maxPooledKeyBytes = 256
	// longScanKeyCount is the number of keys examined at one snapshot from which spans are bulk traffic.
	longScanKeyCount = 4000
	// longScanServiceTime is the work after which a store ends a page request.
	longScanServiceTime = 10 * time.Millisecond
)

// Options apply to every item of a batch.
type Options struct {
	Reverse bool
	// Program is a pushdown program, or empty. Start copies it.
	Program []byte
	// MaxBytes caps all replies together. The only item of a batch may use all of it.
	MaxBytes int
	// SpanKeyLimit, unless 0, caps the keys that a store examines for each span.
	SpanKeyLimit int
	// Bulk sends the batch on connections that do not delay page queries.
	Bulk bool
	// IsCallerBusy lets another goroutine send a large bulk batch, which costs more CPU time in all.
	IsCallerBusy bool
	// SpreadNumber, unless 0, picks the replica in any zone, so that batches with consecutive numbers run in parallel.
	SpreadNumber int
}

// Status says whether an item has more to read.
type Status uint8

const (
	// Complete means that nothing of the item is left.
	Complete Status = iota
	// Resume means that the result is partial or empty: a range boundary or a limit intervened.
	Resume
)

// Result is the outcome of one item. Its slices are valid until the batch is released.
type Result struct {
	Status Status
	// Found reports that a point's key exists, even if the program filtered it out.
	Found    bool
	Filtered bool
	// Data is a point's value, or a span's entries in scan order for readwire.NextEntry.
	Data []byte
	// ResumeKey is a span's new start, or its new exclusive end in reverse. Empty means no progress.
	ResumeKey []byte
	// NeededBytes is the size of an entry that did not fit, or 0.
	NeededBytes int
}

// Stats counts the work of a batch.
type Stats struct {
	KeysRead, Requests, StoresTouched, Hedges, Retries, CacheHits int
}

// item is one point or span with its result. It is compact, because it has left the CPU cache by the
// time that the replies arrive.
type item struct {
	// prefixHash is set if one key prefix covers the item, since commits report prefixes. Otherwise it is 0.
	prefixHash uint64
	data       *byte
	dataLength int32
	// resumeNumber is 1 + the index of the item's entry in Batch.resumes, or 0 if it is complete.
	resumeNumber int32
	// The start key is keys[startOffset:endOffset], and a span's end key follows it up to limitOffset.
	startOffset, endOffset, limitOffset    int32
	rowLimit                               int32
	isSpan, isSettled, isFound, isFiltered bool
	// isHot admits the result to the cache.
	isHot bool
	// inFlightCount is the number of unanswered requests that include the item.
	inFlightCount uint8
	// tried holds the replicas that were asked since the last backoff.
	tried route.ReplicaSet
}

// resumePoint is the part of a Result that only an incomplete item has.
type resumePoint struct {
	key         []byte
	neededBytes int
}

type batchState uint8

const (
	batchBuilding batchState = iota
	// batchDeferred cannot be checked against later commits, so it waits for a tentative snapshot to be confirmed.
	batchDeferred
	// batchAwaitingFlush overlaps writes that the stores lack, and batchAwaitingLock locks its row. Reader.Wait continues both.
	batchAwaitingFlush
	batchAwaitingLock
	batchReading
	// batchValidating waits for the confirmation that the transaction's own writes still existed.
	batchValidating
	batchDone
)

// Batch is a set of points and spans that are read in parallel. Apart from its first
// send, other goroutines touch only its inbox.
type Batch struct {
	inbox dispatch.Inbox
	batchFields
}

// batchFields is the part of a Batch that belongs to the reader's goroutine.
type batchFields struct {
	reader    *Reader
	state     batchState
	options   Options
	err       error
	stats     Stats
	timestamp uint64
	// programHash identifies the options in the cache.
	programHash uint64
	// ownWrites is the transaction whose finished statements the batch sees, or nil.
	ownWrites     Transaction
	transactionID uint64
	sequence      uint32
	// validationError is written before dispatch.EventValidated is delivered.
	validationError *error
	// backgroundSend is nil unless trySendInBackground has taken the batch.
	backgroundSend chan struct{}
	// isExpensive is the reader's hasHitWorkLimit at Start.
	isExpensive bool

	keys    []byte
	items   []item
	resumes []resumePoint
	// unsettledCount items have no result yet, and the results of the others hold dataBytes.
	unsettledCount, dataBytes int

	requests   []request
	members    []member
	boundaries [][]byte
	eventRuns  [][]byte

	// unsent lists the unsettled items that no request covers. They are sent at retryTime, if it is set.
	unsent    []int32
	retryTime monotonic.Instant
	backoff   wait.Backoff
	// backoffCount and firstFailureTime describe the retries since an item was last settled.
	backoffCount     int
	firstFailureTime monotonic.Instant
	// refusedCount requests were refused since the last retry, the last one by refusingGroupID.
	refusedCount    int
	refusingGroupID uint32
	isOverloaded    bool
}

var batchPools [batchClassCount]sync.Pool

func getBatchClass(itemCount int) int { return bits.Len(uint(max(itemCount, 4) - 1)) }

// NewBatch returns an empty batch. itemCount, the number of items that it will get, sizes its memory.
func (r *Reader) NewBatch(itemCount int) *Batch {
	var b *Batch
	class := getBatchClass(itemCount)
	if class < batchClassCount {
		b, _ = batchPools[class].Get().(*Batch)
		itemCount = 1 << class
	}
	if b == nil {
		b = &Batch{batchFields: batchFields{items: make([]item, 0, itemCount), members: make([]member, 0, itemCount)}}
	}
	b.reader = r
	return b
}

// truncateKey returns a key that a store accepts, and that compares with every stored key as key does.
func truncateKey(key []byte) []byte { return key[:min(len(key), storepb.MaxKeyBytes+1)] }

// AddPoint adds a copy of key.
func (b *Batch) AddPoint(key []byte) {
	startOffset := int32(len(b.keys))
	b.keys = append(b.keys, truncateKey(key)...)
	// Filling the new element avoids building and copying a temporary.
	b.items = append(b.items, item{})
	added := &b.items[len(b.items)-1]
	added.startOffset, added.endOffset = startOffset, int32(len(b.keys))
}

// AddSpan adds a copy of [start, end), which lies within one index. rowLimit 0 means none.
func (b *Batch) AddSpan(start, end []byte, rowLimit int) {
	b.AddPoint(start)
	b.keys = append(b.keys, truncateKey(end)...)
	added := &b.items[len(b.items)-1]
	added.isSpan = true
	added.limitOffset = int32(len(b.keys))
	added.rowLimit = int32(min(rowLimit, 1<<30))
}

// GetItem returns the bounds of item index. end is nil for a point.
func (b *Batch) GetItem(index int) (start, end []byte) { return b.getBounds(&b.items[index]) }

func (b *Batch) getBounds(it *item) (start, end []byte) {
	if it.isSpan {
		end = b.keys[it.endOffset:it.limitOffset:it.limitOffset]
	}
	return b.keys[it.startOffset:it.endOffset:it.endOffset], end
}

// Start sends the requests. It never blocks.
func (b *Batch) Start(options Options) {
	options.Program = append(b.options.Program[:0], options.Program...)
	// A selective scan returns few bytes for much work. It would delay pages and look like a slow store.
	options.Bulk = options.Bulk || b.reader.hasHitWorkLimit && len(options.Program) > 0 ||
		b.reader.examinedKeyCount > longScanKeyCount && len(b.items) > 0 && b.items[0].isSpan
	b.options = options
	b.isExpensive = b.reader.hasHitWorkLimit
	b.unsettledCount = len(b.items)
	b.reader.activeBatches = append(b.reader.activeBatches, b)
	b.reader.access.addBatch(b)
	if t := b.reader.transaction; t != nil {
		if b.state = b.readFromTransaction(t); b.state != batchDeferred {
			return
		}
	}
	b.startUnsettled()
}

// startUnsettled reads the items that the transaction has not answered.
func (b *Batch) startUnsettled() {
	b.state = batchDeferred
	if b.unsettledCount == 0 {
		b.finish(nil)
		return
	}
	b.findOwnWrites()
	if b.reader.isTentative || b.getCache() != nil {
		b.hashPrefixes()
	}
	if b.reader.admitBatch(b) {
		b.startReading()
	}
}

func (b *Batch) startReading() {
	b.state, b.timestamp = batchReading, b.reader.snapshot.Timestamp
	if cache := b.getCache(); cache != nil {
		b.readCache(cache)
	}
	for index := range b.items {
		if !b.items[index].isSettled {
			b.unsent = append(b.unsent, int32(index))
		}
	}
	if b.trySendInBackground() {
		return
	}
	if len(b.unsent) > 0 {
		b.sendUnsent(attemptFirst)
	}
	b.finishIfSettled()
}

// Poll reports whether every item has a result, or the batch has failed.
func (b *Batch) Poll() (done bool, err error) {
	if b.state != batchDone {
		b.advance()
	}
	return b.state == batchDone, b.err
}

// GetResult returns the result of item index once Poll has reported success.
func (b *Batch) GetResult(index int) (result Result) {
	b.ReadResult(index, &result)
	return result
}

// ReadResult is GetResult without a copy of the result.
func (b *Batch) ReadResult(index int, result *Result) {
	it := &b.items[index]
	result.Found, result.Filtered, result.Data = it.isFound, it.isFiltered, unsafe.Slice(it.data, it.dataLength)
	result.Status, result.ResumeKey, result.NeededBytes = Complete, nil, 0
	if it.resumeNumber > 0 {
		resume := &b.resumes[it.resumeNumber-1]
		result.Status, result.ResumeKey, result.NeededBytes = Resume, resume.key, resume.neededBytes
	}
}

// settle gives an item its data, and marks it complete unless setResume follows.
func (b *Batch) settle(it *item, data []byte) {
	if invariant.Enabled {
		invariant.Check(!it.isSettled, "I12", "an item is settled twice")
		invariant.Check(len(data) == 0 || b.dataBytes+len(data) <= b.options.MaxBytes, "I14", "%d bytes exceed the reserved %d", b.dataBytes+len(data), b.options.MaxBytes)
	}
	it.isSettled = true
	it.data = unsafe.SliceData(data)
	it.dataLength = int32(len(data))
	b.unsettledCount--
	b.dataBytes += len(data)
	b.backoffCount = 0
}

func (b *Batch) setResume(it *item, key []byte, neededBytes int) {
	b.resumes = append(b.resumes, resumePoint{key, neededBytes})
	it.resumeNumber = int32(len(b.resumes))
}

// Stats returns the counters of the batch.
func (b *Batch) Stats() Stats {
	b.joinBackgroundSend()
	return b.stats
}

// Release returns the batch to the pool. It is legal at any time; late replies are dropped.
func (b *Batch) Release() {
	b.joinBackgroundSend()
	if b.state != batchBuilding && b.state != batchDone {
		b.reader.deactivate(b)
		b.inbox.Close()
	}
	b.inbox.Reset()
	class := getBatchClass(cap(b.items))
	if class >= batchClassCount || cap(b.keys) > maxPooledKeyBytes<<class {
		return
	}
	clear(b.items)
	clear(b.resumes)
	clear(b.boundaries)
	b.batchFields = batchFields{
		options: Options{Program: b.options.Program[:0]},
		keys:    b.keys[:0], items: b.items[:0], resumes: b.resumes[:0], requests: b.requests[:0],
		members: b.members[:0], boundaries: b.boundaries[:0], eventRuns: b.eventRuns[:0], unsent: b.unsent[:0],
	}
	batchPools[class].Put(b)
}

// finish ends the batch, with an error or with every item settled.
func (b *Batch) finish(err error) {
	if b.backgroundSend != nil {
		b.err = err
	} else if b.state != batchDone {
		b.state = batchDone
		b.err = err
		b.retryTime = 0
		b.reader.deactivate(b)
		b.reader.hasCompletion = true
		b.reader.examinedKeyCount += b.stats.KeysRead
		// The error may be due to the age of a tentative timestamp.
		b.reader.hasTentativeError = b.reader.hasTentativeError || err != nil
		b.inbox.Close()
	}
}
