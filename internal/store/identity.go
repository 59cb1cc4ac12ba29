package store

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ordex.invalid/ordex.git/internal/base/filesync"
)

const (
	// identityFile is in the data directory, and again beside the database and beside the log, which
	// can be mounted, copied or restored separately (I23).
	identityFile = "store.json"
	// directoryFormatVersion covers the layout of the data directory.
	directoryFormatVersion = 2
	// singleIdentityVersion had identityFile only at the top.
	singleIdentityVersion = 1
)

// identity ties a data directory to one store of one cluster. An empty directory is a new store (I10).
type identity struct {
	FormatVersion int    `json:"format_version"`
	DiskID        uint64 `json:"disk_id"`
	// StoreID and ClusterID are 0 until the first registration, which precedes every write.
	StoreID   uint32 `json:"store_id"`
	ClusterID uint64 `json:"cluster_id"`
}

// String names the store in error messages.
func (i identity) String() string {
	if i.StoreID == 0 {
		return "an unknown store"
	}
	return fmt.Sprintf("store %d of cluster %x", i.StoreID, i.ClusterID)
}

// loadIdentity returns the identity of directory, or a new one if it is unused, and saves every copy of it.
// It refuses a log, and if hasData a database, that another store wrote.
func loadIdentity(fileSystem vfs.FS, directory string, hasData bool) (identity, error) {
	loaded, err := readIdentity(fileSystem, directory)
	if err != nil {
		return identity{}, err
	}
	logFiles, err := fileSystem.List(filepath.Join(directory, logDirectory))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return identity{}, err
	}
	if hasData {
		if err := loaded.checkOwnership(fileSystem, directory, databaseDirectory); err != nil {
			return identity{}, err
		}
	}
	if slices.ContainsFunc(logFiles, func(name string) bool { return strings.HasSuffix(name, ".log") }) {
		if err := loaded.checkOwnership(fileSystem, directory, logDirectory); err != nil {
			return identity{}, err
		}
	}
	if loaded.DiskID == 0 {
		loaded.DiskID = rand.Uint64() | 1
	}
	loaded.FormatVersion = directoryFormatVersion
	return loaded, loaded.save(fileSystem, directory)
}

// checkOwnership fails unless i, the identity of directory, wrote the contents of its subdirectory name.
func (i identity) checkOwnership(fileSystem vfs.FS, directory, name string) error {
	subdirectory := filepath.Join(directory, name)
	owner, err := readIdentity(fileSystem, subdirectory)
	switch {
	case err != nil:
		return err
	case i.StoreID == 0:
		return fmt.Errorf("%s was written by %v, whose %s is missing from %s; restore that file, or start a new store on another directory",
			subdirectory, owner, identityFile, directory)
	case owner == identity{} && i.FormatVersion == singleIdentityVersion:
		return nil
	case owner.DiskID != i.DiskID || owner.StoreID != i.StoreID || owner.ClusterID != i.ClusterID:
		return fmt.Errorf("%s was written by %v, but %s belongs to %v", subdirectory, owner, directory, i)
	}
	return nil
}

// readIdentity returns the zero value if directory has no identityFile.
func readIdentity(fileSystem vfs.FS, directory string) (identity, error) {
	path := filepath.Join(directory, identityFile)
	text, err := filesync.ReadFile(fileSystem, path)
	if errors.Is(err, fs.ErrNotExist) {
		return identity{}, nil
	}
	var loaded identity
	if err == nil {
		err = json.Unmarshal(text, &loaded)
	}
	if err != nil {
		return identity{}, fmt.Errorf("read %s: %w", path, err)
	}
	if loaded.FormatVersion < singleIdentityVersion || loaded.FormatVersion > directoryFormatVersion {
		return identity{}, fmt.Errorf("%s has format version %d, expected %d to %d", path, loaded.FormatVersion, singleIdentityVersion, directoryFormatVersion)
	}
	return loaded, nil
}

// save writes the top copy last, so that an interrupted upgrade is repeated.
func (i identity) save(fileSystem vfs.FS, directory string) error {
	for _, name := range []string{databaseDirectory, logDirectory, "."} {
		if err := i.saveCopy(fileSystem, filepath.Join(directory, name)); err != nil {
			return err
		}
	}
	return nil
}

// saveCopy writes nothing if the copy is current, so that a store can start on a full disk.
func (i identity) saveCopy(fileSystem vfs.FS, directory string) error {
	if saved, err := readIdentity(fileSystem, directory); err == nil && saved == i {
		return nil
	}
	text, err := json.MarshalIndent(i, "", "  ")
	if err != nil {
		return err
	}
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	path := filepath.Join(directory, identityFile)
	return filesync.ReplaceFile(fileSystem, path, path+".tmp", append(text, '\n'))
}
