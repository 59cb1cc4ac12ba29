package continuous

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/backup"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/objectstore"
)

// observedLocation calls onRequest after each listing.
type observedLocation struct {
	objectstore.Location
	onRequest func()
}

func (l observedLocation) List(ctx context.Context, directory string) ([]string, error) {
	defer l.onRequest()
	return l.Location.List(ctx, directory)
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

func TestStalledPromotionLeavesTheFilesOfAnotherAlone(t *testing.T) {
	ctx, archive := t.Context(), openTestArchive(t)
	writeFile := func(number, chainStart uint64) {
		_, err := archive.NewLogWriter(ctx, &LogFile{Progress: &Progress{LogNumber: number, StreamId: chainStart, ChainStart: chainStart}}).Commit(ctx)
		require.NoError(t, err)
	}
	writeFile(1, 1)
	listingCount := 0
	stalled := &Archive{archive.address, observedLocation{archive.files, func() {
		// The second listing has found the last file.
		if listingCount++; listingCount == 2 {
			writeFile(2, 2)
			writeFile(3, 3)
		}
	}}}
	isReached, err := stalled.EndChain(ctx, &Standby{StreamId: 9, BaseProgress: &Progress{StreamId: 1, ChainStart: 1}}, 1)
	require.NoError(t, err)
	require.False(t, isReached)
	require.True(t, isMissing(archive.CheckLogExists(ctx, 4)))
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
