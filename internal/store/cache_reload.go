package store

import (
	"context"
	"log/slog"
	"path/filepath"
	"time"

	"ordex.invalid/ordex.git/internal/store/reads"
)

const (
	savedKeysFile   = "cached-keys"
	saveKeysTimeout = 3 * time.Second
)

func (s *server) newReloader() *reads.Reloader {
	config := reads.ReloaderConfig{
		Caches: s.caches, Node: s.node, Files: s.files, ListFiles: s.engine.ListFiles, CheckSpace: s.checkSpace,
		NewPacer: func(isUrgent bool) func() {
			pacer := s.db.Pacing.NewTask()
			pacer.IsUrgent = isUrgent
			return func() { pacer.PauseIfDue() }
		},
	}
	if s.config.FileSystem == nil {
		config.Path = filepath.Join(s.config.DataDirectory, savedKeysFile)
	}
	return reads.NewReloader(config)
}

func (s *server) saveCachedKeys(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, saveKeysTimeout)
	defer cancel()
	if err := s.reloader.SaveKeys(ctx); err != nil {
		slog.Warn("saving the cached keys failed, so the store will restart with those of an earlier save", "error", err)
	}
}
