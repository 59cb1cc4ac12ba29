package store

import (
	"errors"
	"fmt"
	"math"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"

	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/merger"
)

const (
	minCacheBytes          = 1 << 20
	maxDefaultCacheBytes   = 2 << 30
	defaultRowCachePercent = 80
	maxRowCachePercent     = 95
)

// Config holds the settings of a store.
type Config struct {
	transport.Config
	// DataDirectory holds the store's identity, log and data. It is created if it does not exist.
	DataDirectory string
	// CacheBytes is the memory for caches. 0 selects a quarter of the machine's, at most 2 GiB.
	CacheBytes int64
	// RowCachePercent is the share of CacheBytes for rows; the rest holds file blocks. 0 disables the row cache.
	RowCachePercent int
	Replication     replication.Settings
	Merger          merger.Settings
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
	flags.IntVar(&c.RowCachePercent, "row-cache-percent", defaultRowCachePercent, "share of --cache-size that holds rows instead of file blocks; 0 disables the row cache")
	c.Replication.RegisterFlags(flags)
	c.Merger.RegisterFlags(flags)
	flags.Func("cache-size", "memory for caches, as a `size` such as 512MiB (default: a quarter of the machine's memory, at most 2GiB)",
		func(text string) error {
			size, err := humanize.ParseBytes(text)
			if err != nil || size < minCacheBytes || size > math.MaxInt64 {
				return fmt.Errorf("expected a size of at least %s", humanize.IBytes(minCacheBytes))
			}
			c.CacheBytes = int64(size)
			return nil
		})
}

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

func (c *Config) getCacheBytes() int64 {
	if c.CacheBytes != 0 {
		return c.CacheBytes
	}
	return min(machine.GetMemoryBytes()/4, maxDefaultCacheBytes)
}
