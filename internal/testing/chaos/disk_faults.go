package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"ordex.invalid/ordex.git/internal/base/diskspace"
)

// rollBackDisk copies the faulty disk now, and restores this copy or an earlier one when it ends.
func (t *testbed) rollBackDisk(random *rand.Rand) (fault, error) {
	if err := t.copyFaultyDisk(); err != nil {
		return fault{}, err
	}
	source := t.diskCopies[len(t.diskCopies)-1]
	if index := random.IntN(1 << 30); index%3 == 0 {
		source = t.diskCopies[index/3%len(t.diskCopies)]
	}
	return fault{fmt.Sprintf("%s, at the end, to %s", t.faultyDisk.Name, filepath.Base(source)), func() error {
		t.faultyDisk.Kill()
		directory := t.faultyDisk.DataDirectory
		return errors.Join(os.RemoveAll(directory), os.CopyFS(directory, os.DirFS(source)), t.faultyDisk.Start())
	}}, nil
}

// copyFaultyDisk makes a crash-consistent copy, as a snapshot of the volume would be.
func (t *testbed) copyFaultyDisk() error {
	t.copyMutex.Lock()
	defer t.copyMutex.Unlock()
	t.faultyDisk.Pause()
	defer t.faultyDisk.Resume()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	if err := t.faultyDisk.WaitUntilPaused(ctx); err != nil {
		return err
	}
	destination := filepath.Join(t.cluster.DataDirectory, fmt.Sprintf("disk-copy-%d", len(t.diskCopies)))
	t.diskCopies = append(t.diskCopies, destination)
	return errors.Join(os.MkdirAll(t.faultyDisk.DataDirectory, 0o700), os.CopyFS(destination, os.DirFS(t.faultyDisk.DataDirectory)))
}

func (t *testbed) emptyDisk(*rand.Rand) (fault, error) {
	t.faultyDisk.Kill()
	return fault{t.faultyDisk.Name, t.faultyDisk.Start}, os.RemoveAll(t.faultyDisk.DataDirectory)
}

// corruptDisk inverts a byte in one file of the faulty disk. The process must then exit with an
// error, at once or when it reads that byte, or else be unaffected.
func (t *testbed) corruptDisk(random *rand.Rand) (fault, error) {
	fileChoice, offsetChoice := random.IntN(1<<30), random.IntN(1<<30)
	t.faultyDisk.Kill()
	t.isDiskCorrupt = true
	var paths []string
	err := filepath.WalkDir(t.faultyDisk.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			paths = append(paths, path)
		}
		return err
	})
	result := fault{t.faultyDisk.Name, t.faultyDisk.Start}
	if len(paths) == 0 || err != nil {
		return result, nil // the disk is empty
	}
	path := paths[fileChoice%len(paths)]
	content, err := os.ReadFile(path)
	// Preallocated files end in zeros that nothing reads.
	if usedBytes := len(bytes.TrimRight(content, "\x00")); usedBytes > 0 {
		content[offsetChoice%usedBytes] ^= 0xff
		result.detail = fmt.Sprintf("byte %d of %d in %s", offsetChoice%usedBytes, usedBytes, path)
		err = os.WriteFile(path, content, 0o600)
	}
	return result, err
}

// storeDiskBytes is the --max-disk-size of every store.
const storeDiskBytes = 2 << 30

// fillDisks leaves some stores with a part of their reserve. It spares the faulty disk, whose copies would not be sparse.
func (t *testbed) fillDisks(random *rand.Rand) (fault, error) {
	t.hasFilledDisks.Store(true)
	var names, paths []string
	var err error
	for _, store := range t.cluster.Stores {
		freeBytes := random.Uint64N(diskspace.Usage{CapacityBytes: storeDiskBytes}.GetReserveBytes())
		if random.IntN(3) == 0 || store == t.faultyDisk {
			continue
		}
		path := filepath.Join(store.DataDirectory, "filler")
		names, paths = append(names, store.Name), append(paths, path)
		err = errors.Join(err, os.MkdirAll(store.DataDirectory, 0o700), os.WriteFile(path, nil, 0o600))
		err = errors.Join(err, os.Truncate(path, int64(storeDiskBytes-freeBytes-diskspace.SumFileBytes(store.DataDirectory))))
	}
	return fault{fmt.Sprint(names), func() (err error) {
		for _, path := range paths {
			err = errors.Join(err, os.RemoveAll(path))
		}
		return err
	}}, err
}
