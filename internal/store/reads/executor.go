package reads

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/pushdown"
	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/intents"
	"ordex.invalid/ordex.git/internal/store/layout"
)

// loadSampleInterval is the number of examined keys for which an executor reports one as load.
const loadSampleInterval = 509

// interruption is an error that leaves a request before its current item.
type interruption string

func (i interruption) Error() string { return string(i) }

const (
	errNeedsPages  interruption = "the request needs its page set from the device"
	errDeviceBusy  interruption = "the request must queue for the device"
	errReplyFull   interruption = "the reply has no capacity for what the device would read"
	errMayBlock    interruption = "the request needs a goroutine that may block"
	errIsLong      interruption = "the request needs a dedicated goroutine"
	errNeedsMemory interruption = "the request must wait for the memory of a large entry"
	errCancelled   interruption = "the request is cancelled"
)

func isInterruption(err error) bool {
	_, isInterrupted := errors.AsType[interruption](err)
	return isInterrupted
}

// These errors end one attempt at an item.
var (
	errViewReplaced = errors.New("the view has been replaced")
	errUnreadable   = errors.New("a file or the delta cannot be read")
)

// Storage is what requests read.
type Storage struct {
	Source Source
	DB     *disk.DB
	Caches
}

// executor advances requests without allocating. It is not safe for concurrent use. Consecutive requests
// share a view and a delta cursor until releaseViews.
type executor struct {
	*Storage
	scheduling scheduling
	statistics statistics

	request      *request
	item         readwire.Item
	evaluator    pushdown.Evaluator
	overlay      intents.Overlay
	pages        pageLoader
	lookahead    lookahead
	span         spanWriter
	merged       layout.Cursor
	deleted      deletedRun
	cached       cachedRow
	spanRecorder spanRecorder
	// prepared belongs to the current item and those after it, and is part of preparedBuffer.
	prepared       []preparedItem
	preparedBuffer [lookaheadCount]preparedItem
	// firstBlockKeyCount is raised by tests, to compare blocks with rows.
	firstBlockKeyCount int

	// view is nil or belongs to the group viewGroupID.
	view        View
	viewGroupID uint32
	delta       disk.Cursor
	// deltaChangeCount dates delta.
	deltaChangeCount uint64
	// sampleCountdown is the number of keys before the next load sample. sampledKey is that key, if the current span has reached it.
	sampleCountdown int
	sampledKey      []byte
}

func newExecutor(storage *Storage) *executor {
	e := &executor{Storage: storage, firstBlockKeyCount: defaultFirstBlockKeyCount, sampleCountdown: rand.IntN(loadSampleInterval)}
	e.pages.executor = e
	e.span.executor = e
	e.spanRecorder.pages = (*residentPages)(e)
	e.evaluator.Interrupter = &e.scheduling
	e.delta.AdmitValue = e.scheduling.admitSize
	return e
}

// advance completes the reply of r, or returns the error that has suspended or cancelled it.
func (e *executor) advance(r *request) error {
	e.request = r
	e.overlay.Viewer = intents.Viewer{Header: &r.header, Request: &r.items}
	e.scheduling.startRequest()
	e.prepared = nil
	r.pages.verifyPages(e.PageCache)
	defer e.pages.unloadPage()
	// The sorted lists of a program take several times its size.
	if err := e.scheduling.admitSize(len(r.header.Program)); err != nil {
		return err
	}
	programError := e.evaluator.Load(r.header.Program)
	for {
		items, budget := r.items, r.budget
		if !r.items.Next(&e.item) {
			readwire.SetKeysRead(r.reply, r.budget.examinedKeyCount)
			return r.items.Err()
		}
		e.advancePreparedItems()
		e.sampledKey = e.sampledKey[:0]
		e.pages.hasNewDevicePage = false
		err := e.readItem(programError)
		if err == nil {
			r.suspensionCount = 0
			e.countItem(r.budget.examinedKeyCount - budget.examinedKeyCount)
			continue
		}
		r.budget = budget
		if refusal := e.getDeltaInterruption(); refusal != nil {
			e.closeDelta()
			// The next attempt verifies the planned pages, so the device must read them first.
			if !errors.Is(err, errNeedsPages) {
				err = refusal
			}
		}
		if errors.Is(err, errUnreadable) {
			r.appendCode(readwire.Unavailable)
			continue
		}
		if errors.Is(err, errReplyFull) {
			r.reply = readwire.AppendResult(r.reply, &readwire.Result{Code: readwire.Resume, NeededBytes: e.pages.expectedEntrySize})
			continue
		}
		r.items = items
		if !errors.Is(err, errViewReplaced) {
			return err
		}
		e.closeDelta()
		e.prepared = nil
	}
}

func (e *executor) countItem(keyCount int) {
	e.statistics.itemCount++
	e.statistics.keyCount += keyCount
	e.sampleCountdown -= keyCount
	if e.sampleCountdown >= 0 {
		return
	}
	// A point has one key, and the keys of a cached span share their first column.
	key := e.item.Start
	if len(e.sampledKey) > 0 {
		key = e.sampledKey
	}
	sampledCount := (loadSampleInterval - 1 - e.sampleCountdown) / loadSampleInterval * loadSampleInterval
	e.sampleCountdown += sampledCount
	e.Source.RecordReads(e.request.items.Group.ID, key, uint64(sampledCount))
}

