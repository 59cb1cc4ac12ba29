package wait

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"ordex.invalid/ordex.git/internal/base/monotonic"
)

func TestTicksShareWakeUps(t *testing.T) {
	for interval, spacing := range map[time.Duration]time.Duration{Alignment / 2: Alignment / 2, 500 * time.Millisecond: Alignment / 2, time.Second: Alignment} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(37 * time.Millisecond)
			ctx, cancel := context.WithTimeout(t.Context(), 10*interval)
			defer cancel()
			tickCount := 0
			for range Tick(ctx, interval) {
				if offset := monotonic.Now() % spacing; offset != 0 {
					t.Errorf("interval %v: a tick came %v after a multiple of %v", interval, offset, spacing)
				}
				tickCount++
				time.Sleep(3 * time.Millisecond)
			}
			if tickCount < 9 || tickCount > 10 {
				t.Errorf("interval %v: %d ticks in 10 intervals, expected 9 or 10", interval, tickCount)
			}
		})
	}
}

func TestAlignedSleepEndsAtASharedInstant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = 250 * time.Millisecond
		start := time.Now()
		_ = SleepAligned(t.Context(), delay)
		if offset := monotonic.Now() % Alignment; offset != 0 || (time.Since(start)-delay).Abs() > Alignment/2 {
			t.Errorf("a sleep of %v took %v, and ended %v after a shared instant", delay, time.Since(start), offset)
		}
	})
}

func TestPhaseMovesSleepsAndTicksTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer phase.Store(0)
		delays := map[time.Duration]bool{}
		for range 10 {
			RandomizePhase()
			delay := GetAlignedDelay(Alignment)
			delays[delay] = true
			if tickDelay := getFirstTickDelay(Alignment); tickDelay != delay || (delay-Alignment).Abs() > Alignment/2 {
				t.Errorf("a sleep takes %v and the first tick %v, expected the same value near %v", delay, tickDelay, Alignment)
			}
		}
		if len(delays) == 1 {
			t.Error("ten random phases have the same instants")
		}
	})
}

func TestShortDelayIsNotAligned(t *testing.T) {
	if delay := GetAlignedDelay(time.Millisecond); delay != time.Millisecond {
		t.Errorf("the delay is %v, expected 1ms", delay)
	}
}
