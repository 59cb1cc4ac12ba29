package device

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

type blockedReader chan struct{}

func (r blockedReader) ReadAt(buffer []byte, _ int64) (int, error) {
	<-r
	return len(buffer), nil
}

// blockedKernelQueue accepts reads, and leaves their completion to the test.
type blockedKernelQueue struct{ kernelQueue }

func (blockedKernelQueue) submitReads([]*Read, bool) []*Read { return nil }

func TestMonitorCountsOnlyAReadThatDoesNotReturn(t *testing.T) {
	for name, startRead := range map[string]func() (finish func()){
		"blocking": func() func() {
			reader := make(blockedReader)
			go func() { _, _ = WrapFile(reader).ReadAt(make([]byte, 1), 0) }()
			return func() { close(reader) }
		},
		"asynchronous": func() func() {
			queue, batch := &Queue{report: func([]*Batch) {}, kernel: blockedKernelQueue{}}, &Batch{Reads: make([]Read, 1)}
			queue.Submit(batch)
			return func() { queue.completeKernelReads([]*Read{&batch.Reads[0]}) }
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			var monitor ReadMonitor
			pollBesideOtherReads := func() (pollCount int) {
				for range 10 {
					other := BeginRead()
					pollCount = monitor.Poll()
					other.End()
				}
				return pollCount
			}
			require.Zero(t, pollBesideOtherReads(), name)
			finish := startRead()
			synctest.Wait()
			require.Equal(t, 9, pollBesideOtherReads(), name)
			finish()
			synctest.Wait()
			require.Zero(t, pollBesideOtherReads(), name)
		})
	}
}