// readItem appends the result of the current item, unless it returns an error.
func (e *executor) readItem(programError error) error {
	r, item := e.request, &e.item
	switch {
	case programError != nil:
		r.appendFailure(programError)
	case !hasValidKeys(item):
		r.appendFailure(fmt.Errorf("key of %d or %d bytes is outside the limits of %d to %d",
			len(item.Start), len(item.End), encoding.IndexIDLength, disk.MaxKeyBytes))
	case r.budget.keyCount <= 0:
		r.appendCode(readwire.Resume)
	default:
		return e.readValidItem()
	}
	return nil
}

func hasValidKeys(item *readwire.Item) bool {
	return len(item.Start) >= encoding.IndexIDLength && max(len(item.Start), len(item.End)) <= disk.MaxKeyBytes
}

func (e *executor) readValidItem() error {
	r := e.request
	code := e.checkGroup()
	switch {
	case code != readwire.Complete:
		r.appendCode(code)
	case e.item.End == nil:
		return e.readPoint()
	case bytes.Compare(e.item.Start, e.item.End) < 0:
		return e.readSpan()
	default:
		r.reply = readwire.AppendComplete(r.reply, nil)
	}
	return nil
}

// selectView makes the current view of a group the executor's, and reports whether there is one.
func (e *executor) selectView(groupID uint32) bool {
	if e.view != nil && (e.viewGroupID != groupID || !e.view.IsCurrent()) {
		e.view.Release()
		e.view = nil
	}
	if e.view == nil {
		e.view, e.viewGroupID = e.Source.AcquireReadView(groupID), groupID
	}
	return e.view != nil
}

// checkGroup selects the view of the current item, and returns Complete or the reason to refuse the item (I3).
func (e *executor) checkGroup() readwire.Code {
	r := e.request
	group := &r.items.Group
	if !e.selectView(group.ID) {
		return readwire.Unavailable
	}
	code, isLagging := e.view.CheckRead(&r.header, group)
	if isLagging && !slices.Contains(r.conditions.Lagging, *group) {
		r.conditions.Lagging = append(r.conditions.Lagging, *group)
	}
	return code
}

// collectIntents fills the overlay, which has been reset to the current item.
func (e *executor) collectIntents() error {
	table, conditions := e.view.GetIntents(), &e.request.conditions
	e.overlay.Undecided, e.overlay.SkippedFields = conditions.Undecided, e.evaluator.GetSkippedFields()
	if e.overlay.CollectFromMemory(table, e.request.budget.keyCount) {
		if !e.scheduling.mayBlock {
			return errMayBlock
		}
		// The cursor must predate the collection from memory. Repeating that costs less than a cursor for every request.
		e.refreshDelta()
		e.overlay.Reset(&e.item)
		if e.overlay.CollectFromMemory(table, e.request.budget.keyCount) {
			e.overlay.CollectFromDisk(table, &e.delta, e.view.GetDeltaSpace())
		}
	}
	if e.overlay.MayOverlapSpilled {
		e.statistics.spilledItemCount++
	}
	conditions.Undecided = e.overlay.Undecided
	if err := e.getDeltaInterruption(); err != nil || !e.overlay.NeedsVersions {
		return err
	}
	return e.applyOwnUpdates()
}

// applyOwnUpdates reads the rows that the request's transaction has an escrow update of, and that have a version above its timestamp.
func (e *executor) applyOwnUpdates() error {
	if !e.scheduling.mayBlock {
		return errMayBlock
	}
	e.refreshDelta()
	var versions layout.Cursor
	versions.Reset(e.view.GetList(), &e.delta, e.view.GetDeltaSpace())
	e.overlay.ApplyOwnUpdates(func(key []byte) []byte { return versions.Get(key, e.request.header.Timestamp).Value })
	if versions.Err() != nil {
		return errUnreadable
	}
	return nil
}

// getDeltaInterruption returns the reason for which the open delta cursor was refused the memory of a wide value, or nil.
func (e *executor) getDeltaInterruption() error {
	if err := e.delta.Err(); err != nil && isInterruption(err) {
		return err
	}
	return nil
}

// refreshDelta makes the delta cursor at least as new as the published state of the view's group.
func (e *executor) refreshDelta() {
	if !e.delta.IsOpen() || e.view.HasChangedSince(e.deltaChangeCount) {
		e.closeDelta()
		e.deltaChangeCount = e.Source.GetChangeCount()
		e.delta.Open(e.DB, disk.ReadView)
	}
}

// confirmView follows the collection of intents and the probe of the delta filter, whose result is usesDelta.
func (e *executor) confirmView(usesDelta bool) error {
	if usesDelta {
		if !e.mayReadDelta() {
			return errMayBlock
		}
		e.refreshDelta()
		e.statistics.deltaItemCount++
		e.scheduling.work += deltaSeekCost
	}
	if !e.view.IsCurrent() {
		return errViewReplaced
	}
	return nil
}

func (e *executor) mayReadDelta() bool {
	return e.scheduling.mayBlock || !e.scheduling.isDeltaSlow && !e.isDeltaSlow()
}

// isDeltaSlow reports whether Pebble has waited for files since the statistics were reset.
func (e *executor) isDeltaSlow() bool {
	return e.statistics.deltaReadTime+e.delta.GetReadTime() > maxDeltaReadTime
}

func (e *executor) closeDelta() {
	e.statistics.deltaReadTime += e.delta.GetReadTime()
	e.delta.Reset()
}

// releaseViews must precede any idle period, since views and cursors pin files and memtables.
func (e *executor) releaseViews() {
	e.closeDelta()
	if e.view != nil {
		e.view.Release()
		e.view = nil
	}
}
