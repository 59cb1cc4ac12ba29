package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/wait"
)

const (
	monitorInterval = time.Second
	// silentNodeTimeout outlasts a restart, and unavailableGroupTimeout the re-formation of a group.
	silentNodeTimeout       = 10 * time.Second
	unavailableGroupTimeout = 30 * time.Second
	// emptyGroupTimeout lets meta drop a lost group that has no range, at the default --repair-delay.
	emptyGroupTimeout = time.Minute
)

// outage is a condition that fails an erasure once it has lasted for timeout.
type outage struct {
	message string
	timeout time.Duration
}

// monitorOutages returns when ctx ends, or with the outages for which any stage of an erasure could wait indefinitely.
func (c *Client) monitorOutages(ctx context.Context) error {
	var startTimes map[outage]time.Time
	for now := range wait.Tick(ctx, monitorInterval) {
		status, err := c.getClusterStatus(ctx)
		if err != nil {
			return fmt.Errorf("meta may still hold deleted values, since it is unavailable: %w", err)
		}
		previousTimes := startTimes
		startTimes = map[outage]time.Time{}
		for _, current := range listOutages(status) {
			startTime, found := previousTimes[current]
			if !found {
				startTime = now
			}
			startTimes[current] = startTime
			if now.Sub(startTime) >= current.timeout {
				err = errors.Join(err, errors.New(current.message))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func listOutages(status *metapb.ClusterStatus) (outages []outage) {
	addOutage := func(timeout time.Duration, format string, arguments ...any) {
		outages = append(outages, outage{fmt.Sprintf(format, arguments...), timeout})
	}
	for _, member := range status.Members {
		if member.State == "silent" {
			addOutage(silentNodeTimeout, "meta member %s may still hold deleted values, since it is down", member.Address)
		}
	}
	for _, report := range status.Stores {
		if store := report.Store; isMember(store) && (!store.Live || report.IsStalled) {
			addOutage(silentNodeTimeout, "store %d may still hold deleted rows, since it is down or its disk blocks", store.Id)
		}
	}
	for _, group := range status.Groups {
		const format = "group %d may still hold deleted rows, since it is unavailable: "
		if group.LeaderStoreId == 0 && group.RangeCount > 0 {
			addOutage(unavailableGroupTimeout, format+"start its stores, or drop its tables if those are lost", group.Record.Id)
		} else if group.LeaderStoreId == 0 {
			addOutage(emptyGroupTimeout, format+"see 'ordex admin status'", group.Record.Id)
		}
	}
	return outages
}

// isMember reports whether store can still rejoin the cluster with its data directory.
func isMember(store *metapb.Store) bool {
	return !store.Replaced && store.Membership != metapb.Membership_MEMBERSHIP_REMOVED
}
