package workload

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"ordex.invalid/ordex.git/internal/base/wait"
)

// clock measures time from the start of a run. It is monotonic, so a jump of the system clock
// changes neither latencies nor the order of writes.
type clock struct {
	start time.Time
}

func (c clock) getElapsed() time.Duration { return time.Since(c.start) }

func (c clock) getUnixMicroseconds(elapsed time.Duration) int64 {
	return c.start.UnixMicro() + elapsed.Microseconds()
}

// sleepUntil reports whether the time was reached before ctx ended.
func (c clock) sleepUntil(ctx context.Context, elapsed time.Duration) bool {
	return sleep(ctx, elapsed-c.getElapsed())
}

// sleep reports whether the duration passed before ctx ended.
func sleep(ctx context.Context, duration time.Duration) bool {
	// Most waits are short, and a shared Done channel would be a contended lock.
	if duration < 100*time.Millisecond {
		time.Sleep(duration)
		return ctx.Err() == nil
	}
	return wait.Sleep(ctx, duration) == nil
}

// Surge multiplies the rates of an open loop by Factor, for Duration.
type Surge struct {
	Factor   float64
	Duration time.Duration
}

// schedule is a Poisson process of send times. Free connections claim them in order, so it acts
// as the queue of an open loop without a dispatcher.
type schedule struct {
	options         *RunOptions
	mutex           sync.Mutex
	random          *rand.Rand
	meanNanoseconds float64
	nextNanoseconds float64
}

func newSchedule(options *RunOptions, ratePerSecond float64, random *rand.Rand) *schedule {
	return &schedule{options: options, random: random, meanNanoseconds: float64(time.Second) / ratePerSecond}
}

func (s *schedule) claim() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	gapNanoseconds := s.random.ExpFloat64() * s.meanNanoseconds
	if measured := time.Duration(s.nextNanoseconds) - s.options.Warmup; measured >= 0 && measured < s.options.Surge.Duration {
		gapNanoseconds /= s.options.Surge.Factor
	}
	s.nextNanoseconds += gapNanoseconds
	return time.Duration(s.nextNanoseconds)
}
