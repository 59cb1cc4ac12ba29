package metaclient

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

func TestQueueingDoesNotMakeCallsOverlap(t *testing.T) {
	var d distance
	for index := range 100_000 {
		sample := 5 * time.Millisecond
		if index%500 == 0 {
			sample = 200 * time.Microsecond
		}
		d.recordRoundTrip(sample)
		require.Zero(t, d.getCallSpacing())
	}
	for range 10_000 {
		d.recordRoundTrip(2 * time.Millisecond)
	}
	require.Equal(t, 2*time.Millisecond/maxOverlappingCalls, d.getCallSpacing())
}

func TestOverlappingSnapshotsNeverComeFromADeposedLeader(t *testing.T) {
	g := newMockGroup(t)
	mirror := g.openMirror()
	g.change(func() { g.members[0].isPaused = true })
	var snapshots []*Snapshot
	require.Eventually(t, func() bool {
		g.client.distance.roundTrip.Store(int64(minDistantRoundTrip))
		snapshots = append(snapshots, mirror.DeferSnapshot())
		mirror.SendUrgently(snapshots[len(snapshots)-1])
		mirror.snapshots.mutex.Lock()
		defer mirror.snapshots.mutex.Unlock()
		idle, _ := mirror.snapshots.findIdleCall()
		return idle == nil
	}, testTimeout, time.Millisecond)
	g.change(g.elect)
	for _, snapshot := range snapshots {
		view, err := snapshot.Wait(g.newContext(testTimeout))
		require.NoError(t, err)
		require.EqualValues(t, 9, view.Timestamp)
	}
}

func TestOverlappingCallsGetTheirOwnAnswers(t *testing.T) {
	g := newMockGroup(t)
	mirror := g.openMirror()
	var callers sync.WaitGroup
	for range 16 {
		callers.Go(func() {
			for range 50 {
				g.client.distance.roundTrip.Store(int64(minDistantRoundTrip))
				var timestamp uint64
				g.change(func() {
					g.members[0].timestamp++
					timestamp = g.members[0].timestamp
				})
				snapshot := mirror.DeferSnapshot()
				mirror.SendUrgently(snapshot)
				result, err := g.client.Commit(t.Context(), &metapb.Commit{Transaction: &metapb.TransactionRef{Id: timestamp}})
				assert.NoError(t, err)
				assert.Equal(t, timestamp, result.GetTimestamp())
				if view, err := snapshot.Wait(t.Context()); assert.NoError(t, err) {
					assert.GreaterOrEqual(t, view.Timestamp, timestamp)
				}
			}
		})
	}
	callers.Wait()
}
