package workload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIntervalsDivideTheMeasuredRequests(t *testing.T) {
	options := RunOptions{DSNs: []string{"unused"}, Warmup: time.Second, OnInterval: func(*Result) {}}
	require.NoError(t, options.normalize())
	r := newRecorder(&options)
	r.record(operationNewest, 0, time.Second, nil)
	r.record(operationNewest, time.Second, time.Millisecond, nil)
	first := r.finishInterval(2 * time.Second)
	r.record(operationCheckout, 3*time.Second, time.Millisecond, errDropped)
	second := r.finishInterval(2 * time.Second)

	require.InDelta(t, 0.5, first.ReadRate, 0)
	require.InDelta(t, 1, first.Operations["newest"].Latency.Max, 0.01)
	require.Equal(t, [2]Counts{{}, {Count: 1, ErrorCount: 1}}, [2]Counts{second.Reads, second.Writes})
	total := r.finish(time.Time{}, 4*time.Second)
	require.Equal(t, [2]Counts{first.Reads, second.Writes}, [2]Counts{total.Reads, total.Writes})
}
