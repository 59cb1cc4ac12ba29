// Package commitclock relates wall time to timestamps.
//
// Meta's leader dates each log entry that commits with its wall time. The times are stored as they were read, so a
// clock that jumps affects only the samples during the jump. No invariant and no retention depends on them.
package commitclock

import (
	"slices"
	"sort"
	"time"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

const (
	// resolutionMicroseconds bounds the rate of samples. A commit may appear this much later than it was, and never earlier.
	resolutionMicroseconds = 250
	chunkMicroseconds      = 1_000_000
	// The chunks before the last maxSampleCount samples are reduced to one sample each.
	maxSampleCount = 1 << 20
	// The memory of a chunk without its samples, and that of a sample.
	chunkBytes, sampleBytes = 128, 8
)

// Sample says that Timestamp was the latest until Time, in microseconds since 1970.
type Sample struct {
	Time      int64
	Timestamp uint64
	// ContinuesRun says that the clock has passed all times since the previous sample, even beyond MaxRegularGap.
	ContinuesRun bool
}

// GetSample returns the sample of chunk at index.
func GetSample(chunk *metapb.ClockChunk, index int) Sample {
	return Sample{
		Time: chunk.BaseTime + int64(chunk.TimeOffsets[index]), Timestamp: chunk.BaseTimestamp + uint64(chunk.TimestampOffsets[index]),
		ContinuesRun: index == 0 && chunk.ContinuesRun,
	}
}

// Clock holds samples in commit order. The zero value is empty.
type Clock struct {
	// Only the last of chunks is ever modified. The first reducedCount have one sample.
	chunks                    []*metapb.ClockChunk
	reducedCount, sampleCount int
}

// New returns the clock with chunks.
func New(chunks []*metapb.ClockChunk) Clock {
	clock := Clock{chunks: chunks}
	for _, chunk := range chunks {
		clock.sampleCount += len(chunk.TimeOffsets)
	}
	return clock
}

// Add records a sample whose timestamp is not below an earlier one.
func (c *Clock) Add(sample Sample) {
	baseTime := sample.Time - (sample.Time%chunkMicroseconds+chunkMicroseconds)%chunkMicroseconds
	timeOffset := uint32(sample.Time - baseTime)
	if len(c.chunks) == 0 || c.chunks[len(c.chunks)-1].BaseTime != baseTime {
		c.chunks = append(c.chunks, &metapb.ClockChunk{BaseTime: baseTime, BaseTimestamp: sample.Timestamp, ContinuesRun: sample.ContinuesRun})
	}
	chunk := c.chunks[len(c.chunks)-1]
	if last := len(chunk.TimeOffsets) - 1; last >= 0 && chunk.TimeOffsets[last]/resolutionMicroseconds == timeOffset/resolutionMicroseconds {
		chunk.TimeOffsets[last] = max(chunk.TimeOffsets[last], timeOffset)
		return
	}
	chunk.TimeOffsets = append(chunk.TimeOffsets, timeOffset)
	chunk.TimestampOffsets = append(chunk.TimestampOffsets, uint32(sample.Timestamp-chunk.BaseTimestamp))
	c.sampleCount++
	for ; c.sampleCount-len(c.chunks) > maxSampleCount; c.reducedCount++ {
		old := c.chunks[c.reducedCount]
		c.sampleCount -= len(old.TimeOffsets) - 1
		c.chunks[c.reducedCount] = &metapb.ClockChunk{
			BaseTime: old.BaseTime, BaseTimestamp: old.BaseTimestamp, TimeOffsets: []uint32{slices.Max(old.TimeOffsets)}, TimestampOffsets: []uint32{0},
			ContinuesRun: old.ContinuesRun,
		}
	}
}

// IsSampleDue reports whether an idle cluster needs a sample at currentTime, so that a Search does not take the idle period for a gap.
func (c *Clock) IsSampleDue(currentTime int64) bool {
	if len(c.chunks) == 0 {
		return false
	}
	age := currentTime - c.chunks[len(c.chunks)-1].BaseTime
	return max(age, -age) >= MaxRegularGap/2
}

// findChunk returns the index of the last chunk that begins below timestamp, or 0.
func (c *Clock) findChunk(timestamp uint64) int {
	return max(sort.Search(len(c.chunks), func(index int) bool { return c.chunks[index].BaseTimestamp >= timestamp })-1, 0)
}

// DropBelow keeps the samples from timestamp on, and at least one before them.
func (c *Clock) DropBelow(timestamp uint64) {
	count := c.findChunk(timestamp)
	for _, chunk := range c.chunks[:count] {
		c.sampleCount -= len(chunk.TimeOffsets)
	}
	clear(c.chunks[:count])
	c.chunks, c.reducedCount = c.chunks[count:], max(c.reducedCount-count, 0)
}

// ListChunks returns all samples, in immutable chunks.
func (c *Clock) ListChunks() []*metapb.ClockChunk {
	chunks := slices.Clone(c.chunks)
	if last := len(chunks) - 1; last >= 0 {
		chunks[last] = proto.CloneOf(chunks[last])
	}
	return chunks
}

// CloneFrom returns a clock with at least the samples from timestamp on. Additions to either do not affect the other.
func (c *Clock) CloneFrom(timestamp uint64) Clock {
	suffix := Clock{chunks: c.chunks[c.findChunk(timestamp):]}
	// The clone reduces no chunk, since it does not count the earlier samples.
	return Clock{chunks: suffix.ListChunks()}
}

// GetLastTime returns the time of the last sample, or 0.
func (c *Clock) GetLastTime() int64 {
	if len(c.chunks) == 0 {
		return 0
	}
	last := c.chunks[len(c.chunks)-1]
	return GetSample(last, len(last.TimeOffsets)-1).Time
}

// GetSettlingDelay returns how long after currentTime a sample can still be merged with one before targetTime.
func GetSettlingDelay(targetTime, currentTime int64) time.Duration {
	if targetTime > currentTime {
		return 0
	}
	return time.Duration(max(targetTime+resolutionMicroseconds-currentTime, 0)) * time.Microsecond
}

// GetSizeBytes returns the approximate memory of the clock.
func (c *Clock) GetSizeBytes() int { return len(c.chunks)*chunkBytes + c.sampleCount*sampleBytes }

// Cut returns immutable chunks with the samples from timestamp after up to end, which is the first later sample that is beyond
// maxChunkCount chunks or reaches maxTimestamp. end is zero if there is none.
func (c *Clock) Cut(after, maxTimestamp uint64, maxChunkCount int) (chunks []*metapb.ClockChunk, end Sample) {
	for _, chunk := range c.chunks[c.findChunk(after):] {
		findSample := func(timestamp uint64) int {
			return sort.Search(len(chunk.TimeOffsets), func(index int) bool { return GetSample(chunk, index).Timestamp >= timestamp })
		}
		first, limit := findSample(after), findSample(maxTimestamp)
		if len(chunks) == maxChunkCount {
			limit = 0
		}
		if first < limit {
			chunks = append(chunks, &metapb.ClockChunk{
				BaseTime: chunk.BaseTime, BaseTimestamp: chunk.BaseTimestamp, ContinuesRun: GetSample(chunk, first).ContinuesRun,
				TimeOffsets: slices.Clone(chunk.TimeOffsets[first:limit]), TimestampOffsets: slices.Clone(chunk.TimestampOffsets[first:limit]),
			})
		}
		if limit < len(chunk.TimeOffsets) {
			return chunks, GetSample(chunk, limit)
		}
	}
	return chunks, Sample{}
}

// FindCommitTime returns the time at which timestamp became the latest, according to chunks. It returns 0 if they do not precede it.
func FindCommitTime(chunks []*metapb.ClockChunk, timestamp uint64) int64 {
	chunkCount := sort.Search(len(chunks), func(index int) bool { return GetSample(chunks[index], 0).Timestamp >= timestamp })
	if chunkCount == 0 {
		return 0
	}
	chunk := chunks[chunkCount-1]
	return GetSample(chunk, sort.Search(len(chunk.TimeOffsets), func(index int) bool { return GetSample(chunk, index).Timestamp >= timestamp })-1).Time
}

// IsCommittedAfter reports whether timestamp became the latest after targetTime, even if chunks have rounded its time up.
// Of several samples for that commit, as after a change of the leader, the earliest counts. latestTimestamp must have been read after chunks.
func IsCommittedAfter(chunks []*metapb.ClockChunk, latestTimestamp, timestamp uint64, targetTime int64) bool {
	var earliest Sample
	for _, chunk := range chunks {
		for index := range chunk.TimeOffsets {
			if sample := GetSample(chunk, index); sample.Timestamp < timestamp && (earliest == Sample{} || sample.Timestamp > earliest.Timestamp || sample.Time < earliest.Time) {
				earliest = sample
			}
		}
	}
	if latestTimestamp-timestamp < maxSampleCount/2 {
		// Too few samples follow for its chunk to have been reduced.
		return earliest.Time/resolutionMicroseconds > targetTime/resolutionMicroseconds
	}
	return earliest.Time/chunkMicroseconds > targetTime/chunkMicroseconds
}
