package store

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ordex.invalid/ordex.git/internal/base/wait"
)

// The ballast is an empty file whose allocation holds the space for a restart, which writes a manifest and replays the log.
// It has its full size only while the disk is nearly full, so that other stores pay little for it.
const (
	ballastFile           = "ballast"
	ballastReserveDivisor = 4
	smallBallastBytes     = 4 << 20
	ballastCheckInterval  = 400 * time.Millisecond
	statBlockBytes        = 512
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

// getBallastBytes returns the allocation of the ballast, or 0 if there is none.
func (s *server) getBallastBytes() uint64 {
	var status syscall.Stat_t
	if syscall.Stat(s.getBallastPath(), &status) != nil {
		return 0
	}
	return uint64(status.Blocks) * statBlockBytes
}

// runBallastUpdates keeps the ballast at its size whenever that leaves the reserve intact.
func (s *server) runBallastUpdates(ctx context.Context) {
	allocatedBytes := s.getBallastBytes()
	for range wait.Tick(ctx, ballastCheckInterval) {
		var err error
		usage := s.space.Get()
		sizeBytes := usage.GetReserveBytes() / ballastReserveDivisor
		if !usage.IsNearReserve() {
			sizeBytes = min(sizeBytes, smallBallastBytes)
		}
		if allocatedBytes > smallBallastBytes && usage.CanFit(2*usage.GetReserveBytes()) {
			allocatedBytes, err = 0, s.removeBallast()
		}
		if allocatedBytes < sizeBytes && usage.CanFit(sizeBytes-allocatedBytes) {
			allocatedBytes, err = sizeBytes, s.allocateBallast(int64(sizeBytes))
		}
		if err != nil {
			slog.Warn("cannot update the space that is set aside for a restart", "error", err)
		}
	}
}

func (s *server) allocateBallast(sizeBytes int64) error {
	file, err := vfs.Default.OpenReadWrite(s.getBallastPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Preallocate(0, sizeBytes), file.Close())
}
