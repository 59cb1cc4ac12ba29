package bulk

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/store/mvcc"
)

func TestScanOccupiesNoWorkerWhileItsReplicaLags(t *testing.T) {
	errLagging := errors.New("the replica has not applied the required position")
	service := &Service{}
	service.workers = newWorkerPool(&service.Store)
	service.OpenSnapshot = func(context.Context, *storepb.SnapshotRef) (*mvcc.Snapshot, error) {
		require.Empty(t, service.workers.busy)
		return nil, errLagging
	}
	_, err := service.sampleEntries(t.Context(), &bulkpb.SampleRequest{})
	require.ErrorIs(t, err, errLagging)
	_, err = service.digestEntries(t.Context(), &bulkpb.DigestRequest{})
	require.ErrorIs(t, err, errLagging)
}
