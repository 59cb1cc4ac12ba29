package diskspace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestLimiterRateFollowsTheFreeSpace(t *testing.T) {
	const megabyte = 1 << 20
	for usage, expectedCount := range map[Usage]int{
		{}: 8000,
		{CapacityBytes: 1 << 40, AvailableBytes: 1 << 39}:               8000,
		{CapacityBytes: 1 << 40, AvailableBytes: 2 << 30}:               1536,
		{CapacityBytes: 1 << 40}:                                        512,
		{CapacityBytes: 200 * megabyte, AvailableBytes: 115 * megabyte}: 100,
	} {
		var limiter Limiter
		admittedCount, start := 0, time.Now()
		for elapsed := time.Duration(0); elapsed < fillTime; elapsed += time.Millisecond {
			if limiter.TryAdmit(start.Add(elapsed), usage.GetHeadroomBytes(), megabyte) {
				admittedCount++
			}
		}
		assert.InEpsilon(t, expectedCount, admittedCount, 0.03, "%+v", usage)
	}
}
