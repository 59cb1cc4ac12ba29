package exec

import (
	"context"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/invariant"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/spill"
)

// cancelCheckInterval is the number of units of work between two checks of the context.
const cancelCheckInterval = 256

// clockOrigin lets a wait read only the monotonic clock.
var clockOrigin = time.Now()

// Options configure one execution of a program.
type Options struct {
	// Reader has begun the snapshot that the query reads.
	Reader  *kv.Reader
	Context *expr.Context
	Pool    *MemoryPool
	// BudgetBytes limits the memory of the query.
	BudgetBytes int
	// BudgetLender, unless nil, can raise that limit for a wide row.
	BudgetLender BudgetLender
	// TempDirectory receives the rows that exceed the budget, up to TempFileLimitBytes unless that is negative.
	TempDirectory      *spill.Directory
	TempFileLimitBytes int64
	// Workers, unless nil, lets a long query read in key order, and in several goroutines.
	Workers *WorkerPool
	// MaxBatchRows limits the keys of a request and the entries of a reply. Zero is automatic.
	MaxBatchRows int
	// Analyze collects the figures that Query.GetExplanation returns.
	Analyze bool
	// OutputBytes is the size of the caller's output buffer, which counts against the budget (I14).
	OutputBytes int
	// WaitObserver may be nil.
	WaitObserver WaitObserver
}

// BudgetLender has the part of a statement's budget that its query lacks.
type BudgetLender interface {
	// TryLendBudget reports whether the query may have byteCount more bytes until the statement ends.
	TryLendBudget(byteCount int) bool
}

// WaitObserver is told when Next blocks on a read, so that the caller can flush the rows it holds.
type WaitObserver interface {
	BeginWait()
	EndWait()
}

// Query is one execution of a program. It is used by one goroutine.
type Query struct {
	program *Program
	options Options
	storage storage
	// ctx is the context of the current call of Next.
	ctx     context.Context
	context *expr.Context
	// fallback stays zero unless the plan has one.
	fallback fallbackState
	budget   budget
	file     spill.File
	// partitionStores lists those that have rows.
	partitionStores []*partitionStore
	// row is the shared row of slots.
	row      []types.Datum
	output   []types.Datum
	pipeline *pipeline
	// statesByKey has what the operators of a stage share. fetchers and states list some of it.
	statesByKey map[any]any
	fetchers    []*fetcher
	states      []stageState

	// coalescedEntries has the data of each key number of the page that is being settled, or nil.
	coalescedEntries [][]byte
	// packingBuffer receives the chunk that is being packed.
	packingBuffer []byte

	// isConcurrent is set while one of several tasks runs. hasSharedBatch reports that such a task has
	// requested a page that is not sent yet.
	isConcurrent, hasSharedBatch bool
	// passNumber counts the passes over such tasks.
	passNumber int
	// meter is that of the competing branch that is running, or nil.
	meter *keyMeter
	// awaitedPage is the last page that was found to be in flight, or nil.
	awaitedPage *page

	// keyCount is the number of keys that stores have examined, and roundTripCount the length of the longest
	// chain of pages of which each was requested after the one before had completed, other than in a sibling task.
	keyCount, roundTripCount int
	planChangeCount          int
	longestWait              time.Duration
	// spreadPartCount numbers the requests for parts of spans that take turns among the replicas.
	spreadPartCount int
	receivedBytes   int
	workCount       uint
	isEnded         bool
	// isInCall is set during Next, and stays set after a panic, which can leave any field in any state.
	isInCall bool
	err      error
	// waitTime sums the waits, of which the first began at firstWaitStart after clockOrigin.
	waitTime, firstWaitStart time.Duration
	parallelEnds             []*parallelEnd
	// workerCount is the size of the largest workerGroup so far.
	workerCount int
	// tempFileBytes is set by Close.
	tempFileBytes int
	// profiles is nil unless Options.Analyze is set.
	profiles map[*stage]*stageProfile
}

// Start admits a query. The caller must call Close on it, once.
func (p *Program) Start(ctx context.Context, options Options) (*Query, error) {
	return p.start(ctx, options, clusterStorage{options.Reader})
}

func (p *Program) start(ctx context.Context, options Options, storage storage) (*Query, error) {
	var q *Query
	if !options.Analyze {
		q, _ = p.idleQueries.Get().(*Query)
	}
	if q == nil {
		q = p.newQuery(options.Analyze)
	}
	if err := q.budget.admit(ctx, options.Pool, options.BudgetBytes, options.OutputBytes); err != nil {
		return nil, err
	}
	q.options, q.budget.lender = options, options.BudgetLender
	q.storage = storage
	q.context = options.Context
	q.receivedBytes, q.longestWait = 0, 0
	q.keyCount, q.roundTripCount, q.planChangeCount = 0, 0, 0
	q.spreadPartCount, q.workerCount = 0, 0
	q.file.Directory, q.file.LimitBytes = options.TempDirectory, options.TempFileLimitBytes
	q.waitTime = 0
	q.isEnded, q.err = false, nil
	for _, f := range q.fetchers {
		f.beginExecution()
	}
	q.context.StartCaching()
	q.pipeline.open(demand{})
	return q, nil
}

func (p *Program) allocateQuery(isAnalyzed bool) *Query {
	q := &Query{program: p, row: make([]types.Datum, p.plan.SlotCount+extraSlotCount), output: make([]types.Datum, len(p.plan.Output)), statesByKey: map[any]any{}}
	if isAnalyzed {
		q.profiles = map[*stage]*stageProfile{}
	}
	q.budget.discardReadAhead, q.budget.evictBuffers = q.discardReadAhead, q.evictBuffers
	return q
}

