package chaos

import (
	"fmt"
	"math/rand/v2"
	"time"

	"ordex.invalid/ordex.git/internal/tools/cluster"
)

const gatewayMemoryLimitBytes = 256 << 20

// flagChoices lists, per role, sets of alternative flags. A run draws one from each set; "" keeps
// the default. The small values make background work, which a cluster does after minutes or
// gigabytes, happen within a short run.
var flagChoices = map[cluster.Role][][]string{
	cluster.RoleMeta: {
		{"--gc-delay=100ms", "--gc-delay=1s", "--gc-delay=3s"},
		{"--repair-delay=2s", "--repair-delay=5s"},
		{"", "--max-range-size=128KiB", "--max-range-size=1MiB"},
		{"", "--hot-group-load=1000"},
		{"", "--log-segment-size=4KiB", "--log-segment-size=32KiB"},
	},
	cluster.RoleStore: {
		{fmt.Sprintf("--max-disk-size=%d", storeDiskBytes)},
		{"--cache-size=1MiB", "--cache-size=4MiB", "--cache-size=64MiB"},
		{"", "--log-segment-size=16KiB", "--log-segment-size=256KiB"},
		{"--row-cache-percent=0", "--row-cache-percent=25", "--row-cache-percent=80", "--row-cache-percent=80"},
		// On one core a store pauses between the steps of its background work, which widens races with it.
		{"", "", "--gomaxprocs=1"},
		{"--settle-delay=1ms", "--settle-delay=1ms", "--settle-delay=2s"},
		{"", "--segment-size=16KiB", "--segment-size=128KiB"},
		{"", "--delta-size=4KiB"},
		{"", "--scrub-interval=2s"},
	},
	cluster.RoleGateway: {
		{fmt.Sprintf("--memory-limit=%d", gatewayMemoryLimitBytes)},
		{"", "--hedge-delay=1ms"},
		{"", "--unavailable-timeout=2s"},
		{"", "--pacing-interval=2ms", "--write-pacing-interval=3ms"},
		{"", "", "--hot-cache-mib=1", "--disable-hot-cache"},
	},
}

// settings is the part of a run's configuration that its seed determines.
type settings struct {
	storeCount int
	hasTLS     bool
	flags      map[cluster.Role][]string
	// injectorCount faults can overlap, besides topology changes.
	injectorCount                      int
	maxFaultDuration, maxFaultInterval time.Duration
}

func drawSettings(random *rand.Rand) settings {
	s := settings{
		storeCount: drawElement(random, 3, 4, 6, 6, 6, 9), hasTLS: random.IntN(8) == 0, flags: map[cluster.Role][]string{},
		injectorCount: drawElement(random, 2, 2, 3, 4),
	}
	// Short faults interrupt the recovery from earlier ones; long ones outlast timeouts and start repairs.
	s.maxFaultDuration = drawElement(random, time.Second, 4*time.Second, 4*time.Second, 8*time.Second)
	s.maxFaultInterval = s.maxFaultDuration * time.Duration(s.injectorCount) * 3 / 4
	for _, role := range []cluster.Role{cluster.RoleMeta, cluster.RoleStore, cluster.RoleGateway} {
		for _, choices := range flagChoices[role] {
			if flag := drawElement(random, choices...); flag != "" {
				s.flags[role] = append(s.flags[role], flag)
			}
		}
	}
	return s
}

func drawElement[T int | string | time.Duration](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}
