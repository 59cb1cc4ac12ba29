package gateway

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"

	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/spill"
)

const (
	defaultListenAddress      = "127.0.0.1:5432"
	defaultTempSize           = "64GiB"
	defaultMaxConnectionCount = 10000
	defaultSlowQueryThreshold = time.Second
	// A core finishes activeQueriesPerCore pages in about 25 ms.
	activeQueriesPerCore       = 128
	minDefaultActiveQueryCount = 256
	defaultDrainDelay          = 15 * time.Second
	defaultDrainTimeout        = 10 * time.Second
)

// Config holds the settings of a gateway. ListenAddress is its SQL port. Zero values select the defaults.
type Config struct {
	transport.Config
	KV kv.Config
	// AgentAddress, if set, is the HOST:PORT at which load balancers read the weight of the gateway.
	AgentAddress string
	// PasswordFile holds the password of the user "ordex". Without it, clients need no password,
	// which is allowed only on loopback or with Insecure.
	PasswordFile string
	// MemoryLimit bounds the memory of the process, for example "2GiB".
	MemoryLimit string
	// TempDirectory holds the temporary files of queries, and TempSize bounds their total size, for example "64GiB".
	TempDirectory, TempSize string
	MaxConnectionCount      int
	// MaxActiveQueryCount is admission.Config.MaxActiveCount. A negative value refuses none.
	MaxActiveQueryCount int
	// SlowQueryThreshold is the duration above which a statement is logged. A negative value logs none.
	SlowQueryThreshold time.Duration
	// DrainDelay is how long the gateway serves all clients after the context of Run has ended. Zero means none.
	DrainDelay time.Duration
	// DrainTimeout is how long open transactions may continue after DrainDelay.
	DrainTimeout time.Duration
	// DisableSampling leaves the planner with the statistics of ANALYZE, so that plans change only with the
	// catalog. It is off because a table that nobody analyzed can then get a plan that is a hundred times
	// slower; turn it on to hold plans fixed. See journal/decisions/statistics.md.
	DisableSampling bool
	// SetAvailabilityCheck, if set, receives the test of whether queries can run.
	SetAvailabilityCheck func(func(context.Context) error)
	// Ready, if set, is called once the gateway accepts connections.
	Ready func()
}

// RegisterFlags registers the settings as flags.
func (c *Config) RegisterFlags(flags *pflag.FlagSet) {
	c.applyDefaults()
	c.Config.RegisterFlags(flags)
	c.KV.RegisterFlags(flags)
	flags.StringVar(&c.AgentAddress, "agent-listen", c.AgentAddress, "HOST:PORT that answers HAProxy's agent-check with a weight that follows the latency (default: none)")
	flags.StringVar(&c.PasswordFile, "password-file", c.PasswordFile, `file that holds the password of the user "ordex"`)
	flags.StringVar(&c.MemoryLimit, "memory-limit", c.MemoryLimit, "limit on the memory of the process, such as 2GiB (default: a quarter of the machine's, at most 8GiB)")
	flags.StringVar(&c.TempDirectory, "temp-dir", c.TempDirectory, "directory for the rows of queries that exceed their memory budget (default: $TMPDIR, or /var/tmp)")
	flags.StringVar(&c.TempSize, "temp-size", c.TempSize, "limit on the temporary files of all queries")
	flags.IntVar(&c.MaxConnectionCount, "max-connections", c.MaxConnectionCount, "limit on client connections")
	flags.IntVar(&c.MaxActiveQueryCount, "max-active-queries", c.MaxActiveQueryCount,
		"running and queued statements up to which an overloaded gateway refuses none; -1 means no limit (default: 128 per core, at least 256)")
	flags.DurationVar(&c.SlowQueryThreshold, "slow-query-threshold", c.SlowQueryThreshold,
		"log statements that run longer than this; a negative value logs none")
	flags.BoolVar(&c.DisableSampling, "disable-sampling", c.DisableSampling, "plan only with the statistics of ANALYZE, and do not sample tables in the background")
	flags.DurationVar(&c.DrainDelay, "drain-delay", defaultDrainDelay,
		"how long to keep serving after SIGTERM while /ready fails, so that balancers and pools can leave; ends early without clients")
	flags.DurationVar(&c.DrainTimeout, "drain-timeout", c.DrainTimeout, "how long open transactions may continue after --drain-delay")
}

// getMaxActiveQueryCount is not part of applyDefaults, since the thread limit is set after the flags are registered.
func (c *Config) getMaxActiveQueryCount() int {
	return cmp.Or(c.MaxActiveQueryCount, max(activeQueriesPerCore*machine.GetCoreCount(), minDefaultActiveQueryCount))
}

func (c *Config) applyDefaults() {
	c.ListenAddress = cmp.Or(c.ListenAddress, defaultListenAddress)
	c.TempSize = cmp.Or(c.TempSize, defaultTempSize)
	c.MaxConnectionCount = cmp.Or(c.MaxConnectionCount, defaultMaxConnectionCount)
	c.SlowQueryThreshold = cmp.Or(c.SlowQueryThreshold, defaultSlowQueryThreshold)
	c.DrainTimeout = cmp.Or(c.DrainTimeout, defaultDrainTimeout)
}

// openTempDirectory avoids /tmp, which many systems keep in memory. Without a writable default, only large queries fail.
func (c *Config) openTempDirectory() (*spill.Directory, error) {
	limitBytes, err := humanize.ParseBytes(c.TempSize)
	if err != nil || limitBytes > math.MaxInt64 {
		return nil, fmt.Errorf("invalid --temp-size %q: expected a size such as %s", c.TempSize, defaultTempSize)
	}
	directory := &spill.Directory{Path: cmp.Or(c.TempDirectory, os.Getenv("TMPDIR"), "/var/tmp"), LimitBytes: int64(limitBytes)}
	switch err := directory.CheckWritable(); {
	case err != nil && c.TempDirectory != "":
		return nil, fmt.Errorf("invalid --temp-dir: %w", err)
	case err != nil:
		slog.Warn("queries that exceed their memory budget will fail; set --temp-dir to a writable directory", "error", err)
	}
	return directory, nil
}