func (p *Program) newQuery(isAnalyzed bool) *Query {
	q := p.allocateQuery(isAnalyzed)
	q.pipeline = q.buildPipeline(&heldRow{}, p.stages)
	q.budget.admittedCount = len(q.budget.stages)
	return q
}

func (q *Query) stopWorkers() {
	for _, end := range q.parallelEnds {
		end.returnToLocalStages()
	}
}

func (q *Query) evictBuffers() error {
	q.stopWorkers()
	return q.file.EvictSorters()
}

// Next returns the next row, which is valid until the next call. It returns a nil row only after the
// last row of a complete result. An error is final. If ctx ends, the error is its cause.
func (q *Query) Next(ctx context.Context) ([]types.Datum, error) {
	if q.isInCall {
		return nil, sqlerror.New(pgerrcode.InternalError, "the query cannot continue after an internal error")
	}
	q.ctx, q.isInCall = ctx, true
	row, err := q.pullRow()
	q.isInCall = false
	return row, err
}

func (q *Query) pullRow() ([]types.Datum, error) {
	for q.err == nil && !q.isEnded {
		var e event
		e, q.err = q.pipeline.next(true)
		if q.err != nil {
			break
		}
		switch e {
		case eventRow:
			q.err = q.fillOutput()
			if q.err == nil {
				return q.output, nil
			}
		case eventPending:
			q.err = q.wait()
		default:
			q.isEnded = true
		}
	}
	return nil, q.err
}

// MarkWaitingForClient lowers the priority of the query's later reservations.
func (q *Query) MarkWaitingForClient() { q.budget.waitsForClient = true }

func (q *Query) fillOutput() error {
	row, slots, rowBytes := q.row, q.program.plan.Output, 0
	output := q.output[:len(slots)]
	for i, slot := range slots {
		value := row[slot]
		output[i] = value
		rowBytes += value.Length()
	}
	return q.context.CheckRowSize(rowBytes)
}

func (q *Query) wait() error {
	return q.observeWait(func() error { return q.storage.Wait(q.ctx) })
}

func (q *Query) observeWait(block func() error) error {
	if observer := q.options.WaitObserver; observer != nil {
		observer.BeginWait()
		defer observer.EndWait()
	}
	start := time.Since(clockOrigin)
	err := block()
	if q.isBulk() {
		wait.RestartBulkSlice(q.ctx)
	}
	duration := time.Since(clockOrigin) - start
	if q.waitTime == 0 {
		q.firstWaitStart = start
	}
	q.waitTime += duration
	q.longestWait = max(q.longestWait, duration)
	if q.profiles != nil && q.isAwaitingPage() {
		q.awaitedPage.batch.fetcher.profile.reads.WaitMilliseconds += duration.Seconds() * 1000
	}
	return err
}

// hasWaitedFor reports whether the query has spent that share of its time, or more, waiting for replies.
func (q *Query) hasWaitedFor(share float64) bool {
	return float64(q.waitTime) >= share*float64(time.Since(clockOrigin)-q.firstWaitStart)
}

func (q *Query) isAwaitingPage() bool { return q.awaitedPage != nil && q.awaitedPage.isInFlight }

func (q *Query) discardReadAhead() {
	q.pipeline.discardReadAhead()
	for _, state := range q.states {
		discardReadAheadOf(state)
	}
}

// countWork returns the cause of the context's end, but looks at the context only now and then.
func (q *Query) countWork() error {
	q.workCount++
	if q.workCount%cancelCheckInterval != 0 {
		return nil
	}
	return q.checkCanceled()
}

// isBulk reports whether the query has done far more work than a page.
func (q *Query) isBulk() bool {
	return q.receivedBytes > bulkThresholdBytes || q.keyCount > bulkThresholdKeyCount
}

// checkCanceled is also where a large query gives way to pages.
func (q *Query) checkCanceled() error {
	if q.isBulk() {
		wait.PauseBulkWork(q.ctx)
	}
	if q.ctx.Err() != nil {
		return context.Cause(q.ctx)
	}
	return nil
}

// Close abandons the reads in flight and releases the query's memory (I16). Only GetExplanation may follow,
// and only if Options.Analyze was set. It returns the number of keys that stores have examined.
func (q *Query) Close() (keyCount int) {
	q.stopWorkers()
	q.closeOperators()
	for _, store := range q.partitionStores {
		store.Close()
	}
	q.partitionStores, q.tempFileBytes = nil, int(q.file.GetSizeBytes())
	q.file.Close()
	keyCount = q.keyCount
	q.context.StopCaching()
	q.budget.close()
	isReset := !q.isInCall && q.isReset()
	if invariant.Enabled {
		invariant.Check(isReset || q.isInCall, "I16", "a closed query keeps state of its execution")
	}
	if isReset && q.profiles == nil {
		clear(q.row)
		clear(q.output)
		q.options = Options{}
		q.storage = nil
		q.ctx = nil
		q.context = nil
		q.program.idleQueries.Put(q)
	}
	return keyCount
}

// isReset reports whether the counters and flags that operators share have returned to those of a new query.
func (q *Query) isReset() bool {
	for _, state := range q.states {
		if table, isTable := state.(*hashTable); isTable && table.userCount != 0 {
			return false
		}
	}
	return q.budget.usedBytes == q.options.OutputBytes && !q.budget.isSpeculative && !q.isConcurrent && q.meter == nil
}

func (q *Query) closeOperators() {
	q.pipeline.close()
	for _, state := range q.states {
		state.close()
	}
	for _, f := range q.fetchers {
		f.endExecution()
	}
	q.coalescedEntries, q.packingBuffer, q.awaitedPage = nil, nil, nil
}
