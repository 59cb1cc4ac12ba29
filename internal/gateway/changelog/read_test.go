package changelog

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/transport"
)

func TestSlowReplicasAreNotUnavailable(t *testing.T) {
	slow, dead := context.DeadlineExceeded, transport.ErrUnavailable
	for _, test := range []struct {
		failures      callFailures
		waitTime      time.Duration
		isUnavailable bool
	}{
		{callFailures{slow}, time.Minute, false},
		{callFailures{dead, slow, slow, dead}, time.Minute, false},
		{callFailures{dead, dead, slow, slow}, time.Minute, false},
		{callFailures{slow, dead, dead}, time.Minute, true},
		{callFailures{dead, dead, dead}, time.Millisecond, false},
		{callFailures{slow, slow, slow}, time.Hour, true},
	} {
		require.Equal(t, test.isUnavailable, test.failures.isUnavailable(3, test.waitTime, time.Second), "%v after %s", test.failures, test.waitTime)
	}
}
