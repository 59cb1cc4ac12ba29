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

func (l observedLocation) Open(ctx context.Context, name string) (io.ReadSeekCloser, int64, error) {
	defer l.onRequest()
	return l.Location.Open(ctx, name)
}

func TestPromotionOvertakesALivePrimary(t *testing.T) {
	ctx, location := t.Context(), t.TempDir()
	require.NoError(t, backup.Initialize(ctx, location))
	primary, err := Open(ctx, location)
	require.NoError(t, err)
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
