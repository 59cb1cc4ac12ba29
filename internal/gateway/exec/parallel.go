package exec

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
)

const (
	// A morsel ends at maxMorselRowCount rows, or when it has the bytes of a chunk of its worker's output.
	maxMorselRowCount = 4096
	morselsPerWorker  = 2
	maxWorkerCount    = 8
	// minWorkerBytes is the least memory in which a worker makes efficient requests.
	minWorkerBytes = 1 << 20
	// A section that waits for more than maxSerialWaitShare of its time needs its memory for read-ahead, and not for more goroutines.
	// That also applies to the whole query so far, since a deep window can take the rows between two checks without a wait.
	maxSerialWaitShare = 0.6
	// The share means nothing before the query has run for minObservedWaitCount times its longest wait.
	minObservedWaitCount = 16
	// Workers are judged after minObservedMorselCount morsels each.
	minObservedMorselCount = 4
)

// morsel is a sequence of input rows that one worker runs through a section.
type morsel struct {
	input    packedRows
	rowCount int
	// output is closed after err and the worker's times are set.
	output                chan packedRows
	err                   error
	computeTime, waitTime time.Duration
	// emittedCount is the number of its output rows that the section has emitted.
	emittedCount int
}

// packedRows has each row as one packed value, which is an array of its slots.
type packedRows []byte

func (r *packedRows) appendRow(row []types.Datum, slots []int, scratch *[]byte) {
	*scratch = appendPackedSlots((*scratch)[:0], row, slots)
	*r = types.NewBytes(*scratch).AppendPacked(*r)
}

func (r *packedRows) takeRow(row []types.Datum, slots []int) {
	packed, end := types.ReadPacked(*r, 0)
	types.UnpackInto(row, slots, *r, end-len(packed.Bytes()))
	*r = (*r)[end:]
}

// parallelBegin is the input of the stages of a section that run in the query's goroutine. It ends that input once it has started
// workers. If they have to give their memory up, it repeats the rows that they have not finished.
type parallelBegin struct {
	input       bufferedInput
	query       *Query
	section     *section
	account     *account
	inputDemand demand
	// sharedTables are those that workers probe. They stay until the section closes, since its own stages may have to repeat the workers' rows.
	sharedTables map[*stage]*hashTable
	parallelState
}

type parallelState struct {
	// Workers are considered after checkRowCount rows, by the waits since lastCheckTime.
	rowCount, checkRowCount     int
	lastCheckTime, lastWaitTime time.Duration
	workers                     *workerGroup
	// morsels has the unfinished input in order, and then unsent the rows for the next morsel.
	morsels     []*morsel
	unsent      packedRows
	unsentCount int
	scratch     []byte
}

// open leaves the input to parallelEnd, since the stages can be opened twice.
func (b *parallelBegin) open(input demand) { b.inputDemand = input }
func (b *parallelBegin) close()            {}

func (b *parallelBegin) next(isRequired bool) (event, error) {
	switch {
	case len(b.unsent) > 0:
		b.unsent.takeRow(b.query.row, b.section.stages[0].liveSlots)
		return eventRow, nil
	case b.input.isEnded:
		return eventQueryEnd, b.input.err
	case b.rowCount == b.checkRowCount && b.tryStartWorkers():
		return eventQueryEnd, nil
	}
	e := b.input.take(isRequired)
	if e == eventRow {
		b.rowCount++
	}
	return e, b.input.err
}

func (b *parallelBegin) skipGroup(int) {}

func (b *parallelBegin) tryStartWorkers() bool {
	q, now := b.query, time.Since(clockOrigin)
	isBusy := b.lastCheckTime > 0 && float64(q.waitTime-b.lastWaitTime) < maxSerialWaitShare*float64(now-b.lastCheckTime) &&
		!q.hasWaitedFor(maxSerialWaitShare) && now-q.firstWaitStart >= minObservedWaitCount*q.longestWait
	b.checkRowCount += q.getMinBulkRowCount()
	b.lastCheckTime, b.lastWaitTime = now, q.waitTime
	if !isBusy && q.options.MaxBatchRows == 0 || !q.mayStartBulkWork() || !q.storage.IsShareable() || !q.gainsFromWorkers(b.section.stages) {
		return false
	}
	if b.account == nil {
		b.account = q.newAccount(b.section.stages[0], memoryForRows)
	}
	if b.workers = q.startWorkers(b.section, b.account); b.workers == nil {
		return false
	}
	b.sharedTables, _ = q.listHashTables(b.section.stages)
	for _, table := range b.sharedTables {
		table.userCount++
	}
	return true
}

func (b *parallelBegin) releaseTables() {
	for _, table := range b.sharedTables {
		table.removeUser()
	}
	b.sharedTables = nil
}

// stopWorkers keeps the unfinished input in unsent, and returns how many of its output rows have been emitted.
func (b *parallelBegin) stopWorkers() (emittedCount int) {
	b.workers.stop()
	var unfinished packedRows
	for _, m := range b.morsels {
		unfinished = append(unfinished, m.input...)
		emittedCount += m.emittedCount
	}
	b.parallelState = parallelState{checkRowCount: -1, unsent: append(unfinished, b.unsent...)}
	return emittedCount
}

