package ranges

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"ordex.invalid/ordex.git/internal/api/feed"
)

// A new leader knows no sizes, and neither does it know those of an imported index. Settled ranges are measured
// from the indexes of their files, in microseconds, but others by a scan. So each group's batch grows while the
// replies are quick, and the pause after it is proportional to its duration.
const (
	maxSurveyDuration  = 100 * time.Millisecond
	surveyGrowthFactor = 8
	maxSurveyBatch     = 4096
	// surveyPauseFactor limits the surveys of all groups to a tenth of a core per store.
	surveyPauseFactor = 10
)

// survey paces the measurement of one group's unknown ranges.
type survey struct {
	batchSize int
	resumeAt  time.Time
}

func (s *survey) recordDuration(now time.Time, duration time.Duration, rangeCount, groupsPerStore int) {
	s.resumeAt = now.Add(surveyPauseFactor * time.Duration(groupsPerStore) * duration)
	maxCountInDuration := int(maxSurveyDuration * time.Duration(rangeCount) / max(duration, 1))
	s.batchSize = max(min(maxCountInDuration, surveyGrowthFactor*rangeCount, maxSurveyBatch), 1)
}

func (b *Balancer) surveyGroups(ctx context.Context, now time.Time, topology *feed.Topology, indexes []*indexStatistics) {
	quotas := map[uint32]int{}
	for _, group := range topology.ListGroups() {
		current := cmp.Or(b.surveys[group.Id], &survey{batchSize: 1})
		b.surveys[group.Id] = current
		if !now.Before(current.resumeAt) && b.cluster.GetGroupStatus(group.Id).LeaderStoreID != 0 {
			quotas[group.Id] = current.batchSize
		}
	}
	var measurements []measurement
	for _, x := range indexes {
		for i := range x.ranges {
			if r := &x.ranges[i]; (!r.isKnown || !r.isMeasured && !x.isLoading) && quotas[r.GroupID] > 0 && r.destinationID == 0 {
				quotas[r.GroupID]--
				measurements = append(measurements, measurement{target: r})
			}
		}
	}
	if _, err := b.measureRanges(ctx, now, measurements); err != nil && ctx.Err() == nil {
		slog.Warn("measuring ranges failed", "error", err)
	}
}

// RangeCounts describes the ranges of an index whose sizes are known.
type RangeCounts struct {
	KnownCount, NonEmptyCount int
	// LogicalBytes is extrapolated to all ranges.
	LogicalBytes uint64
}

func (b *Balancer) publishRangeCounts(indexes []*indexStatistics) {
	rangeCounts := map[uint32]RangeCounts{}
	for _, x := range indexes {
		x.counts.LogicalBytes = uint64(x.totalBytes)
		rangeCounts[x.id] = x.counts
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.rangeCounts = rangeCounts
}

// CountRanges returns the counts of an index as of the last round.
func (b *Balancer) CountRanges(indexID uint32) RangeCounts {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.rangeCounts[indexID]
}
