package replication

import (
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"
)

const (
	storeSegmentBytes = 16 << 20
	// metaSegmentBytes is smaller because meta replays more of its log at start-up.
	metaSegmentBytes = 4 << 20
	// defaultSnapshotBytesPerSecond leaves most of a core, at both ends, to queries.
	defaultSnapshotBytesPerSecond = 32 << 20

	minSegmentBytes = 1 << 10
	// minSnapshotBytesPerSecond keeps a stream well within snapshotIdleTimeout.
	minSnapshotBytesPerSecond = 1 << 20
	maxSettingBytes           = 1 << 30
)

// Settings holds what an operator can tune. Zero values select the defaults.
type Settings struct {
	SegmentBytes uint32
	// SnapshotBytesPerSecond limits all snapshots that a process sends, together.
	SnapshotBytesPerSecond uint32
}

// RegisterFlags registers the settings as flags.
func (s *Settings) RegisterFlags(flags *pflag.FlagSet) {
	registerSizeFlag(flags, &s.SegmentBytes, minSegmentBytes, "log-segment-size",
		fmt.Sprintf("`size` of a replication log file, of which %d are kept (default: %s in a store, %s in meta)",
			retainedSegmentCount, humanize.IBytes(storeSegmentBytes), humanize.IBytes(metaSegmentBytes)))
	registerSizeFlag(flags, &s.SnapshotBytesPerSecond, minSnapshotBytesPerSecond, "replica-copy-rate",
		fmt.Sprintf("`size` per second at which this process sends data to new replicas (default: %s)", humanize.IBytes(defaultSnapshotBytesPerSecond)))
}

func registerSizeFlag(flags *pflag.FlagSet, destination *uint32, minBytes uint64, name, usage string) {
	flags.Func(name, usage, func(text string) error {
		size, err := humanize.ParseBytes(text)
		if err != nil || size < minBytes || size > maxSettingBytes {
			return fmt.Errorf("expected a size from %s to %s", humanize.IBytes(minBytes), humanize.IBytes(maxSettingBytes))
		}
		*destination = uint32(size)
		return nil
	})
}
