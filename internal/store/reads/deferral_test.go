package reads

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/store/device"
)

// sendMixedBurst sends a request that stalls until isReleased is closed, and a cached one that may wait for maxDelay.
func sendMixedBurst(t *testing.T, maxDelay time.Duration) (f *fixture, isReleased chan struct{}) {
	isReleased = make(chan struct{})
	f = newFixture(t, fixtureOptions{rowCount: 30_000, getText: getShortText, pageCacheBytes: 1 << 20, configure: func(f *fixture) {
		file := f.group.GetList().Find(buildKey(0)).File
		file.Device = device.WrapFile(stalledFile{file.Device, isReleased})
	}})
	f.readItems(readwire.Header{}, buildPoint(29_000))
	// The goroutine that wrote that reply may still be flushing its connection, and would send later replies too.
	f.connect()
	f.service.deferralDeadline.Store(int64(monotonic.Now() + maxDelay))
	f.sendMessages(readwire.MethodRequest, f.buildRequest(readwire.Header{}, 0, buildPoint(0)), f.buildRequest(readwire.Header{}, 0, buildPoint(29_000)))
	return f, isReleased
}

func TestCachedReplyLeavesWithTheDeviceReplyOfItsBurst(t *testing.T) {
	f, isReleased := sendMixedBurst(t, time.Hour)
	time.Sleep(100 * time.Millisecond)
	earlyCount := len(f.replies)
	close(isReleased)
	require.Zero(t, earlyCount)
	for range 2 {
		_, results := f.receiveReply()
		require.Equal(t, readwire.Complete, results[0].Code)
	}
}

func TestDeferredReplyDoesNotWaitForAStalledDevice(t *testing.T) {
	f, isReleased := sendMixedBurst(t, 100*time.Millisecond)
	defer close(isReleased)
	id, results := f.receiveReply()
	require.Equal(t, f.lastID, id)
	require.Equal(t, readwire.Complete, results[0].Code)
}
