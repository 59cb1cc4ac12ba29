package replication_test

import (
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestRandomFaults")
	seedCount = flag.Uint64("seed-count", 8, "number of seeds of TestRandomFaults")
	showLogs  = flag.Bool("show-logs", false, "print the logs of the simulated processes")
)

func TestMain(m *testing.M) {
	flag.Parse()
	if !*showLogs {
		slog.SetDefault(slog.New(slog.DiscardHandler))
	}
	os.Exit(m.Run())
}

// TestRandomFaults checks P1 and P5 throughout episodes of random faults, and
// demands full health after each. The seed fixes the faults, but not the order in
// which goroutines run.
func TestRandomFaults(t *testing.T) {
	const episodeCount, faultsPerEpisode = 2, 12
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				// A short repair delay makes moves overlap with faults.
				c := newClusterWithRepairDelay(t, seed, 5, 3+int(seed%5), time.Duration(1+seed%7)*time.Second)
				c.hasLargeWrites = seed%2 == 0
				c.startClients(seed)
				for index := range episodeCount + 1 {
					if index == episodeCount {
						c.network.RoundInterval.Store(int64(20 * time.Millisecond))
					}
					episode := newEpisode(c)
					for range faultsPerEpisode {
						episode.injectFault()
						time.Sleep(time.Duration(c.random.ExpFloat64() * float64(700*time.Millisecond)))
					}
					episode.heal()
					c.checkProgress()
				}
			})
		})
	}
}

func (c *cluster) startClients(seed uint64) {
	for client := range uint64(4) {
		go func() {
			random := rand.New(rand.NewPCG(seed, 2+client))
			for c.t.Context().Err() == nil {
				groupID, stores := 1+random.Uint32N(3), c.listStores()
				// Faults make calls fail. Only a wrong answer fails the test.
				if client%2 == 0 {
					_ = c.write(groupID)
				} else {
					_ = c.read(groupID, stores[random.IntN(len(stores))].process.Load())
				}
				time.Sleep(time.Duration(random.Int64N(int64(30 * time.Millisecond))))
			}
		}()
	}
}

// episode is a period of faults, in which one store disk and one meta disk may be
// lost or rolled back.
type episode struct {
	*cluster
	backups map[*machine]*disk
	// hasLostDisk is indexed by whether the machine is a store.
	hasLostDisk map[bool]bool
}

func newEpisode(c *cluster) *episode {
	e := &episode{cluster: c, backups: map[*machine]*disk{}, hasLostDisk: map[bool]bool{}}
	for _, m := range c.listMachines() {
		e.backups[m] = m.disk.copyAfterPowerLoss(c.random)
	}
	return e
}

func (e *episode) chooseMachine() *machine {
	machines := e.listMachines()
	return machines[e.random.IntN(len(machines))]
}

func (e *episode) injectFault() {
	victim := e.chooseMachine()
	switch e.random.IntN(17) {
	case 0:
		e.crash(victim)
	case 1, 2:
		e.crash(victim)
		e.start(victim)
	case 3, 4:
		e.loseDisk(victim)
		e.start(victim)
	case 5:
		e.crash(e.listMachines()...)
		e.loseDisk(victim)
		for _, i := range e.random.Perm(len(e.listMachines())) {
			e.start(e.listMachines()[i])
			time.Sleep(time.Duration(e.random.Int64N(int64(300 * time.Millisecond))))
		}
	case 6:
		e.crash(e.listStores()...)
		e.start(e.listStores()[1:]...)
	case 7:
		e.isolate(victim, e.random.IntN(3) > 0, e.random.IntN(3) > 0)
	case 8:
		for range 8 {
			e.network.Cut(e.chooseMachine().address, e.chooseMachine().address)
		}
	case 9:
		e.network.Delay(victim.address, time.Duration(e.random.Int64N(int64(time.Second))))
		e.chooseMachine().disk.syncDelay.Store(e.random.Int64N(int64(time.Second)))
	case 10:
		if len(e.listStores()) < 6 {
			e.addStore()
		}
		e.backups[victim] = victim.disk.copyAfterPowerLoss(e.random)
	case 11, 12:
		// The next fault hits while meta changes its voters, or afterwards.
		e.heal()
		time.Sleep(time.Duration(e.random.Int64N(int64(time.Second))))
		for _, i := range e.random.Perm(len(e.metas))[:2] {
			e.isolate(e.metas[i], true, e.random.IntN(2) == 0)
		}
		time.Sleep(1900 * time.Millisecond)
	case 13:
		for _, store := range e.listStores() {
			store.disk.usedPercent.Store(90 + e.random.Uint64N(10))
		}
		time.Sleep(2 * time.Second)
	default:
		e.heal()
	}
}

func (c *cluster) isolate(victim *machine, cutOutgoing, cutIncoming bool) {
	for _, other := range c.listMachines() {
		if cutOutgoing && other != victim {
			c.network.Cut(victim.address, other.address)
		}
		if cutIncoming && other != victim {
			c.network.Cut(other.address, victim.address)
		}
	}
}

func (e *episode) loseDisk(victim *machine) {
	e.crash(victim)
	if isStore := victim.metaID == 0; !e.hasLostDisk[isStore] {
		e.hasLostDisk[isStore] = true
		victim.disk = e.backups[victim]
		if victim.disk == nil || e.random.IntN(3) == 0 {
			victim.disk = newDisk(&e.counters)
		}
	}
}

func (e *episode) heal() {
	e.network.Heal()
	for _, m := range e.listMachines() {
		m.disk.syncDelay.Store(0)
		m.disk.usedPercent.Store(0)
	}
	e.start(e.listMachines()...)
}
