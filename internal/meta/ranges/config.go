package ranges

import (
	"cmp"
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"
)

// BalancerConfig holds the settings of automatic range placement. Zero values select the defaults.
type BalancerConfig struct {
	// Disabled leaves splits, merges and moves to the operator. It is off because data and load then stay on the groups
	// that have them; set it for a test or a measurement that needs a fixed placement (journal/decisions/range-placement.md).
	Disabled      bool
	MaxRangeBytes uint64
	// HotLoad is the load, in keys read a second, below which a group is never relieved.
	HotLoad float64
}

func (c *BalancerConfig) setDefaults() {
	c.MaxRangeBytes = cmp.Or(c.MaxRangeBytes, 64<<20)
	c.HotLoad = cmp.Or(c.HotLoad, 100_000)
}

// RegisterFlags registers the settings as flags.
func (c *BalancerConfig) RegisterFlags(flags *pflag.FlagSet) {
	c.setDefaults()
	flags.BoolVar(&c.Disabled, "disable-balancer", c.Disabled, "never split, merge or move ranges automatically")
	flags.Float64Var(&c.HotLoad, "hot-group-load", c.HotLoad, "keys read a second above which a group with twice the mean load sheds ranges")
	flags.Func("max-range-size", "`size` above which a range splits (default "+humanize.IBytes(c.MaxRangeBytes)+")", func(value string) (err error) {
		c.MaxRangeBytes, err = humanize.ParseBytes(value)
		return err
	})
}

// Validate returns an error that names the flag of an invalid setting.
func (c BalancerConfig) Validate() error {
	const minRangeBytes = 16 << 10
	c.setDefaults()
	if c.MaxRangeBytes < minRangeBytes {
		return fmt.Errorf("--max-range-size is %d bytes, expected at least %d", c.MaxRangeBytes, minRangeBytes)
	} else if c.HotLoad < 0 {
		return fmt.Errorf("--hot-group-load is %g, expected a positive number", c.HotLoad)
	}
	return nil
}
