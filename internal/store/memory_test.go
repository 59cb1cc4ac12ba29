package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/store/disk"
)

func (m memoryPlan) getCacheBytes() int64 {
	return m.blockCacheBytes + m.versionCacheBytes + m.segmentCacheBytes
}

func TestMemoryPlanStaysWithinLimit(t *testing.T) {
	for limitBytes := int64(minMemoryLimitBytes); limitBytes < 1<<41; limitBytes += limitBytes / 3 {
		for _, cacheBytes := range []int64{0, minCacheBytes, limitBytes} {
			plan := planMemory(&Config{MemoryLimitBytes: limitBytes, CacheBytes: cacheBytes, RowCachePercent: maxRowCachePercent}, 1<<30)
			totalBytes := unmanagedBytes + plan.heapBytes + plan.getCacheBytes() + disk.GetMemtableReserve(plan.blockCacheBytes)
			require.LessOrEqual(t, totalBytes, limitBytes)
			require.Greater(t, totalBytes, limitBytes*8/10)
			require.Positive(t, plan.segmentCacheBytes-plan.maxRowCacheBytes)
		}
	}
}

func TestDefaultMemoryPlanUsesMostOfTheMachineForCaches(t *testing.T) {
	require.InDelta(t, 2.5, float64(planMemory(&Config{}, 4<<30).getCacheBytes())/(1<<30), 0.1)
}

func TestCacheSizeWithoutMemoryLimitIsExact(t *testing.T) {
	for _, cacheBytes := range []int64{minCacheBytes, 3 << 30} {
		require.Equal(t, cacheBytes, planMemory(&Config{CacheBytes: cacheBytes, RowCachePercent: 10}, 4<<30).getCacheBytes())
	}
}

func TestGarbageGetsOnlyTheMemoryThatIsLeft(t *testing.T) {
	const mebibyte = 1 << 20
	plan := planMemory(&Config{MemoryLimitBytes: 256 * mebibyte}, 1<<40)
	usage := runtimeUsage{liveBytes: 120 * mebibyte, overheadBytes: 10 * mebibyte, residentBytes: 150 * mebibyte}
	require.EqualValues(t, 180*mebibyte, plan.chooseRuntimeLimit(usage, 230*mebibyte, false))
	require.EqualValues(t, 156*mebibyte, plan.chooseRuntimeLimit(usage, 230*mebibyte, true))
	require.EqualValues(t, 145*mebibyte, plan.chooseRuntimeLimit(usage, 300*mebibyte, true))
	require.EqualValues(t, 76*mebibyte, plan.chooseRuntimeLimit(runtimeUsage{liveBytes: 40 * mebibyte, overheadBytes: 20 * mebibyte}, 200*mebibyte, false))
	require.Equal(t, plan.getRuntimeBytes(), plan.chooseRuntimeLimit(runtimeUsage{liveBytes: mebibyte}, 300*mebibyte, true))
}

func TestScarcityOfMemoryOutlastsASmallRecovery(t *testing.T) {
	s := &server{}
	var actual []bool
	for _, headroomMiB := range []int64{20, 15, 20, 24, 20} {
		s.updateMemoryScarcity(headroomMiB << 20)
		actual = append(actual, s.isMemoryScarce.Load())
	}
	require.Equal(t, []bool{false, true, true, false, false}, actual)
}
