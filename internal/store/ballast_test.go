package store

import (
	"context"
	"crypto/rand"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/diskspace"
)

func TestLargeBallastOfAnEarlierProcessShrinks(t *testing.T) {
	t.Parallel()
	s := &server{}
	s.config.DataDirectory = t.TempDir()
	content := make([]byte, 2*smallBallastBytes)
	_, _ = rand.Read(content)
	require.NoError(t, os.MkdirAll(filepath.Dir(s.getBallastPath()), 0o700))
	require.NoError(t, os.WriteFile(s.getBallastPath(), content, 0o600))
	var err error
	s.space, err = diskspace.NewVolumeMonitor(s.config.DataDirectory, 256<<20, databaseDirectory)
	require.NoError(t, err)

	ctx, cancel := context.WithCancel(t.Context())
	var updater sync.WaitGroup
	defer updater.Wait()
	defer cancel()
	updater.Go(func() { s.runBallastUpdates(ctx) })
	require.Eventually(t, func() bool { return s.getBallastBytes() < uint64(len(content)) }, 30*time.Second, 10*time.Millisecond)
}
