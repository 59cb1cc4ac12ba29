package gateway

import (
	"cmp"
	"context"
	"time"

	"github.com/spf13/pflag"

	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/gateway/kv"
)

const (
	defaultListenAddress      = "127.0.0.1:5432"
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
	MemoryLimit        string
	MaxConnectionCount int
	// MaxActiveQueryCount is the concurrency above which a lasting load is refused. A negative value refuses none.
	MaxActiveQueryCount int
	// SlowQueryThreshold is the duration above which a statement is logged. A negative value logs none.
	SlowQueryThreshold time.Duration
	// DrainDelay is how long the gateway serves all clients after the context of Run has ended. Zero means none.
	DrainDelay time.Duration
	// DrainTimeout is how long open transactions may continue after DrainDelay.
	DrainTimeout time.Duration
	// DisableSampling leaves the planner with the statistics of ANALYZE, so that plans change only with the
	// catalog. It is off because a table that nobody analyzed can then get a plan that is a hundred times
	// slower; turn it on to hold plans fixed. See journal/statistics.md.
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
	flags.IntVar(&c.MaxConnectionCount, "max-connections", c.MaxConnectionCount, "limit on client connections")
	flags.IntVar(&c.MaxActiveQueryCount, "max-active-queries", c.MaxActiveQueryCount,
		"refuse new transactions while more queries than this work towards their first row; -1 refuses none (default: 128 per core, at least 256)")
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
	c.MaxConnectionCount = cmp.Or(c.MaxConnectionCount, defaultMaxConnectionCount)
	c.SlowQueryThreshold = cmp.Or(c.SlowQueryThreshold, defaultSlowQueryThreshold)
	c.DrainTimeout = cmp.Or(c.DrainTimeout, defaultDrainTimeout)
}
