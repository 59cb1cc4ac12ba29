package store

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/pflag"

	"ordex.invalid/ordex.git/internal/base/node"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/merger"
)

const (
	minDiskBytes           = 32 << 20
	minCacheBytes          = 1 << 20
	defaultRowCachePercent = 90
	maxRowCachePercent     = 95
)

// Config holds the settings of a store.
type Config struct {
	transport.Config
	// DataDirectory holds the store's identity, log and data. It is created if it does not exist.
	DataDirectory string
	// FileSystem, unless nil, holds the identity, the delta and the segments. Replication names that of the log.
	// Sorted runs, probes and the ballast need no durability, and are always in the operating system's.
	FileSystem vfs.FS
	// MaxDiskBytes, unless 0, makes the store treat its disk as no larger.
	MaxDiskBytes int64
	// MemoryLimitBytes bounds the process. 0 selects most of the machine's memory.
	MemoryLimitBytes int64
	// CacheBytes is the memory for caches. 0 selects all that MemoryLimitBytes leaves.
	CacheBytes int64
	// RowCachePercent is the largest share of rows in the caches of segment files. 0 disables the row cache.
	RowCachePercent int
	Replication     replication.Settings
	Merger          merger.Settings
	// ScrubInterval is the time in which the store reads all of its files once.
	ScrubInterval time.Duration
	// Ready, if set, is called once the store has registered with meta and accepts requests.
	Ready func()
}

// RegisterFlags registers the settings as flags.
func (c *Config) RegisterFlags(flags *pflag.FlagSet) {
	if c.ListenAddress == "" {
		c.ListenAddress = "127.0.0.1:0"
	}
	c.Config.RegisterFlags(flags)
	flags.StringVar(&c.DataDirectory, "data-dir", c.DataDirectory, "directory for the store's data (required)")
	flags.IntVar(&c.RowCachePercent, "row-cache-percent", defaultRowCachePercent, "largest share of the cached segment data that is held as rows instead of pages; 0 disables the row cache")
	node.RegisterSizeFlag(flags, &c.MaxDiskBytes, "max-disk-size", minDiskBytes, "`size` that the data directory may reach (default: the whole disk)")
	c.Replication.RegisterFlags(flags)
	c.Merger.RegisterFlags(flags)
	flags.DurationVar(&c.ScrubInterval, "scrub-interval", defaultScrubInterval, "time in which the store reads all of its files once, to find damage")
	node.RegisterSizeFlag(flags, &c.MemoryLimitBytes, "memory-limit", minMemoryLimitBytes,
		fmt.Sprintf("memory of the process, as a `size` such as 4GiB (default: %d%% of the machine's)", defaultLimitPercent))
	node.RegisterSizeFlag(flags, &c.CacheBytes, "cache-size", minCacheBytes, "memory for caches, as a `size` (default: what --memory-limit leaves)")
}

func (c *Config) getFileSystem() vfs.FS { return cmp.Or(c.FileSystem, vfs.Default) }

func (c *Config) validate() error {
	if c.DataDirectory == "" {
		return errors.New("--data-dir is required")
	}
	if len(c.MetaAddresses) == 0 {
		return errors.New("--meta is required")
	}
	if c.RowCachePercent < 0 || c.RowCachePercent > maxRowCachePercent {
		return fmt.Errorf("--row-cache-percent is %d, expected 0 to %d", c.RowCachePercent, maxRowCachePercent)
	}
	return nil
}