// parallelEnd emits the rows of the section's own stages, and then those of the morsels in order.
type parallelEnd struct {
	*parallelBegin
	local pipeline
	// isLocalInputCut reports that the stages' input has ended for workers that have since been stopped.
	isLocalInputCut bool
	// chunk has the next output rows of the first morsel.
	chunk packedRows
	// skipCount is the number of the stages' next rows that workers have already produced.
	skipCount int
}

func (p *parallelEnd) open(output demand) {
	p.parallelState = parallelState{checkRowCount: -1}
	if output == (demand{}) {
		p.checkRowCount = p.query.getMinBulkRowCount()
	}
	p.local.open(output)
	p.input.open(p.inputDemand)
}

func (p *parallelEnd) next(isRequired bool) (event, error) {
	for {
		if !p.local.isOpen && p.workers == nil {
			p.local.open(demand{})
		}
		if !p.local.isOpen {
			if e, err := p.nextFromWorkers(isRequired); p.workers != nil {
				return e, err
			}
			continue
		}
		switch e, err := p.local.root.next(isRequired); {
		case err == nil && e == eventRow && p.skipCount > 0:
			p.skipCount--
		case err == nil && e == eventQueryEnd && (p.workers != nil || p.isLocalInputCut):
			p.isLocalInputCut = false
			p.local.close()
			p.query.budget.releaseUnusedCapacity()
			if p.workers != nil && !p.workers.tryReserve() {
				p.returnToLocalStages()
			}
		default:
			return e, err
		}
	}
}

// nextFromWorkers returns no meaningful event if the workers are stopped during the call.
func (p *parallelEnd) nextFromWorkers(isRequired bool) (event, error) {
	q := p.query
	for len(p.chunk) == 0 {
		if !p.workers.isLatencyBound() {
			p.sendMorsels(isRequired)
		} else if len(p.morsels) == 0 {
			p.returnToLocalStages()
			return eventPending, nil
		}
		switch {
		case len(p.morsels) == 0 && p.input.isEnded:
			return eventQueryEnd, p.input.err
		case len(p.morsels) == 0:
			return eventPending, nil
		}
		first, isOpen := p.morsels[0], true
		select {
		case p.chunk, isOpen = <-first.output:
		default:
			if !isRequired {
				return eventPending, nil
			}
			if err := q.observeWait(func() error {
				select {
				case p.chunk, isOpen = <-first.output:
					return nil
				case <-q.ctx.Done():
					return context.Cause(q.ctx)
				}
			}); err != nil {
				return eventPending, err
			}
		}
		switch {
		case isOpen:
		case first.err == nil:
			p.workers.recordMorsel(first)
			p.morsels = slices.Delete(p.morsels, 0, 1)
		case isResourceExhausted(first.err):
			p.returnToLocalStages()
			return eventPending, nil
		default:
			return eventPending, first.err
		}
	}
	p.morsels[0].emittedCount++
	p.chunk.takeRow(q.row, p.section.outputSlots)
	return eventRow, q.countWork()
}

func isResourceExhausted(err error) bool {
	return sqlerror.HasCode(err, pgerrcode.OutOfMemory) || sqlerror.HasCode(err, pgerrcode.ConfigurationLimitExceeded)
}

// sendMorsels takes input until that is pending, or the workers have enough.
func (p *parallelEnd) sendMorsels(isRequired bool) {
	for w := p.workers; p.workers != nil && !p.input.isEnded && len(p.morsels) < cap(w.morsels); {
		switch p.input.take(isRequired && len(p.morsels) == 0) {
		case eventPending:
			return
		case eventRow:
			p.unsent.appendRow(p.query.row, p.section.stages[0].liveSlots, &p.scratch)
			p.unsentCount++
		}
		if len(p.scratch) > w.chunkBytes {
			p.returnToLocalStages()
		}
		if p.workers != nil && p.unsentCount > 0 && (p.input.isEnded || p.unsentCount >= w.getMorselRowCount() || len(p.unsent) >= w.chunkBytes) {
			m := &morsel{input: p.unsent, rowCount: p.unsentCount, output: make(chan packedRows, chunksPerMorsel)}
			p.morsels, p.unsent, p.unsentCount = append(p.morsels, m), make(packedRows, 0, len(p.unsent)), 0
			w.morsels <- m
		}
	}
}

// returnToLocalStages stops the workers for the rest of the execution.
func (p *parallelEnd) returnToLocalStages() {
	if p.workers != nil {
		p.skipCount, p.chunk, p.isLocalInputCut = p.stopWorkers(), nil, p.local.isOpen
	}
}

func (p *parallelEnd) skipGroup(depth int) {
	p.returnToLocalStages()
	p.unsent, p.skipCount, p.checkRowCount = nil, 0, -1
	p.input.skipToEnd()
	if p.local.isOpen {
		p.local.root.skipGroup(depth)
	}
}

func (p *parallelEnd) discardReadAhead() { p.local.discardReadAhead() }

func (p *parallelEnd) close() {
	p.returnToLocalStages()
	p.local.close()
	p.releaseTables()
	p.parallelState, p.skipCount, p.isLocalInputCut = parallelState{}, 0, false
}
