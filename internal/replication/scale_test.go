package replication_test

import (
	"flag"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

var fleetStoreCount = flag.Int("fleet-stores", 30, "number of stores in TestFleetRecovers")

// TestFleetRecovers logs the simulated time that each recovery takes.
func TestFleetRecovers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		c := newCluster(t, 1, 5, *fleetStoreCount)
		t.Log("groups:", len(c.listGroups()), "created in", time.Since(start))

		c.crash(c.listMachines()...)
		c.start(c.listMachines()...)
		t.Log("full restart:", c.waitUntilHealthy())

		terms := c.listTerms()
		c.crash(c.findLeaderMachine(0))
		c.start(c.metas...)
		c.waitUntilHealthy()
		assert.Equal(t, terms[len(c.metas):], c.listTerms()[len(c.metas):], "meta's failover causes no election elsewhere")

		zone := slices.DeleteFunc(c.listStores(), func(m *machine) bool { return m.zone != "zone0" })
		c.crash(zone[:min(10, len(zone)/3)]...)
		t.Log("repair, including its delay:", c.waitUntilHealthy())
	})
}
