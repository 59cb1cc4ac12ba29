package admin

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/replicationpb"
)

func TestRecoveryWaitsForAStoreThatMetaDoesNotYetListAsLive(t *testing.T) {
	for liveDelay, isReopened := range map[time.Duration]bool{10 * time.Second: true, time.Hour: false} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			// The group reopens long after its store has become live.
			getStatus := func(context.Context) (*metapb.ClusterStatus, error) {
				if time.Since(startTime) > liveDelay+30*time.Second {
					return &metapb.ClusterStatus{}, nil
				}
				return &metapb.ClusterStatus{
					Recovery: &metapb.Recovery{Survivors: []*metapb.Position{{GroupId: 1}}, SearchedGroupIds: []uint32{1}},
					Stores:   []*metapb.StoreStatus{{Store: &metapb.Store{Id: 1, Live: time.Since(startTime) > liveDelay}}},
					Groups:   []*metapb.GroupStatus{{Record: &replicationpb.GroupRecord{Id: 1, StoreIds: []uint32{1}}}},
				}, nil
			}
			status, err := waitForReopening(t.Context(), getStatus, nil)
			require.NoError(t, err)
			require.Equal(t, isReopened, status.Recovery == nil)
			require.Less(t, time.Since(startTime), reopeningTimeout)
		})
	}
}
