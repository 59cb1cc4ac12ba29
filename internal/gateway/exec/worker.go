package exec

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"
	"golang.org/x/sync/semaphore"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

const (
	// A morsel can hold chunksPerMorsel chunks of output, which have 1/chunksPerWorkerBudget of a worker's memory each.
	// With their input, the morsels of a worker take a third of that.
	chunksPerMorsel, chunksPerWorkerBudget = 6, 48
)

// WorkerPool bounds the goroutines that the queries of a gateway have besides their own.
type WorkerPool struct{ permits *semaphore.Weighted }

// NewWorkerPool returns a pool of workerCount goroutines.
func NewWorkerPool(workerCount int) *WorkerPool {
	return &WorkerPool{semaphore.NewWeighted(int64(workerCount))}
}

// workerGroup runs the morsels of a section. Each worker is a Query of its own, at the same snapshot, within a part of the budget.
type workerGroup struct {
	owner   *Query
	section *section
	account *account
	queries []*Query
	morsels chan *morsel
	cancel  func()
	running sync.WaitGroup
	// totalBytes is the memory of all workers.
	totalBytes, chunkBytes int
	// morselRowCount is the number of input rows whose output a morsel is expected to hold.
	morselRowCount atomic.Int64
	// computeTime and waitTime sum those of finishedCount morsels. They belong to the owner's goroutine.
	computeTime, waitTime time.Duration
	finishedCount         int
}

func (g *workerGroup) recordMorsel(m *morsel) {
	g.computeTime += m.computeTime
	g.waitTime += m.waitTime
	g.finishedCount++
}

// isLatencyBound reports whether all workers together compute for a smaller share of the time than the query did before it
// started them. Its own stages then do better, since they read further ahead. Workers that MaxBatchRows has forced are exempt.
func (g *workerGroup) isLatencyBound() bool {
	return g.finishedCount >= minObservedMorselCount*len(g.queries) && g.owner.options.MaxBatchRows == 0 &&
		float64(len(g.queries))*float64(g.computeTime) < (1-maxSerialWaitShare)*float64(g.computeTime+g.waitTime)
}

// listHashTables returns the tables that stages probe, by their stages. A table that no operator has needed yet is nil.
func (q *Query) listHashTables(stages []*stage) (tables map[*stage]*hashTable, hasLookup bool) {
	tables = map[*stage]*hashTable{}
	for _, s := range stages {
		if isStep[*plan.HashJoin](s) {
			tables[s], _ = q.statesByKey[s].(*hashTable)
			continue
		}
		nestedTables, hasNestedLookup := q.listHashTables(s.children)
		maps.Copy(tables, nestedTables)
		hasLookup = hasLookup || hasNestedLookup || isStep[*plan.Lookup](s)
	}
	return tables, hasLookup
}

// gainsFromWorkers reports whether workers can share the hash tables of stages, and a row costs more than handing it over.
func (q *Query) gainsFromWorkers(stages []*stage) bool {
	tables, isCostly := q.listHashTables(stages)
	for _, table := range tables {
		if table == nil || !table.isBuilt {
			return false
		}
		isCostly = isCostly || table.overflow != nil
	}
	return isCostly
}

// startWorkers returns nil if fewer than two can run. They get no morsel before tryReserve has succeeded.
func (q *Query) startWorkers(s *section, account *account) *workerGroup {
	b := &q.budget
	totalBytes := min(b.limitBytes*7/16, b.workingBytes*13/16-b.bufferedBytes)
	count := min(totalBytes/minWorkerBytes, maxWorkerCount)
	if q.options.MaxBatchRows > 0 && totalBytes > b.limitBytes/4 {
		count = 2
	}
	for count > 1 && !q.options.Workers.permits.TryAcquire(int64(count)) {
		count--
	}
	if count < 2 {
		return nil
	}
	ctx, cancel := context.WithCancel(context.Background())
	g := &workerGroup{
		owner: q, section: s, account: account, cancel: cancel, morsels: make(chan *morsel, morselsPerWorker*count),
		totalBytes: totalBytes, chunkBytes: totalBytes / count / chunksPerWorkerBudget,
	}
	for range count {
		worker := g.newWorker(totalBytes / count * 2 / 3)
		g.queries = append(g.queries, worker)
		g.running.Go(func() { g.runWorker(ctx, worker) })
	}
	return g
}

func (g *workerGroup) tryReserve() bool {
	isReserved := g.account.tryGrow(g.totalBytes)
	if isReserved {
		g.account.add(g.totalBytes)
	}
	return isReserved
}

// workerValueMemory is the expr.Memory of a worker, which leaves large values to the query's own goroutine.
type workerValueMemory int

func (m workerValueMemory) ReserveTotal(totalBytes int) error {
	if totalBytes > int(m) {
		return newBudgetError(totalBytes, int(m))
	}
	return nil
}

