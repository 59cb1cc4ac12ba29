package store

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

const (
	identityFile = "store.json"
	// directoryFormatVersion covers the layout of the data directory.
	directoryFormatVersion = 1
)

// identity ties a data directory to one store of one cluster. An empty directory is a new store (I10).
type identity struct {
	FormatVersion int    `json:"format_version"`
	DiskID        uint64 `json:"disk_id"`
	// StoreID and ClusterID are 0 until the first registration.
	StoreID   uint32 `json:"store_id"`
	ClusterID uint64 `json:"cluster_id"`
}

// loadIdentity reads the identity in directory. It saves a new one if the directory has no log yet.
func loadIdentity(directory string) (identity, error) {
	path := filepath.Join(directory, identityFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		if _, err := os.Stat(filepath.Join(directory, logDirectory)); err == nil {
			return identity{}, fmt.Errorf("%s is missing from a used data directory; empty the directory to start a new store", path)
		}
		created := identity{FormatVersion: directoryFormatVersion, DiskID: rand.Uint64() | 1}
		return created, created.save(directory)
	}
	var loaded identity
	if err == nil {
		err = json.Unmarshal(text, &loaded)
	}
	if err != nil {
		return identity{}, fmt.Errorf("read %s: %w", path, err)
	}
	if loaded.FormatVersion != directoryFormatVersion {
		return identity{}, fmt.Errorf("%s has format version %d, expected %d", path, loaded.FormatVersion, directoryFormatVersion)
	}
	return loaded, nil
}

func (i identity) save(directory string) error {
	text, err := json.MarshalIndent(i, "", "  ")
	if err != nil {
		return err
	}
	if err := renameio.WriteFile(filepath.Join(directory, identityFile), append(text, '\n'), 0o600, renameio.WithTempDir(directory)); err != nil {
		return err
	}
	// The rename is durable only once the directory is.
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
