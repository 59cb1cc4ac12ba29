package simulation

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

type clusterSettings struct {
	metaCount, storeCount, gatewayCount int
	metaFlags, storeFlags, gatewayFlags []string
	syncDelay                           time.Duration
	hasSampling                         bool
}

// runSettings is what a seed determines before its run starts.
type runSettings struct {
	clusterSettings
	networkDelays Delays
	// A run has few workloads and kinds of faults, so that each is frequent in it.
	workloadNames, faultNames []string
	// injectorCount faults can overlap.
	injectorCount int
	// Short faults interrupt the recovery from earlier ones; long ones outlast timeouts and start repairs.
	maxFaultDuration time.Duration
	loadDuration     time.Duration
}

// drawSettings chooses small values, with which background work that takes minutes or gigabytes happens within a run.
func drawSettings(random *rand.Rand) runSettings {
	s := runSettings{
		clusterSettings: clusterSettings{
			metaCount: draw(random, 3, 5, 5), storeCount: draw(random, 3, 3, 4, 6), gatewayCount: 2,
			metaFlags: drawFlags(random,
				"--gc-delay=100ms|1s|10s", "--repair-delay=2s|5s|20s", "--max-range-size=128KiB|64MiB", "--log-segment-size=4KiB|64KiB"),
			storeFlags: drawFlags(random,
				"--memory-limit=256MiB", "--cache-size=1MiB|8MiB", "--row-cache-percent=0|50|80", "--log-segment-size=4KiB|16KiB|128KiB",
				"--settle-delay=1ms|300ms|20s", "--segment-size=16KiB|4MiB", "--delta-size=4KiB|256MiB|256MiB"),
			gatewayFlags: drawFlags(random,
				"--hedge-delay=1ms|8ms", "--unavailable-timeout=2s|15s", "--hot-cache-mib=1", "--pacing-interval=0|0|2ms|-1ms",
				"--disable-hot-cache=false|false|true", "--disable-tentative-reads=false|false|true"),
			syncDelay:   draw(random, 100*time.Microsecond, time.Millisecond, 10*time.Millisecond),
			hasSampling: draw(random, false, true),
		},
		networkDelays: Delays{
			Min:        draw(random, 20*time.Microsecond, 100*time.Microsecond, time.Millisecond),
			MeanJitter: draw(random, 50*time.Microsecond, 500*time.Microsecond), OutlierFactor: draw(random, 2, 40, 100),
		},
		workloadNames: drawNames(random, workloads, 3, *workloadFilter), faultNames: drawNames(random, faults, 2+random.IntN(7), *faultFilter),
		injectorCount:    draw(random, 1, 2, 2, 3),
		maxFaultDuration: draw(random, 300*time.Millisecond, 2*time.Second, 2*time.Second, 8*time.Second, 20*time.Second),
	}
	s.loadDuration = 15*time.Second + s.maxFaultDuration
	return s
}

// drawFlags returns one flag for each pattern of the form --name=value|value.
func drawFlags(random *rand.Rand, patterns ...string) (flags []string) {
	for _, pattern := range patterns {
		name, values, _ := strings.Cut(pattern, "=")
		flags = append(flags, name+"="+draw(random, strings.Split(values, "|")...))
	}
	return flags
}

// drawNames returns up to count keys of registry. filter, unless empty, lists the candidates with commas.
func drawNames[T any](random *rand.Rand, registry map[string]T, count int, filter string) []string {
	names := slices.Sorted(maps.Keys(registry))
	if filter != "" {
		for name := range strings.SplitSeq(filter, ",") {
			if _, isKnown := registry[name]; !isKnown {
				panic(fmt.Sprintf("unknown name %q, expected one of %v", name, names))
			}
		}
		names = strings.Split(filter, ",")
	}
	forkRandom(random).Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names[:min(count, len(names))]
}

func draw[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Float64() * float64(limit))
}

// forkRandom returns a generator for a user whose number of draws depends on timing.
func forkRandom(random *rand.Rand) *rand.Rand { return rand.New(rand.NewPCG(random.Uint64(), 0)) }
