package chaos

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/tools/cluster"
	"ordex.invalid/ordex.git/internal/tools/cluster/network"
)

// fault is a disturbance that has begun.
type fault struct {
	detail string
	// end undoes it. It is nil for an instantaneous fault.
	end func() error
}

// faultKind starts one kind of fault, with its targets drawn from random.
type faultKind struct {
	name   string
	weight int
	start  func(*testbed, *rand.Rand) (fault, error)
}

var faultKinds = []faultKind{
	{"kill", 5, (*testbed).killProcess},
	{"kill_zone", 1, (*testbed).killZone},
	{"kill_all", 1, (*testbed).killAll},
	{"terminate", 1, (*testbed).terminateProcess},
	{"pause", 4, (*testbed).pauseProcess},
	{"partition", 3, (*testbed).partitionTwoWays},
	{"one_way", 3, (*testbed).partitionOneWay},
	{"delay", 3, (*testbed).delayTraffic},
	{"reset", 2, (*testbed).resetConnections},
	{"cut_meta_leader", 1, (*testbed).cutMetaLeader},
	{"cut_store", 1, (*testbed).cutStore},
	{"cut_zones", 1, (*testbed).cutZones},
	{"throttle", 1, (*testbed).throttleProcess},
	{"fill_disks", 1, (*testbed).fillDisks},
	{"copied_directory", 1, (*testbed).startCopy},
	{"foreign_directory", 1, (*testbed).startOnForeignDirectory},
	{"empty_directories", 1, (*testbed).startStoresOnEmptyDirectories},
	{"rollback", 2, (*testbed).rollBackDisk},
	{"empty_disk", 1, (*testbed).emptyDisk},
	{"corrupt_disk", 1, (*testbed).corruptDisk},
	{"flip_bit", 2, (*testbed).flipBit},
	{"damage_delta", 3, (*testbed).damageDelta},
	{"block_disk", 1, (*testbed).blockDisk},
	{"block_meta_disk", 1, (*testbed).blockMetaDisk},
}

// stallDurations has the time for which a fault must last before the cluster reacts to it.
var stallDurations = map[string]time.Duration{"block_disk": storeStallDuration, "block_meta_disk": metaStallDuration}

// drawProcess favors stores and meta's leader.
func (t *testbed) drawProcess(random *rand.Rand) *cluster.Process {
	class, index := random.IntN(10), random.IntN(1<<30)
	candidates := t.cluster.Stores
	switch {
	case class < 2:
		candidates = t.cluster.Gateways
	case class < 5:
		if leader := t.metaLeader.Load(); leader != nil && class < 4 {
			return leader
		}
		candidates = t.cluster.Metas
	}
	return candidates[index%len(candidates)]
}

func (t *testbed) drawStore(random *rand.Rand) *cluster.Process {
	return t.cluster.Stores[random.IntN(len(t.cluster.Stores))]
}

func (t *testbed) drawZone(random *rand.Rand) []*cluster.Process {
	return t.listZone(t.drawStore(random).Zone)
}

func (t *testbed) listZone(zone string) []*cluster.Process {
	return slices.DeleteFunc(t.cluster.GetProcesses(), func(process *cluster.Process) bool { return process.Zone != zone })
}

func listNames(processes ...*cluster.Process) []string {
	var names []string
	for _, process := range processes {
		names = append(names, process.Name)
	}
	return names
}

func killProcesses(processes ...*cluster.Process) (fault, error) {
	// Stopping them all first makes the crashes simultaneous.
	for _, process := range processes {
		process.Pause()
	}
	for _, process := range processes {
		process.Kill()
	}
	return fault{fmt.Sprint(listNames(processes...)), func() (err error) {
		for _, process := range processes {
			err = errors.Join(err, process.Start())
		}
		return err
	}}, nil
}

func (t *testbed) killProcess(random *rand.Rand) (fault, error) {
	return killProcesses(t.drawProcess(random))
}

func (t *testbed) killZone(random *rand.Rand) (fault, error) {
	return killProcesses(t.drawZone(random)...)
}

// killAll kills everything, or everything but the gateways, which then keep their state.
func (t *testbed) killAll(random *rand.Rand) (fault, error) {
	if random.IntN(2) == 0 {
		return killProcesses(slices.Concat(t.cluster.Metas, t.cluster.Stores)...)
	}
	return killProcesses(t.cluster.GetProcesses()...)
}

// terminateProcess cuts the drain short when the fault ends.
func (t *testbed) terminateProcess(random *rand.Rand) (fault, error) {
	process := t.drawProcess(random)
	process.RequestTermination()
	return fault{process.Name, func() error {
		process.Kill()
		return process.Start()
	}}, nil
}

func (t *testbed) pauseProcess(random *rand.Rand) (fault, error) {
	process := t.drawProcess(random)
	process.Pause()
	return fault{process.Name, func() error {
		process.Resume()
		return nil
	}}, nil
}

// drawSides returns two disjoint sets of processes: one process, a zone or a random subset, against
// all others or, so that reachability is not transitive, against some of them.
func (t *testbed) drawSides(random *rand.Rand) (first, second []string) {
	all := listNames(t.cluster.GetProcesses()...)
	random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	switch random.IntN(5) {
	case 0:
		first = listNames(t.drawZone(random)...)
	case 1:
		first = slices.Clone(all[:2+random.IntN(len(all)/2)])
	default:
		first = listNames(t.drawProcess(random))
	}
	second = slices.DeleteFunc(all, func(name string) bool { return slices.Contains(first, name) })
	if random.IntN(3) == 0 {
		second = second[:(len(second)+1)/2]
	}
	if random.IntN(2) == 0 {
		return second, first
	}
	return first, second
}

func (t *testbed) addRules(detail string, rules ...network.Rule) (fault, error) {
	var removers []func()
	for _, rule := range rules {
		removers = append(removers, t.network.AddRule(rule))
	}
	return fault{detail, func() error {
		for _, remove := range removers {
			remove()
		}
		return nil
	}}, nil
}

func (t *testbed) partitionTwoWays(random *rand.Rand) (fault, error) {
	return t.cutLinks(t.drawSides(random))
}

func (t *testbed) cutLinks(first, second []string) (fault, error) {
	return t.addRules(fmt.Sprintf("between %v and %v", first, second),
		network.Rule{From: first, To: second, IsBlocked: true}, network.Rule{From: second, To: first, IsBlocked: true})
}

func (t *testbed) partitionOneWay(random *rand.Rand) (fault, error) {
	from, to := t.drawSides(random)
	return t.addRules(fmt.Sprintf("from %v to %v", from, to), network.Rule{From: from, To: to, IsBlocked: true})
}

func (t *testbed) delayTraffic(random *rand.Rand) (fault, error) {
	from, to := t.drawSides(random)
	delay := 5 * time.Millisecond << random.IntN(7)
	return t.addRules(fmt.Sprintf("%s from %v to %v", delay, from, to), network.Rule{From: from, To: to, Delay: delay})
}

func (t *testbed) resetConnections(random *rand.Rand) (fault, error) {
	process := t.drawProcess(random)
	t.network.ResetConnections(process.Name)
	return fault{detail: process.Name}, nil
}
