package fleetmodel

import (
	"flag"
	"testing"
	"testing/synctest"
	"time"
)

var (
	fullSizeSeconds = flag.Int("fleet-seconds", 0, "simulated seconds of TestFullSize")
	isolatedCount   = flag.Int("fleet-isolated", 0, "stores of one zone that are cut off for the middle third of the time")
)

func init() {
	flag.Uint64Var(&fullSize.seed, "fleet-seed", fullSize.seed, "seed of the machines' speeds and the load")
	flag.IntVar(&fullSize.gatewayCount, "fleet-gateways", fullSize.gatewayCount, "number of gateways")
	flag.IntVar(&fullSize.copysetsPerStore, "fleet-copysets", fullSize.copysetsPerStore, "copysets per store, 1 to 4")
	flag.Float64Var(&fullSize.queryRate, "fleet-rate", fullSize.queryRate, "queries per gateway and second")
	flag.DurationVar(&fullSize.rampTime, "fleet-ramp", 0, "time in which the load rises from half its rate")
	flag.IntVar(&fullSize.storesPerMachine, "fleet-stores-per-machine", 1, "stores that share one core")
	flag.DurationVar(&fullSize.deviceDelay, "fleet-device-delay", 0, "time that a reply waits for the device")
	flag.DurationVar(&fullSize.frameCost, "fleet-frame-cost", fullSize.frameCost, "CPU time of a frame on the median store")
	flag.DurationVar(&fullSize.keyCost, "fleet-key-cost", fullSize.keyCost, "CPU time of a key on the median store")
}

func TestFullSize(t *testing.T) {
	if *fullSizeSeconds == 0 {
		t.Skip("-fleet-seconds is not set")
	}
	synctest.Test(t, func(t *testing.T) {
		f := startFleet(t, fullSize)
		for second := range *fullSizeSeconds {
			if second == *fullSizeSeconds/3 {
				f.isolateStores(time.Duration(second)*time.Second, func(index int) bool { return index%zoneCount == 0 && index/zoneCount < *isolatedCount })
			}
			t.Log(second, f.measure(time.Second))
		}
	})
}
