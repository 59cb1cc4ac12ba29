package replication

import (
	"cmp"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"
	"golang.org/x/time/rate"

	"ordex.invalid/ordex.git/internal/base/node"
)

const (
	storeSegmentBytes = 16 << 20
	// metaSegmentBytes is smaller because meta replays more of its log at start-up.
	metaSegmentBytes = 4 << 20
	// metaSnapshotBytesPerSecond leaves most of a core, at both ends, to commits.
	metaSnapshotBytesPerSecond = 32 << 20

	minSegmentBytes = 1 << 10
	// minSnapshotBytesPerSecond keeps a stream well within snapshotIdleTimeout.
	minSnapshotBytesPerSecond = 1 << 20
	maxSettingBytes           = 1 << 30
)

// Settings holds what an operator can tune. Zero values select the defaults.
type Settings struct {
	// FileSystem holds the log. The default is vfs.Default.
	FileSystem   vfs.FS
	SegmentBytes uint32
	// SnapshotBytesPerSecond limits all snapshots that a process sends, together.
	SnapshotBytesPerSecond uint32
}

// RegisterFlags registers the settings as flags.
func (s *Settings) RegisterFlags(flags *pflag.FlagSet) {
	node.RegisterBoundedSizeFlag(flags, &s.SegmentBytes, "log-segment-size", minSegmentBytes, maxSettingBytes,
		fmt.Sprintf("`size` of a replication log file, of which %d are kept (default: %s in a store, %s in meta)",
			retainedSegmentCount, humanize.IBytes(storeSegmentBytes), humanize.IBytes(metaSegmentBytes)))
	node.RegisterBoundedSizeFlag(flags, &s.SnapshotBytesPerSecond, "replica-copy-rate", minSnapshotBytesPerSecond, maxSettingBytes,
		fmt.Sprintf("highest `size` per second at which this process sends data to new replicas (default: %s in meta; a store follows the latency of its queries)",
			humanize.IBytes(metaSnapshotBytesPerSecond)))
}

func (c Config) getCopyRate() rate.Limit {
	if c.Settings.SnapshotBytesPerSecond == 0 && c.PaceSnapshot != nil {
		return rate.Inf
	}
	return rate.Limit(cmp.Or(c.Settings.SnapshotBytesPerSecond, metaSnapshotBytesPerSecond))
}
