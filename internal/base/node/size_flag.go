package node

import (
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"
)

// maxFlagBytes leaves room for arithmetic on a size.
const maxFlagBytes = 1 << 50

// RegisterSizeFlag registers a flag that accepts a size of at least minBytes, such as 512MiB.
func RegisterSizeFlag(flags *pflag.FlagSet, destination *int64, name string, minBytes uint64, usage string) {
	flags.Func(name, usage, func(text string) error {
		size, err := humanize.ParseBytes(text)
		if err != nil || size < minBytes || size > maxFlagBytes {
			return fmt.Errorf("expected a size of at least %s and at most %s", humanize.IBytes(minBytes), humanize.IBytes(maxFlagBytes))
		}
		*destination = int64(size)
		return nil
	})
}
