package merger

import (
	"cmp"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"

	"ordex.invalid/ordex.git/internal/base/diskspace"
	"ordex.invalid/ordex.git/internal/base/node"
	"ordex.invalid/ordex.git/internal/data/segment"
)

const (
	defaultFileBytes  = 4 << 20
	defaultDeltaBytes = 256 << 20
	defaultIdleDelay  = 20 * time.Second
)

// Settings holds what an operator can tune. Zero values select the defaults.
type Settings struct {
	// FileBytes is the size at which a merge ends its file.
	FileBytes int64
	// DeltaBytes is the budget for the keys and values in the delta.
	DeltaBytes int64
	// IdleDelay is how long an extent must go without writes to count as idle.
	IdleDelay time.Duration
}

// RegisterFlags registers the settings as flags.
func (s *Settings) RegisterFlags(flags *pflag.FlagSet) {
	registerSizeFlag(flags, &s.FileBytes, "segment-size", "`size` of the files into which rows settle", defaultFileBytes)
	registerSizeFlag(flags, &s.DeltaBytes, "delta-size", "`size` of the recent rows above which they settle even at a high cost", defaultDeltaBytes)
	flags.DurationVar(&s.IdleDelay, "settle-delay", defaultIdleDelay, "time without writes after which recent rows settle")
}

func registerSizeFlag(flags *pflag.FlagSet, destination *int64, name, usage string, defaultBytes uint64) {
	node.RegisterSizeFlag(flags, destination, name, segment.UnitSize, fmt.Sprintf("%s (default: %s)", usage, humanize.IBytes(defaultBytes)))
}

// ScaleToDisk lowers the defaults for a small disk. Rows take more space in the delta than in a file.
func (s *Settings) ScaleToDisk(usage diskspace.Usage) {
	s.FileBytes = cmp.Or(s.FileBytes, min(defaultFileBytes, int64(usage.GetMaxWriteBytes())))
	s.DeltaBytes = cmp.Or(s.DeltaBytes, min(defaultDeltaBytes, int64(usage.GetReserveBytes()/2)))
}

func (s Settings) withDefaults() Settings {
	return Settings{cmp.Or(s.FileBytes, defaultFileBytes), cmp.Or(s.DeltaBytes, defaultDeltaBytes), cmp.Or(s.IdleDelay, defaultIdleDelay)}
}
