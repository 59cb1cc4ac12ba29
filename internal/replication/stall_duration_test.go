package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestFrequentShortStallsOfOtherNodesDoNotHideLongStalls(t *testing.T) {
	newNode := func(stallCount int, duration time.Duration) *nodeLatency {
		return &nodeLatency{
			samples:     [...]time.Duration{time.Millisecond, duration, duration, duration, duration, duration, duration},
			sampleCount: roundTripSampleCount, stalls: slices.Repeat(stallHistory{{time.Now(), duration}}, stallCount),
		}
	}
	tracker := latencyTracker{nodes: map[uint32]*nodeLatency{1: newNode(80, 120*time.Millisecond), 2: newNode(30, 25*time.Millisecond)}}
	assert.Equal(t, 120*time.Millisecond, tracker.assessRoundTrip(tracker.nodes[1]))
	assert.Equal(t, time.Millisecond, tracker.assessRoundTrip(tracker.nodes[2]))
}
