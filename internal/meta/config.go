package meta

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/pflag"

	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/meta/placement"
	"ordex.invalid/ordex.git/internal/meta/ranges"
	"ordex.invalid/ordex.git/internal/replication"
)

// Config holds the settings of a meta member. Zero values select the defaults.
type Config struct {
	transport.Config
	DataDirectory string
	// RuntimeDirectory is that of replication.Config. Only its flag has a default.
	RuntimeDirectory string
	// FileSystem holds the checkpoint. The default is vfs.Default. Replication names that of the log.
	FileSystem vfs.FS
	// InitialStoreCount is the number of registered stores at which the first groups are created.
	InitialStoreCount int
	// GCDelay is how far the GC watermark stays behind the present, even if nothing is pinned.
	GCDelay time.Duration
	// MaxSnapshotAge is the age at which a pin no longer holds the GC watermark back.
	MaxSnapshotAge time.Duration
	// HistoryRetention is how far back reads of the past can begin, if that exceeds GCDelay. It is 0 by default because
	// stores keep every version for that long; set it to read rows after a mistaken write (journal/decisions/record-watermark.md).
	HistoryRetention time.Duration
	// RepairDelay is how long a store may be silent before its replicas are replaced.
	RepairDelay time.Duration
	Balancer    ranges.BalancerConfig
	Replication replication.Settings
	// ReadWallClock dates commits. The default is time.Now.
	ReadWallClock func() time.Time
	// Ready, unless nil, is called once the member knows the cluster and its leader.
	Ready func()
}

// RegisterFlags registers the settings as flags.
func (c *Config) RegisterFlags(flags *pflag.FlagSet) {
	c.setDefaults()
	c.Config.RegisterFlags(flags)
	flags.StringVar(&c.DataDirectory, "data-dir", c.DataDirectory, "directory for the log and the checkpoint")
	flags.StringVar(&c.RuntimeDirectory, "runtime-dir", cmp.Or(os.Getenv("XDG_RUNTIME_DIR"), "/dev/shm"),
		"directory in memory for 4 KiB with which the next process proves that --data-dir is current; never restore it from a copy")
	flags.IntVar(&c.InitialStoreCount, "initial-stores", c.InitialStoreCount, "create the first groups once this many stores have registered")
	flags.DurationVar(&c.GCDelay, "gc-delay", c.GCDelay, "keep overwritten versions and dropped indexes for at least this long")
	flags.DurationVar(&c.MaxSnapshotAge, "max-snapshot-age", c.MaxSnapshotAge, "queries and transactions older than this fail with SQLSTATE 72000")
	flags.DurationVar(&c.HistoryRetention, "history-retention", c.HistoryRetention, "keep earlier states readable with ordex.read_time for this long (at least --gc-delay)")
	flags.DurationVar(&c.RepairDelay, "repair-delay", c.RepairDelay, "replace the replicas of a store that is silent for this long")
	c.Replication.RegisterFlags(flags)
	c.Balancer.RegisterFlags(flags)
}

func (c *Config) setDefaults() {
	if c.ReadWallClock == nil {
		c.ReadWallClock = time.Now
	}
	c.InitialStoreCount = cmp.Or(c.InitialStoreCount, 3)
	c.GCDelay = cmp.Or(c.GCDelay, 10*time.Second)
	c.MaxSnapshotAge = cmp.Or(c.MaxSnapshotAge, 4*time.Hour)
	c.RepairDelay = cmp.Or(c.RepairDelay, placement.DefaultRepairDelay)
}

func (c *Config) validate() error {
	switch {
	case c.DataDirectory == "":
		return errors.New("--data-dir is required")
	case c.ListenAddress == "":
		return errors.New("--listen is required")
	case len(c.MetaAddresses) == 0:
		return errors.New("--meta is required: the addresses of all meta members, in the same order on each")
	case len(slices.Compact(slices.Sorted(slices.Values(c.MetaAddresses)))) < len(c.MetaAddresses):
		return fmt.Errorf("--meta lists an address twice: %v", c.MetaAddresses)
	case c.InitialStoreCount < 0:
		return fmt.Errorf("--initial-stores is %d, expected at least 1", c.InitialStoreCount)
	case c.HistoryRetention < 0:
		return fmt.Errorf("--history-retention is %s, expected a positive duration", c.HistoryRetention)
	case c.GCDelay < 0 || c.MaxSnapshotAge < c.GCDelay:
		return fmt.Errorf("--gc-delay is %s, expected a positive duration up to --max-snapshot-age (%s)", c.GCDelay, c.MaxSnapshotAge)
	}
	return c.Balancer.Validate()
}
