package simulation

import (
	"math/rand/v2"
	"slices"
	"time"
)

// requestWindow is the longest time for which requests or replies collect in a connection before it breaks.
const requestWindow = 150 * time.Millisecond

func init() {
	faults["isolate"] = func(r *run, random *rand.Rand, duration time.Duration) {
		r.network.Isolate(drawTarget(random, r.nodes...).address, duration)
		time.Sleep(duration)
	}
	// Meta aborts the transactions of a gateway that stays silent, whose sessions then try to commit.
	faults["isolate_gateway"] = func(r *run, random *rand.Rand, duration time.Duration) {
		r.partition([]*node{drawTarget(random, r.gateways...)}, r.servers, duration+draw(random, 0, 6*time.Second))
	}
	// Goroutines cannot be suspended, so the timers of a paused node still fire.
	faults["pause"] = func(r *run, random *rand.Rand, duration time.Duration) {
		target := drawTarget(random, r.nodes...)
		r.network.Isolate(target.address, duration)
		blockDisk(target, duration)
	}
	faults["one_way"] = func(r *run, random *rand.Rand, duration time.Duration) {
		first, second := draw(random, r.nodes...).address, draw(random, r.servers...).address
		r.network.HoldLink(drawTarget(random, Link{From: first}, Link{To: first}, Link{first, second}, Link{second, first}), duration)
		time.Sleep(duration)
	}
	faults["partition_zone"] = func(r *run, random *rand.Rand, duration time.Duration) {
		r.partition(r.drawZone(random), r.nodes, duration)
	}
	// The gateways still reach the deposed leader.
	faults["partition_leader"] = func(r *run, random *rand.Rand, duration time.Duration) {
		r.partition([]*node{r.drawLeader(random)}, r.servers, duration)
	}
	faults["slow_network"] = func(r *run, random *rand.Rand, duration time.Duration) {
		target := drawTarget(random, r.nodes...)
		r.network.SlowDown(target.address, drawDuration(random, 200*time.Millisecond))
		time.Sleep(duration)
		r.network.SlowDown(target.address, 0)
	}
	faults["lost_requests"] = func(r *run, random *rand.Rand, _ time.Duration) {
		sender := r.drawSender(random)
		r.holdConnections(random, Link{From: sender}, 0)
		r.network.ResetConnections(sender)
	}
	// The sender repeats requests that have taken effect.
	faults["lost_replies"] = func(r *run, random *rand.Rand, _ time.Duration) {
		sender := r.drawSender(random)
		r.holdConnections(random, Link{To: sender}, 0)
		r.network.ResetConnections(sender)
	}
	// The first copy of a request arrives after its repetition, and after later requests.
	faults["late_requests"] = func(r *run, random *rand.Rand, duration time.Duration) {
		// Few of the requests in flight are prepares that will be undone, so this repeats.
		for range 12 {
			sender := r.drawSender(random)
			r.holdConnections(random, Link{From: sender}, drawDuration(random, duration))
			r.network.AbandonConnections(sender)
			time.Sleep(drawDuration(random, 100*time.Millisecond))
		}
	}
}

// partition cuts side off from the other nodes in peers.
func (r *run) partition(side, peers []*node, duration time.Duration) {
	for _, inside := range side {
		for _, outside := range peers {
			if !slices.Contains(side, outside) {
				r.network.HoldLink(Link{inside.address, outside.address}, duration)
				r.network.HoldLink(Link{outside.address, inside.address}, duration)
			}
		}
	}
	time.Sleep(duration)
}

func (r *run) drawSender(random *rand.Rand) string {
	return drawTarget(random, draw(random, r.gateways, r.gateways, r.servers)...).address
}

// holdConnections returns once traffic has collected in the open connections of held. It arrives extraDelay later.
func (r *run) holdConnections(random *rand.Rand, held Link, extraDelay time.Duration) {
	window := drawDuration(random, requestWindow)
	r.network.HoldConnections(held, window+extraDelay+time.Microsecond)
	time.Sleep(window)
}
