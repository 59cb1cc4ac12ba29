package reads

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/filesync"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/store/files"
)

const (
	// The interval between two saves doubles from firstSaveDelay to maxSaveInterval.
	firstSaveDelay, maxSaveInterval = time.Minute, 10 * time.Minute
	// peerKeysTimeout allows a paced scan of one file.
	peerKeysTimeout = time.Minute
	// Further copied files are left to traffic while maxCopiedFileCount wait.
	maxCopiedFileCount = 4096
	temporarySuffix    = ".tmp"
)

// ReloaderConfig configures a Reloader.
type ReloaderConfig struct {
	Caches
	Node  *transport.Node
	Files *files.Directory
	// Path is the file for the savedKeys. If it is empty, none are saved.
	Path      string
	ListFiles func() map[segment.Checksum]bool
	// CheckSpace fails unless a file of byteCount bytes may be added.
	CheckSpace func(byteCount int64) error
	// NewPacer starts a background task, which calls the result between its steps.
	NewPacer func(isUrgent bool) (pauseIfDue func())
}

// Reloader fills the row cache faster than traffic, which needs a device read per record. After a start it loads the records
// that the store had at its last save, and after the copy of a file those that a peer has of it.
type Reloader struct {
	config ReloaderConfig
	copies chan copiedFile
	// isLoaded is set once the cache has what the saved keys name, so that they may be replaced.
	isLoaded  atomic.Bool
	saveMutex wait.Mutex
}

type copiedFile struct {
	checksum      segment.Checksum
	peerAddresses []string
}

// NewReloader returns a Reloader that answers the calls of its peers.
func NewReloader(config ReloaderConfig) *Reloader {
	r := &Reloader{config: config, copies: make(chan copiedFile, maxCopiedFileCount)}
	config.Node.HandleCall(storepb.MethodListCachedKeys, r.handleListCachedKeys)
	return r
}

// isUseful is false for data that fits the page cache, which needs only one read per page.
func (r *Reloader) isUseful() bool {
	c := &r.config
	return c.RowCache != nil && c.Node.GetClusterVersion() >= version.Sale && c.Files.GetUsage().DiskBytes > c.balancer.sizeBytes
}

func (r *Reloader) startTask(ctx context.Context, isUrgent bool) (pace func(byteCount int) error) {
	pauseIfDue := r.config.NewPacer(isUrgent)
	return func(int) error {
		pauseIfDue()
		return ctx.Err()
	}
}

// RunSaves loads the records of the saved keys, and then replaces those keys periodically until ctx ends.
func (r *Reloader) RunSaves(ctx context.Context) {
	if err := r.loadSavedKeys(ctx); err != nil && ctx.Err() == nil {
		slog.Warn("reloading the row cache failed", "path", r.config.Path, "error", err)
	}
	for delay := firstSaveDelay; wait.Sleep(ctx, delay) == nil; delay = min(2*delay, maxSaveInterval) {
		if err := r.saveKeys(r.startTask(ctx, true)); err != nil && ctx.Err() == nil {
			slog.Warn("saving the cached keys failed", "path", r.config.Path, "error", err)
		}
	}
}

func (r *Reloader) loadSavedKeys(ctx context.Context) error {
	defer func() { r.isLoaded.Store(ctx.Err() == nil) }()
	encodedKeys, err := os.ReadFile(r.config.Path)
	if errors.Is(err, fs.ErrNotExist) || r.config.RowCache == nil {
		return nil
	}
	startTime := time.Now()
	if err == nil {
		err = r.loadRecords(ctx, encodedKeys)
	}
	if err == nil {
		slog.Info("reloaded the row cache", "record_count", r.config.RowCache.CountRecords(), "duration", time.Since(startTime))
	}
	return err
}

func (r *Reloader) loadRecords(ctx context.Context, encodedKeys []byte) error {
	saved, err := decodeSavedKeys(encodedKeys)
	if err != nil {
		return err
	}
	r.config.balancer.raiseRowStepCount(saved.rowStepCount)
	pace := r.startTask(ctx, true)
	for index := 0; index < len(saved.checksums) && err == nil; index++ {
		if file := r.config.Files.Acquire(saved.checksums[index]); file != nil {
			scan := &recordScan{cache: r.config.RowCache, kinds: r.config.recordKinds, file: file, saved: saved}
			err = scan.run(scan.refreshRecord, pace)
			file.Release()
		}
	}
	return err
}

