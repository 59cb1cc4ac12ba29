package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSnapshotCallIsHeldOnlyWhilePagesAreSlower(t *testing.T) {
	const microsecond = time.Microsecond
	q := &readQueue{dispatcher: newTestDispatcher()}
	for latency, expected := range map[storeLatency]time.Duration{
		{100 * microsecond, 100 * microsecond}:   0,
		{2000 * microsecond, 3000 * microsecond}: 0,
		{100 * microsecond, 1300 * microsecond}:  2000 * microsecond,
		{100 * microsecond, time.Second}:         maxSnapshotDelay,
	} {
		q.dispatcher.monitor.medianLatency.Store(&latency)
		require.Equal(t, expected, q.takeSnapshotDelay(false), latency)
		q.isSnapshotAwaited.Store(true)
		require.Equal(t, maxSnapshotDelay, q.takeSnapshotDelay(true))
		require.Zero(t, q.takeSnapshotDelay(false), "the last flush of a rotation sends an awaited call")
	}
}
