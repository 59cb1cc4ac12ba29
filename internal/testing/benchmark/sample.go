package benchmark

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"ordex.invalid/ordex.git/internal/tools/workload"
)

// Sample is the outcome of one run of a trial.
type Sample struct {
	// Rate counts correct answers, or rows for an export or a load, per second.
	Rate float64
	// Goodput is the part of Rate that met its latency limit.
	Goodput float64
	// BusyCores is the servers' CPU time per second.
	BusyCores float64
	// KernelCores is that of the whole machine's kernel threads for I/O and memory.
	KernelCores float64
	// DeviceKibibyteRate is what the whole machine read from its devices per second.
	DeviceKibibyteRate float64
	// P50 and P99 are in milliseconds. For a mix they are those of its newest query.
	P50, P99 float64
	// CheckoutP99 is that of the small writes of a mix.
	CheckoutP99 float64
	// JoinP99 is that of `history` in a mix.
	JoinP99 float64
	// SellerPageP99 is that of `seller_page`.
	SellerPageP99 float64
	// StoreResidentBytes is the largest peak RSS of a store since it started.
	StoreResidentBytes float64
	// IsWithinLimits reports that the p99 of every query met its limit.
	IsWithinLimits bool
	// RefusalP99 is the latency of the requests that admission control refused.
	RefusalP99 float64
	// HeapBytes is the gateways' largest heap during an export.
	HeapBytes float64
	// Seconds is the duration of an operation, such as the growth of a cluster.
	Seconds float64
	// ReplicasPerStore is the highest count of any store after that operation.
	ReplicasPerStore float64
	// Errors has the failed requests of a mix by class. The percentiles count each as a timeout.
	Errors map[string]*workload.ErrorResult
	// Timeline has the seconds of a mix.
	Timeline []workload.Second
	// Figures has the measurements of one interval of the soak scenario by name.
	Figures map[string]float64
}

func (s Sample) String() string {
	if s.Rate == 0 && s.Seconds > 0 {
		return fmt.Sprintf("%.1f s", s.Seconds)
	}
	parts := []string{fmt.Sprintf("%.0f/s, goodput %.0f/s, %.2f cores, %.1f µs CPU each, p50 %.2f ms, p99 %.2f ms",
		s.Rate, s.Goodput, s.BusyCores, CPUPerQuery.Get(s), s.P50, s.P99)}
	if s.Seconds > 0 {
		parts[0] = fmt.Sprintf("%.1f s, %.2f cores, p99 %.1f, %.1f and %.1f ms", s.Seconds, s.BusyCores, s.P99, s.JoinP99, s.CheckoutP99)
	}
	for _, class := range slices.Sorted(maps.Keys(s.Errors)) {
		parts = append(parts, fmt.Sprintf("%d failed (%s)", s.Errors[class].Count, class))
	}
	return strings.Join(parts, ", ")
}

// Metric extracts one figure from a sample.
type Metric struct {
	Name string
	Get  func(Sample) float64
}

// The metrics that several scenarios report.
var (
	CPUPerQuery    = Metric{"CPU µs per query", func(s Sample) float64 { return 1e6 * s.BusyCores / s.Rate }}
	QueryRate      = Metric{"queries/s", func(s Sample) float64 { return s.Rate }}
	RowRate        = Metric{"rows/s", func(s Sample) float64 { return s.Rate }}
	GoodputPerCore = Metric{"goodput per core", func(s Sample) float64 { return s.Goodput / s.BusyCores }}
	MedianLatency  = Metric{"p50 ms", func(s Sample) float64 { return s.P50 }}
	TailLatency    = Metric{"p99 ms", func(s Sample) float64 { return s.P99 }}
)

// cpuMeter measures a server's busy cores between two instants.
type cpuMeter struct {
	server                                   *Server
	startTime                                time.Time
	startCPU                                 time.Duration
	busyCores                                float64
	startDeviceKibibytes, deviceKibibyteRate float64
	startKernelTimes                         kernelTimes
	kernelCores                              float64
	err                                      error
}

func (m *cpuMeter) readCPU() time.Duration {
	usage, err := m.server.getUsage()
	m.err = errors.Join(m.err, err)
	return usage.CPUTime
}

func (m *cpuMeter) readDeviceKibibytes() (kibibytes float64) {
	counters, err := os.ReadFile("/proc/vmstat")
	_, rest, _ := strings.Cut(string(counters), "\npgpgin ")
	_, scanError := fmt.Sscan(rest, &kibibytes)
	m.err = errors.Join(m.err, err, scanError)
	return kibibytes
}

func (m *cpuMeter) start() {
	m.startCPU, m.startTime = m.readCPU(), time.Now()
	m.startDeviceKibibytes = m.readDeviceKibibytes()
	m.startKernelTimes = readKernelTimes()
}

func (m *cpuMeter) stop() {
	m.deviceKibibyteRate = (m.readDeviceKibibytes() - m.startDeviceKibibytes) / time.Since(m.startTime).Seconds()
	m.busyCores = (m.readCPU() - m.startCPU).Seconds() / time.Since(m.startTime).Seconds()
	m.kernelCores = readKernelTimes().getIncrease(m.startKernelTimes).Seconds() / time.Since(m.startTime).Seconds()
}

// errRunEnded is the cause with which a context ends runMix early, without failing it.
var errRunEnded = errors.New("the run has ended")

// runMix runs the shop driver. A wrong answer is an error.
func (s *Suite) runMix(ctx context.Context, server *Server, options workload.RunOptions) (Sample, error) {
	meter := cpuMeter{server: server}
	options.DSNs = server.DSNs
	options.Warmup, options.Duration = s.Warmup, s.Duration
	options.ConnectionCount = cmp.Or(options.ConnectionCount, s.ConnectionCount)
	onStart := options.OnMeasurementStart
	options.OnMeasurementEnd, options.OnMeasurementStart = meter.stop, func() {
		meter.start()
		if onStart != nil {
			onStart()
		}
	}
	result, err := workload.Run(ctx, options)
	if err != nil {
		return Sample{}, err
	}
	sample := newMixSample(result)
	sample.BusyCores, sample.KernelCores, sample.DeviceKibibyteRate = meter.busyCores, meter.kernelCores, meter.deviceKibibyteRate
	if !errors.Is(context.Cause(ctx), errRunEnded) {
		err = ctx.Err()
	}
	return sample, errors.Join(result.GetWrongAnswerError(), meter.err, err)
}

func newMixSample(result *workload.Result) Sample {
	sample := Sample{Rate: result.ReadRate, Goodput: result.Goodput, IsWithinLimits: result.IsWithinLimits}
	sample.Errors, sample.Timeline = result.Errors, result.Timeline
	if operation := cmp.Or(result.Operations[result.Mix], result.Operations["newest"]); operation != nil {
		sample.P50, sample.P99 = operation.Latency.P50, operation.Latency.P99
	}
	if checkouts := result.Operations["checkout"]; checkouts != nil {
		sample.CheckoutP99 = checkouts.Latency.P99
	}
	if joins := result.Operations["history"]; joins != nil {
		sample.JoinP99 = joins.Latency.P99
	}
	if pages := result.Operations["seller_page"]; pages != nil {
		sample.SellerPageP99 = pages.Latency.P99
	}
	if refusals := result.Errors["53000"]; refusals != nil {
		sample.RefusalP99 = refusals.Latency.P99
	}
	return sample
}

func (s *Suite) newMixTrial(name string, server *Server, options workload.RunOptions) Trial {
	return Trial{Name: name, Run: func(ctx context.Context) (Sample, error) { return s.runMix(ctx, server, options) }}
}