// SaveKeys replaces the saved keys without pausing, unless ctx ends first.
func (r *Reloader) SaveKeys(ctx context.Context) error {
	return r.saveKeys(func(int) error { return ctx.Err() })
}

func (r *Reloader) saveKeys(pace func(byteCount int) error) error {
	r.saveMutex.Lock()
	defer r.saveMutex.Unlock()
	c := &r.config
	if c.Path == "" || !r.isLoaded.Load() || !r.isUseful() {
		return nil
	}
	var listed []*files.File
	for checksum := range c.ListFiles() {
		if file := c.Files.Acquire(checksum); file != nil {
			listed = append(listed, file)
		}
	}
	defer files.ReleaseAll(listed)
	saved, err := c.collectKeys(listed, pace)
	if err == nil {
		err = c.CheckSpace(int64(len(saved.filter)))
	}
	if err == nil {
		err = writeParts(c.Path+temporarySuffix, saved.encodeHeader(), saved.filter)
	}
	if err != nil {
		return err
	}
	return os.Rename(c.Path+temporarySuffix, c.Path)
}

// writeParts does not sync, which would delay the log. Damaged keys only change which records are loaded.
func writeParts(path string, parts ...[]byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	for index := 0; index < len(parts) && err == nil; index++ {
		_, err = file.Write(parts[index])
	}
	return errors.Join(err, file.Close())
}

// DeleteSavedKeys ends an erasure. Later saves cover only the files that are listed by then.
func (r *Reloader) DeleteSavedKeys() error {
	r.saveMutex.Lock()
	defer r.saveMutex.Unlock()
	if r.config.Path == "" {
		return nil
	}
	return RemoveSavedKeys(vfs.Default, r.config.Path)
}

// RemoveSavedKeys durably deletes the keys that a Reloader has saved, or begun to save, at path.
func RemoveSavedKeys(fileSystem vfs.FS, path string) error {
	return errors.Join(fileSystem.RemoveAll(path+temporarySuffix), fileSystem.RemoveAll(path), filesync.SyncDirectory(fileSystem, filepath.Dir(path)))
}

// RecordCopy announces a file that was copied from one of peerAddresses. It does not wait.
func (r *Reloader) RecordCopy(checksum segment.Checksum, peerAddresses []string) {
	if r.config.RowCache == nil || r.config.Node.GetClusterVersion() < version.Sale {
		return
	}
	select {
	case r.copies <- copiedFile{checksum, peerAddresses}:
	default:
	}
}

// RunPeerLoads loads the records that peers have of copied files, until ctx ends.
func (r *Reloader) RunPeerLoads(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case copied := <-r.copies:
			r.loadPeerKeys(ctx, copied)
		}
	}
}

// loadPeerKeys follows the first peer that has records of the file. Replicas in a zone without readers have none.
func (r *Reloader) loadPeerKeys(ctx context.Context, copied copiedFile) {
	for _, address := range copied.peerAddresses {
		callContext, cancel := context.WithTimeout(ctx, peerKeysTimeout)
		encodedKeys, err := r.config.Node.GetPeer(address, transport.ClassBulk).Call(callContext, storepb.MethodListCachedKeys, copied.checksum[:])
		cancel()
		if err == nil && len(encodedKeys) > 0 {
			if err = r.loadRecords(ctx, encodedKeys); err == nil {
				return
			}
		}
		if err != nil {
			slog.Debug("loading the cached keys of a peer failed", "address", address, "error", err)
		}
	}
}

func (r *Reloader) handleListCachedKeys(ctx context.Context, request []byte) ([]byte, error) {
	checksums, err := files.ParseChecksums([][]byte{request})
	if err != nil {
		return nil, err
	}
	file := r.config.Files.Acquire(checksums[0])
	if file == nil {
		return nil, nil
	}
	defer file.Release()
	if !shouldScanFile(file, file.GetCachedRecordBound()) || !r.isUseful() {
		return nil, nil
	}
	// Several peers ask at once, and the copies of their next files come first.
	saved, err := r.config.collectFileKeys(file, r.startTask(ctx, false))
	if err != nil || len(saved.checksums) == 0 {
		return nil, err
	}
	return append(saved.encodeHeader(), saved.filter...), nil
}
