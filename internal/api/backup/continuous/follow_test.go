package continuous

import (
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/backup"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/objectstore"
)

// observedLocation calls onRequest after each listing and each read.
type observedLocation struct {
	objectstore.Location
	onRequest func()
}

func (l observedLocation) List(ctx context.Context, directory string) ([]string, error) {
	defer l.onRequest()
	return l.Location.List(ctx, directory)
}

func (l observedLocation) OpenToRead(ctx context.Context, name string) (io.ReadSeekCloser, int64, error) {
	defer l.onRequest()
	return l.Location.OpenToRead(ctx, name)
}

func TestPromotionOvertakesALivePrimary(t *testing.T) {
	ctx, primary := t.Context(), openTestArchive(t)
	var lastNumber uint64
	writeNextFile := func() {
		file := &LogFile{Progress: &Progress{LogNumber: lastNumber + 1, StreamId: 1, ChainStart: 1}, Interval: &metapb.ChangeInterval{EndTime: 1}}
		isCreated, err := primary.NewLogWriter(ctx, file).Commit(ctx)
		require.NoError(t, err)
		if isCreated {
			lastNumber++
		}
		require.Less(t, lastNumber, uint64(100), "the promotion does not end")
	}
	writeNextFile()
	writeNextFile()
	distant := &Archive{primary.address, observedLocation{primary.files, writeNextFile}}
	standby := &Standby{StreamId: 2, BaseProgress: &Progress{StreamId: 1, ChainStart: 1}}
	isReached, err := distant.EndChain(ctx, standby, 1)
	require.NoError(t, err)
	require.False(t, isReached)
	endNumber := lastNumber
	isReached, err = distant.EndChain(ctx, standby, endNumber)
	require.NoError(t, err)
	require.True(t, isReached)
	require.Equal(t, endNumber, lastNumber)
}

func openTestArchive(t *testing.T) *Archive {
	location := t.TempDir()
	require.NoError(t, backup.Initialize(t.Context(), location))
	archive, err := Open(t.Context(), location)
	require.NoError(t, err)
	return archive
}

// Another promotion, and a start of its cluster, follow each request in turn. The primary is live until then.
func TestStalledPromotionLeavesTheFilesOfAnotherAlone(t *testing.T) {
	for index := range 16 {
		stalledRequest, fileCount := index/2, 1+index%2
		ctx, archive := t.Context(), openTestArchive(t)
		var lastNumber uint64
		writeNextFile := func(chainStart uint64) {
			lastNumber++
			isCreated, err := archive.NewLogWriter(ctx, &LogFile{Progress: &Progress{LogNumber: lastNumber, StreamId: chainStart, ChainStart: chainStart}}).Commit(ctx)
			require.NoError(t, err)
			require.True(t, isCreated)
		}
		writeNextFile(1)
		requestCount := 0
		stalled := &Archive{archive.address, observedLocation{archive.files, func() {
			if requestCount++; requestCount <= stalledRequest {
				writeNextFile(1)
			} else if requestCount == stalledRequest+1 {
				for range fileCount {
					writeNextFile(lastNumber + 1)
				}
			}
		}}}
		isReached, err := stalled.EndChain(ctx, &Standby{StreamId: 99, BaseProgress: &Progress{StreamId: 1, ChainStart: 1}}, 1)
		require.NoError(t, err)
		require.False(t, isReached)
		actualNumber, err := archive.FindLastLogNumber(ctx)
		require.NoError(t, err)
		require.Equal(t, lastNumber, actualNumber, stalledRequest)
	}
}

func TestLateBaseOfAFencedClusterIsIgnored(t *testing.T) {
	archive := openTestArchive(t)
	for index, logNumber := range []uint64{1, 20, 10} {
		require.NoError(t, archive.WriteBase(t.Context(), &Base{Number: uint64(index + 1), Progress: &Progress{LogNumber: logNumber}}))
	}
	bases, nextNumber, err := archive.ListBases(t.Context())
	require.NoError(t, err)
	require.Len(t, bases, 2)
	require.EqualValues(t, 4, nextNumber)
}
