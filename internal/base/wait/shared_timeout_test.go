package wait

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestSharedTimeoutIsNeverEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		parent, cancel := context.WithCancel(t.Context())
		timeout := &SharedTimeout{Parent: parent, Duration: time.Second}
		for range 50 {
			ctx, startTime := timeout.GetContext(), time.Now()
			go func() {
				<-ctx.Done()
				assert.ErrorIs(t, ctx.Err(), context.DeadlineExceeded)
				assert.WithinRange(t, time.Now(), startTime.Add(time.Second), startTime.Add(time.Second+maxTimeoutSlack))
			}()
			time.Sleep(7 * time.Millisecond)
		}
		time.Sleep(2 * time.Second)
		last := timeout.GetContext()
		cancel()
		assert.ErrorIs(t, last.Err(), context.Canceled)
	})
}
