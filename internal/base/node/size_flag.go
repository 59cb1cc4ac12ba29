package node

import (
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"
)

// maxFlagBytes keeps arithmetic on a size from overflowing.
const maxFlagBytes = 1 << 50

// RegisterSizeFlag registers a flag that accepts a size of at least minBytes, such as 512MiB.
func RegisterSizeFlag(flags *pflag.FlagSet, destination *int64, name string, minBytes uint64, usage string) {
	RegisterBoundedSizeFlag(flags, destination, name, minBytes, maxFlagBytes, usage)
}

// RegisterBoundedSizeFlag registers a flag that accepts a size from minBytes to maxBytes, which must fit in T.
func RegisterBoundedSizeFlag[T int64 | uint32](flags *pflag.FlagSet, destination *T, name string, minBytes, maxBytes uint64, usage string) {
	flags.Func(name, usage, func(text string) error {
		size, err := humanize.ParseBytes(text)
		if err != nil || size < minBytes || size > maxBytes {
			return fmt.Errorf("expected a size of at least %s and at most %s", humanize.IBytes(minBytes), humanize.IBytes(maxBytes))
		}
		*destination = T(size)
		return nil
	})
}
