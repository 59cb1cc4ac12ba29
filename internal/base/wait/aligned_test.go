package wait

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestAlignedTimersShareWakeUps(t *testing.T) {
	for _, interval := range []time.Duration{Alignment, 250 * time.Millisecond, 500 * time.Millisecond, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(37 * time.Millisecond)
			SetAlignmentOrigin()
			origin := time.Now()
			time.Sleep(130 * time.Millisecond)
			ctx, cancel := context.WithTimeout(t.Context(), 10*interval)
			defer cancel()
			tickCount, sleepStart := 0, time.Now()
			for now := range TickAligned(ctx, interval) {
				if now.Sub(origin)%Alignment != 0 || (now.Sub(sleepStart)-interval).Abs() > Alignment/2 {
					t.Errorf("interval %v: a tick came at %v, after a sleep of %v", interval, now.Sub(origin), now.Sub(sleepStart))
				}
				tickCount++
				time.Sleep(3 * time.Millisecond)
				sleepStart = time.Now()
			}
			if tickCount < 8 {
				t.Errorf("interval %v: %d ticks in 10 intervals, expected at least 8", interval, tickCount)
			}
		})
	}
}

func TestShortDelayIsNotAligned(t *testing.T) {
	if delay := GetAlignedDelay(time.Millisecond); delay != time.Millisecond {
		t.Errorf("the delay is %v, expected 1ms", delay)
	}
}
