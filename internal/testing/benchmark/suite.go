// Package benchmark measures Ordex beside PostgreSQL on one machine, with one driver and verified answers.
//
// A scenario runs two or more trials alternately, several times, and adds rows to a report. CPU time is
// the sum over all server processes, read from /proc at the bounds of the measured interval.
package benchmark

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"ordex.invalid/ordex.git/internal/tools/cluster"
)

// Options configure a Suite.
type Options struct {
	// Scenarios lists the names to run. Empty means all.
	Scenarios []string
	// QueryFilter is a regular expression that selects queries of the writes, reports, schemas and shop-queries scenarios by title.
	QueryFilter string
	// Binary is the ordex binary under test. The default is the running executable.
	Binary string
	// ReferenceBinary is another build, which the reference scenario compares with Binary.
	ReferenceBinary          string
	OrderCount               int64
	DiskOrderCount           int64
	ExportOrderCount         int64
	StoreCount, GatewayCount int
	// ServerCoreCount confines the servers to the first of this process's cores. Zero leaves them unconfined.
	ServerCoreCount  int
	ConnectionCount  int
	Warmup, Duration time.Duration
	OverloadDuration time.Duration
	SoakDuration     time.Duration
	// MaxCacheWarmup limits how long a server answers each page query after its load, before any run.
	MaxCacheWarmup time.Duration
	RepeatCount    int
	TLS            bool
	// ZoneRoundTrip is added to each round trip between nodes of different zones.
	ZoneRoundTrip time.Duration
	// Rate, unless 0, is the reads a second of the fixed-rate, resize and zone-loss scenarios.
	Rate              float64
	ScatterRangeCount int
	// IsMachineDedicated lets the disk scenario occupy the memory that PostgreSQL would use as page cache.
	IsMachineDedicated bool
	// DiskDataDirectory, unless empty, keeps the data of the disk scenario for later runs.
	DiskDataDirectory string
	// PostgresSettings are name=value pairs for every PostgreSQL.
	PostgresSettings []string
	// Flags are passed to the processes of every cluster.
	Flags map[cluster.Role][]string
	// Progress receives one line per trial.
	Progress io.Writer
}

// Suite runs scenarios, and keeps the servers that they share.
type Suite struct {
	Options
	Report Report
	// ordex and postgres hold the shop once a scenario has asked for it.
	ordex, postgres *Server
}

type scenario struct {
	name string
	run  func(*Suite, context.Context) error
}

// scenarios is ordered so that those which write to the shared servers come after those which only read.
var scenarios = []scenario{
	{"pages", (*Suite).measurePages},
	{"unique-key", (*Suite).measureUniqueKey},
	{"idle", (*Suite).measureIdleClient},
	{"literal", (*Suite).measureLiteralSQL},
	{"peak", (*Suite).measurePeak},
	{"overload", (*Suite).measureOverload},
	{"hot-row", (*Suite).measureHotRow},
	{"hot-cache", (*Suite).measureHotCache},
	{"reference", (*Suite).measureReferenceBinary},
	{"disk", (*Suite).measureDisk},
	{"disk-overload", (*Suite).measureOverloadFromDisk},
	{"disk-hot-row", (*Suite).measureHotRowFromDisk},
	{"disk-isolation", (*Suite).measureIsolation},
	{"disk-bulk", (*Suite).measureBulkWork},
	{"scale-model", (*Suite).measureScaleModel},
	{"fixed-rate", (*Suite).measureFixedRate},
	{"width", (*Suite).measureWidth},
	{"export", (*Suite).measureExport},
	{"reports", (*Suite).measureReports},
	{"load", (*Suite).measureLoad},
	{"resize", (*Suite).measureResize},
	{"hot-range", (*Suite).measureHotRange},
	{"scatter", (*Suite).measureScatter},
	{"zone-loss", (*Suite).measureZoneLoss},
	{"writes", (*Suite).measureWrites},
	{"schemas", (*Suite).measureSchemas},
	{"disk-schemas", (*Suite).measureSchemasFromDisk},
	{"disk-queries", (*Suite).measureShopQueriesFromDisk},
	{"shop-queries", (*Suite).measureShopQueries},
	{"soak", (*Suite).measureSoak},
}

// ListScenarios returns the names of the scenarios.
func ListScenarios() (names []string) {
	for _, s := range scenarios {
		names = append(names, s.name)
	}
	return names
}

// Run runs the selected scenarios. After an error, the report holds those that finished.
func Run(ctx context.Context, options Options) (*Report, error) {
	suite := &Suite{Options: options}
	for _, name := range options.Scenarios {
		if !slices.Contains(ListScenarios(), name) {
			return &suite.Report, fmt.Errorf("unknown scenario %q; the scenarios are %s", name, strings.Join(ListScenarios(), ", "))
		}
	}
	if options.RepeatCount < 1 {
		return &suite.Report, fmt.Errorf("the repeat count is %d, and must be at least 1", options.RepeatCount)
	}
	defer suite.stopShopServers()
	for _, s := range scenarios {
		if len(options.Scenarios) == 0 || slices.Contains(options.Scenarios, s.name) {
			if err := s.run(suite, ctx); err != nil {
				return &suite.Report, fmt.Errorf("scenario %s: %w", s.name, err)
			}
		}
	}
	return &suite.Report, nil
}

// Trial is one side of a comparison.
type Trial struct {
	Name string
	Run  func(context.Context) (Sample, error)
}

// Series holds the samples of one trial.
type Series struct {
	Name    string
	Samples []Sample
}

// Alternate runs the trials in turn, RepeatCount times, so that a drift of the machine affects all alike.
func (s *Suite) Alternate(ctx context.Context, title string, trials ...Trial) ([]Series, error) {
	series := make([]Series, len(trials))
	for range s.RepeatCount {
		for i, trial := range trials {
			sample, err := trial.Run(ctx)
			if err != nil {
				return nil, fmt.Errorf("%s, %s: %w", title, trial.Name, err)
			}
			fmt.Fprintf(s.Progress, "%s, %s: %s\n", title, trial.Name, sample)
			series[i] = Series{Name: trial.Name, Samples: append(series[i].Samples, sample)}
		}
	}
	return series, nil
}

// Compare runs the trials alternately and reports each of the metrics.
func (s *Suite) Compare(ctx context.Context, title string, metrics []Metric, trials ...Trial) error {
	series, err := s.Alternate(ctx, title, trials...)
	if err != nil {
		return err
	}
	for _, metric := range metrics {
		s.Report.Add(title, metric, series...)
	}
	return nil
}
