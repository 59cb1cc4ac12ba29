package simulation

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

func init() {
	faults["kill"] = func(r *run, random *rand.Rand, duration time.Duration) {
		killNode(drawTarget(random, r.servers...), duration)
	}
	faults["kill_leader"] = func(r *run, random *rand.Rand, duration time.Duration) { killNode(r.drawLeader(random), duration) }
	faults["kill_gateway"] = func(r *run, random *rand.Rand, duration time.Duration) {
		killNode(drawTarget(random, r.gateways...), duration)
	}
	faults["power_loss"] = func(r *run, random *rand.Rand, duration time.Duration) {
		r.cutPower(random, duration, drawTarget(random, r.nodes...))
	}
	faults["power_loss_zone"] = func(r *run, random *rand.Rand, duration time.Duration) {
		r.cutPower(random, duration, r.drawZone(random)...)
	}
	faults["power_loss_all"] = func(r *run, random *rand.Rand, duration time.Duration) {
		r.cutPower(random, duration, r.nodes...)
	}
	// The gateways survive, and repeat their requests.
	faults["power_loss_servers"] = func(r *run, random *rand.Rand, duration time.Duration) {
		r.cutPower(random, duration, drawTarget(random, r.metas, r.stores, r.servers)...)
	}
	faults["power_loss_in_write"] = cutPowerInWrite
}

func killNode(target *node, duration time.Duration) {
	target.crash(allData)
	time.Sleep(duration)
	target.restart()
}

// cutPower stops targets at one instant, without closing their connections. Each returns within maxDuration.
func (r *run) cutPower(random *rand.Rand, maxDuration time.Duration, targets ...*node) {
	var restarts sync.WaitGroup
	survivalPercent := draw(random, 0, 0, 50)
	for _, target := range targets {
		duration, losesRuns := drawDuration(random, maxDuration), draw(random, false, true)
		r.network.Isolate(target.address, duration)
		target.crash(survivalPercent)
		restarts.Go(func() {
			time.Sleep(duration)
			if losesRuns {
				_ = os.RemoveAll(filepath.Join(target.directory, "runs"))
			}
			target.restart()
		})
	}
	restarts.Wait()
}

// cutPowerInWrite interrupts a flush, a merge or a checkpoint. They take no simulated time, so no other fault meets them.
func cutPowerInWrite(r *run, random *rand.Rand, duration time.Duration) {
	target, hasCrashed := drawTarget(random, r.servers...), make(chan struct{})
	crash := sync.OnceFunc(func() {
		tracef("%s: the power of %s fails", faultMark, target)
		target.crash(50)
		close(hasCrashed)
	})
	target.disk.update(func() { target.disk.trigger, target.disk.remainingChangeCount = crash, 1+random.IntN(30) })
	select {
	case <-hasCrashed:
	case <-time.After(3 * time.Second):
		crash()
	}
	time.Sleep(duration)
	target.restart()
}

func (r *run) drawZone(random *rand.Rand) []*node {
	zone := draw(random, r.servers...).zone
	return drawTarget(random, slices.DeleteFunc(slices.Clone(r.nodes), func(other *node) bool { return other.zone != zone }))
}
