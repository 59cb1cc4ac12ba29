package transaction

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/base/machine"
)

// writeInterval is the latency that a prepare may pay for sharing a round of replication. Commits leave half an interval after prepares.
const writeInterval = 10 * time.Millisecond

// From minBurstWriteCount writes in flight, a round wakes enough sessions to occupy further processors.
const minBurstWriteCount = 150

// writePacer keeps the rounds of a few writes from taking the CPU of many reads. A round of replication costs as much as
// several pages, whatever its size. So while the gateway mostly reads, overlapping writes wait for a multiple of writeInterval
// on the wall clock, which also aligns them with those of other gateways. See journal/decisions/commit-rounds.md.
type writePacer struct {
	// fixedInterval, unless 0, holds every write until a multiple of it. A negative one holds none.
	fixedInterval time.Duration
	isReadMostly  func() bool
	// activeCount counts the writes that are held or in flight.
	activeCount atomic.Int32

	mutex sync.Mutex
	held  [phaseCount]*heldWrites
}

type heldWrites struct {
	enqueues []func()
	enqueued chan struct{}
}

// beginWrite returns once enqueue has run, on any goroutine, and so have those of all writes that were held with it.
// The caller must call endWrite when it has its answer.
func (p *writePacer) beginWrite(phase writePhase, enqueue func()) {
	activeCount := p.activeCount.Add(1)
	if activeCount >= minBurstWriteCount && !p.isReadMostly() {
		machine.RequestSpareProcessors()
	}
	if p.fixedInterval < 0 || p.fixedInterval == 0 && (activeCount == 1 || !p.isReadMostly()) {
		enqueue()
		return
	}
	p.mutex.Lock()
	if p.held[phase] == nil {
		p.held[phase] = &heldWrites{enqueued: make(chan struct{})}
		interval := cmp.Or(p.fixedInterval, writeInterval)
		elapsed := (time.Duration(time.Now().UnixNano()) + time.Duration(phase)*interval/2) % interval
		time.AfterFunc(interval-elapsed, func() { p.releaseWrites(phase) })
	}
	held := p.held[phase]
	held.enqueues = append(held.enqueues, enqueue)
	p.mutex.Unlock()
	<-held.enqueued
}

// isPacing reports whether a further write would be held.
func (p *writePacer) isPacing() bool {
	return p.fixedInterval > 0 || p.fixedInterval == 0 && p.activeCount.Load() > 0 && p.isReadMostly()
}

func (p *writePacer) endWrite() { p.activeCount.Add(-1) }

func (p *writePacer) releaseWrites(phase writePhase) {
	p.mutex.Lock()
	held := p.held[phase]
	p.held[phase] = nil
	p.mutex.Unlock()
	for _, enqueue := range held.enqueues {
		enqueue()
	}
	close(held.enqueued)
}
