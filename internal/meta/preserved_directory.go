package meta

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ordex.invalid/ordex.git/internal/base/filesync"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/replication"
)

// Until a store answers, a leader cannot tell whether a member's extra entries are uncommitted, or whether it runs on an old copy
// itself. If its quorum needs that member, the member first copies its data directory. It deletes the copy once the stores have
// confirmed the leader, and returns to it if they show the leader to be outdated.
const (
	// preservedNameFormat has the last timestamp of the copy, and the epoch that has overwritten the original.
	preservedNameFormat = "preserved-%d-%d"
	// A directory with partialName is being written or deleted. The files in restoringName are replacing the originals.
	partialName, restoringName = "preserved.tmp", "preserved.restoring"
	preservedPollInterval      = 200 * time.Millisecond
)

var errOutdatedDirectory = errors.New("the data directory has the state of old copies")

// preservedDirectory manages the copy in one data directory. Each step is atomic in a crash.
type preservedDirectory struct {
	fileSystem    vfs.FS
	dataDirectory string
	// mutex orders the changes of current, which is nil without a copy.
	mutex   sync.Mutex
	current atomic.Pointer[preservedCopy]
}

type preservedCopy struct {
	path      string
	timestamp uint64
	epoch     uint32
}

// openPreservedDirectory finishes a restore, so it precedes the opening of the other files.
func openPreservedDirectory(fileSystem vfs.FS, dataDirectory string) (*preservedDirectory, error) {
	p := &preservedDirectory{fileSystem: fileSystem, dataDirectory: dataDirectory}
	names, err := fileSystem.List(dataDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return p, nil
	}
	for _, name := range names {
		found := &preservedCopy{path: filepath.Join(dataDirectory, name)}
		if name == restoringName {
			err = errors.Join(err, p.finishRestore(found.path))
		} else if name == partialName {
			err = errors.Join(err, fileSystem.RemoveAll(found.path))
		} else if _, scanErr := fmt.Sscanf(name, preservedNameFormat, &found.timestamp, &found.epoch); scanErr == nil {
			p.current.Store(found)
		}
	}
	return p, err
}

// create copies the log, and lets saveCheckpoint add the checkpoint. It keeps an existing copy, since the original has been
// overwritten since.
func (p *preservedDirectory) create(timestamp uint64, epoch uint32, saveCheckpoint func(directory string) error) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.current.Load() != nil {
		return nil
	}
	partialPath := filepath.Join(p.dataDirectory, partialName)
	sourcePath, logPath := filepath.Join(p.dataDirectory, logDirectoryName), filepath.Join(partialPath, logDirectoryName)
	names, err := p.fileSystem.List(sourcePath)
	if err := errors.Join(err, p.fileSystem.RemoveAll(partialPath), p.fileSystem.MkdirAll(logPath, 0o700)); err != nil {
		return err
	}
	for _, name := range names {
		// Closing the log's lock file would release its lock.
		if filepath.Ext(name) == ".log" {
			err = errors.Join(err, vfs.Copy(p.fileSystem, filepath.Join(sourcePath, name), filepath.Join(logPath, name)))
		}
	}
	if err := errors.Join(err, filesync.SyncDirectory(p.fileSystem, logPath), saveCheckpoint(partialPath)); err != nil {
		return err
	}
	created := &preservedCopy{path: filepath.Join(p.dataDirectory, fmt.Sprintf(preservedNameFormat, timestamp, epoch)), timestamp: timestamp, epoch: epoch}
	if err := p.rename(partialPath, created.path); err != nil {
		return err
	}
	slog.Warn("copied the data directory, since a leader that no store has confirmed lacks some of its entries", "path", created.path)
	p.current.Store(created)
	return nil
}

// rename is durable if newPath is in the data directory.
func (p *preservedDirectory) rename(oldPath, newPath string) error {
	if err := p.fileSystem.Rename(oldPath, newPath); err != nil {
		return err
	}
	return filesync.SyncDirectory(p.fileSystem, p.dataDirectory)
}

// discard deletes the copy, if there is one.
func (p *preservedDirectory) discard() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	partialPath := filepath.Join(p.dataDirectory, partialName)
	if current := p.current.Load(); current != nil {
		if err := p.rename(current.path, partialPath); err != nil {
			return err
		}
		p.current.Store(nil)
	}
	return p.fileSystem.RemoveAll(partialPath)
}

// beginRestore makes the next openPreservedDirectory replace the log and the checkpoint, which must be closed.
func (p *preservedDirectory) beginRestore() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	current := p.current.Swap(nil)
	if current == nil {
		return nil
	}
	slog.Warn("returning to the preserved directory, since the other members run on old copies", "path", current.path)
	return p.rename(current.path, filepath.Join(p.dataDirectory, restoringName))
}

func (p *preservedDirectory) finishRestore(restoringPath string) error {
	names, err := p.fileSystem.List(restoringPath)
	if err != nil {
		return err
	}
	for _, name := range names {
		path := filepath.Join(p.dataDirectory, name)
		if err := p.fileSystem.RemoveAll(path); err != nil {
			return err
		}
		if err := p.rename(filepath.Join(restoringPath, name), path); err != nil {
			return err
		}
	}
	if err := p.fileSystem.RemoveAll(restoringPath); err != nil {
		return err
	}
	return filesync.SyncDirectory(p.fileSystem, p.dataDirectory)
}

// preserveDirectory implements replication.Config.PreserveMetaDirectory. Only from cluster version 5 on does the log show
// whether a leader is confirmed.
func (s *server) preserveDirectory(epoch uint32, entries []replication.Entry) error {
	machine, err := s.machine.Clone()
	if err != nil {
		return err
	}
	if err := machine.Apply(entries); err != nil || machine.GetClusterVersion() < version.Correctness {
		return err
	}
	return s.preserved.create(machine.GetView().Timestamp, epoch, s.machine.SaveCheckpointIn)
}

// supervisePreservedDirectory returns true once the member must return to its copy, and false when ctx ends.
func (s *server) supervisePreservedDirectory(ctx context.Context) bool {
	for range wait.Tick(ctx, preservedPollInterval) {
		current := s.preserved.current.Load()
		switch {
		case current == nil:
		// An unconfirmed leader logs a history limit before it takes a timestamp, so that is read last.
		case s.machine.GetAppliedPosition().Epoch() >= current.epoch && s.machine.GetView().Timestamp >= current.timestamp && s.machine.GetHistoryLimit() == 0:
			if err := s.preserved.discard(); err != nil {
				slog.Warn("deleting the preserved directory failed", "error", err)
			}
		case s.replica.IsOutdated(ctx):
			return true
		}
	}
	return false
}
