package replication_test

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/meta/placement"
)

func (c *cluster) checkContains(name string, actual, expected []string) {
	present := make(map[string]bool, len(actual))
	for _, value := range actual {
		present[value] = true
	}
	if i := slices.IndexFunc(expected, func(value string) bool { return !present[value] }); i >= 0 {
		c.t.Errorf("%s lacks the committed %s", name, expected[i])
	}
}

// waitUntil returns the time until check returned nil, and fails the test after recoveryTimeout.
func (c *cluster) waitUntil(check func() error) time.Duration {
	c.t.Helper()
	start := time.Now()
	for err := check(); err != nil; err = check() {
		if time.Since(start) > recoveryTimeout {
			c.t.Fatalf("timed out: %v\n%s", err, c.describe())
		}
		time.Sleep(pollInterval)
	}
	return time.Since(start)
}

func (c *cluster) describe() (description string) {
	for _, m := range c.listMachines() {
		if p := m.process.Load(); p != nil {
			description += fmt.Sprintf("%s (store %d): %v\n", m.address, m.disk.storeID, p.host.BuildReport())
		}
	}
	return description + fmt.Sprint(c.listGroups())
}

func (c *cluster) listGroups() []*replicationpb.GroupRecord {
	if meta := findLeader(c.metas, 0); meta != nil {
		return meta.directory.ListGroups()
	}
	return nil
}

func (c *cluster) findStore(storeID uint32) *process {
	for _, m := range c.listStores() {
		if m.disk.storeID == storeID {
			return m.process.Load()
		}
	}
	return nil
}

// checkMemberCounts returns an error if a group that p leads has a surplus member.
func checkMemberCounts(p *process, metaCount int) error {
	if p == nil {
		return nil
	}
	expected := placement.ReplicaCount
	if p.directory != nil {
		expected = metaCount
	}
	for _, replica := range p.host.ListReplicas() {
		if _, members := replica.AppendMembers(nil); len(members) > expected {
			return fmt.Errorf("group %d has members %v", replica.GroupID(), members)
		}
	}
	return nil
}

// checkHealthy returns nil if every group has exactly its recorded replicas, all voting.
func (c *cluster) checkHealthy() error {
	meta := findLeader(c.metas, 0)
	if meta == nil {
		return errNoLeader
	}
	if report := meta.host.BuildReport().GetReplicas()[0]; len(report.GetVoterNodeIds()) != len(c.metas) || len(report.GetHealthyNodeIds()) != len(c.metas) {
		return fmt.Errorf("meta is not healthy: %v", report)
	}
	for _, m := range c.listMachines() {
		if err := checkMemberCounts(m.process.Load(), len(c.metas)); err != nil {
			return err
		}
	}
	records := meta.directory.ListGroups()
	if len(records) < c.initialStores {
		return errors.New("the groups are not created")
	}
	voterCount := 0
	for _, m := range c.listMachines() {
		if p := m.process.Load(); p != nil {
			for _, report := range p.host.BuildReport().GetReplicas() {
				voterCount++
				if !report.GetIsVoter() || report.GetLeaderNodeId() == 0 {
					return fmt.Errorf("%s is not a voter with a leader: %v", m.address, report)
				}
			}
		}
	}
	for _, record := range records {
		status := meta.supervisor.GetGroupStatus(record.GetId())
		if status.UnderReplicated || !slices.Contains(record.GetStoreIds(), status.LeaderStoreID) || len(record.GetTargetStoreIds()) > 0 || slices.ContainsFunc(record.GetStoreIds(), func(id uint32) bool { return c.findStore(id) == nil }) {
			return fmt.Errorf("group %v has status %+v", record, status)
		}
	}
	if expected := len(c.metas) + placement.ReplicaCount*len(records); voterCount != expected {
		return fmt.Errorf("%d replicas exist, expected %d", voterCount, expected)
	}
	return nil
}

func (c *cluster) waitUntilHealthy() time.Duration {
	c.t.Helper()
	return c.waitUntil(c.checkHealthy)
}

// checkProgress writes to every group, and reads it on each of its replicas.
func (c *cluster) checkProgress() {
	c.t.Helper()
	c.waitUntil(func() error {
		if err := c.checkHealthy(); err != nil {
			return err
		}
		for _, record := range c.listGroups() {
			err := c.write(record.GetId())
			for _, storeID := range record.GetStoreIds() {
				err = errors.Join(err, c.read(record.GetId(), c.findStore(storeID)))
			}
			if err != nil {
				return fmt.Errorf("group %d: %w", record.GetId(), err)
			}
		}
		return nil
	})
}
