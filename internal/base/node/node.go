// Package node holds what every server process has regardless of its role: logging, the thread
// limit, and the HTTP endpoints for metrics, health, readiness and profiles.
package node

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"runtime"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/pflag"

	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/wait"
)

// Config holds the settings that all roles share.
type Config struct {
	// HTTPAddress is the HOST:PORT of the HTTP endpoints. Empty disables them.
	HTTPAddress string
	LogLevel    string
	LogFormat   string
	// MaxProcs overrides GOMAXPROCS if positive. It is a flag so that a command line alone
	// restarts a process with the same settings.
	MaxProcs int
	// MinProcs is the least GOMAXPROCS under a low load.
	MinProcs int
	// HasFixedThreadCount keeps every thread of GOMAXPROCS in use, which lowers the tail latency a little. It is
	// off because spare threads cost CPU; turn it on where the process has its cores to itself and latency
	// matters more. See journal/decisions/processors.md.
	HasFixedThreadCount bool
	// DropUnsyncedWrites makes SIGKILL act like a power loss. It is for `ordex chaos` only: it costs
	// memory and a copy of every written byte (journal/decisions/fault-injection.md).
	DropUnsyncedWrites bool
	// SyncBlockDirectory, with DropUnsyncedWrites, blocks every sync while it has a file whose name is the process ID.
	SyncBlockDirectory string
	// ForeignComponents belong to other roles. Their metrics, ordex_<component>_..., are registered
	// because all roles share one binary, and are left out of /metrics.
	ForeignComponents []string
	// Availability is nil except on a gateway.
	Availability *Availability
}

// RegisterFlags registers the settings as flags.
func (c *Config) RegisterFlags(flags *pflag.FlagSet) {
	flags.StringVar(&c.HTTPAddress, "http", "", "HOST:PORT for /metrics, /health, /ready and /debug/pprof (default: none)")
	flags.StringVar(&c.LogLevel, "log-level", "info", "lowest level to log: debug, info, warn or error")
	flags.StringVar(&c.LogFormat, "log-format", "text", "format of the log on standard error: text or json")
	flags.IntVar(&c.MaxProcs, "gomaxprocs", 0, "limit on the cores that run Go code at once (default: all)")
	flags.BoolVar(&c.HasFixedThreadCount, "fixed-threads", false, "always use --gomaxprocs threads, and not only as many as the load needs")
	flags.BoolVar(&c.DropUnsyncedWrites, "drop-unsynced-writes", false, "for fault tests: keep written data in memory until it is synced")
	flags.StringVar(&c.SyncBlockDirectory, "sync-block-dir", "", "for fault tests: block syncs while this directory has a file named by the process ID")
	_ = flags.MarkHidden("drop-unsynced-writes")
	_ = flags.MarkHidden("sync-block-dir")
}

// Run sets up the process and runs serve until it returns. serve calls markReady once it accepts
// requests. The process stops being ready when ctx ends, and stays healthy while it drains.
func Run(ctx context.Context, config Config, network *transport.Config, serve func(markReady func()) error) error {
	logger, err := newLogger(config)
	if err != nil {
		return err
	}
	slog.SetDefault(logger)
	// Service managers send SIGHUP to ask for a reload. Certificates and passwords reload without it.
	// SIGPIPE would end the process at the first log line after the reader of standard error has exited.
	signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE)
	wait.RandomizePhase()
	if config.MaxProcs > 0 {
		runtime.GOMAXPROCS(config.MaxProcs)
	}
	machine.SetProcessorLimit(runtime.GOMAXPROCS(0))
	if config.DropUnsyncedWrites {
		vfs.Default = volatileFS{FS: vfs.Default, blockDirectory: config.SyncBlockDirectory}
	}
	var hasStarted atomic.Bool
	if config.HTTPAddress != "" {
		server, err := startHTTPServer(config, network, func() bool { return hasStarted.Load() && ctx.Err() == nil })
		if err != nil {
			return err
		}
		defer server.Close()
	}
	slog.Info("starting", "pid", os.Getpid(), "listen", network.ListenAddress, "http", config.HTTPAddress,
		"zone", network.Zone, "tls", network.CertsDirectory != "")
	adaptContext, stopAdapting := context.WithCancel(ctx)
	defer stopAdapting()
	err = serve(func() {
		// Until now, libraries have sized themselves by GOMAXPROCS.
		if !config.HasFixedThreadCount {
			go adaptProcessorCount(adaptContext, max(config.MinProcs, 1))
		}
		hasStarted.Store(true)
		slog.Info("ready")
	})
	if err == nil {
		slog.Info("stopped")
	}
	return err
}

func newLogger(config Config) (*slog.Logger, error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(config.LogLevel)); err != nil {
		return nil, fmt.Errorf("invalid --log-level %q: expected debug, info, warn or error", config.LogLevel)
	}
	options := &slog.HandlerOptions{Level: level}
	switch config.LogFormat {
	case "text":
		return slog.New(slog.NewTextHandler(os.Stderr, options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(os.Stderr, options)), nil
	default:
		return nil, fmt.Errorf("invalid --log-format %q: expected text or json", config.LogFormat)
	}
}
