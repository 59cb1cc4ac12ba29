package machine

import (
	"fmt"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAcquire(t *testing.T) {
	for name, test := range map[string]struct {
		failure          error
		failureDuration  time.Duration
		expectedDuration time.Duration
		expectedError    error
	}{
		"address is released": {syscall.EADDRINUSE, time.Second, time.Second, nil},
		"lock is released":    {syscall.EWOULDBLOCK, time.Second, time.Second, nil},
		"address stays bound": {syscall.EADDRINUSE, time.Hour, acquireTimeout, syscall.EADDRINUSE},
		"other error":         {syscall.EACCES, time.Second, 0, syscall.EACCES},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				start := time.Now()
				err := Acquire(func() error {
					if time.Since(start) < test.failureDuration {
						return fmt.Errorf("wrapped: %w", test.failure)
					}
					return nil
				})
				require.ErrorIs(t, err, test.expectedError)
				require.Equal(t, test.expectedDuration, time.Since(start))
			})
		})
	}
}
