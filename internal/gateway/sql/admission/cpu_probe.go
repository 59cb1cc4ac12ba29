package admission

import (
	"context"
	"os"
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/base/wait"
)

const probeInterval = 2 * time.Millisecond

// cpuProbe measures how long ready input waits for a core.
//
// The input is a byte in a pipe. A timer or the scheduler's own metrics would miss much of that wait:
// a busy Go process leaves its backlog in the kernel, since it polls the network mainly when a run queue is empty.
type cpuProbe struct {
	waits wait.Meter
	// startTime is the monotonic.Instant at which the unfinished probe began, or 0.
	startTime atomic.Int64
}

// takeDelay returns the mean wait since the last call or, if no probe has finished, the wait of the present one.
func (p *cpuProbe) takeDelay() time.Duration {
	delay, startTime := p.waits.TakeMean(), p.startTime.Load()
	if delay == 0 && startTime != 0 {
		return monotonic.Now() - monotonic.Instant(startTime)
	}
	return delay
}

// run probes until ctx ends.
func (p *cpuProbe) run(ctx context.Context) error {
	reader, writer, err := os.Pipe()
	if err != nil {
		return err
	}
	defer reader.Close()
	defer writer.Close()
	var sent, received [1]byte
	for wait.Sleep(ctx, probeInterval) == nil {
		p.startTime.Store(int64(monotonic.Now()))
		// The write follows once the read has blocked. It cannot fail while the reader is open.
		go func() { _, _ = writer.Write(sent[:]) }()
		_, err := reader.Read(received[:])
		p.waits.Record(monotonic.Now()-monotonic.Instant(p.startTime.Swap(0)), 1)
		if err != nil {
			return err
		}
	}
	return nil
}
