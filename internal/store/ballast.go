package store

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ordex.invalid/ordex.git/internal/base/wait"
)

// The ballast is an empty file that holds the space for a restart, which writes a manifest and replays the log. It exists only
// while the disk is nearly full, so that other stores pay nothing for it.
const (
	ballastFile           = "ballast"
	ballastReserveDivisor = 4
	ballastCheckInterval  = 400 * time.Millisecond
)

func (s *server) getBallastPath() string {
	return filepath.Join(s.config.DataDirectory, databaseDirectory, ballastFile)
}

// releaseBallast frees the ballast if the disk is exhausted. It precedes the first write of a start.
func (s *server) releaseBallast() error {
	if !s.space.Get().IsExhausted() {
		return nil
	}
	return s.removeBallast()
}

func (s *server) removeBallast() error {
	if err := os.Remove(s.getBallastPath()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// runBallastUpdates creates the ballast when the disk nears its reserve, and removes it when there is ample space again.
func (s *server) runBallastUpdates(ctx context.Context) {
	_, err := os.Stat(s.getBallastPath())
	exists := err == nil
	for range wait.Tick(ctx, ballastCheckInterval) {
		switch usage := s.space.Get(); {
		case !exists && usage.IsNearReserve() && !usage.IsAtReserve():
			exists, err = true, s.createBallast(int64(usage.GetReserveBytes()/ballastReserveDivisor))
		case exists && usage.CanFit(2*usage.GetReserveBytes()):
			exists, err = false, s.removeBallast()
		default:
			continue
		}
		if err != nil {
			slog.Warn("cannot update the space that is set aside for a restart", "error", err)
		}
	}
}

func (s *server) createBallast(sizeBytes int64) error {
	file, err := vfs.Default.Create(s.getBallastPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// The length makes the space count as the store's own.
	return errors.Join(file.Preallocate(0, sizeBytes), os.Truncate(s.getBallastPath(), sizeBytes), file.Close())
}
