package transaction

import (
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/base/wait"
)

// unqueuedLatencyFactor times the least latency of a phase covers a distant leader, and the round of replication before the write's own.
const unqueuedLatencyFactor = 3

// pacingAllowance covers the mean wait in writePacer, and the processing of the batch that it collects.
const pacingAllowance = writeInterval

type writePhase int

const (
	phasePrepare writePhase = iota
	phaseCommit
	phaseCount
)

// writeLatencies separates the queueing of small prepares and commits from the latency that the network, the disks and pacing explain.
type writeLatencies struct {
	// minLatencies has the least time.Duration of each phase, or 0.
	minLatencies [phaseCount]atomic.Int64
	waits        wait.Meter
}

// record follows a write that was logged, and has waited for no lock.
func (l *writeLatencies) record(phase writePhase, startTime monotonic.Instant) {
	latency, minLatency := monotonic.Now()-startTime, time.Duration(l.minLatencies[phase].Load())
	if minLatency == 0 || latency < minLatency {
		minLatency = latency
		l.minLatencies[phase].Store(int64(latency))
	}
	l.waits.Record(max(latency-unqueuedLatencyFactor*minLatency-pacingAllowance, 0), 1)
}

// GetCommitWaits returns the meter of the queueing in both phases of commits.
func (c *Client) GetCommitWaits() *wait.Meter { return &c.writeLatencies.waits }
