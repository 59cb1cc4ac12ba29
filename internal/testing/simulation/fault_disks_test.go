package simulation

import (
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func init() {
	faults["old_disk"] = func(r *run, random *rand.Rand, duration time.Duration) {
		oldFiles := r.faultyNode.disk.copyFiles(allData)
		time.Sleep(duration)
		drawTarget(random, r.faultyNode).replaceDisk(oldFiles, 0)
	}
	faults["empty_disk"] = func(r *run, random *rand.Rand, duration time.Duration) {
		drawTarget(random, r.faultyNode).replaceDisk(vfs.NewCrashableMem(), duration)
	}
	faults["blocked_disk"] = func(r *run, random *rand.Rand, duration time.Duration) {
		blockDisk(drawTarget(random, r.servers...), duration)
	}
	faults["slow_disk"] = func(r *run, random *rand.Rand, duration time.Duration) {
		slowed := &drawTarget(random, r.servers...).disk
		slowed.update(func() { slowed.syncDelay = draw(random, 50*time.Millisecond, 500*time.Millisecond) })
		time.Sleep(duration)
		slowed.update(func() { slowed.syncDelay = r.settings.syncDelay })
	}
}

func blockDisk(target *node, duration time.Duration) {
	target.disk.update(func() { target.disk.blockedUntil = time.Now().Add(duration) })
	time.Sleep(duration)
}
