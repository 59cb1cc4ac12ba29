package replication

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// linkSuffix marks the symbolic link from an identity file to its log directory.
const linkSuffix = ".log"

// openIdentityFile opens or creates the identityFile of a meta member. Its name depends on the machine's boot ID, since
// a power loss can leave an outdated file if runtimeDirectory is on a disk.
func openIdentityFile(runtimeDirectory, logDirectory, address string) (*os.File, error) {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return nil, err
	}
	if logDirectory, err = filepath.Abs(logDirectory); err != nil {
		return nil, err
	}
	directory := filepath.Join(runtimeDirectory, fmt.Sprint("ordex-", os.Getuid()))
	if err := createPrivateDirectory(directory); err != nil {
		return nil, err
	}
	removeOrphanedIdentities(directory)
	path := filepath.Join(directory, fmt.Sprintf("%x", sha256.Sum256(fmt.Append(bootID, logDirectory, " ", address))))
	if err := os.Symlink(logDirectory, path+linkSuffix); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	// Rewriting the page allocates it, so that no later write needs space.
	page := make([]byte, identityFileBytes)
	if _, err = file.ReadAt(page, 0); err == nil || errors.Is(err, io.EOF) {
		_, err = file.WriteAt(page, 0)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// createPrivateDirectory refuses a directory that another user has created, since its parent may be writable by all.
func createPrivateDirectory(directory string) error {
	if err := os.Mkdir(directory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	info, err := os.Lstat(directory)
	if err == nil && (!info.IsDir() || int(info.Sys().(*syscall.Stat_t).Uid) != os.Getuid()) {
		return fmt.Errorf("%s is not a directory of user %d", directory, os.Getuid())
	}
	return err
}

// removeOrphanedIdentities frees the files of members whose directories were deleted. A failure only leaves them.
func removeOrphanedIdentities(directory string) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		path, isLink := strings.CutSuffix(filepath.Join(directory, entry.Name()), linkSuffix)
		if !isLink {
			continue
		}
		if _, err := os.Stat(path + linkSuffix); errors.Is(err, fs.ErrNotExist) {
			_ = os.Remove(path)
			_ = os.Remove(path + linkSuffix)
		}
	}
}
