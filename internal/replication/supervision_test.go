package replication_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/meta/placement"
)

func TestLostStoreIsReplacedInItsZone(t *testing.T) {
	runScenario(t, 6, func(t *testing.T, c *cluster) {
		lost, sameZone := c.listStores()[0], c.listStores()[3]
		groupID := lost.process.Load().host.ListReplicas()[0].GroupID()
		c.crash(lost)
		time.Sleep(simulatedRepairDelay - time.Second)
		assert.True(t, findLeader(c.metas, 0).supervisor.GetGroupStatus(groupID).UnderReplicated)
		c.waitUntilHealthy()
		assert.Len(t, sameZone.process.Load().host.ListReplicas(), len(c.listGroups()))

		// Its old replicas are removed, and it gets its share again.
		c.start(lost)
		time.Sleep(30 * time.Second)
		assert.Len(t, lost.process.Load().host.ListReplicas(), len(c.listGroups())/2)
	})
}

func TestEmptiedStoreIsRepairedWithoutDelay(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		victim := c.listStores()[0]
		c.crash(victim)
		victim.disk = newDisk(&c.counters)
		c.start(victim)
		assert.Less(t, c.waitUntilHealthy(), simulatedRepairDelay)
		assert.Len(t, c.listGroups(), 3)
	})
}

func TestDeadStoreCountsAsUnderReplicationAtOnce(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		for _, victim := range c.listStores() {
			time.Sleep(20 * time.Second) // The groups become idle, which lengthens their timeouts.
			c.crash(victim)
			time.Sleep(10 * time.Millisecond)
			assert.True(t, findLeader(c.metas, 0).supervisor.GetGroupStatus(1).UnderReplicated, victim.address)
			c.start(victim)
		}
	})
}

// A record can stop naming a voter, when a move changes its target or a group is
// re-formed from a replica that was about to be removed.
func TestLeaderThatTheRecordDoesNotNameHandsOver(t *testing.T) {
	runScenario(t, 6, func(t *testing.T, c *cluster) {
		record := proto.CloneOf(c.listGroups()[0])
		leaderID := c.findLeaderMachine(1).disk.storeID
		outsider := c.listStores()[slices.IndexFunc(c.listStores(), func(m *machine) bool { return getReplica(m, 1) == nil })]
		record.Version++
		record.StoreIds[slices.Index(record.GetStoreIds(), leaderID)] = outsider.disk.storeID
		require.NoError(t, findLeader(c.metas, 0).directory.PutGroups(t.Context(), []*replicationpb.GroupRecord{record}))
		c.waitUntil(func() error {
			if getReplica(outsider, 1) == nil || getReplica(outsider, 1).GetLeader().ID == 0 {
				return errors.New("the new replica has not been admitted")
			}
			return nil
		})
	})
}

func TestZoneOutageMovesNothing(t *testing.T) {
	runScenario(t, 9, func(t *testing.T, c *cluster) {
		before := fmt.Sprint(c.listGroups())
		zone := slices.DeleteFunc(c.listStores(), func(m *machine) bool { return m.zone != "zone0" })
		c.crash(zone...)
		time.Sleep(5 * simulatedRepairDelay)
		c.writeValues(1, 1)
		for _, store := range zone {
			c.start(store)
			time.Sleep(2 * time.Second)
		}
		c.waitUntilHealthy()
		assert.Equal(t, before, fmt.Sprint(c.listGroups()))
	})
}

func TestAddedStoresGetReplicasAndLeaders(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		c.startClients(1)
		for range 3 {
			c.addStore()
			time.Sleep(time.Second)
		}
		time.Sleep(40 * time.Second)
		for _, store := range c.listStores() {
			assert.Len(t, store.process.Load().host.ListReplicas(), placement.ReplicaCount, store.address)
		}
		for _, record := range c.listGroups() {
			assert.Equal(t, record.GetStoreIds()[0], c.findLeaderMachine(record.GetId()).disk.storeID, "group %v", record)
		}
	})
}

func TestDecommissionedStoreIsEmptied(t *testing.T) {
	runScenario(t, 4, func(t *testing.T, c *cluster) {
		c.startClients(1)
		epoch, leaving := c.getEpoch(1), c.findLeaderMachine(1)
		store := placement.Store{ID: leaving.disk.storeID, Address: leaving.address, Zone: leaving.zone, Decommissioning: true}
		require.NoError(t, findLeader(c.metas, 0).directory.execute(t.Context(), metaCommand{Store: &store}))
		c.waitUntil(func() error {
			if len(leaving.process.Load().host.ListReplicas()) > 0 {
				return errors.New("the store has replicas")
			}
			return nil
		})
		assert.Empty(t, leaving.disk.getMachine(1).getState().Commands)
		assert.Equal(t, epoch, c.getEpoch(1))
	})
}

func TestLeaderThatMetaCannotReachIsReplaced(t *testing.T) {
	runScenario(t, 4, func(t *testing.T, c *cluster) {
		time.Sleep(20 * time.Second) // The preferred leaders take over.
		epoch, leader := c.getEpoch(1), c.findLeaderMachine(1)
		for _, member := range c.metas {
			c.network.Cut(leader.address, member.address)
			c.network.Cut(member.address, leader.address)
		}
		c.waitUntil(func() error {
			if record := c.listGroups()[0]; slices.Contains(record.GetStoreIds(), leader.disk.storeID) {
				return fmt.Errorf("the record is %v", record)
			}
			return nil
		})
		assert.Equal(t, epoch, c.getEpoch(1))
		c.network.Heal()
	})
}

func TestOutageOfMetaChangesNoLeader(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		time.Sleep(20 * time.Second) // The preferred leaders take over.
		leader := getReplica(c.findLeaderMachine(1), 1)
		_, term := leader.GetWitness()
		c.crash(c.metas...)
		time.Sleep(20 * time.Second)
		c.start(c.metas...)
		time.Sleep(10 * time.Second)
		_, laterTerm := leader.GetWitness()
		assert.Equal(t, term, laterTerm)
	})
}
