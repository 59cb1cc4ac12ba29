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
	minSegmentBytes  = 1 << 10
	maxSegmentBytes  = 1 << 30
)

// SegmentSize is the size of a log segment in bytes. Zero selects the default.
type SegmentSize uint32

// RegisterFlag registers the size as --log-segment-size.
func (s *SegmentSize) RegisterFlag(flags *pflag.FlagSet) {
	usage := fmt.Sprintf("`size` of a replication log file, of which %d are kept (default: %s in a store, %s in meta)",
		retainedSegmentCount, humanize.IBytes(storeSegmentBytes), humanize.IBytes(metaSegmentBytes))
	flags.Func("log-segment-size", usage, func(text string) error {
		size, err := humanize.ParseBytes(text)
		if err != nil || size < minSegmentBytes || size > maxSegmentBytes {
			return fmt.Errorf("expected a size from %s to %s", humanize.IBytes(minSegmentBytes), humanize.IBytes(maxSegmentBytes))
		}
		*s = SegmentSize(size)
		return nil
	})
}
