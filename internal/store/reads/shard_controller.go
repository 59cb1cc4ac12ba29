package reads

import "math"

const (
	// A shard is added if the collectors of the active ones are busy for over maxShardUtilization of the time. Shards are
	// removed as far as the others stay below targetShardUtilization.
	maxShardUtilization, targetShardUtilization = 0.8, 0.65
	// Each further shard must add minShardGain of the rate of a single one. Otherwise the device or the machine is
	// saturated, so one is removed, and none is added for growthBackoffCount updates.
	minShardGain       = 0.4
	growthBackoffCount = 25
	// singleRateDecay applies to singleRate at each update with one shard.
	singleRateDecay = 0.99
)

// shardController chooses the number of active device shards.
type shardController struct {
	// singleRate is the recent maximum with one shard.
	singleRate   float64
	backoffCount int
}

// computeCount returns the successor of activeCount, given the mean number of busy collectors and their rate of reads.
// hasBacklog means that requests queue for admission. Collectors can seem idle meanwhile, since others submit and poll for them.
func (c *shardController) computeCount(activeCount int, busyCount, readRate float64, hasBacklog bool) int {
	c.backoffCount = max(c.backoffCount-1, 0)
	if activeCount == 1 {
		c.singleRate = max(readRate, singleRateDecay*c.singleRate)
	}
	neededCount := max(int(math.Ceil(busyCount/targetShardUtilization)), 1)
	switch {
	case neededCount < activeCount && !hasBacklog:
		return neededCount
	case activeCount > 1 && readRate < c.singleRate*(1+minShardGain*float64(activeCount-1)):
		c.backoffCount = growthBackoffCount
		return activeCount - 1
	case c.backoffCount == 0 && (busyCount > maxShardUtilization*float64(activeCount) || hasBacklog && busyCount > targetShardUtilization):
		return activeCount + 1
	}
	return activeCount
}