func (g *workerGroup) newWorker(budgetBytes int) *Query {
	q := g.owner
	worker := q.program.allocateQuery(q.profiles != nil)
	worker.storage = q.storage.clone()
	// The owner reserves the memory, so the worker's own pool refuses nothing. Its temporary file has a limit of 0.
	worker.options = Options{BudgetBytes: budgetBytes, Pool: NewMemoryPool(4 * int64(budgetBytes)), MaxBatchRows: q.options.MaxBatchRows}
	worker.context = &expr.Context{
		Environment: q.context.Environment, StatementTime: q.context.StatementTime, Parameters: q.context.Parameters, Memory: workerValueMemory(budgetBytes / 8),
	}
	worker.receivedBytes = bulkThresholdBytes + 1
	tables, _ := q.listHashTables(g.section.stages)
	for s, table := range tables {
		worker.statesByKey[s] = table.shareWith(worker)
	}
	return worker
}

// morselInput is the start of a worker's pipeline.
type morselInput struct {
	query *Query
	slots []int
	rows  packedRows
}

func (*morselInput) open(demand)   {}
func (*morselInput) skipGroup(int) {}
func (*morselInput) close()        {}

func (i *morselInput) next(bool) (event, error) {
	if len(i.rows) == 0 {
		return eventQueryEnd, nil
	}
	i.rows.takeRow(i.query.row, i.slots)
	return eventRow, nil
}

func (g *workerGroup) runWorker(ctx context.Context, worker *Query) {
	input := &morselInput{query: worker, slots: g.section.stages[0].liveSlots}
	worker.pipeline = &pipeline{root: input}
	for _, s := range g.section.stages {
		worker.pipeline.root = worker.appendOperator(worker.pipeline, worker.pipeline.root, s)
	}
	worker.budget.admittedCount = len(worker.budget.stages)
	worker.ctx, worker.context.Interrupter = ctx, expr.NewInterrupter(ctx)
	worker.context.StartCaching()
	err := worker.budget.admit(ctx, worker.options.Pool, worker.options.BudgetBytes, 0)
	for m := range g.morsels {
		if input.rows = m.input; err == nil {
			err = g.runMorsel(worker, m)
		}
		m.err = err
		close(m.output)
	}
	worker.closeOperators()
	worker.storage.End()
}

func (g *workerGroup) runMorsel(worker *Query, m *morsel) (err error) {
	// The session recovers from a panic only in its own goroutine.
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("a worker of a query panicked", "cause", cause, "stack", string(debug.Stack()))
			err = sqlerror.Newf(pgerrcode.InternalError, "internal error: %v", cause)
		}
	}()
	worker.pipeline.open(demand{})
	defer worker.pipeline.close()
	var chunk packedRows
	var scratch []byte
	var blockedTime time.Duration
	outputBytes, startTime, startWaitTime := 0, time.Now(), worker.waitTime
	for e := eventPending; e != eventQueryEnd && err == nil; {
		switch e, err = worker.pipeline.root.next(true); {
		case err != nil:
		case e == eventPending:
			err = worker.wait()
		case e == eventRow:
			if chunk == nil {
				chunk = make(packedRows, 0, g.chunkBytes)
			}
			chunk.appendRow(worker.row, g.section.outputSlots, &scratch)
			if len(scratch) > g.chunkBytes {
				return newBudgetError(len(scratch), g.chunkBytes)
			}
		}
		if len(chunk) > 0 && (len(chunk)+2*len(scratch) > g.chunkBytes || e == eventQueryEnd || err != nil) {
			sendTime := time.Now()
			select {
			case m.output <- chunk:
				blockedTime += time.Since(sendTime)
				outputBytes += len(chunk)
				chunk = nil
			case <-worker.ctx.Done():
				return context.Cause(worker.ctx)
			}
		}
	}
	m.waitTime = worker.waitTime - startWaitTime
	m.computeTime = time.Since(startTime) - m.waitTime - blockedTime
	g.morselRowCount.Store(int64(m.rowCount * (chunksPerMorsel - 1) * g.chunkBytes / (outputBytes + 1)))
	return err
}

func (g *workerGroup) getMorselRowCount() int {
	return min(max(int(g.morselRowCount.Load()), efficientChunkPositions/4), cmp.Or(g.owner.options.MaxBatchRows, maxMorselRowCount))
}

// stop ends the workers, and adds their figures to those of the owner.
func (g *workerGroup) stop() {
	q := g.owner
	g.cancel()
	close(g.morsels)
	g.running.Wait()
	g.account.releaseAll()
	q.options.Workers.permits.Release(int64(len(g.queries)))
	q.workerCount = max(q.workerCount, len(g.queries))
	q.roundTripCount += g.queries[0].roundTripCount
	for _, worker := range g.queries {
		q.keyCount += worker.keyCount
		for s, profile := range worker.profiles {
			q.getProfile(s).merge(profile)
		}
	}
}
